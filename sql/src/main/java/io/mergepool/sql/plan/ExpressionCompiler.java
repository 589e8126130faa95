package io.mergepool.sql.plan;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;
import static io.mergepool.query.value.SqlErrors.createUnsupported;
import static java.util.Objects.requireNonNull;

import io.mergepool.format.ColumnType;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.operator.Comparison;
import io.mergepool.query.operator.Expression;
import io.mergepool.query.operator.Operator;
import io.mergepool.query.operator.ProjectOperator;
import io.mergepool.query.operator.Subquery;
import io.mergepool.query.value.Casts;
import io.mergepool.query.value.SqlValues;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.apache.calcite.rel.core.CorrelationId;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeField;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexCorrelVariable;
import org.apache.calcite.rex.RexDynamicParam;
import org.apache.calcite.rex.RexFieldAccess;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexSubQuery;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.fun.SqlQuantifyOperator;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.jspecify.annotations.Nullable;

/** Compiles the expressions over one input: column references, parameters, correlation and subqueries. */
final class ExpressionCompiler {
    private static final int MIN_HASHED_VALUE_COUNT = 8;

    private final OperatorCompiler operatorCompiler;
    private final BitSet usedColumns;
    private final IdentityHashMap<RexSubQuery, Expression> compiledSubqueries = new IdentityHashMap<>();

    /** @param usedColumns receives the input columns that the expressions read */
    ExpressionCompiler(OperatorCompiler operatorCompiler, BitSet usedColumns) {
        this.operatorCompiler = operatorCompiler;
        this.usedColumns = usedColumns;
    }

    Expression compileConjunction(List<RexNode> conjuncts, Set<CorrelationId> variables) {
        return Expression.createConnective(
                conjuncts.stream()
                        .map(conjunct -> compileCorrelating(conjunct, variables))
                        .toList(),
                false);
    }

    /** Compiles an expression whose subqueries read the input row through {@code variables}. */
    Expression compileCorrelating(RexNode node, Set<CorrelationId> variables) {
        if (variables.isEmpty() || node instanceof RexInputRef) {
            return compileExpression(node);
        }
        Map<CorrelationId, BitSet> outerScopes = new HashMap<>(operatorCompiler.correlationScopes);
        variables.forEach(variable -> operatorCompiler.correlationScopes.putIfAbsent(variable, usedColumns));
        Expression expression = compileExpression(node);
        operatorCompiler.correlationScopes.keySet().retainAll(outerScopes.keySet());
        int[] correlationIds = variables.stream()
                .filter(variable -> !outerScopes.containsKey(variable))
                .mapToInt(CorrelationId::getId)
                .toArray();
        return (row, context) -> {
            for (int correlationId : correlationIds) {
                context.setCorrelatedRow(correlationId, row);
            }
            return expression.evaluate(row, context);
        };
    }

    /** Compiles one side of an equality so that equal values of both sides have equal hash keys. */
    Expression compileKey(RexNode node, RexNode otherSide) {
        return convertToKey(compileExpression(node), node.getType(), otherSide.getType());
    }

    private static Expression convertToKey(Expression expression, RelDataType type, RelDataType otherType) {
        ColumnType other = TypeSystem.toColumnType(otherType);
        boolean isOtherWider = other.kind() == TypeKind.DOUBLE || other.kind() == TypeKind.TIMESTAMP;
        return isOtherWider && !other.equals(TypeSystem.toColumnType(type))
                ? FunctionCompiler.createCast(expression, other)
                : expression;
    }

    Expression compileExpression(RexNode node) {
        return switch (node) {
            case RexInputRef reference -> {
                usedColumns.set(reference.getIndex());
                yield new Expression.ColumnReference(reference.getIndex());
            }
            case RexLiteral literal -> {
                Object value = Literals.getValue(literal);
                yield (row, context) -> value;
            }
            case RexDynamicParam parameter -> {
                int parameterIndex = parameter.getIndex();
                yield (row, context) -> context.getParameter(parameterIndex);
            }
            case RexFieldAccess access -> compileCorrelatedReference(access);
            case RexSubQuery subquery -> compiledSubqueries.computeIfAbsent(subquery, this::compileSubquery);
            case RexCall call when isLongValueList(call) -> compileValueList(call);
            case RexCall call -> new FunctionCompiler(call, this).compileCall();
            default -> throw createUnsupported("The expression " + node.getKind());
        };
    }

    private static boolean isLongValueList(RexCall call) {
        return call.getKind() == SqlKind.OR
                && call.getOperands().size() >= MIN_HASHED_VALUE_COUNT
                && call.getOperands().getFirst() instanceof RexCall first
                && call.getOperands().stream()
                        .allMatch(operand -> operand instanceof RexCall equality
                                && equality.getKind() == SqlKind.EQUALS
                                && equality.getOperands()
                                        .getFirst()
                                        .equals(first.getOperands().getFirst())
                                && equality.getOperands()
                                        .getLast()
                                        .getType()
                                        .getFamily()
                                        .equals(first.getOperands()
                                                .getFirst()
                                                .getType()
                                                .getFamily())
                                && equality.getOperands().getLast().isA(SqlKind.LITERAL)
                                && !SqlTypeUtil.isApproximateNumeric(
                                        equality.getOperands().getLast().getType()));
    }

