package io.mergepool.sql.plan;

import io.mergepool.format.ColumnType;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.operator.Comparison;
import io.mergepool.query.operator.Condition;
import io.mergepool.query.value.Casts;
import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexSubQuery;
import org.apache.calcite.sql.SqlKind;
import org.jspecify.annotations.Nullable;

/** Finds the form of a predicate that key ranges and column filters are made from. */
final class ConditionExtractor {
    private ConditionExtractor() {}

    /** Returns a condition that holds exactly where {@code node} (negated: NOT node) is true, or null if there is none. */
    static @Nullable Condition extractCondition(RexNode node, boolean isNegated, ExpressionCompiler compiler) {
        if (node instanceof RexInputRef flag) {
            return new Condition.Compare(flag.getIndex(), Comparison.EQUAL, (row, context) -> !isNegated);
        }
        if (!(node instanceof RexCall call)
                || node instanceof RexSubQuery
                || call.getOperands().isEmpty()) {
            return null;
        }
        RexNode first = call.getOperands().getFirst();
        return switch (call.getKind()) {
            case NOT -> extractCondition(first, !isNegated, compiler);
            case IS_TRUE -> isNegated ? null : extractCondition(first, false, compiler);
            case IS_FALSE -> isNegated ? null : extractCondition(first, true, compiler);
            case IS_NULL, IS_NOT_NULL ->
                first instanceof RexInputRef column
                        ? new Condition.NullCheck(column.getIndex(), (call.getKind() == SqlKind.IS_NULL) != isNegated)
                        : null;
            case AND, OR -> extractConnective(call, isNegated, compiler);
            default -> {
                Comparison comparison = FunctionCompiler.findComparison(call.getKind());
                yield comparison == null
                        ? null
                        : extractComparison(call, isNegated ? comparison.negateResult() : comparison, compiler);
            }
        };
    }

    private static @Nullable Condition extractConnective(RexCall call, boolean isNegated, ExpressionCompiler compiler) {
        boolean isConjunction = (call.getKind() == SqlKind.AND) != isNegated;
        List<Condition> operands = new ArrayList<>();
        for (RexNode operand : call.getOperands()) {
            Condition condition = extractCondition(operand, isNegated, compiler);
            switch (condition) {
                case null -> {
                    return null;
                }
                case Condition.Or nested when !isConjunction -> operands.addAll(nested.operands());
                default -> operands.add(condition);
            }
        }
        return isConjunction ? new Condition.And(operands) : new Condition.Or(operands);
    }

    private static Condition.@Nullable Compare extractComparison(
            RexCall call, Comparison comparison, ExpressionCompiler compiler) {
        for (int columnSide = 0; columnSide < 2; columnSide++) {
            RexNode value = call.getOperands().get(1 - columnSide);
            if (call.getOperands().get(columnSide) instanceof RexInputRef column
                    && RelOptUtil.InputFinder.bits(value).isEmpty()
                    && isComparedAsColumnType(column.getType(), value.getType())) {
                return new Condition.Compare(
                        column.getIndex(),
                        columnSide == 0 ? comparison : comparison.swapOperands(),
                        compiler.compileExpression(value));
            }
        }
        return null;
    }

    private static boolean isComparedAsColumnType(RelDataType columnType, RelDataType valueType) {
        ColumnType column = TypeSystem.toColumnType(columnType);
        ColumnType value = TypeSystem.toColumnType(valueType);
        return column.kind() == value.kind()
                || (Casts.isNumeric(column) && Casts.isExactNumeric(value))
                || (column.kind() == TypeKind.TIMESTAMP && value.kind() == TypeKind.DATE);
    }
}
