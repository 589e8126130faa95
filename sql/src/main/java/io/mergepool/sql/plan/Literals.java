package io.mergepool.sql.plan;

import static java.util.Objects.requireNonNull;

import io.mergepool.format.ColumnType;
import io.mergepool.query.operator.Expression;
import io.mergepool.query.value.Casts;
import java.math.BigDecimal;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.sql.SqlCharStringLiteral;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlUnknownLiteral;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.apache.calcite.util.DateString;
import org.apache.calcite.util.TimestampString;
import org.jspecify.annotations.Nullable;

/** Reads Calcite's literals as the values of {@link SqlValues}. An interval is a Long of months or milliseconds. */
final class Literals {
    private Literals() {}

    static @Nullable Object getValue(RexLiteral literal) {
        if (literal.isNull()) {
            return null;
        }
        if (SqlTypeUtil.isInterval(literal.getType())) {
            return literal.getValueAs(Long.class);
        }
        ColumnType type = TypeSystem.toColumnType(literal.getType());
        Object value = switch (type.kind()) {
            case VARCHAR -> literal.getValueAs(String.class);
            case DATE -> String.valueOf(literal.getValueAs(DateString.class));
            case TIMESTAMP -> String.valueOf(literal.getValueAs(TimestampString.class));
            default -> literal.getValue();
        };
        return Casts.castValue(requireNonNull(value), type);
    }

    /** Returns the constant for a literal that needs no validation, or null for any other node. */
    static @Nullable Expression tryCompile(SqlNode node) {
        Object value = switch (node) {
            case SqlNumericLiteral number ->
                number.isExact()
                        ? number.getValueAs(BigDecimal.class)
                        : (Object) number.getValueAs(BigDecimal.class).doubleValue();
            case SqlCharStringLiteral text -> text.getValueAs(String.class);
            case SqlUnknownLiteral typed
            when typed.tag.equals("DATE") -> Casts.castExactly(typed.getValue(), ColumnType.DATE);
            case SqlUnknownLiteral typed
            when typed.tag.equals("TIMESTAMP") -> Casts.castValue(typed.getValue(), ColumnType.TIMESTAMP);
            case SqlLiteral flag when flag.getTypeName() == SqlTypeName.BOOLEAN -> flag.getValue();
            default -> null;
        };
        return value == null && !SqlUtil.isNullLiteral(node, false) ? null : (row, context) -> value;
    }
}
