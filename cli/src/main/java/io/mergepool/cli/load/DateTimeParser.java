package io.mergepool.cli.load;

import com.google.common.math.IntMath;
import io.mergepool.cli.load.InputOptions.DateOrder;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses the common spellings of a date with an optional time of day. A time without an offset is in UTC. */
final class DateTimeParser {
    private static final int MONTH_COUNT = 12;
    private static final String ISO_TEMPLATE = "0000-00-00T00:00:00.000000000";
    private static final int ISO_DATE_LENGTH = ISO_TEMPLATE.indexOf('T');
    private static final int ISO_SECONDS_LENGTH = ISO_TEMPLATE.indexOf('.');
    private static final Pattern TIME = Pattern.compile(
            "(?:T|,?\\h+)(?<hour>\\d{1,2}):(?<minute>\\d\\d)(?::(?<second>\\d\\d)(?:[.,](?<fraction>\\d{1,9}))?)?"
                    + "\\h*(?<halfDay>[AP]M)?\\h*(?:Z|UTC|GMT)?(?<offset>[+-]\\d\\d(?::?\\d\\d)?)?$",
            Pattern.CASE_INSENSITIVE);
    private static final Pattern YEAR_FIRST_DATE = Pattern.compile("(\\d{4})[-/.](\\d{1,2})[-/.](\\d{1,2})");
    private static final Pattern YEAR_LAST_DATE = Pattern.compile("(\\d{1,2})([-/.])(\\d{1,2})\\2(\\d{4})");
    private static final List<DateTimeFormatter> OTHER_DATE_FORMATS = Stream.of(
                    "uuuuMMdd",
                    // A year outside 0000 to 9999 has a sign.
                    "uuuu-MM-dd",
                    "[EEEE, ][EEE, ]d[ ][-][MMMM][MMM][,][ ][-]uuuu",
                    "[EEEE, ][EEE, ][MMMM][MMM][.] d[,] uuuu")
            .map(pattern -> new DateTimeFormatterBuilder()
                    .parseCaseInsensitive()
                    .appendPattern(pattern)
                    .toFormatter(Locale.ENGLISH)
                    .withResolverStyle(ResolverStyle.STRICT))
            .toList();

    private final Convention<DateOrder> convention;
    private final Supplier<String> position;

    DateTimeParser(Convention<DateOrder> convention, Supplier<String> position) {
        this.convention = convention;
        this.position = position;
    }

    OffsetDateTime parseDateTime(String text) {
        try {
            OffsetDateTime isoDateTime = parseIsoDateTime(text);
            if (isoDateTime != null) {
                return isoDateTime;
            }
            Matcher time = TIME.matcher(text);
            if (text.indexOf(':') < 0 || !time.find()) {
                return parseDate(text).atStartOfDay().atOffset(ZoneOffset.UTC);
            }
            String offset = time.group("offset");
            return OffsetDateTime.of(
                    parseDate(text.substring(0, time.start())),
                    parseTime(time),
                    offset == null ? ZoneOffset.UTC : ZoneOffset.of(offset));
        } catch (DateTimeException error) {
            throw new InvalidInputException(
                    "%s is not a valid date: %s".formatted(InvalidInputException.quoteValue(text), error.getMessage()));
        }
    }

    /** Parses the spelling that programs write without a regular expression, and returns null for any other. */
    private static @Nullable OffsetDateTime parseIsoDateTime(String text) {
        int length = text.endsWith("Z") ? text.length() - 1 : text.length();
        if (text.length() != ISO_DATE_LENGTH && (length < ISO_SECONDS_LENGTH || length > ISO_TEMPLATE.length())) {
            return null;
        }
        // Year, month, day, hour, minute, second and nanosecond.
        int[] fields = new int[7];
        int fieldIndex = 0;
        for (int index = 0; index < Math.max(length, ISO_DATE_LENGTH); index++) {
            char character = text.charAt(index);
            char expected = ISO_TEMPLATE.charAt(index);
            if (expected == '0' && character >= '0' && character <= '9') {
                fields[fieldIndex] = 10 * fields[fieldIndex] + character - '0';
            } else if (character == expected || (expected == 'T' && character == ' ')) {
                fieldIndex++;
            } else {
                return null;
            }
        }
        int nanos = fields[6] * IntMath.pow(10, Math.min(9, ISO_TEMPLATE.length() - length));
        return OffsetDateTime.of(
                fields[0], fields[1], fields[2], fields[3], fields[4], fields[5], nanos, ZoneOffset.UTC);
    }

    private LocalDate parseDate(String text) {
        Matcher date = YEAR_FIRST_DATE.matcher(text);
        if (date.matches()) {
            return LocalDate.of(parseGroup(date, 1), parseGroup(date, 2), parseGroup(date, 3));
        }
        date = YEAR_LAST_DATE.matcher(text);
        if (date.matches()) {
            int first = parseGroup(date, 1);
            int second = parseGroup(date, 3);
            return resolveOrder(text, first, second, date.group(2).equals(".")) == DateOrder.DMY
                    ? LocalDate.of(parseGroup(date, 4), second, first)
                    : LocalDate.of(parseGroup(date, 4), first, second);
        }
        for (DateTimeFormatter format : OTHER_DATE_FORMATS) {
            try {
                return LocalDate.parse(text, format);
            } catch (DateTimeParseException _) {
                // The next format may match.
            }
        }
        throw new DateTimeException(
                "expected a four-digit year, as in 2026-11-25, 25/11/2026 or 25 Nov 2026, then an optional time such as 13:45:00+01:00");
    }

    private DateOrder resolveOrder(String text, int first, int second, boolean isDotted) {
        if (first > MONTH_COUNT != second > MONTH_COUNT) {
            DateOrder order = first > MONTH_COUNT ? DateOrder.DMY : DateOrder.MDY;
            convention.observeValue(order, text, position);
            return order;
        }
        // Dotted dates put the day first, unless the file shows otherwise.
        return first == second || first > MONTH_COUNT
                ? DateOrder.DMY
                : convention.resolveValue(DateOrder.DMY, !isDotted, text, position);
    }

    private static LocalTime parseTime(Matcher time) {
        int hour = Integer.parseInt(time.group("hour"));
        String halfDay = time.group("halfDay");
        if (halfDay != null) {
            if (hour > 12) {
                throw new DateTimeException("expected an hour of at most 12 with " + halfDay);
            }
            hour = hour % 12 + (halfDay.equalsIgnoreCase("PM") ? 12 : 0);
        }
        String second = time.group("second");
        String fraction = time.group("fraction");
        return LocalTime.of(
                hour,
                Integer.parseInt(time.group("minute")),
                second == null ? 0 : Integer.parseInt(second),
                fraction == null ? 0 : Integer.parseInt(fraction + "0".repeat(9 - fraction.length())));
    }

    private static int parseGroup(Matcher matcher, int groupIndex) {
        return Integer.parseInt(matcher.group(groupIndex));
    }
}
