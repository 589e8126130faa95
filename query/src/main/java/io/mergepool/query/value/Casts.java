package io.mergepool.query.value;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import com.google.common.base.CharMatcher;
import io.mergepool.common.ErrorReason;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.ColumnType;
import io.mergepool.format.vector.Values;
import io.mergepool.protocol.TypeKind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.format.SignStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.time.temporal.Temporal;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.Locale;
import java.util.Objects;

/** Conversions between SQL types. A value outside the target's range is an INVALID_ARGUMENT error. */
public final class Casts {
    private static final DateTimeFormatter TIMESTAMP_PARSER = new DateTimeFormatterBuilder()
            .appendValue(ChronoField.YEAR, 4, 6, SignStyle.EXCEEDS_PAD)
            .appendPattern("-M-d")
            .optionalStart()
            .appendPattern("['T'][ ]")
            .appendPattern("H:mm[:ss")
            .appendFraction(ChronoField.NANO_OF_SECOND, 0, 9, true)
            .optionalEnd()
            .optionalStart()
            .appendLiteral(' ')
            .optionalEnd()
            .optionalStart()
            .parseLenient()
            .appendOffset("+HH", "Z")
            .optionalEnd()
            .optionalStart()
            .parseStrict()
            .parseCaseInsensitive()
            .appendZoneRegionId()
            .toFormatter(Locale.ROOT)
            .withResolverStyle(ResolverStyle.STRICT);

    private static final DateTimeFormatter TIMESTAMP_FORMATTER = new DateTimeFormatterBuilder()
            .appendPattern("uuuu-MM-dd HH:mm:ss")
            .appendFraction(ChronoField.MICRO_OF_SECOND, 0, 6, true)
            .toFormatter(Locale.ROOT)
            .withZone(ZoneOffset.UTC);

    private static final double MAX_EXACT_DOUBLE_INTEGER = 0x1p53;

    private static final Instant START_OF_YEAR_10000 = Instant.parse("+10000-01-01T00:00:00Z");

    private Casts() {}

    /**
     * Converts as CAST does. Numbers round half away from zero, except that a DOUBLE rounds half to even when it becomes
     * an INT or BIGINT. A timestamp is truncated to its date.
     */
    public static Object castValue(Object value, ColumnType type) {
        return switch (type.kind()) {
            case BOOLEAN -> castToBoolean(value);
            case INT, BIGINT -> castToInteger(value, type);
            case DOUBLE -> castToDouble(value);
            case DECIMAL -> castToDecimal(value, type);
            case VARCHAR -> formatValue(value);
            case DATE -> castToDate(value);
            case TIMESTAMP -> Values.fromLong(type, Values.toLong(type, castToTimestamp(value, type)));
            default -> throw createCastError(value, type);
        };
    }

    /** Like {@link #castValue}, but refuses to round or truncate, except a decimal fraction to DOUBLE. */
    public static Object castExactly(Object value, ColumnType type) {
        Object source = value instanceof String text ? parseForType(text, type) : value;
        Object result = castValue(source, type);
        boolean isComparable = (source instanceof Number && result instanceof Number)
                || (source instanceof Temporal && result instanceof Temporal);
        boolean isRoundedInteger = result instanceof Double number && isRoundedInteger(source, number);
        if (isRoundedInteger || (isComparable && SqlValues.compareValues(source, result) != 0)) {
            throw createCastError(value, type);
        }
        return result;
    }

    /** Text with an exponent is in floating-point notation, which stands for the nearest DOUBLE. */
    private static boolean isRoundedInteger(Object source, double result) {
        if (source instanceof Double
                || Math.abs(result) < MAX_EXACT_DOUBLE_INTEGER
                || !Double.isFinite(result)
                || (source instanceof String text && CharMatcher.anyOf("eE").matchesAnyOf(text))) {
            return false;
        }
        BigDecimal exact = parseExactNumber(source, ColumnType.DOUBLE);
        return exact.stripTrailingZeros().scale() <= 0 && new BigDecimal(result).compareTo(exact) != 0;
    }

    public static boolean isExactNumeric(ColumnType type) {
        return type.kind() == TypeKind.INT || type.kind() == TypeKind.BIGINT || type.kind() == TypeKind.DECIMAL;
    }

    public static boolean isNumeric(ColumnType type) {
        return isExactNumeric(type) || type.kind() == TypeKind.DOUBLE;
    }

