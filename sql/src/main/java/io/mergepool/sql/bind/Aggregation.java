package io.mergepool.sql.bind;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import io.mergepool.format.ColumnType;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.Call;
import io.mergepool.query.expression.Expression.ColumnReference;
import io.mergepool.query.expression.Expression.Constant;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.plan.AggregateCall;
import io.mergepool.query.value.SqlErrors;
import io.mergepool.sql.relation.Calls;
import io.mergepool.sql.relation.ColumnAllocator;
import io.mergepool.sql.relation.Relation;
import io.mergepool.sql.relation.Relations;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The grouping and the aggregates of one SELECT. */
final class Aggregation {
    private final Map<BoundAggregate, ColumnReference> resultsByAggregate = new LinkedHashMap<>();

    /** The results of GROUPING by its arguments. */
    private final Map<List<GroupingArgument>, ColumnReference> groupingResults = new LinkedHashMap<>();

    private final Map<Expression, Expression> firstKeysByExpression = new HashMap<>();
    private final Map<Expression, ColumnReference> columnsByKey = new LinkedHashMap<>();
    private final BitSet resultIds = new BitSet();
    private List<List<Expression>> groupingSets = List.of();
    private @Nullable BitSet keyInputIds;

    /** @param isOutputName whether the argument names an output column, and so selects one of several keys with equal values */
    record GroupingArgument(Expression expression, boolean isOutputName) {}

    /** An {@link AggregateCall} whose inputs are not yet columns. */
    record BoundAggregate(
            AggregateCall.Kind kind,
            @Nullable Expression argument,
            boolean isDistinct,
            @Nullable Expression filter,
            double fraction,
            ColumnType type) {
        List<Expression> getInputs() {
            return Stream.concat(Stream.ofNullable(argument), Stream.ofNullable(filter))
                    .toList();
        }

        ColumnReference createResultColumn(ColumnAllocator allocator) {
            return argument != null && argument.type().equals(type)
                    ? allocator.createColumn(argument)
                    : allocator.createColumn(type);
        }

        AggregateCall toCall(Function<Expression, ColumnReference> columnSource) {
            return new AggregateCall(
                    kind,
                    argument == null
                            ? AggregateCall.NO_COLUMN
                            : columnSource.apply(argument).index(),
                    isDistinct,
                    filter == null
                            ? AggregateCall.NO_COLUMN
                            : columnSource.apply(filter).index(),
                    fraction,
                    type);
        }
    }

    /** Returns a plain COUNT, SUM, MIN or MAX. */
    static AggregateCall createCall(AggregateCall.Kind kind, @Nullable ColumnReference argument) {
        ColumnType type = argument == null || kind == AggregateCall.Kind.COUNT ? ColumnType.BIGINT : argument.type();
        return new BoundAggregate(
                        kind,
                        argument,
                        false,
                        null,
                        0,
                        kind == AggregateCall.Kind.SUM ? TypeRules.getSumType(type) : type)
                .toCall(ColumnReference.class::cast);
    }

    ColumnReference addAggregate(BoundAggregate aggregate, ColumnAllocator allocator) {
        ColumnReference result =
                resultsByAggregate.computeIfAbsent(aggregate, _ -> aggregate.createResultColumn(allocator));
        resultIds.set(result.index());
        return result;
    }

    ColumnReference addGrouping(List<GroupingArgument> arguments, ColumnAllocator allocator) {
        ColumnReference result =
                groupingResults.computeIfAbsent(arguments, _ -> allocator.createColumn(ColumnType.INT));
        resultIds.set(result.index());
        return result;
    }

    /**
     * Records that an output column with {@code expression} is the grouping key {@code key}. Call in the order of GROUP BY: as in
     * PostgreSQL, GROUPING of that expression refers to the first such key.
     */
    void addOutputKey(Expression expression, Expression key) {
        firstKeysByExpression.putIfAbsent(expression, key);
    }

    void setGroupingSets(List<List<Expression>> sets) {
        groupingSets = sets;
        keyInputIds = Relations.collectIds(sets.stream().flatMap(List::stream).toList());
    }

    boolean isPresent() {
        return !groupingSets.isEmpty() || !resultIds.isEmpty();
    }

    boolean computesAny(BitSet columnIds) {
        return resultIds.intersects(columnIds);
    }

    /** Returns whether the grouping is known, and leaves no way to use the input {@code column} outside an aggregate. */
    boolean hidesColumn(ColumnReference column) {
        return keyInputIds != null && isPresent() && !keyInputIds.get(column.index());
    }

    /** Restates an expression of the select list, HAVING or ORDER BY over the groups. Call after {@link #applyTo}. */
    Expression rewriteExpression(Expression expression, Scope scope, Subqueries subqueries) {
        if (!isPresent()) {
            return expression;
        }
        Expression rewritten = replaceKeys(expression, columnsByKey);
        BitSet ungroupedIds = subqueries.collectInputIds(List.of(rewritten));
        columnsByKey.values().forEach(column -> ungroupedIds.clear(column.index()));
        Optional<Scope.Field> field = scope.findAnyField(ungroupedIds);
        if (field.isPresent()) {
            throw createInvalidArgument("Column %s must be in GROUP BY or in an aggregate"
                    .formatted(SqlErrors.quoteValue(field.get().name())));
        }
        return rewritten;
    }

