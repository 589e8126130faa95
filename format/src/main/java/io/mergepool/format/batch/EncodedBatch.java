package io.mergepool.format.batch;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.ColumnType;
import io.mergepool.format.encoding.AsciiPacking;
import io.mergepool.format.encoding.BitPacking;
import io.mergepool.format.encoding.ByteInput;
import io.mergepool.format.encoding.ByteOutput;
import io.mergepool.format.encoding.Prefetcher;
import io.mergepool.format.encoding.Presence;
import io.mergepool.format.encoding.UuidPacking;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnBuffer;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The bytes of a {@link BatchCodec} batch, decoded one column at a time. Malformed bytes fail with CORRUPT_DATA. */
public final class EncodedBatch {
    private static final int ABSENT = -1;
    /** Dictionary entries whose lengths differ more are weighted by how often they occur. */
    private static final int MAX_ESTIMATED_LENGTH_BITS = 6;

    /** What precedes the columns. */
    private record Header(int rowCount, int columnCount, int tombstonesOffset) {
        static Header read(ByteInput input) {
            int version = input.readByte();
            checkFormat(version == BatchCodec.FORMAT_VERSION, "format version", version);
            int rowCount = input.readCount(BatchCodec.MAX_ROW_COUNT);
            int columnCount = input.readCount(input.getRemaining());
            return new Header(
                    rowCount,
                    columnCount,
                    input.readByte() == 0 ? ABSENT : input.consume(BitPacking.getPackedLength(rowCount, 1)));
        }
    }

    /** A frame of reference. */
    private record PackedLongs(int count, long min, int bitWidth, int offset) {}

    private record Strings(PackedLongs lengths, int offset, int totalLength, int packing) {}

    /** @param values the values or codes of the rows that are not NULL, or null for strings without codes */
    private record EncodedColumn(
            Presence presence,
            @Nullable PackedLongs values,
            @Nullable Strings strings) {
        /** Returns the value, the code or the length of each row that is not NULL. */
        PackedLongs getRowValues() {
            return values != null ? values : Objects.requireNonNull(strings).lengths;
        }
    }

    private final byte[] data;
    private final int encodedBytes;
    private final int rowCount;
    private final int tombstonesOffset;
    private final List<EncodedColumn> columns;
    /** By column, and one more: its offset in data. */
    private final int[] columnOffsets;

    public EncodedBatch(byte[] data, int offset, int length) {
        this.data = data;
        this.encodedBytes = length;
        ByteInput input = new ByteInput(data, offset, length);
        Header header = Header.read(input);
        rowCount = header.rowCount;
        tombstonesOffset = header.tombstonesOffset;
        int columnCount = header.columnCount;
        columns = new ArrayList<>(columnCount);
        columnOffsets = new int[columnCount + 1];
        columnOffsets[0] = input.getPosition();
        for (int columnIndex = 0; columnIndex < columnCount; columnIndex++) {
            columns.add(locateColumn(input));
            columnOffsets[columnIndex + 1] = input.getPosition();
        }
        checkFormat(input.getRemaining() == 0, "trailing byte count", input.getRemaining());
    }

    private EncodedColumn locateColumn(ByteInput input) {
        int header = input.readByte();
        Presence presence = (header & BatchCodec.HAS_NULLS) == 0
                ? Presence.ALL
                : Presence.fromNullBits(data, input.consume(BitPacking.getPackedLength(rowCount, 1)));
        int valueCount = presence.countValues(0, rowCount);
        int encoding = header & ~BatchCodec.HAS_NULLS;
        checkFormat(encoding <= BatchCodec.DICTIONARY_BYTES, "column encoding", encoding);
        return switch (encoding) {
            case BatchCodec.LONGS -> new EncodedColumn(presence, locateLongs(input, valueCount), null);
            case BatchCodec.PLAIN_BYTES -> new EncodedColumn(presence, null, locateStrings(input, valueCount));
            default ->
                new EncodedColumn(
                        presence, locateLongs(input, valueCount), locateStrings(input, input.readCount(valueCount)));
        };
    }

    private static PackedLongs locateLongs(ByteInput input, int count) {
        long min = count == 0 ? 0 : input.readZigZag();
        int bitWidth = count == 0 ? 0 : input.readCount(Long.SIZE);
        return new PackedLongs(count, min, bitWidth, input.consume(BitPacking.getPackedLength(count, bitWidth)));
    }

