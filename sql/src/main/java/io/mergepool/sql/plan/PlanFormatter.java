package io.mergepool.sql.plan;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import io.mergepool.format.Column;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.Call;
import io.mergepool.query.expression.Expression.ColumnReference;
import io.mergepool.query.expression.Expression.Constant;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.plan.AggregateCall;
import io.mergepool.query.plan.JoinKind;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.query.plan.SortKey;
import io.mergepool.query.plan.WindowCall;
import io.mergepool.query.value.Casts;
import io.mergepool.query.value.SqlErrors;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes a plan as the lines of EXPLAIN. Each operator is followed by its inputs, indented. */
public final class PlanFormatter {
    private static final int MAX_LINE_LENGTH = 2000;

    private final List<String> lines = new ArrayList<>();

    /** A shared subplan's input is listed at its first occurrence. */
    private final Map<Integer, List<String>> namesBySharedId = new HashMap<>();

    private int computedColumnCount;

    private PlanFormatter() {}

    public static List<String> formatPlan(PlanNode plan) {
        PlanFormatter formatter = new PlanFormatter();
        formatter.appendNode(plan, "");
        return formatter.lines;
    }

    /** Returns the names of the node's columns. A computed one is named $1, $2 and so on. */
    private List<String> appendNode(PlanNode node, String indentation) {
        List<String> sharedNames =
                node instanceof PlanNode.Shared shared ? namesBySharedId.get(shared.sharedId()) : null;
        int lineIndex = lines.size();
        lines.add("");
        List<List<String>> inputs = sharedNames != null
                ? List.of(sharedNames)
                : node.getInputs().stream()
                        .map(input -> appendNode(input, indentation + "  "))
                        .toList();
        List<String> inputNames = inputs.stream().flatMap(List::stream).toList();
        List<String> names = new ArrayList<>(inputs.isEmpty() ? List.of() : inputs.getFirst());
        String text = switch (node) {
            case PlanNode.Scan scan -> {
                List<String> tableNames = Lists.transform(scan.table().schema().columns(), Column::name);
                scan.columnIndexes().forEach(index -> names.add(tableNames.get(index)));
                yield "Scan %s %s%s".formatted(scan.table().name(), names, formatCondition(scan.filter(), tableNames));
            }
            case PlanNode.Values values -> {
                values.types().forEach(_ -> addComputed("", names));
                yield "Values %s rows %d".formatted(names, values.rows().size());
            }
            case PlanNode.Filter filter -> "Filter" + formatCondition(filter.condition(), inputNames);
            case PlanNode.Project project -> {
                names.clear();
                List<String> items = new ArrayList<>();
                for (Expression expression : project.expressions()) {
                    String item = formatExpression(expression, inputNames);
                    items.add(
                            expression instanceof ColumnReference && names.add(item) ? item : addComputed(item, names));
                }
                yield "Project " + items;
            }
            case PlanNode.Join join ->
                formatJoin(join, inputs.getFirst(), inputs.getLast(), names)
                        + formatCondition(join.condition(), inputNames);
            case PlanNode.Aggregate aggregate -> {
                names.clear();
                aggregate.groupIndexes().forEach(index -> names.add(inputNames.get(index)));
                String groups = names.isEmpty() ? "" : " by " + names;
                yield "Aggregate "
                        + aggregate.aggregates().stream()
                                .map(call -> addComputed(formatAggregate(call, inputNames), names))
                                .toList()
                        + groups;
            }
            case PlanNode.Window window ->
                "Window %s partition by %s order by %s"
                        .formatted(
                                window.calls().stream()
                                        .map(call -> addComputed(formatWindowCall(call, inputNames), names))
                                        .toList(),
                                Lists.transform(window.partitionIndexes(), inputNames::get),
                                formatOrder(window.sortKeys(), inputNames));
            case PlanNode.Sort sort -> "Sort " + formatOrder(sort.keys(), inputNames) + formatLimit(sort.rowLimit());
            case PlanNode.Limit limit -> "Limit offset " + limit.offset() + formatLimit(limit.rowLimit());
            case PlanNode.UnionAll _ -> "UnionAll";
            case PlanNode.Shared shared -> {
                namesBySharedId.put(shared.sharedId(), names);
                yield "Shared " + shared.sharedId();
            }
        };
        lines.set(lineIndex, Ascii.truncate(indentation + text, MAX_LINE_LENGTH, "..."));
        return names;
    }

