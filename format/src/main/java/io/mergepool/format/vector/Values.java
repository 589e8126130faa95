package io.mergepool.format.vector;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.ColumnType;
import io.mergepool.format.encoding.Bytes;
import io.mergepool.protocol.ScalarValue;
import io.mergepool.protocol.TypeKind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Converts single values between the physical form, {@link ScalarValue} and Java objects. The Java classes are Boolean,
 * Integer, Long, Double, BigDecimal, String, LocalDate and, for TIMESTAMP, Instant.
 */
public final class Values {
    private static final long MICROS_PER_SECOND = 1_000_000;

    private Values() {}

    public static @Nullable Object getObject(ColumnType type, ColumnVector column, int rowIndex) {
        if (column.isNull(rowIndex)) {
            return null;
        }
        return switch (column) {
            case LongVector longs -> fromLong(type, longs.values()[rowIndex]);
            case BytesVector bytes -> fromBytes(type, bytes.data(), bytes.getStart(rowIndex), bytes.getEnd(rowIndex));
        };
    }

    /** Returns the value at {@code rowIndex}, which must not be NULL. */
    public static ScalarValue getScalar(ColumnVector column, int rowIndex) {
        return switch (column) {
            case LongVector longs -> createScalar(longs.values()[rowIndex]);
            case BytesVector bytes -> createScalar(bytes.data(), bytes.getStart(rowIndex), bytes.getEnd(rowIndex));
        };
    }

    public static ScalarValue createScalar(long value) {
        return ScalarValue.newBuilder().setLongValue(value).build();
    }

    public static ScalarValue createScalar(byte[] data, int start, int end) {
        return ScalarValue.newBuilder()
                .setBytesValue(ByteString.copyFrom(data, start, end - start))
                .build();
    }

    /** Fails as {@link #toLong} and {@link #toBytes} do. */
    public static ScalarValue toScalar(ColumnType type, Object value) {
        if (!type.isBytes()) {
            return createScalar(toLong(type, value));
        }
        byte[] bytes = toBytes(type, value);
        return createScalar(bytes, 0, bytes.length);
    }

    public static Object fromScalar(ColumnType type, ScalarValue value) {
        byte[] bytes = value.getBytesValue().toByteArray();
        return type.isBytes() ? fromBytes(type, bytes, 0, bytes.length) : fromLong(type, value.getLongValue());
    }

    public static Object fromLong(ColumnType type, long value) {
        return switch (type.kind()) {
            case BOOLEAN -> value != 0;
            case INT -> (int) value;
            case BIGINT -> value;
            case DOUBLE -> Double.longBitsToDouble(value);
            case DECIMAL -> BigDecimal.valueOf(value, type.scale());
            case DATE -> LocalDate.ofEpochDay(value);
            case TIMESTAMP -> Instant.EPOCH.plus(value, ChronoUnit.MICROS);
            default -> throw new IllegalArgumentException("Type " + type + " is not held in a long");
        };
    }

    public static Object fromBytes(ColumnType type, byte[] data, int start, int end) {
        return type.isWideDecimal()
                ? new BigDecimal(new BigInteger(data, start, end - start), type.scale())
                : new String(data, start, end - start, UTF_8);
    }

    /**
     * Converts without rounding, except to DOUBLE. A numeric type accepts any Number; TIMESTAMP also accepts a
     * LocalDateTime in UTC. Fails with INVALID_ARGUMENT if {@code type} cannot hold {@code value}.
     */
    public static long toLong(ColumnType type, Object value) {
        TypeKind kind = type.kind();
        try {
            return switch (value) {
                case Boolean flag when kind == TypeKind.BOOLEAN -> flag ? 1 : 0;
                case Long number when kind == TypeKind.BIGINT -> number;
                case Number number
                when kind == TypeKind.BIGINT -> toBigDecimal(number).longValueExact();
                case Number number
                when kind == TypeKind.INT -> toBigDecimal(number).intValueExact();
                case Number number when kind == TypeKind.DOUBLE -> Double.doubleToRawLongBits(number.doubleValue());
                case Number number
                when kind == TypeKind.DECIMAL -> toUnscaled(type, number).longValueExact();
                case LocalDate date when kind == TypeKind.DATE -> Math.toIntExact(date.toEpochDay());
                case Instant instant when kind == TypeKind.TIMESTAMP -> toMicros(instant);
                case LocalDateTime time when kind == TypeKind.TIMESTAMP -> toMicros(time.toInstant(ZoneOffset.UTC));
                default -> throw createConversionError(type, value, null);
            };
        } catch (ArithmeticException | NumberFormatException error) {
            throw createConversionError(type, value, error);
        }
    }

