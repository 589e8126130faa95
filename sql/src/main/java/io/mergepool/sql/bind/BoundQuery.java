package io.mergepool.sql.bind;

import io.mergepool.format.ColumnType;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.ColumnReference;
import io.mergepool.sql.relation.Relation;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * A query whose result is {@code outputs}, evaluated over {@code relation}. An output is typed and free of subqueries,
 * or untyped, so that a set operation or INSERT can still give it a type.
 */
record BoundQuery(Relation relation, List<String> names, List<Operand> outputs) {
    /** Returns the columns of a statement's result, in which each TIMESTAMP is an instant. */
    List<Expression> resolveOutputs(BindContext context) {
        return outputs.stream()
                .map(context.coercions::resolveOperand)
                .map(output ->
                        output.type().equals(ColumnType.TIMESTAMP) ? context.coercions.times.toInstant(output) : output)
                .toList();
    }

    /** Resolves each untyped output by the type of the one of {@code comparands} at its index. */
    BoundQuery resolveBeside(List<Operand> comparands, BindContext context) {
        List<Operand> resolved = new ArrayList<>(outputs);
        for (int index = 0; index < Math.min(outputs.size(), comparands.size()); index++) {
            if (comparands.get(index) instanceof Operand.Typed(Expression comparand)) {
                resolved.set(
                        index,
                        Operand.of(context.coercions.resolveOperand(
                                outputs.get(index), comparand.type(), Coercions.Usage.COMPARISON)));
            }
        }
        return new BoundQuery(relation, names, resolved);
    }

    BoundTable toTable(BindContext context) {
        RelationBuilder builder = new RelationBuilder(context, relation);
        Set<ColumnReference> columns = new LinkedHashSet<>();
        for (Operand operand : outputs) {
            Expression output = context.coercions.resolveOperand(operand);
            if (operand.isUntypedNull()) {
                ColumnReference column = builder.addColumn(output);
                context.recordUntypedNull(column);
                columns.add(column);
            } else if (!columns.add(builder.toColumn(output))) {
                columns.add(builder.addColumn(output));
            }
        }
        return new BoundTable(builder.getRelation(), names, List.copyOf(columns));
    }
}
