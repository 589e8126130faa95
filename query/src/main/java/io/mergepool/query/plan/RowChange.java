package io.mergepool.query.plan;

import io.mergepool.query.expression.Expression;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * An UPDATE or DELETE as a pure function of one row.
 *
 * @param assignments the new values, of their columns' types, by column index; empty for DELETE
 */
public record RowChange(Expression condition, Map<Integer, Expression> assignments) {

    public RowChange mapExpressions(UnaryOperator<Expression> mapper) {
        Map<Integer, Expression> mapped = new TreeMap<>(assignments);
        mapped.replaceAll((_, value) -> mapper.apply(value));
        return new RowChange(mapper.apply(condition), mapped);
    }

    public Stream<Expression> streamExpressions() {
        return Stream.concat(Stream.of(condition), assignments.values().stream());
    }
}
