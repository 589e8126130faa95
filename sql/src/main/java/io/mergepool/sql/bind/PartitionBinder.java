package io.mergepool.sql.bind;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;
import static io.mergepool.query.value.SqlErrors.createUnsupported;

import io.mergepool.common.Identifiers;
import io.mergepool.format.Column;
import io.mergepool.format.TableSchema;
import io.mergepool.format.key.PartitionRanges;
import io.mergepool.format.vector.Values;
import io.mergepool.protocol.ScalarValue;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.value.Casts;
import io.mergepool.sql.parse.StatementSyntax;
import io.mergepool.sql.plan.StatementPlan;
import io.mergepool.sql.relation.Calls;
import java.util.List;
import java.util.Optional;

/** Plans the statements that drop partitions. */
record PartitionBinder(BindContext context) {
    StatementPlan planDrop(StatementSyntax.DropPartitions drop, int parameterRowCount) {
        if (parameterRowCount > 1) {
            throw createUnsupported("A batch of parameter rows for DROP PARTITION");
        }
        TableDefinition table = context.requireTable(drop.tableName());
        Column column = findPartitionColumn(table.schema())
                .filter(candidate -> Identifiers.isSameName(candidate.name(), drop.columnName()))
                .orElseThrow(() -> createInvalidArgument(
                        "Table %s is not partitioned by %s; use DELETE".formatted(table.name(), drop.columnName())));
        Operand operand = new ExpressionBinder(
                        context, new Scope(null, NamedQueries.NONE, List.of(), Scope.Clause.VALUES))
                .bindAssignedValue(drop.value());
        if (!context.subqueries.isEmpty()) {
            throw createUnsupported("A subquery in DROP PARTITION");
        }
        Expression converted = InsertBinder.convertForColumn(operand, column, context);
        return new StatementPlan.DropPartitions(table, () -> {
            // A rounded value would select other rows than the statement names.
            Object value = Calls.evaluateConstant(
                    column.type().kind() == TypeKind.VARCHAR ? converted : context.coercions.resolveOperand(operand));
            if (value == null) {
                throw createInvalidArgument("DROP PARTITION needs a value of column " + column.name() + ", not NULL");
            }
            ScalarValue scalar = Values.toScalar(column.type(), Casts.castExactly(value, column.type()));
            PartitionRanges ranges = new PartitionRanges(table.schema());
            return drop.isUpperBound() ? ranges.selectValuesBelow(scalar) : ranges.selectValue(scalar);
        });
    }

    StatementPlan planRetention(StatementSyntax.SetRetention retention) {
        TableDefinition table = context.requireTable(retention.tableName());
        checkRetention(table.schema(), retention.dayCount());
        return new StatementPlan.SetRetention(table, retention.dayCount());
    }

    static void checkRetention(TableSchema schema, int dayCount) {
        if (dayCount > 0
                && findPartitionColumn(schema)
                        .filter(column -> Casts.isTemporal(column.type()))
                        .isEmpty()) {
            throw createInvalidArgument(
                    "retention_days needs a table that is partitioned by a DATE or TIMESTAMP column");
        }
    }

    private static Optional<Column> findPartitionColumn(TableSchema schema) {
        return schema.partitionColumnIndex().stream()
                .mapToObj(schema.columns()::get)
                .findAny();
    }
}
