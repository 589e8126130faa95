package io.mergepool.format.batch;

import io.mergepool.format.encoding.AsciiPacking;
import io.mergepool.format.encoding.BitPacking;
import io.mergepool.format.encoding.ByteOutput;
import io.mergepool.format.encoding.Bytes;
import io.mergepool.format.encoding.BytesDictionary;
import io.mergepool.format.encoding.UuidPacking;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Encodes selections of one batch's rows in the layout of {@link BatchCodec}. Strings are hashed once for all of them. */
final class BatchEncoder {
    /** A column whose first 256 values are almost all distinct is written without a dictionary. */
    private static final int DICTIONARY_SAMPLE_ROW_COUNT = 256;

    private static final int MAX_SAMPLE_ENTRY_COUNT = 248;
    /** So is a column whose first 12 values are distinct and long, since such values cost the most to hash. */
    private static final int TEXT_SAMPLE_ROW_COUNT = 12;

    private static final int MIN_TEXT_BYTES = 32;
    /** Wider values save at most an eighth by packing, and whole words are copied several times as fast. */
    private static final int MAX_PACKED_BIT_WIDTH = 56;

    private final RowBatch batch;
    /** By column: its values as codes of distinct entries, or null if it is written without a dictionary. */
    private final @Nullable BytesVector[] codedColumns;

    /** By column: its NULL flags. Equal flags, such as those that only tombstones have, are one array. */
    private final boolean[] @Nullable [] nullsByColumn;

    private final long[] values;
    private final int[] presentRows;
    /** The dictionary entries that a selection uses, in the order of first use. */
    private final int[] usedEntries;
    /** By code of a coded column: its index in usedEntries plus 1, or 0. */
    private int[] entryRanks = new int[0];

    // The flags that presentRows reflects in the current selection, the offset of their bits, and the number of rows
    // without one.
    private boolean @Nullable [] writtenFlags;
    private int writtenFlagsOffset;
    private int presentCount;

    /** @param maxRowCount the size of the largest selection */
    BatchEncoder(RowBatch batch, int maxRowCount) {
        this.batch = batch;
        this.values = new long[maxRowCount];
        this.presentRows = new int[maxRowCount];
        this.usedEntries = new int[maxRowCount + 1];
        this.codedColumns = new BytesVector[batch.columns().size()];
        this.nullsByColumn = new boolean[codedColumns.length][];
        boolean[] previousFlags = batch.tombstones();
        for (int columnIndex = 0; columnIndex < codedColumns.length; columnIndex++) {
            boolean[] nulls = batch.columns().get(columnIndex).nulls();
            if (nulls != null) {
                if (previousFlags == null
                        || !Arrays.equals(nulls, 0, batch.rowCount(), previousFlags, 0, batch.rowCount())) {
                    previousFlags = nulls;
                }
                nullsByColumn[columnIndex] = previousFlags;
            }
            if (batch.rowCount() > 1 && batch.columns().get(columnIndex) instanceof BytesVector column) {
                codedColumns[columnIndex] = assignCodes(column, batch.rowCount());
            }
        }
    }

