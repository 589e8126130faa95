package io.mergepool.simulation;

import io.mergepool.common.EventLoop;
import java.time.Duration;

/** An event loop of a process, whose tasks and timers wait behind a queue of others unless they are urgent. */
final class QueuedLoop implements EventLoop {
    private final SimulatedProcess process;
    /** Lowering it lets later tasks pass earlier ones. */
    Duration queueDelay = Duration.ZERO;

    QueuedLoop(SimulatedProcess process) {
        this.process = process;
    }

    @Override
    public long getNanoTime() {
        return process.getNanoTime();
    }

    @Override
    public long getEpochMillis() {
        return process.getEpochMillis();
    }

    @Override
    public void execute(Runnable task) {
        process.schedule(queueDelay, task);
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
        return process.schedule(delay.plus(queueDelay), task);
    }

    @Override
    public EventLoop getUrgentView() {
        return process;
    }
}
