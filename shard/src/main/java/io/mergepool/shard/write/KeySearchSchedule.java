package io.mergepool.shard.write;

import io.mergepool.shard.HostContext;
import io.mergepool.shard.ownership.OwnedShard;
import io.mergepool.shard.ownership.StoredManifest;
import io.mergepool.storage.ShardSnapshot;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Searches the keys of a shard's writes in its base files in the background, so that a scan finds few left to search. */
public final class KeySearchSchedule {
    private static final Logger LOGGER = LoggerFactory.getLogger(KeySearchSchedule.class);

    /** Fewer writes wait for MAX_DELAY, because the keys of a larger search share more index pages. */
    private static final int MIN_WRITE_COUNT = 16_384;

    private static final Duration MAX_DELAY = Duration.ofSeconds(1);

    private final HostContext context;
    private final OwnedShard shard;
    private CompletableFuture<Void> search = CompletableFuture.completedFuture(null);
    private long lastSearchNanos;

    public KeySearchSchedule(HostContext context, OwnedShard shard) {
        this.context = context;
        this.shard = shard;
        this.lastSearchNanos = context.loop.getNanoTime();
    }

    public void handleTick() {
        int minWriteCount = context.hasElapsed(lastSearchNanos, MAX_DELAY) ? 1 : MIN_WRITE_COUNT;
        if (search.isDone() && shard.isServing() && shard.getTable().getUnsearchedWriteCount() >= minWriteCount) {
            lastSearchNanos = context.loop.getNanoTime();
            search = CompletableFuture.runAsync(this::searchWrites, context.serialBackground);
            // The writes stay unsearched, and the next install or scan reports a lasting error.
            context.handleResult(
                    search,
                    _ -> {},
                    error -> LOGGER.debug(
                            "Cannot search the keys of {}", StoredManifest.describeShard(shard.getManifest()), error));
        }
    }

    private void searchWrites() {
        try (ShardSnapshot snapshot = shard.getTable().acquireSnapshot()) {
            snapshot.searchWrites();
        }
    }
}
