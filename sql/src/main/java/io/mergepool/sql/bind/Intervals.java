package io.mergepool.sql.bind;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;
import static io.mergepool.query.value.SqlErrors.createUnsupported;

import io.mergepool.format.ColumnType;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.Constant;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.expression.TimeField;
import io.mergepool.query.value.SqlErrors;
import io.mergepool.query.value.SqlValues;
import io.mergepool.sql.bind.Operand.Interval;
import io.mergepool.sql.relation.Calls;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Expresses operations on intervals as arithmetic on their months, days and microseconds. */
final class Intervals {
    private static final Constant ZERO = Calls.createBigint(0);
    private static final Constant ONE = Calls.createBigint(1);
    private static final int DAYS_PER_MONTH = 30;
    private static final long MICROS_PER_YEAR_BEYOND_MONTHS = (long) (5.25 * TimeField.MICROS_PER_DAY);
    private static final int MAX_TEXT_LENGTH = 200;
    private static final Pattern PART = Pattern.compile(
            "\\s*+(?<sign>[+-]?)(?:(?<hours>\\d++):(?<minutes>\\d\\d)(?::(?<seconds>\\d\\d(?:\\.\\d++)?))?"
                    + "|(?<amount>\\d++(?:\\.\\d++)?)\\s*+(?<unit>\\p{Alpha}++))\\s*+");

    private Intervals() {}

    static Interval createUnit(TimeField unit) {
        long micros = unit.getMicroCount();
        return new Interval(
                Calls.createBigint(unit.getMonthCount()),
                Calls.createBigint(micros / TimeField.MICROS_PER_DAY),
                Calls.createBigint(micros % TimeField.MICROS_PER_DAY));
    }

    static Interval subtractTimes(Expression end, Expression start) {
        return new Interval(
                ZERO, ZERO, createDifference(ScalarFunction.TIMESTAMP_DIFF, TimeField.MICROSECOND, start, end), true);
    }

    static Interval fromMicros(Expression micros) {
        return new Interval(ZERO, ZERO, micros);
    }

    private static Interval separateDays(Interval interval) {
        return interval.isDifference()
                ? new Interval(
                        ZERO,
                        divideBy(interval.micros(), TimeField.MICROS_PER_DAY),
                        getRemainder(interval.micros(), TimeField.MICROS_PER_DAY))
                : interval;
    }

    /** Parses text such as '1 month 2 days', '1.5 hours' or '1 day 02:30:00'. */
    static Interval parseInterval(String text) {
        Interval interval = fromMicros(ZERO);
        Matcher part = PART.matcher(text);
        int index = 0;
        do {
            if (text.length() > MAX_TEXT_LENGTH
                    || !part.region(index, text.length()).lookingAt()) {
                throw createInvalidArgument(SqlErrors.quoteValue(text)
                        + " is not a valid INTERVAL; expected amounts with units, such as '1 day 2 hours'");
            }
            index = part.end();
            for (String group : List.of("hours", "minutes", "seconds", "amount")) {
                if (part.group(group) != null) {
                    TimeField unit = requireUnit(group.equals("amount") ? part.group("unit") : group);
                    Constant amount =
                            TypeRules.createLiteral(SqlValues.parseDecimal(part.group("sign") + part.group(group)));
                    interval = combineIntervals(
                            ScalarFunction.ADD,
                            interval,
                            scaleInterval(ScalarFunction.MULTIPLY, createUnit(unit), amount));
                }
            }
        } while (index < text.length());
        return interval;
    }

    static TimeField requireUnit(String name) {
        TimeField unit = TimeField.findField(name);
        if (unit == null || !unit.isUnit()) {
            throw createInvalidArgument("%s is not a unit of time; expected one of %s"
                    .formatted(
                            SqlErrors.quoteValue(name),
                            Stream.of(TimeField.values())
                                    .filter(TimeField::isUnit)
                                    .toList()));
        }
        return unit;
    }

