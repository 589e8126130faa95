package io.mergepool.sql.bind;

import io.mergepool.format.ColumnType;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.value.Casts;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A bound expression, or one of the forms that must be converted before it is one. */
sealed interface Operand {
    int NO_PARAMETER = -1;
    Operand NULL = new Untyped(null, NO_PARAMETER);

    record Typed(Expression expression) implements Operand {}

    /**
     * A value whose type follows from its use.
     *
     * @param value null, a String, the Double or Float of a parameter, or a BigDecimal that no DECIMAL type holds
     * @param isDeclaredFloat whether it is a parameter that is declared as floating-point, and so is typed as one even if NULL
     */
    record Untyped(@Nullable Object value, int parameterIndex, boolean isDeclaredFloat) implements Operand {
        Untyped(@Nullable Object value, int parameterIndex) {
            this(value, parameterIndex, false);
        }

        boolean isFloat() {
            return isDeclaredFloat || value instanceof Double || value instanceof Float;
        }
    }

    /**
     * Three BIGINTs. No column can hold an interval.
     *
     * @param isDifference whether the whole days in {@code micros} count as days, as in a difference of two timestamps
     */
    record Interval(Expression months, Expression days, Expression micros, boolean isDifference) implements Operand {
        Interval(Expression months, Expression days, Expression micros) {
            this(months, days, micros, false);
        }
    }

    record Row(List<Operand> elements) implements Operand {}

    static Operand of(Expression expression) {
        return new Typed(expression);
    }

    static List<Operand> ofAll(List<? extends Expression> expressions) {
        return expressions.stream().map(Operand::of).toList();
    }

    /** An unbound parameter is one too. */
    default boolean isUntypedNull() {
        return this instanceof Untyped untyped && untyped.value() == null && !untyped.isDeclaredFloat();
    }

    default @Nullable ColumnType findType() {
        return this instanceof Typed typed ? typed.expression().type() : null;
    }

    default boolean isExactNumeric() {
        return this instanceof Typed typed
                && Casts.isExactNumeric(typed.expression().type());
    }

    default List<Operand> getElements() {
        return this instanceof Row row ? row.elements() : List.of(this);
    }
}
