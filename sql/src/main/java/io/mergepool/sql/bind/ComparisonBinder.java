package io.mergepool.sql.bind;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.mergepool.format.ColumnType;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.ColumnReference;
import io.mergepool.query.expression.Expression.Constant;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.value.Casts;
import io.mergepool.query.value.SqlValues;
import io.mergepool.sql.optimize.Simplifier;
import io.mergepool.sql.relation.Calls;
import io.mergepool.sql.relation.Relations;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds comparisons of values, intervals and rows. */
final class ComparisonBinder {
    private static final String DESCRIPTION = "A comparison";
    private static final int MAX_FLAT_ROW_COUNT = 64;

    private final BindContext context;

    ComparisonBinder(BindContext context) {
        this.context = context;
    }

    /** @param comparison one of the six comparisons, or IS_NOT_DISTINCT */
    Expression bindComparison(ScalarFunction comparison, Operand left, Operand right) {
        if (left instanceof Operand.Row || right instanceof Operand.Row) {
            return bindRowComparison(comparison, left.getElements(), right.getElements());
        }
        if (left instanceof Operand.Interval || right instanceof Operand.Interval) {
            return Calls.createPredicate(
                    comparison,
                    Intervals.toMicros(Intervals.requireInterval(left)),
                    Intervals.toMicros(Intervals.requireInterval(right)));
        }
        List<Expression> sides = context.coercions.resolveTogether(
                List.of(left, right), ColumnType.VARCHAR, Coercions.Usage.COMPARISON, DESCRIPTION);
        Expression first = sides.getFirst();
        Expression second = sides.getLast();
        ColumnType type = TypeRules.getCommonType(sides, DESCRIPTION);
        if (type.kind() != TypeKind.DECIMAL
                || sides.stream()
                        .allMatch(side -> TypeRules.countIntegerDigits(side) <= Casts.countIntegerDigits(type))) {
            return Calls.createPredicate(comparison, Calls.createCast(first, type), Calls.createCast(second, type));
        }
        if (comparison == ScalarFunction.IS_NOT_DISTINCT) {
            Expression areNull = Calls.createPredicate(
                    ScalarFunction.AND,
                    Calls.createPredicate(ScalarFunction.IS_NULL, first),
                    Calls.createPredicate(ScalarFunction.IS_NULL, second));
            return Calls.createPredicate(
                    ScalarFunction.COALESCE,
                    bindComparison(ScalarFunction.EQUAL, context.countCopy(left), context.countCopy(right)),
                    areNull);
        }
        boolean isCommuted = first instanceof Constant;
        Expression order =
                Calls.createCall(ScalarFunction.COMPARE, ColumnType.INT, isCommuted ? sides.reversed() : sides);
        return Calls.createPredicate(
                isCommuted ? comparison.commuteComparison() : comparison, order, TypeRules.createLiteral(0L));
    }

    Expression bindRowComparison(ScalarFunction comparison, List<Operand> left, List<Operand> right) {
        if (left.size() != right.size()) {
            throw createInvalidArgument(
                    "Cannot compare a row of %d values with one of %d".formatted(left.size(), right.size()));
        }
        if (left.size() <= 1
                || comparison == ScalarFunction.IS_NOT_DISTINCT
                || comparison.acceptsOrder(-1) == comparison.acceptsOrder(1)) {
            List<Expression> parts = IntStream.range(0, left.size())
                    .mapToObj(index -> bindComparison(comparison, left.get(index), right.get(index)))
                    .toList();
            return Calls.createConnective(
                    comparison == ScalarFunction.NOT_EQUAL ? ScalarFunction.OR : ScalarFunction.AND, parts);
        }
        Expression isDecided = bindComparison(
                comparison.acceptsOrder(-1) ? ScalarFunction.LESS : ScalarFunction.GREATER,
                left.getFirst(),
                right.getFirst());
        Expression isTied = bindComparison(
                ScalarFunction.EQUAL, context.countCopy(left.getFirst()), context.countCopy(right.getFirst()));
        Expression rest = context.bindNested(
                () -> bindRowComparison(comparison, left.subList(1, left.size()), right.subList(1, right.size())));
        return Calls.createPredicate(
                ScalarFunction.OR, isDecided, Calls.createPredicate(ScalarFunction.AND, isTied, rest));
    }

