package io.mergepool.sql.bind;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import io.mergepool.format.ColumnType;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.ColumnReference;
import io.mergepool.query.expression.Expression.Constant;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.query.plan.SortKey;
import io.mergepool.sql.parse.ExpressionSyntax;
import io.mergepool.sql.parse.QuerySyntax;
import io.mergepool.sql.relation.Relation;
import io.mergepool.sql.relation.Relations;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Binds the clauses of one SELECT after FROM, and applies them in the order that SQL defines. */
final class SelectBinder {
    private final BindContext context;
    private final Scope scope;
    private final ExpressionBinder expressions;
    private final RelationBuilder builder;
    private final List<String> names = new ArrayList<>();
    private final List<Operand> outputs = new ArrayList<>();

    /** Binding a subquery again would give another column, which a repeated expression could not be matched with. */
    private final Map<ExpressionSyntax, Integer> outputIndexesBySyntax = new HashMap<>();

    SelectBinder(BindContext context, Scope scope, Relation input) {
        this.context = context;
        this.scope = scope;
        this.expressions = new ExpressionBinder(context, scope);
        this.builder = new RelationBuilder(context, input);
    }

    BoundQuery bindSelect(QuerySyntax.Select select, QuerySyntax.Ordered ordered) {
        if (select.where() != null) {
            builder.addFilter(expressions.bindCondition(select.where(), "WHERE"));
        }
        scope.setNamedWindows(select.windowsByName());
        scope.setClause(Scope.Clause.SELECT);
        select.items().forEach(this::bindItem);
        scope.setOutputs(names, List.copyOf(outputs));
        scope.setClause(Scope.Clause.GROUP_BY);
        if (select.groupBy().sets().size() > 1) {
            select.groupBy().keys().forEach(this::materializeConstantKey);
            separateEqualKeys(select.groupBy().keys());
        }
        List<List<Expression>> groupingSets = select.groupBy().sets().stream()
                .map(set -> set.stream().map(this::bindGroupKey).toList())
                .toList();
        scope.aggregation.setGroupingSets(
                groupingSets.isEmpty() && select.having() != null ? List.of(List.of()) : groupingSets);
        scope.setClause(Scope.Clause.HAVING);
        Expression having =
                select.having() == null ? null : checkNoWindow(expressions.bindCondition(select.having(), "HAVING"));
        scope.setClause(Scope.Clause.SELECT);
        Expression qualify = select.qualify() == null ? null : expressions.bindCondition(select.qualify(), "QUALIFY");
        List<Windows.OrderKey> order = bindOrderKeys(ordered);
        List<Expression> distinctKeys = select.distinctKeys().stream()
                .map(key -> context.coercions.resolveOperand(bindSortOperand(key)))
                .toList();
        if (scope.aggregation.isPresent()) {
            scope.aggregation.applyTo(builder, context);
        }
        if (having != null) {
            builder.addFilter(rewriteExpression(having));
        }
        scope.windows.applyTo(builder, this::rewriteExpression, context.subqueries);
        if (qualify != null) {
            builder.addFilter(rewriteExpression(qualify));
        }
        if (!distinctKeys.isEmpty()) {
            Function<Expression, ColumnReference> columnSource = key -> builder.toColumn(rewriteExpression(key));
            builder.retainFirstRows(
                    distinctKeys.stream().map(columnSource).distinct().toList(),
                    order.stream().map(key -> key.toSortKey(columnSource)).toList());
        }
        UnaryOperator<Expression> rewriter = select.isDistinct() ? applyDistinct() : this::rewriteExpression;
        return applyOrder(ordered, order, rewriter);
    }

    /** Orders and limits {@code table}, whose columns are the only ones in scope. */
    BoundQuery bindOrder(BoundTable table, QuerySyntax.Ordered ordered) {
        names.addAll(table.names());
        outputs.addAll(Operand.ofAll(table.columns()));
        scope.setOutputs(names, List.copyOf(outputs));
        return applyOrder(ordered, bindOrderKeys(ordered), UnaryOperator.identity());
    }

