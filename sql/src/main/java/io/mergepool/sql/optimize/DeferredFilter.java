package io.mergepool.sql.optimize;

import io.mergepool.format.ColumnType;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.Call;
import io.mergepool.query.expression.Expression.ColumnReference;
import io.mergepool.query.expression.Expressions;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.sql.optimize.DeferredRelation.ErrorQuery;
import io.mergepool.sql.relation.Calls;
import io.mergepool.sql.relation.ColumnAllocator;
import io.mergepool.sql.relation.ErrorCalls;
import io.mergepool.sql.relation.Relation;
import io.mergepool.sql.relation.Relations;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Defers the errors of conditions on the cross product of some inputs. A row on which a condition fails passes it, with a row
 * error, so another condition can still reject the row. A join key stays an equality, and an {@link ErrorQuery} finds its errors.
 */
final class DeferredFilter {
    private final ColumnAllocator allocator;
    private final List<DeferredRelation> inputs;
    private final List<BitSet> inputColumnIds;
    /** In a set of input indexes, stands for the columns of enclosing queries. */
    private final int outerIndex;

    private final List<Expression> conjuncts = new ArrayList<>();
    private final List<Expression> rowErrors = new ArrayList<>();
    /** The operands that are NULL in {@link #conjuncts} where they fail. */
    private final List<Expression> queriedOperands = new ArrayList<>();

    /** @param conditions simplified conjuncts */
    DeferredFilter(List<DeferredRelation> inputs, List<Expression> conditions, ColumnAllocator allocator) {
        this.allocator = allocator;
        this.inputs = new ArrayList<>(inputs);
        inputColumnIds =
                inputs.stream().map(input -> input.relation().getColumnIds()).toList();
        outerIndex = inputs.size();
        List<Expression> checked = conditions.stream()
                .map(DeferredRelation.createProduct(inputs)::raiseValueErrors)
                .toList();
        Set<Set<BitSet>> keyedInputs = checked.stream()
                .filter(conjunct -> !Expressions.canFail(conjunct))
                .map(this::findJoinedInputs)
                .collect(Collectors.toSet());
        for (Expression conjunct : checked) {
            Set<BitSet> joinedInputs = findJoinedInputs(conjunct);
            // As in PlanEmitter, a partial equality is a key only for lack of another.
            if (!joinedInputs.isEmpty() && !(Calls.isPartial(conjunct) && keyedInputs.contains(joinedInputs))) {
                conjuncts.add(mapArguments((Call) conjunct, this::queryOperand));
            } else {
                Expression remainder = queryOuterOperands(conjunct);
                conjuncts.add(ErrorCalls.createTry(remainder, Expression.TRUE));
                rowErrors.add(ErrorCalls.createErrorOf(remainder));
            }
        }
        for (Expression operand : queriedOperands) {
            findInputs(operand).get(0, outerIndex).stream().forEach(this::makeRepeatable);
        }
    }

    private void makeRepeatable(int inputIndex) {
        DeferredRelation input = inputs.get(inputIndex);
        inputs.set(inputIndex, input.withRelation(allocator.makeRepeatable(input.relation())));
    }

    /** Returns the conditions, which cannot fail. */
    List<Expression> getConjuncts() {
        return conjuncts;
    }

    /** Returns the error of the conditions for a row that satisfies {@link #getConjuncts}. */
    Expression getRowError() {
        return ErrorCalls.combineErrors(rowErrors);
    }

    DeferredRelation createResult() {
        DeferredRelation product = DeferredRelation.createProduct(inputs);
        DeferredRelation result = product.withRelation(Relations.addFilter(product.relation(), conjuncts))
                .addErrorQueries(queriedOperands.stream()
                        .distinct()
                        .map(this::createErrorQuery)
                        .toList());
        Expression error = getRowError();
        if (Calls.isNull(error)) {
            return result;
        }
        ColumnReference column = allocator.createColumn(ColumnType.VARCHAR);
        return result.addColumn(error, column).addRowError(column);
    }

    /** The query reads only the inputs of {@code operand}, because a row without a key would match all rows of the others. */
    private ErrorQuery createErrorQuery(Expression operand) {
        BitSet inputIndexes = findInputs(operand).get(0, outerIndex);
        List<DeferredRelation> usedInputs =
                inputIndexes.stream().mapToObj(inputs::get).toList();
        inputIndexes.set(outerIndex);
        List<Expression> restrictions = conjuncts.stream()
                .filter(conjunct -> Relations.isSubset(findInputs(conjunct), inputIndexes)
                        && queriedOperands.stream().noneMatch(queried -> containsTry(conjunct, queried)))
                .toList();
        Expression error = ErrorCalls.createErrorOf(operand);
        return usedInputs.isEmpty()
                ? new ErrorQuery(
                        Relation.Rows.SINGLE_ROW,
                        Calls.createCall(
                                ScalarFunction.CASE,
                                ColumnType.VARCHAR,
                                Expressions.combineConjuncts(restrictions),
                                error,
                                Expression.NO_ERROR))
                : DeferredRelation.createErrorQuery(
                        Relations.addFilter(
                                DeferredRelation.createProduct(usedInputs).relation(), restrictions),
                        error,
                        allocator);
    }

    private static boolean containsTry(Expression expression, Expression operand) {
        return expression instanceof Call call
                && ((call.function() == ScalarFunction.TRY
                                && call.arguments().getFirst().equals(operand))
                        || call.arguments().stream().anyMatch(argument -> containsTry(argument, operand)));
    }

    private Expression queryOperand(Expression operand) {
        if (Expressions.canFail(operand)) {
            queriedOperands.add(operand);
        }
        return ErrorCalls.createTry(operand);
    }

    /**
     * Checks an operand such as {@code outer.day - 7} once for the outer row. A row error would read the outer column, which
     * keeps the subquery from being a plain join.
     */
    private Expression queryOuterOperands(Expression expression) {
        if (!(expression instanceof Call call) || !Expressions.canFail(call)) {
            return expression;
        }
        if (findInputs(call).nextSetBit(0) == outerIndex && !Calls.isPartial(call)) {
            return queryOperand(call);
        }
        return call.function().isStrict() ? mapArguments(call, this::queryOuterOperands) : call;
    }

    private static Call mapArguments(Call call, UnaryOperator<Expression> mapper) {
        return new Call(call.function(), call.arguments().stream().map(mapper).toList(), call.type());
    }

    /** Returns the inputs of the two sides of {@code conjunct} if it can be a join key, and otherwise nothing. */
    private Set<BitSet> findJoinedInputs(Expression conjunct) {
        if (!(conjunct instanceof Call call)
                || (call.function() != ScalarFunction.EQUAL && call.function() != ScalarFunction.IS_NOT_DISTINCT)) {
            return Set.of();
        }
        BitSet left = findInputs(call.arguments().getFirst());
        BitSet right = findInputs(call.arguments().getLast());
        return isKeySide(left) && isKeySide(right) && !left.intersects(right) ? Set.of(left, right) : Set.of();
    }

    private boolean isKeySide(BitSet inputIndexes) {
        return inputIndexes.get(outerIndex) ? inputIndexes.cardinality() == 1 : !inputIndexes.isEmpty();
    }

    private BitSet findInputs(Expression expression) {
        BitSet inputIndexes = new BitSet();
        Expressions.visitColumns(
                expression,
                column -> inputIndexes.set(IntStream.range(0, outerIndex)
                        .filter(index -> inputColumnIds.get(index).get(column.index()))
                        .findFirst()
                        .orElse(outerIndex)));
        return inputIndexes;
    }
}
