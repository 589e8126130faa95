package io.mergepool.sql.parse;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The specification after OVER.
 *
 * @param baseName the entry of the WINDOW clause that this one extends
 */
public record WindowSyntax(
        @Nullable String baseName,
        List<ExpressionSyntax> partitionKeys,
        List<QuerySyntax.OrderItem> order,
        @Nullable Frame frame) {
    /**
     * The rows of a partition that a window function reads.
     *
     * @param isRange true for RANGE, false for ROWS
     */
    public record Frame(boolean isRange, Bound start, Bound end) {}

    /**
     * One end of a frame.
     *
     * @param offset present for PRECEDING and FOLLOWING
     */
    public record Bound(BoundKind kind, @Nullable ExpressionSyntax offset) {}

    /** In the order of the rows that they denote. */
    public enum BoundKind {
        UNBOUNDED_PRECEDING,
        PRECEDING,
        CURRENT_ROW,
        FOLLOWING,
        UNBOUNDED_FOLLOWING
    }
}
