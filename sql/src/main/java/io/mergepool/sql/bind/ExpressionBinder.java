package io.mergepool.sql.bind;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import com.google.common.collect.Lists;
import io.mergepool.common.ErrorReason;
import io.mergepool.common.Identifiers;
import io.mergepool.format.ColumnType;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.Call;
import io.mergepool.query.expression.Expression.ColumnReference;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.expression.TimeField;
import io.mergepool.query.plan.AggregateCall;
import io.mergepool.query.value.SqlErrors;
import io.mergepool.query.value.SqlValues;
import io.mergepool.sql.parse.ExpressionSyntax;
import io.mergepool.sql.parse.QuerySyntax;
import io.mergepool.sql.relation.Calls;
import io.mergepool.sql.relation.Relation;
import io.mergepool.sql.relation.Relations;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Resolves the names and types of the expressions in one scope. */
final class ExpressionBinder {
    private static final int MAX_GROUPING_ARGUMENT_COUNT = 31;
    private static final Set<String> CHOICE_FUNCTIONS =
            Set.of("coalesce", "ifnull", "nvl", "nullif", "greatest", "least");

    private final BindContext context;
    private final Coercions coercions;
    private final Scope scope;
    private final boolean isInAggregate;

    /** The subqueries of the outermost expression that is being bound, and its aggregates and windows, which may hold some. */
    private final IdentityHashMap<ExpressionSyntax, Operand> operandsBySyntax = new IdentityHashMap<>(1);

    private int nodeDepth;

    ExpressionBinder(BindContext context, Scope scope) {
        this(context, scope, false);
    }

    private ExpressionBinder(BindContext context, Scope scope, boolean isInAggregate) {
        this.context = context;
        this.coercions = context.coercions;
        this.scope = scope;
        this.isInAggregate = isInAggregate;
    }

    Expression bindValue(ExpressionSyntax syntax) {
        return coercions.resolveOperand(bindOperand(syntax));
    }

    Expression bindCondition(ExpressionSyntax syntax, String description) {
        return coercions.coerceTo(bindOperand(syntax), ColumnType.BOOLEAN, description);
    }

    List<Operand> bindOperands(List<ExpressionSyntax> syntaxes) {
        List<Operand> operands = new ArrayList<>(syntaxes.size());
        for (ExpressionSyntax syntax : syntaxes) {
            operands.add(bindOperand(syntax));
        }
        return operands;
    }

    Operand bindOperand(ExpressionSyntax syntax) {
        return context.bindNested(() -> bindNode(syntax));
    }

    /** Binds a value for a column. Its literals do not count toward the limit on nodes, for the sake of large INSERTs. */
    Operand bindAssignedValue(ExpressionSyntax syntax) {
        return switch (syntax) {
            case ExpressionSyntax.ColumnName name
            when name.parts().size() == 1
                    && Identifiers.isSameName(name.parts().getFirst(), "DEFAULT")
                    && scope.findField(name.parts()) == null -> Operand.NULL;
            case ExpressionSyntax.Cast cast
            when cast.operand() instanceof ExpressionSyntax.UntypedLiteral ->
                bindCast(bindNode(cast.operand()), cast.type(), false);
            default -> bindNode(syntax);
        };
    }

    private Operand bindNode(ExpressionSyntax syntax) {
        nodeDepth++;
        Operand operand = coercions.times.tagDateConstant(convertNode(syntax));
        if (--nodeDepth == 0 && !operandsBySyntax.isEmpty()) {
            operandsBySyntax.clear();
        }
        return operand;
    }

    /** The parser repeats the operand of a simple CASE and of BETWEEN, and two evaluations of a subquery can differ. */
    private Operand bindOnce(ExpressionSyntax syntax, Supplier<Operand> binder) {
        Operand operand = operandsBySyntax.get(syntax);
        if (operand == null) {
            operand = binder.get();
            operandsBySyntax.put(syntax, operand);
        }
        return operand;
    }