    /** Returns whether {@code operand comparison candidate} holds for any of {@code candidates}. */
    Expression bindAny(ScalarFunction comparison, Operand operand, List<Operand> candidates) {
        if (comparison == ScalarFunction.EQUAL
                && operand instanceof Operand.Row row
                && candidates.size() > MAX_FLAT_ROW_COUNT) {
            for (int columnIndex = 0; columnIndex < row.elements().size(); columnIndex++) {
                Expression tree = splitCandidates(row, candidates, columnIndex);
                if (tree != null) {
                    return tree;
                }
            }
        }
        Operand resolved = operand instanceof Operand.Untyped
                ? Operand.of(context.coercions
                        .resolveTogether(
                                Relations.concatenateLists(List.of(operand), candidates),
                                ColumnType.VARCHAR,
                                Coercions.Usage.COMPARISON,
                                "IN")
                        .getFirst())
                : operand;
        List<Expression> disjuncts = new ArrayList<>();
        Set<Expression> listArguments = new LinkedHashSet<>();
        for (Operand candidate : candidates) {
            Constant constant = comparison == ScalarFunction.EQUAL ? findListElement(resolved, candidate) : null;
            if (constant != null) {
                listArguments.add(constant);
            } else {
                disjuncts.add(bindComparison(comparison, context.countCopy(resolved), candidate));
            }
        }
        if (!listArguments.isEmpty()) {
            List<Expression> arguments = Relations.concatenateLists(
                    List.of(context.coercions.resolveOperand(resolved)), List.copyOf(listArguments));
            disjuncts.addFirst(Calls.createCall(
                    arguments.size() == 2 ? ScalarFunction.EQUAL : ScalarFunction.IN, ColumnType.BOOLEAN, arguments));
        }
        return Calls.createConnective(ScalarFunction.OR, disjuncts);
    }

    /** Returns {@code candidate} as a constant of the type of {@code operand}, if it is one and is not NULL. */
    private @Nullable Constant findListElement(Operand operand, Operand candidate) {
        ColumnType type = operand.findType();
        if (type == null) {
            return null;
        }
        Expression probe = new ColumnReference(Integer.MAX_VALUE, type);
        Expression equality =
                Simplifier.simplifyExpression(bindComparison(ScalarFunction.EQUAL, Operand.of(probe), candidate));
        List<Expression> sides = Calls.findArguments(equality, ScalarFunction.EQUAL);
        return !sides.isEmpty() && sides.getFirst().equals(probe) && sides.getLast() instanceof Constant constant
                ? constant
                : null;
    }

    /**
     * Makes the search in many constant rows logarithmic, by dividing them at a value of one column. The guard of each
     * half follows from its rows, so the result is the same in three-valued logic. Returns null if that column is
     * unsuitable.
     */
    private @Nullable Expression splitCandidates(Operand.Row row, List<Operand> candidates, int columnIndex) {
        Operand element = row.elements().get(columnIndex);
        TreeMap<Constant, List<Operand>> candidatesByValue = new TreeMap<>(
                (left, right) -> SqlValues.compareValues(requireNonNull(left.value()), requireNonNull(right.value())));
        List<Operand> others = new ArrayList<>();
        for (Operand candidate : candidates) {
            List<Operand> values = candidate.getElements();
            Constant value = columnIndex < values.size() ? findListElement(element, values.get(columnIndex)) : null;
            (value == null ? others : candidatesByValue.computeIfAbsent(value, _ -> new ArrayList<>())).add(candidate);
        }
        if (candidatesByValue.size() < 2) {
            return null;
        }
        Constant pivot = requireNonNull(Iterables.get(candidatesByValue.keySet(), candidatesByValue.size() / 2));
        BiFunction<ScalarFunction, Map<Constant, List<Operand>>, Expression> bindHalf =
                (guard, half) -> Calls.createPredicate(
                        ScalarFunction.AND,
                        bindComparison(guard, context.countCopy(element), Operand.of(pivot)),
                        bindAny(
                                ScalarFunction.EQUAL,
                                row,
                                half.values().stream().flatMap(List::stream).toList()));
        return Calls.createPredicate(
                ScalarFunction.OR,
                bindHalf.apply(ScalarFunction.LESS, candidatesByValue.headMap(pivot)),
                bindHalf.apply(ScalarFunction.GREATER_OR_EQUAL, candidatesByValue.tailMap(pivot)),
                bindAny(ScalarFunction.EQUAL, row, others));
    }
}
