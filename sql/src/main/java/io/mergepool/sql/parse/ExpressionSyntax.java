package io.mergepool.sql.parse;

import io.mergepool.format.ColumnType;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.expression.TimeField;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An expression as written, with unresolved names. Immutable. */
public sealed interface ExpressionSyntax {
    /** A number, boolean, date or timestamp, as one of {@link SqlValues}. */
    record Literal(Object value) implements ExpressionSyntax {}

    /** A string, or NULL if {@code text} is null. Its type depends on where it is used. */
    record UntypedLiteral(@Nullable String text) implements ExpressionSyntax {}

    record Parameter(int index) implements ExpressionSyntax {}

    /**
     * A column's name, with its qualifiers.
     *
     * @param position the index of the name in the SQL text; ignored by equals
     */
    record ColumnName(List<String> parts, int position) implements ExpressionSyntax {
        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof ColumnName name && name.parts.equals(parts);
        }

        @Override
        public int hashCode() {
            return parts.hashCode();
        }
    }

    /** All columns of the table {@code qualifier}, or of all tables if that is empty. */
    record Wildcard(List<String> qualifier) implements ExpressionSyntax {}

    /** An operator that is one {@link ScalarFunction}, once the types of its operands are known. */
    record Operation(ScalarFunction operator, List<ExpressionSyntax> operands) implements ExpressionSyntax {}

    record RowConstructor(List<ExpressionSyntax> elements) implements ExpressionSyntax {}

    /**
     * CAST or the {@code ::} operator.
     *
     * @param type null for DECIMAL without a precision
     * @param hasTimeZone whether the type is written as TIMESTAMPTZ or TIMESTAMP WITH TIME ZONE
     */
    record Cast(ExpressionSyntax operand, @Nullable ColumnType type, boolean hasTimeZone) implements ExpressionSyntax {}

    /**
     * An INTERVAL operand of date arithmetic.
     *
     * @param unit null if {@code amount} is a string that names its units
     */
    record Interval(ExpressionSyntax amount, @Nullable TimeField unit) implements ExpressionSyntax {}

    record ScalarSubquery(QuerySyntax query) implements ExpressionSyntax {}

    record Exists(QuerySyntax query) implements ExpressionSyntax {}

    /** {@code operand comparison ANY (query)}, in terms of which IN and ALL are parsed too. */
    record AnyComparison(ExpressionSyntax operand, ScalarFunction comparison, QuerySyntax query)
            implements ExpressionSyntax {}

    /**
     * A scalar, aggregate or window function.
     *
     * @param name in lower case
     */
    record FunctionCall(
            String name,
            List<ExpressionSyntax> arguments,
            boolean isDistinct,
            QuerySyntax.@Nullable OrderItem withinGroup,
            @Nullable ExpressionSyntax filter,
            @Nullable WindowSyntax window)
            implements ExpressionSyntax {}

    static ExpressionSyntax createOperation(ScalarFunction operator, ExpressionSyntax... operands) {
        return new Operation(operator, List.of(operands));
    }

    static ExpressionSyntax createCall(String name, ExpressionSyntax... arguments) {
        return new FunctionCall(name, List.of(arguments), false, null, null, null);
    }
}
