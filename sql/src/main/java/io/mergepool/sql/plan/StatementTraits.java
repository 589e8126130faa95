package io.mergepool.sql.plan;

import com.google.common.collect.Comparators;
import io.mergepool.query.Volatility;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlDynamicParam;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.jspecify.annotations.Nullable;

/** Classifies the expressions of INSERT, UPDATE and DELETE by their syntax. Both tests err towards the safe answer. */
final class StatementTraits {
    private static final Set<String> CLOCK_NAMES = Set.of("CURRENT_TIMESTAMP", "LOCALTIMESTAMP", "NOW", "CURRENT_DATE");
    private static final Set<SqlKind> CONNECTIVES =
            Set.of(SqlKind.AND, SqlKind.OR, SqlKind.NOT, SqlKind.IS_NULL, SqlKind.IS_NOT_NULL);

    private StatementTraits() {}

    /** Returns KEYS if {@code node} has a query, {@code clockVolatility} if it reads the current time, and otherwise NONE. */
    static Volatility getVolatility(@Nullable SqlNode node, Volatility clockVolatility) {
        if (node != null && node.isA(SqlKind.QUERY)) {
            return Volatility.KEYS;
        }
        String name = node instanceof SqlCall call
                ? call.getOperator().getName()
                : node instanceof SqlIdentifier identifier ? identifier.names.getLast() : "";
        Volatility volatility = CLOCK_NAMES.contains(name.toUpperCase(Locale.ROOT)) ? clockVolatility : Volatility.NONE;
        for (SqlNode child : node instanceof SqlCall call
                ? call.getOperandList()
                : node instanceof SqlNodeList list ? list : List.<SqlNode>of()) {
            volatility = Comparators.max(volatility, getVolatility(child, clockVolatility));
        }
        return volatility;
    }

    /** Returns whether {@code condition} only compares columns with constants. */
    static boolean isInfallible(@Nullable SqlNode condition) {
        if (!(condition instanceof SqlCall call)) {
            return true;
        }
        return call.isA(CONNECTIVES)
                ? call.getOperandList().stream().allMatch(StatementTraits::isInfallible)
                : (call.isA(SqlKind.COMPARISON) || call.getKind() == SqlKind.BETWEEN)
                        && call.operand(0) instanceof SqlIdentifier
                        && call.getOperandList().stream().skip(1).allMatch(StatementTraits::isConstant);
    }

    private static boolean isConstant(SqlNode node) {
        return node instanceof SqlNodeList list
                ? list.stream().allMatch(StatementTraits::isConstant)
                : node instanceof SqlLiteral || node instanceof SqlDynamicParam;
    }
}
