package io.mergepool.sql.bind;

import io.mergepool.query.expression.Expression.Constant;
import java.time.Instant;
import java.time.ZoneOffset;

/**
 * A date parameter with the offset of its client's time zone. Beside an instant, such as a TIMESTAMP column, it is the local
 * midnight. Beside a time that is computed from dates, and in a function, it is midnight in UTC as those dates are.
 *
 * @param utcTime midnight in UTC, plus the intervals that the statement adds
 */
public record DateWithOffset(Instant utcTime, ZoneOffset offset) {
    public static DateWithOffset fromMidnight(Instant localMidnight, ZoneOffset offset) {
        return new DateWithOffset(localMidnight.plusSeconds(offset.getTotalSeconds()), offset);
    }

    Constant toUtcTime() {
        return TypeRules.createLiteral(utcTime);
    }

    Constant toLocalTime() {
        return TypeRules.createLiteral(utcTime.minusSeconds(offset.getTotalSeconds()));
    }
}