    static Interval requireInterval(Operand operand) {
        return switch (operand) {
            case Interval interval -> interval;
            case Operand.Untyped untyped ->
                untyped.value() == null
                        ? fromMicros(new Constant(null, ColumnType.BIGINT))
                        : parseInterval(untyped.value().toString());
            default ->
                throw createInvalidArgument(
                        "Expected an INTERVAL; found " + Objects.toString(operand.findType(), "a row"));
        };
    }

    static Interval combineIntervals(ScalarFunction operation, Interval first, Interval second) {
        Interval left = separateDays(first);
        Interval right = separateDays(second);
        return new Interval(
                combineParts(operation, left.months(), right.months()),
                combineParts(operation, left.days(), right.days()),
                combineParts(operation, left.micros(), right.micros()));
    }

    static Interval negateInterval(Interval interval) {
        return combineIntervals(ScalarFunction.SUBTRACT, fromMicros(ZERO), interval);
    }

    /** @param operation MULTIPLY or DIVIDE */
    static Interval scaleInterval(ScalarFunction operation, Interval unscaled, Expression factor) {
        Interval interval = separateDays(unscaled);
        if (interval.equals(fromMicros(ZERO))) {
            // Parts that are 0 are omitted below, and one must remain to be NULL for a NULL factor.
            return new Interval(
                    ZERO,
                    Calls.createCast(ArithmeticBinder.createArithmetic(operation, ZERO, factor), ColumnType.BIGINT),
                    ZERO);
        }
        if (operation == ScalarFunction.MULTIPLY && isWholeNumber(factor)) {
            Expression count = Calls.createCast(factor, ColumnType.BIGINT);
            return new Interval(
                    multiplyPart(interval.months(), count),
                    multiplyPart(interval.days(), count),
                    multiplyPart(interval.micros(), count));
        }
        Expression realFactor = Calls.createCast(factor, ColumnType.DOUBLE);
        UnaryOperator<Expression> scalePart =
                part -> part.equals(ZERO) ? part : ArithmeticBinder.createArithmetic(operation, part, realFactor);
        Expression months = scalePart.apply(interval.months());
        if (!isWholeNumber(months)) {
            throw createUnsupported("An INTERVAL with a fraction of a month");
        }
        Expression micros = scalePart.apply(toMicros(new Interval(ZERO, interval.days(), interval.micros())));
        Expression days = interval.days().equals(ZERO)
                ? ZERO
                : Calls.createCast(
                        Calls.createCall(
                                ScalarFunction.TRUNCATE, ColumnType.DOUBLE, scalePart.apply(interval.days()), ZERO),
                        ColumnType.BIGINT);
        return new Interval(
                Calls.createCast(months, ColumnType.BIGINT),
                days,
                combineParts(
                        ScalarFunction.SUBTRACT,
                        Calls.createCast(micros, ColumnType.BIGINT),
                        multiplyPart(days, Calls.createBigint(TimeField.MICROS_PER_DAY))));
    }

    /** Returns the length by which intervals are compared, with 30 days for a month. */
    static Expression toMicros(Interval interval) {
        Expression days = combineParts(
                ScalarFunction.ADD,
                interval.days(),
                multiplyPart(interval.months(), Calls.createBigint(DAYS_PER_MONTH)));
        return combineParts(
                ScalarFunction.ADD,
                interval.micros(),
                multiplyPart(days, Calls.createBigint(TimeField.MICROS_PER_DAY)));
    }

    /** A DATE stays one unless {@code interval} has a part below a day. */
    static Expression addInterval(Expression time, Interval interval) {
        Expression start = Calls.removeDateCast(time);
        Expression date = addPart(
                ScalarFunction.ADD_DAYS, addPart(ScalarFunction.ADD_MONTHS, start, interval.months()), interval.days());
        boolean staysDate =
                time.type().kind() == TypeKind.DATE && interval.micros().equals(ZERO);
        return staysDate
                ? date
                : addPart(
                        ScalarFunction.ADD_MICROSECONDS,
                        Calls.createCast(date, ColumnType.TIMESTAMP),
                        interval.micros());
    }

