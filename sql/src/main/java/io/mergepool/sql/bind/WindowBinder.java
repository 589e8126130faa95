package io.mergepool.sql.bind;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;
import static java.util.Objects.requireNonNull;

import io.mergepool.format.ColumnType;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.plan.WindowCall;
import io.mergepool.query.plan.WindowCall.FrameBound;
import io.mergepool.query.value.Casts;
import io.mergepool.sql.parse.ExpressionSyntax;
import io.mergepool.sql.parse.QuerySyntax;
import io.mergepool.sql.parse.WindowSyntax;
import io.mergepool.sql.relation.Calls;
import io.mergepool.sql.relation.Relations;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds a call with OVER. */
final class WindowBinder {
    private static final String RANGE_OFFSET = "The offset of RANGE";

    private final BindContext context;
    private final Scope scope;
    private final ExpressionBinder expressions;

    WindowBinder(BindContext context, Scope scope) {
        this.context = context;
        this.scope = scope;
        this.expressions = new ExpressionBinder(context, scope);
    }

    Expression bindCall(ExpressionSyntax.FunctionCall call, WindowSyntax syntax) {
        if (scope.getClause() != Scope.Clause.SELECT) {
            throw createInvalidArgument(
                    "A window function is not allowed in " + scope.getClause().getName());
        }
        Aggregation.BoundAggregate aggregate = AggregateBinder.isAggregate(call.name())
                ? new AggregateBinder(context, expressions).bindAggregate(call)
                : null;
        WindowCall.Kind kind = aggregate != null ? WindowCall.Kind.AGGREGATE : findKind(call.name());
        if (kind == null) {
            throw createInvalidArgument(call.name() + " is not a window function or aggregate");
        }
        List<Expression> arguments = aggregate != null ? List.of() : bindArguments(kind, call);
        ColumnType type = switch (kind) {
            case ROW_NUMBER, RANK, DENSE_RANK, NTILE -> ColumnType.BIGINT;
            case PERCENT_RANK, CUME_DIST -> ColumnType.DOUBLE;
            case AGGREGATE -> requireNonNull(aggregate).type();
            default -> arguments.getFirst().type();
        };
        WindowSyntax window = resolveBase(syntax);
        List<Expression> partitionKeys = window.partitionKeys().stream()
                .flatMap(key -> expressions.bindOperand(key).getElements().stream())
                .map(context.coercions::resolveSortKey)
                .toList();
        List<Windows.OrderKey> order = new ArrayList<>();
        boolean hasIntervalKey = false;
        for (QuerySyntax.OrderItem item : window.order()) {
            Operand key = expressions.bindOperand(item.expression());
            hasIntervalKey |= key instanceof Operand.Interval;
            order.add(new Windows.OrderKey(
                    context.coercions.resolveSortKey(key), item.isDescending(), item.isNullFirst()));
        }
        List<Windows.FrameEnd> ends = bindFrame(window.frame(), order, hasIntervalKey);
        return scope.windows.addWindow(
                new Windows.BoundWindow(
                        kind, arguments, aggregate, partitionKeys, order, ends.getFirst(), ends.getLast(), type),
                context.allocator);
    }

    static WindowCall.@Nullable Kind findKind(String name) {
        return Stream.of(WindowCall.Kind.values())
                .filter(kind -> kind != WindowCall.Kind.AGGREGATE && kind.name().equalsIgnoreCase(name))
                .findFirst()
                .orElse(null);
    }

    private WindowSyntax resolveBase(WindowSyntax window) {
        String baseName = window.baseName();
        if (baseName == null) {
            return window;
        }
        WindowSyntax base = context.bindNested(() -> resolveBase(scope.requireWindow(baseName)));
        if (!window.partitionKeys().isEmpty()
                || (!window.order().isEmpty() && !base.order().isEmpty())
                || (window.frame() != null && base.frame() != null)) {
            throw createInvalidArgument(
                    "A window cannot replace the partitioning, order or frame of window " + baseName);
        }
        return new WindowSyntax(
                null,
                base.partitionKeys(),
                Relations.concatenateLists(base.order(), window.order()),
                window.frame() != null ? window.frame() : base.frame());
    }

