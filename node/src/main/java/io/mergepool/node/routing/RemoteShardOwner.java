package io.mergepool.node.routing;

import io.grpc.Channel;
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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;

/** The connections to another member. Closing it fails the calls in flight with UNAVAILABLE. Thread-safe. */
public final class RemoteShardOwner implements ShardOwner {
    /**
     * Each kind of request has its own stream, so that no kind queues behind another.
     *
     * @param logOperation empty for shard operations
     * @param isLarge whether the requests take several round trips each
     */
    private record StreamId(ManagedChannel channel, Optional<LogRequest.OperationCase> logOperation, boolean isLarge) {}

    private final NettyChannelBuilder builder;
    private final NetworkThreads networkThreads;
    private final ManagedChannel channel;
    private final ShardOwner operationSender;

    /** @param isForAppends the rows of appends have connections of their own, so that they do not delay the messages of queries */
    private record ChannelId(EventLoop thread, boolean isForAppends) {}

    /**
     * A network thread sends appends and the messages of short queries over connections that it runs itself. So neither a
     * request nor its response wakes another thread.
     */
    private final Map<ChannelId, ManagedChannel> threadChannels = new HashMap<>();

    private final Map<StreamId, OperationStream> streams = new ConcurrentHashMap<>();

    /** @param decorator wraps the sending of shard operations */
    public RemoteShardOwner(
            NettyChannelBuilder builder, NetworkThreads networkThreads, UnaryOperator<ShardOwner> decorator) {
        // A fetch returns a few MiB of other entries beside one of the largest size.
        this.builder = builder.maxInboundMessageSize(2 * GrpcServers.MAX_MESSAGE_BYTES);
        this.networkThreads = networkThreads;
        this.channel = createChannel(networkThreads.selectThread());
        this.operationSender = decorator.apply(operations ->
                getStream(new StreamId(channel, Optional.empty(), false)).sendOperations(operations));
    }

    private ManagedChannel createChannel(EventLoop thread) {
        return NetworkThreads.bindChannel(builder, thread).build();
    }

    public PeerServiceGrpc.PeerServiceStub createStub(Duration timeout) {
        return PeerServiceGrpc.newStub(channel).withDeadlineAfter(timeout);
    }

    @Override
    public CompletableFuture<ShardResults> executeOperations(ShardOperations operations) {
        return operationSender.executeOperations(operations);
    }

    public CompletableFuture<LogResponse> callLeader(LogRequest request) {
        boolean isLarge = request.hasCommit() && request.getSerializedSize() > GrpcServers.FLOW_CONTROL_WINDOW_BYTES;
        return getStream(new StreamId(selectLogChannel(request), Optional.of(request.getOperationCase()), isLarge))
                .sendOperations(
                        ShardOperations.newBuilder().setLogRequest(request).build())
                .thenApply(results -> {
                    results.getResultsList().forEach(ShardErrors::checkResult);
                    return results.getLogResponse();
                });
    }

    private ManagedChannel selectLogChannel(LogRequest request) {
        if (request.hasWitnessedTerm() || request.hasWitnessQuery()) {
            return selectChannel(Optional.of(networkThreads.getWitnessThread()), false);
        }
        return request.hasCommit() || request.getFetch().getIsForRead()
                ? selectChannel(networkThreads.findCurrentThread(), request.hasCommit())
                : channel;
    }

    /** Returns the connection that {@code thread} runs, or else the shared one. */
    public Channel getQueryChannel(Optional<EventLoop> thread) {
        return selectChannel(thread, false);
    }

    private synchronized ManagedChannel selectChannel(Optional<EventLoop> thread, boolean isForAppends) {
        return thread.isEmpty() || channel.isShutdown()
                ? channel
                : threadChannels.computeIfAbsent(
                        new ChannelId(thread.get(), isForAppends), id -> createChannel(id.thread()));
    }

    private synchronized List<ManagedChannel> listThreadChannels() {
        return List.copyOf(threadChannels.values());
    }

    private OperationStream getStream(StreamId id) {
        return streams.compute(
                id, (_, stream) -> stream == null || stream.hasEnded() ? new OperationStream(id.channel()) : stream);
    }

    /** Returns whether the latest connection attempt failed. A paused or overloaded process still accepts connections. */
    public boolean isRefusing() {
        return channel.getState(true) == ConnectivityState.TRANSIENT_FAILURE;
    }

    /** Ends gRPC's reconnection backoff, which otherwise grows to two minutes. */
    void reconnect() {
        channel.resetConnectBackoff();
        listThreadChannels().forEach(ManagedChannel::resetConnectBackoff);
    }

    public void close() {
        channel.shutdownNow();
        listThreadChannels().forEach(ManagedChannel::shutdownNow);
        streams.values()
                .forEach(stream -> stream.failCalls(new MergepoolException(
                        ErrorCode.UNAVAILABLE, "The connection to the shard's owner is closed")));
    }
}
