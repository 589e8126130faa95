package io.mergepool.node.routing;

import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import io.grpc.ConnectivityState;
import io.grpc.Context;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.NettyChannelBuilder;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.node.routing.ShardOwner.SnapshotHandle;
import io.mergepool.node.rpc.Futures;
import io.mergepool.node.rpc.NetworkThreads;
import io.mergepool.node.rpc.OperationStream;
import io.mergepool.node.rpc.ShardErrors;
import io.mergepool.protocol.LogRequest;
import io.mergepool.protocol.LogResponse;
import io.mergepool.protocol.PeerServiceGrpc;
import io.mergepool.protocol.ScanChunk;
import io.mergepool.protocol.ScanRequest;
import io.mergepool.protocol.ShardOperations;
import io.mergepool.protocol.ShardResults;
import io.mergepool.protocol.ShardScan;
import io.mergepool.protocol.ShardSelection;
import io.mergepool.protocol.SnapshotReference;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.Iterator;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The connection to another member. Closing it fails the calls in flight with UNAVAILABLE. */
public final class RemoteShardOwner implements ShardOwner {
    private static final int MAX_SMALL_SCAN_ROW_COUNT = 1024;

    private final ManagedChannel channel;
    /** One for shard operations and one for each kind of log request, so that no kind queues behind another. */
    private final Map<Optional<LogRequest.OperationCase>, OperationStream> streams = new ConcurrentHashMap<>();

    public RemoteShardOwner(NettyChannelBuilder builder, EventLoop networkThread) {
        this.channel = NetworkThreads.bindChannel(builder, networkThread).build();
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

    @Override
    public Supplier<BatchIterator> startScan(ShardScan scan) {
        if (!isSmallScan(scan.getRequest())) {
            return startStreamingScan(scan);
        }
        CompletableFuture<ShardResults> call =
                executeOperations(ShardOperations.newBuilder().setScan(scan).build());
        return () -> {
            ShardResults response = Futures.awaitResult(call, "scan the shards of another node");
            ShardErrors.checkResult(response.getResults(0));
            return response.getIsScanTooLarge()
                    ? startStreamingScan(scan).get()
                    : new EncodedBatches(response.getScanBatchesList().iterator(), () -> {});
        };
    }

    /** A small scan reads few rows and returns few rows, so it needs neither flow control nor cancellation. */
    private static boolean isSmallScan(ScanRequest request) {
        if (request.getKeysCount() > 0) {
            return request.getKeysCount() <= MAX_SMALL_SCAN_ROW_COUNT;
        }
        return request.getFiltersCount() == 0
                && request.getRowLimit() > 0
                && request.getRowLimit() <= MAX_SMALL_SCAN_ROW_COUNT;
    }

    @Override
    public Supplier<SnapshotHandle> startSnapshots(ShardSelection shards) {
        Context.CancellableContext context = Context.current().withCancellation();
        Iterator<SnapshotReference> references = startCall(context, stub -> stub.holdSnapshots(shards));
        return () -> {
            try {
                return new SnapshotHandle(this, shards, references.next().getSnapshotId(), context::close);
            } catch (RuntimeException error) {
                context.close();
                throw GrpcErrors.toMergepoolException(error);
            }
        };
    }

    /** Starts a streaming call that ends when {@code context} is cancelled. */
    private <T> Iterator<T> startCall(
            Context context, Function<PeerServiceGrpc.PeerServiceBlockingStub, Iterator<T>> method) {
        Context previous = context.attach();
        try {
            return method.apply(PeerServiceGrpc.newBlockingStub(channel));
        } finally {
            context.detach(previous);
        }
    }

    private Supplier<BatchIterator> startStreamingScan(ShardScan scan) {
        Context.CancellableContext context = Context.current().withCancellation();
        Iterator<ScanChunk> chunks = startCall(context, stub -> stub.scanShards(scan));
        EncodedBatches result = new EncodedBatches(Iterators.transform(chunks, ScanChunk::getRows), context::close);
        return () -> {
            try {
                result.hasBatch();
                return result;
            } catch (RuntimeException error) {
                result.close();
                throw error;
            }
        };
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

    private record EncodedBatches(Iterator<ByteString> batches, Runnable cancellation) implements BatchIterator {
        boolean hasBatch() {
            try {
                return batches.hasNext();
            } catch (StatusRuntimeException error) {
                throw GrpcErrors.toMergepoolException(error);
            }
        }

        @Override
        public @Nullable RowBatch readBatch() {
            return hasBatch() ? BatchCodec.decode(batches.next().toByteArray()) : null;
        }

        @Override
        public void close() {
            cancellation.run();
        }
    }
}
