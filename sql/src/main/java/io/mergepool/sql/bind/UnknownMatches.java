package io.mergepool.sql.bind;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import io.mergepool.format.ColumnType;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.ColumnReference;
import io.mergepool.query.expression.Expressions;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.plan.JoinKind;
import io.mergepool.sql.relation.Calls;
import io.mergepool.sql.relation.ColumnAllocator;
import io.mergepool.sql.relation.Relation;
import io.mergepool.sql.relation.Relations;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Finds the rows of a subquery for which its comparison with an outer row is NULL. That condition alone has no equality, so
 * its join would compare all pairs of rows. For a row-valued IN, this class builds joins that have keys.
 */
final class UnknownMatches {

    /** Each nonempty subset of the nullable columns takes a join with a copy of the subquery. */
    private static final int MAX_ENUMERATED_COLUMN_COUNT = 3;

    private static final int MAX_COPIED_OPERATOR_COUNT = 100;

    /** An outer row is found if a row of {@code relation} satisfies {@code condition}. */
    record Search(Relation relation, Expression condition) {}

    private final ColumnAllocator allocator;
    private final Subqueries.Match match;
    private final ImmutableSet<Integer> nullableIndexes;

    /** For a row-valued IN, the equality of each operand with its column. */
    private final List<Expression> equalities;

    /** @param nullableIndexes the positions at which the operand or the column can be NULL; not empty */
    UnknownMatches(ColumnAllocator allocator, Subqueries.Match match, ImmutableSet<Integer> nullableIndexes) {
        this.allocator = allocator;
        this.match = match;
        this.nullableIndexes = nullableIndexes;
        this.equalities = Expressions.splitConjuncts(match.condition());
    }

    /** Returns searches of which at least one finds an outer row exactly if its comparison is NULL for some row. */
    List<Search> listSearches() {
        Expression isUnknown = createNullTest(match.condition());
        if (match.comparison() != ScalarFunction.EQUAL
                || match.columns().size() != equalities.size()
                || equalities.size() == 1) {
            return List.of(new Search(match.relation(), isUnknown));
        }
        List<Expression> conjuncts = new ArrayList<>(listEqualitiesExcept(nullableIndexes));
        conjuncts.add(isUnknown);
        if (!Relations.findOuterColumns(match.relation()).isEmpty()) {
            // The correlation usually supplies a key, which an operator above the subquery could hide.
            return List.of(new Search(match.relation(), Expressions.combineConjuncts(conjuncts)));
        }
        if (nullableIndexes.size() > MAX_ENUMERATED_COLUMN_COUNT
                || Relations.countOperators(new Relation.Filter(match.relation(), equalities))
                        > MAX_COPIED_OPERATOR_COUNT) {
            return List.of(createRowSearch(conjuncts));
        }
        return Sets.powerSet(nullableIndexes).stream()
                .filter(nullIndexes -> !nullIndexes.isEmpty())
                .map(this::createSubsetSearch)
                .toList();
    }

    /**
     * Finds the pairs of rows that have a NULL at each of {@code nullIndexes}, and are equal at the other positions. The
     * distinct rows of one key differ only in which of those values are NULL, so the time is linear.
     */
    private Search createSubsetSearch(Set<Integer> nullIndexes) {
        List<Expression> conjuncts = new ArrayList<>(listEqualitiesExcept(nullIndexes));
        List<ColumnReference> groups = new ArrayList<>();
        List<Expression> nullTests = new ArrayList<>();
        List<ColumnReference> nullFlags = new ArrayList<>();
        for (int index = 0; index < equalities.size(); index++) {
            ColumnReference column = match.columns().get(index);
            if (nullIndexes.contains(index)) {
                nullTests.add(createNullTest(column));
                nullFlags.add(allocator.createColumn(ColumnType.BOOLEAN));
                conjuncts.add(Calls.createPredicate(
                        ScalarFunction.OR, createNullTest(match.operands().get(index)), nullFlags.getLast()));
            } else {
                groups.add(column);
            }
        }
        return new Search(
                Relations.createDistinct(
                        new Relation.Compute(match.relation(), nullTests, nullFlags),
                        Relations.concatenateLists(groups, nullFlags)),
                Expressions.combineConjuncts(conjuncts));
    }

    /** Compares an outer row that has a NULL with all rows, and any other only with those that have one. */
    private Search createRowSearch(List<Expression> conjuncts) {
        ColumnReference hasNullOperand = allocator.createColumn(ColumnType.BOOLEAN);
        Relation flags = new Relation.Rows(List.of(hasNullOperand), List.of(new Object[] {false}, new Object[] {true}));
        Relation candidates = new Relation.Filter(
                new Relation.Join(JoinKind.INNER, match.relation(), flags, List.of()),
                List.of(Calls.createPredicate(ScalarFunction.OR, hasNullOperand, createAnyNullTest(match.columns()))));
        Expression key =
                Calls.createPredicate(ScalarFunction.EQUAL, createAnyNullTest(match.operands()), hasNullOperand);
        return new Search(
                candidates, Expressions.combineConjuncts(Relations.concatenateLists(List.of(key), conjuncts)));
    }

    private List<Expression> listEqualitiesExcept(Set<Integer> excludedIndexes) {
        return IntStream.range(0, equalities.size())
                .filter(index -> !excludedIndexes.contains(index))
                .mapToObj(equalities::get)
                .toList();
    }

    private Expression createAnyNullTest(List<? extends Expression> values) {
        return Calls.createConnective(
                ScalarFunction.OR,
                nullableIndexes.stream()
                        .map(index -> createNullTest(values.get(index)))
                        .toList());
    }

    private static Expression createNullTest(Expression value) {
        return Calls.createPredicate(ScalarFunction.IS_NULL, value);
    }
}
