package io.mergepool.query.expression;

import io.mergepool.format.ColumnType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A typed, deterministic scalar expression over the columns of one input. Every conversion is an explicit CAST.
 * Parameters and the current time are constants, and subqueries have become joins.
 */
public sealed interface Expression {
    Constant TRUE = new Constant(true, ColumnType.BOOLEAN);
    Constant FALSE = new Constant(false, ColumnType.BOOLEAN);
    /** The error value of a row that has no error. */
    Constant NO_ERROR = new Constant(null, ColumnType.VARCHAR);

    ColumnType type();

    /** The input's column at {@code index}. */
    record ColumnReference(int index, ColumnType type) implements Expression {}

    /**
     * A literal or a bound parameter.
     *
     * @param value null for NULL, otherwise of the class that {@link SqlValues} gives {@code type}, at its scale
     */
    record Constant(@Nullable Object value, ColumnType type) implements Expression {}

    /** {@link ScalarFunction} states the types of {@code arguments}. */
    record Call(ScalarFunction function, List<Expression> arguments, ColumnType type) implements Expression {}
}
