package io.mergepool.simulation;

import io.mergepool.common.EventLoop;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** One process incarnation: an event loop with its own clocks that can be paused, suspended and killed. */
final class SimulatedProcess implements EventLoop {
    /** Two clocks may differ by twice this rate, which the default lease and pin margins cover. */
    static final double MAX_CLOCK_DRIFT = 0.04;

    private final Simulator simulator;
    private final String name;
    private final double clockRate;
    private final Deque<Runnable> pausedTasks = new ArrayDeque<>();
    private final CompletableFuture<Void> exit = new CompletableFuture<>();
    private long monotonicOffsetNanos;
    private long wallOffsetMillis;
    private boolean isPaused;
    private OptionalLong frozenNanos = OptionalLong.empty();

    SimulatedProcess(Simulator simulator, String name) {
        this.simulator = simulator;
        this.name = name;
        this.clockRate = 1 + simulator.random.nextDouble(-MAX_CLOCK_DRIFT, MAX_CLOCK_DRIFT);
        this.monotonicOffsetNanos = simulator.random.nextLong(-1L << 50, 1L << 50);
        this.wallOffsetMillis = simulator.random.nextLong(1L << 40);
    }

    String getName() {
        return name;
    }

    private long getElapsedNanos() {
        return (long) (simulator.loop.getNanoTime() * clockRate);
    }

    @Override
    public long getNanoTime() {
        return frozenNanos.orElse(monotonicOffsetNanos + getElapsedNanos());
    }

    @Override
    public long getEpochMillis() {
        return wallOffsetMillis + getElapsedNanos() / 1_000_000;
    }

    @Override
    public void execute(Runnable task) {
        schedule(Duration.ZERO, task);
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
        AtomicBoolean isCancelled = new AtomicBoolean();
        simulator.loop.schedule(
                Duration.ofNanos((long) Math.ceil(delay.toNanos() / clockRate)),
                () -> runTask(() -> {
                    if (!isCancelled.get()) {
                        task.run();
                    }
                }));
        return () -> isCancelled.set(true);
    }

    private void runTask(Runnable task) {
        if (isPaused) {
            pausedTasks.add(task);
        } else if (isAlive()) {
            task.run();
        }
    }

    boolean isAlive() {
        return !exit.isDone();
    }

    boolean isPaused() {
        return isPaused;
    }

    CompletableFuture<Void> getExit() {
        return exit;
    }

    void kill() {
        exit.complete(null);
    }

    /** @param isSuspension whether the monotonic clock stands still too, as in a suspended virtual machine */
    void pause(boolean isSuspension) {
        if (!isPaused) {
            isPaused = true;
            frozenNanos = isSuspension ? OptionalLong.of(getNanoTime()) : OptionalLong.empty();
        }
    }

    void resume() {
        frozenNanos.ifPresent(nanos -> monotonicOffsetNanos = nanos - getElapsedNanos());
        frozenNanos = OptionalLong.empty();
        isPaused = false;
        while (!isPaused && !pausedTasks.isEmpty()) {
            runTask(pausedTasks.removeFirst());
        }
    }

    void stepWallClock(long stepMillis) {
        wallOffsetMillis += stepMillis;
    }
}
