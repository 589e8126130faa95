package io.mergepool.merge;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.RandomAccessSource;
import io.mergepool.format.encoding.BytesDictionary;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.format.parquet.BaseFileLayout;
import io.mergepool.format.parquet.BaseFileReader;
import io.mergepool.format.parquet.BaseFileWriter;
import io.mergepool.format.parquet.ColumnCursor;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnBuffer;
import io.mergepool.protocol.FileMetadata;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A base file, or a temporary run of sorted deltas, and the merge's position in it. As a {@link RowSlice} it is its
 * rows in the current window.
 */
final class SortedInput implements RowSlice {
    private final FileMetadata metadata;
    private final BaseFileLayout layout;
    private final Map<Integer, BytesDictionary> codeDictionaries;
    private final RandomAccessSource source;
    private @Nullable ReadAhead readAhead;
    private List<ColumnCursor> cursors = List.of();
    private @Nullable BaseFileReader reader;
    private @Nullable InputSize size;
    /** The size of each cursor's buffers after its last read. */
    private int[] cursorBufferBytes = new int[0];

    private long totalBufferBytes;

    /** The pages before this index have been assigned to a window, at least in part. */
    private int plannedPageCount;

    private byte[] unplannedKey;
    private int sliceStart;
    private int sliceEnd;
    private byte[] nextKey;

    /**
     * @param layout for a temporary run, ends with the version count column
     * @param codeDictionaries see {@link DeltaSorter.Run}
     */
    SortedInput(
            FileMetadata metadata,
            BaseFileLayout layout,
            Map<Integer, BytesDictionary> codeDictionaries,
            RandomAccessSource source) {
        this.codeDictionaries = codeDictionaries;
        this.metadata = metadata;
        this.layout = layout;
        this.source = source;
        rewind();
    }

    /** Frees all that has been read, and returns to the first row. Invalidates the slice. */
    void rewind() {
        if (source instanceof RemoteFile file) {
            file.releaseAllRanges();
            readAhead = new ReadAhead(file, layout.columns().size());
        }
        reader = null;
        cursors = List.of();
        cursorBufferBytes = new int[0];
        totalBufferBytes = 0;
        plannedPageCount = 0;
        sliceStart = 0;
        sliceEnd = 0;
        unplannedKey = metadata.getMinKey().toByteArray();
        nextKey = unplannedKey;
    }

    FileMetadata getMetadata() {
        return metadata;
    }

    RandomAccessSource getSource() {
        return source;
    }

    /** The first call waits for the metadata. */
    InputSize getSize() {
        if (size == null) {
            size = InputSize.measureFile(getReader(), layout, readAhead == null ? -1 : readAhead.getWholeFileBytes());
        }
        return size;
    }

    /** Returns the key of the first row after the current slice. */
    byte[] getNextKey() {
        return nextKey;
    }

    /** Returns the first key of the first unplanned page. */
    byte[] getUnplannedKey() {
        return unplannedKey;
    }

    boolean hasUnplannedPages() {
        return plannedPageCount < getReader().getPageCount();
    }

    boolean isRemote() {
        return readAhead != null;
    }

    boolean isExhausted() {
        return sliceEnd == metadata.getRowCount();
    }

    /** Returns whether the planned pages have rows after the current slice. */
    boolean hasPlannedRows() {
        return sliceEnd < getReader().getPageStartRow(plannedPageCount);
    }

    int getUnplannedPageRowCount() {
        return getReader().getPageStartRow(plannedPageCount + 1) - getReader().getPageStartRow(plannedPageCount);
    }

    long getUnplannedPageBytes() {
        return getReader().getPageLogicalBytes(plannedPageCount);
    }

    void planPage() {
        plannedPageCount++;
        if (hasUnplannedPages()) {
            BytesVector keys = getReader().getPageFirstKeys();
            unplannedKey = copyKey(keys, plannedPageCount);
        }
    }

    private static byte[] copyKey(BytesVector keys, int index) {
        return Arrays.copyOfRange(keys.data(), keys.getStart(index), keys.getEnd(index));
    }

