package io.mergepool.format.parquet;

import com.google.common.base.Preconditions;
import io.mergepool.format.ColumnType;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnBuffer;
import io.mergepool.format.vector.ColumnBuilder;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads one column of a base file from any row on, reusing its page buffers. For one thread at a time. */
public final class ColumnCursor {
    private final BaseFileReader reader;
    private final int columnIndex;
    private final ColumnType type;
    private PageDecoder page;
    private final long valueOffset;
    private final ColumnBuffer.CodeTranslation translation = new ColumnBuffer.CodeTranslation();
    private int rowIndex;
    private int pageStartRow;
    private int pageEndRow;
    private int dictionaryGroupIndex = -1;
    private @Nullable ColumnVector dictionary;

    ColumnCursor(BaseFileReader reader, int columnIndex, ColumnType type, PageDecoder page) {
        this.reader = reader;
        this.columnIndex = columnIndex;
        this.type = type;
        this.page = page;
        this.valueOffset = reader.getValueOffset(columnIndex);
    }

    /** Sets the next row to read. Reads nothing by itself. */
    public void seek(int rowIndex) {
        this.rowIndex = rowIndex;
    }

    /** Returns the size of the buffers for stored and decompressed pages, which grow to the largest page read. */
    public int getPageBufferBytes() {
        return page.getBufferBytes();
    }

    /** Frees the page buffers, so that the next read loads its page again. Keeps the dictionary. */
    public void releasePageBuffers() {
        page = new PageDecoder(type);
        pageEndRow = 0;
    }

    /** Returns whether the next row is in a page of dictionary codes. */
    public boolean isAtDictionaryPage() {
        preparePage();
        return page.hasCodes();
    }

    /** Returns the dictionary of the last dictionary page read. {@link #readLongs} gives a byte string's code in it. */
    public ColumnVector getDictionary() {
        return Objects.requireNonNull(dictionary, "No dictionary page has been read");
    }

    /**
     * Reads {@code count} rows of a fixed-width column to {@code values} from offset on; a NULL becomes 0.
     *
     * @param nulls receives a flag for each row; may be null if the column has no NULL
     * @return whether any of the pages read has a NULL
     */
    public boolean readLongs(long[] values, boolean @Nullable [] nulls, int offset, int count) {
        boolean hasNulls = false;
        for (int position = offset; position < offset + count; ) {
            int partCount = Math.min(preparePage(), offset + count - position);
            if (nulls != null && !page.hasNulls()) {
                Arrays.fill(nulls, position, position + partCount, false);
            }
            hasNulls |= page.hasNulls();
            readPart(values, nulls, position, partCount);
            position += partCount;
        }
        return hasNulls;
    }

    /** Appends {@code count} rows to {@code buffer}. */
    public void readInto(ColumnBuffer buffer, int count) {
        for (int remainingCount = count; remainingCount > 0; ) {
            int partCount = Math.min(preparePage(), remainingCount);
            if (page.hasValueFrames() && buffer.acceptsFrames()) {
                page.readFramesInto(buffer, partCount);
            } else {
                decodePartInto(buffer, partCount);
            }
            rowIndex += partCount;
            remainingCount -= partCount;
        }
    }

    private void decodePartInto(ColumnBuffer buffer, int partCount) {
        int dataStart = page.getDataPosition();
        int firstValue = page.readInto(buffer, partCount, getLongEntries());
        addValueOffset(buffer.getValues(), firstValue, partCount);
        if (page.hasCodes() && dictionary instanceof BytesVector entries) {
            buffer.importCodes(firstValue, entries, translation);
        } else if (type.isBytes()) {
            buffer.importSlices(firstValue, page.getData(), dataStart, page.getDataPosition());
        }
    }

    /**
     * Reads {@code count} rows into a new vector. Byte strings keep their codes if all are in dictionary pages of one
     * row group; vectors of the same row group then share their data and offsets.
     */
    public ColumnVector readVector(int count) {
        VectorReader vector = new VectorReader(count);
        vector.readRows(count);
        return vector.build();
    }

