package io.mergepool.shard.write;

import io.mergepool.shard.HostContext;
import io.mergepool.shard.ownership.OwnedShard;
import io.mergepool.storage.ShardSnapshot;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Searches the keys of a shard's writes in its base files in the background, so that a scan finds few left to search. The
 * keys of a larger search share more index pages, so writes wait unless the shard is scanned often. Thread-safe.
 */
public final class KeySearchSchedule {
    private static final Logger LOGGER = LoggerFactory.getLogger(KeySearchSchedule.class);

    /** Fewer writes wait for MAX_DELAY. */
    private static final int MIN_WRITE_COUNT = 49_152;

    private static final Duration MAX_DELAY = Duration.ofSeconds(1);

    /** A scan then searches about a sixteenth of the keys that were written since the last. */
    private static final int SEARCHES_PER_SCAN = 8;

    /** Bounds the searches of a shard that is scanned all the time. */
    private static final Duration MIN_DELAY = Duration.ofMillis(20);

    /** The scan rate is an exponentially weighted mean over about this time. */
    private static final Duration SCAN_RATE_WINDOW = Duration.ofSeconds(5);

    /** For so long after a shard is opened, its writes wait for the recovery of its bitmaps. */
    private static final Duration MAX_RECOVERY_WAIT = Duration.ofSeconds(10);

    private final HostContext context;
    private final OwnedShard shard;
    private final long openNanos;
    private CompletableFuture<Void> search = CompletableFuture.completedFuture(null);
    private long lastSearchNanos;
    private long lastTickNanos;
    private double recentScanCount;

    public KeySearchSchedule(HostContext context, OwnedShard shard) {
        this.context = context;
        this.shard = shard;
        this.openNanos = context.loop.getNanoTime();
        this.lastSearchNanos = openNanos;
        this.lastTickNanos = lastSearchNanos;
    }

    public synchronized void handleTick() {
        if (!shard.isServing()) {
            return;
        }
        long nowNanos = context.loop.getNanoTime();
        recentScanCount = recentScanCount * Math.exp((double) (lastTickNanos - nowNanos) / SCAN_RATE_WINDOW.toNanos())
                + shard.getTable().takeScanCount();
        lastTickNanos = nowNanos;
        startSearch(isSearchDue() || context.hasElapsed(lastSearchNanos, MAX_DELAY) ? 1 : MIN_WRITE_COUNT);
    }

    synchronized void handlePublication() {
        if (isSearchDue() && shard.isServing()) {
            startSearch(1);
        }
    }

    private boolean isSearchDue() {
        long elapsedNanos = context.loop.getNanoTime() - lastSearchNanos;
        return elapsedNanos >= MIN_DELAY.toNanos()
                && SEARCHES_PER_SCAN * recentScanCount * (double) Math.min(elapsedNanos, MAX_DELAY.toNanos())
                        >= (double) SCAN_RATE_WINDOW.toNanos();
    }

    private void startSearch(int minWriteCount) {
        if (search.isDone() && shard.getTable().getUnsearchedWriteCount() >= minWriteCount) {
            lastSearchNanos = context.loop.getNanoTime();
            search = CompletableFuture.runAsync(this::searchWrites, context.serialBackground)
                    .exceptionally(error -> {
                        // The writes stay unsearched, and the next install or scan reports a lasting error.
                        LOGGER.debug("Cannot search the keys of shard {}", shard.getId(), error);
                        return null;
                    });
        }
    }

    private void searchWrites() {
        try (ShardSnapshot snapshot = shard.getTable().acquireSnapshot()) {
            if (!snapshot.isRecoveringVisibility() || context.hasElapsed(openNanos, MAX_RECOVERY_WAIT)) {
                snapshot.searchWrites();
            }
        }
    }
}
