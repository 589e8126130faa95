package io.mergepool.query.expression;

import com.google.common.base.CharMatcher;
import com.google.common.base.Enums;
import io.mergepool.format.ColumnType;
import io.mergepool.format.vector.Values;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.IsoFields;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A field of a date or timestamp in UTC. Those from YEAR to MICROSECOND are also units of time. */
public enum TimeField {
    YEAR(12, 0),
    QUARTER(3, 0),
    MONTH(1, 0),
    /** The ISO 8601 week, which starts on Monday. */
    WEEK(0, 604_800_000_000L),
    DAY(0, 86_400_000_000L),
    HOUR(0, 3_600_000_000L),
    MINUTE(0, 60_000_000),
    SECOND(0, 1_000_000),
    MILLISECOND(0, 1000),
    MICROSECOND(0, 1),
    ISOYEAR(0, 0),
    DOY(0, 0),
    DOW(0, 0),
    ISODOW(0, 0),
    EPOCH(0, 0);

    public static final long MICROS_PER_DAY = 86_400_000_000L;

    /** 1970-01-01 was a Thursday. */
    private static final int EPOCH_DAYS_AFTER_MONDAY = 3;

    private final int monthCount;
    private final long microCount;

    TimeField(int monthCount, long microCount) {
        this.monthCount = monthCount;
        this.microCount = microCount;
    }

    /** Returns the field with the given name, in any case and in singular or plural, or null. */
    public static @Nullable TimeField findField(String name) {
        // JDBC escapes name units as in SQL_TSI_DAY.
        String upperName = name.toUpperCase(Locale.ROOT).replace("SQL_TSI_", "");
        String singular = upperName.length() > 2 ? CharMatcher.is('S').trimTrailingFrom(upperName) : upperName;
        return switch (singular) {
            case "Y", "YR" -> YEAR;
            case "MON" -> MONTH;
            case "W" -> WEEK;
            case "D" -> DAY;
            case "H", "HR" -> HOUR;
            case "M", "MIN" -> MINUTE;
            case "S", "SEC" -> SECOND;
            case "MS", "MSEC" -> MILLISECOND;
            case "US", "USEC" -> MICROSECOND;
            case "DAYOFMONTH" -> DAY;
            case "DAYOFYEAR" -> DOY;
            case "DAYOFWEEK" -> DOW;
            default -> Enums.getIfPresent(TimeField.class, singular).orNull();
        };
    }

    /** Returns the unit's length in months, or 0 if it is shorter than a month. */
    public int getMonthCount() {
        return monthCount;
    }

    /** Returns the unit's length in microseconds, or 0 if that varies. */
    public long getMicroCount() {
        return microCount;
    }

    public boolean isUnit() {
        return monthCount > 0 || microCount > 0;
    }

    /** Returns the field as a BIGINT, or for EPOCH as the bits of a DOUBLE. */
    long extractValue(long epochDay, long microOfDay) {
        return switch (this) {
            case YEAR -> LocalDate.ofEpochDay(epochDay).getYear();
            case QUARTER -> (LocalDate.ofEpochDay(epochDay).getMonthValue() + 2) / 3;
            case MONTH -> LocalDate.ofEpochDay(epochDay).getMonthValue();
            case WEEK -> LocalDate.ofEpochDay(epochDay).get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
            case DAY -> LocalDate.ofEpochDay(epochDay).getDayOfMonth();
            case HOUR -> microOfDay / 3_600_000_000L;
            case MINUTE -> microOfDay / 60_000_000 % 60;
            case SECOND, MILLISECOND, MICROSECOND -> microOfDay % 60_000_000 / microCount;
            case ISOYEAR -> LocalDate.ofEpochDay(epochDay).get(IsoFields.WEEK_BASED_YEAR);
            case DOY -> LocalDate.ofEpochDay(epochDay).getDayOfYear();
            case DOW -> Math.floorMod(epochDay + EPOCH_DAYS_AFTER_MONDAY + 1, 7);
            case ISODOW -> Math.floorMod(epochDay + EPOCH_DAYS_AFTER_MONDAY, 7) + 1;
            case EPOCH -> Double.doubleToRawLongBits(((double) epochDay * MICROS_PER_DAY + (double) microOfDay) / 1e6);
        };
    }

    /** Returns the first day of the unit that contains {@code epochDay}. */
    long truncateDay(long epochDay) {
        if (monthCount == 0) {
            return this == WEEK ? epochDay - Math.floorMod(epochDay + EPOCH_DAYS_AFTER_MONDAY, 7) : epochDay;
        }
        LocalDate date = LocalDate.ofEpochDay(epochDay);
        return LocalDate.of(date.getYear(), (date.getMonthValue() - 1) / monthCount * monthCount + 1, 1)
                .toEpochDay();
    }

    long truncateTimestamp(long micros) {
        return 0 < microCount && microCount <= MICROS_PER_DAY
                ? Math.subtractExact(micros, Math.floorMod(micros, microCount))
                : Math.multiplyExact(truncateDay(Math.floorDiv(micros, MICROS_PER_DAY)), MICROS_PER_DAY);
    }

    long countBoundaries(Instant start, Instant end) {
        return subtractLongs(
                getUnitIndex(Values.toLong(ColumnType.TIMESTAMP, end)),
                getUnitIndex(Values.toLong(ColumnType.TIMESTAMP, start)));
    }

    long countWholeUnits(Instant start, Instant end) {
        if (monthCount > 0) {
            long months = MONTH.countBoundaries(start, end);
            int order = getTimeInMonth(end).compareTo(getTimeInMonth(start));
            boolean isLastMonthPartial = Integer.signum(order) == -Long.signum(months);
            return (isLastMonthPartial ? months - Long.signum(months) : months) / monthCount;
        }
        return subtractLongs(Values.toLong(ColumnType.TIMESTAMP, end), Values.toLong(ColumnType.TIMESTAMP, start))
                / microCount;
    }

    private static Duration getTimeInMonth(Instant time) {
        LocalDate firstDay = LocalDate.ofInstant(time, ZoneOffset.UTC).withDayOfMonth(1);
        return Duration.between(firstDay.atStartOfDay().toInstant(ZoneOffset.UTC), time);
    }

    /** Returns the number of the unit that contains a timestamp. Consecutive units have consecutive numbers. */
    public long getUnitIndex(long micros) {
        long epochDay = Math.floorDiv(micros, MICROS_PER_DAY);
        if (this == DAY) {
            return epochDay;
        }
        if (monthCount > 0) {
            LocalDate date = LocalDate.ofEpochDay(epochDay);
            return Math.floorDiv(date.getYear() * 12L + date.getMonthValue() - 1, monthCount);
        }
        return this == WEEK ? Math.floorDiv(epochDay + EPOCH_DAYS_AFTER_MONDAY, 7) : Math.floorDiv(micros, microCount);
    }

    private static long subtractLongs(long left, long right) {
        return (Long) NumericFunctions.computeArithmetic(ScalarFunction.SUBTRACT, left, right, ColumnType.BIGINT);
    }
}
