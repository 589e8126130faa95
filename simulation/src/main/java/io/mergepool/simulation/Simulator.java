package io.mergepool.simulation;

import com.google.common.base.Throwables;
import io.mergepool.common.VirtualEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The single thread, clock and source of randomness of one simulation, and its record of violations. */
final class Simulator {
    final VirtualEventLoop loop = new VirtualEventLoop();
    final RandomGenerator random;

    private static final Logger LOGGER = LoggerFactory.getLogger(Simulator.class);

    /** More events than this at one instant are a busy loop, which would never reach a timeout. */
    private static final int MAX_SIMULTANEOUS_EVENT_COUNT = 200_000;

    private final List<Runnable> invariantChecks = new ArrayList<>();
    private final Map<String, Long> eventCounts = new TreeMap<>();
    private @Nullable InvariantViolation violation;
    private long traceHash;
    private long lastEventNanos;
    private int simultaneousEventCount;

    Simulator(long seed) {
        this.random = new SplittableRandom(seed);
    }

    boolean drawBoolean(double probability) {
        return random.nextDouble() < probability;
    }

    Duration drawMillis(long minMillis, long maxMillis) {
        return Duration.ofNanos(random.nextLong(minMillis * 1_000_000, maxMillis * 1_000_000 + 1));
    }

    <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    /** Adds an event and the current time to the trace. */
    void recordEvent(String kind, String detail) {
        LOGGER.debug("{} ms: {} {}", loop.getNanoTime() / 1_000_000, kind, detail);
        eventCounts.merge(kind, 1L, Long::sum);
        traceHash = (traceHash ^ loop.getNanoTime()) * 0x9E3779B97F4A7C15L + kind.hashCode() * 31L + detail.hashCode();
    }

    long getTraceHash() {
        return traceHash;
    }

    Map<String, Long> getEventCounts() {
        return eventCounts;
    }

    void addInvariantCheck(Runnable check) {
        invariantChecks.add(check);
    }

    /** Records instead of throwing, because production code on the stack could catch an exception. */
    void checkInvariant(boolean holds, InvariantViolation.Invariant invariant, Supplier<String> detail) {
        if (!holds && violation == null) {
            violation = new InvariantViolation(
                    invariant, "at %d ms: %s".formatted(loop.getNanoTime() / 1_000_000, detail.get()));
            LOGGER.debug("The violation was found here", violation);
        }
    }

    /** Records an exception of {@code check}, which a future would otherwise turn into the failure of a request. */
    void runCheck(Runnable check) {
        try {
            check.run();
        } catch (RuntimeException error) {
            checkInvariant(
                    false,
                    InvariantViolation.Invariant.NO_UNEXPECTED_ERROR,
                    () -> Throwables.getStackTraceAsString(error));
        }
    }

    /** Runs events, checking the invariants after each, and returns whether {@code condition} held in time. */
    boolean runUntil(BooleanSupplier condition, Duration timeout) {
        return loop.runUntil(
                () -> {
                    checkTimeAdvances();
                    invariantChecks.forEach(Runnable::run);
                    if (violation != null) {
                        throw violation;
                    }
                    return condition.getAsBoolean();
                },
                timeout);
    }

    private void checkTimeAdvances() {
        simultaneousEventCount = loop.getNanoTime() == lastEventNanos ? simultaneousEventCount + 1 : 0;
        lastEventNanos = loop.getNanoTime();
        checkInvariant(
                simultaneousEventCount < MAX_SIMULTANEOUS_EVENT_COUNT,
                InvariantViolation.Invariant.PROGRESS,
                () -> "events schedule each other without a delay");
    }

    void advanceTime(Duration duration) {
        runUntil(() -> false, duration);
    }

    /** Runs events until {@code condition} holds, which it must within {@code timeout}. */
    void waitUntil(BooleanSupplier condition, Duration timeout, Supplier<String> description) {
        if (!runUntil(condition, timeout)) {
            throw new InvariantViolation(
                    InvariantViolation.Invariant.PROGRESS, "not within " + timeout + ": " + description.get());
        }
    }

    /** Runs events until {@code future} completes, and returns its value or throws its error. */
    <T> T waitForResult(CompletableFuture<T> future) {
        waitUntil(future::isDone, Duration.ofMinutes(2), () -> "a call completes");
        try {
            return future.join();
        } catch (CompletionException error) {
            throw error.getCause() instanceof RuntimeException cause ? cause : error;
        }
    }
}