    /** Converts without rounding. Fails with INVALID_ARGUMENT if {@code type} cannot hold {@code value}. */
    public static byte[] toBytes(ColumnType type, Object value) {
        try {
            return switch (value) {
                case String text when type.kind() == TypeKind.VARCHAR -> text.getBytes(UTF_8);
                case Number number when type.isWideDecimal() -> encodeWideDecimal(toUnscaled(type, number));
                default -> throw createConversionError(type, value, null);
            };
        } catch (ArithmeticException | NumberFormatException error) {
            throw createConversionError(type, value, error);
        }
    }

    /** Returns 16 bytes of big-endian two's complement. {@code unscaledValue} must fit. */
    public static byte[] encodeWideDecimal(BigInteger unscaledValue) {
        byte[] bytes = new byte[ColumnType.WIDE_DECIMAL_BYTES];
        Bytes.setBigEndianLong(bytes, 0, unscaledValue.shiftRight(Long.SIZE).longValueExact());
        Bytes.setBigEndianLong(bytes, Long.BYTES, unscaledValue.longValue());
        return bytes;
    }

    /** Compares two values of a {@link BytesVector} of {@code type}. */
    public static int compareBytes(
            ColumnType type, byte[] left, int leftStart, int leftEnd, byte[] right, int rightStart, int rightEnd) {
        if (type.isWideDecimal() && left[leftStart] != right[rightStart]) {
            return Byte.compare(left[leftStart], right[rightStart]);
        }
        return Arrays.compareUnsigned(left, leftStart, leftEnd, right, rightStart, rightEnd);
    }

    private static long toMicros(Instant instant) {
        if (instant.getNano() % 1000 != 0) {
            throw new ArithmeticException("The value has a fraction of a microsecond");
        }
        // Borrowing a second keeps the product in range for the least representable instant.
        long borrowedSeconds = instant.getEpochSecond() < 0 ? 1 : 0;
        return Math.addExact(
                Math.multiplyExact(instant.getEpochSecond() + borrowedSeconds, MICROS_PER_SECOND),
                instant.getNano() / 1000 - borrowedSeconds * MICROS_PER_SECOND);
    }

    private static BigDecimal toBigDecimal(Number number) {
        return switch (number) {
            case BigDecimal decimal -> decimal;
            case Long value -> BigDecimal.valueOf(value);
            case Integer value -> BigDecimal.valueOf(value);
            default -> new BigDecimal(number.toString());
        };
    }

    private static BigInteger toUnscaled(ColumnType type, Number number) {
        BigDecimal decimal = toBigDecimal(number).stripTrailingZeros();
        // Checked before rescaling, whose cost grows with the exponent.
        if (decimal.signum() != 0
                && (decimal.scale() > type.scale()
                        || (long) decimal.precision() - decimal.scale() > type.precision() - type.scale())) {
            throw new ArithmeticException("The value has too many digits");
        }
        return decimal.setScale(type.scale(), RoundingMode.UNNECESSARY).unscaledValue();
    }

    private static MergepoolException createConversionError(ColumnType type, Object value, @Nullable Throwable cause) {
        return new MergepoolException(
                ErrorCode.INVALID_ARGUMENT, "Type %s cannot hold the value %s".formatted(type, value), cause);
    }
}
