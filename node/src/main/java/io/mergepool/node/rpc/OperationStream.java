package io.mergepool.node.rpc;

import io.grpc.Channel;
import io.grpc.Context;
import io.grpc.stub.StreamObserver;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.PeerServiceGrpc;
import io.mergepool.protocol.ShardOperations;
import io.mergepool.protocol.ShardResults;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * The caller's end of one ExecuteOperations stream, which carries any number of concurrent requests. When it ends, every
 * request in flight fails with UNAVAILABLE. Thread-safe.
 */
public final class OperationStream implements StreamObserver<ShardResults> {
    private final Map<Long, CompletableFuture<ShardResults>> callsById = new ConcurrentHashMap<>();
    private final Channel channel;
    private @Nullable StreamObserver<ShardOperations> requests;
    private long lastCallId;
    private volatile @Nullable MergepoolException failure;

    public OperationStream(Channel channel) {
        this.channel = channel;
    }

    public boolean hasEnded() {
        return failure != null;
    }

    public CompletableFuture<ShardResults> sendOperations(ShardOperations operations) {
        CompletableFuture<ShardResults> call = new CompletableFuture<>();
        try {
            synchronized (this) {
                callsById.put(++lastCallId, call);
                sendRequest(operations.toBuilder().setCallId(lastCallId).build());
            }
        } catch (RejectedExecutionException error) {
            failCalls(GrpcErrors.toMergepoolException(error));
        }
        MergepoolException error = failure;
        if (error != null) {
            call.completeExceptionally(error);
        }
        return call;
    }

    private void sendRequest(ShardOperations request) {
        if (requests == null) {
            // The stream must outlive the client request that happens to open it.
            Context previous = Context.ROOT.attach();
            try {
                requests = PeerServiceGrpc.newStub(channel).executeOperations(this);
            } finally {
                Context.ROOT.detach(previous);
            }
        }
        MessageFragments.splitRequest(request).forEach(requests::onNext);
    }

    @Override
    public void onNext(ShardResults results) {
        CompletableFuture<ShardResults> call = callsById.remove(results.getCallId());
        if (call != null) {
            call.complete(results);
        }
    }

    @Override
    public void onError(Throwable cause) {
        failCalls(new MergepoolException(
                ErrorCode.UNAVAILABLE, "The connection to the shard's owner failed: " + cause.getMessage(), cause));
    }

    @Override
    public void onCompleted() {
        failCalls(new MergepoolException(ErrorCode.UNAVAILABLE, "The shard's owner is stopping"));
    }

    /** Fails the requests in flight, those not yet sent, and all later ones. */
    public void failCalls(MergepoolException error) {
        failure = error;
        callsById.values().forEach(call -> call.completeExceptionally(error));
    }
}
