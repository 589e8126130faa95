package io.mergepool.query.operator;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;
import static io.mergepool.query.value.SqlErrors.createUnsupported;

import io.mergepool.format.ColumnType;
import io.mergepool.query.value.Casts;
import io.mergepool.query.value.SqlValues;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.temporal.IsoFields;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;

/** Date and timestamp functions on values that are not NULL, in UTC. A unit is a name such as YEAR or HOUR. */
public final class TimeFunctions {
    private TimeFunctions() {}

    public static ToLongFunction<LocalDateTime> getFieldReader(String unit) {
        return switch (unit) {
            case "YEAR" -> LocalDateTime::getYear;
            case "QUARTER" -> time -> time.get(IsoFields.QUARTER_OF_YEAR);
            case "MONTH" -> LocalDateTime::getMonthValue;
            case "WEEK" -> time -> time.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
            case "DAY" -> LocalDateTime::getDayOfMonth;
            case "DOY" -> LocalDateTime::getDayOfYear;
            case "DOW" -> time -> time.getDayOfWeek().getValue() % 7;
            case "ISODOW" -> time -> time.getDayOfWeek().getValue();
            case "HOUR" -> LocalDateTime::getHour;
            case "MINUTE" -> LocalDateTime::getMinute;
            case "SECOND" -> LocalDateTime::getSecond;
            case "EPOCH" -> time -> time.toEpochSecond(ZoneOffset.UTC);
            default -> throw createUnsupported("EXTRACT of " + unit);
        };
    }

    public static UnaryOperator<LocalDateTime> getTruncation(String unit) {
        return switch (unit) {
            case "YEAR" -> time -> time.toLocalDate().withDayOfYear(1).atStartOfDay();
            case "QUARTER" ->
                time -> time.toLocalDate().with(IsoFields.DAY_OF_QUARTER, 1).atStartOfDay();
            case "MONTH" -> time -> time.toLocalDate().withDayOfMonth(1).atStartOfDay();
            case "WEEK" -> time -> time.toLocalDate().with(DayOfWeek.MONDAY).atStartOfDay();
            case "DAY" -> time -> time.truncatedTo(ChronoUnit.DAYS);
            case "HOUR" -> time -> time.truncatedTo(ChronoUnit.HOURS);
            case "MINUTE" -> time -> time.truncatedTo(ChronoUnit.MINUTES);
            case "SECOND" -> time -> time.truncatedTo(ChronoUnit.SECONDS);
            default -> throw createUnsupported("Truncation to " + unit);
        };
    }

    public static LocalDateTime toDateTime(Object value) {
        return LocalDateTime.ofInstant(SqlValues.toInstant(value), ZoneOffset.UTC);
    }

    public static Object fromDateTime(LocalDateTime time, ColumnType type) {
        return Casts.castValue(time.toInstant(ZoneOffset.UTC), type);
    }

    public static Object addInterval(Object value, long amount, ChronoUnit unit, ColumnType type) {
        try {
            return fromDateTime(toDateTime(value).plus(amount, unit), type);
        } catch (DateTimeException | ArithmeticException error) {
            throw createInvalidArgument("Adding %d %s to %s overflows %s".formatted(amount, unit, value, type));
        }
    }
}
