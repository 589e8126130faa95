package io.mergepool.sql.bind;

import com.google.common.collect.ImmutableSet;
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
import java.util.stream.IntStream;

/**
 * Finds the rows of a subquery for which its comparison with an outer row is NULL. That condition alone has no equality, so
 * its join would compare all pairs of rows. For a row-valued IN, this class builds a join that has keys.
 */
final class UnknownMatches {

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

    /** Returns the search that finds an outer row exactly if its comparison is NULL for some row. */
    Search createSearch() {
        Expression isUnknown = createNullTest(match.condition());
        if (match.comparison() != ScalarFunction.EQUAL
                || match.columns().size() != equalities.size()
                || equalities.size() == 1) {
            return new Search(match.relation(), isUnknown);
        }
        List<Expression> conjuncts = new ArrayList<>(listNonNullEqualities());
        conjuncts.add(isUnknown);
        if (!Relations.findOuterColumns(match.relation()).isEmpty()) {
            // The correlation usually supplies a key, which an operator above the subquery could hide.
            return new Search(match.relation(), Expressions.combineConjuncts(conjuncts));
        }
        return createRowSearch(conjuncts);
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

    private List<Expression> listNonNullEqualities() {
        return IntStream.range(0, equalities.size())
                .filter(index -> !nullableIndexes.contains(index))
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
