package io.mergepool.shard.ledger;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.memory.MemoryManager;
import io.mergepool.protocol.LedgerEntries;
import io.mergepool.protocol.LedgerRun;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The blocks of ledger runs that a node has read recently, for all its shards and streams. Thread-safe. */
public final class LedgerBlockCache {
    private record BlockKey(String runName, int blockIndex) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(LedgerBlockCache.class);
    private static final int BLOCK_OVERHEAD_BYTES = 256;
    private static final double MAX_CAPACITY_FRACTION = 0.04;

    private final AsyncCache<BlockKey, LedgerEntries> blocks = Caffeine.newBuilder()
            .maximumWeight(0)
            .weigher(
                    (BlockKey key, LedgerEntries block) -> BLOCK_OVERHEAD_BYTES + 2 * Long.BYTES * block.getKeysCount())
            .expireAfterAccess(Duration.ofMinutes(10))
            .executor(Runnable::run)
            .buildAsync();

    public LedgerBlockCache(MemoryManager memory) {

        var eviction = blocks.synchronous().policy().eviction().orElseThrow();
        memory.registerCache(
                "ledger_blocks",
                MAX_CAPACITY_FRACTION,
                () -> eviction.weightedSize().orElseThrow(),
                eviction::setMaximum);
    }

    /** Returns the value of {@code key} in {@code run}, or {@link LedgerRuns#ABSENT}. A cache hit completes at once. */
    CompletableFuture<Long> findValue(
            LedgerRun run, long key, IntFunction<CompletableFuture<LedgerEntries>> blockReader) {
        int blockIndex = LedgerRuns.findBlockIndex(run, key);
        AtomicReference<Throwable> readError = new AtomicReference<>();
        return blocks.get(
                        new BlockKey(run.getName(), blockIndex),
                        (_, _) -> blockReader.apply(blockIndex).exceptionally(error -> {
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
