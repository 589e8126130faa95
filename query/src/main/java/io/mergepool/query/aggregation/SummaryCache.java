package io.mergepool.query.aggregation;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.hash.HashCode;
import com.google.common.primitives.Ints;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.memory.MemoryManager;
import io.mergepool.storage.scan.BlockVersion;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The partial results of recent aggregations, by block of rows. Thread-safe. */
public final class SummaryCache {
    private static final double MAX_CAPACITY_FRACTION = 0.05;
    private static final int ENTRY_OVERHEAD_BYTES = 256;
    private static final int COLUMN_OVERHEAD_BYTES = 64;
    private static final int MAX_SIGNATURE_COUNT = 1 << 16;

    /** @param signature identifies the aggregation and its filter, without the key ranges */
    record SummaryId(Object blockId, HashCode signature) {}

    /** @param states the keys and states of the block's groups in {@code version} */
    record Summary(BlockVersion version, RowBatch states, int memoryBytes) {
        static Summary create(BlockVersion version, RowBatch states) {
            long sizeBytes = ENTRY_OVERHEAD_BYTES;
            for (ColumnVector column : states.columns()) {
                sizeBytes += COLUMN_OVERHEAD_BYTES
                        + (long) Long.BYTES * states.rowCount()
                        + (column instanceof BytesVector strings ? strings.data().length : 0);
            }
            return new Summary(version, states, Ints.saturatedCast(sizeBytes));
        }
    }

    private final Cache<SummaryId, Summary> summaries = Caffeine.newBuilder()
            .maximumWeight(0)
            .<SummaryId, Summary>weigher((_, summary) -> summary.memoryBytes)
            .executor(Runnable::run)
            .build();

    final AggregationQueue queue = new AggregationQueue(Duration.ofSeconds(10));

    private final Cache<HashCode, Boolean> recentSignatures = Caffeine.newBuilder()
            .maximumSize(MAX_SIGNATURE_COUNT)
            .executor(Runnable::run)
            .build();

    public SummaryCache(MemoryManager memory) {
        var eviction = summaries.policy().eviction().orElseThrow();
        memory.registerCache(
                "block_summaries",
                MAX_CAPACITY_FRACTION,
                () -> eviction.weightedSize().orElse(0),
                eviction::setMaximum);
    }

    /** Records an aggregation, and returns whether it has run recently. Summaries of one that never repeats are waste. */
    public boolean recordSignature(HashCode signature) {
        return recentSignatures.asMap().putIfAbsent(signature, true) != null;
    }

    @Nullable
    Summary findSummary(SummaryId id) {
        return summaries.getIfPresent(id);
    }

    /** Stores {@code summary} unless the cache has one of a later state. */
    void addSummary(SummaryId id, Summary summary) {
        summaries
                .asMap()
                .merge(
                        id,
                        summary,
                        (stored, added) ->
                                added.version.nextSequence() >= stored.version.nextSequence() ? added : stored);
    }
}