    public static boolean isTemporal(ColumnType type) {
        return type.kind() == TypeKind.DATE || type.kind() == TypeKind.TIMESTAMP;
    }

    /** Returns the largest value of the exact numeric {@code type}. */
    public static BigDecimal getMaximum(ColumnType type) {
        return switch (type.kind()) {
            case INT -> BigDecimal.valueOf(Integer.MAX_VALUE);
            case BIGINT -> BigDecimal.valueOf(Long.MAX_VALUE);
            default -> new BigDecimal(BigInteger.TEN.pow(type.precision()).subtract(BigInteger.ONE), type.scale());
        };
    }

    public static BigDecimal getMinimum(ColumnType type) {
        BigDecimal negatedMaximum = getMaximum(type).negate();
        return type.kind() == TypeKind.DECIMAL ? negatedMaximum : negatedMaximum.subtract(BigDecimal.ONE);
    }

    /** Returns the most digits that a value of the exact numeric {@code type} has before its decimal point. */
    public static int countIntegerDigits(ColumnType type) {
        return switch (type.kind()) {
            case INT -> 10;
            case BIGINT -> 19;
            default -> type.precision() - type.scale();
        };
    }

    /** Returns whether both types are exact numeric and {@code target} holds every value of {@code source}. */
    public static boolean isWidening(ColumnType source, ColumnType target) {
        if (!isExactNumeric(source) || !isExactNumeric(target) || target.scale() < source.scale()) {
            return false;
        }
        int spareDigitCount = countIntegerDigits(target) - countIntegerDigits(source);
        return spareDigitCount > 0
                || (spareDigitCount == 0 && target.kind() == TypeKind.DECIMAL)
                || source.equals(target);
    }

    /** Returns true only if every value of {@code source} can be cast to {@code target}. */
    public static boolean isTotal(ColumnType source, ColumnType target) {
        return switch (target.kind()) {
            case VARCHAR -> true;
            case DOUBLE, BOOLEAN -> isNumeric(source);
            case DATE -> isTemporal(source);
            default -> isWidening(source, target);
        };
    }

    private static Object parseForType(String text, ColumnType type) {
        if (isExactNumeric(type)) {
            return SqlValues.parseDecimal(text.strip());
        }
        return isTemporal(type) ? parseTimestamp(text, type) : text;
    }

    public static String formatValue(Object value) {
        return switch (value) {
            case BigDecimal decimal -> decimal.toPlainString();
            case Double number when Double.isFinite(number) && number != 0 -> formatDouble(number);
            case Instant instant -> TIMESTAMP_FORMATTER.format(instant);
            default -> value.toString();
        };
    }

    /** Writes the shortest digits that identify {@code number}, with an exponent if that is below -4 or above 14. */
    private static String formatDouble(double number) {
        BigDecimal decimal = BigDecimal.valueOf(number).stripTrailingZeros();
        int exponent = decimal.precision() - decimal.scale() - 1;
        if (exponent < -4 || exponent > 14) {
            return String.format(
                    Locale.ROOT,
                    "%se%+03d",
                    decimal.scaleByPowerOfTen(-exponent).toPlainString(),
                    exponent);
        }
        return decimal.toPlainString() + (decimal.scale() > 0 ? "" : ".0");
    }

    private static boolean castToBoolean(Object value) {
        return switch (value) {
            case Boolean flag -> flag;
            case Number number -> SqlValues.compareValues(number, 0L) != 0;
            default ->
                switch (value.toString().strip().toLowerCase(Locale.ROOT)) {
                    case "true", "t", "yes", "y", "on", "1" -> true;
                    case "false", "f", "no", "n", "off", "0" -> false;
                    default -> throw createCastError(value, ColumnType.BOOLEAN);
                };
        };
    }

    private static Object castToInteger(Object value, ColumnType type) {
        if (value instanceof Long number && (type.kind() == TypeKind.BIGINT || number == number.intValue())) {
            return value;
        }
        RoundingMode mode = value instanceof Double ? RoundingMode.HALF_EVEN : RoundingMode.HALF_UP;
        BigInteger rounded = parseExactNumber(value, type).setScale(0, mode).unscaledValue();
        if (rounded.bitLength() >= (type.kind() == TypeKind.INT ? Integer.SIZE : Long.SIZE)) {
            throw createCastError(value, type);
        }
        return rounded.longValue();
    }