    private static Strings locateStrings(ByteInput input, int count) {
        PackedLongs lengths = locateLongs(input, count);
        int totalLength = input.readCount(Integer.MAX_VALUE);
        int packing = input.readByte();
        checkFormat(packing <= BatchCodec.UUID_PACKING, "string packing", packing);
        checkFormat(
                packing != BatchCodec.UUID_PACKING || totalLength == (long) UuidPacking.TEXT_BYTES * count,
                "total length of UUIDs",
                totalLength);
        int offset = input.consume(
                switch (packing) {
                    case BatchCodec.ASCII_PACKING -> AsciiPacking.getPackedLength(totalLength);
                    case BatchCodec.UUID_PACKING -> (long) UuidPacking.PACKED_BYTES * count;
                    default -> totalLength;
                });
        return new Strings(lengths, offset, totalLength, packing);
    }

    public int getRowCount() {
        return rowCount;
    }

    public int getColumnCount() {
        return columns.size();
    }

    public int countTombstones() {
        return tombstonesOffset == ABSENT
                ? 0
                : Presence.fromPresentBits(data, tombstonesOffset).countValues(0, rowCount);
    }

    public byte[] copyEncoding() {
        int endOffset = columnOffsets[columns.size()];
        return Arrays.copyOfRange(data, endOffset - encodedBytes, endOffset);
    }

    /** Returns whether the columns have the physical forms of the first of {@code types}. */
    public boolean hasColumnTypes(List<ColumnType> types) {
        boolean isMatch = types.size() >= columns.size();
        for (int columnIndex = 0; isMatch && columnIndex < columns.size(); columnIndex++) {
            isMatch = types.get(columnIndex).isBytes() == (columns.get(columnIndex).strings != null);
        }
        return isMatch;
    }

    public boolean hasDictionary(int columnIndex) {
        return columns.get(columnIndex).values != null && columns.get(columnIndex).strings != null;
    }

    /** Returns a length that no value of a byte string column exceeds. */
    public long getStringLengthBound(int columnIndex) {
        PackedLongs lengths = getStrings(columnIndex).lengths;
        return lengths.min + (1L << lengths.bitWidth) - 1;
    }

