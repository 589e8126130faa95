package io.mergepool.format.parquet;

import io.mergepool.format.encoding.ByteOutput;
import io.mergepool.format.vector.ColumnBuffer;
import java.util.Arrays;

/**
 * The rows of a batch, divided into pages, and for a column with NULLs the indexes of their values. Those indexes are
 * reused while columns have the same NULLs, as they do when only tombstones have any.
 */
final class PageSelection {
    private int[] rows = new int[0];

    /** By page, and one more: where its rows start. */
    private int[] pageStarts = {0};

    private boolean hasNulls;

    /** The source's bits from which the fields below were computed; empty if they are stale. */
    private long[] sourceBits = new long[0];

    private int[] valueIndexes = new int[0];
    /** By page, and one more: where its valueIndexes start. */
    private int[] pageValueStarts = new int[0];
    /** By page: the byte at which its presentBits start. */
    private int[] pageBitOffsets = new int[0];

    /** For each page, whole words with one bit per row. */
    private final ByteOutput presentBits = new ByteOutput(0);

    /** Selects {@code rows[pageStarts[i], pageStarts[i + 1])} for page i. */
    void selectRows(int[] rows, int[] pageStarts) {
        this.rows = rows;
        this.pageStarts = pageStarts;
        this.sourceBits = new long[0];
    }

    int getPageCount() {
        return pageStarts.length - 1;
    }

    int getRowCount(int pageIndex) {
        return pageStarts[pageIndex + 1] - pageStarts[pageIndex];
    }

    /** Prepares the other methods for {@code source}. */
    void selectColumn(ColumnBuffer source) {
        long[] bits = source.getPresentBits();
        hasNulls = bits != null;
        int wordCount = Math.ceilDiv(source.getRowCount(), Long.SIZE);
        if (bits != null && !Arrays.equals(bits, 0, wordCount, sourceBits, 0, sourceBits.length)) {
            sourceBits = Arrays.copyOf(bits, wordCount);
            findValues();
        }
    }

    private void findValues() {
        int[] wordValueStarts = new int[sourceBits.length];
        for (int wordIndex = 1; wordIndex < sourceBits.length; wordIndex++) {
            wordValueStarts[wordIndex] = wordValueStarts[wordIndex - 1] + Long.bitCount(sourceBits[wordIndex - 1]);
        }
        int rowCount = pageStarts[getPageCount()] - pageStarts[0];
        if (valueIndexes.length < rowCount) {
            valueIndexes = new int[rowCount + rowCount / 4];
        }
        pageValueStarts = new int[getPageCount() + 1];
        pageBitOffsets = new int[getPageCount()];
        presentBits.setSize(0);
        int valueCount = 0;
        for (int pageIndex = 0; pageIndex < getPageCount(); pageIndex++) {
            int pageStart = pageStarts[pageIndex];
            int pageEnd = pageStart + getRowCount(pageIndex);
            pageBitOffsets[pageIndex] = presentBits.getSize();
            for (int wordStart = pageStart; wordStart < pageEnd; wordStart += Long.SIZE) {
                long word = findWordValues(
                        wordStart, Math.min(pageEnd, wordStart + Long.SIZE), wordValueStarts, valueCount);
                presentBits.writeLong(word);
                valueCount += Long.bitCount(word);
            }
            pageValueStarts[pageIndex + 1] = valueCount;
        }
    }

    /** Appends the value indexes of up to 64 rows without branching on NULLs, and returns their bits. */
    private long findWordValues(int wordStart, int wordEnd, int[] wordValueStarts, int firstValue) {
        long selectedBits = 0;
        int valueCount = firstValue;
        for (int index = wordStart; index < wordEnd; index++) {
            int row = rows[index];
            long bitsUpToRow = sourceBits[row >>> 6] << ~row;
            valueIndexes[valueCount] = wordValueStarts[row >>> 6] + Long.bitCount(bitsUpToRow) - 1;
            valueCount += (int) (bitsUpToRow >>> 63);
            selectedBits = (selectedBits >>> 1) | (bitsUpToRow & Long.MIN_VALUE);
        }
        return selectedBits >>> (wordStart - wordEnd);
    }

    /** Copies a page's values that are not NULL to {@code target}, and returns their number. */
    int gatherValues(long[] source, int pageIndex, long[] target) {
        int[] indexes = hasNulls ? valueIndexes : rows;
        int first = hasNulls ? pageValueStarts[pageIndex] : pageStarts[pageIndex];
        int valueCount = hasNulls ? pageValueStarts[pageIndex + 1] - first : getRowCount(pageIndex);
        for (int index = 0; index < valueCount; index++) {
            target[index] = source[indexes[first + index]];
        }
        return valueCount;
    }

    /** Appends the definition levels of a page that has NULLs and values. */
    void writeLevels(int pageIndex, boolean isSparse, ByteOutput output) {
        DefinitionLevels.encode(
                presentBits.getData(), pageBitOffsets[pageIndex], getRowCount(pageIndex), isSparse, output);
    }
}
