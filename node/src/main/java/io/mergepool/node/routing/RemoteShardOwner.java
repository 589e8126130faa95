package io.mergepool.node.routing;

import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.netty.NettyChannelBuilder;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.GrpcServers;
import io.mergepool.common.MergepoolException;
import io.mergepool.node.rpc.NetworkThreads;
import io.mergepool.node.rpc.OperationStream;
import io.mergepool.node.rpc.ShardErrors;
import io.mergepool.protocol.LogRequest;
import io.mergepool.protocol.LogResponse;
import io.mergepool.protocol.PeerServiceGrpc;
import io.mergepool.protocol.ShardOperations;
import io.mergepool.protocol.ShardResults;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** The connection to another member. Closing it fails the calls in flight with UNAVAILABLE. */
public final class RemoteShardOwner implements ShardOwner {

    private final ManagedChannel channel;
    /** One for shard operations and one for each kind of log request, so that no kind queues behind another. */
    private final Map<Optional<LogRequest.OperationCase>, OperationStream> streams = new ConcurrentHashMap<>();

    public RemoteShardOwner(NettyChannelBuilder builder, EventLoop networkThread) {
        this.channel = NetworkThreads.bindChannel(builder, networkThread)
                // A fetch returns a few MiB of other entries beside one of the largest size.
                .maxInboundMessageSize(2 * GrpcServers.MAX_MESSAGE_BYTES)
                .build();
    }

    public PeerServiceGrpc.PeerServiceStub createStub(Duration timeout) {
        return PeerServiceGrpc.newStub(channel).withDeadlineAfter(timeout);
    }

    @Override
    public CompletableFuture<ShardResults> executeOperations(ShardOperations operations) {
        return getStream(Optional.empty()).sendOperations(operations);
    }

    public CompletableFuture<LogResponse> callLeader(LogRequest request) {
        return getStream(Optional.of(request.getOperationCase()))
                .sendOperations(
                        ShardOperations.newBuilder().setLogRequest(request).build())
                .thenApply(results -> {
                    results.getResultsList().forEach(ShardErrors::checkResult);
                    return results.getLogResponse();
                });
    }

    private OperationStream getStream(Optional<LogRequest.OperationCase> kind) {
        return streams.compute(
                kind, (_, stream) -> stream == null || stream.hasEnded() ? new OperationStream(channel) : stream);
    }

    /** Returns whether the latest connection attempt failed. A paused or overloaded process still accepts connections. */
    public boolean isRefusing() {
        return channel.getState(true) == ConnectivityState.TRANSIENT_FAILURE;
    }

    /** Ends gRPC's reconnection backoff, which otherwise grows to two minutes. */
    void reconnect() {
        channel.resetConnectBackoff();
    }

    public void close() {
        channel.shutdownNow();
        streams.values()
                .forEach(stream -> stream.failCalls(new MergepoolException(
                        ErrorCode.UNAVAILABLE, "The connection to the shard's owner is closed")));
    }
}
