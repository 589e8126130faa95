package io.mergepool.format.parquet;

import com.google.common.base.Preconditions;
import io.mergepool.format.ColumnType;
import io.mergepool.format.encoding.BitPacking;
import io.mergepool.format.encoding.ByteInput;
import io.mergepool.format.encoding.ByteOutput;
import io.mergepool.format.encoding.Bytes;
import io.mergepool.format.encoding.Presence;
import io.mergepool.format.vector.ColumnBuffer;
import io.mergepool.protocol.TypeKind;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.LinkedBlockingDeque;
import org.apache.parquet.format.Encoding;
import org.jspecify.annotations.Nullable;

/**
 * Decodes any row range of a data page that {@link ColumnWriter} wrote. Byte strings come out as dictionary codes or as
 * {@link ColumnBuffer} slices of {@link #getData}.
 */
final class PageDecoder {
    private static final long[] NO_VALUES = new long[0];

    private static final int MAX_IDLE_BUFFER_BYTES = 1 << 20;
    /** Used as a stack, so that the buffers of the next read are still in the CPU's cache. */
    private static final BlockingDeque<PageDecoder> IDLE_DECODERS = new LinkedBlockingDeque<>(16);

    private ColumnType type;
    private final ByteOutput storedPage = new ByteOutput(0);
    private final ByteOutput presentBits = new ByteOutput(0);
    private final CompressedValues compressedValues = new CompressedValues();
    private final DeltaBinaryPacked deltas = new DeltaBinaryPacked();
    private long[] lengthBuffer = NO_VALUES;

    private Encoding encoding = Encoding.PLAIN;
    private int pageValueCount;
    private boolean isCompressed;
    private boolean hasValueFrames;
    private Presence presence = Presence.ALL;

    private byte[] data = storedPage.getData();
    private int valuesOffset;
    private int valuesLength;
    /** For a run of codes or booleans: 0 if every value is runValue. */
    private int bitWidth;

    private long runValue;
    /** For DELTA_LENGTH_BYTE_ARRAY: the offset in data of each value, and of the end. */
    private int[] stringOffsets = new int[0];

    private int rowIndex;
    private int valueIndex;

    PageDecoder(ColumnType type) {
        this.type = type;
    }

    /** Returns a decoder that may have the buffers of an earlier read. Pass it to {@link #release} after use. */
    static PageDecoder acquireDecoder(ColumnType type) {
        PageDecoder decoder = IDLE_DECODERS.pollFirst();
        if (decoder == null) {
            return new PageDecoder(type);
        }
        decoder.type = type;
        return decoder;
    }

    int getBufferBytes() {
        return storedPage.getData().length + compressedValues.getCapacityBytes();
    }

    void release() {
        if (getBufferBytes() <= MAX_IDLE_BUFFER_BYTES) {
            var _ = IDLE_DECODERS.offerFirst(this);
        }
    }

    /** Returns whether each value is a Zstandard frame of its own; see {@link ValueFrames}. */
    boolean hasValueFrames() {
        return hasValueFrames;
    }

    /** Appends {@code rowCount} rows of a page that {@link #hasValueFrames} to buffer, without decompressing them. */
    void readFramesInto(ColumnBuffer buffer, int rowCount) {
        int firstValue = buffer.addRows(presence, rowIndex, rowCount);
        // The first frame holds the lengths.
        int start = compressedValues.getStoredOffset(valueIndex + 1);
        int position = start;
        for (int index = firstValue; index < buffer.getValueCount(); index++) {
            int end = compressedValues.getStoredOffset(++valueIndex + 1);
            buffer.getValues()[index] = ColumnBuffer.createSlice(position, end - position);
            position = end;
        }
        rowIndex += rowCount;
        buffer.importSlices(firstValue, compressedValues.getStoredData(), start, position);
        buffer.markFrames(firstValue);
    }

    ByteOutput getStoredPageBuffer() {
        return storedPage;
    }

    boolean hasNulls() {
        return !presence.isAllPresent();
    }

    boolean hasCodes() {
        return encoding == Encoding.RLE_DICTIONARY;
    }

    byte[] getData() {
        return data;
    }

    /** Returns the offset in {@link #getData} of the next byte string, for a page without codes. */
    int getDataPosition() {
        return encoding == Encoding.DELTA_LENGTH_BYTE_ARRAY
                ? stringOffsets[valueIndex]
                : valuesOffset + valueIndex * ColumnType.WIDE_DECIMAL_BYTES;
    }

    /** Starts at the first row of {@code page}, whose array must not change while it is read. */
    void load(ByteInput page) {
        PageHeader header = PageHeader.read(page);
        encoding = header.encoding();
        pageValueCount = header.rowCount() - header.nullCount();
        int levelsOffset = page.consume(header.levelsLength());
        if (header.nullCount() == 0 || pageValueCount == 0) {
            presence = pageValueCount == 0 ? Presence.NONE : Presence.ALL;
        } else {
            presence = DefinitionLevels.decode(
                    new ByteInput(page.getData(), levelsOffset, header.levelsLength()), header.rowCount(), presentBits);
        }
        valuesLength = header.valuesLength();
        isCompressed = header.isCompressed();
        if (isCompressed) {
            data = compressedValues.load(page, valuesLength);
            valuesOffset = 0;
        } else {
            data = page.getData();
            valuesOffset = page.getPosition();
        }
        rowIndex = 0;
        valueIndex = 0;
        ByteInput values = new ByteInput(data, valuesOffset, valuesLength);
        switch (encoding) {
            case RLE_DICTIONARY -> loadRun(values, values.readByte());
            case RLE -> {
                values.consume(Integer.BYTES);
                loadRun(values, 1);
            }
            case DELTA_BINARY_PACKED -> deltas.start(values);
            case DELTA_LENGTH_BYTE_ARRAY -> loadStringOffsets(values);
            default -> {}
        }
        hasValueFrames = isCompressed
                && encoding == Encoding.DELTA_LENGTH_BYTE_ARRAY
                && compressedValues.hasFramePerString(stringOffsets, pageValueCount);
    }