    /** Returns an upper bound on the total length of one row's byte strings. */
    public long sumStringLengthBounds() {
        long totalLength = 0;
        for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
            totalLength += columns.get(columnIndex).strings == null ? 0 : getStringLengthBound(columnIndex);
        }
        return totalLength;
    }

    /** Returns about the decoded size: 8 bytes a value, plus the byte strings. */
    public long estimateLogicalBytes() {
        long logicalBytes = (long) rowCount * columns.size() * Long.BYTES;
        for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
            logicalBytes += estimateStringBytes(columnIndex);
        }
        return logicalBytes;
    }

    /** Returns about the encoded size if each row had its strings in full, without dictionaries or packing. */
    public long getExpandedBytes() {
        long expandedBytes = encodedBytes;
        for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
            Strings strings = columns.get(columnIndex).strings;
            if (strings != null) {
                // The strings end their column.
                expandedBytes += estimateStringBytes(columnIndex) - (columnOffsets[columnIndex + 1] - strings.offset);
            }
        }
        return expandedBytes;
    }

    private long estimateStringBytes(int columnIndex) {
        EncodedColumn column = columns.get(columnIndex);
        Strings strings = column.strings;
        if (strings == null || column.values == null) {
            return strings == null ? 0 : strings.totalLength;
        }
        return strings.lengths.bitWidth <= MAX_ESTIMATED_LENGTH_BITS
                ? (long) strings.totalLength * column.values.count / Math.max(1, strings.lengths.count)
                : RowBatches.getDataLength(
                        decodeColumn(List.of(this), columnIndex, true, new long[rowCount]), rowCount);
    }

    public boolean isTombstone(int rowIndex) {
        return tombstonesOffset != ABSENT && ((data[tombstonesOffset + (rowIndex >>> 3)] >> (rowIndex & 7)) & 1) != 0;
    }

    public ColumnVector decodeVector(int columnIndex) {
        return decodeColumn(List.of(this), columnIndex, columns.get(columnIndex).strings != null, new long[rowCount]);
    }

    public RowBatch decode() {
        return decodeAll(List.of(this));
    }

    public static int countRows(List<EncodedBatch> batches) {
        int rowCount = 0;
        for (EncodedBatch batch : batches) {
            rowCount = Math.addExact(rowCount, batch.rowCount);
        }
        return rowCount;
    }

    /** Decodes one or more batches with the same columns into one. A dictionary of the result may repeat an entry. */
    public static RowBatch decodeAll(List<EncodedBatch> batches) {
        List<EncodedColumn> firstColumns = batches.getFirst().columns;
        int rowCount = countRows(batches);
        for (EncodedBatch batch : batches) {
            checkFormat(batch.columns.size() == firstColumns.size(), "column count", batch.columns.size());
        }
        List<ColumnVector> vectors = new ArrayList<>(firstColumns.size());
        long[] scratch = new long[rowCount];
        for (int columnIndex = 0; columnIndex < firstColumns.size(); columnIndex++) {
            boolean isBytes = firstColumns.get(columnIndex).strings != null;
            vectors.add(decodeColumn(batches, columnIndex, isBytes, isBytes ? scratch : new long[rowCount]));
        }
        boolean[] tombstones = null;
        int firstRow = 0;
        for (EncodedBatch batch : batches) {
            if (batch.tombstonesOffset != ABSENT) {
                tombstones = tombstones == null ? new boolean[rowCount] : tombstones;
                for (int row = 0; row < batch.rowCount; row++) {
                    tombstones[firstRow + row] = batch.isTombstone(row);
                }
            }
            firstRow += batch.rowCount;
        }
        return new RowBatch(rowCount, vectors, tombstones);
    }

    /** @param values has one element per row; a fixed-width column keeps it */
    private static ColumnVector decodeColumn(
            List<EncodedBatch> batches, int columnIndex, boolean isBytes, long[] values) {
        boolean[] nulls = null;
        boolean hasDictionary = false;
        int firstRow = 0;
        for (EncodedBatch batch : batches) {
            EncodedColumn column = batch.columns.get(columnIndex);
            checkFormat(isBytes == (column.strings != null), "type of column", columnIndex);
            hasDictionary |= batch.hasDictionary(columnIndex);
            batch.unpackValues(column.getRowValues(), values, firstRow);
            if (!column.presence.isAllPresent()) {
                nulls = nulls == null ? new boolean[values.length] : nulls;
                column.presence.spreadValues(0, batch.rowCount, values, nulls, firstRow);
            }
            firstRow += batch.rowCount;
        }
        if (!isBytes) {
            return new LongVector(values, nulls);
        }
        return hasDictionary
                ? decodeCodedStrings(batches, columnIndex, values, nulls)
                : decodePlainStrings(batches, columnIndex, values, nulls);
    }

    /** @param lengths the length of each row */
    private static BytesVector decodePlainStrings(
            List<EncodedBatch> batches, int columnIndex, long[] lengths, boolean @Nullable [] nulls) {
        int[] offsets = new int[lengths.length + 1];
        byte[] bytes = new byte[sumStringLengths(batches, columnIndex)];
        int firstRow = 0;
        for (EncodedBatch batch : batches) {
            Strings strings = batch.getStrings(columnIndex);
            computeOffsets(strings, lengths, firstRow, batch.rowCount, offsets);
            batch.copyBytes(strings, bytes, offsets[firstRow]);
            firstRow += batch.rowCount;
        }
        return new BytesVector(bytes, offsets, null, nulls);
    }

    /**
     * Concatenates the entries of all batches. One without a dictionary has an entry for each row that is not NULL.
     *
     * @param values each row's code, if its batch has a dictionary
     */
    private static BytesVector decodeCodedStrings(
            List<EncodedBatch> batches, int columnIndex, long[] values, boolean @Nullable [] nulls) {
        int entryCount = 0;
        for (EncodedBatch batch : batches) {
            entryCount += batch.getStrings(columnIndex).lengths.count;
        }
        long[] lengths = new long[entryCount];
        int[] offsets = new int[entryCount + 1];
        byte[] bytes = new byte[sumStringLengths(batches, columnIndex)];
        int[] codes = new int[values.length];
        int firstRow = 0;
        int firstCode = 0;
        for (EncodedBatch batch : batches) {
            Strings strings = batch.getStrings(columnIndex);
            batch.unpackValues(strings.lengths, lengths, firstCode);
            computeOffsets(strings, lengths, firstCode, strings.lengths.count, offsets);
            batch.copyBytes(strings, bytes, offsets[firstCode]);
            int endRow = firstRow + batch.rowCount;
            if (batch.hasDictionary(columnIndex)) {
                for (int row = firstRow; row < endRow; row++) {
                    checkFormat(
                            values[row] >= 0 && values[row] < strings.lengths.count, "dictionary code", values[row]);
                    codes[row] = firstCode + (int) values[row];
                }
            } else {
                for (int row = firstRow, code = firstCode; row < endRow; row++) {
                    codes[row] = nulls != null && nulls[row] ? 0 : code++;
                }
            }
            firstRow = endRow;
            firstCode += strings.lengths.count;
        }
        return new BytesVector(bytes, offsets, codes, nulls);
    }

    private static int sumStringLengths(List<EncodedBatch> batches, int columnIndex) {
        int totalLength = 0;
        for (EncodedBatch batch : batches) {
            totalLength = Math.addExact(totalLength, batch.getStrings(columnIndex).totalLength);
        }
        return totalLength;
    }

    private Strings getStrings(int columnIndex) {
        return Objects.requireNonNull(columns.get(columnIndex).strings);
    }

    /** Loads what {@link #readColumnInto} reads first into the CPU's cache. */
    public void prefetchColumn(int columnIndex, Prefetcher prefetcher) {
        prefetcher.prefetchRange(data, columnOffsets[columnIndex], columnOffsets[columnIndex + 1]);
        prefetcher.keepValue(columns.get(columnIndex).getRowValues().offset);
    }

    /** Appends every row of one column to {@code buffer}. Assumes that a checksum has verified the bytes. */
    public void readColumnInto(int columnIndex, ColumnBuffer buffer) {
        EncodedColumn column = columns.get(columnIndex);
        int firstValue = buffer.addRows(column.presence, 0, rowCount);
        long[] values = buffer.getValues();
        unpackValues(column.getRowValues(), values, firstValue);
        Strings strings = column.strings;
        if (strings != null && column.values != null) {
            buffer.importCodes(firstValue, decodeEntries(strings), new ColumnBuffer.CodeTranslation());
        } else if (strings != null) {
            ByteOutput target = buffer.getSliceData();
            int position = target.getSize();
            copyBytes(strings, target.reserve(strings.totalLength), position);
            target.setSize(position + strings.totalLength);
            for (int index = firstValue; index < firstValue + strings.lengths.count; index++) {
                int length = (int) values[index];
                values[index] = ColumnBuffer.createSlice(position, length);
                position += length;
            }
            buffer.finishSlices(firstValue);
        }
    }

    /** Appends 1 for every tombstone and 0 for every other row to {@code buffer}. */
    public void readTombstonesInto(ColumnBuffer buffer) {
        int firstRow = buffer.addRows(rowCount);
        int bitWidth = tombstonesOffset == ABSENT ? 0 : 1;
        BitPacking.unpack(data, tombstonesOffset, bitWidth, 0, 0, buffer.getValues(), firstRow, rowCount);
    }

    private void unpackValues(PackedLongs packed, long[] values, int start) {
        BitPacking.unpack(data, packed.offset, packed.bitWidth, 0, packed.min, values, start, packed.count);
    }

    private BytesVector decodeEntries(Strings strings) {
        long[] lengths = new long[strings.lengths.count];
        unpackValues(strings.lengths, lengths, 0);
        int[] offsets = new int[lengths.length + 1];
        computeOffsets(strings, lengths, 0, lengths.length, offsets);
        byte[] bytes = new byte[strings.totalLength];
        copyBytes(strings, bytes, 0);
        return new BytesVector(bytes, offsets, null, null);
    }

    private void copyBytes(Strings strings, byte[] target, int start) {
        switch (strings.packing) {
            case BatchCodec.ASCII_PACKING ->
                AsciiPacking.unpack(data, strings.offset, target, start, strings.totalLength);
            case BatchCodec.UUID_PACKING ->
                UuidPacking.unpack(data, strings.offset, target, start, strings.lengths.count);
            default -> System.arraycopy(data, strings.offset, target, start, strings.totalLength);
        }
    }

    /** Continues {@code offsets} from index {@code start} by count of the lengths, which start at the same index. */
    private static void computeOffsets(Strings strings, long[] lengths, int start, int count, int[] offsets) {
        int endOffset = Math.addExact(offsets[start], strings.totalLength);
        for (int index = start; index < start + count; index++) {
            long length = lengths[index];
            checkFormat(length >= 0 && length <= endOffset - offsets[index], "string length", length);
            offsets[index + 1] = offsets[index] + (int) length;
        }
        checkFormat(offsets[start + count] == endOffset, "total string length", strings.totalLength);
    }

    private static void checkFormat(boolean isValid, String fieldName, long value) {
        if (!isValid) {
            throw new MergepoolException(
                    ErrorCode.CORRUPT_DATA, "Encoded batch has an invalid %s: %d".formatted(fieldName, value));
        }
    }
}
