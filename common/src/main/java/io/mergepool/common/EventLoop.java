package io.mergepool.common;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * The clock and the single thread of a state machine. Tasks run one at a time and must not block. All methods are
 * thread-safe.
 */
public interface EventLoop extends Executor {
    /** A scheduled task. */
    interface Timer {
        void cancel();
    }

    /** Returns monotonic time. */
    long getNanoTime();

    /** Returns wall-clock time, which may step in either direction. */
    long getEpochMillis();

    /** Returns wall-clock time with the best precision that the clock has. */
    default long getEpochNanos() {
        return TimeUnit.MILLISECONDS.toNanos(getEpochMillis());
    }

    Timer schedule(Duration delay, Runnable task);

    /**
     * Like {@link #execute}, but may run {@code task} on the calling thread if no other task is running, and so ahead of
     * queued ones. For short tasks, it saves waking the loop's thread.
     */
    default void executeUnordered(Runnable task) {
        execute(task);
    }

    /** Returns a view whose tasks and timers may run ahead of queued ones, so that a long queue does not delay them. */
    default EventLoop getUrgentView() {
        return this;
    }
}
