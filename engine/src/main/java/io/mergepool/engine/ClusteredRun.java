package io.mergepool.engine;

import java.util.Collections;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ClusteredRows} of a range of sequences, as one version of {@link MemoryRows} has them. Immutable.
 *
 * @param index the rows that no install has removed, in the order of {@code rows}
 * @param sequenceCount the sequences of the range that no install has removed, those of omitted rows included
 * @param retainedBits one bit for each row of the index; null if it has every row
 */
@SuppressWarnings("ArrayRecordComponent")
record ClusteredRun(MemoryRun index, ClusteredRows rows, long sequenceCount, long @Nullable [] retainedBits) {
    /** Returns the run without the rows that are not among {@code sequences}. */
    ClusteredRun retainRows(SequenceRanges sequences) {
        long remainingCount =
                sequences.intersectRange(index.startSequence, index.endSequence).countSequences();
        if (remainingCount == sequenceCount) {
            return this;
        }
        long[] remainingBits = new long[rows.visibleBits.length];
        int position = 0;
        for (int rowIndex = 0; rowIndex < rows.rowCount && remainingCount > 0; rowIndex++) {
            if ((retainedBits == null || (retainedBits[rowIndex >>> 6] & 1L << rowIndex) != 0)
                    && sequences.containsSequence(index.getSequence(position++))) {
                remainingBits[rowIndex >>> 6] |= 1L << rowIndex;
            }
        }
        return new ClusteredRun(index.retainRows(sequences), rows, remainingCount, remainingBits);
    }

    /** Returns the rows within {@code bounds} that {@code snapshot}, which has this run, sees. */
    Iterator<RowBlock> readBlocks(ShardSnapshot snapshot, KeyBounds bounds, ScanContext context, ScanBuffers buffers) {
        MemoryRows memoryRows = snapshot.memoryRows;
        int startPosition = index.findLowerBound(memoryRows, bounds.start());
        int endPosition = index.findEndIndex(memoryRows, bounds.end());
        if (startPosition >= endPosition) {
            return Collections.emptyIterator();
        }
        RowBlock.PageSource pages = new RowBlock.PageSource() {
            @Override
            public int findPageOfRow(int rowIndex) {
                return rowIndex / ClusteredRows.PAGE_ROW_COUNT;
            }

            @Override
            public int getPageStartRow(int pageIndex) {
                return pageIndex * ClusteredRows.PAGE_ROW_COUNT;
            }

            @Override
            public RowBlock.Page createPage(int pageIndex, int startRow, int endRow) {
                return new RowBlock.Page(
                        pageIndex,
                        readVisibleBits(snapshot, getPageStartRow(pageIndex), startRow, endRow),
                        rowBits -> RowWindow.selectRows(
                                rows.getPage(pageIndex), rowBits, context.predicates, false, buffers));
            }
        };
        return RowBlock.splitRows(
                rows, pages, findRow(memoryRows, startPosition), findRow(memoryRows, endPosition - 1) + 1);
    }

    private int findRow(MemoryRows memoryRows, int position) {
        long sequence = index.getSequence(position);
        return retainedBits == null
                ? position
                : memoryRows.getChunk(sequence).getClusteredRow(MemoryChunk.getRowIndex(sequence));
    }

    /** Like {@link ShardSnapshot#readVisibleBits}, without the removed rows. {@code baseRow} starts a page. */
    private long[] readVisibleBits(ShardSnapshot snapshot, int baseRow, int startRow, int endRow) {
        long[] bits = snapshot.readVisibleBits(rows, baseRow, startRow, endRow);
        for (int wordIndex = 0; retainedBits != null && wordIndex < bits.length; wordIndex++) {
            bits[wordIndex] &= retainedBits[(baseRow >>> 6) + wordIndex];
        }
        return bits;
    }

    /** Returns the number of retained rows that are visible in the latest state. */
    int countVisibleRows() {
        int count = 0;
        for (int wordIndex = 0; wordIndex < rows.visibleBits.length; wordIndex++) {
            count += Long.bitCount(rows.visibleBits[wordIndex] & (retainedBits == null ? -1 : retainedBits[wordIndex]));
        }
        return count;
    }
}
