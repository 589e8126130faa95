package io.mergepool.format.parquet;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.ColumnType;
import io.mergepool.format.RandomAccessSource;
import io.mergepool.format.TableSchema;
import io.mergepool.format.encoding.ByteInput;
import io.mergepool.format.encoding.ByteOutput;
import io.mergepool.format.encoding.Bytes;
import io.mergepool.format.index.KeyIndexPage;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.format.parquet.FileIndex.Section;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.protocol.FileMetadata;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import org.apache.parquet.format.Encoding;
import org.jspecify.annotations.Nullable;

/**
 * Reads a base file. Thread-safe if its source is. Every byte is verified before use; damage fails with CORRUPT_DATA.
 *
 * <p>Rows, pages and row groups are numbered over the whole file, and all columns have the same page boundaries. The
 * columns are those of {@link BaseFileLayout}.
 */
public final class BaseFileReader {
    /** A byte range of the file. */
    public record ByteRange(long offset, int length) {}

    /** A {@link Section} and the reference to it. */
    private static final int SECTION_BYTES = 36;

    private final RandomAccessSource source;
    private final BaseFileLayout layout;
    private final FileIndex index;
    private final long sequenceOffset;
    private final KeyCodec keyCodec;
    private final StatisticsReader statistics;
    private final boolean shouldCacheDictionaries;
    private final AtomicReferenceArray<SoftReference<ColumnVector>> dictionaries;

    private BaseFileReader(
            RandomAccessSource source, BaseFileLayout layout, long sequenceOffset, boolean shouldCacheDictionaries) {
        this(source, layout, new FileIndex(source, layout), sequenceOffset, shouldCacheDictionaries);
    }

    private BaseFileReader(
            RandomAccessSource source,
            BaseFileLayout layout,
            FileIndex index,
            long sequenceOffset,
            boolean shouldCacheDictionaries) {
        this.source = source;
        this.layout = layout;
        this.index = index;
        this.sequenceOffset = sequenceOffset;
        this.keyCodec = layout.createKeyCodec();
        this.statistics = new StatisticsReader(index, layout);
        this.shouldCacheDictionaries = shouldCacheDictionaries;
        this.dictionaries =
                new AtomicReferenceArray<>(getRowGroupCount() * layout.columns().size());
    }

    /** Reads the metadata. Dictionaries are read on first use and kept while the heap has room. */
    public static BaseFileReader open(RandomAccessSource source, TableSchema schema) {
        return open(source, schema, 0);
    }

    /** @param sequenceOffset is added to the values of the sequence column, but not to its statistics */
    public static BaseFileReader open(RandomAccessSource source, TableSchema schema, long sequenceOffset) {
        return new BaseFileReader(source, BaseFileLayout.create(schema), sequenceOffset, true);
    }

    /** Like {@link #open}, but only cursors keep dictionaries. */
    public static BaseFileReader openForSinglePass(
            RandomAccessSource source, BaseFileLayout layout, long sequenceOffset) {
        return new BaseFileReader(source, layout, sequenceOffset, false);
    }

    /** Returns a reader of the same file for {@code schema}, which may have more added columns. Reads nothing. */
    public BaseFileReader createCopy(RandomAccessSource newSource, TableSchema schema) {
        BaseFileLayout newLayout = BaseFileLayout.create(schema);
        return new BaseFileReader(
                newSource, newLayout, new FileIndex(index, newLayout), sequenceOffset, shouldCacheDictionaries);
    }

    /** Throws CORRUPT_DATA if this is another file than the one that {@code expected} describes. */
    public void verifyIdentity(FileMetadata expected) {
        if (getRowCount() != expected.getRowCount()) {
            throw new MergepoolException(
                    ErrorCode.CORRUPT_DATA,
                    "It has %d rows, expected %d".formatted(getRowCount(), expected.getRowCount()));
        }
        if (expected.hasMetadataChecksum() && index.metadataChecksum != expected.getMetadataChecksum()) {
            throw new MergepoolException(
                    ErrorCode.CORRUPT_DATA,
                    "It has metadata_checksum=%08x, expected %08x"
                            .formatted(index.metadataChecksum, expected.getMetadataChecksum()));
        }
    }

    public int getSequenceColumnIndex() {
        return layout.sequenceColumnIndex();
    }

    long getValueOffset(int columnIndex) {
        return columnIndex == layout.sequenceColumnIndex() ? sequenceOffset : 0;
    }