    /** Returns null if too few values repeat. */
    private @Nullable BytesVector assignCodes(BytesVector column, int rowCount) {
        BytesDictionary dictionary = new BytesDictionary();
        int[] sourceCodes = column.offsets().length <= 2 * rowCount ? column.codes() : null;
        // By source code: the new code plus 1, or 0.
        int[] translatedCodes = new int[sourceCodes == null ? 0 : column.offsets().length];
        int[] codes = new int[rowCount];
        int valueCount = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (column.isNull(rowIndex)) {
                continue;
            }
            int code = sourceCodes == null ? -1 : translatedCodes[sourceCodes[rowIndex]] - 1;
            if (code < 0) {
                code = dictionary.addValue(column.data(), column.getStart(rowIndex), column.getEnd(rowIndex));
                if (sourceCodes != null) {
                    translatedCodes[sourceCodes[rowIndex]] = code + 1;
                }
            }
            codes[rowIndex] = code;
            if (code >= rowCount - rowCount / 4 - 1 || isSampleDistinct(dictionary, ++valueCount)) {
                return null;
            }
        }
        if (entryRanks.length < dictionary.getEntryCount()) {
            entryRanks = new int[dictionary.getEntryCount()];
        }
        return new BytesVector(dictionary.getData(), dictionary.getOffsets(), codes, null);
    }

    private static boolean isSampleDistinct(BytesDictionary dictionary, int valueCount) {
        if (valueCount == TEXT_SAMPLE_ROW_COUNT) {
            return dictionary.getEntryCount() == valueCount && dictionary.getDataLength() > valueCount * MIN_TEXT_BYTES;
        }
        return valueCount == DICTIONARY_SAMPLE_ROW_COUNT && dictionary.getEntryCount() > MAX_SAMPLE_ENTRY_COUNT;
    }

    /** Appends the rows at {@code rows[0, rowCount)} to {@code output} as one batch. */
    void encodeRows(int[] rows, int rowCount, ByteOutput output) {
        output.writeByte(BatchCodec.FORMAT_VERSION);
        output.writeVarint(rowCount);
        output.writeVarint(codedColumns.length);
        writtenFlags = null;
        writeFlags(batch.tombstones(), rows, rowCount, /* marker */ 1, output);
        for (int columnIndex = 0; columnIndex < codedColumns.length; columnIndex++) {
            ColumnVector column = batch.columns().get(columnIndex);
            int headerOffset = output.getSize();
            int valueCount = writeFlags(nullsByColumn[columnIndex], rows, rowCount, BatchCodec.HAS_NULLS, output);
            int[] valueRows = valueCount == rowCount ? rows : presentRows;
            BytesVector codedColumn = codedColumns[columnIndex];
            int encoding;
            if (column instanceof LongVector longs) {
                encoding = BatchCodec.LONGS;
                gatherLongs(longs.values(), valueRows, valueCount);
                writeLongs(valueCount, output);
            } else if (codedColumn != null && valueCount > 0) {
                encoding = writeCodedStrings(codedColumn, valueRows, valueCount, output);
            } else {
                encoding = BatchCodec.PLAIN_BYTES;
                BytesVector strings = (BytesVector) column;
                writeStrings(strings, strings.codes(), valueRows, valueCount, output);
            }
            output.getData()[headerOffset] |= (byte) encoding;
        }
    }

    /**
     * Writes {@code marker} and one bit for each row if a flag is set, and otherwise a zero byte. Returns the number of
     * rows without the flag; if that is not all of them, presentRows lists them.
     */
    private int writeFlags(boolean @Nullable [] flags, int[] rows, int rowCount, int marker, ByteOutput output) {
        output.writeByte(0);
        if (flags == null) {
            return rowCount;
        }
        int length = Math.ceilDiv(rowCount, Byte.SIZE);
        byte[] target = output.reserve(length);
        int offset = output.getSize();
        if (flags != writtenFlags) {
            presentCount = packFlags(flags, rows, rowCount, target, offset);
            writtenFlags = flags;
            writtenFlagsOffset = offset;
        } else if (presentCount < rowCount) {
            System.arraycopy(target, writtenFlagsOffset, target, offset, length);
        }
        if (presentCount < rowCount) {
            target[offset - 1] = (byte) marker;
            output.setSize(offset + length);
        }
        return presentCount;
    }

    /** Stores a bit for each row at {@code offset}, lists the rows without the flag in presentRows, and returns their number. */
    private int packFlags(boolean[] flags, int[] rows, int rowCount, byte[] target, int offset) {
        int clearCount = 0;
        for (int start = 0; start < rowCount; start += Long.SIZE) {
            long bits = 0;
            for (int index = start; index < Math.min(rowCount, start + Long.SIZE); index++) {
                int flag = flags[rows[index]] ? 1 : 0;
                presentRows[clearCount] = rows[index];
                clearCount += 1 - flag;
                bits |= (long) flag << index;
            }
            Bytes.setLong(target, offset + start / Byte.SIZE, bits);
        }
        return clearCount;
    }

    private void gatherLongs(long[] source, int[] rows, int count) {
        for (int index = 0; index < count; index++) {
            values[index] = source[rows[index]];
        }
    }

    /** Writes a frame of reference: the minimum, a bit width, and each value's distance from the minimum. */
    private void writeLongs(int count, ByteOutput output) {
        if (count == 0) {
            return;
        }
        long min = values[0];
        long max = min;
        for (int index = 1; index < count; index++) {
            min = Math.min(min, values[index]);
            max = Math.max(max, values[index]);
        }
        int bitWidth = BitPacking.getBitWidth(max - min);
        if (bitWidth > MAX_PACKED_BIT_WIDTH) {
            bitWidth = Long.SIZE;
            min = 0;
        }
        output.writeZigZag(min);
        output.writeByte(bitWidth);
        BitPacking.pack(values, 0, count, min, bitWidth, output);
    }

    /** Writes only the entries that the rows use, and no codes if no entry repeats. Returns the encoding. */
    private int writeCodedStrings(BytesVector column, int[] rows, int count, ByteOutput output) {
        int[] codes = Objects.requireNonNull(column.codes());
        int entryCount = 0;
        for (int index = 0; index < count; index++) {
            int code = codes[rows[index]];
            // Without a branch, because in a small selection many values are new.
            int isNew = (entryRanks[code] - 1) >>> 31;
            usedEntries[entryCount] = code;
            entryCount += isNew;
            int rank = entryRanks[code] | (entryCount & -isNew);
            entryRanks[code] = rank;
            values[index] = rank - 1L;
        }
        for (int index = 0; index < entryCount; index++) {
            entryRanks[usedEntries[index]] = 0;
        }
        if (entryCount < count) {
            writeLongs(count, output);
            output.writeVarint(entryCount);
        }
        writeStrings(column, null, usedEntries, entryCount, output);
        return entryCount < count ? BatchCodec.DICTIONARY_BYTES : BatchCodec.PLAIN_BYTES;
    }

    /** Writes the lengths and then the bytes of the entries at {@code indexes}, or at their {@code codes}. */
    private void writeStrings(BytesVector column, int @Nullable [] codes, int[] indexes, int count, ByteOutput output) {
        int[] offsets = column.offsets();
        long totalLength = 0;
        for (int index = 0; index < count; index++) {
            int entry = codes == null ? indexes[index] : codes[indexes[index]];
            values[index] = (long) offsets[entry + 1] - offsets[entry];
            totalLength += values[index];
        }
        writeLongs(count, output);
        output.writeVarint(totalLength);
        if (count > 0
                && totalLength == (long) UuidPacking.TEXT_BYTES * count
                && tryWriteUuids(column, codes, indexes, count, output)) {
            return;
        }
        output.writeByte(BatchCodec.RAW_PACKING);
        byte[] target = output.reserve(Math.toIntExact(totalLength));
        int start = output.getSize();
        int position = start;
        for (int index = 0; index < count; index++) {
            int entry = codes == null ? indexes[index] : codes[indexes[index]];
            System.arraycopy(column.data(), offsets[entry], target, position, (int) values[index]);
            position += (int) values[index];
        }
        output.setSize(position);
        target[start - 1] =
                (byte) (AsciiPacking.packTail(output, start) ? BatchCodec.ASCII_PACKING : BatchCodec.RAW_PACKING);
    }

    /** Appends nothing unless every entry is a UUID. The entries' lengths are in {@link #values}. */
    private boolean tryWriteUuids(
            BytesVector column, int @Nullable [] codes, int[] indexes, int count, ByteOutput output) {
        byte[] target = output.reserve(1 + count * UuidPacking.PACKED_BYTES);
        int position = output.getSize();
        target[position++] = BatchCodec.UUID_PACKING;
        for (int index = 0; index < count; index++, position += UuidPacking.PACKED_BYTES) {
            int entry = codes == null ? indexes[index] : codes[indexes[index]];
            if (values[index] != UuidPacking.TEXT_BYTES
                    || !UuidPacking.tryPack(column.data(), column.offsets()[entry], target, position)) {
                return false;
            }
        }
        output.setSize(position);
        return true;
    }
}
