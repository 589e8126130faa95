package io.mergepool.sql.bind;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import com.google.common.collect.Lists;
import io.mergepool.format.ColumnType;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.Constant;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.expression.TimeField;
import io.mergepool.query.value.Casts;
import io.mergepool.sql.optimize.Simplifier;
import io.mergepool.sql.relation.Calls;
import io.mergepool.sql.relation.ColumnAllocator;
import io.mergepool.sql.relation.TimeFrame;
import io.mergepool.sql.relation.TimeFrame.Kind;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneRules;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Converts between local times and instants in the zone of a {@link ClientDate}, where PostgreSQL does so in its session's zone.
 * The parameter is a local time, and each value that is computed from it has its zone in a {@link TimeFrame}. All other values
 * stay in UTC. See journal/client-dates.md.
 */
final class ClientTimes {
    private static final String UTC = "UTC";
    private static final String REMEDY =
            "; bind the date without a time zone, as setObject(LocalDate) does, or bind an instant";

    private final ColumnAllocator allocator;

    /** The frame of all date parameters, or null if none is outside UTC. Nothing is tagged or converted then. */
    private @Nullable TimeFrame parameterFrame;

    private boolean hasMetMixedTime;
    private boolean convertsMixedTimes;

    ClientTimes(ColumnAllocator allocator) {
        this.allocator = allocator;
    }

    void setParameters(@Nullable Object[] parameters) {
        TimeFrame frame = null;
        boolean isOutsideUtc = false;
        for (Object parameter : parameters) {
            if (parameter instanceof ClientDate date) {
                frame = frame == null ? createFrame(date) : frame.combineFrames(createFrame(date));
                isOutsideUtc |= !date.zone().normalized().equals(ZoneOffset.UTC);
            }
        }
        parameterFrame = isOutsideUtc ? frame : null;
    }

    private static TimeFrame createFrame(ClientDate date) {
        return new TimeFrame(Kind.LOCAL, date.zone().getId());
    }

    boolean hasClientZone() {
        return parameterFrame != null;
    }

    /** Returns whether binding has failed for a reason that {@link #convertMixedTimes} removes. */
    boolean hasMetMixedTime() {
        return hasMetMixedTime;
    }

    /** Makes each choice between local times and instants convert the former in the parameters' zone, instead of in UTC. */
    void convertMixedTimes() {
        convertsMixedTimes = true;
    }

    Expression bindParameter(ClientDate date) {
        return tagTime(Calls.createCast(TypeRules.createLiteral(date.date()), date.type()), createFrame(date));
    }

    Expression tagTime(Expression time, TimeFrame frame) {
        return hasClientZone() && !Calls.isNull(time) ? frame.tagTime(time) : time;
    }

    /** Keeps a DATE constant from being folded into a TIMESTAMP constant, which counts as an instant. */
    Operand tagDateConstant(Operand operand) {
        return hasClientZone()
                        && operand instanceof Operand.Typed(Constant date)
                        && date.type().equals(ColumnType.DATE)
                ? Operand.of(tagTime(date, TimeFrame.LOCAL))
                : operand;
    }

    /** Returns {@code substitute} with the frame of {@code original}, if that is a time. */
    Expression copyFrame(Expression original, Expression substitute) {
        return isTracked(original) ? tagTime(substitute, allocator.getFrame(original)) : substitute;
    }

    private boolean isTracked(Expression value) {
        return hasClientZone() && Casts.isTemporal(value.type()) && !Calls.isNull(value);
    }

    private boolean isClientTime(Expression value, Kind kind) {
        return isTracked(value) && allocator.getFrame(value).isClientTime(kind);
    }

    /** Brings values that are compared or subtracted to one frame. */
    List<Expression> alignOperands(List<Expression> values) {
        TimeFrame frame = findMixedFrame(values);
        return frame == null || frame.clientZone() == null ? values : convertToInstants(values, frame);
    }

    /** Like {@link #alignOperands}, but converts a constant instead of a column where it can, so that a scan can select by it. */
    List<Expression> alignComparands(List<Expression> values) {
        boolean hasConstantInstants = findMixedFrame(values) != null
                && values.stream()
                        .allMatch(value ->
                                allocator.getFrame(value).kind() == Kind.LOCAL || isConstantWithUniqueLocalTime(value));
        return hasConstantInstants ? List.copyOf(Lists.transform(values, this::toLocalTime)) : alignOperands(values);
    }

