package io.mergepool.storage.memtable;

import io.mergepool.format.ColumnType;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.format.encoding.BytesDictionary;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.storage.column.ColumnPage;
import io.mergepool.storage.column.PackedColumn;
import io.mergepool.storage.column.VectorColumn;
import io.mergepool.storage.scan.ScanBuffers;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One column of the {@link MemoryChunk}, or the page of {@link ClusteredRows}, that is being filled. One thread
 * appends while others read the rows that were published before.
 *
 * <p>Byte strings are dictionary-coded until a chunk has many distinct values; from then on each row adds an entry. The
 * next chunks are <em>plain</em>: they have no codes.
 */
final class MemoryColumn {
    /** The objects and array headers of a column, open or sealed. */
    static final int OBJECT_BYTES = 192;

    private static final int MAX_DEDUPLICATED_ENTRY_COUNT = 256;
    private static final int MAX_DEDUPLICATED_BYTES = 2 << 20;

    /** Up to this many rows, a value is compared with each entry: a hash table would be larger than the rows. */
    private static final int MAX_UNINDEXED_ROW_COUNT = 32;

    private static final int MAX_TRANSLATED_ENTRIES_PER_ROW = 4;

    private static final int DICTIONARY_OBJECT_BYTES = 1024;
    private static final long[] NO_VALUES = {};
    private static final byte[] NO_DATA = {};
    private static final int[] NO_OFFSETS = {0};
    private static final int MAX_SHARED_DICTIONARY_BYTES = 16 << 10;

    private static final int MAX_PREDICTED_DATA_BYTES = 1 << 22;
    /** After this many plain chunks, one tries a dictionary again. */
    private static final int MAX_PLAIN_CHUNK_COUNT = 31;

    /** The pages without any value, such as those of a column that was added after their rows. */
    private static final SealedPage NULL_LONGS_PAGE = createNullPage(null);

    private static final SealedPage NULL_STRINGS_PAGE = createNullPage(new BytesVector(
            new byte[ColumnType.WIDE_DECIMAL_BYTES], new int[] {0, ColumnType.WIDE_DECIMAL_BYTES}, null, null));

    private final boolean isBytes;
    /** The plain chunks in a row that end with this one. */
    private final int plainChunkCount;

    private int rowCapacity;
    private int rowCount;
    private long[] values;
    private int @Nullable [] codes;
    private boolean @Nullable [] nulls;
    private byte[] data = NO_DATA;
    private int[] offsets = NO_OFFSETS;
    private boolean isDeduplicating;
    private int entryCount;
    private int maxRepeatedLength;
    private @Nullable BytesDictionary dictionary;
    private volatile VectorColumn page;

    /** @param previous the same column of the preceding chunk, which predicts this one's size and cardinality */
    MemoryColumn(boolean isBytes, int rowCapacity, @Nullable MemoryColumn previous) {
        this.rowCapacity = rowCapacity;
        this.isBytes = isBytes;
        values = isBytes ? NO_VALUES : new long[rowCapacity];
        plainChunkCount = previous != null
                        && !previous.isDeduplicating
                        && previous.entryCount > previous.rowCount / 2
                        && previous.plainChunkCount < MAX_PLAIN_CHUNK_COUNT
                ? previous.plainChunkCount + 1
                : 0;
        codes = isBytes && plainChunkCount == 0 ? new int[rowCapacity] : null;
        if (previous != null && plainChunkCount > 0) {
            long predictedBytes = (long) previous.getDataLength() * rowCapacity / previous.rowCount;
            data = new byte[(int) Math.min(predictedBytes + predictedBytes / 16, MAX_PREDICTED_DATA_BYTES)];
            offsets = new int[rowCapacity + 1];
        } else if (previous != null
                && previous.dictionary != null
                && previous.getDataLength() <= MAX_SHARED_DICTIONARY_BYTES) {
            // Entries are only appended, so chunks can share them. A scan then evaluates each entry once for all.
            isDeduplicating = true;
            dictionary = previous.dictionary;
            data = previous.data;
            offsets = previous.offsets;
            entryCount = previous.entryCount;
        } else if (isBytes) {
            isDeduplicating = true;
            data = new byte[ColumnType.WIDE_DECIMAL_BYTES];
            offsets = new int[4];
            // NULL rows have entry 0. It consists of zeros, and is a valid value of every type.
            offsets[1] = ColumnType.WIDE_DECIMAL_BYTES;
            entryCount = 1;
        }
        page = createPage();
    }

