package io.mergepool.shard.ownership;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.LeaseRecord;
import io.mergepool.protocol.NodeLeaseState;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.ShardHostConfiguration;
import io.mergepool.store.Lease;
import io.mergepool.store.StoredMessages;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** This node's lease and the state that it publishes there. */
public final class NodeLease {
    private final Lease lease;
    private final Duration configuredTimeout;
    private final NodeLeaseState.Builder state;

    NodeLease(HostContext context) {
        ShardHostConfiguration configuration = context.configuration;
        configuredTimeout = configuration.lease().timeout();
        state = NodeLeaseState.newBuilder()
                .setNodeName(configuration.nodeName())
                .setUsesGroupLog(true)
                .setFormatVersion(StoredMessages.FORMAT_VERSION);
        lease = new Lease(
                context.store,
                context.loop,
                BucketLayout.getLeasePrefix(configuration.groupName()) + context.nodeId,
                configuration.lease(),
                LeaseRecord.newBuilder()
                        .setHolderId(context.nodeId)
                        .setAddress(configuration.address())
                        .setNode(state)
                        .build(),
                () -> context.termination.complete(true));
    }

    public Lease getLease() {
        return lease;
    }

    /** Throws UNAVAILABLE unless no other node can have taken this node's shards. Thread-safe. */
    public void checkValid() {
        checkRenewal(lease.isValid());
    }

    /** Returns whether the lease is valid, or would be if it were not short. A node that has just been revoked may pass. Thread-safe. */
    public boolean isRenewed() {
        return lease.isRenewedWithin(configuredTimeout);
    }

    /** Throws UNAVAILABLE unless {@link #isRenewed}. Thread-safe. */
    void checkRenewed() {
        checkRenewal(isRenewed());
    }

    private static void checkRenewal(boolean isTimely) {
        if (!isTimely) {
            throw new MergepoolException(
                    ErrorCode.UNAVAILABLE, "The storage node's lease is not valid: its renewal is overdue");
        }
    }

    boolean isDraining() {
        return state.getIsDraining();
    }

    public CompletableFuture<Void> setDraining(boolean isDraining) {
        return lease.storeNodeState(state.setIsDraining(isDraining).build(), true);
    }

    /** A shard that this node released several times may be listed once for each release. */
    CompletableFuture<Void> addDrainingShard(ShardId shard) {
        return lease.storeNodeState(state.addDrainingShards(shard).build(), true);
    }

    void removeDrainingShard(ShardId shard) {
        List<ShardId> shards = new ArrayList<>(state.getDrainingShardsList());
        shards.remove(shard);
        var _ = lease.storeNodeState(
                state.clearDrainingShards().addAllDrainingShards(shards).build(), false);
    }
}
