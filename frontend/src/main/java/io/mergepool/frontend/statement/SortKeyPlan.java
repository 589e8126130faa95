package io.mergepool.frontend.statement;

import io.mergepool.format.ColumnType;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.query.plan.SortKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A sorted query that also returns its sort keys, after its own columns if they are not among them. Two of its results that have the same
 * rows differ at most in the order of ties, which SQL leaves open.
 *
 * @param keyIndexes the output columns that have the keys
 */
record SortKeyPlan(PlanNode plan, List<Integer> keyIndexes) {
    /** Returns nothing unless only projections, filters and limits follow a sort in {@code query}. */
    static Optional<SortKeyPlan> addSortKeys(PlanNode query) {
        return switch (query) {
            case PlanNode.Sort sort ->
                Optional.of(new SortKeyPlan(
                        sort, sort.keys().stream().map(SortKey::columnIndex).toList()));
            case PlanNode.Project project ->
                addSortKeys(project.input()).map(input -> input.projectColumns(project.expressions()));
            case PlanNode.Filter filter ->
                addSortKeys(filter.input())
                        .map(input ->
                                new SortKeyPlan(new PlanNode.Filter(input.plan, filter.condition()), input.keyIndexes));
            case PlanNode.Limit limit ->
                addSortKeys(limit.input())
                        .map(input -> new SortKeyPlan(
                                new PlanNode.Limit(input.plan, limit.offset(), limit.rowLimit()), input.keyIndexes));
            default -> Optional.empty();
        };
    }

    private SortKeyPlan projectColumns(List<Expression> expressions) {
        List<ColumnType> types = plan.getColumnTypes();
        List<Expression> outputs = new ArrayList<>(expressions);
        List<Integer> outputKeyIndexes = new ArrayList<>();
        for (int keyIndex : keyIndexes) {
            Expression key = new Expression.ColumnReference(keyIndex, types.get(keyIndex));
            if (!outputs.contains(key)) {
                outputs.add(key);
            }
            outputKeyIndexes.add(outputs.indexOf(key));
        }
        return new SortKeyPlan(new PlanNode.Project(plan, outputs), outputKeyIndexes);
    }
}
