package io.mergepool.scheduler.autoscale;

import java.util.Set;

/** Supplies executors. Called on the scheduler's event loop a few times a second; no method may block. */
public interface ExecutorProvider extends AutoCloseable {
    /** An outside controller, such as HPA or KEDA, follows the desired-count metric and drains with SIGTERM. */
    ExecutorProvider EXTERNAL = new ExecutorProvider() {
        @Override
        public void startMissingExecutors(int desiredCount, Set<String> activeNames, Set<String> drainingNames) {
            // The controller starts executors.
        }

        @Override
        public boolean isExternal() {
            return true;
        }
    };

    /**
     * Starts executors until the active ones and those still starting number {@code desiredCount}.
     *
     * @param activeNames the connected executors that are not draining
     */
    void startMissingExecutors(int desiredCount, Set<String> activeNames, Set<String> drainingNames);

    /** Called at the start of a term. An executor may have been connected to another scheduler since the previous one. */
    default void resetDisconnectionTimes() {}

    /** Returns the largest pool size that would add throughput now. It never shrinks the pool, nor limits its minimum. */
    default int getGrowthLimit() {
        return Integer.MAX_VALUE;
    }

    /** If false, the scheduler starts the missing executors and drains those above the desired count. */
    boolean isExternal();

    /** Leaves the executors running. */
    @Override
    default void close() {}
}
