package io.mergepool.sql.bind;

import static java.util.Objects.requireNonNull;

import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.ColumnReference;
import io.mergepool.query.expression.Expressions;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.sql.relation.ColumnAllocator;
import io.mergepool.sql.relation.Relation;
import io.mergepool.sql.relation.Relations;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The subqueries in a statement's expressions. A placeholder column stands for each until it is joined. */
final class Subqueries {
    private final ColumnAllocator allocator;
    private final Map<ColumnReference, Subquery> subqueriesByPlaceholder = new HashMap<>();

    sealed interface Subquery {
        Relation relation();
    }

    /** {@code relation} has at most one row. */
    record Scalar(Relation relation, ColumnReference value) implements Subquery {}

    /**
     * Whether {@code condition} holds for any row of {@code relation}, in three-valued logic.
     *
     * @param condition {@code operands comparison columns}; for EXISTS both lists are empty
     */
    record Match(
            Relation relation,
            List<Expression> operands,
            ScalarFunction comparison,
            List<ColumnReference> columns,
            Expression condition)
            implements Subquery {
        Match mapExpressions(UnaryOperator<Expression> mapper) {
            return new Match(
                    relation, operands.stream().map(mapper).toList(), comparison, columns, mapper.apply(condition));
        }

        Match withRelation(Relation otherRelation) {
            return new Match(otherRelation, operands, comparison, columns, condition);
        }
    }

    Subqueries(ColumnAllocator allocator) {
        this.allocator = allocator;
    }

    ColumnReference addSubquery(Subquery subquery) {
        ColumnReference placeholder =
                allocator.createColumn(subquery instanceof Scalar scalar ? scalar.value() : Expression.TRUE);
        subqueriesByPlaceholder.put(placeholder, subquery);
        return placeholder;
    }

    @Nullable
    Subquery findSubquery(Expression expression) {
        return expression instanceof ColumnReference column ? subqueriesByPlaceholder.get(column) : null;
    }

    boolean isEmpty() {
        return subqueriesByPlaceholder.isEmpty();
    }

    /** Returns the placeholders in {@code expression}, each after those in its own operands. */
    List<ColumnReference> listPlaceholders(Expression expression) {
        Set<ColumnReference> placeholders = new LinkedHashSet<>();
        collectPlaceholders(expression, placeholders);
        return List.copyOf(placeholders);
    }

    private void collectPlaceholders(Expression expression, Set<ColumnReference> placeholders) {
        Expressions.visitColumns(expression, column -> {
            Subquery subquery = findSubquery(column);
            if (subquery != null && !placeholders.contains(column)) {
                if (subquery instanceof Match match) {
                    collectPlaceholders(match.condition(), placeholders);
                }
                placeholders.add(column);
            }
        });
    }

    /** Returns the columns that {@code expressions} read, directly or from within their subqueries. */
    BitSet collectInputIds(List<? extends Expression> expressions) {
        BitSet columnIds = Relations.collectIds(expressions);
        List<ColumnReference> placeholders = expressions.stream()
                .flatMap(expression -> listPlaceholders(expression).stream())
                .toList();
        for (ColumnReference placeholder : placeholders) {
            Subquery subquery = requireNonNull(findSubquery(placeholder));
            columnIds.or(Relations.collectIds(Relations.findOuterColumns(subquery.relation())));
            if (subquery instanceof Match match) {
                columnIds.or(Relations.collectIds(match.operands()));
            }
        }
        columnIds.andNot(Relations.collectIds(placeholders));
        return columnIds;
    }
}