    private List<Expression> bindArguments(WindowCall.Kind kind, ExpressionSyntax.FunctionCall call) {
        FunctionBinder.checkNoAggregateClauses(call);
        List<Operand> operands = expressions.bindOperands(call.arguments());
        Coercions coercions = context.coercions;
        return switch (kind) {
            case NTILE -> {
                FunctionBinder.checkArgumentCount(call.name(), operands, 1, 1);
                yield List.of(Calls.createBigint(bindCount(operands.getFirst(), 1, "The bucket count of ntile")));
            }
            case LAG, LEAD -> {
                FunctionBinder.checkArgumentCount(call.name(), operands, 1, 3);
                List<Expression> values = coercions.unifyOperands(
                        List.of(operands.getFirst(), operands.size() == 3 ? operands.getLast() : Operand.NULL),
                        call.name());
                yield List.of(
                        values.getFirst(),
                        operands.size() == 1
                                ? Calls.createBigint(1)
                                : coercions.coerceTo(operands.get(1), ColumnType.BIGINT, call.name()),
                        values.getLast());
            }
            case NTH_VALUE -> {
                FunctionBinder.checkArgumentCount(call.name(), operands, 2, 2);
                yield List.of(
                        coercions.resolveOperand(operands.getFirst()),
                        Calls.createBigint(bindCount(operands.getLast(), 1, "The position of nth_value")));
            }
            default -> {
                int argumentCount = kind == WindowCall.Kind.FIRST_VALUE || kind == WindowCall.Kind.LAST_VALUE ? 1 : 0;
                FunctionBinder.checkArgumentCount(call.name(), operands, argumentCount, argumentCount);
                yield operands.stream().map(coercions::resolveOperand).toList();
            }
        };
    }

    private long bindCount(Operand operand, long minimum, String description) {
        long count = (Long) context.requireConstant(operand, ColumnType.BIGINT, minimum, description);
        if (count < minimum) {
            throw createInvalidArgument("%s is %d; expected at least %d".formatted(description, count, minimum));
        }
        // No partition has more rows, and the operator can add this to an index without overflow.
        return Math.min(count, Integer.MAX_VALUE);
    }

    /** Returns the start and the end. For a RANGE with an offset, converts the key in {@code order} to their type. */
    private List<Windows.FrameEnd> bindFrame(
            WindowSyntax.@Nullable Frame frame, List<Windows.OrderKey> order, boolean hasIntervalKey) {
        if (frame == null) {
            return List.of(
                    new Windows.FrameEnd(new FrameBound.Unbounded(), null),
                    new Windows.FrameEnd(order.isEmpty() ? new FrameBound.Unbounded() : new FrameBound.Peers(), null));
        }
        List<Windows.FrameEnd> ends = List.of(
                bindEnd(frame.start(), true, frame.isRange(), order, hasIntervalKey),
                bindEnd(frame.end(), false, frame.isRange(), order, hasIntervalKey));
        List<Expression> values =
                ends.stream().flatMap(end -> Stream.ofNullable(end.value())).toList();
        if (values.isEmpty()) {
            return ends;
        }
        Windows.OrderKey key = order.getFirst();
        ColumnType type =
                TypeRules.getCommonType(Relations.concatenateLists(values, List.of(key.expression())), "RANGE");
        order.set(
                0,
                new Windows.OrderKey(Calls.createCast(key.expression(), type), key.isDescending(), key.isNullFirst()));
        return ends.stream()
                .map(end -> end.value() == null ? end : new Windows.FrameEnd(null, Calls.createCast(end.value(), type)))
                .toList();
    }

