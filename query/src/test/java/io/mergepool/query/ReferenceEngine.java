package io.mergepool.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.ObjectArrays;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.expression.ScalarFunctions;
import io.mergepool.query.plan.AggregateCall;
import io.mergepool.query.plan.JoinKey;
import io.mergepool.query.plan.JoinKind;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.query.plan.SortKey;
import io.mergepool.query.plan.WindowCall;
import io.mergepool.query.value.Casts;
import io.mergepool.query.value.SqlValues;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Evaluates a plan row by row, as the comments of {@link PlanNode} specify. */
record ReferenceEngine(EngineGroup group) {
    /** Returns the rows in a form and an order in which equal results are equal lists. */
    static List<String> formatRows(List<Object[]> rows, boolean isOrdered) {
        Stream<String> lines = rows.stream()
                .map(row -> Arrays.stream(row)
                        .map(value -> value instanceof Double number
                                ? Float.toString((float) (number + 0.0123456789))
                                : String.valueOf(value))
                        .collect(Collectors.joining("|")));
        return (isOrdered ? lines : lines.sorted()).toList();
    }

    static void checkRows(List<Object[]> actualRows, List<Object[]> expectedRows, PlanNode plan) {
        boolean isOrdered = plan instanceof PlanNode.Sort || plan instanceof PlanNode.Limit;
        List<String> actual = formatRows(actualRows, isOrdered);
        List<String> expected = formatRows(expectedRows, isOrdered);
        int index = Arrays.mismatch(actual.toArray(), expected.toArray());
        assertThat(index)
                .withFailMessage(() -> "Row %d of %d is %s, expected %s of %d: %s"
                        .formatted(
                                index,
                                actual.size(),
                                Iterables.get(actual, index, null),
                                Iterables.get(expected, index, null),
                                expected.size(),
                                plan.toString().replaceAll("schema=.*?shardCount|type=", "")))
                .isNegative();
    }

    void checkPlan(PlanNode plan) {
        checkRows(group.runPlan(plan), evaluatePlan(plan), plan);
    }

    List<Object[]> evaluatePlan(PlanNode node) {
        List<List<Object[]>> inputs =
                node.getInputs().stream().map(this::evaluatePlan).toList();
        Stream<Object[]> rows = inputs.stream().flatMap(List::stream);
        return switch (node) {
            case PlanNode.Scan scan ->
                group.getRows(scan.table()).stream()
                        .filter(row -> isTrue(scan.filter(), row))
                        .map(row -> selectColumns(row, scan.columnIndexes()))
                        .toList();
            case PlanNode.Values values -> values.rows();
            case PlanNode.Filter filter ->
                rows.filter(row -> isTrue(filter.condition(), row)).toList();
            case PlanNode.Project project ->
                rows.map(row -> project.expressions().stream()
                                .map(expression -> evaluateExpression(expression, row))
                                .toArray())
                        .toList();
            case PlanNode.Join join -> joinRows(join, inputs.getFirst(), inputs.getLast());
            case PlanNode.Aggregate aggregate ->
                (aggregate.groupIndexes().isEmpty()
                                ? inputs
                                : groupRows(inputs.getFirst(), aggregate.groupIndexes())
                                        .values())
                        .stream()
                                .map(members -> concatenateRows(
                                        members.isEmpty()
                                                ? new Object[0]
                                                : selectColumns(members.getFirst(), aggregate.groupIndexes()),
                                        aggregate.aggregates().stream()
                                                .map(call -> aggregateRows(call, members))
                                                .toArray()))
                                .toList();
            case PlanNode.Window window ->
                groupRows(rows.sorted(createOrder(window.sortKeys())).toList(), window.partitionIndexes())
                        .values()
                        .stream()
                        .flatMap(partition -> IntStream.range(0, partition.size())
                                .mapToObj(index -> concatenateRows(
                                        partition.get(index),
                                        window.calls().stream()
                                                .map(call ->
                                                        evaluateWindowCall(call, window.sortKeys(), partition, index))
                                                .toArray())))
                        .toList();
            case PlanNode.Sort sort ->
                rows.sorted(createOrder(sort.keys())).limit(sort.rowLimit()).toList();
            case PlanNode.Limit limit ->
                rows.skip(limit.offset()).limit(limit.rowLimit()).toList();
            case PlanNode.UnionAll _, PlanNode.Shared _ -> rows.toList();
        };
    }

    private static boolean isTrue(Expression condition, Object[] row) {
        return evaluateExpression(condition, row) instanceof Boolean value && value;
    }

