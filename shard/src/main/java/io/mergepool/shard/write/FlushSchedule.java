package io.mergepool.shard.write;

import java.util.Comparator;
import java.util.List;

/**
 * Spreads a node's flushes over the WAL's retention period. Shards that are flushed together reach the limit together
 * again, and the burst of their uploads, merges and downloads delays WAL appends. See journal/scale-out.md.
 */
public final class FlushSchedule {
    /**
     * A shard with unflushed rows.
     *
     * @param retentionFraction the age of the shard's oldest unflushed row, where 1 is the retention limit
     */
    public record Candidate<T>(T shard, double retentionFraction, long unflushedBytes) {
        /** Estimates the size of the shard's delta file at the limit. */
        double estimatePeriodBytes() {
            return unflushedBytes / Math.max(retentionFraction, MIN_ESTIMATE_FRACTION);
        }
    }

    /** A period's bytes take at least this part of it. Below 1, so that evenly spaced shards wait for the limit. */
    private static final double MIN_SPREAD_FRACTION = 0.8;

    private static final double MIN_ESTIMATE_FRACTION = 0.05;
    /** Fewer bytes in a period are no burst. */
    private static final long MIN_SPREAD_BYTES = 4 << 20;

    private FlushSchedule() {}

    /** Returns the oldest shards: as few as let all others be flushed by their limit, one after another. */
    public static <T> List<T> selectDueShards(List<Candidate<T>> candidates) {
        List<Candidate<T>> oldestFirst = candidates.stream()
                .sorted(Comparator.comparingDouble(candidate -> -candidate.retentionFraction()))
                .toList();
        double totalBytes =
                oldestFirst.stream().mapToDouble(Candidate::estimatePeriodBytes).sum();
        double fractionPerByte = totalBytes < MIN_SPREAD_BYTES ? 0 : MIN_SPREAD_FRACTION / totalBytes;
        // The part of a period after which the current shard's flush must start, from the youngest shard backwards.
        double slack = Double.POSITIVE_INFINITY;
        int dueCount = oldestFirst.size();
        for (; dueCount > 0; dueCount--) {
            Candidate<T> candidate = oldestFirst.get(dueCount - 1);
            slack = Math.min(
                    1 - candidate.retentionFraction(), slack - fractionPerByte * candidate.estimatePeriodBytes());
            if (slack < 0) {
                break;
            }
        }
        return oldestFirst.stream().limit(dueCount).map(Candidate::shard).toList();
    }
}
