package io.mergepool.store;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the bytes of the read attempts in flight. Each attempt allocates the whole body and cannot be cancelled, so a hedge counts
 * until it ends, also after another attempt has answered its request. Attempts start in the order of their arrival. Thread-safe.
 */
public final class ReadLimiter {
    private record Attempt(long sizeBytes, Runnable starter) {}

    /** So many attempts may be in flight whatever their size, so that a stalled one blocks no other. */
    private static final int MIN_IN_FLIGHT_COUNT = 2;

    /** An attempt of at most the limit divided by this never waits, and is not counted. */
    private static final int SMALL_READ_DIVISOR = 1024;

    private final long limitBytes;
    private final LongConsumer reserveBytes;
    private final Deque<Attempt> waitingAttempts = new ArrayDeque<>();
    private long inFlightBytes;
    private int inFlightCount;
    private boolean isStarting;

    /** @param reserveBytes receives an attempt's size before it starts, and the negated size when it ends */
    public ReadLimiter(long limitBytes, LongConsumer reserveBytes) {
        this.limitBytes = limitBytes;
        this.reserveBytes = reserveBytes;
    }

    public static ReadLimiter createUnlimited() {
        return new ReadLimiter(Long.MAX_VALUE, _ -> {});
    }

    /** Calls {@code read}, on any thread, once {@code sizeBytes} fit. It must neither block nor throw. */
    <T> CompletableFuture<T> runRead(long sizeBytes, Supplier<CompletableFuture<T>> read) {
        if (sizeBytes <= limitBytes / SMALL_READ_DIVISOR) {
            return read.get();
        }
        CompletableFuture<Void> start = new CompletableFuture<>();
        CompletableFuture<T> result =
                start.thenCompose(_ -> read.get()).whenComplete((_, _) -> finishAttempt(sizeBytes));
        synchronized (this) {
            waitingAttempts.add(new Attempt(sizeBytes, () -> start.complete(null)));
        }
        startAttempts();
        return result;
    }

    private void finishAttempt(long sizeBytes) {
        reserveBytes.accept(-sizeBytes);
        synchronized (this) {
            inFlightBytes -= sizeBytes;
            inFlightCount--;
        }
        startAttempts();
    }

    /** One thread at a time runs the loop, so attempts that end at once cause no recursion. */
    private void startAttempts() {
        synchronized (this) {
            if (isStarting) {
                return;
            }
            isStarting = true;
        }
        for (Attempt attempt = pollAttempt(); attempt != null; attempt = pollAttempt()) {
            reserveBytes.accept(attempt.sizeBytes());
            attempt.starter().run();
        }
    }

    private synchronized @Nullable Attempt pollAttempt() {
        Attempt attempt = waitingAttempts.peek();
        if (attempt == null
                || (inFlightCount >= MIN_IN_FLIGHT_COUNT && inFlightBytes + attempt.sizeBytes() > limitBytes)) {
            isStarting = false;
            return null;
        }
        inFlightBytes += attempt.sizeBytes();
        inFlightCount++;
        return waitingAttempts.remove();
    }
}