    /** Waits for the metadata, and requests the segment that {@link #skipTo} reads, so that its reads overlap. */
    void requestSegmentOfKey(byte[] key, long segmentBytes) {
        if (readAhead != null) {
            readAhead.requestPages(getReader(), getReader().findPageOfKey(key), segmentBytes, 1);
        }
    }

    /** Skips the rows below {@code key}, which lies in (min key, max key]. */
    void skipTo(byte[] key) {
        BaseFileReader file = getReader();
        plannedPageCount = file.findPageOfKey(key);
        int pageStartRow = file.getPageStartRow(plannedPageCount);
        int pageRowCount = getUnplannedPageRowCount();
        BytesVector keys = describeErrors(() -> file.readKeys(pageStartRow, pageRowCount));
        planPage();
        int skippedCount = 0;
        while (skippedCount < pageRowCount && KeyCodec.compareKeys(keys, skippedCount, key) < 0) {
            skippedCount++;
        }
        sliceEnd = pageStartRow + skippedCount;
        nextKey = skippedCount < pageRowCount ? copyKey(keys, skippedCount) : unplannedKey;
    }

    /** Requests the metadata, or all of a small file, without blocking. Returns whether the file is remote and that has arrived. */
    boolean requestMetadata() {
        return readAhead != null && readAhead.requestMetadata();
    }

    /** Without blocking, requests the metadata or, once it has arrived, pages up to {@code budgetBytes}. */
    void requestAhead(long segmentBytes, long budgetBytes) {
        if (readAhead != null && readAhead.requestMetadata()) {
            readAhead.requestPages(getReader(), getReader().findPageOfRow(sliceEnd), segmentBytes, budgetBytes);
            readAhead.requirePages(getReader(), plannedPageCount, segmentBytes);
        }
    }

    /** Makes the slice all the planned rows that no earlier slice had. */
    void startSlice() {
        sliceStart = sliceEnd;
        sliceEnd = getReader().getPageStartRow(plannedPageCount);
        nextKey = unplannedKey;
    }

    /** Returns how many rows of the slice precede its last page. */
    int countRowsBeforeLastPage() {
        return Math.max(0, getReader().getPageStartRow(plannedPageCount - 1) - sliceStart);
    }

    /** Returns about the decoded size of the slice. */
    long getSliceBytes() {
        BaseFileReader file = getReader();
        long sizeBytes = 0;
        for (int pageIndex = file.findPageOfRow(sliceStart); pageIndex < plannedPageCount; pageIndex++) {
            int pageStartRow = file.getPageStartRow(pageIndex);
            int pageEndRow = file.getPageStartRow(pageIndex + 1);
            sizeBytes += file.getPageLogicalBytes(pageIndex)
                    * (pageEndRow - Math.max(sliceStart, pageStartRow))
                    / (pageEndRow - pageStartRow);
        }
        return sizeBytes;
    }

    /** Ends the slice after {@code rowCount} rows; the row that follows has {@code followingKey}. */
    void truncateSlice(int rowCount, byte[] followingKey) {
        sliceEnd = sliceStart + rowCount;
        nextKey = followingKey;
    }

    /** Returns how many rows of the job's inputs the slice stands for. Overwrites {@code buffer}. */
    long countInputRows(ColumnBuffer buffer) {
        if (!hasVersionCounts()) {
            return getRowCount();
        }
        buffer.reset(null);
        readVersionCountsInto(buffer);
        long[] versionCounts = buffer.getValues();
        long inputRowCount = 0;
        for (int rowIndex = 0; rowIndex < buffer.getRowCount(); rowIndex++) {
            inputRowCount += versionCounts[rowIndex];
        }
        return inputRowCount;
    }

    private boolean hasVersionCounts() {
        return layout.getDeletedColumnIndex() + 1 < layout.columns().size();
    }

    /** Appends how many rows of the job's inputs each row of the slice stands for. */
    void readVersionCountsInto(ColumnBuffer buffer) {
        if (hasVersionCounts()) {
            readColumnInto(layout.columns().size() - 1, buffer);
        } else {
            int firstRow = buffer.addRows(getRowCount());
            Arrays.fill(buffer.getValues(), firstRow, firstRow + getRowCount(), 1);
        }
    }