    private static Object evaluateExpression(Expression expression, Object[] row) {
        if (!(expression instanceof Expression.Call call)) {
            return expression instanceof Expression.ColumnReference column
                    ? row[column.index()]
                    : ((Expression.Constant) expression).value();
        }
        Object[] values = new Object[call.arguments().size()];
        for (int index = 0; index < values.length; index++) {
            boolean isCaseResult = call.function() == ScalarFunction.CASE && index % 2 == 1;
            if (isCaseResult && !Objects.equals(values[index - 1], true)) {
                continue;
            }
            values[index] = evaluateExpression(call.arguments().get(index), row);
            if (switch (call.function()) {
                case AND, OR -> Objects.equals(values[index], call.function() == ScalarFunction.OR);
                case COALESCE -> values[index] != null;
                default -> isCaseResult;
            }) {
                break;
            }
        }
        return ScalarFunctions.evaluateCall(call, values);
    }

    private static Object[] selectColumns(Object[] row, List<Integer> indexes) {
        return indexes.stream().map(index -> row[index]).toArray();
    }

    private static Object[] concatenateRows(Object[] left, Object[] right) {
        return ObjectArrays.concat(left, right, Object.class);
    }

    private static Map<List<Object>, List<Object[]>> groupRows(List<Object[]> rows, List<Integer> indexes) {
        return rows.stream().collect(Collectors.groupingBy(row -> createKey(row, indexes)));
    }

    private static List<Object> createKey(Object[] row, List<Integer> indexes) {
        return indexes.stream().map(index -> normalizeValue(row[index])).toList();
    }

    private static Object normalizeValue(Object value) {
        return value instanceof Double number ? (Object) (number + 0.0) : value;
    }

    private static Comparator<Object[]> createOrder(List<SortKey> keys) {
        Comparator<Object[]> order = (_, _) -> 0;
        for (SortKey key : keys) {
            Comparator<Object> values = key.isDescending()
                    ? (left, right) -> SqlValues.compareValues(right, left)
                    : SqlValues::compareValues;
            order = order.thenComparing(
                    row -> row[key.columnIndex()],
                    key.isNullFirst() ? Comparator.nullsFirst(values) : Comparator.nullsLast(values));
        }
        return order;
    }

    private static List<Object[]> joinRows(
            PlanNode.Join join, List<Object[]> leftRows, List<Object[]> sharedRightRows) {
        List<Object[]> rightRows = sharedRightRows.stream().map(Object[]::clone).toList();
        Map<List<Object>, List<Object[]>> rightByKey = groupRows(
                rightRows, join.keys().stream().map(JoinKey::rightIndex).toList());
        Set<Object[]> matchedRight = Collections.newSetFromMap(new IdentityHashMap<>());
        Object[] rightNulls = new Object[join.right().getColumnTypes().size()];
        List<Object[]> result = new ArrayList<>();
        for (Object[] left : leftRows) {
            List<Object[]> matches =
                    join.keys().stream().anyMatch(key -> !key.matchesNulls() && left[key.leftIndex()] == null)
                            ? List.of()
                            : rightByKey
                                    .getOrDefault(
                                            createKey(
                                                    left,
                                                    join.keys().stream()
                                                            .map(JoinKey::leftIndex)
                                                            .toList()),
                                            List.of())
                                    .stream()
                                    .filter(right -> isTrue(join.condition(), concatenateRows(left, right)))
                                    .toList();
            switch (join.kind()) {
                case SEMI, ANTI ->
                    result.addAll(
                            Collections.nCopies(matches.isEmpty() == (join.kind() == JoinKind.ANTI) ? 1 : 0, left));
                case MARK -> result.add(concatenateRows(left, new Object[] {!matches.isEmpty()}));
                default -> {
                    matchedRight.addAll(matches);
                    (matches.isEmpty() && join.kind() != JoinKind.INNER ? List.<Object[]>of(rightNulls) : matches)
                            .forEach(right -> result.add(concatenateRows(left, right)));
                }
            }
        }
        Object[] leftNulls = new Object[join.left().getColumnTypes().size()];
        rightRows.stream()
                .filter(right -> join.kind() == JoinKind.FULL && !matchedRight.contains(right))
                .forEach(right -> result.add(concatenateRows(leftNulls, right)));
        return result;
    }