    private static BigDecimal castToDecimal(Object value, ColumnType type) {
        BigDecimal rounded = parseExactNumber(value, type).setScale(type.scale(), RoundingMode.HALF_UP);
        if (rounded.precision() > type.precision()) {
            throw createCastError(value, type);
        }
        return rounded;
    }

    /** Returns the number that a cast of {@code value} to {@code type} starts from. */
    public static BigDecimal parseExactNumber(Object value, ColumnType type) {
        return switch (value) {
            case Boolean flag -> flag ? BigDecimal.ONE : BigDecimal.ZERO;
            case String text -> SqlValues.parseDecimal(text.strip());
            case Number number -> SqlValues.toDecimal(number);
            default -> throw createCastError(value, type);
        };
    }

    private static double castToDouble(Object value) {
        if (value instanceof Number number) {
            double result = number.doubleValue();
            if (Double.isInfinite(result) && number instanceof BigDecimal) {
                // toString keeps the exponent, which formatValue would expand to digits.
                throw createCastError(number.toString(), ColumnType.DOUBLE);
            }
            return result;
        }
        return switch (value.toString().strip().toLowerCase(Locale.ROOT)) {
            case "nan" -> Double.NaN;
            case "inf", "+inf", "infinity", "+infinity" -> Double.POSITIVE_INFINITY;
            case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
            default -> {
                double number = parseExactNumber(value, ColumnType.DOUBLE).doubleValue();
                if (Double.isInfinite(number)) {
                    throw createCastError(value, ColumnType.DOUBLE);
                }
                yield number;
            }
        };
    }

    private static Instant castToTimestamp(Object value, ColumnType type) {
        if (value instanceof Temporal) {
            return SqlValues.toInstant(value).truncatedTo(ChronoUnit.MICROS);
        }
        Instant time = parseTimestamp(value, type);
        // PostgreSQL rounds the fraction of a second as a double, half to even.
        Instant rounded = time.truncatedTo(ChronoUnit.SECONDS)
                .plus((long) Math.rint(time.getNano() / 1e9 * 1e6), ChronoUnit.MICROS);
        // The last time of year 9999 is a common end marker, and many clients cannot read year 10000.
        return rounded.equals(START_OF_YEAR_10000) ? time.truncatedTo(ChronoUnit.MICROS) : rounded;
    }

    /** Keeps nanoseconds. */
    private static Instant parseTimestamp(Object value, ColumnType type) {
        TemporalAccessor fields = parseTimestampFields(value, type);
        LocalTime time = Objects.requireNonNullElse(fields.query(TemporalQueries.localTime()), LocalTime.MIDNIGHT);
        ZoneOffset offset = fields.query(TemporalQueries.offset());
        ZoneId zone = offset != null
                ? offset
                : Objects.requireNonNullElse(fields.query(TemporalQueries.zoneId()), ZoneOffset.UTC);
        // An abbreviation such as CET has no summer time, unlike the zone of that name.
        if (!zone.getRules().isFixedOffset() && !zone.getId().contains("/")) {
            throw createCastError(value, type);
        }
        return toInstant(LocalDate.from(fields).atTime(time), zone);
    }

    /** A time that {@code zone} skips has the offset before the transition, and a repeated one the offset after it. */
    public static Instant toInstant(LocalDateTime time, ZoneId zone) {
        return time.atZone(zone).withLaterOffsetAtOverlap().toInstant();
    }

    private static LocalDate castToDate(Object value) {
        return switch (value) {
            case LocalDate date -> date;
            case Instant instant -> LocalDate.ofInstant(instant, ZoneOffset.UTC);
            default -> LocalDate.from(parseTimestampFields(value, ColumnType.DATE));
        };
    }

    private static TemporalAccessor parseTimestampFields(Object value, ColumnType type) {
        try {
            return TIMESTAMP_PARSER.parse(value.toString().strip());
        } catch (DateTimeException error) {
            throw createInvalidArgument(
                    ErrorReason.INVALID_TEXT,
                    "%s is not a valid %s; expected YYYY-MM-DD[ hh:mm:ss[.ffffff]]"
                            .formatted(SqlErrors.quoteValue(value), type));
        }
    }

    private static MergepoolException createCastError(Object value, ColumnType type) {
        return createInvalidArgument(
                ErrorReason.VALUE_OUT_OF_RANGE,
                "Type %s cannot hold the value %s".formatted(type, SqlErrors.quoteValue(formatValue(value))));
    }
}
