package io.mergepool.jdbc;

import static io.mergepool.jdbc.SqlExceptions.createUnsupported;

import java.io.IOException;
import java.io.Reader;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.sql.JDBCType;
import java.sql.SQLDataException;
import java.sql.SQLException;
import java.sql.Time;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoField;
import java.util.Calendar;
import java.util.TimeZone;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Encodes parameters as text with a type tag, as docs/clients.md specifies. The Arrow driver would otherwise narrow
 * each value to the type that the server declared before it saw the value.
 */
final class TaggedValues {
    static final String ENCODING_HEADER = "mergepool-parameter-encoding";
    static final String ENCODING_NAME = "tagged-text";

    private TaggedValues() {}

    /** Returns the value that a call of the PreparedStatement method {@code methodName} binds. */
    static String encodeSetterCall(String methodName, Object[] arguments) throws SQLException, IOException {
        Object option = arguments.length > 2 ? arguments[2] : null;
        TimeZone zone = LegacyTimes.getTimeZone(option);
        Object value = methodName.equals("setNull") ? null : normalizeValue(arguments[1], zone);
        if (value != null && option != null && methodName.equals("setObject")) {
            JDBCType type = option instanceof Integer code ? JDBCType.valueOf(code) : (JDBCType) option;
            value = ResultValues.convertValue(value, getJavaType(type, value), zone);
            if (arguments.length > 3 && value instanceof BigDecimal decimal) {
                value = decimal.setScale((Integer) arguments[3], RoundingMode.HALF_UP);
            }
        } else if (value instanceof String text && option instanceof Number length) {
            value = text.substring(0, Math.toIntExact(length.longValue()));
        }
        return encodeValue(value);
    }

    /** Returns {@code value} as one of the types that {@link ResultValues#convertValue} takes. */
    private static @Nullable Object normalizeValue(@Nullable Object value, TimeZone zone)
            throws SQLException, IOException {
        return switch (value) {
            case null -> null;
            case Time time -> throw createUnsupported("TIME values");
            case java.sql.Date date -> LegacyTimes.toLocalDateTime(date, zone).toLocalDate();
            case java.util.Date time -> LegacyTimes.toLocalDateTime(time, zone);
            case Calendar calendar -> LegacyTimes.toLocalDateTime(calendar.getTime(), calendar.getTimeZone());
            case Instant instant -> LocalDateTime.ofInstant(instant, ZoneOffset.UTC);
            case OffsetDateTime time -> normalizeValue(time.toInstant(), zone);
            case ZonedDateTime time -> normalizeValue(time.toInstant(), zone);
            case Reader reader -> {
                StringWriter text = new StringWriter();
                reader.transferTo(text);
                yield text.toString();
            }
            default -> {
                if (value instanceof CharSequence || value instanceof Character || value instanceof UUID) {
                    yield value.toString();
                }
                if (value instanceof Boolean
                        || value instanceof Number
                        || value instanceof LocalDate
                        || value instanceof LocalDateTime) {
                    yield value;
                }
                throw createUnsupported("values of type " + value.getClass().getTypeName());
            }
        };
    }

    private static Class<?> getJavaType(JDBCType type, Object value) throws SQLException {
        return switch (type) {
            case BIT, BOOLEAN -> Boolean.class;
            case TINYINT, SMALLINT, INTEGER, BIGINT -> Long.class;
            case REAL, FLOAT -> value instanceof Float ? Float.class : Double.class;
            case DOUBLE -> Double.class;
            case NUMERIC, DECIMAL -> BigDecimal.class;
            case CHAR, VARCHAR, LONGVARCHAR, NCHAR, NVARCHAR, LONGNVARCHAR -> String.class;
            case DATE -> LocalDate.class;
            case TIMESTAMP, TIMESTAMP_WITH_TIMEZONE -> LocalDateTime.class;
            case OTHER, JAVA_OBJECT -> value.getClass();
            default -> throw createUnsupported(type + " values");
        };
    }

    private static String encodeValue(@Nullable Object value) throws SQLException {
        return switch (value) {
            case null -> "N";
            case Boolean isTrue -> isTrue ? "B1" : "B0";
            case Long number -> "I" + number;
            case Integer number -> "I" + number;
            case Short number -> "I" + number;
            case Byte number -> "I" + number;
            case Double number -> "F" + number;
            // A node of release 0.2.0 ignores the suffix, as Double.parseDouble does.
            case Float number -> "F" + number.doubleValue() + (Float.isFinite(number) ? "f" : "");
            case BigDecimal number -> "D" + number;
            case BigInteger number -> "D" + number;
            case LocalDate date -> "d" + date.toEpochDay();
            case LocalDateTime time ->
                "t"
                        + Math.addExact(
                                Math.multiplyExact(time.toEpochSecond(ZoneOffset.UTC), 1_000_000L),
                                time.getLong(ChronoField.MICRO_OF_SECOND));
            case String text -> "S" + requireUnicode(text);
            default ->
                throw createUnsupported("values of type " + value.getClass().getTypeName());
        };
    }

    /** UTF-8 encoders replace an unpaired surrogate with a question mark. */
    static String requireUnicode(String text) throws SQLException {
        if (text.codePoints().anyMatch(codePoint -> Character.getType(codePoint) == Character.SURROGATE)) {
            throw new SQLDataException("The text contains an unpaired surrogate", "22021");
        }
        return text;
    }
}
