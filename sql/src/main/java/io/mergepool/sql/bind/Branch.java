package io.mergepool.sql.bind;

import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.Call;
import io.mergepool.query.expression.Expression.ColumnReference;
import io.mergepool.query.expression.Expressions;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.sql.relation.Calls;
import io.mergepool.sql.relation.ErrorCalls;
import io.mergepool.sql.relation.Relations;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The position of an expression among the CASE and COALESCE calls around it.
 *
 * @param parent null if every row evaluates the expression
 * @param condition TRUE for each row of {@code parent} that evaluates the expression
 */
record Branch(@Nullable Branch parent, Expression condition) {
    static final Branch ALL_ROWS = new Branch(null, Expression.TRUE);

    boolean isConditional() {
        return parent != null;
    }

    /** Returns the conjuncts, innermost first, that hold in this branch and read only {@code columnIds}. They cannot fail. */
    List<Expression> listConditions(BitSet columnIds) {
        List<Expression> conditions = new ArrayList<>();
        for (Branch branch = this; branch != null; branch = branch.parent) {
            for (Expression conjunct : Expressions.splitConjuncts(branch.condition)) {
                if (Relations.readsOnly(conjunct, columnIds)) {
                    conditions.add(ErrorCalls.createTry(conjunct, Expression.TRUE));
                }
            }
        }
        return conditions;
    }

    /** Replaces each column of {@code expression}, which is in this branch. {@code mapper} receives the column's own branch. */
    Expression mapColumns(Expression expression, BiFunction<ColumnReference, Branch, Expression> mapper) {
        if (!(expression instanceof Call call)) {
            return expression instanceof ColumnReference column ? mapper.apply(column, this) : expression;
        }
        List<Expression> arguments = new ArrayList<>(call.arguments().size());
        Branch remainder = this;
        for (Expression argument : call.arguments()) {
            if (call.function() == ScalarFunction.CASE && arguments.size() % 2 == 1) {
                Expression selector = call.arguments().get(arguments.size() - 1);
                arguments.add(new Branch(remainder, selector).mapColumns(argument, mapper));
                remainder = new Branch(
                        remainder,
                        Calls.createPredicate(
                                ScalarFunction.NOT,
                                Calls.createPredicate(ScalarFunction.COALESCE, selector, Expression.FALSE)));
            } else {
                arguments.add(remainder.mapColumns(argument, mapper));
                if (call.function() == ScalarFunction.COALESCE) {
                    remainder = new Branch(remainder, Calls.createPredicate(ScalarFunction.IS_NULL, argument));
                }
            }
        }
        return new Call(call.function(), arguments, call.type());
    }
}
