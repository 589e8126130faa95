package io.mergepool.sql.relation;

import io.mergepool.format.ColumnType;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.Constant;
import io.mergepool.query.value.SqlValues;
import java.math.BigDecimal;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/** Constant divisors such as 2 or 100, with which a quotient is exact in few digits. */
public final class Reciprocals {
    private static final int MAX_SCALE = 6;

    private Reciprocals() {}

    /** Returns the exact reciprocal of the exact number {@code divisor} as a DECIMAL, if it has a short one. */
    public static @Nullable Constant findReciprocal(Expression divisor) {
        if (!(divisor instanceof Constant constant)
                || constant.value() == null
                || SqlValues.compareValues(constant.value(), 0L) == 0) {
            return null;
        }
        BigDecimal value = SqlValues.toDecimal(constant.value());
        BigDecimal reciprocal = BigDecimal.ONE.divide(value, MAX_SCALE, RoundingMode.DOWN);
        boolean isExact = reciprocal.multiply(value).compareTo(BigDecimal.ONE) == 0
                && reciprocal.precision() <= ColumnType.MAX_LONG_PRECISION;
        return isExact ? Calls.createDecimal(reciprocal.stripTrailingZeros()) : null;
    }
}