    /** Like {@link #readVector}, for the first {@code count} of {@code ascendingRowIndexes}. */
    public ColumnVector readRows(int[] ascendingRowIndexes, int count) {
        VectorReader vector = new VectorReader(count);
        for (int start = 0, end = 0; start < count; start = end) {
            do {
                end++;
            } while (end < count && ascendingRowIndexes[end] == ascendingRowIndexes[end - 1] + 1);
            seek(ascendingRowIndexes[start]);
            vector.readRows(end - start);
        }
        return vector.build();
    }

    /** Positions the page decoder at the next row and returns how many rows its page has left. */
    private int preparePage() {
        if (rowIndex < pageStartRow || rowIndex >= pageEndRow) {
            Preconditions.checkElementIndex(rowIndex, reader.getRowCount(), "rowIndex");
            int pageIndex = reader.findPageOfRow(rowIndex);
            pageEndRow = 0;
            page.load(reader.readPage(columnIndex, pageIndex, page.getStoredPageBuffer()));
            int groupIndex = reader.findRowGroupOfPage(pageIndex);
            if (page.hasCodes() && groupIndex != dictionaryGroupIndex) {
                dictionary = reader.getDictionary(columnIndex, groupIndex);
                dictionaryGroupIndex = groupIndex;
            }
            pageStartRow = reader.getPageStartRow(pageIndex);
            pageEndRow = reader.getPageStartRow(pageIndex + 1);
        }
        page.seek(rowIndex - pageStartRow);
        return pageEndRow - rowIndex;
    }

    private void readPart(long[] values, boolean @Nullable [] nulls, int offset, int count) {
        page.read(values, nulls, offset, count, getLongEntries());
        addValueOffset(values, offset, count);
        rowIndex += count;
    }

    /** Only the sequence column has an offset, and it has no NULL. */
    private void addValueOffset(long[] values, int start, int count) {
        if (valueOffset != 0) {
            for (int index = start; index < start + count; index++) {
                values[index] += valueOffset;
            }
        }
    }

    private long @Nullable [] getLongEntries() {
        return dictionary instanceof LongVector entries ? entries.values() : null;
    }

    /** Collects rows as codes for as long as they have one dictionary, and as copies from then on. */
    private final class VectorReader {
        private final long[] values;
        private boolean @Nullable [] nulls;
        private int rowCount;
        private @Nullable BytesVector entries;
        private @Nullable ColumnBuilder strings;

        VectorReader(int capacity) {
            values = new long[capacity];
        }

        void readRows(int count) {
            for (int end = rowCount + count; rowCount < end; ) {
                int partCount = Math.min(preparePage(), end - rowCount);
                if (page.hasNulls() && nulls == null) {
                    nulls = new boolean[values.length];
                }
                readPart(values, nulls, rowCount, partCount);
                if (type.isBytes()) {
                    collectStrings(page.hasCodes() ? (BytesVector) dictionary : null, partCount);
                }
                rowCount += partCount;
            }
        }

        private void collectStrings(@Nullable BytesVector partEntries, int partCount) {
            if (strings == null) {
                if (partEntries != null && (rowCount == 0 || partEntries.equals(entries))) {
                    entries = partEntries;
                    return;
                }
                strings = new ColumnBuilder(true, values.length);
                copyStrings(strings, entries, 0, rowCount);
            }
            copyStrings(strings, partEntries, rowCount, rowCount + partCount);
        }

        private void copyStrings(ColumnBuilder builder, @Nullable BytesVector sourceEntries, int start, int end) {
            for (int index = start; index < end; index++) {
                if (nulls != null && nulls[index]) {
                    builder.appendNull();
                } else if (sourceEntries != null) {
                    builder.appendValue(sourceEntries, (int) values[index]);
                } else {
                    builder.appendBytes(
                            page.getData(),
                            ColumnBuffer.getSliceStart(values[index]),
                            ColumnBuffer.getSliceEnd(values[index]));
                }
            }
        }

        ColumnVector build() {
            if (!type.isBytes()) {
                return new LongVector(values, nulls);
            }
            if (strings != null || entries == null) {
                return (strings == null ? new ColumnBuilder(true, 0) : strings).build();
            }
            int[] codes = new int[rowCount];
            for (int index = 0; index < codes.length; index++) {
                codes[index] = (int) values[index];
            }
            return new BytesVector(entries.data(), entries.offsets(), codes, nulls);
        }
    }
}