    private Windows.FrameEnd bindEnd(
            WindowSyntax.Bound bound,
            boolean isStart,
            boolean isRange,
            List<Windows.OrderKey> order,
            boolean hasIntervalKey) {
        if (bound.offset() == null) {
            FrameBound current = isRange ? new FrameBound.Peers() : new FrameBound.Rows(0);
            return new Windows.FrameEnd(
                    bound.kind() == WindowSyntax.BoundKind.CURRENT_ROW ? current : new FrameBound.Unbounded(), null);
        }
        Operand offset = expressions.bindOperand(bound.offset());
        boolean isPreceding = bound.kind() == WindowSyntax.BoundKind.PRECEDING;
        if (!isRange) {
            return new Windows.FrameEnd(
                    new FrameBound.Rows((isPreceding ? -1 : 1) * bindCount(offset, 0, "The offset of ROWS")), null);
        }
        if (order.size() != 1) {
            throw createInvalidArgument("RANGE with an offset needs one ORDER BY key; found " + order.size());
        }
        if (hasIntervalKey) {
            offset = Operand.of(Intervals.toMicros(Intervals.requireInterval(offset)));
        }
        Expression key = order.getFirst().expression();
        Operand wideKey = context.countCopy(
                Operand.of(key.type().kind() == TypeKind.INT ? Calls.createCast(key, ColumnType.BIGINT) : key));
        if (Casts.isTemporal(key.type())
                && offset instanceof Operand.Untyped untyped
                && untyped.value() instanceof String text) {
            offset = Intervals.parseInterval(text);
        }
        ScalarFunction operation =
                isPreceding == order.getFirst().isDescending() ? ScalarFunction.ADD : ScalarFunction.SUBTRACT;
        Expression value = context.coercions.resolveOperand(
                new ArithmeticBinder(context).bindArithmetic(operation, wideKey, offset));
        Operand size = offset instanceof Operand.Interval interval ? Operand.of(Intervals.toMicros(interval)) : offset;
        double distance = (Double) context.requireConstant(size, ColumnType.DOUBLE, 0.0, RANGE_OFFSET);
        if (!(distance >= 0)) {
            throw createInvalidArgument(RANGE_OFFSET + " cannot be negative");
        }
        boolean isAddition = operation == ScalarFunction.ADD;
        if (Double.isInfinite(distance)) {
            // Infinity minus infinity is NaN. As in PostgreSQL, such a bound excludes no number.
            value = replaceBound(
                    value,
                    ScalarFunction.EQUAL,
                    wideKey,
                    isAddition ? -distance : distance,
                    isStart == order.getFirst().isDescending() ? distance : -distance);
        } else if (value.type().equals(ColumnType.BIGINT) && isStart == isPreceding) {
            long amount = (Long) context.requireConstant(size, ColumnType.BIGINT, 0L, RANGE_OFFSET);
            value = isAddition
                    ? replaceBound(value, ScalarFunction.GREATER, wideKey, Long.MAX_VALUE - amount, Long.MAX_VALUE)
                    : replaceBound(value, ScalarFunction.LESS, wideKey, Long.MIN_VALUE + amount, Long.MIN_VALUE);
        } else if (value.type().equals(ColumnType.BIGINT)) {
            // This bound excludes the current row, which a saturated value could include.
            value = ArithmeticBinder.createArithmetic(
                    operation,
                    ArithmeticBinder.toDecimal(key),
                    context.coercions.coerceTo(size, ColumnType.BIGINT, RANGE_OFFSET));
        }
        return new Windows.FrameEnd(null, value);
    }

    /** Returns {@code replacement} where {@code key comparison threshold} holds, and {@code bound} elsewhere. */
    private Expression replaceBound(
            Expression bound, ScalarFunction comparison, Operand key, Object threshold, Object replacement) {
        Expression condition = new ComparisonBinder(context)
                .bindComparison(comparison, context.countCopy(key), Operand.of(TypeRules.createLiteral(threshold)));
        return Calls.createCall(
                ScalarFunction.CASE,
                bound.type(),
                condition,
                new Expression.Constant(replacement, bound.type()),
                bound);
    }
}
