package io.mergepool.sql.bind;

import io.mergepool.query.value.SqlValues;
import io.mergepool.sql.parse.ExpressionSyntax;
import java.math.BigDecimal;

/** A literal with an exponent is a DOUBLE, but its digits count where an exact type is required, as in PostgreSQL. */
final class ExponentLiterals {
    private ExponentLiterals() {}

    /** Returns {@code syntax} as a DECIMAL literal if it is a DOUBLE literal that one can hold, and otherwise unchanged. */
    static ExpressionSyntax convertLiteral(ExpressionSyntax syntax) {
        if (!(syntax instanceof ExpressionSyntax.Literal(Double number))) {
            return syntax;
        }
        // The parser gives a DOUBLE only for digits that are its shortest form, or that no DECIMAL holds.
        BigDecimal digits = BigDecimal.valueOf(number).stripTrailingZeros();
        return SqlValues.isOversized(digits) ? syntax : new ExpressionSyntax.Literal(digits);
    }

    /** Returns whether {@code syntax} is exact if its operands are. */
    static boolean preservesExactness(ExpressionSyntax syntax) {
        return switch (syntax) {
            case ExpressionSyntax.Operation operation ->
                switch (operation.operator()) {
                    case ADD, SUBTRACT, MULTIPLY, DIVIDE, REMAINDER, NEGATE, CASE -> true;
                    default -> false;
                };
            case ExpressionSyntax.FunctionCall call -> call.name().equals("coalesce");
            default -> false;
        };
    }
}
