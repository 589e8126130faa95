package io.mergepool.shard.compaction;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;
import java.util.stream.Stream;

/**
 * Attempt and retry timing.
 *
 * @param pinMargin how long after its lease an attempt that has not reported keeps its pins
 * @param progressTimeout an attempt whose progress counter is unchanged for this long is fenced
 * @param initialBackoff doubles with each further failure
 * @param maxFailureCount a job is quarantined at this many failures
 * @param quarantineDuration a quarantined job gets one more attempt after this long
 */
public record JobConfiguration(
        Duration attemptLease,
        Duration pinMargin,
        Duration progressTimeout,
        Duration initialBackoff,
        int maxFailureCount,
        Duration quarantineDuration) {
    public static final JobConfiguration DEFAULT = new JobConfiguration(
            Duration.ofSeconds(6),
            Duration.ofSeconds(2),
            Duration.ofSeconds(60),
            Duration.ofMillis(500),
            5,
            Duration.ofMinutes(10));

    public JobConfiguration {
        checkArgument(
                Stream.of(attemptLease, pinMargin, progressTimeout, initialBackoff, quarantineDuration)
                                .allMatch(Duration::isPositive)
                        && maxFailureCount > 0,
                "Expected positive values: attemptLease=%s, pinMargin=%s, progressTimeout=%s, initialBackoff=%s,"
                        + " maxFailureCount=%s, quarantineDuration=%s",
                attemptLease,
                pinMargin,
                progressTimeout,
                initialBackoff,
                maxFailureCount,
                quarantineDuration);
    }

    /** Returns how long after its last renewal an attempt may still be reading. */
    public Duration getPinDuration() {
        return attemptLease.plus(pinMargin);
    }
}
