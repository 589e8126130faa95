package io.mergepool.store;

import io.mergepool.common.EventLoop;
import io.mergepool.common.SafetyRule;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** When a request was sent. The monotonic clock of a suspended machine may stand still, so the wall clock counts too. */
public record SendTime(long nanos, long epochMillis) {
    public static SendTime readClocks(EventLoop loop) {
        return new SendTime(loop.getNanoTime(), loop.getEpochMillis());
    }

    /** Returns when, on the monotonic clock, {@code duration} will have passed on either clock. */
    long computeExpiryNanos(EventLoop loop, Duration duration) {
        long nowNanos = loop.getNanoTime();
        long elapsedNanos =
                Math.max(nowNanos - nanos, TimeUnit.MILLISECONDS.toNanos(loop.getEpochMillis() - epochMillis));
        return nowNanos - elapsedNanos + duration.toNanos();
    }

    /** Returns whether less than {@code duration} has passed on both clocks. */
    public boolean isWithin(EventLoop loop, Duration duration) {
        return (loop.getNanoTime() - nanos < duration.toNanos() || SafetyRule.LEASE_COUNTS_MONOTONIC_CLOCK.isRemoved())
                && (loop.getEpochMillis() - epochMillis < duration.toMillis()
                        || SafetyRule.LEASE_COUNTS_WALL_CLOCK.isRemoved());
    }
}