    public int getDeletedColumnIndex() {
        return layout.getDeletedColumnIndex();
    }

    /** Returns the number of the table's columns that the file stores. The others were added later. */
    public int countStoredTableColumns() {
        return index.getStoredIndex(layout.sequenceColumnIndex());
    }

    public int getRowCount() {
        return index.pageStartRows[getPageCount()];
    }

    public int getPageCount() {
        return index.pageLogicalBytes.length;
    }

    /** {@code pageIndex} may be the page count, which gives the row count. */
    public int getPageStartRow(int pageIndex) {
        return index.pageStartRows[pageIndex];
    }

    /** Returns about the size of this page of every column once decoded. */
    public long getPageLogicalBytes(int pageIndex) {
        return index.pageLogicalBytes[pageIndex];
    }

    /** Returns about the heap size of the file's metadata. */
    public long estimateIndexBytes() {
        // The page's own fields and its key index entry take about as much as two more columns.
        long sectionCount = (layout.columns().size() + 2L) * (getPageCount() + getRowGroupCount());
        return sectionCount * SECTION_BYTES + index.tail.length + index.pageFirstKeys.data().length;
    }

    public int findPageOfRow(int rowIndex) {
        return FileIndex.findFloorIndex(index.pageStartRows, rowIndex);
    }

    /** Returns the normalized key of each page's first row. */
    public BytesVector getPageFirstKeys() {
        return index.pageFirstKeys;
    }

    /** Returns the last page whose first key is at most {@code key}, or -1 if there is none. */
    public int findPageOfKey(byte[] key) {
        return findPageOfKey(key, 0, key.length);
    }

