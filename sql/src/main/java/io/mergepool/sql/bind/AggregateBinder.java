package io.mergepool.sql.bind;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;
import static java.util.Objects.requireNonNull;

import io.mergepool.format.ColumnType;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.Constant;
import io.mergepool.query.expression.Expressions;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.plan.AggregateCall.Kind;
import io.mergepool.sql.parse.ExpressionSyntax;
import io.mergepool.sql.parse.QuerySyntax;
import io.mergepool.sql.relation.Calls;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Binds the name, arguments and clauses of an aggregate. */
final class AggregateBinder {
    private final BindContext context;
    private final ExpressionBinder expressions;

    AggregateBinder(BindContext context, ExpressionBinder expressions) {
        this.context = context;
        this.expressions = expressions;
    }

    static boolean isAggregate(String name) {
        return findKind(name) != null;
    }

    private static @Nullable Kind findKind(String name) {
        return switch (name) {
            case "count", "count_if", "approx_count_distinct" -> Kind.COUNT;
            case "sum" -> Kind.SUM;
            case "avg" -> Kind.AVG;
            case "min", "any_value", "bool_and", "every" -> Kind.MIN;
            case "max", "bool_or" -> Kind.MAX;
            case "var_pop" -> Kind.VAR_POP;
            case "var_samp", "variance" -> Kind.VAR_SAMP;
            case "stddev_pop" -> Kind.STDDEV_POP;
            case "stddev_samp", "stddev" -> Kind.STDDEV_SAMP;
            case "percentile_cont", "quantile_cont", "median" -> Kind.PERCENTILE_CONT;
            case "percentile_disc", "quantile_disc" -> Kind.PERCENTILE_DISC;
            default -> null;
        };
    }

    Aggregation.BoundAggregate bindAggregate(ExpressionSyntax.FunctionCall call) {
        String name = call.name();
        Kind kind = requireNonNull(findKind(name));
        List<Operand> operands = expressions.bindOperands(call.arguments());
        int argumentCount = name.startsWith("quantile") ? 2 : 1;
        FunctionBinder.checkArgumentCount(name, operands, name.equals("count") ? 0 : argumentCount, argumentCount);
        QuerySyntax.OrderItem order = call.withinGroup();
        if (name.startsWith("percentile") == (order == null)) {
            throw createInvalidArgument(
                    name + (order == null ? " needs" : " does not take") + " WITHIN GROUP (ORDER BY ...)");
        }
        Expression filter = call.filter() == null ? null : expressions.bindCondition(call.filter(), "FILTER");
        Expression argument = operands.isEmpty()
                ? Expression.TRUE
                : bindArgument(
                        name, kind, order == null ? operands.getFirst() : expressions.bindOperand(order.expression()));
        if (filter != null
                && (Expressions.canFail(argument)
                        || !context.subqueries.listPlaceholders(argument).isEmpty())) {
            context.countCopy(Operand.of(filter));
            argument = selectIf(filter, argument);
        }
        double fraction = 0;
        if (kind == Kind.PERCENTILE_CONT || kind == Kind.PERCENTILE_DISC) {
            fraction = name.equals("median") ? 0.5 : bindFraction(name, operands.getLast());
        }
        if (order != null && order.isDescending()) {
            fraction = kind == Kind.PERCENTILE_CONT
                    ? BigDecimal.ONE.subtract(BigDecimal.valueOf(fraction)).doubleValue()
                    : fraction;
            kind = kind == Kind.PERCENTILE_CONT ? kind : Kind.PERCENTILE_DISC_DESCENDING;
        }
        ColumnType type = switch (kind) {
            case COUNT -> ColumnType.BIGINT;
            case SUM -> TypeRules.getSumType(argument.type());
            case AVG, VAR_POP, VAR_SAMP, STDDEV_POP, STDDEV_SAMP -> ColumnType.DOUBLE;
            default -> argument.type();
        };
        boolean isDistinct =
                (call.isDistinct() || name.equals("approx_count_distinct")) && kind != Kind.MIN && kind != Kind.MAX;
        boolean countsRows =
                kind == Kind.COUNT && !isDistinct && argument instanceof Constant constant && constant.value() != null;
        return new Aggregation.BoundAggregate(kind, countsRows ? null : argument, isDistinct, filter, fraction, type);
    }

    private Expression bindArgument(String name, Kind kind, Operand operand) {
        Coercions coercions = context.coercions;
        return switch (name) {
            case "bool_and", "bool_or", "every" -> coercions.coerceTo(operand, ColumnType.BOOLEAN, name);
            case "count_if" -> selectIf(coercions.coerceTo(operand, ColumnType.BOOLEAN, name), Expression.TRUE);
            default ->
                switch (kind) {
                    case COUNT ->
                        operand instanceof Operand.Row row ? encodeRow(row) : coercions.resolveOperand(operand);
                    case MIN, MAX, PERCENTILE_DISC -> coercions.resolveOperand(operand);
                    case SUM, AVG -> coercions.requireNumber(operand, name);
                    case VAR_POP, VAR_SAMP, STDDEV_POP, STDDEV_SAMP -> bindVarianceArgument(name, operand);
                    default -> coercions.coerceTo(operand, ColumnType.DOUBLE, name);
                };
        };
    }

    /** Keeps an exact number exact. The DECIMAL type of a checked product would refuse a small or a large one. */
    private Expression bindVarianceArgument(String name, Operand operand) {
        if (operand instanceof Operand.Typed(Expression number)
                && (number.type().kind() == TypeKind.BIGINT || number.type().kind() == TypeKind.DECIMAL)) {
            List<Expression> factors = Calls.listCheckedFactors(number);
            return factors.size() == 1
                    ? number
                    : Calls.createCall(ScalarFunction.PRODUCT_TO_TEXT, ColumnType.VARCHAR, factors);
        }
        return context.coercions.coerceTo(operand, ColumnType.DOUBLE, name);
    }

    /** Returns a text that is never NULL, and equal for two rows exactly if they are not distinct. */
    private Expression encodeRow(Operand.Row row) {
        return Calls.createCall(
                ScalarFunction.ROW_KEY,
                ColumnType.VARCHAR,
                row.elements().stream()
                        .map(element -> Calls.createCall(
                                ScalarFunction.COALESCE,
                                ColumnType.VARCHAR,
                                Calls.createCall(
                                        ScalarFunction.ROW_KEY,
                                        ColumnType.VARCHAR,
                                        context.coercions.resolveOperand(element)),
                                Calls.createText("")))
                        .toList());
    }

    private double bindFraction(String name, Operand operand) {
        double fraction = (Double) context.requireConstant(operand, ColumnType.DOUBLE, 0.0, "The fraction of " + name);
        if (!(0 <= fraction && fraction <= 1)) {
            throw createInvalidArgument("The fraction of %s is %s; expected 0 to 1".formatted(name, fraction));
        }
        return fraction;
    }

    private static Expression selectIf(Expression condition, Expression value) {
        return Calls.createCall(ScalarFunction.CASE, value.type(), condition, value, new Constant(null, value.type()));
    }
}