    private Operand convertNode(ExpressionSyntax syntax) {
        return switch (syntax) {
            case ExpressionSyntax.Literal(Object value) ->
                SqlValues.isOversized(value)
                        ? new Operand.Untyped(value, Operand.NO_PARAMETER)
                        : Operand.of(TypeRules.createLiteral(value));
            case ExpressionSyntax.UntypedLiteral literal ->
                context.countCopy(new Operand.Untyped(literal.text(), Operand.NO_PARAMETER));
            case ExpressionSyntax.Parameter parameter -> context.getParameter(parameter.index());
            case ExpressionSyntax.ColumnName name -> bindName(name);
            case ExpressionSyntax.Wildcard _ ->
                throw createInvalidArgument("'*' can only be a whole item of a select list");
            case ExpressionSyntax.Operation operation ->
                bindOperation(operation.operator(), bindOperands(operation.operands()));
            case ExpressionSyntax.RowConstructor row -> new Operand.Row(bindOperands(row.elements()));
            case ExpressionSyntax.Cast cast
            when cast.operand() instanceof ExpressionSyntax.Operation division
                    && division.operator() == ScalarFunction.DIVIDE ->
                bindQuotientCast(division.operands(), cast.type());
            case ExpressionSyntax.Cast cast
            when ColumnType.TIMESTAMP.equals(cast.type()) -> {
                Expression time = coercions.castTo(bindOperand(cast.operand()), ColumnType.TIMESTAMP);
                yield Operand.of(
                        cast.hasTimeZone() ? coercions.times.toInstant(time) : coercions.times.toLocalTime(time));
            }
            case ExpressionSyntax.Cast(ExpressionSyntax operand, ColumnType type, boolean _) -> {
                int timeReadCount = context.getTimeReadCount();
                Operand bound = bindOperand(operand);
                yield bindCast(bound, type, context.getTimeReadCount() > timeReadCount);
            }
            case ExpressionSyntax.Interval interval -> bindInterval(bindOperand(interval.amount()), interval.unit());
            case ExpressionSyntax.FunctionCall call
            when call.window() != null || AggregateBinder.isAggregate(call.name()) ->
                bindOnce(syntax, () -> bindCall(call));
            case ExpressionSyntax.FunctionCall call -> bindCall(call);
            case ExpressionSyntax.ScalarSubquery subquery ->
                bindOnce(syntax, () -> bindScalarSubquery(subquery.query()));
            case ExpressionSyntax.Exists exists -> bindOnce(syntax, () -> Operand.of(bindExists(exists.query())));
            case ExpressionSyntax.AnyComparison comparison ->
                bindOnce(syntax, () -> Operand.of(bindAnyComparison(comparison)));
        };
    }

    private Operand bindName(ExpressionSyntax.ColumnName name) {
        Operand operand = scope.resolveName(name.parts(), isInAggregate);
        if (operand == null) {
            throw createInvalidArgument(
                    ErrorReason.UNDEFINED_COLUMN,
                    "Column %s not found in any table (%s)"
                            .formatted(
                                    SqlErrors.quoteValue(String.join(".", name.parts())),
                                    context.statement.describePosition(name.position())));
        }
        context.recordResolvedName(operand);
        return context.countCopy(context.restoreUntypedNull(operand));
    }

    private Operand bindCast(Operand operand, @Nullable ColumnType type, boolean readsTime) {
        return Operand.of(type == null ? coercions.castToDecimal(operand, readsTime) : coercions.castTo(operand, type));
    }

    /** A quotient of constants is folded at its own scale, so a cast to a larger one divides again. */
    private Operand bindQuotientCast(List<ExpressionSyntax> operandSyntaxes, @Nullable ColumnType type) {
        int timeReadCount = context.getTimeReadCount();
        List<Operand> operands = bindOperands(operandSyntaxes);
        Operand quotient = bindOperation(ScalarFunction.DIVIDE, operands);
        if (type == null
                || !(quotient instanceof Operand.Typed(Expression.Constant folded))
                || folded.type().kind() != TypeKind.DECIMAL
                || type.scale() <= folded.type().scale()) {
            return bindCast(quotient, type, context.getTimeReadCount() > timeReadCount);
        }
        List<Expression> sides = coercions.resolveTogether(operands, ColumnType.DOUBLE, Coercions.Usage.FACTOR, "CAST");
        return Operand.of(Calls.createCall(
                ScalarFunction.DIVIDE,
                type,
                sides.stream().map(ArithmeticBinder::toDecimal).toList()));
    }

    private Operand bindInterval(Operand amount, @Nullable TimeField unit) {
        if (unit == null && amount instanceof Operand.Interval) {
            return amount;
        } else if (unit == null) {
            return Intervals.parseInterval((String)
                    context.requireConstant(amount, ColumnType.VARCHAR, "1 day", "An INTERVAL without a unit"));
        }
        Expression count = coercions.resolveOperand(amount, ColumnType.BIGINT, Coercions.Usage.FACTOR);
        // A unit after the amount is the interval's last field, so only seconds keep a fraction.
        if (unit != TimeField.SECOND && !TypeRules.isInteger(count.type())) {
            count = Calls.createCast(
                    new FunctionBinder(context, "trunc", List.of(Operand.of(count))).bindFunction(), ColumnType.BIGINT);
        }
        return new ArithmeticBinder(context)
                .bindArithmetic(ScalarFunction.MULTIPLY, Intervals.createUnit(unit), Operand.of(count));
    }

