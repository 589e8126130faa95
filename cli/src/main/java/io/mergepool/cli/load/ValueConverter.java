package io.mergepool.cli.load;

import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import io.mergepool.cli.load.JsonSource.NumberLiteral;
import io.mergepool.query.value.SqlValues;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.Temporal;
import java.util.Locale;
import java.util.Set;
import java.util.UUID;
import org.apache.arrow.vector.types.Types.MinorType;
import org.jspecify.annotations.Nullable;

/** Converts a file's value to the Java type of its column. Refuses a conversion that would change the value. */
record ValueConverter(NumberParser numbers, DateTimeParser dateTimes, EpochParser epochTimes) {
    private static final Set<String> NULL_TEXTS =
            Set.of("NULL", "null", "Null", "\\N", "NA", "N/A", "n/a", "#N/A", "None", "<NA>", "NaT");
    private static final CharMatcher EXPONENT_MARK = CharMatcher.anyOf("eE");
    private static final int MAX_NULL_TEXT_LENGTH = 4;
    private static final int MAX_NUMBER_LENGTH = 1_100;
    private static final int MAX_SAFE_LONG_LENGTH = 18;

    /** Every decimal number of this many digits is the shortest form of a double. */
    private static final int MAX_EXACT_DOUBLE_DIGIT_COUNT = 15;

    private static final int MAX_EXACT_FLOAT_DIGIT_COUNT = 6;

    /** A spreadsheet's default format rounds numbers from this magnitude on. */
    private static final BigDecimal MIN_ROUNDED_TEXT_INTEGER = new BigDecimal("1e11");

    /** JSON writers also use an exponent for smaller doubles, but keep all their digits. */
    private static final BigDecimal MIN_ROUNDED_JSON_INTEGER = BigDecimal.valueOf(1L << 53);

    private static final int NANOS_PER_MICROSECOND = 1_000;

    @Nullable
    Object convertValue(Object value, MinorType type) {
        if (type == MinorType.VARCHAR) {
            return convertToText(value);
        }
        Object trimmedValue = value;
        if (value instanceof String text) {
            String trimmedText = CharMatcher.whitespace().trimFrom(text);
            if (trimmedText.isEmpty()
                    || (trimmedText.length() <= MAX_NULL_TEXT_LENGTH && NULL_TEXTS.contains(trimmedText))) {
                return null;
            }
            trimmedValue = trimmedText;
        }
        // pandas and NumPy write a missing value of any type as NaN.
        if (type != MinorType.FLOAT8 && isNaN(trimmedValue)) {
            return null;
        }
        return switch (type) {
            case BIT -> convertToBoolean(trimmedValue);
            case INT, BIGINT -> convertToLong(trimmedValue);
            case FLOAT8 -> convertToDouble(trimmedValue);
            case DECIMAL ->
                trimmedValue instanceof BigDecimal ? trimmedValue : parseDecimal(getNumberText(trimmedValue, false));
            case DATEDAY -> trimmedValue instanceof LocalDate ? trimmedValue : convertToDate(trimmedValue);
            case TIMESTAMPMICRO -> convertToInstant(trimmedValue);
            default -> throw new IllegalArgumentException("Unsupported column type: " + type);
        };
    }

    private static boolean isNaN(Object value) {
        return switch (value) {
            case String text -> text.equalsIgnoreCase("NaN");
            case NumberLiteral literal -> isNaN(literal.text());
            case Double number -> number.isNaN();
            case Float number -> number.isNaN();
            default -> false;
        };
    }

    /** pandas writes the double 1234567.89 to JSON as 1234567.8899999999. Returns the shortest digits of such a number. */
    static BigDecimal removeBinaryError(BigDecimal number) {
        BigDecimal shortestNumber = BigDecimal.valueOf(number.doubleValue()).stripTrailingZeros();
        return shortestNumber.precision() <= MAX_EXACT_DOUBLE_DIGIT_COUNT
                        && number.scale() <= MAX_NUMBER_LENGTH
                        && new BigDecimal(number.doubleValue())
                                .setScale(number.scale(), RoundingMode.HALF_EVEN)
                                .equals(number)
                ? shortestNumber
                : number;
    }

    /**
     * Returns the exact value of the finite {@code number} if it fits {@code scale}, and otherwise its shortest digits.
     * A fraction of so few digits that a float always preserves them, such as 0.1, keeps these at any scale.
     */
    static BigDecimal convertFloatToDecimal(float number, int scale) {
        BigDecimal exactNumber = new BigDecimal(number);
        BigDecimal shortestNumber = new BigDecimal(Float.toString(number)).stripTrailingZeros();
        boolean isShortFraction = exactNumber.scale() > 0 && shortestNumber.precision() <= MAX_EXACT_FLOAT_DIGIT_COUNT;
        return exactNumber.scale() > scale || isShortFraction ? shortestNumber : exactNumber;
    }

    private static String convertToText(Object value) {
        try {
            String text = switch (value) {
                case byte[] bytes ->
                    StandardCharsets.UTF_8
                            .newDecoder()
                            .decode(ByteBuffer.wrap(bytes))
                            .toString();
                case BigDecimal decimal -> decimal.toPlainString();
                case String _, NumberLiteral _, Number _, Boolean _, Temporal _, UUID _ -> value.toString();
                default ->
                    throw createError(
                            value, "has a type without a text form; cast the column to text when writing the file");
            };
            int unused = Utf8.encodedLength(text);
            return text;
        } catch (CharacterCodingException _) {
            throw new InvalidInputException("the binary value is not UTF-8 text");
        } catch (IllegalArgumentException _) {
            throw createError(value, "is not valid text; pass the file's --encoding, such as windows-1252");
        }
    }

