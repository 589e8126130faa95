package io.mergepool.client;

import com.google.common.base.Utf8;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.ValueLimits;
import io.mergepool.protocol.SqlValue;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.DateDayVector;
import org.apache.arrow.vector.DecimalVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.Float8Vector;
import org.apache.arrow.vector.IntVector;
import org.apache.arrow.vector.TimeStampMicroVector;
import org.apache.arrow.vector.VarCharVector;
import org.jspecify.annotations.Nullable;

/**
 * Maps SQL values to Boolean, Integer, Long, Double, BigDecimal, String, LocalDate and Instant, with null for NULL. A
 * LocalDateTime is accepted as a time in UTC.
 */
public final class JavaValues {
    static final int MAX_BYTES_PER_CHARACTER = 3;
    private static final double MAX_CONSECUTIVE_DOUBLE_INTEGER = 0x1p53;

    private JavaValues() {}

    public static @Nullable Object getValue(FieldVector vector, int rowIndex) {
        if (vector.isNull(rowIndex)) {
            return null;
        }
        return switch (vector) {
            case VarCharVector texts -> new String(texts.get(rowIndex), StandardCharsets.UTF_8);
            case DateDayVector dates -> LocalDate.ofEpochDay(dates.get(rowIndex));
            case TimeStampMicroVector timestamps -> Instant.EPOCH.plus(timestamps.get(rowIndex), ChronoUnit.MICROS);
            default -> vector.getObject(rowIndex);
        };
    }

    /** Throws INVALID_ARGUMENT if the column cannot hold {@code value}. Truncates a time to microseconds. */
    public static void setValue(FieldVector vector, int rowIndex, @Nullable Object value) {
        if (value == null) {
            vector.setNull(rowIndex);
            return;
        }
        try {
            switch (vector) {
                case VarCharVector texts
                when value instanceof String text ->
                    texts.setSafe(
                            rowIndex, requireUnicode(text, vector.getName()).getBytes(StandardCharsets.UTF_8));
                case BigIntVector longs when isInteger(value) -> longs.setSafe(rowIndex, ((Number) value).longValue());
                case IntVector integers
                when isInteger(value) -> integers.setSafe(rowIndex, Math.toIntExact(((Number) value).longValue()));
                case Float8Vector doubles
                when value instanceof Number number -> doubles.setSafe(rowIndex, toDouble(vector, number));
                case BitVector bits when value instanceof Boolean isTrue -> bits.setSafe(rowIndex, isTrue ? 1 : 0);
                case DecimalVector decimals
                when value instanceof BigDecimal decimal -> setDecimal(decimals, rowIndex, decimal);
                case DecimalVector decimals
                when isInteger(value) ->
                    setDecimal(decimals, rowIndex, BigDecimal.valueOf(((Number) value).longValue()));
                case DateDayVector dates
                when value instanceof LocalDate date -> dates.setSafe(rowIndex, Math.toIntExact(date.toEpochDay()));
                case TimeStampMicroVector timestamps
                when value instanceof Instant instant -> timestamps.setSafe(rowIndex, toEpochMicros(instant));
                case TimeStampMicroVector timestamps
                when value instanceof LocalDateTime time ->
                    timestamps.setSafe(rowIndex, toEpochMicros(time.toInstant(ZoneOffset.UTC)));
                default ->
                    throw createError(vector, value, "a " + value.getClass().getSimpleName() + " has another type");
            }
        } catch (ArithmeticException _) {
            throw createError(vector, value, "it is out of range");
        }
    }

    static SqlValue toSqlValue(@Nullable Object value) {
        SqlValue.Builder builder = SqlValue.newBuilder();
        switch (value) {
            case null -> {}
            case SqlValue sqlValue -> builder.mergeFrom(sqlValue);
            case Boolean isTrue -> builder.setBooleanValue(isTrue);
            case BigDecimal decimal -> builder.setDecimalValue(decimal.toPlainString());
            case Number number when isInteger(number) -> builder.setIntegerValue(number.longValue());
            case Double number -> builder.setDoubleValue(number);
            case Float number -> builder.setDoubleValue(number).setIsSinglePrecision(true);
            case String text -> builder.setTextValue(requireUnicode(text, "a parameter"));
            case LocalDate date -> builder.setDateValue(Math.toIntExact(date.toEpochDay()));
            case Instant instant -> builder.setTimestampValue(toEpochMicros(instant));
            case LocalDateTime time -> builder.setTimestampValue(toEpochMicros(time.toInstant(ZoneOffset.UTC)));
            default ->
                throw new MergepoolException(
                        ErrorCode.INVALID_ARGUMENT,
                        "Unsupported parameter type: " + value.getClass().getName());
        }
        return builder.build();
    }

