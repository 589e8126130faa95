package io.mergepool.postgres.copy;

import com.google.common.math.LongMath;
import io.mergepool.common.ErrorReason;
import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.vector.ColumnBuilder;
import io.mergepool.format.vector.Values;
import io.mergepool.postgres.wire.TextValues;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.value.Casts;
import io.mergepool.query.value.SqlErrors;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.concurrent.TimeUnit;

/** Parses the usual spellings of numbers and times without allocation. {@link Casts} defines the result, and parses the rest. */
final class FieldParser {
    private static final long NO_VALUE = Long.MIN_VALUE;
    private static final String TIMESTAMP_PATTERN = "0000-00-00 00:00:00.000000";
    private static final int DATE_LENGTH = 10;
    private static final int SECONDS_OFFSET = 17;

    private FieldParser() {}

    /** Appends the value that INSERT would assign to {@code column} for the text in {@code bytes}, but rounds no integer. */
    static void appendField(ColumnBuilder builder, Column column, byte[] bytes, int start, int end) {
        ColumnType type = column.type();
        if (type.kind() == TypeKind.VARCHAR) {
            TextValues.checkEncoding(bytes, start, end);
            builder.appendBytes(bytes, start, end);
            return;
        }
        long value = switch (type.kind()) {
            case INT -> parseNumber(bytes, start, end, 9, 0);
            case BIGINT -> parseNumber(bytes, start, end, ColumnType.MAX_LONG_PRECISION, 0);
            case DECIMAL ->
                type.isWideDecimal() ? NO_VALUE : parseNumber(bytes, start, end, type.precision(), type.scale());
            case DATE -> end - start == DATE_LENGTH ? parseDate(bytes, start, end) : NO_VALUE;
            case TIMESTAMP -> parseTimestamp(bytes, start, end);
            default -> NO_VALUE;
        };
        if (value != NO_VALUE) {
            builder.appendLong(value);
            return;
        }
        String text = TextValues.decodeText(bytes, start, end);
        if ((type.kind() == TypeKind.INT || type.kind() == TypeKind.BIGINT)
                && Casts.parseExactNumber(text, type).stripTrailingZeros().scale() > 0) {
            throw SqlErrors.createInvalidArgument(
                    ErrorReason.INVALID_TEXT,
                    "Type %s cannot hold the fraction of %s".formatted(type, SqlErrors.quoteValue(text)));
        }
        builder.appendScalar(Values.toScalar(
                type, column.refusesRounding() ? Casts.castExactly(text, type) : Casts.castValue(text, type)));
    }

    /** Returns the unscaled value. */
    private static long parseNumber(byte[] bytes, int start, int end, int precision, int scale) {
        boolean isNegative = start < end && bytes[start] == '-';
        int firstDigitIndex = isNegative ? start + 1 : start;
        int pointIndex = end;
        long value = 0;
        for (int index = firstDigitIndex; index < end; index++) {
            if (isDigit(bytes[index])) {
                value = 10 * value + bytes[index] - '0';
            } else if (bytes[index] == '.' && pointIndex == end) {
                pointIndex = index;
            } else {
                return NO_VALUE;
            }
        }
        int fractionLength = Math.max(0, end - pointIndex - 1);
        if (pointIndex == firstDigitIndex
                || pointIndex - firstDigitIndex > precision - scale
                || fractionLength > scale) {
            return NO_VALUE;
        }
        return (isNegative ? -value : value) * LongMath.pow(10, scale - fractionLength);
    }

    /** Returns the day of a prefix of {@link #TIMESTAMP_PATTERN}. */
    private static long parseDate(byte[] bytes, int start, int end) {
        for (int index = start; index < end; index++) {
            char expected = TIMESTAMP_PATTERN.charAt(index - start);
            if (expected == '0' ? !isDigit(bytes[index]) : bytes[index] != expected) {
                return NO_VALUE;
            }
        }
        try {
            return LocalDate.of(
                            100 * parseTwoDigits(bytes, start) + parseTwoDigits(bytes, start + 2),
                            parseTwoDigits(bytes, start + 5),
                            parseTwoDigits(bytes, start + 8))
                    .toEpochDay();
        } catch (DateTimeException _) {
            return NO_VALUE;
        }
    }

    private static long parseTimestamp(byte[] bytes, int start, int fieldEnd) {
        boolean hasUtcOffset = fieldEnd - start > 3
                && bytes[fieldEnd - 3] == '+'
                && bytes[fieldEnd - 2] == '0'
                && bytes[fieldEnd - 1] == '0';
        int end = hasUtcOffset ? fieldEnd - 3 : fieldEnd;
        if (end - start < SECONDS_OFFSET + 2 || end - start > TIMESTAMP_PATTERN.length() || bytes[end - 1] == '.') {
            return NO_VALUE;
        }
        long day = parseDate(bytes, start, end);
        int hour = parseTwoDigits(bytes, start + 11);
        int minute = parseTwoDigits(bytes, start + 14);
        if (day == NO_VALUE || hour > 23 || minute > 59 || parseTwoDigits(bytes, start + SECONDS_OFFSET) > 59) {
            return NO_VALUE;
        }
        return TimeUnit.MINUTES.toMicros((day * 24 + hour) * 60 + minute)
                + parseNumber(bytes, start + SECONDS_OFFSET, end, 8, 6);
    }

    private static int parseTwoDigits(byte[] bytes, int start) {
        return 10 * (bytes[start] - '0') + bytes[start + 1] - '0';
    }

    private static boolean isDigit(byte character) {
        return character >= '0' && character <= '9';
    }
}
