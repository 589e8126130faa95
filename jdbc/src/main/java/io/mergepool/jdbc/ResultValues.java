package io.mergepool.jdbc;

import java.io.Reader;
import java.io.StringReader;
import java.lang.invoke.MethodType;
import java.lang.reflect.Array;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.sql.Date;
import java.sql.SQLDataException;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.Map;
import java.util.TimeZone;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Converts values to the Java type that a caller asks for. Only a conversion to float or double may round. */
final class ResultValues {
    private static final Map<Class<?>, Function<Object, Object>> CONVERSIONS = Map.ofEntries(
            Map.entry(String.class, ResultValues::formatValue),
            Map.entry(Reader.class, value -> new StringReader(formatValue(value))),
            Map.entry(Boolean.class, ResultValues::toBoolean),
            Map.entry(Byte.class, value -> toDecimal(value).byteValueExact()),
            Map.entry(Short.class, value -> toDecimal(value).shortValueExact()),
            Map.entry(Integer.class, value -> toDecimal(value).intValueExact()),
            Map.entry(Long.class, value -> toDecimal(value).longValueExact()),
            Map.entry(BigInteger.class, value -> toDecimal(value).toBigIntegerExact()),
            Map.entry(BigDecimal.class, ResultValues::toDecimal),
            Map.entry(Double.class, ResultValues::toDouble),
            Map.entry(Float.class, value -> toFloat(toDouble(value))),
            Map.entry(LocalDate.class, ResultValues::toLocalDate),
            Map.entry(LocalDateTime.class, ResultValues::toDateTime),
            Map.entry(Instant.class, value -> toDateTime(value).toInstant(ZoneOffset.UTC)),
            Map.entry(OffsetDateTime.class, value -> toDateTime(value).atOffset(ZoneOffset.UTC)),
            Map.entry(ZonedDateTime.class, value -> toDateTime(value).atZone(ZoneOffset.UTC)));

    private static final ClassValue<Class<?>> WRAPPER_TYPES = new ClassValue<>() {
        @Override
        protected Class<?> computeValue(Class<?> type) {
            return MethodType.methodType(type).wrap().returnType();
        }
    };

    private ResultValues() {}

    /**
     * @param value null, or a Boolean, Number, String, LocalDate or LocalDateTime
     * @param zone the zone in which a java.sql.Date or Timestamp shows the value
     */
    static @Nullable Object convertValue(@Nullable Object value, Class<?> type, TimeZone zone) throws SQLException {
        if (value == null) {
            return type.isPrimitive() ? Array.get(Array.newInstance(type, 1), 0) : null;
        }
        try {
            if (type == Timestamp.class || (type == Object.class && value instanceof LocalDateTime)) {
                return toTimestamp(toDateTime(value), zone);
            }
            if (type == Date.class || (type == Object.class && value instanceof LocalDate)) {
                return toDate(toLocalDate(value), zone);
            }
            Class<?> wrapperType = WRAPPER_TYPES.get(type);
            if (wrapperType.isInstance(value)) {
                return value;
            }
            Function<Object, Object> conversion = CONVERSIONS.get(wrapperType);
            if (conversion == null) {
                throw SqlExceptions.createUnsupported("values of type " + type.getTypeName());
            }
            return conversion.apply(value);
        } catch (ArithmeticException | IllegalArgumentException | DateTimeException error) {
            throw new SQLDataException(
                    "Type %s cannot hold the value %s: %s".formatted(type.getTypeName(), value, error.getMessage()),
                    "22000",
                    error);
        }
    }

    private static String formatValue(Object value) {
        return switch (value) {
            case BigDecimal decimal -> decimal.toPlainString();
            case LocalDateTime time ->
                DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time).replace('T', ' ');
            default -> value.toString();
        };
    }

    private static boolean toBoolean(Object value) {
        Object normalized = value instanceof Number ? toDecimal(value).stripTrailingZeros() : value;
        return switch (normalized.toString().strip().toLowerCase(Locale.ROOT)) {
            case "true", "1" -> true;
            case "false", "0" -> false;
            default -> throw new IllegalArgumentException("expected true, false, 1 or 0");
        };
    }

    private static BigDecimal toDecimal(Object value) {
        return switch (value) {
            case BigDecimal decimal -> decimal;
            case Integer number -> BigDecimal.valueOf(number);
            case Long number -> BigDecimal.valueOf(number);
            // The shortest decimal form of a double above 2^53 is another integer than the double.
            case Double number when Math.ulp(number) > 1 -> new BigDecimal(number);
            case Float number when Math.ulp(number) > 1 -> new BigDecimal(number);
            case Boolean isTrue -> isTrue ? BigDecimal.ONE : BigDecimal.ZERO;
            default -> new BigDecimal(value.toString().strip());
        };
    }

    private static double toDouble(Object value) {
        double result = (value instanceof Number number ? number : toDecimal(value)).doubleValue();
        if (Double.isInfinite(result) && !(value instanceof Double || value instanceof Float)) {
            throw new ArithmeticException("Overflow");
        }
        return result;
    }

    private static float toFloat(double value) {
        if (Double.isFinite(value) && Float.isInfinite((float) value)) {
            throw new ArithmeticException("Overflow");
        }
        return (float) value;
    }

    private static LocalDate toLocalDate(Object value) {
        LocalDateTime time = toDateTime(value);
        if (!time.toLocalTime().equals(LocalTime.MIDNIGHT)) {
            throw new DateTimeException("it has a time of day");
        }
        return time.toLocalDate();
    }

    private static LocalDateTime toDateTime(Object value) {
        return switch (value) {
            case LocalDateTime time -> time;
            case LocalDate date -> date.atStartOfDay();
            default -> {
                String text = value.toString().strip().replace(' ', 'T');
                yield text.contains("T")
                        ? LocalDateTime.parse(text)
                        : LocalDate.parse(text).atStartOfDay();
            }
        };
    }

    private static Timestamp toTimestamp(LocalDateTime time, TimeZone zone) {
        Timestamp timestamp = LegacyTimes.toTimestamp(time, zone);
        checkExists(LegacyTimes.toLocalDateTime(timestamp, zone).equals(time), zone);
        return timestamp;
    }

    @SuppressWarnings("JavaUtilDate")
    private static Date toDate(LocalDate date, TimeZone zone) {
        Timestamp start = LegacyTimes.toTimestamp(date.atStartOfDay(), zone);
        checkExists(LegacyTimes.toLocalDateTime(start, zone).toLocalDate().equals(date), zone);
        return new Date(start.getTime());
    }

    private static void checkExists(boolean exists, TimeZone zone) {
        if (!exists) {
            throw new DateTimeException(
                    "the calendar of time zone %s skips it; read it with getObject as a java.time type"
                            .formatted(zone.getID()));
        }
    }
}