    /** Throws INVALID_ARGUMENT if {@code value} is text above the size limit of its column. */
    public static void checkSize(FieldVector vector, @Nullable Object value, List<String> keyColumnNames) {
        if (value instanceof String text && text.length() > ValueLimits.MAX_KEY_VALUE_BYTES / MAX_BYTES_PER_CHARACTER) {
            int sizeBytes = Utf8.encodedLength(requireUnicode(text, vector.getName()));
            int maxSizeBytes = ValueLimits.getMaxSizeBytes(keyColumnNames.contains(vector.getName()));
            if (sizeBytes > maxSizeBytes) {
                throw new MergepoolException(
                        ErrorCode.INVALID_ARGUMENT,
                        "The value of column %s has %d bytes; the limit is %d"
                                .formatted(vector.getName(), sizeBytes, maxSizeBytes));
            }
        }
    }

    /** UTF-8 encoders replace an unpaired surrogate with a question mark. */
    static String requireUnicode(String text, String name) {
        try {
            int unused = Utf8.encodedLength(text);
            return text;
        } catch (IllegalArgumentException error) {
            throw new MergepoolException(
                    ErrorCode.INVALID_ARGUMENT,
                    "The text of %s is not valid Unicode: %s".formatted(name, error.getMessage()));
        }
    }

    /** Only a decimal fraction may be rounded. */
    private static double toDouble(FieldVector vector, Number number) {
        double result = number.doubleValue();
        if (number instanceof Double || number instanceof Float) {
            return result;
        }
        BigDecimal decimal = number instanceof BigDecimal value ? value : new BigDecimal(number.toString());
        if (Double.isInfinite(result) || (result == 0 && decimal.signum() != 0)) {
            throw createError(vector, number, "it is out of range");
        }
        if (Math.abs(result) >= MAX_CONSECUTIVE_DOUBLE_INTEGER
                && decimal.stripTrailingZeros().scale() <= 0
                && new BigDecimal(result).compareTo(decimal) != 0) {
            throw createError(vector, number, "a DOUBLE would round this integer");
        }
        return result;
    }

    private static void setDecimal(DecimalVector vector, int rowIndex, BigDecimal value) {
        // Checked first, because setScale is slow for a value such as 1e999999999.
        if (value.signum() != 0
                && (long) value.precision() - value.scale() > vector.getPrecision() - vector.getScale()) {
            throw createError(
                    vector,
                    value,
                    "at most %d digits may precede the point".formatted(vector.getPrecision() - vector.getScale()));
        }
        if (value.scale() > vector.getScale() && value.stripTrailingZeros().scale() > vector.getScale()) {
            throw createError(vector, value, "at most %d digits may follow the point".formatted(vector.getScale()));
        }
        BigDecimal scaledValue = value.setScale(vector.getScale(), RoundingMode.UNNECESSARY);
        if (vector.getPrecision() <= 18) {
            vector.setSafe(
                    rowIndex, scaledValue.scaleByPowerOfTen(vector.getScale()).longValueExact());
        } else {
            vector.setSafe(rowIndex, scaledValue);
        }
    }

    private static boolean isInteger(Object value) {
        return value instanceof Long || value instanceof Integer || value instanceof Short || value instanceof Byte;
    }

    private static long toEpochMicros(Instant instant) {
        return Math.addExact(Math.multiplyExact(instant.getEpochSecond(), 1_000_000L), instant.getNano() / 1_000);
    }

    private static MergepoolException createError(FieldVector vector, Object value, String cause) {
        return new MergepoolException(
                ErrorCode.INVALID_ARGUMENT, "Column %s cannot hold %s: %s".formatted(vector.getName(), value, cause));
    }
}