    private static boolean convertToBoolean(Object value) {
        return switch (value.toString().toLowerCase(Locale.ROOT)) {
            case "true", "t", "yes", "y", "1" -> true;
            case "false", "f", "no", "n", "0" -> false;
            default -> throw createError(value, "is not true, false, yes, no, 1 or 0");
        };
    }

    private long convertToLong(Object value) {
        if (value instanceof Long || value instanceof Integer) {
            return ((Number) value).longValue();
        }
        String text = getNumberText(value, true);
        if (text.length() <= MAX_SAFE_LONG_LENGTH && isDigitsOnly(text)) {
            return Long.parseLong(text);
        }
        BigDecimal decimal = parseDecimal(text);
        // A spreadsheet saves 123456789012 as 1.23457E+11.
        if (value instanceof String && decimal.scale() < 0) {
            throw createExponentError(value);
        }
        checkIntegerExponent(value, decimal);
        try {
            return decimal.longValueExact();
        } catch (ArithmeticException _) {
            throw createError(value, "is not a whole number within the column's range");
        }
    }

    /** Refuses a large {@code number} if an exponent replaces its last digits in the file's {@code value}. */
    static void checkIntegerExponent(Object value, BigDecimal number) {
        if (number.scale() < 0
                && ((value instanceof String && number.abs().compareTo(MIN_ROUNDED_TEXT_INTEGER) >= 0)
                        || (value instanceof NumberLiteral && number.abs().compareTo(MIN_ROUNDED_JSON_INTEGER) >= 0))) {
            throw createExponentError(value);
        }
    }

    private static InvalidInputException createExponentError(Object value) {
        return createError(value, "may have lost digits to its exponent; save the column as plain digits");
    }

    /** Returns a BigDecimal for a number that may be a large integer, so that JavaValues refuses to round it. */
    private Number convertToDouble(Object value) {
        if (value instanceof Number number) {
            return number;
        }
        String text = value.toString();
        if (!Character.isDigit(text.charAt(text.length() - 1))) {
            switch (text.toLowerCase(Locale.ROOT)) {
                case "nan" -> {
                    return Double.NaN;
                }
                case "inf", "+inf", "infinity", "+infinity" -> {
                    return Double.POSITIVE_INFINITY;
                }
                case "-inf", "-infinity" -> {
                    return Double.NEGATIVE_INFINITY;
                }
                default -> {}
            }
        }
        String numberText = getNumberText(value, false);
        double number = Double.parseDouble(numberText);
        if (Double.isInfinite(number)
                || (number == 0 && parseDecimal(numberText).signum() != 0)) {
            throw createError(value, "is outside the range of DOUBLE");
        }
        // An exponent marks a floating-point number, whose digits only identify the nearest double.
        boolean mayBeRoundedInteger = Math.ulp(number) > 1 && EXPONENT_MARK.matchesNoneOf(numberText);
        return mayBeRoundedInteger ? parseDecimal(numberText) : (Number) number;
    }

    private String getNumberText(Object value, boolean isInteger) {
        return switch (value) {
            case String text when text.length() <= MAX_NUMBER_LENGTH -> numbers.normalizeNumber(text, isInteger);
            case NumberLiteral literal -> literal.text();
            // The shortest text of such a whole number has zeros in place of its last digits.
            case Float number
            when Float.isFinite(number) && Math.ulp(number) > 1 -> new BigDecimal(number).toPlainString();
            case Double number
            when Double.isFinite(number) -> SqlValues.toDecimal(number).toString();
            case Number number -> number.toString();
            default -> throw createError(value, "is not a number");
        };
    }

    private static BigDecimal parseDecimal(String text) {
        try {
            return new BigDecimal(text);
        } catch (NumberFormatException _) {
            throw createError(text, "is not a finite number");
        }
    }

    private static boolean isDigitsOnly(String text) {
        for (int index = text.startsWith("-") ? 1 : 0; index < text.length(); index++) {
            if (text.charAt(index) < '0' || text.charAt(index) > '9') {
                return false;
            }
        }
        return true;
    }

    private LocalDate convertToDate(Object value) {
        OffsetDateTime dateTime = convertToDateTime(value);
        if (!dateTime.toLocalTime().equals(LocalTime.MIDNIGHT)) {
            throw createError(
                    value,
                    value instanceof NumberLiteral
                            ? "is not a date; expected text such as 2026-11-25, or a midnight in --epoch-unit since 1970"
                            : "has a time of day, which a DATE column cannot hold");
        }
        return dateTime.toLocalDate();
    }

    private Instant convertToInstant(Object value) {
        Instant instant =
                value instanceof Instant time ? time : convertToDateTime(value).toInstant();
        if (instant.getNano() % NANOS_PER_MICROSECOND != 0) {
            throw createError(value, "has digits beyond microseconds, which a TIMESTAMP column cannot hold");
        }
        return instant;
    }

    private OffsetDateTime convertToDateTime(Object value) {
        return switch (value) {
            case String text -> dateTimes.parseDateTime(text);
            case NumberLiteral literal ->
                epochTimes.parseInstant(literal.text()).atOffset(ZoneOffset.UTC);
            case Instant instant -> instant.atOffset(ZoneOffset.UTC);
            case LocalDateTime dateTime -> dateTime.atOffset(ZoneOffset.UTC);
            case LocalDate date -> date.atStartOfDay().atOffset(ZoneOffset.UTC);
            default -> throw createError(value, "is not a date; expected text such as 2026-11-25");
        };
    }

    private static InvalidInputException createError(Object value, String problem) {
        return new InvalidInputException(InvalidInputException.quoteValue(value) + " " + problem);
    }
}
