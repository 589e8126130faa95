package io.mergepool.node.membership;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Decides when the shards of a node that appears to have failed are prefetched. A prefetch takes seconds of CPU time, so repeating it for
 * each short stall would make busy nodes miss each other's probes again. For one thread at a time. See journal/takeover-visibility.md.
 */
final class PrefetchPolicy {
    /** A node that has responded again within this time must be found stopped before its next prefetch. */
    static final Duration FALSE_SUSPICION_BACKOFF = Duration.ofSeconds(10);

    private final Map<String, Long> recoveryNanosByNodeId = new HashMap<>();
    private Map<String, Boolean> previousSuspects = Map.of();
    private String prefetchedNodeId = "";

    /**
     * Returns the node whose shards are to be prefetched now.
     *
     * @param isStoppedByNodeId has the nodes that appear to have failed, and whether the evidence allows a revocation
     */
    Optional<String> selectNode(Map<String, Boolean> isStoppedByNodeId, long nowNanos) {
        previousSuspects.keySet().stream()
                .filter(nodeId -> !isStoppedByNodeId.containsKey(nodeId))
                .forEach(nodeId -> recoveryNanosByNodeId.put(nodeId, nowNanos));
        previousSuspects = isStoppedByNodeId;
        recoveryNanosByNodeId
                .values()
                .removeIf(startNanos -> nowNanos - startNanos >= FALSE_SUSPICION_BACKOFF.toNanos());
        if (isStoppedByNodeId.isEmpty()) {
            prefetchedNodeId = "";
        }
        // Several suspects more likely mean a slow store, which prefetching would load further.
        if (isStoppedByNodeId.size() != 1) {
            return Optional.empty();
        }
        Map.Entry<String, Boolean> suspect =
                isStoppedByNodeId.entrySet().iterator().next();
        if (suspect.getKey().equals(prefetchedNodeId)
                || (recoveryNanosByNodeId.containsKey(suspect.getKey()) && !suspect.getValue())) {
            return Optional.empty();
        }
        prefetchedNodeId = suspect.getKey();
        return Optional.of(prefetchedNodeId);
    }
}