    private void bindItem(QuerySyntax.SelectItem item) {
        if (item.expression() instanceof ExpressionSyntax.Wildcard wildcard) {
            List<Scope.Field> fields = scope.selectFields(wildcard.qualifier());
            if (fields.isEmpty()) {
                throw createInvalidArgument("%s matches no table of FROM".formatted(item.text()));
            }
            context.countNodes(fields.size());
            for (Scope.Field field : fields) {
                names.add(field.name());
                outputs.add(context.restoreUntypedNull(Operand.of(field.column())));
            }
        } else {
            outputs.add(expressions.bindOperand(item.expression()));
            if (!context.subqueries.isEmpty()) {
                outputIndexesBySyntax.putIfAbsent(item.expression(), outputs.size() - 1);
            }
            names.add(
                    item.alias() != null
                            ? item.alias()
                            : item.expression() instanceof ExpressionSyntax.ColumnName name
                                    ? name.parts().getLast()
                                    : item.text());
        }
    }

    /** In GROUP BY, a bare name is an input column before it is an output column. */
    private int findGroupOutput(ExpressionSyntax syntax) {
        boolean isInputColumn =
                syntax instanceof ExpressionSyntax.ColumnName name && scope.findField(name.parts()) != null;
        return isInputColumn ? -1 : findOutput(syntax, "GROUP BY");
    }

    /** A constant output that is a grouping key needs a column, because it is NULL in the sets that omit it. */
    private void materializeConstantKey(ExpressionSyntax syntax) {
        int outputIndex = findGroupOutput(syntax);
        if (outputIndex >= 0
                && context.coercions.resolveOperand(outputs.get(outputIndex)) instanceof Constant constant) {
            outputs.set(outputIndex, Operand.of(builder.toColumn(constant)));
            scope.setOutputs(names, List.copyOf(outputs));
        }
    }

    /** Two outputs with one expression need separate columns if both are grouping keys, because a set may omit only one. */
    private void separateEqualKeys(List<ExpressionSyntax> keySyntaxes) {
        Set<Operand> keys = new HashSet<>();
        int[] outputIndexes = keySyntaxes.stream()
                .distinct()
                .mapToInt(this::findKeyOutput)
                .filter(index -> index >= 0)
                .distinct()
                .toArray();
        List<Operand> originalOutputs = List.copyOf(outputs);
        for (int outputIndex : Arrays.stream(outputIndexes).sorted().toArray()) {
            Operand output = outputs.get(outputIndex);
            if (!keys.add(output)) {
                outputs.set(outputIndex, Operand.of(builder.copyColumn(context.coercions.resolveOperand(output))));
                scope.setOutputs(names, List.copyOf(outputs));
            }
        }
        for (int outputIndex : outputIndexes) {
            scope.aggregation.addOutputKey(
                    context.coercions.resolveOperand(originalOutputs.get(outputIndex)),
                    context.coercions.resolveOperand(outputs.get(outputIndex)));
        }
    }

    /** As in PostgreSQL, a key that is an expression over input columns stands for the first output with that expression. */
    private int findKeyOutput(ExpressionSyntax syntax) {
        int outputIndex = findGroupOutput(syntax);
        return outputIndex >= 0 ? outputIndex : outputs.indexOf(expressions.bindOperand(syntax));
    }

    private Expression bindGroupKey(ExpressionSyntax syntax) {
        Expression key = context.coercions.resolveOperand(bindOutputOrExpression(syntax, findGroupOutput(syntax)));
        if (scope.aggregation.computesAny(context.subqueries.collectInputIds(List.of(key)))) {
            throw createInvalidArgument("An aggregate in GROUP BY is not allowed");
        }
        return checkNoWindow(key);
    }

    /** A clause can reach a window function through the name or position of an output column. */
    private Expression checkNoWindow(Expression expression) {
        if (scope.windows.computesAny(context.subqueries.collectInputIds(List.of(expression)))) {
            throw createInvalidArgument(
                    "A window function is not allowed in " + scope.getClause().getName());
        }
        return expression;
    }

    private List<Windows.OrderKey> bindOrderKeys(QuerySyntax.Ordered ordered) {
        List<Windows.OrderKey> keys = new ArrayList<>();
        for (QuerySyntax.OrderItem item : ordered.order()) {
            for (Operand key : bindSortOperand(item.expression()).getElements()) {
                keys.add(new Windows.OrderKey(
                        context.coercions.resolveSortKey(key), item.isDescending(), item.isNullFirst()));
            }
        }
        return keys;
    }

