package io.mergepool.sql.optimize;

import io.mergepool.query.SqlLimits;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expressions;

/** Limits how much the optional copies of conditions add to one plan, by {@link Expressions#measureSize}. For one thread. */
final class CopyBudget {
    private long remainingSize = SqlLimits.MAX_SYNTAX_NODE_COUNT;

    /** Returns whether the plan may grow by {@code size}, and if so counts that. */
    boolean tryAddSize(long size) {
        boolean fits = size <= remainingSize;
        remainingSize -= fits ? size : 0;
        return fits;
    }

    boolean tryAddCopy(Expression condition) {
        return tryAddSize(Expressions.measureSize(condition));
    }
}
