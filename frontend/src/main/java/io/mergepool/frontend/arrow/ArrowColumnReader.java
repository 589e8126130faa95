package io.mergepool.frontend.arrow;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;
import static io.mergepool.query.value.SqlErrors.createUnsupported;
import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import com.google.common.primitives.Bytes;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.ColumnType;
import io.mergepool.format.encoding.AsciiPacking;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.format.vector.Values;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.SqlLimits;
import io.mergepool.query.value.Batches;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.apache.arrow.flatbuf.FieldNode;
import org.apache.arrow.flatbuf.RecordBatch;
import org.apache.arrow.vector.types.DateUnit;
import org.apache.arrow.vector.types.FloatingPointPrecision;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.jspecify.annotations.Nullable;

/** Reads the columns of one Arrow record batch, in order. A buffer that is too short causes a RuntimeException. */
final class ArrowColumnReader {
    private static final long MILLIS_PER_DAY = 86_400_000;
    private static final int UNSIGNED_LONG_PRECISION = 20;
    private static final int VIEW_BYTES = 16;
    private static final int MAX_INLINE_VIEW_LENGTH = 12;
    private static final int MAX_ARROW_PRECISION = 76;

    // A decoded value, or the offset of its text, and its NULL flag.
    private static final int VALUE_BYTES = Long.BYTES + 1;
    private static final int DECIMAL_VALUE_BYTES = ColumnType.WIDE_DECIMAL_BYTES + Integer.BYTES + 1;

    private final RecordBatch batch;
    private final ByteBuffer body;
    private final MemoryReservation memory;
    private final int rowCount;
    private int nodeIndex;
    private int bufferIndex;
    private int viewColumnIndex;
    private long textBytes;
    private boolean @Nullable [] nulls;
    private IntFunction<String> describeValue = Integer::toString;

    ArrowColumnReader(RecordBatch batch, ByteBuffer body, MemoryReservation memory) {
        if (batch.compression() != null) {
            throw createUnsupported("A compressed Arrow batch");
        }
        this.batch = batch;
        this.body = body;
        this.memory = memory;
        this.rowCount = (int) batch.length();
    }

    /** Returns our type that holds every value of {@code type}, or null if there is none. */
    static @Nullable ColumnType findColumnType(ArrowType type) {
        return switch (type) {
            case ArrowType.Bool _ -> ColumnType.BOOLEAN;
            case ArrowType.Int integer -> {
                int bitCount = integer.getBitWidth() + (integer.getIsSigned() ? 0 : 1);
                yield bitCount <= Integer.SIZE
                        ? ColumnType.INT
                        : bitCount <= Long.SIZE
                                ? ColumnType.BIGINT
                                : ColumnType.createDecimal(UNSIGNED_LONG_PRECISION, 0);
            }
            case ArrowType.FloatingPoint _ -> ColumnType.DOUBLE;
            case ArrowType.Decimal decimal
            when isDecimalText(decimal) ->
                Math.abs((long) decimal.getScale()) <= MAX_ARROW_PRECISION ? ColumnType.VARCHAR : null;
            case ArrowType.Decimal decimal ->
                ColumnType.createDecimal(Math.max(decimal.getPrecision(), decimal.getScale()), decimal.getScale());
            case ArrowType.Utf8 _, ArrowType.LargeUtf8 _, ArrowType.Utf8View _, ArrowType.Null _ -> ColumnType.VARCHAR;
            case ArrowType.Date _ -> ColumnType.DATE;
            case ArrowType.Timestamp _ -> ColumnType.TIMESTAMP;
            default -> null;
        };
    }

    /** Returns whether {@code type} is a decimal that exceeds DECIMAL, and is decoded as the text of {@link BigDecimal#toString}. */
    static boolean isDecimalText(ArrowType type) {
        return type instanceof ArrowType.Decimal decimal
                && (decimal.getScale() < 0
                        || Math.max(decimal.getPrecision(), decimal.getScale()) > ColumnType.MAX_PRECISION);
    }

