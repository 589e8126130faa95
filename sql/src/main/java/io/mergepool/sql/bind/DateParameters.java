package io.mergepool.sql.bind;

import io.mergepool.format.ColumnType;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.Call;
import io.mergepool.query.expression.Expression.Constant;
import io.mergepool.sql.relation.Calls;
import io.mergepool.sql.relation.ColumnAllocator;
import java.time.ZoneOffset;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;

/**
 * Decides what a {@link DateWithOffset} stands for. It stays the client's local midnight, also through a cast or a choice such
 * as coalesce, until it is compared with a zoneless time or cast to DATE.
 */
final class DateParameters {
    /** By identity, because an equal constant from another source keeps its value. */
    private final IdentityHashMap<Expression, DateWithOffset> datesByLocalTime = new IdentityHashMap<>(1);

    private final ColumnAllocator allocator;

    DateParameters(ColumnAllocator allocator) {
        this.allocator = allocator;
    }

    static boolean isDate(Operand operand) {
        return operand instanceof Operand.Untyped untyped && untyped.value() instanceof DateWithOffset;
    }

    void forgetDates() {
        datesByLocalTime.clear();
        allocator.forgetInstants();
    }

    Constant createLocalTime(DateWithOffset date) {
        Constant time = date.toLocalTime();
        datesByLocalTime.put(time, date);
        return time;
    }

    /** Returns {@code operand} without the offsets of its dates if none of {@code others} is an instant. */
    Operand dropOffsetBeside(Operand operand, List<Expression> others) {
        return switch (operand) {
            case Operand.Untyped(DateWithOffset date, int _, boolean _)
            when areZoneless(others) -> Operand.of(date.toUtcTime());
            case Operand.Typed(Expression time)
            when !datesByLocalTime.isEmpty()
                    && !others.isEmpty()
                    && areZoneless(others)
                    && areZoneless(List.of(time)) -> Operand.of(dropOffsets(time));
            default -> operand;
        };
    }

    /** Returns {@code time} without the offsets of its dates if it can select no instant, for a function that reads its fields. */
    Expression dropOffsetsIfZoneless(Expression time) {
        return !datesByLocalTime.isEmpty() && areZoneless(List.of(time)) ? dropOffsets(time) : time;
    }

    private boolean areZoneless(List<Expression> times) {
        return times.stream().allMatch(time -> allocator.isZoneless(dropOffsets(time)));
    }

    /** Returns {@code time} with midnight in UTC for each date that it can select. */
    Expression dropOffsets(Expression time) {
        return datesByLocalTime.isEmpty()
                ? time
                : mapAlternatives(time, alternative -> {
                    DateWithOffset date = datesByLocalTime.get(alternative);
                    return date == null ? alternative : date.toUtcTime();
                });
    }

    /**
     * If one of two comparands is a date, and the other chooses between instants and zoneless times, as {@code coalesce(d, t)}
     * does, moves those zoneless times to the date's zone.
     */
    List<Operand> alignAlternatives(List<Operand> comparands) {
        for (Operand comparand : comparands) {
            if (comparand instanceof Operand.Untyped(DateWithOffset date, int _, boolean _)) {
                return comparands.stream()
                        .map(other -> other instanceof Operand.Typed(Call choice) && !areZoneless(List.of(choice))
                                ? Operand.of(mapAlternatives(choice, time -> moveToZone(time, date.offset())))
                                : other)
                        .toList();
            }
        }
        return comparands;
    }

    private Expression moveToZone(Expression time, ZoneOffset offset) {
        return allocator.isZoneless(time) && !datesByLocalTime.containsKey(time)
                ? Intervals.addInterval(
                        time,
                        Intervals.fromMicros(Calls.createBigint(-TimeUnit.SECONDS.toMicros(offset.getTotalSeconds()))))
                : time;
    }

    /** Applies {@code mapper} to each TIMESTAMP expression whose value {@code time} can select. */
    private static Expression mapAlternatives(Expression time, UnaryOperator<Expression> mapper) {
        if (!time.type().equals(ColumnType.TIMESTAMP)) {
            return time;
        }
        return time instanceof Call call && Calls.isChoice(call.function())
                ? new Call(
                        call.function(),
                        call.arguments().stream()
                                .map(argument -> mapAlternatives(argument, mapper))
                                .toList(),
                        call.type())
                : mapper.apply(time);
    }
}