    /** Compiles "x IN (literals)" into a hash lookup. */
    private Expression compileValueList(RexCall call) {
        RexNode operand =
                ((RexCall) call.getOperands().getFirst()).getOperands().getFirst();
        ColumnType type = TypeSystem.toColumnType(operand.getType());
        Set<@Nullable Object> keys = new HashSet<>();
        for (RexNode equality : call.getOperands()) {
            Object value = Literals.getValue(
                    (RexLiteral) ((RexCall) equality).getOperands().getLast());
            keys.add(SqlValues.toHashKey(
                    value == null || Casts.isExactNumeric(type) ? value : Casts.castValue(value, type)));
        }
        Boolean resultIfAbsent = keys.contains(null) ? null : Boolean.FALSE;
        Expression expression = compileExpression(operand);
        return (row, context) -> {
            Object value = expression.evaluate(row, context);
            return value == null ? null : keys.contains(SqlValues.toHashKey(value)) ? Boolean.TRUE : resultIfAbsent;
        };
    }

    private Expression compileCorrelatedReference(RexFieldAccess access) {
        if (!(access.getReferenceExpr() instanceof RexCorrelVariable variable)) {
            throw createUnsupported("A field of a ROW value");
        }
        BitSet outerColumns = operatorCompiler.correlationScopes.get(variable.id);
        if (outerColumns == null) {
            throw createInvalidArgument(
                    "A correlated subquery is not supported in ON or in the select list of a grouped query; move it to WHERE or to an enclosing SELECT");
        }
        outerColumns.set(access.getField().getIndex());
        operatorCompiler.correlatedReferences.add(access);
        return readCorrelatedValue(access);
    }

    private static Expression readCorrelatedValue(RexFieldAccess access) {
        int correlationId = ((RexCorrelVariable) access.getReferenceExpr()).id.getId();
        int columnIndex = access.getField().getIndex();
        return (row, context) -> context.getCorrelatedValue(correlationId, columnIndex);
    }

    private Expression compileSubquery(RexSubQuery node) {
        return switch (node.getKind()) {
            case EXISTS ->
                createSubquery(node, plan -> new ProjectOperator(plan, List.of()), 1)
                        .createExists();
            case SCALAR_QUERY -> createSubquery(node, plan -> plan, 2).createScalar();
            case IN -> compileAny(node, Comparison.EQUAL);
            case SOME, ALL -> {
                Comparison comparison = requireNonNull(
                        FunctionCompiler.findComparison(((SqlQuantifyOperator) node.getOperator()).comparisonKind));
                yield node.getKind() == SqlKind.SOME
                        ? compileAny(node, comparison)
                        : FunctionCompiler.createNot(compileAny(node, comparison.negateResult()));
            }
            default -> throw createUnsupported("A subquery of kind " + node.getKind());
        };
    }

    private Expression compileAny(RexSubQuery node, Comparison comparison) {
        List<Expression> operands = new ArrayList<>();
        List<Expression> columns = new ArrayList<>();
        for (RelDataTypeField field : node.rel.getRowType().getFieldList()) {
            RexNode operand = node.getOperands().get(field.getIndex());
            operands.add(convertToKey(compileExpression(operand), operand.getType(), field.getType()));
            columns.add(
                    convertToKey(new Expression.ColumnReference(field.getIndex()), field.getType(), operand.getType()));
        }
        return createSubquery(node, plan -> new ProjectOperator(plan, columns), Operator.NO_LIMIT)
                .createAny(operands, comparison);
    }

    private Subquery createSubquery(RexSubQuery node, UnaryOperator<Operator> finishPlan, long rowLimit) {
        List<RexFieldAccess> references = operatorCompiler.correlatedReferences;
        List<Subquery> subqueries = operatorCompiler.outermostSubqueries;
        int firstReferenceIndex = references.size();
        int firstSubqueryIndex = subqueries.size();
        Operator plan = finishPlan.apply(operatorCompiler.compileSubquery(node.rel));
        List<Expression> outerReferences = references.subList(firstReferenceIndex, references.size()).stream()
                .filter(access -> operatorCompiler.correlationScopes.containsKey(
                        ((RexCorrelVariable) access.getReferenceExpr()).id))
                .distinct()
                .map(ExpressionCompiler::readCorrelatedValue)
                .toList();
        Subquery subquery = new Subquery(plan, outerReferences, rowLimit);
        subqueries.subList(firstSubqueryIndex, subqueries.size()).clear();
        subqueries.add(subquery);
        return subquery;
    }
}
