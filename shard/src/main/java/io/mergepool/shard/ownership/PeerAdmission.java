package io.mergepool.shard.ownership;

import io.mergepool.common.SafetyRule;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Admits a call between storage nodes only if it names this incarnation as its recipient, and its sender has a lease in this
 * node's group and bucket. The first check detects a reused address. The second detects a node that runs on a copy of the
 * bucket, whose records name the nodes of the original.
 */
public final class PeerAdmission {
    private final String nodeId;
    private final Function<String, CompletableFuture<Boolean>> leaseLookup;

    /** @param leaseLookup tells whether a node id has a lease, revoked or not, in this node's group */
    public PeerAdmission(String nodeId, Function<String, CompletableFuture<Boolean>> leaseLookup) {
        this.nodeId = nodeId;
        this.leaseLookup = leaseLookup;
    }

    /** Completes with the message of the refusal, or with nothing if the call is admitted. Never fails. */
    public CompletableFuture<Optional<String>> findRefusal(@Nullable String senderId, @Nullable String recipientId) {
        if (senderId == null
                || (!nodeId.equals(recipientId) && SafetyRule.CALL_FOR_OTHER_INCARNATION_IS_REFUSED.isEnforced())) {
            return CompletableFuture.completedFuture(
                    Optional.of("The address of node %s now belongs to node %s".formatted(recipientId, nodeId)));
        }
        return leaseLookup
                .apply(senderId)
                .exceptionally(_ -> false)
                .thenApply(hasLease -> hasLease || SafetyRule.SENDER_WITHOUT_LEASE_IS_REFUSED.isRemoved()
                        ? Optional.empty()
                        : Optional.of(
                                "Node %s has no lease in the group and bucket of node %s".formatted(senderId, nodeId)));
    }
}
