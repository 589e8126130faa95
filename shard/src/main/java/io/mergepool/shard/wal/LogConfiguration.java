package io.mergepool.shard.wal;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;

/**
 * Settings of the group log. The three retention limits bound what a takeover has to read: a shard is flushed when its
 * oldest unflushed row is further behind in its stream than any of them.
 *
 * @param putsPerSecond a stream's budget at low load; see {@link SlotBudget}
 * @param leaderTimeout how long a leader may be silent before it is replaced. The other intervals derive from it
 * @param maxCapacityBytes caps the heap capacity from which the limits of {@link LeaderMemory} derive
 */
public record LogConfiguration(
        Duration minSlotInterval,
        int putsPerSecond,
        int maxInFlightSlotCount,
        Duration leaderTimeout,
        long maxRetainedSlotCount,
        long maxRetainedBytes,
        Duration maxRetainedAge,
        long maxCapacityBytes,
        Assembly assembly) {
    /**
     * @param bytesPerSecond the load that one assembler is meant to take at most
     * @param minAssemblerCount a leader that needs or finds fewer takes all rows itself
     * @param membersPerAssembler limits the assemblers to a part of the group. A smaller group has no idle CPUs for them, and loses
     *     more than its leader gains: see journal/slot-assemblers.md
     */
    public record Assembly(long bytesPerSecond, int minAssemblerCount, int membersPerAssembler) {
        public static final Assembly DEFAULT = new Assembly(16L << 20, 3, 4);
    }

    public static final LogConfiguration DEFAULT = new LogConfiguration(
            Duration.ofMillis(4),
            27,
            48,
            Duration.ofMillis(500),
            2000,
            256L << 20,
            Duration.ofSeconds(30),
            Long.MAX_VALUE,
            Assembly.DEFAULT);

    static final int TICKS_PER_LEADER_TIMEOUT = 5;

    private static final int MAX_OWN_SLOT_COUNT = 16;
    private static final int SHARDS_PER_RETAINED_AGE = 100;
    private static final int MAX_RETAINED_AGE_FACTOR = 10;

    public LogConfiguration {
        checkArgument(putsPerSecond > 0, "Expected a positive PUT budget: putsPerSecond=%s", putsPerSecond);
        checkArgument(
                !minSlotInterval.isNegative() && leaderTimeout.isPositive(),
                "Expected minSlotInterval >= 0 and leaderTimeout > 0: minSlotInterval=%s, leaderTimeout=%s",
                minSlotInterval,
                leaderTimeout);
        checkArgument(
                maxInFlightSlotCount > 0
                        && maxRetainedSlotCount > 0
                        && maxRetainedBytes > 0
                        && maxRetainedAge.isPositive(),
                "Expected positive limits: maxInFlightSlotCount=%s, maxRetainedSlotCount=%s, maxRetainedBytes=%s,"
                        + " maxRetainedAge=%s",
                maxInFlightSlotCount,
                maxRetainedSlotCount,
                maxRetainedBytes,
                maxRetainedAge);
        checkArgument(maxCapacityBytes > 0, "Expected a positive limit: maxCapacityBytes=%s", maxCapacityBytes);
    }

    public LogConfiguration withPutsPerSecond(int newPutsPerSecond) {
        return new LogConfiguration(
                minSlotInterval,
                newPutsPerSecond,
                maxInFlightSlotCount,
                leaderTimeout,
                maxRetainedSlotCount,
                maxRetainedBytes,
                maxRetainedAge,
                maxCapacityBytes,
                assembly);
    }

    /** Returns {@link #maxRetainedAge}, or a multiple with which a node's rate of flushes does not grow with its shards. */
    Duration computeRetainedAge(int unflushedShardCount) {
        return maxRetainedAge.multipliedBy(
                Math.clamp(unflushedShardCount / SHARDS_PER_RETAINED_AGE, 1, MAX_RETAINED_AGE_FACTOR));
    }

    /** Returns the limit for the slots in flight that the leader uploads itself, as it did all in format version 2. */
    int getMaxOwnSlotCount() {
        return Math.min(maxInFlightSlotCount, MAX_OWN_SLOT_COUNT);
    }

    Duration getTickInterval() {
        return leaderTimeout.dividedBy(TICKS_PER_LEADER_TIMEOUT);
    }

    Duration getLeaderLease() {
        return leaderTimeout.minus(getTickInterval());
    }
}