    public int findPageOfKey(byte[] data, int start, int end) {
        byte[] firstKeys = index.pageFirstKeys.data();
        int[] offsets = index.pageFirstKeys.offsets();
        int low = 0;
        int high = getPageCount();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (Arrays.compareUnsigned(firstKeys, offsets[middle], offsets[middle + 1], data, start, end) <= 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low - 1;
    }

    public int getRowGroupCount() {
        return index.rowGroupFirstPages.length - 1;
    }

    /** {@code groupIndex} may be the row group count, which gives the page count. */
    public int getRowGroupFirstPage(int groupIndex) {
        return index.rowGroupFirstPages[groupIndex];
    }

    public int findRowGroupOfPage(int pageIndex) {
        return FileIndex.findFloorIndex(index.rowGroupFirstPages, pageIndex);
    }

    /** Returns false for a file of an earlier format version. */
    public boolean hasKeyIndex() {
        return index.keyIndexPages.length > 0;
    }

    /** Requires {@link #hasKeyIndex}. */
    public KeyIndexPage getKeyIndexPage(int pageIndex) {
        return index.keyIndexPages[pageIndex];
    }

    public ColumnStatistics getPageStatistics(int columnIndex, int pageIndex) {
        return statistics.getPageStatistics(columnIndex, pageIndex);
    }

    public ColumnStatistics getRowGroupStatistics(int columnIndex, int groupIndex) {
        return statistics.getRowGroupStatistics(columnIndex, groupIndex);
    }

    /** Returns the bytes of a column's pages {@code [firstPage, endPage)}, which must be in one row group. */
    public ByteRange getPagesRange(int columnIndex, int firstPage, int endPage) {
        long offset = index.pages[columnIndex][firstPage].offset();
        Section lastPage = index.pages[columnIndex][endPage - 1];
        return new ByteRange(offset, (int) (lastPage.offset() + lastPage.length() - offset));
    }

    /** Returns the bytes of a dictionary page, which are empty if there is none. */
    public ByteRange getDictionaryRange(int columnIndex, int groupIndex) {
        Section section = index.dictionaries[columnIndex][groupIndex];
        return new ByteRange(section.offset(), section.length());
    }

    /** Returns whether a dictionary is in memory, so that reading its column does not read the dictionary page. */
    public boolean hasCachedDictionary(int columnIndex, int groupIndex) {
        return findCachedValue(dictionaries, columnIndex * getRowGroupCount() + groupIndex) != null;
    }

    private static <T> @Nullable T findCachedValue(AtomicReferenceArray<SoftReference<T>> references, int index) {
        SoftReference<T> reference = references.get(index);
        return reference == null ? null : reference.get();
    }

    public ColumnCursor createCursor(int columnIndex) {
        ColumnType type = layout.getType(columnIndex);
        return new ColumnCursor(this, columnIndex, type, new PageDecoder(type));
    }

    /** Runs {@code read} on a cursor with pooled page buffers. */
    private ColumnVector readOnce(int columnIndex, Function<ColumnCursor, ColumnVector> read) {
        ColumnType type = layout.getType(columnIndex);
        PageDecoder decoder = PageDecoder.acquireDecoder(type);
        ColumnVector column = read.apply(new ColumnCursor(this, columnIndex, type, decoder));
        decoder.release();
        return column;
    }

    /** See {@link ColumnCursor#readVector}. A cursor is faster for repeated reads of one page. */
    public ColumnVector readColumn(int columnIndex, int startRow, int rowCount) {
        return readOnce(columnIndex, cursor -> {
            cursor.seek(startRow);
            return cursor.readVector(rowCount);
        });
    }

    /** See {@link ColumnCursor#readRows}. */
    public ColumnVector readRows(int columnIndex, int[] ascendingRowIndexes, int rowCount) {
        return readOnce(columnIndex, cursor -> cursor.readRows(ascendingRowIndexes, rowCount));
    }

    /** Returns the normalized keys of rows {@code [startRow, startRow + rowCount)}. */
    public BytesVector readKeys(int startRow, int rowCount) {
        List<ColumnVector> keyColumns = new ArrayList<>();
        for (int columnIndex : layout.keyColumnIndexes()) {
            keyColumns.add(readColumn(columnIndex, startRow, rowCount));
        }
        return keyCodec.encodeKeyColumns(keyColumns, rowCount);
    }

    /** Returns a page with its header, which may be in {@code buffer}. That of a column that the file lacks has only NULLs. */
    ByteInput readPage(int columnIndex, int pageIndex, ByteOutput buffer) {
        if (index.isAbsent(columnIndex)) {
            int rowCount = index.countRows(pageIndex, pageIndex + 1);
            buffer.setSize(0);
            new PageHeader(false, rowCount, rowCount, Encoding.PLAIN, 0, 0, 0, false).write(buffer);
            return new ByteInput(buffer.getData(), 0, buffer.getSize());
        }
        return readSection(index.pages[columnIndex][pageIndex], buffer);
    }

    private ByteInput readSection(Section section, ByteOutput buffer) {
        ByteInput input = source.readView(section.offset(), section.length(), buffer);
        int checksum = Bytes.computeCrc32c(input.getData(), input.getPosition(), section.length());
        if (checksum != section.checksum()) {
            throw new MergepoolException(
                    ErrorCode.CORRUPT_DATA,
                    "The base file is damaged: the %d bytes at offset %d have checksum %08x, expected %08x"
                            .formatted(section.length(), section.offset(), checksum, section.checksum()));
        }
        return input;
    }

    ColumnVector getDictionary(int columnIndex, int groupIndex) {
        int cacheIndex = columnIndex * getRowGroupCount() + groupIndex;
        ColumnVector dictionary = findCachedValue(dictionaries, cacheIndex);
        if (dictionary == null) {
            dictionary = readDictionary(layout.getType(columnIndex), index.dictionaries[columnIndex][groupIndex]);
            if (shouldCacheDictionaries) {
                dictionaries.set(cacheIndex, new SoftReference<>(dictionary));
            }
        }
        return dictionary;
    }

    private ColumnVector readDictionary(ColumnType type, Section section) {
        ByteInput input = readSection(section, new ByteOutput(0));
        PageHeader header = PageHeader.read(input);
        byte[] data = new byte[header.valuesLength()];
        PageCompressor.decompress(input.getData(), input.getPosition(), input.getRemaining(), data, 0, data.length);
        int entryCount = header.rowCount();
        if (!type.isBytes()) {
            long[] entries = new long[entryCount];
            PageDecoder.readPlainLongs(type, data, 0, entries, 0, entryCount);
            return new LongVector(entries, null);
        }
        // Remove the length prefixes in place.
        int[] offsets = new int[entryCount + 1];
        for (int code = 0; code < entryCount; code++) {
            int position = offsets[code] + code * Integer.BYTES;
            int length = Bytes.getInt(data, position);
            System.arraycopy(data, position + Integer.BYTES, data, offsets[code], length);
            offsets[code + 1] = offsets[code] + length;
        }
        return new BytesVector(data, offsets, null, null);
    }
}
