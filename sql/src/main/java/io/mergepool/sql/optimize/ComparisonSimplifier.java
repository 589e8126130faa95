package io.mergepool.sql.optimize;

import static java.util.Objects.requireNonNull;

import io.mergepool.format.ColumnType;
import io.mergepool.format.vector.Values;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.Call;
import io.mergepool.query.expression.Expression.ColumnReference;
import io.mergepool.query.expression.Expression.Constant;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.expression.TimeField;
import io.mergepool.query.value.Casts;
import io.mergepool.query.value.SqlValues;
import io.mergepool.sql.relation.Calls;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.LocalDate;
import org.jspecify.annotations.Nullable;

/** Moves conversions from a column to the constant that it is compared with, so that a scan can use the comparison. */
final class ComparisonSimplifier {
    private static final BigDecimal MICROS_PER_DAY = BigDecimal.valueOf(TimeField.MICROS_PER_DAY);
    private static final int MAX_YEAR = 9999;

    private ComparisonSimplifier() {}

    /** The operands are simplified and not the constant NULL. */
    static Expression simplifyComparison(ScalarFunction comparison, Expression left, Expression right) {
        // One order of two columns lets a = b and b = a be recognized as the same condition.
        boolean areColumnsReversed = left instanceof ColumnReference first
                && right instanceof ColumnReference second
                && first.index() > second.index();
        if (areColumnsReversed || (left instanceof Constant && !(right instanceof Constant))) {
            return simplifyComparison(comparison.commuteComparison(), right, left);
        }
        if (left.type().kind() == TypeKind.TIMESTAMP
                && Calls.removeDateCast(left).type().kind() == TypeKind.DATE
                && Calls.removeDateCast(right).type().kind() == TypeKind.DATE) {
            return simplifyComparison(comparison, Calls.removeDateCast(left), Calls.removeDateCast(right));
        }
        Expression inverted = left instanceof Call call && right instanceof Constant constant
                ? invertFunction(comparison, call, requireNonNull(constant.value()))
                : null;
        return inverted != null ? inverted : Calls.createPredicate(comparison, left, right);
    }

    private static @Nullable Expression invertFunction(ScalarFunction comparison, Call call, Object value) {
        Expression operand = call.arguments().getFirst();
        Expression last = call.arguments().getLast();
        ColumnType type = operand.type();
        if (call.function() == ScalarFunction.COMPARE && last instanceof Constant constant) {
            return compareExactly(comparison, operand, requireNonNull(constant.value()));
        }
        if (call.function() == ScalarFunction.EXTRACT
                && last.equals(Calls.createText(TimeField.YEAR.name()))
                && value instanceof Long year
                && 0 < year
                && year <= MAX_YEAR) {
            LocalDate start = LocalDate.ofYearDay(year.intValue(), 1);
            return compareWithDays(comparison, operand, start, start.plusYears(1));
        }
        if (call.function() != ScalarFunction.CAST) {
            return null;
        }
        if (Casts.isExactNumeric(type) && Casts.isExactNumeric(call.type())) {
            return Casts.isWidening(type, call.type()) ? compareExactly(comparison, operand, value) : null;
        }
        return switch (value) {
            case Double number
            when type.kind() == TypeKind.INT && Double.isFinite(number) -> compareExactly(comparison, operand, number);
            case Instant time
            when type.kind() == TypeKind.DATE ->
                compareWithUnits(
                        comparison,
                        operand,
                        BigDecimal.valueOf(Values.toLong(call.type(), time))
                                .divide(MICROS_PER_DAY, MathContext.DECIMAL128));
            case LocalDate date
            when type.kind() == TypeKind.TIMESTAMP && Math.abs(date.getYear()) <= MAX_YEAR ->
                compareWithDays(comparison, operand, date, date.plusDays(1));
            default -> null;
        };
    }

    private static Expression compareExactly(ScalarFunction comparison, Expression operand, Object value) {
        BigDecimal number = SqlValues.toDecimal(value);
        if (number.compareTo(Casts.getMaximum(operand.type())) > 0
                || number.compareTo(Casts.getMinimum(operand.type())) < 0) {
            return createUnlessNull(operand, comparison.acceptsOrder(-number.signum()));
        }
        return compareWithUnits(comparison, operand, number);
    }

    /** Compares with a number, or a number of days, that is within the operand's range but may lie between its values. */
    private static Expression compareWithUnits(ScalarFunction comparison, Expression operand, BigDecimal number) {
        ColumnType type = operand.type();
        BigDecimal floor = number.setScale(type.scale(), RoundingMode.FLOOR);
        Constant bound = new Constant(
                type.kind() == TypeKind.DATE ? LocalDate.ofEpochDay(floor.longValue()) : Casts.castValue(floor, type),
                type);
        if (floor.compareTo(number) == 0) {
            return simplifyComparison(comparison, operand, bound);
        }
        return switch (comparison) {
            case LESS, LESS_OR_EQUAL -> simplifyComparison(ScalarFunction.LESS_OR_EQUAL, operand, bound);
            case GREATER, GREATER_OR_EQUAL -> simplifyComparison(ScalarFunction.GREATER, operand, bound);
            default -> createUnlessNull(operand, comparison == ScalarFunction.NOT_EQUAL);
        };
    }

    /** Compares as if all values from {@code start} to before {@code end} were equal to the constant. */
    private static @Nullable Expression compareWithDays(
            ScalarFunction comparison, Expression operand, LocalDate start, LocalDate end) {
        if (!(operand instanceof ColumnReference)) {
            return null;
        }
        Constant lower = new Constant(Casts.castValue(start, operand.type()), operand.type());
        Constant upper = new Constant(Casts.castValue(end, operand.type()), operand.type());
        Expression isNotBefore = Calls.createPredicate(ScalarFunction.GREATER_OR_EQUAL, operand, lower);
        Expression isNotAfter = Calls.createPredicate(ScalarFunction.LESS, operand, upper);
        return switch (comparison) {
            case EQUAL -> Calls.createPredicate(ScalarFunction.AND, isNotBefore, isNotAfter);
            case GREATER_OR_EQUAL -> isNotBefore;
            case LESS_OR_EQUAL -> isNotAfter;
            case LESS -> Calls.createPredicate(ScalarFunction.LESS, operand, lower);
            case GREATER -> Calls.createPredicate(ScalarFunction.GREATER_OR_EQUAL, operand, upper);
            default -> null;
        };
    }

    /** Returns an expression that is {@code result}, or NULL where {@code operand} is. */
    private static Expression createUnlessNull(Expression operand, boolean result) {
        Expression isNull = Calls.createPredicate(ScalarFunction.IS_NULL, operand);
        return result
                ? Calls.createPredicate(
                        ScalarFunction.OR, Calls.createPredicate(ScalarFunction.NOT, isNull), Calls.UNKNOWN)
                : Calls.createPredicate(ScalarFunction.AND, isNull, Calls.UNKNOWN);
    }
}
