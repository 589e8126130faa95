package io.mergepool.query.value;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import io.mergepool.common.ErrorReason;
import io.mergepool.format.ColumnType;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.Values;
import io.mergepool.protocol.SqlRow;
import io.mergepool.protocol.SqlValue;
import io.mergepool.protocol.TypeKind;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.Temporal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The values of SQL expressions: Boolean, Long (INT and BIGINT), Double, BigDecimal, String, LocalDate and Instant.
 * Strings order by their UTF-8 bytes. For DOUBLE, -0.0 equals 0.0, and NaN equals itself and is the largest value.
 * A parameter may also be a Float, until it is bound.
 */
public final class SqlValues {
    private static final int MAX_DECIMAL_TEXT_LENGTH = 400;

    private SqlValues() {}

    public static @Nullable Object readValue(ColumnType type, ColumnVector column, int rowIndex) {
        return Values.getObject(type.kind() == TypeKind.INT ? ColumnType.BIGINT : type, column, rowIndex);
    }

    /** Compares two values of one type, two numbers, or a date and a timestamp. */
    public static int compareValues(Object left, Object right) {
        return switch (left) {
            case Long first when right instanceof Long second -> Long.compare(first, second);
            case String first when right instanceof String second -> compareText(first, second);
            case Number first when right instanceof Number second -> compareNumbers(first, second);
            case Boolean first when right instanceof Boolean second -> Boolean.compare(first, second);
            case LocalDate first when right instanceof LocalDate second -> first.compareTo(second);
            case Temporal first
            when right instanceof Temporal second -> toInstant(first).compareTo(toInstant(second));
            default ->
                throw createInvalidArgument("Cannot compare %s with %s; add a CAST"
                        .formatted(SqlErrors.quoteValue(left), SqlErrors.quoteValue(right)));
        };
    }

    private static int compareNumbers(Number left, Number right) {
        if (left instanceof Double || right instanceof Double) {
            // Adding 0.0 turns -0.0 into 0.0.
            return Double.compare(left.doubleValue() + 0.0, right.doubleValue() + 0.0);
        }
        return toDecimal(left).compareTo(toDecimal(right));
    }

    private static int compareText(String left, String right) {
        int commonLength = Math.min(left.length(), right.length());
        for (int index = 0; index < commonLength; index++) {
            if (left.charAt(index) != right.charAt(index)) {
                return Integer.compare(left.codePointAt(index), right.codePointAt(index));
            }
        }
        return Integer.compare(left.length(), right.length());
    }

    /**
     * Converts a DOUBLE below 2^53 to the shortest decimal that identifies it, so that 0.1 stays 0.1. A larger one is an
     * integer, whose digits are all kept.
     */
    public static BigDecimal toDecimal(Object value) {
        return switch (value) {
            case BigDecimal decimal -> decimal;
            case Long number -> BigDecimal.valueOf(number);
            case Double number
            when Double.isFinite(number) -> Math.ulp(number) > 1 ? new BigDecimal(number) : BigDecimal.valueOf(number);
            default -> throw createInvalidArgument("Expected a finite number, found " + SqlErrors.quoteValue(value));
        };
    }

    /** Returns whether {@code value} is a decimal that no DECIMAL type holds. */
    public static boolean isOversized(@Nullable Object value) {
        return value instanceof BigDecimal decimal
                && countDigits(decimal) > ColumnType.MAX_PRECISION
                && countDigits(decimal.stripTrailingZeros()) > ColumnType.MAX_PRECISION;
    }

    public static long countDigits(BigDecimal decimal) {
        return Math.max((long) decimal.precision() - Math.min(0, decimal.scale()), decimal.scale());
    }

    public static Instant toInstant(Object value) {
        return value instanceof LocalDate date ? date.atStartOfDay().toInstant(ZoneOffset.UTC) : (Instant) value;
    }

    /** Parses a number whose digit count and exponent are small enough for arithmetic on it to be cheap. */
    public static BigDecimal parseDecimal(String text) {
        try {
            if (text.length() <= MAX_DECIMAL_TEXT_LENGTH) {
                BigDecimal decimal = new BigDecimal(text);
                if (Math.abs((long) decimal.scale()) <= MAX_DECIMAL_TEXT_LENGTH) {
                    return decimal;
                }
            }
        } catch (NumberFormatException error) {
            throw createInvalidArgument(ErrorReason.INVALID_TEXT, SqlErrors.quoteValue(text) + " is not a number");
        }
        throw createInvalidArgument("The number " + SqlErrors.quoteValue(text) + " is out of range");
    }

    /** Returns the approximate heap size of {@code row} and its values. */
    public static long estimateSizeBytes(@Nullable Object[] row) {
        long sizeBytes = 32 + 4L * row.length;
        for (Object value : row) {
            sizeBytes += estimateValueBytes(value);
        }
        return sizeBytes;
    }

    private static long estimateValueBytes(@Nullable Object value) {
        return switch (value) {
            case null -> 0;
            case String text -> 48 + 2L * text.length();
            case BigDecimal decimal -> decimal.precision() > ColumnType.MAX_LONG_PRECISION ? 112 : 40;
            default -> 24;
        };
    }

    public static @Nullable Object fromMessage(SqlValue message) {
        return switch (message.getValueCase()) {
            case BOOLEAN_VALUE -> message.getBooleanValue();
            case INTEGER_VALUE -> message.getIntegerValue();
            case DOUBLE_VALUE ->
                message.getIsSinglePrecision() ? (Object) (float) message.getDoubleValue() : message.getDoubleValue();
            case DECIMAL_VALUE -> parseDecimal(message.getDecimalValue());
            case TEXT_VALUE -> message.getTextValue();
            case DATE_VALUE -> Values.fromLong(ColumnType.DATE, message.getDateValue());
            case TIMESTAMP_VALUE -> Values.fromLong(ColumnType.TIMESTAMP, message.getTimestampValue());
            case VALUE_NOT_SET -> null;
        };
    }

    public static @Nullable Object[] fromMessages(List<SqlValue> messages) {
        @Nullable Object[] row = new Object[messages.size()];
        for (int index = 0; index < row.length; index++) {
            row[index] = fromMessage(messages.get(index));
        }
        return row;
    }

    public static SqlRow toMessage(@Nullable Object[] row) {
        SqlRow.Builder message = SqlRow.newBuilder();
        for (Object value : row) {
            message.addValues(toValueMessage(value));
        }
        return message.build();
    }

    public static SqlValue toValueMessage(@Nullable Object value) {
        SqlValue.Builder builder = SqlValue.newBuilder();
        switch (value) {
            case null -> {}
            case Boolean flag -> builder.setBooleanValue(flag);
            case Long number -> builder.setIntegerValue(number);
            case Double number -> builder.setDoubleValue(number);
            case Float number -> builder.setDoubleValue(number).setIsSinglePrecision(true);
            case BigDecimal decimal -> builder.setDecimalValue(decimal.toString());
            case String text -> builder.setTextValue(text);
            case LocalDate date -> builder.setDateValue((int) Values.toLong(ColumnType.DATE, date));
            default -> builder.setTimestampValue(Values.toLong(ColumnType.TIMESTAMP, value));
        }
        return builder.build();
    }
}