    @Override
    public int getRowCount() {
        return sliceEnd - sliceStart;
    }

    @Override
    public boolean hasDictionary(int columnIndex) {
        return codeDictionaries.containsKey(columnIndex)
                || describeErrors(seekCursor(columnIndex, 0)::isAtDictionaryPage);
    }

    @Override
    public long estimateMaxRowBytes() {
        BaseFileReader file = getReader();
        long rowBytes = 0;
        for (int pageIndex = file.findPageOfRow(sliceStart); pageIndex < plannedPageCount; pageIndex++) {
            // A page's large values may be adjacent, so that one output page gets all its bytes.
            long pageBytes = file.getPageLogicalBytes(pageIndex);
            int pageRowCount = file.getPageStartRow(pageIndex + 1) - file.getPageStartRow(pageIndex);
            rowBytes =
                    Math.max(rowBytes, pageBytes / (pageBytes > BaseFileWriter.MAX_PAGE_BYTES / 2 ? 1 : pageRowCount));
        }
        return rowBytes;
    }

    @Override
    public void readColumnInto(int columnIndex, ColumnBuffer buffer) {
        readRowsInto(columnIndex, 0, getRowCount(), buffer);
    }

    /** Like {@link #readColumnInto}, for {@code rowCount} rows from the slice's row {@code firstRow} on. */
    void readRowsInto(int columnIndex, int firstRow, int rowCount, ColumnBuffer buffer) {
        int firstValue = buffer.getValueCount();
        describeErrors(() -> {
            seekCursor(columnIndex, firstRow).readInto(buffer, rowCount);
            return buffer;
        });
        BytesDictionary dictionary = codeDictionaries.get(columnIndex);
        if (dictionary != null) {
            buffer.importCodes(firstValue, dictionary);
        }
        limitPageBuffers(columnIndex);
    }

    /** Each cursor's buffers grow to its column's largest page, and the sum of those can far exceed any page of all columns. */
    private void limitPageBuffers(int readColumnIndex) {
        int bufferBytes = cursors.get(readColumnIndex).getPageBufferBytes();
        totalBufferBytes += bufferBytes - cursorBufferBytes[readColumnIndex];
        cursorBufferBytes[readColumnIndex] = bufferBytes;
        if (totalBufferBytes > getSize().pageBufferBytes()) {
            cursors.forEach(ColumnCursor::releasePageBuffers);
            Arrays.fill(cursorBufferBytes, 0);
            totalBufferBytes = 0;
        }
    }

    private ColumnCursor seekCursor(int columnIndex, int sliceRow) {
        ColumnCursor cursor = cursors.get(columnIndex);
        cursor.seek(sliceStart + sliceRow);
        return cursor;
    }

    private BaseFileReader getReader() {
        if (reader != null) {
            return reader;
        }
        requestMetadata();
        BaseFileReader opened = describeErrors(() -> {
            BaseFileReader file = BaseFileReader.openForSinglePass(source, layout, metadata.getSequenceOffset());
            file.verifyIdentity(metadata);
            return file;
        });
        if (KeyCodec.compareKeys(opened.getPageFirstKeys(), 0, unplannedKey) != 0) {
            throw new MergepoolException(
                    ErrorCode.CORRUPT_DATA,
                    "Input %s does not have the min_key of its metadata".formatted(metadata.getName()));
        }
        cursors = IntStream.range(0, layout.columns().size())
                .mapToObj(opened::createCursor)
                .toList();
        cursorBufferBytes = new int[cursors.size()];
        reader = opened;
        return opened;
    }

    private <T> T describeErrors(Supplier<T> read) {
        return describeErrors(metadata, read);
    }

    /** Adds the name of {@code input} to the errors of {@code read}. */
    static <T> T describeErrors(FileMetadata input, Supplier<T> read) {
        try {
            return read.get();
        } catch (MergepoolException error) {
            throw new MergepoolException(
                    error.getCode(),
                    "Input " + input.getName() + ": " + error.getMessage(),
                    error,
                    error.getRetryAfter());
        }
    }
}
