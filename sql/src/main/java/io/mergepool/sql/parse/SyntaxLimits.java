package io.mergepool.sql.parse;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import io.mergepool.common.MergepoolException;
import io.mergepool.query.SqlLimits;
import io.mergepool.sql.plan.SyntaxRewriter;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a syntax tree that is too deep or too large to plan. An operand that planning copies counts once per copy,
 * because nesting such operators makes the plan grow exponentially.
 */
public final class SyntaxLimits {
    private long nodeCount;

    private SyntaxLimits() {}

    public static void checkTree(SqlNode root) {
        new SyntaxLimits().checkNode(root, 0, 1);
    }

    private void checkNode(@Nullable SqlNode node, int depth, long copyCount) {
        if (node == null) {
            return;
        }
        if (depth > SqlLimits.MAX_EXPRESSION_DEPTH) {
            throw createDepthError();
        }
        nodeCount += copyCount;
        if (nodeCount > SqlLimits.MAX_SYNTAX_NODE_COUNT) {
            throw createInvalidArgument("The statement expands to more than the limit of %d names, values and operators"
                    .formatted(SqlLimits.MAX_SYNTAX_NODE_COUNT));
        }
        if (node instanceof SqlNodeList list) {
            list.forEach(element -> checkNode(element, depth + 1, copyCount));
        } else if (node instanceof SqlCall call) {
            List<SqlNode> operands = SyntaxRewriter.flattenOperands(call);
            for (int index = 0; index < operands.size(); index++) {
                checkNode(operands.get(index), depth + 1, copyCount * countCopies(call, index));
            }
        }
    }

    private static int countCopies(SqlCall call, int operandIndex) {
        if (call.isA(Set.of(SqlKind.IN, SqlKind.NOT_IN))) {
            return operandIndex == 0 && call.operand(1) instanceof SqlNodeList list ? list.size() : 1;
        }
        return switch (call.getOperator().getName().toUpperCase(Locale.ROOT)) {
            case "COALESCE", "IFNULL", "NVL" -> operandIndex < call.operandCount() - 1 ? 2 : 1;
            case "NULLIF" -> operandIndex == 0 ? 2 : 1;
            default -> {
                boolean comparesRows =
                        call.isA(SqlKind.BINARY_COMPARISON) && call.operand(0).getKind() == SqlKind.ROW;
                yield comparesRows || (call.getKind() == SqlKind.BETWEEN && operandIndex == 0) ? 2 : 1;
            }
        };
    }

    public static MergepoolException createDepthError() {
        return createInvalidArgument(
                "Expressions are nested deeper than the limit of " + SqlLimits.MAX_EXPRESSION_DEPTH);
    }
}