    private String formatJoin(PlanNode.Join join, List<String> leftNames, List<String> rightNames, List<String> names) {
        List<String> keys = Lists.transform(
                join.keys(),
                key -> leftNames.get(key.leftIndex())
                        + (key.matchesNulls() ? " IS NOT DISTINCT FROM " : " = ")
                        + rightNames.get(key.rightIndex()));
        switch (join.kind()) {
            case INNER, LEFT, FULL -> names.addAll(rightNames);
            case MARK -> addComputed("", names);
            case SEMI, ANTI -> {}
        }
        String kind = join.kind() == JoinKind.MARK
                ? "MARK " + names.getLast()
                : join.kind().name();
        return String.format(
                Locale.ROOT,
                "Join %s %s estimated rows %.0f x %.0f",
                kind,
                keys,
                join.leftRowCount(),
                join.rightRowCount());
    }

    private String addComputed(String definition, List<String> names) {
        names.add("$" + ++computedColumnCount);
        return names.getLast() + " = " + definition;
    }

    private static String formatAggregate(AggregateCall call, List<String> names) {
        return "%s(%s%s%s)%s"
                .formatted(
                        Ascii.toLowerCase(call.kind().name()),
                        call.isDistinct() ? "DISTINCT " : "",
                        call.argumentIndex() == AggregateCall.NO_COLUMN ? "*" : names.get(call.argumentIndex()),
                        call.fraction() > 0 ? ", " + call.fraction() : "",
                        call.filterIndex() == AggregateCall.NO_COLUMN
                                ? ""
                                : " filter " + names.get(call.filterIndex()));
    }

    private static String formatWindowCall(WindowCall call, List<String> names) {
        return call.aggregate() != null
                ? formatAggregate(call.aggregate(), names)
                : formatCall(call.kind(), Lists.transform(call.argumentIndexes(), names::get));
    }

    private static List<String> formatOrder(List<SortKey> keys, List<String> names) {
        return Lists.transform(
                keys,
                key -> names.get(key.columnIndex())
                        + (key.isDescending() ? " DESC" : "")
                        + (key.isNullFirst() ? " NULLS FIRST" : ""));
    }

    private static String formatLimit(long rowLimit) {
        return rowLimit == PlanNode.NO_LIMIT ? "" : " limit " + rowLimit;
    }

    private static String formatCondition(Expression condition, List<String> names) {
        return condition.equals(Expression.TRUE) ? "" : " where " + formatExpression(condition, names);
    }

    private static String formatExpression(Expression expression, List<String> names) {
        return switch (expression) {
            case ColumnReference column -> names.get(column.index());
            case Constant constant ->
                switch (constant.value()) {
                    case null -> "NULL";
                    case String text -> SqlErrors.quoteValue(text);
                    case Object value -> Casts.formatValue(value);
                };
            case Call call -> {
                List<String> arguments = call.arguments().stream()
                        .map(argument -> formatExpression(argument, names))
                        .toList();
                String operator = findOperator(call.function());
                if (call.function() == ScalarFunction.CAST) {
                    yield arguments.getFirst() + "::" + call.type();
                }
                yield operator == null
                        ? formatCall(call.function(), arguments)
                        : "(" + String.join(" " + operator + " ", arguments) + ")";
            }
        };
    }

    private static String formatCall(Enum<?> function, List<String> arguments) {
        return Ascii.toLowerCase(function.name()) + "(" + String.join(", ", arguments) + ")";
    }

    private static @Nullable String findOperator(ScalarFunction function) {
        return switch (function) {
            case AND, OR -> function.name();
            case EQUAL -> "=";
            case NOT_EQUAL -> "<>";
            case LESS -> "<";
            case LESS_OR_EQUAL -> "<=";
            case GREATER -> ">";
            case GREATER_OR_EQUAL -> ">=";
            case ADD, CHECKED_ADD -> "+";
            case SUBTRACT -> "-";
            case MULTIPLY, CHECKED_MULTIPLY, STICKY_MULTIPLY -> "*";
            case DIVIDE, CHECKED_DIVIDE, STICKY_DIVIDE -> "/";
            case REMAINDER -> "%";
            case CONCAT -> "||";
            default -> null;
        };
    }
}
