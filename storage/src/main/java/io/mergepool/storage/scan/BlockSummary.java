package io.mergepool.storage.scan;

import com.google.common.collect.ImmutableList;
import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.Ints;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.storage.visibility.HiddenRowLog;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The partial result of one aggregation over one {@link RowBlock} at one sequence. Rows never change, so the result at
 * another sequence is this one, plus the rows that were appended, minus those that were hidden in between.
 *
 * <p>Counts and integer sums can subtract a row. Everything else rests on one <em>witness</em> row: the extreme of a
 * MIN or MAX, and the first row of a group or of a SUM, which shows that the group exists or that the sum is not NULL.
 * The summary is valid for as long as its witnesses are visible. Thread-safe.
 */
final class BlockSummary {
    /** With more hidden rows than one in this many, computing a new summary is cheaper than correcting this one. */
    private static final int MIN_ROWS_PER_HIDDEN_ROW = 8;

    /**
     * A state of the block for which the result is exact.
     *
     * @param nextSequence is above the sequences of the writes that the state includes, and of no other write
     * @param visibleRowCount includes the rows that do not match
     */
    private record Position(long nextSequence, int endRow, int visibleRowCount) {}

    /** Ascending. */
    private final int[] witnessRows;

    private final List<RowBatch> partialResult;

    /** Advances past changes of rows that do not match. */
    private volatile Position position;

    private BlockSummary(Position position, Aggregator aggregator, int[] earlierWitnessRows) {
        this.position = position;
        // A witness that an added row has replaced stays listed, which at worst invalidates the summary early.
        int[] addedWitnessRows = aggregator.listWitnessRows();
        this.witnessRows = addedWitnessRows.length == 0
                ? earlierWitnessRows
                : Arrays.stream(Ints.concat(earlierWitnessRows, addedWitnessRows))
                        .sorted()
                        .toArray();
        this.partialResult = ImmutableList.copyOf(aggregator.readBatches());
    }

    /** Reads every row of {@code block}, as the snapshot that precedes {@code nextSequence} has it. */
    static BlockSummary summarizeBlock(RowBlock block, long nextSequence, Aggregator emptyAggregator) {
        int visibleRowCount = addRows(block, block.startRow(), () -> emptyAggregator);
        return new BlockSummary(
                new Position(nextSequence, block.endRow(), visibleRowCount), emptyAggregator, new int[0]);
    }

    /** Adds the matching rows from {@code firstRow} on, and returns the number of visible ones. */
    private static int addRows(RowBlock block, int firstRow, Supplier<Aggregator> aggregator) {
        int visibleRowCount = 0;
        for (RowBlock.PageRange page : block.listPages(firstRow, block.endRow())) {
            long[] bits = page.readVisibleBits();
            visibleRowCount += RowWindow.countBits(bits);
            RowWindow window = block.source().selectRows(page.pageIndex(), bits);
            if (window.selectedCount > 0) {
                aggregator.get().addRows(window, block.source().getPageStartRow(page.pageIndex()));
            }
        }
        return visibleRowCount;
    }

    long getNextSequence() {
        return position.nextSequence;
    }

    int getGroupCount() {
        return partialResult.stream().mapToInt(RowBatch::rowCount).sum();
    }

    int getMemoryBytes() {
        long byteCount = 320 + (long) Integer.BYTES * witnessRows.length;
        for (RowBatch batch : partialResult) {
            // A builder's arrays may be twice as long as their content.
            byteCount += 2 * RowBatches.estimateSizeBytes(batch)
                    + 128L * batch.columns().size();
        }
        return Ints.saturatedCast(byteCount);
    }

    void addTo(Aggregator total) {
        partialResult.forEach(total::addPartialResult);
    }

    /**
     * Returns the summary of {@code block} as the snapshot that precedes {@code nextSequence} has it, which may be older
     * than this summary. The result is this object if no matching row differs, and null if the block must be read again.
     */
    @Nullable
    BlockSummary applyChanges(
            RowBlock block,
            long nextSequence,
            HiddenRowLog log,
            Supplier<Aggregator> createAggregator,
            boolean canRemoveRows) {
        Position known = position;
        int[] changedRows = block.endRow() < known.endRow ? null : listChangedRows(block, known, nextSequence, log);
        if (changedRows == null || changedRows.length > block.getRowCount() / MIN_ROWS_PER_HIDDEN_ROW) {
            return null;
        }
        boolean isNewer = nextSequence >= known.nextSequence;
        Correction correction = new Correction(createAggregator);
        RowSource source = block.source();
        for (int start = 0, end = 0; start < changedRows.length; start = end) {
            int pageIndex = source.findPageOfRow(changedRows[start]);
            int pageStartRow = source.getPageStartRow(pageIndex);
            while (end < changedRows.length && changedRows[end] < source.getPageStartRow(pageIndex + 1)) {
                if (Arrays.binarySearch(witnessRows, changedRows[end]) >= 0) {
                    return null;
                }
                changedRows[end++] -= pageStartRow;
            }
            RowWindow window = source.selectRows(pageIndex, Arrays.copyOfRange(changedRows, start, end));
            if (window.selectedCount == 0) {
                continue;
            }
            if (!isNewer) {
                correction.get().addRows(window, pageStartRow);
            } else if (canRemoveRows) {
                correction.get().removeRows(window);
            } else {
                return null;
            }
        }
        int visibleRowCount = known.visibleRowCount
                + (isNewer ? -changedRows.length : changedRows.length)
                + addRows(block, known.endRow, correction);
        Position newPosition = new Position(nextSequence, block.endRow(), visibleRowCount);
        if (correction.aggregator != null) {
            return new BlockSummary(newPosition, correction.aggregator, witnessRows);
        }
        if (nextSequence > known.nextSequence) {
            position = newPosition;
        }
        return this;
    }

    /** Returns in ascending order the rows that are visible in only one of two states, or null if they are unknown. */
    private static int @Nullable [] listChangedRows(
            RowBlock block, Position known, long nextSequence, HiddenRowLog log) {
        long firstLocation = block.source().getFirstLocation();
        ImmutableIntArray.Builder hiddenRows = ImmutableIntArray.builder();
        if (log.readLocations(
                Math.min(known.nextSequence, nextSequence),
                Math.max(known.nextSequence, nextSequence),
                firstLocation + block.startRow(),
                firstLocation + known.endRow,
                location -> hiddenRows.add((int) (location - firstLocation)))) {
            int[] rows = hiddenRows.build().toArray();
            Arrays.sort(rows);
            return rows;
        }
        // The visible rows of one state are a subset of the other's, so equal counts mean equal rows.
        int visibleRowCount = 0;
        for (RowBlock.PageRange page : block.listPages(block.startRow(), known.endRow)) {
            visibleRowCount += RowWindow.countBits(page.readVisibleBits());
        }
        return visibleRowCount == known.visibleRowCount ? new int[0] : null;
    }

    /** Gives an aggregator that starts with this summary's result. It is created only if a matching row differs. */
    private final class Correction implements Supplier<Aggregator> {
        private final Supplier<Aggregator> createAggregator;

        @Nullable
        Aggregator aggregator;

        Correction(Supplier<Aggregator> createAggregator) {
            this.createAggregator = createAggregator;
        }

        @Override
        public Aggregator get() {
            if (aggregator == null) {
                aggregator = createAggregator.get();
                addTo(aggregator);
            }
            return aggregator;
        }
    }
}
