package io.mergepool.node.membership;

import io.mergepool.protocol.ShardBacklogSize;
import io.mergepool.protocol.ShardId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The backlog of each of a node's shards, at one time. A fraction is of the row or the byte bound, whichever is nearer.
 *
 * @param isComplete false if a shard, or an acknowledged row, may be missing
 */
record ShardBacklogs(List<ShardBacklogSize> shards, boolean isComplete, long maxRowCount, long maxBytes) {
    private static final String NO_SUCCESSOR = "";

    double computeTotalFraction() {
        return computeFraction(shards);
    }

    private double computeFraction(List<ShardBacklogSize> selectedShards) {
        return Math.max(
                (double) selectedShards.stream()
                                .mapToLong(ShardBacklogSize::getRowCount)
                                .sum()
                        / (double) maxRowCount,
                (double) selectedShards.stream()
                                .mapToLong(ShardBacklogSize::getBytes)
                                .sum()
                        / (double) maxBytes);
    }

    /** The shards without a successor are one group. */
    Map<String, Double> groupBySuccessor(Map<ShardId, String> successorNames) {
        return shards.stream()
                .collect(Collectors.groupingBy(
                        shard -> successorNames.getOrDefault(shard.getShard(), NO_SUCCESSOR),
                        HashMap::new,
                        Collectors.collectingAndThen(Collectors.toList(), this::computeFraction)));
    }

    /** Returns the most that one member may inherit. */
    double computeExposedFraction(Map<ShardId, String> successorNames) {
        Map<String, Double> fractions = groupBySuccessor(successorNames);
        Double unassignedFraction = fractions.remove(NO_SUCCESSOR);
        return fractions.values().stream().reduce(0.0, Math::max)
                + (unassignedFraction == null ? 0 : unassignedFraction);
    }
}
