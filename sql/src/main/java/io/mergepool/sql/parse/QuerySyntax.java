package io.mergepool.sql.parse;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A query as written. Immutable. */
public sealed interface QuerySyntax {
    /**
     * One SELECT block.
     *
     * @param distinctKeys the expressions of DISTINCT ON
     */
    record Select(
            boolean isDistinct,
            List<ExpressionSyntax> distinctKeys,
            List<SelectItem> items,
            @Nullable TableSyntax from,
            @Nullable ExpressionSyntax where,
            GroupBy groupBy,
            @Nullable ExpressionSyntax having,
            Map<String, WindowSyntax> windowsByName,
            @Nullable ExpressionSyntax qualify)
            implements QuerySyntax {}

    /**
     * @param keys the keys of all sets, with duplicates. First occurrences are in the order of the statement's text
     * @param sets one set for a plain GROUP BY, and none without that clause
     */
    record GroupBy(List<ExpressionSyntax> keys, List<List<ExpressionSyntax>> sets) {}

    record ValueRows(List<List<ExpressionSyntax>> rows) implements QuerySyntax {}

    record SetOperation(SetOperator operator, boolean keepsDuplicates, QuerySyntax left, QuerySyntax right)
            implements QuerySyntax {}

    record Ordered(
            QuerySyntax query,
            List<OrderItem> order,
            @Nullable ExpressionSyntax offset,
            @Nullable ExpressionSyntax limit)
            implements QuerySyntax {}

    record With(List<NamedQuery> namedQueries, QuerySyntax query) implements QuerySyntax {}

    enum SetOperator {
        UNION,
        INTERSECT,
        EXCEPT
    }

    /**
     * One entry of a select list.
     *
     * @param text the source of {@code expression}, which names the column if nothing else does
     */
    record SelectItem(ExpressionSyntax expression, @Nullable String alias, String text) {}

    record OrderItem(ExpressionSyntax expression, boolean isDescending, boolean isNullFirst) {}

    record NamedQuery(String name, List<String> columnNames, QuerySyntax query) {}
}