    private static Object aggregateRows(AggregateCall call, List<Object[]> rows) {
        Stream<Object> arguments = rows.stream()
                .filter(row -> call.filterIndex() < 0 || Objects.equals(row[call.filterIndex()], true))
                .map(row -> call.argumentIndex() < 0 ? (Object) 1L : normalizeValue(row[call.argumentIndex()]))
                .filter(Objects::nonNull);
        List<Object> values = (call.isDistinct() ? arguments.distinct() : arguments)
                .sorted(SqlValues::compareValues)
                .toList();
        int count = values.size();
        if (count == 0 || call.kind() == AggregateCall.Kind.COUNT) {
            return call.kind() == AggregateCall.Kind.COUNT ? (Object) (long) count : null;
        }
        int rank = Math.max(0, (int) Math.ceil(call.fraction() * count) - 1);
        return switch (call.kind()) {
            case MIN -> values.getFirst();
            case MAX -> values.getLast();
            case SUM -> Casts.castValue(sumValues(values), call.type());
            case AVG -> sumValues(values).doubleValue() / count;
            case PERCENTILE_DISC -> values.get(rank);
            case PERCENTILE_DISC_DESCENDING -> values.reversed().get(rank);
            case PERCENTILE_CONT -> {
                double position = call.fraction() * (count - 1);
                double lower = (Double) values.get((int) position);
                yield lower + ((Double) values.get((int) Math.ceil(position)) - lower) * (position % 1);
            }
            default -> {
                double mean = sumValues(values).doubleValue() / count;
                int divisor = call.kind().name().endsWith("SAMP") ? count - 1 : count;
                double variance = values.stream()
                                .mapToDouble(value -> Math.pow((Double) value - mean, 2))
                                .sum()
                        / divisor;
                yield divisor == 0 ? null : call.kind().name().startsWith("VAR") ? variance : Math.sqrt(variance);
            }
        };
    }

    private static Number sumValues(List<Object> values) {
        return values.getFirst() instanceof Double
                ? (Number) values.stream().mapToDouble(Double.class::cast).sum()
                : values.stream().map(SqlValues::toDecimal).reduce(BigDecimal.ZERO, BigDecimal::add);
    }

    private static Object evaluateWindowCall(WindowCall call, List<SortKey> keys, List<Object[]> rows, int index) {
        Object[] arguments = selectColumns(rows.get(index), call.argumentIndexes());
        int start = findBound(call.start(), keys, rows, index, 0);
        List<Object[]> frame = rows.subList(start, Math.max(start, findBound(call.end(), keys, rows, index, 1)));
        int peerStart = findBound(new WindowCall.FrameBound.Peers(), keys, rows, index, 0);
        return switch (call.kind()) {
            case ROW_NUMBER -> index + 1L;
            case RANK -> peerStart + 1L;
            case DENSE_RANK ->
                (long) groupRows(
                                rows.subList(0, index + 1),
                                keys.stream().map(SortKey::columnIndex).toList())
                        .size();
            case PERCENT_RANK -> peerStart / Math.max(1.0, rows.size() - 1);
            case CUME_DIST -> (double) findBound(new WindowCall.FrameBound.Peers(), keys, rows, index, 1) / rows.size();
            case NTILE ->
                LongStream.range(0, rows.size())
                        .map(row -> row % (Long) arguments[0] + 1)
                        .sorted()
                        .toArray()[index];
            case LAG, LEAD ->
                arguments[1] == null
                        ? null
                        : readValue(
                                rows,
                                index + (call.kind() == WindowCall.Kind.LAG ? -1 : 1) * (Long) arguments[1],
                                call,
                                arguments[2]);
            case FIRST_VALUE -> readValue(frame, 0, call, null);
            case LAST_VALUE -> readValue(frame, frame.size() - 1L, call, null);
            case NTH_VALUE -> readValue(frame, (Long) arguments[1] - 1, call, null);
            case AGGREGATE -> aggregateRows(call.aggregate(), frame);
        };
    }

    private static Object readValue(List<Object[]> rows, long index, WindowCall call, Object defaultValue) {
        return index >= 0 && index < rows.size()
                ? rows.get((int) index)[call.argumentIndexes().getFirst()]
                : defaultValue;
    }

    /** @param endOffset 0 for the start of the frame, and 1 for its exclusive end */
    private static int findBound(
            WindowCall.FrameBound bound, List<SortKey> keys, List<Object[]> rows, int index, int endOffset) {
        if (bound instanceof WindowCall.FrameBound.Unbounded) {
            return endOffset * rows.size();
        }
        if (bound instanceof WindowCall.FrameBound.Rows offset) {
            return Math.clamp(index + offset.offset() + endOffset, 0, rows.size());
        }
        Object[] boundRow = rows.get(index).clone();
        if (bound instanceof WindowCall.FrameBound.Range range) {
            boundRow[keys.getFirst().columnIndex()] = boundRow[range.columnIndex()];
        }
        Comparator<Object[]> order = createOrder(keys);
        return (int) rows.stream()
                .filter(row -> order.compare(row, boundRow) < endOffset)
                .count();
    }
}