    /** @param describeValue returns the position of the value at a row index, for an error message */
    ColumnVector readColumn(ArrowType type, IntFunction<String> describeValue) {
        this.describeValue = describeValue;
        FieldNode node = batch.nodes(Objects.checkIndex(nodeIndex++, batch.nodesLength()));
        if (node.length() != rowCount) {
            throw new IllegalArgumentException(
                    "a column has %d values, expected %d".formatted(node.length(), rowCount));
        }
        memory.reserveBytes((long) rowCount * (type instanceof ArrowType.Decimal ? DECIMAL_VALUE_BYTES : VALUE_BYTES));
        if (type instanceof ArrowType.Null) {
            return Batches.computeColumn(ColumnType.VARCHAR, rowCount, rowIndex -> null);
        }
        ByteBuffer validity = readBuffer();
        nulls = node.nullCount() == 0 ? null : readNulls(validity);
        ByteBuffer data = readBuffer();
        return switch (type) {
            case ArrowType.Bool _ -> readBooleans(data);
            case ArrowType.Int integer -> readIntegerColumn(data, integer);
            case ArrowType.FloatingPoint floatingPoint -> readDoubles(data, floatingPoint.getPrecision());
            case ArrowType.Decimal decimal -> readDecimals(data, decimal);
            case ArrowType.Date date
            when date.getUnit() == DateUnit.DAY -> new LongVector(readIntegers(data, Integer.SIZE), nulls);
            case ArrowType.Date _ -> convertUnit(data, 1, MILLIS_PER_DAY, ColumnType.DATE);
            case ArrowType.Timestamp timestamp ->
                switch (timestamp.getUnit()) {
                    case SECOND -> convertUnit(data, 1_000_000, 1, ColumnType.TIMESTAMP);
                    case MILLISECOND -> convertUnit(data, 1000, 1, ColumnType.TIMESTAMP);
                    case MICROSECOND -> new LongVector(readIntegers(data, Long.SIZE), nulls);
                    case NANOSECOND -> convertUnit(data, 1, 1000, ColumnType.TIMESTAMP);
                };
            case ArrowType.Utf8View _ -> checkText(readTextViews(data));
            default -> checkText(readText(data, type instanceof ArrowType.LargeUtf8));
        };
    }

    private ByteBuffer readBuffer() {
        org.apache.arrow.flatbuf.Buffer buffer =
                batch.buffers(Objects.checkIndex(bufferIndex++, batch.buffersLength()));
        return body.slice(body.position() + Math.toIntExact(buffer.offset()), Math.toIntExact(buffer.length()))
                .order(ByteOrder.LITTLE_ENDIAN);
    }

    private boolean isNull(int rowIndex) {
        return nulls != null && nulls[rowIndex];
    }

    /** Returns the bits of up to 64 rows from {@code firstRow} on, each XORed with {@code inversion}. */
    private long readBits(ByteBuffer bitmap, int firstRow, long inversion) {
        int bitCount = rowCount - firstRow;
        if (bitCount >= Long.SIZE) {
            return bitmap.getLong(firstRow / Byte.SIZE) ^ inversion;
        }
        long word = 0;
        for (int shift = 0; shift < bitCount; shift += Byte.SIZE) {
            word |= (bitmap.get((firstRow + shift) / Byte.SIZE) & 0xFFL) << shift;
        }
        return (word ^ inversion) & ((1L << bitCount) - 1);
    }

    private boolean[] readNulls(ByteBuffer validity) {
        boolean[] flags = new boolean[rowCount];
        for (int firstRow = 0; firstRow < rowCount; firstRow += Long.SIZE) {
            for (long bits = readBits(validity, firstRow, -1L); bits != 0; bits &= bits - 1) {
                flags[firstRow + Long.numberOfTrailingZeros(bits)] = true;
            }
        }
        return flags;
    }

    private LongVector readBooleans(ByteBuffer data) {
        long[] values = new long[rowCount];
        for (int firstRow = 0; firstRow < rowCount; firstRow += Long.SIZE) {
            for (long bits = readBits(data, firstRow, 0); bits != 0; bits &= bits - 1) {
                values[firstRow + Long.numberOfTrailingZeros(bits)] = 1;
            }
        }
        return new LongVector(values, nulls);
    }

    private long[] readIntegers(ByteBuffer data, int bitWidth) {
        long[] values = new long[rowCount];
        switch (bitWidth) {
            case Long.SIZE -> data.asLongBuffer().get(values);
            case Integer.SIZE -> {
                for (int rowIndex = 0; rowIndex < values.length; rowIndex++) {
                    values[rowIndex] = data.getInt(rowIndex * Integer.BYTES);
                }
            }
            case Short.SIZE -> Arrays.setAll(values, rowIndex -> data.getShort(rowIndex * Short.BYTES));
            case Byte.SIZE -> Arrays.setAll(values, rowIndex -> data.get(rowIndex));
            default -> throw createUnsupported("An Arrow integer of " + bitWidth + " bits");
        }
        return values;
    }

