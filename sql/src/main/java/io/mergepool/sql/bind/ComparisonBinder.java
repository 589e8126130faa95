package io.mergepool.sql.bind;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.mergepool.format.ColumnType;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.ColumnReference;
import io.mergepool.query.expression.Expression.Constant;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.value.Casts;
import io.mergepool.sql.optimize.Simplifier;
import io.mergepool.sql.relation.Calls;
import io.mergepool.sql.relation.Relations;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds comparisons of values, intervals and rows. */
final class ComparisonBinder {
    private static final String DESCRIPTION = "A comparison";

    /** The cost of one search by hash. A row needs one for each subset of its columns. */
    private static final int ROW_COMPARISONS_PER_SEARCH = 8;

    private static final int MAX_HASHED_COLUMN_COUNT = 6;
    private static final int MAX_RESTRICTION_VALUE_COUNT = 50_000;

    private final BindContext context;

    private final Predicate<Expression> isNullable;

    ComparisonBinder(BindContext context) {
        this(context, _ -> true);
    }

    /** @param isNullable false for an operand that is never NULL, which makes a search among rows smaller */
    ComparisonBinder(BindContext context, Predicate<Expression> isNullable) {
        this.context = context;
        this.isNullable = isNullable;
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
        List<Expression> sides = context.coercions.times.alignComparands(context.coercions.resolveTogether(
                List.of(left, right), ColumnType.VARCHAR, Coercions.Usage.COMPARISON, DESCRIPTION));
        Expression first = sides.getFirst();
        Expression second = sides.getLast();
        ColumnType type = TypeRules.getCommonType(sides, DESCRIPTION);
        if (type.kind() != TypeKind.DECIMAL
                || sides.stream()
                        .allMatch(side -> TypeRules.countIntegerDigits(side) <= Casts.countIntegerDigits(type))) {
            return Calls.createPredicate(comparison, Calls.createCast(first, type), Calls.createCast(second, type));
        }
        // No DECIMAL holds both sides. Their keys can be hashed for a join, and a scan can use COMPARE with a constant.
        if (comparison == ScalarFunction.IS_NOT_DISTINCT
                || (comparison == ScalarFunction.EQUAL && sides.stream().noneMatch(Constant.class::isInstance))) {
            return Calls.createPredicate(
                    comparison,
                    Calls.createCall(ScalarFunction.ROW_KEY, ColumnType.VARCHAR, first),
                    Calls.createCall(ScalarFunction.ROW_KEY, ColumnType.VARCHAR, second));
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
                && row.elements().size() <= MAX_HASHED_COLUMN_COUNT
                && candidates.size()
                        > ROW_COMPARISONS_PER_SEARCH << row.elements().size()) {
            return bindRowSearch(row.elements(), candidates);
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
        if (candidates.stream().anyMatch(Operand::isExactNumeric)
                && candidates.stream()
                        .anyMatch(candidate -> candidate.findType() == null && !candidate.isUntypedNull())) {
            Coercions.checkRepresentable(operand);
        }
        boolean isDouble = ColumnType.DOUBLE.equals(resolved.findType());
        List<Expression> disjuncts = new ArrayList<>();
        Set<Expression> listArguments = new LinkedHashSet<>();
        for (Operand candidate : candidates) {
            // A DOUBLE among the candidates must not round an untyped operand for the exact ones.
            Operand comparand = isDouble && candidate.isExactNumeric() ? operand : resolved;
            Constant constant = comparison == ScalarFunction.EQUAL ? findListElement(comparand, candidate) : null;
            if (constant != null) {
                listArguments.add(constant);
            } else {
                disjuncts.add(bindComparison(comparison, context.countCopy(comparand), candidate));
            }
        }
        if (!listArguments.isEmpty()) {
            disjuncts.addFirst(createIn(context.coercions.resolveOperand(resolved), List.copyOf(listArguments)));
        }
        return Calls.createConnective(ScalarFunction.OR, disjuncts);
    }

    /** Returns {@code candidate} as a constant of the type of {@code operand}, if it is one and is not NULL. */
    private @Nullable Constant findListElement(Operand operand, Operand candidate) {
        ColumnType type = operand.findType();
        if (type == null) {
            return null;
        }
        ClientTimes times = context.coercions.times;
        if (!(times.hasClientZone() && Casts.isTemporal(type))
                && candidate instanceof Operand.Typed typed
                && typed.expression() instanceof Constant constant
                && constant.type().equals(type)) {
            return constant.value() == null ? null : constant;
        }
        Expression probe = new ColumnReference(Integer.MAX_VALUE, type);
        Operand comparand = Operand.of(times.copyFrame(context.coercions.resolveOperand(operand), probe));
        Expression equality = Simplifier.simplifyExpression(bindComparison(ScalarFunction.EQUAL, comparand, candidate));
        List<Expression> sides = Calls.findArguments(equality, ScalarFunction.EQUAL);
        return !sides.isEmpty() && sides.getFirst().equals(probe) && sides.getLast() instanceof Constant constant
                ? constant
                : null;
    }

    /**
     * Searches many constant rows by hash. A NULL on either side makes the result unknown if the other columns match, so
     * there is one search for each subset of the columns.
     */
    private Expression bindRowSearch(List<Operand> elements, List<Operand> candidates) {
        List<Expression> disjuncts = new ArrayList<>();
        Map<Set<Integer>, List<Map<Integer, Constant>>> rowsByPresentColumns = new LinkedHashMap<>();
        for (Operand candidate : candidates) {
            List<Operand> values = candidate.getElements();
            Map<Integer, Constant> row = new TreeMap<>();
            boolean isHashable = values.size() == elements.size();
            for (int index = 0; isHashable && index < values.size(); index++) {
                Constant value = findListElement(elements.get(index), values.get(index));
                if (value != null) {
                    row.put(index, value);
                } else {
                    isHashable = values.get(index) instanceof Operand.Typed typed && Calls.isNull(typed.expression());
                }
            }
            if (isHashable) {
                rowsByPresentColumns
                        .computeIfAbsent(row.keySet(), _ -> new ArrayList<>())
                        .add(row);
            } else {
                disjuncts.add(
                        bindComparison(ScalarFunction.EQUAL, context.countCopy(new Operand.Row(elements)), candidate));
            }
        }
        List<Expression> operands =
                Lists.transform(elements, element -> context.coercions.resolveOperand(context.countCopy(element)));
        rowsByPresentColumns.forEach((presentColumns, rows) -> {
            for (Set<Integer> nullColumns :
                    Sets.powerSet(Sets.filter(presentColumns, index -> isNullable.test(operands.get(index))))) {
                List<Integer> columns = List.copyOf(Sets.difference(presentColumns, nullColumns));
                List<Expression> conjuncts = new ArrayList<>();
                nullColumns.forEach(
                        index -> conjuncts.add(Calls.createPredicate(ScalarFunction.IS_NULL, operands.get(index))));
                conjuncts.addAll(searchColumns(operands, rows, columns));
                conjuncts.add(columns.size() == elements.size() ? Expression.TRUE : Calls.UNKNOWN);
                disjuncts.add(Calls.createConnective(ScalarFunction.AND, conjuncts));
            }
        });
        return Calls.createConnective(ScalarFunction.OR, disjuncts);
    }

    /** Besides the search itself, returns the implied conditions on single columns, from which a scan can select keys. */
    private static List<Expression> searchColumns(
            List<Expression> operands, List<Map<Integer, Constant>> rows, List<Integer> columns) {
        List<Expression> conjuncts = new ArrayList<>();
        for (int column : columns) {
            List<Expression> values = rows.stream()
                    .<Expression>map(row -> requireNonNull(row.get(column)))
                    .distinct()
                    .toList();
            if (columns.size() == 1 || values.size() <= MAX_RESTRICTION_VALUE_COUNT) {
                conjuncts.add(createIn(operands.get(column), values));
            }
        }
        if (columns.size() > 1) {
            Function<Function<Integer, Expression>, Expression> createKey = values -> Calls.createCall(
                    ScalarFunction.ROW_KEY,
                    ColumnType.VARCHAR,
                    columns.stream().map(values).toList());
            conjuncts.add(createIn(
                    createKey.apply(operands::get),
                    rows.stream()
                            .map(row -> createKey.apply(column -> requireNonNull(row.get(column))))
                            .<Expression>map(key -> new Constant(Calls.evaluateConstant(key), key.type()))
                            .distinct()
                            .toList()));
        }
        return conjuncts;
    }

    private static Expression createIn(Expression operand, List<Expression> distinctConstants) {
        return Calls.createCall(
                distinctConstants.size() == 1 ? ScalarFunction.EQUAL : ScalarFunction.IN,
                ColumnType.BOOLEAN,
                Relations.concatenateLists(List.of(operand), distinctConstants));
    }
}
