package io.mergepool.query.plan;

import io.mergepool.query.expression.Expression;
import java.util.Map;

/**
 * An UPDATE or DELETE as a pure function of one row. Its expressions refer to the columns of the table.
 *
 * @param assignments the new values, of their columns' types, by column index; empty for DELETE
 */
public record RowChange(Expression condition, Map<Integer, Expression> assignments) {}
