package io.mergepool.query.operator;

import io.mergepool.format.ColumnType;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.value.Casts;
import io.mergepool.query.value.SqlValues;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/** A comparison with a value that the column's type can hold. */
record ColumnBound(Comparison comparison, Object value) {
    /**
     * Returns the bound that selects the same values of {@code type} as comparing with {@code value}, or null if that
     * selects none. For an INT column, "&lt; 1.5" becomes "&lt;= 1" and "= 1.5" selects none.
     */
    static @Nullable ColumnBound create(ColumnType type, Comparison comparison, @Nullable Object value) {
        if (value == null) {
            return null;
        }
        if (!Casts.isExactNumeric(type) || (type.kind() == TypeKind.BIGINT && value instanceof Long)) {
            return new ColumnBound(comparison, Casts.castValue(value, type));
        }
        BigDecimal number = SqlValues.toDecimal(value);
        BigDecimal maximum = switch (type.kind()) {
            case INT -> BigDecimal.valueOf(Integer.MAX_VALUE);
            case BIGINT -> BigDecimal.valueOf(Long.MAX_VALUE);
            default -> new BigDecimal(BigInteger.TEN.pow(type.precision()).subtract(BigInteger.ONE), type.scale());
        };
        BigDecimal minimum = type.kind() == TypeKind.DECIMAL
                ? maximum.negate()
                : maximum.add(BigDecimal.ONE).negate();
        BigDecimal floor = number.setScale(type.scale(), RoundingMode.FLOOR).min(maximum);
        BigDecimal ceiling = number.setScale(type.scale(), RoundingMode.CEILING).max(minimum);
        if (floor.compareTo(ceiling) == 0) {
            return new ColumnBound(comparison, floor);
        }
        return switch (comparison) {
            case EQUAL -> null;
            case NOT_EQUAL -> new ColumnBound(Comparison.LESS_OR_EQUAL, maximum);
            case LESS, LESS_OR_EQUAL ->
                floor.compareTo(minimum) < 0 ? null : new ColumnBound(Comparison.LESS_OR_EQUAL, floor);
            case GREATER, GREATER_OR_EQUAL ->
                ceiling.compareTo(maximum) > 0 ? null : new ColumnBound(Comparison.GREATER_OR_EQUAL, ceiling);
        };
    }
}
