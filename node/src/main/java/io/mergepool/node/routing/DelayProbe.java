package io.mergepool.node.routing;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.LongSupplier;

/** Measures how long an empty task takes to pass through a chain of executors, in their queues and the kernel's. Thread-safe. */
final class DelayProbe {
    /** Limits the weight of one pause of the process in a mean. */
    private static final Duration MAX_DELAY = Duration.ofMillis(50);

    private final List<Executor> executors;
    private final LongSupplier getNanoTime;
    private boolean isRunning;
    private long totalDelayNanos;
    private int sampleCount;

    DelayProbe(List<Executor> executors, LongSupplier getNanoTime) {
        this.executors = executors;
        this.getNanoTime = getNanoTime;
    }

    /** Does nothing while the last probe is running. */
    void startProbe() {
        synchronized (this) {
            if (isRunning) {
                return;
            }
            isRunning = true;
        }
        forwardProbe(0, getNanoTime.getAsLong());
    }

    private void forwardProbe(int executorIndex, long startNanos) {
        if (executorIndex == executors.size()) {
            recordDelay(getNanoTime.getAsLong() - startNanos);
            return;
        }
        try {
            executors.get(executorIndex).execute(() -> forwardProbe(executorIndex + 1, startNanos));
        } catch (RejectedExecutionException _) {
            // The node is closing.
        }
    }

    private synchronized void recordDelay(long delayNanos) {
        isRunning = false;
        totalDelayNanos += Math.clamp(delayNanos, 1, MAX_DELAY.toNanos());
        sampleCount++;
    }

    /** Returns the mean delay of the probes that have ended since the last call. */
    synchronized double takeMeanDelayNanos() {
        double meanNanos =
                sampleCount > 0 ? (double) totalDelayNanos / sampleCount : isRunning ? MAX_DELAY.toNanos() : 0;
        totalDelayNanos = 0;
        sampleCount = 0;
        return meanNanos;
    }
}
