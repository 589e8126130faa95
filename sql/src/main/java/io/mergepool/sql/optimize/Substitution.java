package io.mergepool.sql.optimize;

import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.ColumnReference;
import io.mergepool.query.expression.Expressions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Replaces columns by the expressions that define them. */
final class Substitution {
    private static final int MAX_ADDED_NODE_COUNT = 200;

    private final Map<ColumnReference, Expression> definitions = new HashMap<>();

    Substitution(List<ColumnReference> columns, List<? extends Expression> expressions) {
        for (int index = 0; index < columns.size(); index++) {
            definitions.put(columns.get(index), expressions.get(index));
        }
    }

    Expression applyTo(Expression expression) {
        return Expressions.replaceColumns(expression, column -> definitions.getOrDefault(column, column));
    }

    List<Expression> applyToAll(List<? extends Expression> expressions) {
        return expressions.stream().map(this::applyTo).toList();
    }

    /** Returns whether the result stays small. Substituting through nested queries can double it at each level. */
    boolean isCheapFor(Expression expression) {
        long addedSize = measureGrowth(expression);
        return addedSize == 0 || Math.max(addedSize, Expressions.countNodes(expression)) <= MAX_ADDED_NODE_COUNT;
    }

    /** Returns the size that the substitution adds to {@code expression}, or any size above the limit of {@link #isCheapFor}. */
    long measureGrowth(Expression expression) {
        List<Expression> replacements = new ArrayList<>();
        Expressions.visitColumns(expression, column -> replacements.add(definitions.getOrDefault(column, column)));
        long addedNodeCount = 0;
        for (int index = 0; index < replacements.size() && addedNodeCount <= MAX_ADDED_NODE_COUNT; index++) {
            addedNodeCount += Expressions.measureSize(replacements.get(index)) - 1;
        }
        return addedNodeCount;
    }
}