    /** Replaces the largest subexpressions that are keys of {@code columnsByKey}. */
    static Expression replaceKeys(Expression expression, Map<Expression, ColumnReference> columnsByKey) {
        ColumnReference column = expression instanceof Constant ? null : columnsByKey.get(expression);
        if (column != null) {
            return column;
        }
        if (!(expression instanceof Call call)) {
            return expression;
        }
        ColumnReference convertedColumn = findConvertedKey(call, columnsByKey);
        return convertedColumn != null
                ? Calls.createCast(convertedColumn, call.type())
                : new Call(
                        call.function(),
                        call.arguments().stream()
                                .map(argument -> replaceKeys(argument, columnsByKey))
                                .toList(),
                        call.type());
    }

    /** An enclosing expression removes the cast of a DATE to TIMESTAMP, and a cast changes the scale of a quotient. */
    private static @Nullable ColumnReference findConvertedKey(
            Call call, Map<Expression, ColumnReference> columnsByKey) {
        if (call.type().kind() == TypeKind.DATE) {
            return columnsByKey.get(Calls.createCast(call, ColumnType.TIMESTAMP));
        }
        return call.function() != ScalarFunction.DIVIDE
                ? null
                : columnsByKey.entrySet().stream()
                        .filter(entry -> Calls.findArguments(entry.getKey(), ScalarFunction.CHECKED_DIVIDE)
                                .equals(call.arguments()))
                        .map(Map.Entry::getValue)
                        .findFirst()
                        .orElse(null);
    }

    void applyTo(RelationBuilder builder, BindContext context) {
        List<List<ColumnReference>> sets = new ArrayList<>();
        boolean isPlain = groupingSets.size() <= 1 && groupingResults.isEmpty();
        for (List<Expression> keys : groupingSets.isEmpty() ? List.of(List.<Expression>of()) : groupingSets) {
            // Dates are dense, so they are grouped faster than their timestamps.
            sets.add(keys.stream()
                    .map(key -> isPlain ? Calls.removeDateCast(key) : key)
                    .map(key -> columnsByKey.computeIfAbsent(key, builder::toColumn))
                    .distinct()
                    .toList());
        }
        List<AggregateCall> calls = resultsByAggregate.keySet().stream()
                .map(aggregate -> aggregate.toCall(builder::toColumn))
                .toList();
        Relation.Aggregate finest = new Relation.Aggregate(
                builder.getRelation(),
                columnsByKey.values().stream().distinct().toList(),
                calls,
                List.copyOf(resultsByAggregate.values()));
        builder.setRelation(isPlain ? finest : uniteSets(finest, sets, context));
    }

    /** Computes each set from the groups of {@code finest} if its aggregates allow that, and else from its input. */
    private Relation uniteSets(Relation.Aggregate finest, List<List<ColumnReference>> sets, BindContext context) {
        boolean isDecomposable = finest.calls().stream().allMatch(Aggregation::isDecomposable)
                && Relations.findOuterColumns(finest).isEmpty()
                && sets.stream().anyMatch(set -> set.size() == finest.groups().size());
        Relation source = isDecomposable
                ? context.allocator.createShared(finest, finest.getColumns())
                : context.allocator.makeRepeatable(finest.input());
        List<Relation> inputs = new ArrayList<>();
        List<List<ColumnReference>> inputColumns = new ArrayList<>();
        for (List<ColumnReference> set : sets) {
            context.countNodes(Relations.countOperators(finest));
            List<AggregateCall> calls = new ArrayList<>(finest.calls());
            for (int index = 0; isDecomposable && index < calls.size(); index++) {
                AggregateCall.Kind kind = calls.get(index).kind();
                calls.set(
                        index,
                        createCall(
                                kind == AggregateCall.Kind.COUNT ? AggregateCall.Kind.SUM : kind,
                                finest.results().get(index)));
            }
            List<ColumnReference> results = calls.stream()
                    .map(call -> context.allocator.createColumn(call.type()))
                    .toList();
            List<Expression> outputs = new ArrayList<>();
            finest.groups()
                    .forEach(group -> outputs.add(set.contains(group) ? group : new Constant(null, group.type())));
            for (int index = 0; index < calls.size(); index++) {
                AggregateCall call = finest.calls().get(index);
                Expression result = Calls.createCast(results.get(index), call.type());
                outputs.add(
                        call.kind() == AggregateCall.Kind.COUNT
                                ? Calls.createCall(ScalarFunction.COALESCE, call.type(), result, Calls.createBigint(0))
                                : result);
            }
            groupingResults.keySet().forEach(arguments -> outputs.add(computeGrouping(arguments, set)));
            RelationBuilder builder = new RelationBuilder(context, new Relation.Aggregate(source, set, calls, results));
            inputColumns.add(builder.toColumns(outputs));
            inputs.add(builder.getRelation());
        }
        return new Relation.Union(
                inputs,
                inputColumns,
                Relations.concatenateLists(finest.getColumns(), List.copyOf(groupingResults.values())));
    }

    private static boolean isDecomposable(AggregateCall call) {
        return switch (call.kind()) {
            case COUNT, SUM, MIN, MAX -> !call.isDistinct();
            default -> false;
        };
    }

    /** Returns one bit for each of {@code arguments}, the last one lowest, that is 1 if {@code set} lacks its key. */
    private Constant computeGrouping(List<GroupingArgument> arguments, List<ColumnReference> set) {
        long bits = 0;
        for (GroupingArgument argument : arguments) {
            Expression key = argument.isOutputName
                    ? argument.expression
                    : firstKeysByExpression.getOrDefault(argument.expression, argument.expression);
            ColumnReference column = columnsByKey.get(key);
            if (column == null) {
                throw createInvalidArgument("The arguments of grouping must be expressions of GROUP BY");
            }
            bits = 2 * bits + (set.contains(column) ? 0 : 1);
        }
        return new Constant(bits, ColumnType.INT);
    }
}
