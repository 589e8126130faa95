package io.mergepool.scheduler.autoscale;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/** The maximum of the values recorded within a window of time before the latest one. */
public final class SlidingMaximum {
    private record Sample(long timeNanos, double value) {}

    private final long windowNanos;

    /** Values fall from the oldest sample to the newest. */
    private final Deque<Sample> samples = new ArrayDeque<>();

    public SlidingMaximum(Duration window, long nowNanos, double initialValue) {
        this.windowNanos = window.toNanos();
        samples.add(new Sample(nowNanos, initialValue));
    }

    public void addValue(long nowNanos, double value) {
        while (!samples.isEmpty() && samples.getLast().value() <= value) {
            samples.removeLast();
        }
        samples.addLast(new Sample(nowNanos, value));
        while (nowNanos - samples.getFirst().timeNanos() > windowNanos) {
            samples.removeFirst();
        }
    }

    public double getMaximum() {
        return samples.getFirst().value();
    }
}