    private void loadRun(ByteInput values, int runBitWidth) {
        boolean isPacked = (values.readVarint() & 1) != 0;
        valuesOffset = values.getPosition();
        bitWidth = isPacked ? runBitWidth : 0;
        runValue = isPacked ? 0 : BitPacking.getValue(data, valuesOffset, runBitWidth, 0);
    }

    private void loadStringOffsets(ByteInput values) {
        if (stringOffsets.length <= pageValueCount) {
            stringOffsets = new int[pageValueCount + 1];
        }
        int[] offsets = stringOffsets;
        long[] lengths = getLengthBuffer();
        deltas.start(values);
        int offset = 0;
        for (int start = 0; start < pageValueCount; start += lengths.length) {
            int count = Math.min(lengths.length, pageValueCount - start);
            deltas.read(lengths, 0, count);
            for (int index = 0; index < count; index++) {
                offsets[start + index] = offset;
                offset += (int) lengths[index];
            }
        }
        offsets[pageValueCount] = offset;
        int dataStart = values.consume(offset);
        for (int index = 0; index <= pageValueCount; index++) {
            offsets[index] += dataStart;
        }
    }

    private long[] getLengthBuffer() {
        if (lengthBuffer.length == 0) {
            lengthBuffer = new long[DeltaBinaryPacked.BLOCK_SIZE];
        }
        return lengthBuffer;
    }

    void seek(int targetRowIndex) {
        if (targetRowIndex < rowIndex) {
            rowIndex = 0;
            valueIndex = 0;
            if (encoding == Encoding.DELTA_BINARY_PACKED) {
                deltas.start(new ByteInput(data, valuesOffset, valuesLength));
            }
        }
        int skippedCount = presence.countValues(rowIndex, targetRowIndex - rowIndex);
        if (encoding == Encoding.DELTA_BINARY_PACKED) {
            deltas.skipValues(skippedCount);
        }
        rowIndex = targetRowIndex;
        valueIndex += skippedCount;
    }

    /**
     * Reads {@code rowCount} rows to values from offset on; a NULL becomes 0.
     *
     * @param nulls written only if {@link #hasNulls}
     * @param entries the dictionary of a fixed-width column
     */
    void read(long[] values, boolean @Nullable [] nulls, int offset, int rowCount, long @Nullable [] entries) {
        int firstRow = rowIndex;
        readDense(values, offset, rowCount, entries);
        if (hasNulls()) {
            Preconditions.checkNotNull(nulls, "The page has NULL values, but nulls is null");
            presence.spreadValues(firstRow, rowCount, values, nulls, offset);
        }
    }

    /** Appends {@code rowCount} rows to buffer, and returns the index of their first value there. */
    int readInto(ColumnBuffer buffer, int rowCount, long @Nullable [] entries) {
        int firstValue = buffer.addRows(presence, rowIndex, rowCount);
        readDense(buffer.getValues(), firstValue, rowCount, entries);
        return firstValue;
    }

    private void readDense(long[] values, int offset, int rowCount, long @Nullable [] entries) {
        int valueCount = presence.countValues(rowIndex, rowCount);
        int dataStart = getDataPosition();
        readValues(values, offset, valueCount);
        if (hasCodes() && entries != null) {
            for (int index = offset; index < offset + valueCount; index++) {
                values[index] = entries[(int) values[index]];
            }
        }
        rowIndex += rowCount;
        valueIndex += valueCount;
        if (isCompressed && type.isBytes() && !hasCodes()) {
            compressedValues.decompressRange(dataStart, getDataPosition());
        }
    }

    private void readValues(long[] values, int offset, int count) {
        switch (encoding) {
            case RLE, RLE_DICTIONARY ->
                BitPacking.unpack(data, valuesOffset, bitWidth, valueIndex, runValue, values, offset, count);
            case DELTA_BINARY_PACKED -> deltas.read(values, offset, count);
            case DELTA_LENGTH_BYTE_ARRAY -> {
                for (int index = 0; index < count; index++) {
                    int start = stringOffsets[valueIndex + index];
                    values[offset + index] =
                            ColumnBuffer.createSlice(start, stringOffsets[valueIndex + index + 1] - start);
                }
            }
            default -> {
                if (type.isBytes()) {
                    int width = ColumnType.WIDE_DECIMAL_BYTES;
                    for (int index = 0; index < count; index++) {
                        values[offset + index] = ColumnBuffer.createSlice(getDataPosition() + index * width, width);
                    }
                } else if (type.kind() == TypeKind.BOOLEAN) {
                    BitPacking.unpack(data, valuesOffset, 1, valueIndex, 0, values, offset, count);
                } else {
                    int width = BaseFileLayout.isInt32(type) ? Integer.BYTES : Long.BYTES;
                    readPlainLongs(type, data, valuesOffset + valueIndex * width, values, offset, count);
                }
            }
        }
    }

    static void readPlainLongs(ColumnType type, byte[] data, int position, long[] values, int offset, int count) {
        if (BaseFileLayout.isInt32(type)) {
            for (int index = 0; index < count; index++) {
                values[offset + index] = Bytes.getInt(data, position + index * Integer.BYTES);
            }
        } else {
            for (int index = 0; index < count; index++) {
                values[offset + index] = Bytes.getLong(data, position + index * Long.BYTES);
            }
        }
    }
}
