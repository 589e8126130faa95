package io.mergepool.shard.compaction;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;

/**
 * The thresholds of {@link MergePolicy}; journal/merge-policy.md compares alternatives.
 *
 * @param tierRunCount this many runs of similar size are merged into one
 * @param maxRunCount above this many runs in a key range, the smallest are merged whatever their sizes
 * @param maxDeadRowRatio a key range is merged whole when its reclaimable rows reach this multiple of its other rows
 * @param rangeBytes a larger shard is merged one key range of about this size at a time, or half of it in a shard below four ranges
 * @param targetFileBytes the size at which an output file ends
 * @param minPartitionFileBytes partitions share an output file until it has this size
 * @param maxDeltaAge a delta file is merged this long after its flush, however small it is
 * @param idleDuration a shard without writes for this long has its small runs and dead rows merged away
 */
public record MergePolicyConfiguration(
        int tierRunCount,
        int maxRunCount,
        double maxDeadRowRatio,
        long rangeBytes,
        long targetFileBytes,
        long minPartitionFileBytes,
        Duration maxDeltaAge,
        Duration idleDuration) {
    public static final MergePolicyConfiguration DEFAULT = new MergePolicyConfiguration(
            6, 12, 0.6, 256L << 20, 32L << 20, 2L << 20, Duration.ofSeconds(30), Duration.ofMinutes(5));

    public MergePolicyConfiguration {
        checkArgument(
                tierRunCount >= 2 && maxRunCount >= tierRunCount,
                "Expected 2 <= tierRunCount <= maxRunCount: tierRunCount=%s, maxRunCount=%s",
                tierRunCount,
                maxRunCount);
        checkArgument(maxDeadRowRatio > 0, "Expected maxDeadRowRatio > 0: maxDeadRowRatio=%s", maxDeadRowRatio);
        checkArgument(
                targetFileBytes > 0 && rangeBytes >= targetFileBytes,
                "Expected 0 < targetFileBytes <= rangeBytes: targetFileBytes=%s, rangeBytes=%s",
                targetFileBytes,
                rangeBytes);
    }

    /** Creates a configuration in which no partition is too small for a file of its own. */
    public MergePolicyConfiguration(
            int tierRunCount,
            int maxRunCount,
            double maxDeadRowRatio,
            long rangeBytes,
            long targetFileBytes,
            Duration maxDeltaAge,
            Duration idleDuration) {
        this(tierRunCount, maxRunCount, maxDeadRowRatio, rangeBytes, targetFileBytes, 0, maxDeltaAge, idleDuration);
    }
}
