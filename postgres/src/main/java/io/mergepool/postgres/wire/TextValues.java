package io.mergepool.postgres.wire;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import io.mergepool.common.ErrorReason;
import io.mergepool.format.ColumnType;
import io.mergepool.query.value.Casts;
import io.mergepool.query.value.SqlErrors;
import io.mergepool.query.value.SqlValues;
import io.mergepool.sql.bind.PostgresType;
import java.time.Instant;
import java.time.LocalDate;
import java.util.HexFormat;
import java.util.Locale;
import java.util.regex.Pattern;

/** The text format of {@link SqlValues}. */
public final class TextValues {
    private static final Pattern ZONE_OFFSET =
            Pattern.compile("(?<=:\\d\\d(\\.\\d{1,9})?) ?(Z|[+-]\\d\\d(:?\\d\\d){0,2})$");

    /** PostgreSQL accepts a hyphen after any group of four digits. */
    private static final Pattern UUID_DIGITS = Pattern.compile("(\\p{XDigit}{4}-?){7}\\p{XDigit}{4}");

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
            case INT2, INT4 -> Casts.castExactly(text, ColumnType.INT);
            case INT8, OID -> Casts.castExactly(text, ColumnType.BIGINT);
            case FLOAT4 -> parseFloat(text);
            case FLOAT8 -> Casts.castValue(text, ColumnType.DOUBLE);
            case NUMERIC -> SqlValues.parseDecimal(text.strip());
            case DATE -> Casts.castValue(text, ColumnType.DATE);
            // PostgreSQL ignores the offset of a timestamp without time zone.
            case TIMESTAMP -> Casts.castValue(ZONE_OFFSET.matcher(text).replaceFirst(""), ColumnType.TIMESTAMP);
            case TIMESTAMPTZ -> Casts.castValue(text, ColumnType.TIMESTAMP);
            case UUID -> normalizeUuid(text);
            default -> text;
        };
    }

    private static float parseFloat(String text) {
        double wideValue = (Double) Casts.castValue(text, ColumnType.DOUBLE);
        if (!Double.isFinite(wideValue)) {
            return (float) wideValue;
        }
        float value = Float.parseFloat(text.strip());
        if (Float.isInfinite(value)) {
            throw createInvalidArgument(
                    ErrorReason.VALUE_OUT_OF_RANGE, "Type real cannot hold the value " + SqlErrors.quoteValue(text));
        }
        return value;
    }

    /** Returns the form that the binary format gives: lower case, with four hyphens. */
    private static String normalizeUuid(String text) {
        String body = text.startsWith("{") && text.endsWith("}") ? text.substring(1, text.length() - 1) : text;
        if (!UUID_DIGITS.matcher(body).matches()) {
            throw createInvalidArgument(
                    ErrorReason.INVALID_TEXT,
                    SqlErrors.quoteValue(text) + " is not a valid uuid; expected 32 hexadecimal digits");
        }
        return BinaryValues.decodeValue(PostgresType.UUID, HexFormat.of().parseHex(body.replace("-", "")))
                .toString();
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