    /** Each field comes from one of the three parts, so 36 hours have no day. For EPOCH, a year has 365.25 days. */
    static Expression extractField(TimeField field, Interval source) {
        Expression value = computeField(field, source);
        // An interval is NULL if any of its parts is. EPOCH reads all of them.
        List<Expression> nullTests = Stream.of(source.months(), source.days(), source.micros())
                .map(part -> Calls.createPredicate(ScalarFunction.IS_NULL, part))
                .filter(test -> !test.equals(Expression.FALSE))
                .toList();
        return nullTests.isEmpty() || field == TimeField.EPOCH
                ? value
                : Calls.createCall(
                        ScalarFunction.CASE,
                        value.type(),
                        Calls.createConnective(ScalarFunction.OR, nullTests),
                        new Constant(null, value.type()),
                        value);
    }

    private static Expression computeField(TimeField field, Interval source) {
        Interval interval = field == TimeField.EPOCH ? source : separateDays(source);
        Expression years = divideBy(interval.months(), TimeField.YEAR.getMonthCount());
        return switch (field) {
            case YEAR -> years;
            case MONTH -> getRemainder(interval.months(), TimeField.YEAR.getMonthCount());
            case DAY -> interval.days();
            case HOUR -> divideBy(interval.micros(), field.getMicroCount());
            case MINUTE ->
                divideBy(getRemainder(interval.micros(), TimeField.HOUR.getMicroCount()), field.getMicroCount());
            case SECOND, MILLISECOND, MICROSECOND ->
                divideBy(getRemainder(interval.micros(), TimeField.MINUTE.getMicroCount()), field.getMicroCount());
            case EPOCH ->
                ArithmeticBinder.createArithmetic(
                        ScalarFunction.DIVIDE,
                        combineParts(
                                ScalarFunction.ADD,
                                toMicros(interval),
                                multiplyPart(years, Calls.createBigint(MICROS_PER_YEAR_BEYOND_MONTHS))),
                        TypeRules.createLiteral(1e6));
            default -> throw createUnsupported("EXTRACT of " + field + " from an INTERVAL");
        };
    }

    private static Expression divideBy(Expression part, long divisor) {
        return ArithmeticBinder.createArithmetic(ScalarFunction.DIVIDE, part, Calls.createBigint(divisor));
    }

    private static Expression getRemainder(Expression part, long divisor) {
        return ArithmeticBinder.createArithmetic(ScalarFunction.REMAINDER, part, Calls.createBigint(divisor));
    }

    /** @param function DATE_DIFF or TIMESTAMP_DIFF */
    static Expression createDifference(ScalarFunction function, TimeField unit, Expression start, Expression end) {
        return Calls.createCall(
                function,
                ColumnType.BIGINT,
                Calls.createCast(start, ColumnType.TIMESTAMP),
                Calls.createCast(end, ColumnType.TIMESTAMP),
                Calls.createText(unit.name()));
    }

    private static boolean isWholeNumber(Expression number) {
        return TypeRules.isInteger(number.type())
                || (number instanceof Constant constant
                        && constant.value() != null
                        && SqlValues.toDecimal(constant.value())
                                        .stripTrailingZeros()
                                        .scale()
                                <= 0);
    }

    private static Expression addPart(ScalarFunction function, Expression time, Expression amount) {
        return amount.equals(ZERO) ? time : Calls.createCall(function, time.type(), time, amount);
    }

    private static Expression combineParts(ScalarFunction operation, Expression left, Expression right) {
        return right.equals(ZERO) ? left : ArithmeticBinder.createArithmetic(operation, left, right);
    }

    private static Expression multiplyPart(Expression part, Expression count) {
        return part.equals(ZERO)
                ? part
                : part.equals(ONE) ? count : ArithmeticBinder.createArithmetic(ScalarFunction.MULTIPLY, part, count);
    }
}
