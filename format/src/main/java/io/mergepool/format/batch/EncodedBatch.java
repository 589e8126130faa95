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

    private record Strings(PackedLongs lengths, int offset, int totalLength, boolean isAscii) {}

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
        boolean isAscii = input.readByte() != 0;
        int offset = input.consume(isAscii ? AsciiPacking.getPackedLength(totalLength) : totalLength);
        return new Strings(lengths, offset, totalLength, isAscii);
    }

    public int getRowCount() {
        return rowCount;
    }

    public int getColumnCount() {
        return columns.size();
    }

    int countTombstones() {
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

    /** Decodes one or more batches with the same columns into one. Only a single batch keeps its dictionaries. */
    public static RowBatch decodeAll(List<EncodedBatch> batches) {
        List<EncodedColumn> firstColumns = batches.getFirst().columns;
        int rowCount = 0;
        for (EncodedBatch batch : batches) {
            checkFormat(batch.columns.size() == firstColumns.size(), "column count", batch.columns.size());
            rowCount = Math.addExact(rowCount, batch.rowCount);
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
        int firstRow = 0;
        for (EncodedBatch batch : batches) {
            EncodedColumn column = batch.columns.get(columnIndex);
            checkFormat(isBytes == (column.strings != null), "type of column", columnIndex);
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
        EncodedBatch first = batches.getFirst();
        if (batches.size() > 1 || !first.hasDictionary(columnIndex)) {
            return decodeStrings(batches, columnIndex, values, nulls);
        }
        BytesVector entries = first.decodeEntries(first.getStrings(columnIndex));
        int[] codes = new int[values.length];
        for (int rowIndex = 0; rowIndex < codes.length; rowIndex++) {
            codes[rowIndex] = checkCode(values[rowIndex], entries);
        }
        return new BytesVector(entries.data(), entries.offsets(), codes, nulls);
    }

    /** @param values each row's code or length, as its batch has it */
    private static BytesVector decodeStrings(
            List<EncodedBatch> batches, int columnIndex, long[] values, boolean @Nullable [] nulls) {
        int[] offsets = new int[values.length + 1];
        BytesVector[] dictionaries = new BytesVector[batches.size()];
        for (int batchIndex = 0, firstRow = 0; batchIndex < dictionaries.length; batchIndex++) {
            EncodedBatch batch = batches.get(batchIndex);
            if (batch.hasDictionary(columnIndex)) {
                BytesVector entries = batch.decodeEntries(batch.getStrings(columnIndex));
                dictionaries[batchIndex] = entries;
                for (int row = firstRow; row < firstRow + batch.rowCount; row++) {
                    int code = checkCode(values[row], entries);
                    int length =
                            nulls != null && nulls[row] ? 0 : entries.offsets()[code + 1] - entries.offsets()[code];
                    offsets[row + 1] = Math.addExact(offsets[row], length);
                }
            } else {
                computeOffsets(batch.getStrings(columnIndex), values, firstRow, batch.rowCount, offsets);
            }
            firstRow += batch.rowCount;
        }
        byte[] bytes = new byte[offsets[values.length]];
        for (int batchIndex = 0, firstRow = 0; batchIndex < dictionaries.length; batchIndex++) {
            EncodedBatch batch = batches.get(batchIndex);
            BytesVector entries = dictionaries[batchIndex];
            if (entries == null) {
                batch.copyBytes(batch.getStrings(columnIndex), bytes, offsets[firstRow]);
            } else {
                for (int row = firstRow; row < firstRow + batch.rowCount; row++) {
                    int start = entries.offsets()[(int) values[row]];
                    System.arraycopy(entries.data(), start, bytes, offsets[row], offsets[row + 1] - offsets[row]);
                }
            }
            firstRow += batch.rowCount;
        }
        return new BytesVector(bytes, offsets, null, nulls);
    }

    private Strings getStrings(int columnIndex) {
        return Objects.requireNonNull(columns.get(columnIndex).strings);
    }

    private static int checkCode(long code, BytesVector entries) {
        checkFormat(code >= 0 && code < entries.offsets().length - 1, "dictionary code", code);
        return (int) code;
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
        if (strings.isAscii) {
            AsciiPacking.unpack(data, strings.offset, target, start, strings.totalLength);
        } else {
            System.arraycopy(data, strings.offset, target, start, strings.totalLength);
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
