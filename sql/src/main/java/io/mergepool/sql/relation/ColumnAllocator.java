package io.mergepool.sql.relation;

import io.mergepool.format.ColumnType;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.ColumnReference;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.value.Casts;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Hands out the identifiers of one statement's columns and shared subplans. */
public final class ColumnAllocator {
    /** The integer digits that hold any BIGINT, signed or not. A number with more is called large. */
    public static final int MAX_ORDINARY_INTEGER_DIGITS = 20;

    private int columnCount;
    private int sharedCount;
    private final BitSet namedQueryIds = new BitSet();

    /** The columns whose type has room for large numbers only because it is that of a sum or a product. */
    private final BitSet widenedColumnIds = new BitSet();

    public ColumnReference createColumn(ColumnType type) {
        return new ColumnReference(columnCount++, type);
    }

    /** Returns a new column whose values are those of {@code source}, or aggregates of them. */
    public ColumnReference createColumn(ColumnType type, @Nullable Expression source) {
        ColumnReference column = createColumn(type);
        widenedColumnIds.set(column.index(), source != null && !declaresLargeNumbers(source));
        return column;
    }

    /** Returns whether {@code expression} comes from a stored column, a cast or a constant whose type holds large numbers. */
    public boolean declaresLargeNumbers(Expression expression) {
        return Casts.countIntegerDigits(expression.type()) > MAX_ORDINARY_INTEGER_DIGITS
                && switch (expression) {
                    case Expression.Constant _ -> true;
                    case ColumnReference column -> !widenedColumnIds.get(column.index());
                    case Expression.Call call ->
                        call.function() == ScalarFunction.CAST
                                || call.arguments().stream().anyMatch(this::declaresLargeNumbers);
                };
    }

    /** Returns a new column with the type of each of {@code expressions}. */
    public List<ColumnReference> createColumns(List<? extends Expression> expressions) {
        return expressions.stream()
                .map(expression -> createColumn(expression.type(), expression))
                .toList();
    }

    /** Returns a relation with the rows of {@code relation}, which are the same in each of its occurrences in a plan. */
    public Relation makeRepeatable(Relation relation) {
        return Relations.isDeterministic(relation) ? relation : createShared(relation, relation.getColumns());
    }

    /** Like {@link #createShared} for a WITH query, whose uses may be in different subqueries. */
    public Relation.Shared createNamedQuery(Relation input, List<ColumnReference> columns) {
        namedQueryIds.set(sharedCount);
        return createShared(input, columns);
    }

    public boolean isNamedQuery(Relation relation) {
        return relation instanceof Relation.Shared shared && namedQueryIds.get(shared.sharedId());
    }

    public Relation.Shared createShared(Relation input, List<ColumnReference> columns) {
        return new Relation.Shared(
                sharedCount++, input, columns.stream().distinct().toList());
    }
}
