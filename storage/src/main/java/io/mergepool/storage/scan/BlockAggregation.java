package io.mergepool.storage.scan;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Striped;
import com.google.protobuf.ByteString;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.protocol.Aggregate;
import io.mergepool.protocol.ScanRequest;
import io.mergepool.protocol.TypeKind;
import io.mergepool.storage.ShardSnapshot;
import java.util.List;
import java.util.concurrent.locks.Lock;

/**
 * Aggregates blocks through their {@link BlockSummary summaries}, so that a repeated aggregation costs for the rows that
 * changed instead of for all rows. One instance serves one scan. The summaries of all scans share 1/32 of the maximum
 * heap, and the least recently used are evicted.
 */
final class BlockAggregation {
    /** A smaller block is cheaper to read than to summarize. */
    private static final int MIN_SUMMARIZED_ROW_COUNT = 256;

    /** With more groups, adding a summary costs about as much as reading its rows. */
    private static final int MAX_SUMMARIZED_GROUP_COUNT = 1024;

    /** @param signature the encoded request without its key ranges and limits */
    private record SummaryId(Object blockId, ByteString signature) {}

    private static final Cache<SummaryId, BlockSummary> SUMMARIES = CacheBuilder.newBuilder()
            .maximumWeight(Runtime.getRuntime().maxMemory() / 32)
            .<SummaryId, BlockSummary>weigher(
                    (id, summary) -> Ints.saturatedCast((long) id.signature.size() + summary.getMemoryBytes()))
            .build();

    /** Equal aggregations that arrive together read a block once. Otherwise a slow node would multiply its own work. */
    private static final Striped<Lock> SUMMARY_LOCKS = Striped.lock(4096);

    private final Aggregator total;
    private final ByteString signature;
    private final boolean canSummarize;
    private final boolean canRemoveRows;

    BlockAggregation(Aggregator total, TableSchema schema, ScanRequest request) {
        this.total = total;
        this.signature = request.toBuilder()
                .clearKeyRanges()
                .clearMaxMemoryBytes()
                .build()
                .toByteString();
        List<ColumnType> sumTypes = request.getAggregatesList().stream()
                .filter(aggregate -> aggregate.getFunction() == Aggregate.Function.SUM)
                .map(aggregate ->
                        schema.columns().get(aggregate.getColumnIndex()).type())
                .toList();
        // A block's sum of wide decimals could overflow where the total does not.
        this.canSummarize = sumTypes.stream().noneMatch(ColumnType::isWideDecimal);
        // Subtraction does not undo a floating-point addition.
        this.canRemoveRows = sumTypes.stream().noneMatch(type -> type.kind() == TypeKind.DOUBLE);
    }

    void addBlock(RowBlock block, ShardSnapshot snapshot) {
        if (!canSummarize
                || total.getGroupCount() > MAX_SUMMARIZED_GROUP_COUNT
                || block.getRowCount() < MIN_SUMMARIZED_ROW_COUNT) {
            block.readWindows().forEachRemaining(window -> total.addRows(window, 0));
            return;
        }
        SummaryId id = new SummaryId(block.id(), signature);
        Lock lock = SUMMARY_LOCKS.get(id);
        lock.lock();
        BlockSummary summary;
        try {
            summary = updateSummary(id, block, snapshot);
        } finally {
            lock.unlock();
        }
        summary.addTo(total);
    }

    private BlockSummary updateSummary(SummaryId id, RowBlock block, ShardSnapshot snapshot) {
        long nextSequence = snapshot.memoryRows.lastSequence + 1;
        BlockSummary stored = SUMMARIES.getIfPresent(id);
        BlockSummary summary = stored == null
                ? null
                : stored.applyChanges(
                        block, nextSequence, snapshot.hiddenRowLog, total::createEmptyCopy, canRemoveRows);
        if (summary == null) {
            summary = BlockSummary.summarizeBlock(block, nextSequence, total.createEmptyCopy());
        }
        if ((stored == null || (!summary.equals(stored) && nextSequence >= stored.getNextSequence()))
                && summary.getGroupCount() <= MAX_SUMMARIZED_GROUP_COUNT) {
            SUMMARIES.put(id, summary);
        }
        return summary;
    }
}
