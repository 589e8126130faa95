package io.mergepool.node.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.UnsafeByteOperations;
import io.mergepool.common.GrpcServers;
import io.mergepool.protocol.LogEntry;
import io.mergepool.protocol.LogRequest;
import io.mergepool.protocol.OwnerAppend;
import io.mergepool.protocol.ShardOperations;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class MessageFragmentsTest {
    @Test
    void carriesConsecutiveRequestsWithinMessageLimit() {
        MessageFragments receiver = new MessageFragments();
        for (int sizeBytes : new int[] {GrpcServers.MAX_MESSAGE_BYTES, 10, GrpcServers.MAX_MESSAGE_BYTES + 1000}) {
            byte[] content = new byte[sizeBytes];
            new SplittableRandom(sizeBytes).nextBytes(content);
            ShardOperations request = ShardOperations.newBuilder()
                    .setCallId(sizeBytes)
                    .setLogRequest(LogRequest.newBuilder()
                            .setOwnerAppend(OwnerAppend.newBuilder()
                                    .addEntries(
                                            LogEntry.newBuilder().setRows(UnsafeByteOperations.unsafeWrap(content)))))
                    .build();

            List<ShardOperations> messages = MessageFragments.splitRequest(request);

            assertThat(messages.stream().map(ShardOperations::getSerializedSize))
                    .allMatch(size -> size <= GrpcServers.MAX_MESSAGE_BYTES);
            assertThat(messages.stream()
                            .map(receiver::receiveMessage)
                            .filter(Objects::nonNull)
                            .map(request::equals))
                    .containsExactly(true);
        }
    }
}
