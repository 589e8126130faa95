package io.mergepool.jdbc;

import java.sql.Timestamp;
import java.time.LocalDateTime;
import java.util.Calendar;
import java.util.GregorianCalendar;
import java.util.TimeZone;
import org.jspecify.annotations.Nullable;

/**
 * Converts between a date and time without a zone and the java.sql types, which are instants that show those fields in
 * a time zone and in the Julian-Gregorian calendar.
 */
@SuppressWarnings("JavaUtilDate")
final class LegacyTimes {
    private LegacyTimes() {}

    /** Returns the zone of {@code option} if that is a Calendar, and otherwise the JVM's. */
    static TimeZone getTimeZone(@Nullable Object option) {
        return option instanceof Calendar calendar ? calendar.getTimeZone() : TimeZone.getDefault();
    }

    static LocalDateTime toLocalDateTime(java.util.Date instant, TimeZone zone) {
        Calendar calendar = new GregorianCalendar(zone);
        calendar.setTime(instant);
        int yearOfEra = calendar.get(Calendar.YEAR);
        return LocalDateTime.of(
                calendar.get(Calendar.ERA) == GregorianCalendar.AD ? yearOfEra : 1 - yearOfEra,
                calendar.get(Calendar.MONTH) + 1,
                calendar.get(Calendar.DAY_OF_MONTH),
                calendar.get(Calendar.HOUR_OF_DAY),
                calendar.get(Calendar.MINUTE),
                calendar.get(Calendar.SECOND),
                instant instanceof Timestamp timestamp
                        ? timestamp.getNanos()
                        : calendar.get(Calendar.MILLISECOND) * 1_000_000);
    }

    /** Moves a {@code time} that {@code zone} skips forward by the length of the gap. */
    static Timestamp toTimestamp(LocalDateTime time, TimeZone zone) {
        Calendar calendar = new GregorianCalendar(zone);
        calendar.clear();
        calendar.set(
                time.getYear(),
                time.getMonthValue() - 1,
                time.getDayOfMonth(),
                time.getHour(),
                time.getMinute(),
                time.getSecond());
        Timestamp timestamp = new Timestamp(calendar.getTimeInMillis());
        timestamp.setNanos(time.getNano());
        return timestamp;
    }
}
