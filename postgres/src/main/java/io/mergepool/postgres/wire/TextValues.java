package io.mergepool.postgres.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import io.mergepool.format.ColumnType;
import io.mergepool.query.value.Casts;
import io.mergepool.query.value.SqlValues;
import io.mergepool.sql.bind.PostgresType;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Locale;
import java.util.regex.Pattern;

/** The text format of {@link SqlValues}. */
public final class TextValues {
    private static final Pattern ZONE_OFFSET =
            Pattern.compile("(?<=:\\d\\d(\\.\\d{1,9})?) ?(Z|[+-]\\d\\d(:?\\d\\d){0,2})$");

    private TextValues() {}

    public static void checkEncoding(byte[] bytes, int start, int end) {
        if (!Utf8.isWellFormed(bytes, start, end - start)) {
            throw SqlState.CHARACTER_NOT_IN_REPERTOIRE.createError("The text is not valid UTF-8");
        }
    }

    public static String decodeText(byte[] bytes, int start, int end) {
        checkEncoding(bytes, start, end);
        return new String(bytes, start, end - start, UTF_8);
    }

    /** Returns {@code text} itself for a type without a counterpart, so that the planner reads it by its context. */
    public static Object parseValue(PostgresType type, String text) {
        return switch (type) {
            case BOOL -> Casts.castValue(text, ColumnType.BOOLEAN);
            case INT2, INT4, INT8, OID -> Casts.castExactly(text, ColumnType.BIGINT);
            case FLOAT4, FLOAT8 -> Casts.castValue(text, ColumnType.DOUBLE);
            case NUMERIC -> SqlValues.parseDecimal(text.strip());
            case DATE -> Casts.castValue(text, ColumnType.DATE);
            // PostgreSQL ignores the offset of a timestamp without time zone.
            case TIMESTAMP -> Casts.castValue(ZONE_OFFSET.matcher(text).replaceFirst(""), ColumnType.TIMESTAMP);
            case TIMESTAMPTZ -> Casts.castValue(text, ColumnType.TIMESTAMP);
            default -> text;
        };
    }

    public static String formatValue(Object value) {
        return switch (value) {
            case Boolean flag -> flag ? "t" : "f";
            case Double number -> {
                String text = Casts.formatValue(number);
                yield text.endsWith(".0") ? text.substring(0, text.length() - 2) : text;
            }
            case LocalDate date -> convertYear(date.toString());
            case Instant instant -> convertYear(Casts.formatValue(instant) + "+00");
            default -> Casts.formatValue(value);
        };
    }

    /** Replaces the signed year of ISO 8601 with the year of the era. */
    private static String convertYear(String text) {
        if (!text.startsWith("-") && !text.startsWith("0000")) {
            return text.startsWith("+") ? text.substring(1) : text;
        }
        int yearEnd = text.indexOf('-', 1);
        return String.format(
                Locale.ROOT, "%04d%s BC", 1 - Integer.parseInt(text.substring(0, yearEnd)), text.substring(yearEnd));
    }
}
