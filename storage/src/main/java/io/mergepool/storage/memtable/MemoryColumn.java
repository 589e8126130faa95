package io.mergepool.storage.memtable;

import io.mergepool.format.ColumnType;
import io.mergepool.format.encoding.BytesDictionary;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.storage.column.ColumnPage;
import io.mergepool.storage.column.PackedColumn;
import io.mergepool.storage.column.VectorColumn;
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
    private static final int MAX_DEDUPLICATED_ENTRY_COUNT = 256;
    private static final int MAX_SHARED_DICTIONARY_BYTES = 16 << 10;
    private static final int INITIAL_DATA_BYTES = 256;
    private static final int MAX_PREDICTED_DATA_BYTES = 1 << 22;
    /** After this many plain chunks, one tries a dictionary again. */
    private static final int MAX_PLAIN_CHUNK_COUNT = 31;

    private final int rowCapacity;
    private final long[] values;
    private final int @Nullable [] codes;
    /** The plain chunks in a row that end with this one. */
    private final int plainChunkCount;

    private boolean @Nullable [] nulls;
    private byte[] data = new byte[0];
    private int[] offsets = new int[1];
    private int entryCount;
    private @Nullable BytesDictionary dictionary;
    private volatile VectorColumn page;

    /** @param previous the same column of the preceding chunk, which predicts this one's size and cardinality */
    MemoryColumn(boolean isBytes, int rowCapacity, @Nullable MemoryColumn previous) {
        this.rowCapacity = rowCapacity;
        values = new long[isBytes ? 0 : rowCapacity];
        plainChunkCount = previous != null
                        && previous.entryCount > previous.rowCapacity / 2
                        && previous.plainChunkCount < MAX_PLAIN_CHUNK_COUNT
                ? previous.plainChunkCount + 1
                : 0;
        codes = isBytes && plainChunkCount == 0 ? new int[rowCapacity] : null;
        if (previous != null && plainChunkCount > 0) {
            data = new byte
                    [Math.min(previous.getDataLength() + previous.getDataLength() / 16, MAX_PREDICTED_DATA_BYTES)];
            offsets = new int[rowCapacity + 1];
        } else if (previous != null
                && previous.dictionary != null
                && previous.getDataLength() <= MAX_SHARED_DICTIONARY_BYTES) {
            // Entries are only appended, so chunks can share them. A scan then evaluates each entry once for all.
            dictionary = previous.dictionary;
            data = previous.data;
            offsets = previous.offsets;
            entryCount = previous.entryCount;
        } else if (isBytes) {
            dictionary = new BytesDictionary();
            data = new byte[INITIAL_DATA_BYTES];
            offsets = new int[64];
            // NULL rows have entry 0. It consists of zeros, and is a valid value of every type.
            offsets[1] = ColumnType.WIDE_DECIMAL_BYTES;
            entryCount = 1;
        }
        page = createPage();
    }

    /** Returns a page that holds at least the rows published so far. */
    VectorColumn getPage() {
        return page;
    }

    int getDataLength() {
        return offsets[entryCount];
    }

    long getMemoryBytes() {
        return 8L * values.length + (codes == null ? 0 : 4L * codes.length) + getEntryBytes();
    }

    private long getEntryBytes() {
        return 4L * offsets.length + data.length + (nulls == null ? 0 : nulls.length);
    }

    /** A page that takes no more rows. */
    record SealedPage(ColumnPage page, long memoryBytes) {}

    /** Returns the rows in their most compact form. No row may be appended afterwards. */
    SealedPage sealPage() {
        if (plainChunkCount > 0) {
            skipPlainRows(rowCapacity);
        }
        if (dictionary == null && data.length - getDataLength() > data.length / 8) {
            data = Arrays.copyOf(data, getDataLength());
        }
        VectorColumn trimmedPage = createPage();
        if (plainChunkCount > 0) {
            return new SealedPage(trimmedPage, getEntryBytes());
        }
        PackedColumn packed = PackedColumn.packVector(trimmedPage.vector(), rowCapacity);
        return new SealedPage(packed, packed.getMemoryBytes() + 4L * offsets.length + data.length);
    }

    /** Copies rows {@code [sourceStart, sourceStart + count)} of {@code source} to the rows from {@code firstRow} on. */
    void appendRows(ColumnVector source, int sourceStart, int firstRow, int count) {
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
            BytesVector strings = (BytesVector) source;
            for (int index = 0; index < count; index++) {
                int sourceRow = sourceStart + index;
                if (sourceNulls == null || !sourceNulls[sourceRow]) {
                    codes[firstRow + index] =
                            encodeValue(strings.data(), strings.getStart(sourceRow), strings.getEnd(sourceRow));
                }
            }
        }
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
                return code;
            }
            if (code == MAX_DEDUPLICATED_ENTRY_COUNT) {
                dictionary = null;
            }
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
        return new VectorColumn(
                values.length > 0 ? new LongVector(values, nulls) : new BytesVector(data, offsets, codes, nulls));
    }
}
