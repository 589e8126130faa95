package io.mergepool.sql.bind;

import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.ColumnReference;
import io.mergepool.sql.relation.Relation;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * A query whose result is {@code outputs}, evaluated over {@code relation}. An output is typed and free of subqueries,
 * or untyped, so that a set operation or INSERT can still give it a type.
 */
record BoundQuery(Relation relation, List<String> names, List<Operand> outputs) {
    List<Expression> resolveOutputs(BindContext context) {
        return outputs.stream().map(context.coercions::resolveOperand).toList();
    }

    BoundTable toTable(BindContext context) {
        RelationBuilder builder = new RelationBuilder(context, relation);
        Set<ColumnReference> columns = new LinkedHashSet<>();
        for (Expression output : resolveOutputs(context)) {
            if (!columns.add(builder.toColumn(output))) {
                columns.add(builder.addColumn(output));
            }
        }
        return new BoundTable(builder.getRelation(), names, List.copyOf(columns));
    }
}
