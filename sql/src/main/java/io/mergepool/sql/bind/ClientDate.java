package io.mergepool.sql.bind;

import io.mergepool.format.ColumnType;
import java.time.LocalDate;
import java.time.ZoneId;

/**
 * A date parameter without a declared type, in the time zone of its client. See {@link ClientTimes}.
 *
 * @param type DATE or TIMESTAMP, as the description of the statement has inferred it
 */
public record ClientDate(LocalDate date, ZoneId zone, ColumnType type) {}
