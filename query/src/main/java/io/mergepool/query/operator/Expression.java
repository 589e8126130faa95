package io.mergepool.query.operator;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A scalar expression over one row. Immutable. {@link SqlValues} defines the classes of its values. */
@FunctionalInterface
public interface Expression {
    Object[] EMPTY_ROW = {};

    @Nullable
    Object evaluate(@Nullable Object[] row, QueryContext context);

    default boolean isTrue(@Nullable Object[] row, QueryContext context) {
        return evaluate(row, context) instanceof Boolean flag && flag;
    }

    static @Nullable Object[] evaluateAll(List<Expression> expressions, @Nullable Object[] row, QueryContext context) {
        @Nullable Object[] values = new Object[expressions.size()];
        for (int index = 0; index < values.length; index++) {
            values[index] = expressions.get(index).evaluate(row, context);
        }
        return values;
    }

    /** Returns AND (decisiveValue false) or OR (true) in three-valued logic. Operands are evaluated in order. */
    static Expression createConnective(List<Expression> operands, boolean decisiveValue) {
        return (row, context) -> {
            boolean hasNull = false;
            for (Expression operand : operands) {
                context.countStep();
                if (!(operand.evaluate(row, context) instanceof Boolean flag)) {
                    hasNull = true;
                } else if (flag == decisiveValue) {
                    return flag;
                }
            }
            return hasNull ? null : !decisiveValue;
        };
    }

    /** A column of the input row. */
    record ColumnReference(int columnIndex) implements Expression {
        @Override
        public @Nullable Object evaluate(@Nullable Object[] row, QueryContext context) {
            return row[columnIndex];
        }
    }
}