    private ColumnVector readIntegerColumn(ByteBuffer data, ArrowType.Int type) {
        long[] values = readIntegers(data, type.getBitWidth());
        if (!type.getIsSigned() && type.getBitWidth() == Long.SIZE) {
            return Batches.computeColumn(
                    requireNonNull(findColumnType(type)),
                    rowCount,
                    rowIndex -> isNull(rowIndex) ? null : new BigDecimal(Long.toUnsignedString(values[rowIndex])));
        }
        if (!type.getIsSigned()) {
            Arrays.setAll(values, rowIndex -> values[rowIndex] & ((1L << type.getBitWidth()) - 1));
        }
        return new LongVector(values, nulls);
    }

    private LongVector readDoubles(ByteBuffer data, FloatingPointPrecision precision) {
        if (precision == FloatingPointPrecision.DOUBLE) {
            return new LongVector(readIntegers(data, Long.SIZE), nulls);
        }
        long[] values = new long[rowCount];
        Arrays.setAll(
                values,
                rowIndex -> Double.doubleToLongBits(
                        precision == FloatingPointPrecision.SINGLE
                                ? data.getFloat(rowIndex * Float.BYTES)
                                : Float.float16ToFloat(data.getShort(rowIndex * Short.BYTES))));
        return new LongVector(values, nulls);
    }

