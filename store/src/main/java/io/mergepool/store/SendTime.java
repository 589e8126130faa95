package io.mergepool.store;

import io.mergepool.common.EventLoop;
import io.mergepool.common.SafetyRule;
import java.time.Duration;

/** When a request was sent. The monotonic clock of a suspended machine may stand still, so the wall clock counts too. */
public record SendTime(long nanos, long epochMillis) {
    public static SendTime readClocks(EventLoop loop) {
        return new SendTime(loop.getNanoTime(), loop.getEpochMillis());
    }

    /** Returns whether less than {@code duration} has passed on both clocks. */
    public boolean isWithin(EventLoop loop, Duration duration) {
        return (loop.getNanoTime() - nanos < duration.toNanos() || SafetyRule.LEASE_COUNTS_MONOTONIC_CLOCK.isRemoved())
                && (loop.getEpochMillis() - epochMillis < duration.toMillis()
                        || SafetyRule.LEASE_COUNTS_WALL_CLOCK.isRemoved());
    }
}