    private Operand bindOperation(ScalarFunction operator, List<Operand> operands) {
        return switch (operator) {
            case ADD, SUBTRACT, MULTIPLY, DIVIDE, REMAINDER ->
                operands.size() == 1
                        ? operands.getFirst()
                        : new ArithmeticBinder(context)
                                .bindArithmetic(operator, operands.getFirst(), operands.getLast());
            case NEGATE -> new ArithmeticBinder(context).bindNegation(operands.getFirst());
            case AND, OR ->
                Operand.of(Calls.createConnective(
                        operator,
                        operands.stream()
                                .map(operand -> coercions.coerceTo(operand, ColumnType.BOOLEAN, operator.name()))
                                .toList()));
            case NOT ->
                Operand.of(Calls.createPredicate(
                        operator, coercions.coerceTo(operands.getFirst(), ColumnType.BOOLEAN, "NOT")));
            case IS_NULL -> Operand.of(Calls.createPredicate(operator, coercions.resolveOperand(operands.getFirst())));
            case CASE ->
                keepUntypedNull(bindCase(operands), Lists.transform(Lists.partition(operands, 2), List::getLast));
            case IN ->
                Operand.of(new ComparisonBinder(context)
                        .bindAny(ScalarFunction.EQUAL, operands.getFirst(), operands.subList(1, operands.size())));
            case CONCAT, NORMALIZE_ESCAPE ->
                bindUniformCall(operator, operands, ColumnType.VARCHAR, ColumnType.VARCHAR);
            case LIKE -> bindUniformCall(operator, operands, ColumnType.VARCHAR, ColumnType.BOOLEAN);
            case POWER -> bindUniformCall(operator, operands, ColumnType.DOUBLE, ColumnType.DOUBLE);
            default ->
                Operand.of(new ComparisonBinder(context)
                        .bindComparison(operator, operands.getFirst(), operands.getLast()));
        };
    }

    private Operand bindUniformCall(
            ScalarFunction operator, List<Operand> operands, ColumnType operandType, ColumnType type) {
        return Operand.of(Calls.createCall(
                operator,
                type,
                operands.stream()
                        .map(operand -> coercions.coerceTo(operand, operandType, operator.name()))
                        .toList()));
    }

    private Expression bindCase(List<Operand> operands) {
        List<List<Operand>> branches = Lists.partition(operands, 2);
        Iterator<Expression> results = coercions
                .unifyOperands(Lists.transform(branches, List::getLast), "CASE")
                .iterator();
        List<Expression> arguments = new ArrayList<>();
        for (List<Operand> branch : branches) {
            if (branch.size() == 2) {
                arguments.add(coercions.coerceTo(branch.getFirst(), ColumnType.BOOLEAN, "WHEN"));
            }
            arguments.add(results.next());
        }
        return Calls.createCall(ScalarFunction.CASE, arguments.getLast().type(), arguments);
    }

    /** Returns {@code choice}, which selects one of {@code alternatives}, unless none of those has a type or a value. */
    private static Operand keepUntypedNull(Expression choice, List<Operand> alternatives) {
        return alternatives.stream().allMatch(Operand::isUntypedNull) ? Operand.NULL : Operand.of(choice);
    }

    private Operand bindCall(ExpressionSyntax.FunctionCall call) {
        if (call.window() != null) {
            return Operand.of(new WindowBinder(context, scope).bindCall(call, call.window()));
        }
        if (AggregateBinder.isAggregate(call.name())) {
            BitSet namedIds = new BitSet();
            Aggregation.BoundAggregate aggregate = context.collectResolvedNames(
                    namedIds,
                    () -> new AggregateBinder(context, new ExpressionBinder(context, scope, true)).bindAggregate(call));
            return Operand.of(
                    findAggregation(aggregate.getInputs(), namedIds).addAggregate(aggregate, context.allocator));
        }
        FunctionBinder.checkNoAggregateClauses(call);
        if (call.name().equals("grouping")) {
            BitSet namedIds = new BitSet();
            List<Expression> keys = context.collectResolvedNames(
                    namedIds,
                    () -> call.arguments().stream().map(this::bindValue).toList());
            FunctionBinder.checkArgumentCount(call.name(), keys, 1, MAX_GROUPING_ARGUMENT_COUNT);
            List<Aggregation.GroupingArgument> arguments = IntStream.range(0, keys.size())
                    .mapToObj(index -> new Aggregation.GroupingArgument(
                            keys.get(index),
                            call.arguments().get(index) instanceof ExpressionSyntax.ColumnName name
                                    && scope.isOutputName(name.parts(), keys.get(index))))
                    .toList();
            return Operand.of(findAggregation(keys, namedIds).addGrouping(arguments, context.allocator));
        }
        List<Operand> arguments = bindOperands(call.arguments());
        Expression result = new FunctionBinder(context, call.name(), arguments).bindFunction();
        return CHOICE_FUNCTIONS.contains(call.name()) ? keepUntypedNull(result, arguments) : Operand.of(result);
    }