    private LongVector convertUnit(ByteBuffer data, long multiplier, long divisor, ColumnType type) {
        long[] values = readIntegers(data, Long.SIZE);
        long maximum = type.kind() == TypeKind.DATE ? Integer.MAX_VALUE : Long.MAX_VALUE / multiplier;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            long value = isNull(rowIndex) ? 0 : values[rowIndex];
            long quotient = value / divisor;
            if (quotient * divisor != value || quotient > maximum || quotient < -maximum) {
                throw createValueError(
                        rowIndex, "the Arrow value %d is out of range or more precise than %s".formatted(value, type));
            }
            values[rowIndex] = quotient * multiplier;
        }
        return new LongVector(values, nulls);
    }

    private ColumnVector readDecimals(ByteBuffer data, ArrowType.Decimal arrowType) {
        int bitWidth = arrowType.getBitWidth();
        int widthBytes = bitWidth / Byte.SIZE;
        if (!List.of(32, 64, 128, 256).contains(bitWidth)) {
            throw createUnsupported("An Arrow decimal of " + bitWidth + " bits");
        }
        if (isDecimalText(arrowType)) {
            return readDecimalsAsText(data, widthBytes, arrowType);
        }
        ColumnType type = requireNonNull(findColumnType(arrowType));
        return type.isWideDecimal()
                ? readWideDecimals(data, widthBytes, type)
                : readNarrowDecimals(data, widthBytes, type);
    }

    private ColumnVector readDecimalsAsText(ByteBuffer data, int widthBytes, ArrowType.Decimal type) {
        byte[] bytes = new byte[widthBytes];
        return Batches.computeColumn(ColumnType.VARCHAR, rowCount, rowIndex -> {
            if (isNull(rowIndex)) {
                return null;
            }
            data.get(rowIndex * widthBytes, bytes);
            Bytes.reverse(bytes);
            BigDecimal value = new BigDecimal(new BigInteger(bytes), type.getScale());
            if (value.precision() > Math.max(type.getPrecision(), type.getScale())) {
                throw createValueError(rowIndex, "the value has more digits than its Arrow type " + type);
            }
            String text = value.toString();
            memory.reserveBytes(text.length());
            return text;
        });
    }

    private LongVector readNarrowDecimals(ByteBuffer data, int widthBytes, ColumnType type) {
        long limit = LongMath.pow(10, type.precision());
        long[] values = new long[rowCount];
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (!isNull(rowIndex)) {
                int offset = rowIndex * widthBytes;
                long value = widthBytes == Integer.BYTES ? data.getInt(offset) : data.getLong(offset);
                if (value >= limit
                        || value <= -limit
                        || !isSignExtended(data, offset + Long.BYTES, offset + widthBytes, value)) {
                    throw createValueError(rowIndex, "the value has more digits than its Arrow type " + type);
                }
                values[rowIndex] = value;
            }
        }
        return new LongVector(values, nulls);
    }

    private BytesVector readWideDecimals(ByteBuffer data, int widthBytes, ColumnType type) {
        int size = ColumnType.WIDE_DECIMAL_BYTES;
        if (widthBytes < size) {
            throw new IllegalArgumentException("%s does not fit in %d bytes".formatted(type, widthBytes));
        }
        BigInteger maximum = BigInteger.TEN.pow(type.precision()).subtract(BigInteger.ONE);
        byte[] upperBound = Values.encodeWideDecimal(maximum);
        byte[] lowerBound = Values.encodeWideDecimal(maximum.negate());
        byte[] bytes = new byte[rowCount * size];
        ByteBuffer output = ByteBuffer.wrap(bytes);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (!isNull(rowIndex)) {
                int offset = rowIndex * widthBytes;
                int start = rowIndex * size;
                long high = data.getLong(offset + Long.BYTES);
                output.putLong(start, high).putLong(start + Long.BYTES, data.getLong(offset));
                if (Values.compareBytes(type, bytes, start, start + size, upperBound, 0, size) > 0
                        || Values.compareBytes(type, bytes, start, start + size, lowerBound, 0, size) < 0
                        || !isSignExtended(data, offset + size, offset + widthBytes, high)) {
                    throw createValueError(rowIndex, "the value has more digits than " + type);
                }
            }
        }
        int[] offsets = new int[rowCount + 1];
        Arrays.setAll(offsets, rowIndex -> rowIndex * size);
        return new BytesVector(bytes, offsets, null, nulls);
    }

    private static boolean isSignExtended(ByteBuffer data, int start, int end, long value) {
        for (int offset = start; offset < end; offset += Long.BYTES) {
            if (data.getLong(offset) != value >> (Long.SIZE - 1)) {
                return false;
            }
        }
        return true;
    }

    private BytesVector readText(ByteBuffer offsetData, boolean hasLongOffsets) {
        ByteBuffer text = readBuffer();
        int[] offsets = new int[rowCount + 1];
        if (rowCount > 0 && hasLongOffsets) {
            Arrays.setAll(offsets, index -> Math.toIntExact(offsetData.getLong(index * Long.BYTES)));
        } else if (rowCount > 0) {
            offsetData.asIntBuffer().get(offsets);
        }
        int start = offsets[0];
        Objects.checkFromToIndex(start, offsets[rowCount], text.limit());
        int previous = start;
        for (int index = 0; index <= rowCount; index++) {
            if (offsets[index] < previous) {
                throw new IllegalArgumentException("the string offsets decrease at index " + index);
            }
            previous = offsets[index];
            offsets[index] -= start;
        }
        byte[] bytes = allocateText(offsets[rowCount]);
        text.get(start, bytes);
        return new BytesVector(bytes, offsets, null, nulls);
    }

    private BytesVector readTextViews(ByteBuffer views) {
        long bufferCount =
                batch.variadicBufferCounts(Objects.checkIndex(viewColumnIndex++, batch.variadicBufferCountsLength()));
        List<ByteBuffer> buffers = new ArrayList<>();
        while (buffers.size() < bufferCount) {
            buffers.add(readBuffer());
        }
        int[] offsets = new int[rowCount + 1];
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            int length =
                    isNull(rowIndex) ? 0 : Objects.checkIndex(views.getInt(rowIndex * VIEW_BYTES), Integer.MAX_VALUE);
            offsets[rowIndex + 1] = Math.addExact(offsets[rowIndex], length);
        }
        byte[] bytes = allocateText(offsets[rowCount]);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            int view = rowIndex * VIEW_BYTES;
            int length = offsets[rowIndex + 1] - offsets[rowIndex];
            if (length <= MAX_INLINE_VIEW_LENGTH) {
                views.get(view + Integer.BYTES, bytes, offsets[rowIndex], length);
            } else {
                buffers.get(views.getInt(view + 2 * Integer.BYTES))
                        .get(views.getInt(view + 3 * Integer.BYTES), bytes, offsets[rowIndex], length);
            }
        }
        return new BytesVector(bytes, offsets, null, nulls);
    }

    /** Buffers and views may overlap, so the size of a message does not bound the size of its text. */
    private byte[] allocateText(int sizeBytes) {
        textBytes += sizeBytes;
        if (textBytes > SqlLimits.MAX_WRITE_BYTES) {
            throw createInvalidArgument(
                    "The text of an Arrow batch exceeds the limit of " + SqlLimits.MAX_WRITE_BYTES + " bytes");
        }
        memory.reserveBytes(sizeBytes);
        return new byte[sizeBytes];
    }

    private BytesVector checkText(BytesVector column) {
        boolean isAscii = AsciiPacking.isAscii(column.data(), 0, column.data().length);
        for (int rowIndex = 0; !isAscii && rowIndex < rowCount; rowIndex++) {
            int start = column.getStart(rowIndex);
            if (!isNull(rowIndex)
                    && !com.google.common.base.Utf8.isWellFormed(
                            column.data(), start, column.getEnd(rowIndex) - start)) {
                throw createValueError(rowIndex, "the text is not valid UTF-8");
            }
        }
        return column;
    }

    private MergepoolException createValueError(int rowIndex, String cause) {
        return createInvalidArgument(describeValue.apply(rowIndex) + ": " + cause);
    }
}
