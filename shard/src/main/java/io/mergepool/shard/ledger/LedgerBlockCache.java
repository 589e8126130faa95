package io.mergepool.shard.ledger;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.memory.MemoryManager;
import io.mergepool.protocol.LedgerEntries;
import io.mergepool.protocol.LedgerRun;
import io.mergepool.store.ObjectStore;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The blocks of ledger runs that a node has read recently, for all its shards. Thread-safe. */
public final class LedgerBlockCache {
    private record BlockKey(String runName, int blockIndex) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(LedgerBlockCache.class);
    private static final int BLOCK_OVERHEAD_BYTES = 256;
    private static final double MAX_CAPACITY_FRACTION = 0.04;

    private final ObjectStore store;
    private final AsyncCache<BlockKey, LedgerEntries> blocks = Caffeine.newBuilder()
            .maximumWeight(0)
            .weigher(
                    (BlockKey key, LedgerEntries block) -> BLOCK_OVERHEAD_BYTES + 2 * Long.BYTES * block.getKeysCount())
            .expireAfterAccess(Duration.ofMinutes(10))
            .executor(Runnable::run)
            .buildAsync();

    public LedgerBlockCache(ObjectStore store, MemoryManager memory) {
        this.store = store;
        var eviction = blocks.synchronous().policy().eviction().orElseThrow();
        memory.registerCache(
                "ledger_blocks",
                MAX_CAPACITY_FRACTION,
                () -> eviction.weightedSize().orElseThrow(),
                eviction::setMaximum);
    }

    /** Returns the value of {@code key} in {@code run}, or {@link LedgerRuns#ABSENT}. A cache hit completes at once. */
    CompletableFuture<Long> findValue(LedgerRun run, long key) {
        int blockIndex = LedgerRuns.findBlockIndex(run, key);
        int start = LedgerRuns.getBlockStart(run, blockIndex);
        AtomicReference<Throwable> readError = new AtomicReference<>();
        return blocks.get(
                        new BlockKey(run.getName(), blockIndex),
                        (_, _) -> store.getRange(run.getName(), start, run.getBlockEndOffsets(blockIndex) - start)
                                .thenApply(block -> LedgerRuns.decodeBlock(run, block))
                                .exceptionally(error -> {
                                    // Caffeine logs a stack trace for a failed load, and drops a null value silently.
                                    LOGGER.warn("Cannot read {}: {}", run.getName(), error.getMessage());
                                    readError.set(error);
                                    return null;
                                }))
                .thenApply(block -> {
                    if (block == null) {
                        // Only the caller that started the read learns its error.
                        throw new CompletionException(Objects.requireNonNullElseGet(
                                readError.get(),
                                () -> new MergepoolException(ErrorCode.UNAVAILABLE, "A concurrent read failed")));
                    }
                    return LedgerRuns.findValue(block, key);
                });
    }
}