    static ColumnPage getNullPage(boolean isBytes) {
        return (isBytes ? NULL_STRINGS_PAGE : NULL_LONGS_PAGE).page();
    }

    static MemoryColumn createNullColumn(boolean isBytes, int rowCount) {
        MemoryColumn column = new MemoryColumn(isBytes, rowCount, null);
        if (rowCount > 0) {
            column.appendRows(
                    getNullPage(isBytes).gatherRows(new int[rowCount], rowCount, new ScanBuffers()), 0, 0, rowCount);
        }
        return column;
    }

    /** Returns an upper bound on the size of the result of {@link #createNullColumn} after one more row. */
    static long estimateNullColumnBytes(int rowCount) {
        return OBJECT_BYTES + (Long.BYTES + 1L) * MemoryChunk.computeCapacity(rowCount + 1);
    }

    /** Returns a page that holds at least the rows published so far. */
    VectorColumn getPage() {
        return page;
    }

    /** Returns an upper bound on the length of {@code rowCount} rows without their dictionary. */
    long estimateExpandedLength(int rowCount) {
        return getDataLength() + (long) maxRepeatedLength * rowCount;
    }

    int getDataLength() {
        return offsets[entryCount];
    }

    long getMemoryBytes() {
        BytesDictionary currentDictionary = dictionary;
        return OBJECT_BYTES
                + 8L * values.length
                + (codes == null ? 0 : 4L * codes.length)
                + (currentDictionary == null ? 0 : DICTIONARY_OBJECT_BYTES + currentDictionary.getData().length)
                + getEntryBytes();
    }

    private long getEntryBytes() {
        return 4L * offsets.length + data.length + (nulls == null ? 0 : nulls.length);
    }

    /** A page that takes no more rows. */
    record SealedPage(ColumnPage page, long memoryBytes) {}

    private static SealedPage createNullPage(@Nullable BytesVector dictionary) {
        int rowCount = Math.max(MemoryChunk.ROW_CAPACITY, ClusteredRows.PAGE_ROW_COUNT);
        boolean[] nulls = new boolean[rowCount];
        Arrays.fill(nulls, true);
        return new SealedPage(new PackedColumn(new long[rowCount], nulls, rowCount, dictionary), Long.BYTES);
    }

    /** Returns the rows in their most compact form. No row may be appended afterwards. */
    SealedPage sealPage() {
        if (RowBatches.countFlags(nulls, rowCount) == rowCount) {
            return isBytes ? NULL_STRINGS_PAGE : NULL_LONGS_PAGE;
        }
        if (dictionary == null && data.length - getDataLength() > data.length / 8) {
            data = Arrays.copyOf(data, getDataLength());
        }
        VectorColumn trimmedPage = createPage();
        if (plainChunkCount > 0) {
            return new SealedPage(trimmedPage, OBJECT_BYTES + getEntryBytes());
        }
        PackedColumn packed = PackedColumn.packVector(trimmedPage.vector(), rowCount);
        return new SealedPage(packed, packed.getMemoryBytes() + 4L * offsets.length + data.length);
    }

    /** Copies rows {@code [sourceStart, sourceStart + count)} of {@code source} to the rows from {@code firstRow} on. */
    void appendRows(ColumnVector source, int sourceStart, int firstRow, int count) {
        rowCount = firstRow + count;
        if (rowCount > rowCapacity) {
            growRows(MemoryChunk.computeCapacity(rowCount));
        }
        boolean[] sourceNulls = source.nulls();
        if (sourceNulls != null) {
            if (nulls == null) {
                nulls = new boolean[rowCapacity];
                page = createPage();
            }
            System.arraycopy(sourceNulls, sourceStart, nulls, firstRow, count);
        }
        if (source instanceof LongVector longs) {
            System.arraycopy(longs.values(), sourceStart, values, firstRow, count);
        } else if (codes == null) {
            skipPlainRows(firstRow);
            appendPlainValues((BytesVector) source, sourceStart, count);
        } else {
            if (isDeduplicating && dictionary == null && rowCount > MAX_UNINDEXED_ROW_COUNT) {
                indexEntries();
            }
            appendCodes((BytesVector) source, sourceStart, firstRow, count, codes);
        }
    }

