package io.mergepool.sql.relation;

import io.mergepool.format.ColumnType;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.ColumnReference;
import java.util.List;

/** Hands out the identifiers of one statement's columns and shared subplans. */
public final class ColumnAllocator {
    private int columnCount;
    private int sharedCount;

    public ColumnReference createColumn(ColumnType type) {
        return new ColumnReference(columnCount++, type);
    }

    /** Returns a new column with the type of each of {@code expressions}. */
    public List<ColumnReference> createColumns(List<? extends Expression> expressions) {
        return expressions.stream()
                .map(expression -> createColumn(expression.type()))
                .toList();
    }

    /** Returns a relation with the rows of {@code relation}, which are the same in each of its occurrences in a plan. */
    public Relation makeRepeatable(Relation relation) {
        return Relations.isDeterministic(relation) ? relation : createShared(relation, relation.getColumns());
    }

    public Relation.Shared createShared(Relation input, List<ColumnReference> columns) {
        return new Relation.Shared(
                sharedCount++, input, columns.stream().distinct().toList());
    }
}
