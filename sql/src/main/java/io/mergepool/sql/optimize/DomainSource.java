package io.mergepool.sql.optimize;

import io.mergepool.query.expression.Expression.ColumnReference;
import io.mergepool.sql.relation.ColumnAllocator;
import io.mergepool.sql.relation.Relation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A relation that contains every outer row of some subqueries, and has the same rows in each of its occurrences. */
public final class DomainSource {
    private final Relation relation;

    /** A subquery that is joined twice, as for NOT IN, reads one expansion of each of its shared subplans. */
    private final Map<List<ColumnReference>, Map<Integer, DomainPushdown.Expanded>> expansionsByOuterColumns =
            new HashMap<>();

    public DomainSource(Relation relation) {
        this.relation = relation;
    }

    public Relation getRelation() {
        return relation;
    }

    /** Returns whether a subquery has been decorrelated with a domain from this source. */
    public boolean isUsed() {
        return !expansionsByOuterColumns.isEmpty();
    }

    DomainPushdown createPushdown(ColumnAllocator allocator, List<ColumnReference> outerColumns) {
        return new DomainPushdown(
                allocator,
                relation,
                outerColumns,
                expansionsByOuterColumns.computeIfAbsent(outerColumns, _ -> new HashMap<>()));
    }
}