    /** Looks up each entry of a small dictionary once. */
    private void appendCodes(BytesVector source, int sourceStart, int firstRow, int count, int[] target) {
        int[] sourceCodes = source.offsets().length <= MAX_TRANSLATED_ENTRIES_PER_ROW * count ? source.codes() : null;
        // By source code: the code in this column, or 0.
        int[] translatedCodes = new int[sourceCodes == null ? 0 : source.offsets().length];
        for (int index = 0; index < count; index++) {
            int sourceRow = sourceStart + index;
            if (source.isNull(sourceRow)) {
                continue;
            }
            int code = sourceCodes == null ? 0 : translatedCodes[sourceCodes[sourceRow]];
            if (code == 0) {
                code = encodeValue(source.data(), source.getStart(sourceRow), source.getEnd(sourceRow));
                if (sourceCodes != null) {
                    translatedCodes[sourceCodes[sourceRow]] = code;
                }
            } else {
                maxRepeatedLength = Math.max(maxRepeatedLength, offsets[code + 1] - offsets[code]);
            }
            target[firstRow + index] = code;
        }
    }

    private void growRows(int newCapacity) {
        rowCapacity = newCapacity;
        if (!isBytes) {
            values = Arrays.copyOf(values, newCapacity);
        } else if (codes != null) {
            codes = Arrays.copyOf(codes, newCapacity);
        } else {
            offsets = Arrays.copyOf(offsets, newCapacity + 1);
        }
        nulls = nulls == null ? null : Arrays.copyOf(nulls, newCapacity);
        page = createPage();
    }

    private void indexEntries() {
        BytesDictionary entries = new BytesDictionary();
        for (int code = 1; code < entryCount; code++) {
            entries.appendDistinctValue(data, offsets[code], offsets[code + 1]);
        }
        dictionary = entries;
    }

    /** Gives empty values to the rows before {@code endRow} that were not appended. */
    private void skipPlainRows(int endRow) {
        Arrays.fill(offsets, entryCount + 1, endRow + 1, getDataLength());
        entryCount = endRow;
    }

    private void appendPlainValues(BytesVector source, int sourceStart, int count) {
        if (source.codes() != null) {
            for (int sourceRow = sourceStart; sourceRow < sourceStart + count; sourceRow++) {
                int start = source.isNull(sourceRow) ? 0 : source.getStart(sourceRow);
                appendEntry(source.data(), start, source.isNull(sourceRow) ? 0 : source.getEnd(sourceRow));
            }
            return;
        }
        int[] sourceOffsets = source.offsets();
        int shift = getDataLength() - sourceOffsets[sourceStart];
        appendData(source.data(), sourceOffsets[sourceStart], sourceOffsets[sourceStart + count]);
        for (int index = 1; index <= count; index++) {
            offsets[entryCount + index] = sourceOffsets[sourceStart + index] + shift;
        }
        entryCount += count;
    }

    private int encodeValue(byte[] source, int start, int end) {
        if (dictionary != null) {
            int code = dictionary.addValue(source, start, end) + 1;
            if (code < entryCount) {
                maxRepeatedLength = Math.max(maxRepeatedLength, end - start);
                return code;
            }
        } else if (isDeduplicating) {
            for (int code = 1; code < entryCount; code++) {
                if (Arrays.equals(data, offsets[code], offsets[code + 1], source, start, end)) {
                    return code;
                }
            }
        }
        if (entryCount == MAX_DEDUPLICATED_ENTRY_COUNT || getDataLength() > MAX_DEDUPLICATED_BYTES) {
            isDeduplicating = false;
            dictionary = null;
        }
        return appendEntry(source, start, end);
    }

    private int appendEntry(byte[] source, int start, int end) {
        if (entryCount + 1 == offsets.length) {
            offsets = Arrays.copyOf(
                    offsets, Math.min(4 * offsets.length, rowCapacity + MAX_DEDUPLICATED_ENTRY_COUNT + 2));
            page = createPage();
        }
        offsets[entryCount + 1] = appendData(source, start, end);
        return entryCount++;
    }

    /** Copies {@code source[start, end)} behind the last entry, and returns the end of the copy. */
    private int appendData(byte[] source, int start, int end) {
        int dataEnd = Math.addExact(getDataLength(), end - start);
        if (dataEnd > data.length) {
            data = Arrays.copyOf(data, Math.max(dataEnd, data.length + data.length / 2));
            page = createPage();
        }
        System.arraycopy(source, start, data, getDataLength(), end - start);
        return dataEnd;
    }

    private VectorColumn createPage() {
        return new VectorColumn(isBytes ? new BytesVector(data, offsets, codes, nulls) : new LongVector(values, nulls));
    }
}
