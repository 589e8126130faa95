package io.mergepool.common;

import java.time.Duration;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/**
 * An event loop in virtual time, for tests and simulations. Tasks run on the thread that advances the clock, in order of
 * due time and then of submission. Not thread-safe.
 */
public final class VirtualEventLoop implements EventLoop {
    private static final class Task implements Timer, Comparable<Task> {
        private final long dueNanos;
        private final long sequence;
        private Runnable action;

        Task(long dueNanos, long sequence, Runnable action) {
            this.dueNanos = dueNanos;
            this.sequence = sequence;
            this.action = action;
        }

        @Override
        public void cancel() {
            action = () -> {};
        }

        @Override
        public int compareTo(Task other) {
            return dueNanos == other.dueNanos
                    ? Long.compare(sequence, other.sequence)
                    : Long.compare(dueNanos, other.dueNanos);
        }
    }

    private final PriorityQueue<Task> tasks = new PriorityQueue<>();
    private long nowNanos;
    private long nextSequence;

    @Override
    public long getNanoTime() {
        return nowNanos;
    }

    @Override
    public long getEpochMillis() {
        return nowNanos / 1_000_000;
    }

    @Override
    public void execute(Runnable task) {
        schedule(Duration.ZERO, task);
    }

    @Override
    public Timer schedule(Duration delay, Runnable action) {
        Task task = new Task(nowNanos + Math.max(0, delay.toNanos()), nextSequence++, action);
        tasks.add(task);
        return task;
    }

    /** Runs every task that is due within {@code duration}. */
    public void advanceTime(Duration duration) {
        runUntil(() -> false, duration);
    }

    /** Runs tasks until {@code condition} holds or {@code timeout} has passed, and returns whether it holds. */
    public boolean runUntil(BooleanSupplier condition, Duration timeout) {
        long endNanos = nowNanos + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            if (tasks.isEmpty() || tasks.element().dueNanos > endNanos) {
                nowNanos = endNanos;
                return false;
            }
            Task task = tasks.remove();
            nowNanos = task.dueNanos;
            task.action.run();
        }
        return true;
    }
}
