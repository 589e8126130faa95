package io.mergepool.shard.wal;

import com.google.common.base.Suppliers;
import com.google.common.collect.Comparators;
import io.mergepool.common.EventLoop;
import io.mergepool.store.ObjectStore;
import io.mergepool.store.RetryingStore;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Stores a log's slots, and sends a second PUT for one that is slower than usual. Event loop only. */
final class SlotUploader {
    private static final double HEDGE_LATENCY_FACTOR = 1.5;
    /** Shorter delays are scheduling noise, which a second request would meet too. */
    private static final Duration MIN_HEDGE_MARGIN = Duration.ofMillis(15);
    /** A store that is slow for every request needs no more load. */
    private static final double MAX_HEDGED_FRACTION = 0.2;

    private static final double MAX_HEDGE_BURST_COUNT = 4;
    /** Each sample moves the estimate of the median by this factor. */
    private static final double MEDIAN_STEP = 1.03;

    private static final long TRANSFER_BYTES_PER_MILLI = 200_000;

    private final ObjectStore store;
    private final RetryingStore retryingStore;
    private final EventLoop loop;
    private final SlotBudget budget;
    private double medianNanos = 20_000_000;
    private double hedgeAllowance;

    SlotUploader(ObjectStore store, RetryingStore retryingStore, EventLoop loop, SlotBudget budget) {
        this.store = store;
        this.retryingStore = retryingStore;
        this.loop = loop;
        this.budget = budget;
    }

    Duration getMedianLatency() {
        return Duration.ofNanos((long) medianNanos);
    }

    /** Completes on the event loop: with true once {@code key} holds {@code body}, with false if it holds another. */
    CompletableFuture<Boolean> uploadSlot(String key, byte[] body) {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        long startNanos = loop.getNanoTime();
        if (retryingStore.isThrottled()) {
            budget.recordThrottling();
        }
        hedgeAllowance = Math.min(MAX_HEDGE_BURST_COUNT, hedgeAllowance + MAX_HEDGED_FRACTION);
        Duration hedgeDelay = Comparators.max(
                        Duration.ofNanos((long) (HEDGE_LATENCY_FACTOR * medianNanos)),
                        getMedianLatency().plus(MIN_HEDGE_MARGIN))
                .plusMillis(body.length / TRANSFER_BYTES_PER_MILLI);
        Supplier<?> resolution = Suppliers.memoize(() -> retryingStore
                .writeConditionally(key, body, null)
                .thenAccept(outcome -> result.complete(outcome.isApplied())));
        sendPut(key, body, result, resolution);
        EventLoop.Timer hedge = loop.schedule(hedgeDelay, () -> {
            if (hedgeAllowance >= 1 && !retryingStore.isThrottled()) {
                hedgeAllowance--;
                budget.recordHedge();
                sendPut(key, body, result, resolution);
            }
        });
        EventLoop.Timer timeout = loop.schedule(hedgeDelay.multipliedBy(4), () -> {
            var _ = resolution.get();
        });
        return result.whenComplete((_, _) -> {
            hedge.cancel();
            timeout.cancel();
            medianNanos *= loop.getNanoTime() - startNanos > medianNanos ? MEDIAN_STEP : 1 / MEDIAN_STEP;
        });
    }

    /** @param resolution starts the one write that is repeated until the slot's outcome is known */
    private void sendPut(String key, byte[] body, CompletableFuture<Boolean> result, Supplier<?> resolution) {
        var _ = store.putIfAbsent(key, ByteBuffer.wrap(body))
                .whenComplete((etag, error) -> loop.execute(() -> {
                    if (error == null && etag.isPresent()) {
                        result.complete(true);
                    }
                    if (!result.isDone()) {
                        var _ = resolution.get();
                    }
                }));
    }
}
