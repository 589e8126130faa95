package io.mergepool.shard.compaction;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import io.mergepool.protocol.ShardId;
import java.util.List;

/**
 * Staggers the whole merges of each tenant's large key ranges on a node. Evenly updated ranges would reach the dead-row ratio
 * together. Merging the worst one whenever all have about half of that ratio spreads their phases, and then costs no further
 * merge. See journal/staggered-merges.md.
 */
final class RangeStagger {
    /** @param deadFraction the part of {@code sizeBytes} that a merge of the range would remove */
    record RangeSpace(long sizeBytes, double deadFraction) {}

    /** The worst range may be busy with a merge of its small runs, so one that is nearly as bad qualifies too. */
    private static final double MIN_FRACTION_OF_WORST = 0.9;

    private final Table<String, ShardId, List<RangeSpace>> rangesByTenantAndShard = HashBasedTable.create();

    /** Pass an empty list for a shard that leaves the node. */
    void setRanges(String tenantName, ShardId shard, List<RangeSpace> ranges) {
        if (ranges.isEmpty()) {
            rangesByTenantAndShard.remove(tenantName, shard);
        } else {
            rangesByTenantAndShard.put(tenantName, shard, ranges);
        }
    }

    /** Returns the dead fraction from which a range of the tenant is merged early, or infinity if none is due. */
    double computeDueFraction(String tenantName, double maxDeadRowRatio) {
        double totalBytes = 0;
        double deadBytes = 0;
        RangeSpace worst = new RangeSpace(0, 0);
        for (List<RangeSpace> ranges : rangesByTenantAndShard.row(tenantName).values()) {
            for (RangeSpace range : ranges) {
                totalBytes += (double) range.sizeBytes;
                deadBytes += (double) range.sizeBytes * range.deadFraction;
                worst = range.deadFraction > worst.deadFraction ? range : worst;
            }
        }
        // The mean ratio of evenly staggered ranges of the worst one's size, when that one reaches maxDeadRowRatio.
        double staggeredRatio = maxDeadRowRatio * (1 + (double) worst.sizeBytes / totalBytes) / 2;
        return deadBytes > 0 && deadBytes >= staggeredRatio * (totalBytes - deadBytes)
                ? MIN_FRACTION_OF_WORST * worst.deadFraction
                : Double.POSITIVE_INFINITY;
    }
}
