package io.mergepool.store;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;

/**
 * Lease timing. The holder stores its timeout in the lease, so observers may have another one.
 *
 * @param renewalInterval also the interval at which observers poll
 * @param timeout how long the holder trusts a renewal, from when it was sent, unless the store is slow
 * @param silenceTimeout how long an observer waits for a holder that may still run, or that stores no timeout
 * @param margin how much longer an observer waits, to cover the difference between clock rates
 */
public record LeaseConfiguration(Duration renewalInterval, Duration timeout, Duration silenceTimeout, Duration margin) {
    public static final LeaseConfiguration DEFAULT = new LeaseConfiguration(
            Duration.ofSeconds(1), Duration.ofSeconds(3), Duration.ofSeconds(5), Duration.ofMillis(500));

    public LeaseConfiguration {
        checkArgument(
                renewalInterval.isPositive()
                        && timeout.compareTo(renewalInterval) > 0
                        && silenceTimeout.compareTo(timeout) >= 0
                        && margin.isPositive(),
                "Expected 0 < renewalInterval < timeout <= silenceTimeout and margin > 0: renewalInterval=%s, timeout=%s,"
                        + " silenceTimeout=%s, margin=%s",
                renewalInterval,
                timeout,
                silenceTimeout,
                margin);
    }
}
