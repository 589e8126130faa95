package io.mergepool.sql.parse;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** An item of a FROM clause. Its {@code columnNames} rename the leading columns. Immutable. */
public sealed interface TableSyntax {
    record Named(List<String> nameParts, @Nullable String alias, List<String> columnNames) implements TableSyntax {}

    record Derived(
            QuerySyntax query, boolean isLateral, @Nullable String alias, List<String> columnNames)
            implements TableSyntax {}

    /** A cross join is INNER without a {@code condition}, {@code usingNames} or {@code isNatural}. */
    record Joined(
            JoinType type,
            TableSyntax left,
            TableSyntax right,
            @Nullable ExpressionSyntax condition,
            List<String> usingNames,
            boolean isNatural)
            implements TableSyntax {}

    enum JoinType {
        INNER,
        LEFT,
        RIGHT,
        FULL
    }
}