    /** Near a change of the zone's offset, two local times can be one instant, and two instants one local time. */
    private boolean isConstantWithUniqueLocalTime(Expression value) {
        String zone = allocator.getFrame(value).clientZone();
        if (zone == null
                || zone.equals(TimeFrame.SEVERAL_ZONES)
                || !isClientTime(value, Kind.INSTANT)
                || !(Simplifier.simplifyExpression(value) instanceof Constant(Instant time, ColumnType _))) {
            return false;
        }
        ZoneRules rules = ZoneId.of(zone).getRules();
        return rules.getOffset(time.minus(Duration.ofDays(1))).equals(rules.getOffset(time.plus(Duration.ofDays(1))));
    }

    /** Brings alternatives, such as the results of a CASE or the inputs of a UNION, to one frame. */
    List<Expression> alignAlternatives(List<Expression> values) {
        TimeFrame frame = convertsMixedTimes ? findMixedFrame(values) : null;
        return frame == null || frame.clientZone() != null
                ? alignOperands(values)
                : convertToInstants(values, Objects.requireNonNull(parameterFrame));
    }

    private @Nullable TimeFrame findMixedFrame(List<Expression> values) {
        return hasClientZone()
                ? allocator
                        .findFrame(values)
                        .filter(frame -> frame.kind() == Kind.MIXED)
                        .orElse(null)
                : null;
    }

    /** @param commonFrame has the zone for a local time that has none */
    private List<Expression> convertToInstants(List<Expression> values, TimeFrame commonFrame) {
        return values.stream()
                .map(value -> {
                    TimeFrame frame = isTracked(value) ? allocator.getFrame(value) : TimeFrame.INSTANT;
                    if (frame.kind() == Kind.MIXED) {
                        hasMetMixedTime = true;
                        throw createInvalidArgument(
                                "A date parameter with a time zone meets a value that mixes dates and instants"
                                        + REMEDY);
                    }
                    return frame.kind() == Kind.LOCAL
                            ? convertTime(value, frame.clientZone() == null ? commonFrame : frame, Kind.INSTANT)
                            : value;
                })
                .toList();
    }

    /** Returns a local time of the client as an instant, and any other value unchanged. */
    Expression toInstant(Expression value) {
        return isClientTime(value, Kind.LOCAL) ? convertTime(value, allocator.getFrame(value), Kind.INSTANT) : value;
    }

    /** Returns an instant of the client as its local time, and any other value unchanged. */
    Expression toLocalTime(Expression value) {
        return isClientTime(value, Kind.INSTANT) ? convertTime(value, allocator.getFrame(value), Kind.LOCAL) : value;
    }

    private static Expression convertTime(Expression time, TimeFrame zoneFrame, Kind targetKind) {
        String zone = Objects.requireNonNull(zoneFrame.clientZone());
        if (zone.equals(TimeFrame.SEVERAL_ZONES)) {
            throw createInvalidArgument(
                    "Date parameters with different zone offsets leave the time zone of a value ambiguous" + REMEDY);
        }
        return new TimeFrame(targetKind, zone)
                .tagTime(Calls.createCall(
                        ScalarFunction.CONVERT_TIMEZONE,
                        ColumnType.TIMESTAMP,
                        Calls.createCast(time, ColumnType.TIMESTAMP),
                        Calls.createText(targetKind == Kind.INSTANT ? zone : UTC),
                        Calls.createText(targetKind == Kind.INSTANT ? UTC : zone)));
    }

    /** Months and days keep the local time of day, also across a change of the zone's offset. */
    Expression addInterval(Expression time, Operand.Interval interval) {
        Constant zero = Calls.createBigint(0);
        if (!isClientTime(time, Kind.INSTANT)
                || (interval.months().equals(zero) && interval.days().equals(zero))) {
            return Intervals.addInterval(time, interval);
        }
        Expression day = Intervals.addInterval(
                toLocalTime(time), new Operand.Interval(interval.months(), interval.days(), zero));
        return Intervals.addInterval(toInstant(day), Intervals.fromMicros(interval.micros()));
    }

    /** As in PostgreSQL, the result for a date or an instant of the client is an instant. */
    Expression truncateTime(Expression time, TimeField unit) {
        Expression localTime = Calls.removeDateCast(toLocalTime(time));
        Expression start = Calls.createCast(
                Calls.createCall(ScalarFunction.DATE_TRUNC, localTime.type(), localTime, Calls.createText(unit.name())),
                ColumnType.TIMESTAMP);
        boolean isWholeDays = unit.getMicroCount() % TimeField.MICROS_PER_DAY == 0;
        if (!isClientTime(time, Kind.INSTANT)) {
            // A folded constant would count as an instant.
            return time.type().equals(ColumnType.DATE)
                    ? toInstant(start)
                    : isWholeDays && start instanceof Constant ? tagTime(start, TimeFrame.LOCAL) : start;
        }
        // A local time in the hour that is repeated in autumn has two instants.
        return isWholeDays ? toInstant(start) : Intervals.addInterval(time, Intervals.subtractTimes(start, localTime));
    }
}
