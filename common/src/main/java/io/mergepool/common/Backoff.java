package io.mergepool.common;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.random.RandomGenerator;

/** Exponential backoff with jitter. Stateless: the caller counts its failures and supplies the randomness. */
public record Backoff(Duration initialLimit, Duration maxLimit) {
    public Backoff {
        if (!initialLimit.isPositive() || maxLimit.compareTo(initialLimit) < 0) {
            throw new IllegalArgumentException("Expected 0 < initialLimit <= maxLimit: initialLimit=%s, maxLimit=%s"
                    .formatted(initialLimit, maxLimit));
        }
    }

    public static Backoff ofMillis(long initialLimitMillis, long maxLimitMillis) {
        return new Backoff(Duration.ofMillis(initialLimitMillis), Duration.ofMillis(maxLimitMillis));
    }

    /** Returns a backoff whose limit is never below {@code minLimit}, for a caller that observes congestion. */
    public Backoff withMinLimit(Duration minLimit) {
        return new Backoff(Comparators.max(initialLimit, minLimit), Comparators.max(maxLimit, minLimit));
    }

    /** Returns {@code initialLimit * 2^retryIndex}, up to {@code maxLimit}. The first retry has index 0. */
    public Duration computeLimit(int retryIndex) {
        return Duration.ofNanos(
                Math.min(maxLimit.toNanos(), (long) Math.scalb((double) initialLimit.toNanos(), retryIndex)));
    }

    /** Returns a uniformly random delay between half of {@link #computeLimit} and all of it. */
    public Duration computeDelay(int retryIndex, RandomGenerator random) {
        long limitNanos = computeLimit(retryIndex).toNanos();
        return Duration.ofNanos(random.nextLong(limitNanos / 2, limitNanos));
    }
}
