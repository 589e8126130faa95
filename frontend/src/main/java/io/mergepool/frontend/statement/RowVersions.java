package io.mergepool.frontend.statement;

import io.mergepool.format.ColumnType;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.query.SqlLimits;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The latest values of a batch of candidates while a mutation's changes are applied in turn. The caller has reserved the
 * candidates and copies of their size, so this reserves what exceeds that size. For one thread.
 */
final class RowVersions {
    /** The heap size of a vector and of the headers of its arrays. */
    private static final int COLUMN_OVERHEAD_BYTES = 128;

    private static final int MAX_BATCH_BYTES = 16 << 20;
    private static final int MIN_COMPACTION_BYTES = 1 << 20;

    /** A builder's arrays are up to twice their content, and the matching rows are a further copy. */
    private static final int COPY_COUNT = 3;

    private final List<ColumnType> types;
    private final RowBatch candidates;
    private final long candidateBytes;
    private final @Nullable Version[] versions;
    private final MemoryReservation retainedMemory;
    private final MemoryReservation copyMemory;

    /** Bounds the heap size of the batches in {@link #versions}, including their rows that have a later version. */
    private long retainedBytes;

    private long compactedBytes;

    /** The rows of the only change so far, if they are large and their columns have no spare capacity worth a copy. */
    private @Nullable RowBatch onlyChange;

    private record Version(RowBatch batch, int rowIndex) {
        long estimateSizeBytes() {
            return RowValidator.estimateRowBytes(batch, rowIndex);
        }
    }

    RowVersions(List<ColumnType> types, RowBatch candidates, MemoryReservation memory) {
        this.types = types;
        this.candidates = candidates;
        this.candidateBytes = RowBatches.estimateSizeBytes(candidates);
        this.versions = new Version[candidates.rowCount()];
        this.retainedMemory = memory.createChild();
        this.copyMemory = memory.createChild();
    }

    /** The caller halves a batch that fails, so a client sees this error only for a single row. */
    private void checkSize(long sizeBytes) {
        RowValidator.checkSize(
                sizeBytes,
                Math.max(candidateBytes, versions.length == 1 ? SqlLimits.MAX_WRITE_BYTES : MAX_BATCH_BYTES));
    }

    /** Makes {@code rows}, whose arrays have at most {@code heapBytes}, the values of the candidates at {@code rowIndexes}. */
    void replaceRows(int[] rowIndexes, RowBatch rows, long heapBytes) {
        if (rowIndexes.length == 0) {
            return;
        }
        long sizeBytes = RowBatches.estimateSizeBytes(rows);
        checkSize(sizeBytes);
        boolean isCompact = sizeBytes >= MIN_COMPACTION_BYTES && heapBytes <= sizeBytes + sizeBytes / 8;
        onlyChange = retainedBytes == 0 && isCompact && rowIndexes.length == versions.length ? rows : null;
        retainedBytes += heapBytes + (long) COLUMN_OVERHEAD_BYTES * types.size();
        reserveAtLeast(retainedMemory, retainedBytes - candidateBytes);
        for (int index = 0; index < rowIndexes.length; index++) {
            versions[rowIndexes[index]] = new Version(rows, index);
        }
    }

    /** One version keeps its whole batch alive, so this copies the versions once the retained size has doubled. */
    void compactVersions() {
        if (retainedBytes < Math.max(MIN_COMPACTION_BYTES, 2 * Math.max(compactedBytes, candidateBytes))) {
            return;
        }
        List<Integer> rowIndexes = listChangedIndexes();
        RowBatch rows = copyRows(rowIndexes, false);
        compactedBytes = 2 * RowBatches.estimateSizeBytes(rows);
        retainedBytes = 0;
        replaceRows(rowIndexes.stream().mapToInt(Integer::intValue).toArray(), rows, compactedBytes);
    }

    /** Returns the latest values of the candidates at the ascending {@code rowIndexes}. */
    RowBatch gatherRows(List<Integer> rowIndexes) {
        return rowIndexes.size() == versions.length && retainedBytes == 0 ? candidates : copyRows(rowIndexes, false);
    }

    RowBatch copyChangedRows(boolean areTombstones) {
        return onlyChange != null && !areTombstones ? onlyChange : copyRows(listChangedIndexes(), areTombstones);
    }

    private List<Integer> listChangedIndexes() {
        return IntStream.range(0, versions.length)
                .filter(index -> versions[index] != null)
                .boxed()
                .toList();
    }

    /** Columns and rows of a version can share one value, so their copy is measured before it is allocated. */
    private RowBatch copyRows(List<Integer> rowIndexes, boolean areTombstones) {
        List<Version> selected = rowIndexes.stream().map(this::getVersion).toList();
        long sizeBytes = selected.stream().mapToLong(Version::estimateSizeBytes).sum();
        checkSize(sizeBytes);
        reserveAtLeast(copyMemory, COPY_COUNT * (sizeBytes - candidateBytes));
        RowBatchBuilder rows = new RowBatchBuilder(types, selected.size());
        for (Version version : selected) {
            for (int columnIndex = 0; columnIndex < types.size(); columnIndex++) {
                rows.getColumn(columnIndex)
                        .appendValue(version.batch().columns().get(columnIndex), version.rowIndex());
            }
            rows.finishRow(areTombstones);
        }
        return rows.build();
    }

    private Version getVersion(int rowIndex) {
        Version version = versions[rowIndex];
        return version == null ? new Version(candidates, rowIndex) : version;
    }

    private static void reserveAtLeast(MemoryReservation memory, long sizeBytes) {
        memory.reserveBytes(Math.max(0, sizeBytes - memory.getUsedBytes()));
    }
}
