package io.mergepool.node.rpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.mergepool.common.GrpcServers;
import io.mergepool.protocol.ShardOperations;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Carries a request above gRPC's size limit as consecutive messages of one stream. The commit record of an ingest at that same
 * limit exceeds it, by a header for each column of each shard. An instance receives one stream.
 */
public final class MessageFragments {
    private static final int FRAGMENT_BYTES = GrpcServers.MAX_MESSAGE_BYTES / 4;

    private ByteString receivedBytes = ByteString.EMPTY;

    static List<ShardOperations> splitRequest(ShardOperations request) {
        if (request.getSerializedSize() <= GrpcServers.MAX_MESSAGE_BYTES) {
            return List.of(request);
        }
        ByteString bytes = request.toByteString();
        List<ShardOperations> messages = new ArrayList<>();
        for (int offset = 0; offset < bytes.size(); offset += FRAGMENT_BYTES) {
            int endOffset = Math.min(offset + FRAGMENT_BYTES, bytes.size());
            messages.add(ShardOperations.newBuilder()
                    .setFragment(bytes.substring(offset, endOffset))
                    .setIsLastFragment(endOffset == bytes.size())
                    .build());
        }
        return messages;
    }

    /** Returns the request that {@code message} is or completes, or null if a fragment follows. */
    public @Nullable ShardOperations receiveMessage(ShardOperations message) {
        if (message.getFragment().isEmpty()) {
            return message;
        }
        ByteString bytes = receivedBytes.concat(message.getFragment());
        receivedBytes = message.getIsLastFragment() ? ByteString.EMPTY : bytes;
        try {
            return message.getIsLastFragment() ? ShardOperations.parseFrom(bytes) : null;
        } catch (InvalidProtocolBufferException error) {
            throw new IllegalStateException("Cannot parse a fragmented request: sizeBytes=" + bytes.size(), error);
        }
    }
}
