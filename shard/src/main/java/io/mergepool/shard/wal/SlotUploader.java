package io.mergepool.shard.wal;

import com.google.common.collect.Comparators;
import io.mergepool.common.EventLoop;
import io.mergepool.store.ObjectStore;
import io.mergepool.store.RetryingStore;
import io.mergepool.store.TransferClass;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Stores a log's slots. It sends a second PUT for one that is slower than usual or, if the store's latency varies widely,
 * for every slot at once. Event loop only. See journal/group-log.md.
 */
final class SlotUploader {
    private static final double HEDGE_LATENCY_FACTOR = 1.5;
    /** Shorter delays are scheduling noise, which a second request would meet too. */
    private static final Duration MIN_HEDGE_MARGIN = Duration.ofMillis(15);
    /** A store that is slow for every request needs no more load. */
    private static final double MAX_HEDGED_FRACTION = 0.2;

    private static final double MAX_HEDGE_BURST_COUNT = 4;
    /** Each sample moves the estimate of the median by this factor. */
    private static final double MEDIAN_STEP = 1.03;

    /** A write waits for its slot for at most this part of the store's median latency, unless the budget is lower. */
    private static final int SLOTS_PER_LATENCY = 3;

    private static final long TRANSFER_BYTES_PER_MILLI = 200_000;

    /**
     * A larger slot is limited by the bandwidth, which a second PUT would share. It is never duplicated, and hedged only when its
     * transfer is overdue. See journal/large-records-in-the-log.md.
     */
    private static final int MAX_LATENCY_BOUND_BYTES = 4 << 20;

    /** Under a higher load, a second PUT of every slot would slow the store down. */
    private static final double MAX_DUPLICATED_PUTS_PER_SECOND = 160;

    private static final int SPREAD_SAMPLE_COUNT = 64;
    /** Above 1, because a write also waits for the earlier slots, which gain as well. */
    private static final double SAVING_PER_SPREAD = 1.25;

    private final ObjectStore store;
    private final RetryingStore retryingStore;
    private final EventLoop loop;
    private final SlotBudget budget;
    private double medianNanos = 20_000_000;
    private double hedgeAllowance;
    private long lastPutNanos;
    /** The mean difference between the latencies of two PUTs. The faster of two saves half of it. */
    private double spreadNanos;

    SlotUploader(ObjectStore store, RetryingStore retryingStore, EventLoop loop, SlotBudget budget) {
        this.store = store;
        this.retryingStore = retryingStore;
        this.loop = loop;
        this.budget = budget;
    }

    /**
     * Completes on the event loop: with true once each of {@code keys} holds {@code body}, with false if one holds another. The
     * budget counts only the PUTs of the first key.
     *
     * @param load see {@link SlotBudget#computeLoad}
     */
    CompletableFuture<Boolean> uploadSlot(List<String> keys, byte[] body, double load, TransferClass smallUploadClass) {
        boolean isDuplicated = body.length <= MAX_LATENCY_BOUND_BYTES && shouldDuplicate();
        budget.recordSlot(load, isDuplicated ? 2 : 1, Duration.ofNanos((long) (medianNanos / SLOTS_PER_LATENCY)));
        if (retryingStore.isThrottled()) {
            budget.recordThrottling();
        }
        CompletableFuture<Boolean> result =
                uploadObject(new Upload(keys.getFirst(), body, smallUploadClass), isDuplicated, budget::recordHedge);
        for (String key : keys.subList(1, keys.size())) {
            result = result.thenCombine(
                    uploadObject(new Upload(key, body, smallUploadClass), isDuplicated, () -> {}), Boolean::logicalAnd);
        }
        return result;
    }

    private CompletableFuture<Boolean> uploadObject(Upload upload, boolean isDuplicated, Runnable hedgeListener) {
        long startNanos = loop.getNanoTime();
        Duration median = Duration.ofNanos((long) medianNanos);
        hedgeAllowance = Math.min(MAX_HEDGE_BURST_COUNT, hedgeAllowance + MAX_HEDGED_FRACTION);
        Duration hedgeDelay = Comparators.max(
                        Duration.ofNanos((long) (HEDGE_LATENCY_FACTOR * medianNanos)), median.plus(MIN_HEDGE_MARGIN))
                .plusMillis(upload.body.length / TRANSFER_BYTES_PER_MILLI)
                .plus(RetryingStore.computeTransferTimeout(Math.max(0, upload.body.length - MAX_LATENCY_BOUND_BYTES)));
        upload.sendPut();
        if (isDuplicated) {
            upload.sendPut();
        }
        EventLoop.Timer hedge = loop.schedule(hedgeDelay, () -> {
            if (!isDuplicated && hedgeAllowance >= 1 && !retryingStore.isThrottled()) {
                hedgeAllowance--;
                hedgeListener.run();
                upload.sendPut();
            }
        });
        EventLoop.Timer timeout = loop.schedule(hedgeDelay.multipliedBy(4), upload::resolveOutcome);
        return upload.result.whenComplete((_, _) -> {
            hedge.cancel();
            timeout.cancel();
            medianNanos *= loop.getNanoTime() - startNanos > medianNanos ? MEDIAN_STEP : 1 / MEDIAN_STEP;
        });
    }

    /** Two PUTs a slot halve the number of slots, so a write waits longer by half the budget's interval between PUTs. */
    private boolean shouldDuplicate() {
        double putsPerSecond = budget.getPutsPerSecond();
        return putsPerSecond <= MAX_DUPLICATED_PUTS_PER_SECOND
                && spreadNanos > Math.max(MIN_HEDGE_MARGIN.toNanos(), 1e9 / putsPerSecond / SAVING_PER_SPREAD)
                && !retryingStore.isThrottled();
    }

    private void recordPutLatency(long latencyNanos) {
        // The limit keeps an outage of the store from counting as its usual spread.
        double differenceNanos = Math.min(Math.abs(latencyNanos - lastPutNanos), 2 * medianNanos);
        spreadNanos += (differenceNanos - spreadNanos) / SPREAD_SAMPLE_COUNT;
        lastPutNanos = latencyNanos;
    }

    /** The PUTs of one object. */
    private final class Upload {
        final CompletableFuture<Boolean> result = new CompletableFuture<>();
        private final String key;
        private final byte[] body;
        private final TransferClass smallUploadClass;
        private int inFlightCount;
        private boolean isResolving;

        Upload(String key, byte[] body, TransferClass smallUploadClass) {
            this.key = key;
            this.body = body;
            this.smallUploadClass = smallUploadClass;
        }

        void sendPut() {
            long startNanos = loop.getNanoTime();
            inFlightCount++;
            var _ = store.putIfAbsent(key, ByteBuffer.wrap(body), smallUploadClass)
                    .whenComplete((etag, error) -> loop.executeUnordered(() -> {
                        inFlightCount--;
                        recordPutLatency(loop.getNanoTime() - startNanos);
                        if (error == null && etag.isPresent()) {
                            result.complete(true);
                        } else if (inFlightCount == 0) {
                            resolveOutcome();
                        }
                    }));
        }

        /** Starts the one write that is repeated until the slot's outcome is known. */
        void resolveOutcome() {
            if (!result.isDone() && !isResolving) {
                isResolving = true;
                var _ = retryingStore
                        .writeConditionally(key, body, null, smallUploadClass)
                        .thenAccept(outcome -> result.complete(outcome.isApplied()));
            }
        }
    }
}
