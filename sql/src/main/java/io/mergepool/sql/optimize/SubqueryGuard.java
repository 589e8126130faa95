package io.mergepool.sql.optimize;

import io.mergepool.format.ColumnType;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.ColumnReference;
import io.mergepool.query.plan.AggregateCall;
import io.mergepool.sql.relation.Calls;
import io.mergepool.sql.relation.ColumnAllocator;
import io.mergepool.sql.relation.Relation;
import io.mergepool.sql.relation.Relations;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.function.Predicate;

/**
 * Keeps a subquery in a branch of CASE or COALESCE from failing for the outer rows that do not take that branch. The
 * <em>guard</em> is the condition under which they take it.
 */
public final class SubqueryGuard {
    private SubqueryGuard() {}

    /** Returns whether {@code relation} has an expression that can fail and that a guard would keep from being evaluated. */
    public static boolean needsGuard(Relation relation) {
        if (relation instanceof Relation.Shared
                && Relations.findOuterColumns(relation).isEmpty()) {
            return false;
        }
        for (Expression expression : Relations.getExpressions(relation)) {
            // A guard multiplies a subquery's work, so a mere chance of overflow, as in day - 1, gets none.
            if (Calls.isPartial(expression)) {
                BitSet inputIds = new BitSet();
                relation.getInputs().forEach(input -> inputIds.or(input.getColumnIds()));
                // A condition on the subquery's own columns is evaluated in its scan, before any guard.
                if (!Relations.readsOnly(expression, inputIds) || relation instanceof Relation.Compute) {
                    return true;
                }
            }
        }
        return relation.getInputs().stream().anyMatch(SubqueryGuard::needsGuard);
    }

    /** Like {@link #needsGuard(Relation)} for a scalar subquery, whose last computations may move into the branch. */
    public static boolean needsGuard(Relation subquery, ColumnReference value) {
        Relation input = Decorrelator.inlineComputations(subquery, value).relation();
        return needsGuard(Decorrelator.hasOneRow(input) ? input : subquery);
    }

    /**
     * Returns a subquery with the rows of {@code subquery} for each row of {@code source} that satisfies {@code guard}.
     * It is evaluated only for those, and reads the columns of {@code source} only in equalities at its top.
     */
    public static Relation applyGuard(Relation subquery, Expression guard, Relation source, ColumnAllocator allocator) {
        BitSet sourceIds = source.getColumnIds();
        List<ColumnReference> outerColumns = Relations.findOuterColumns(subquery).stream()
                .filter(column -> sourceIds.get(column.index()))
                .toList();
        // A filter by the guard itself could move below a join, to rows for which the guard fails.
        ColumnReference isRowSelected = allocator.createColumn(ColumnType.BOOLEAN);
        ColumnReference isValueSelected = allocator.createColumn(ColumnType.BOOLEAN);
        Relation selectedValues = new Relation.Filter(
                new Relation.Aggregate(
                        new Relation.Compute(source, List.of(guard), List.of(isRowSelected)),
                        outerColumns,
                        List.of(new AggregateCall(
                                AggregateCall.Kind.MAX,
                                isRowSelected.index(),
                                false,
                                AggregateCall.NO_COLUMN,
                                0,
                                ColumnType.BOOLEAN)),
                        List.of(isValueSelected)),
                List.of(isValueSelected));
        // The columns of queries further out pass through the domain too, because the guard may protect their use.
        List<ColumnReference> domainColumns = new ArrayList<>(outerColumns);
        Relations.findOuterColumns(subquery).stream()
                .filter(column -> !sourceIds.get(column.index()))
                .forEach(domainColumns::add);
        domainColumns.add(isValueSelected);
        // A WITH query that reads no column of the source may also occur outside the subquery.
        Predicate<Relation> needsDomain = relation -> DomainPushdown.readsAny(relation, outerColumns)
                || (!allocator.isNamedQuery(relation) && needsGuard(relation));
        DomainPushdown.Expanded expanded = new DomainPushdown(
                        allocator, selectedValues, domainColumns, new HashMap<>(), needsDomain)
                .expandRelation(subquery);
        return Relations.addFilter(expanded.relation(), Relations.matchColumns(outerColumns, expanded.domainColumns()));
    }
}