    private Operand bindSortOperand(ExpressionSyntax syntax) {
        return bindOutputOrExpression(syntax, findOutput(syntax, "ORDER BY"));
    }

    private Operand bindOutputOrExpression(ExpressionSyntax syntax, int outputIndex) {
        return outputIndex >= 0 ? context.countCopy(outputs.get(outputIndex)) : expressions.bindOperand(syntax);
    }

    /**
     * Returns the index of the output column that {@code syntax} names, numbers or repeats, or -1. Within any other
     * expression, input columns come first.
     */
    private int findOutput(ExpressionSyntax syntax, String clauseName) {
        if (syntax instanceof ExpressionSyntax.ColumnName name && name.parts().size() == 1) {
            return scope.findOutput(name.parts().getFirst());
        }
        if (syntax instanceof ExpressionSyntax.Literal literal && literal.value() instanceof Long position) {
            if (position < 1 || position > outputs.size()) {
                throw createInvalidArgument(
                        "%s position %d is not between 1 and %d".formatted(clauseName, position, outputs.size()));
            }
            return position.intValue() - 1;
        }
        return outputIndexesBySyntax.getOrDefault(syntax, -1);
    }

    private Expression rewriteExpression(Expression expression) {
        return scope.aggregation.rewriteExpression(expression, scope, context.subqueries);
    }

    /** Removes duplicates, and returns the function that restates an output or sort key over the distinct rows. */
    private UnaryOperator<Expression> applyDistinct() {
        Map<Expression, ColumnReference> columnsByOutput = new LinkedHashMap<>();
        for (Operand output : outputs) {
            columnsByOutput.computeIfAbsent(
                    context.coercions.resolveOperand(output),
                    expression -> builder.toColumn(rewriteExpression(expression)));
        }
        List<ColumnReference> columns = List.copyOf(columnsByOutput.values());
        builder.setRelation(Relations.createDistinct(builder.getRelation(), columns));
        BitSet columnIds = Relations.collectIds(columns);
        return expression -> {
            Expression rewritten = Aggregation.replaceKeys(expression, columnsByOutput);
            if (!Relations.isSubset(context.subqueries.collectInputIds(List.of(rewritten)), columnIds)) {
                throw createInvalidArgument(
                        "With SELECT DISTINCT, ORDER BY can only use the expressions of the select list");
            }
            return rewritten;
        };
    }

    private BoundQuery applyOrder(
            QuerySyntax.Ordered ordered, List<Windows.OrderKey> order, UnaryOperator<Expression> rewriter) {
        // A join does not keep the order of its input, so the subqueries of the select list come before the sort.
        replaceOutputs(output -> builder.joinSubqueries(rewriter.apply(output)));
        List<SortKey> sortKeys = order.stream()
                .filter(key -> !(key.expression() instanceof Constant))
                .map(key -> key.toSortKey(rewriter.andThen(builder::toColumn)))
                .toList();
        long offset = bindRowCount(ordered.offset(), "OFFSET", 0);
        long rowLimit = bindRowCount(ordered.limit(), "LIMIT", PlanNode.NO_LIMIT);
        Relation.Order result = new Relation.Order(builder.getRelation(), sortKeys, offset, rowLimit);
        if (sortKeys.isEmpty() && !result.dropsRows()) {
            return new BoundQuery(result.input(), names, outputs);
        }
        replaceOutputs(builder::reuseColumn);
        return new BoundQuery(result, names, outputs);
    }

    private void replaceOutputs(UnaryOperator<Expression> replacer) {
        outputs.replaceAll(output -> output instanceof Operand.Untyped
                ? output
                : Operand.of(replacer.apply(context.coercions.resolveOperand(output))));
    }

    private long bindRowCount(@Nullable ExpressionSyntax syntax, String clauseName, long defaultCount) {
        if (syntax == null) {
            return defaultCount;
        }
        scope.setClause(Scope.Clause.LIMIT);
        long count = context.findConstant(expressions.bindOperand(syntax), ColumnType.BIGINT, clauseName)
                        instanceof Long value
                ? value
                : defaultCount;
        if (count < 0) {
            throw createInvalidArgument("%s is %d; expected 0 or more".formatted(clauseName, count));
        }
        return count;
    }
}
