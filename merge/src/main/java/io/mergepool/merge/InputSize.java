package io.mergepool.merge;

import io.mergepool.common.ValueLimits;
import io.mergepool.format.parquet.BaseFileLayout;
import io.mergepool.format.parquet.BaseFileReader;

/**
 * The heap that a merge needs for one sorted input, estimated from the page index that every version of a base file has.
 *
 * @param prefetchBytes the page index, the cursors and, for a remote file, its largest page as it is stored
 * @param pageBufferBytes the limit that {@link SortedInput} sets for the buffers of its cursors
 * @param decodedBytes the dictionaries of one row group, and the window's copy of one page
 * @param maxPageBytes the decoded size of the largest page of all columns
 * @param logicalBytes the decoded size of all rows
 */
record InputSize(long prefetchBytes, long pageBufferBytes, long decodedBytes, long maxPageBytes, long logicalBytes) {
    private static final int CURSOR_BYTES = 1 << 10;
    /** A cursor of byte strings also has a block of lengths. */
    private static final int STRING_CURSOR_BYTES = 3 << 10;
    /** The padding of a cursor's buffers, and the header of its page. */
    private static final int MIN_PAGE_BUFFER_BYTES = 256;
    /** The keys and versions of a window's row, and the arrays that sort them. */
    private static final int WINDOW_ROW_BYTES = 64;
    /** A decoded dictionary with its offsets and code translation, for each stored byte. */
    private static final int DICTIONARY_EXPANSION_FACTOR = 3;
    /** A page of one row is read one value at a time, so the cursors need not keep all of it. */
    private static final long MAX_BUFFERED_ROW_BYTES = 4L * ValueLimits.MAX_VALUE_BYTES;

    /** @param remoteBytes the part of a remote file that stays in memory whatever its pages are, or -1 for a local file */
    static InputSize measureFile(BaseFileReader file, BaseFileLayout layout, long remoteBytes) {
        int columnCount = layout.columns().size();
        int storedColumnCount = columnCount - (layout.sequenceColumnIndex() - file.countStoredTableColumns());
        long logicalBytes = 0;
        long maxPageBytes = 0;
        long maxBufferedBytes = 0;
        long maxWindowBytes = 0;
        long maxStoredBytes = 0;
        for (int pageIndex = 0; pageIndex < file.getPageCount(); pageIndex++) {
            long pageBytes = file.getPageLogicalBytes(pageIndex);
            long rowCount = file.getPageStartRow(pageIndex + 1) - file.getPageStartRow(pageIndex);
            long bufferedBytes = rowCount == 1 ? Math.min(pageBytes, MAX_BUFFERED_ROW_BYTES) : pageBytes;
            long stringBytes = Math.max(0, bufferedBytes - rowCount * storedColumnCount * Long.BYTES);
            logicalBytes += pageBytes;
            maxPageBytes = Math.max(maxPageBytes, pageBytes);
            maxBufferedBytes = Math.max(maxBufferedBytes, bufferedBytes);
            maxWindowBytes = Math.max(maxWindowBytes, stringBytes + rowCount * WINDOW_ROW_BYTES);
            maxStoredBytes = Math.max(maxStoredBytes, sumStoredPageBytes(file, columnCount, pageIndex));
        }
        long cursorBytes = layout.columns().stream()
                .mapToLong(column -> column.type().isBytes() ? STRING_CURSOR_BYTES : CURSOR_BYTES)
                .sum();
        boolean isRemote = remoteBytes >= 0;
        // Buffers grow by half, and the cursor of a local file also has the stored page.
        long bufferBytes = isRemote ? maxBufferedBytes * 3 / 2 : maxBufferedBytes * 2;
        return new InputSize(
                file.estimateIndexBytes() + cursorBytes + (isRemote ? Math.max(remoteBytes, maxStoredBytes) : 0),
                bufferBytes + (long) columnCount * MIN_PAGE_BUFFER_BYTES,
                maxWindowBytes + DICTIONARY_EXPANSION_FACTOR * findMaxDictionaryBytes(file, columnCount),
                maxPageBytes,
                logicalBytes);
    }

    private static long sumStoredPageBytes(BaseFileReader file, int columnCount, int pageIndex) {
        long storedBytes = 0;
        for (int columnIndex = 0; columnIndex < columnCount; columnIndex++) {
            storedBytes +=
                    file.getPagesRange(columnIndex, pageIndex, pageIndex + 1).length();
        }
        return storedBytes;
    }

    private static long findMaxDictionaryBytes(BaseFileReader file, int columnCount) {
        long maxBytes = 0;
        for (int groupIndex = 0; groupIndex < file.getRowGroupCount(); groupIndex++) {
            long groupBytes = 0;
            for (int columnIndex = 0; columnIndex < columnCount; columnIndex++) {
                groupBytes += file.getDictionaryRange(columnIndex, groupIndex).length();
            }
            maxBytes = Math.max(maxBytes, groupBytes);
        }
        return maxBytes;
    }

    /** Returns the heap that the input needs while the merge is in its key range. */
    long getOpenBytes() {
        return prefetchBytes + pageBufferBytes + decodedBytes;
    }
}