    /** @param namedIds the columns that the arguments name; {@code inputs} lacks those that became an untyped NULL */
    private Aggregation findAggregation(List<Expression> inputs, BitSet namedIds) {
        BitSet columnIds = context.subqueries.collectInputIds(inputs);
        columnIds.or(namedIds);
        Scope owner = scope.findAggregateOwner(columnIds);
        if (!owner.getClause().allowsAggregates()) {
            throw createInvalidArgument("An aggregate in %s is not allowed"
                    .formatted(owner.getClause().getName()));
        }
        return owner.aggregation;
    }

    private BoundQuery bindSubquery(QuerySyntax query) {
        context.recordSubquery();
        return new QueryBinder(context, scope, scope.namedQueries).bindQuery(query);
    }

    private BoundTable toTable(BoundQuery query, int columnCount) {
        BoundTable table = query.toTable(context);
        if (table.columns().size() != columnCount) {
            throw createInvalidArgument("The subquery has %d columns; expected %d"
                    .formatted(table.columns().size(), columnCount));
        }
        return table;
    }

    private Operand bindScalarSubquery(QuerySyntax query) {
        BoundTable table = toTable(bindSubquery(query), 1);
        Relation relation = table.relation();
        ColumnReference value = table.columns().getFirst();
        if (Relations.hasAtMostOneRow(relation)
                && context.restoreUntypedNull(Operand.of(value)).isUntypedNull()) {
            return Operand.NULL;
        }
        if (!Relations.hasAtMostOneRow(relation)) {
            List<AggregateCall> calls = List.of(
                    Aggregation.createCall(AggregateCall.Kind.COUNT, null),
                    Aggregation.createCall(AggregateCall.Kind.MIN, value));
            List<ColumnReference> results = context.allocator.createColumns(List.of(Calls.createBigint(0), value));
            RelationBuilder builder =
                    new RelationBuilder(context, new Relation.Aggregate(relation, List.of(), calls, results));
            value = builder.addColumn(new Call(ScalarFunction.SINGLE_VALUE, List.copyOf(results), value.type()));
            relation = builder.getRelation();
        }
        return Operand.of(context.subqueries.addSubquery(new Subqueries.Scalar(relation, value)));
    }

    private Expression bindExists(QuerySyntax query) {
        Relation relation = bindSubquery(query).relation();
        if (relation instanceof Relation.Order order && order.offset() == 0 && order.rowLimit() > 0) {
            relation = order.input();
        }
        if (Relations.findOuterColumns(relation).isEmpty()) {
            relation = new Relation.Order(relation, List.of(), 0, 1);
        }
        return context.subqueries.addSubquery(
                new Subqueries.Match(relation, List.of(), ScalarFunction.EQUAL, List.of(), Expression.TRUE));
    }

    private Expression bindAnyComparison(ExpressionSyntax.AnyComparison syntax) {
        List<Operand> elements =
                context.countCopy(bindOperand(syntax.operand())).getElements();
        BoundQuery query = bindSubquery(syntax.query()).resolveBeside(elements, context);
        List<Operand> outputs = new ArrayList<>(query.outputs());
        List<Expression> operands = new ArrayList<>();
        for (int index = 0; index < Math.min(elements.size(), outputs.size()); index++) {
            Expression output = coercions.resolveOperand(outputs.get(index));
            List<Expression> sides = coercions.times.alignComparands(List.of(
                    coercions.resolveOperand(elements.get(index), output.type(), Coercions.Usage.COMPARISON), output));
            operands.add(sides.getFirst());
            outputs.set(index, Operand.of(sides.getLast()));
        }
        BoundTable table = toTable(new BoundQuery(query.relation(), query.names(), outputs), elements.size());
        Expression condition = new ComparisonBinder(context)
                .bindRowComparison(syntax.comparison(), Operand.ofAll(operands), Operand.ofAll(table.columns()));
        // The matches and the NULLs are found in separate reads of the subquery.
        return context.subqueries.addSubquery(new Subqueries.Match(
                context.allocator.makeRepeatable(table.relation()),
                operands,
                syntax.comparison(),
                table.columns(),
                condition));
    }
}
