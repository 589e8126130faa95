package io.mergepool.node.routing;

import io.grpc.Context;
import io.mergepool.node.rpc.ShardErrors;
import io.mergepool.protocol.ShardResults;
import io.mergepool.shard.ownership.LeaseStamper;
import io.mergepool.shard.ownership.SenderFence;
import java.util.Collections;
import java.util.OptionalLong;

/** The two ends of the {@link SenderFence} for shard operations between nodes. */
public final class FencedOperations {
    private FencedOperations() {}

    /** Returns {@code remoteOwner}, which is the node {@code ownerId}, with this node's lease in each request. */
    public static ShardOwner stampRequests(ShardOwner remoteOwner, String ownerId, LeaseStamper stamper) {
        return request -> remoteOwner
                .executeOperations(request.toBuilder()
                        .setSenderLease(stamper.createStamp(ownerId, OptionalLong.empty()))
                        .build())
                .thenApply(results -> {
                    stamper.recordClock(ownerId, results.getClock());
                    return results;
                });
    }

    /** Returns {@code localOwner} restricted to the senders that {@code fence} admits. */
    public static ShardOwner fenceSenders(ShardOwner localOwner, SenderFence fence) {
        return request -> fence.admitSender(request.getSenderLease())
                .thenComposeAsync(
                        _ -> localOwner.executeOperations(request),
                        Context.current().fixedContextExecutor(Runnable::run))
                .handle((results, error) -> (error == null
                                ? results.toBuilder()
                                : ShardResults.newBuilder()
                                        .setCallId(request.getCallId())
                                        .addAllResults(Collections.nCopies(
                                                request.getOperationsCount(), ShardErrors.createResult(error))))
                        .setClock(fence.readClocks())
                        .build());
    }
}
