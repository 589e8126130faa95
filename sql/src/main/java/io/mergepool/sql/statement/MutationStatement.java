package io.mergepool.sql.statement;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;
import static io.mergepool.query.value.SqlErrors.createUnsupported;

import com.google.protobuf.ByteString;
import io.mergepool.format.ColumnType;
import io.mergepool.format.vector.Values;
import io.mergepool.protocol.MutationMessage;
import io.mergepool.query.SqlLimits;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.Volatility;
import io.mergepool.query.operator.Expression;
import io.mergepool.query.operator.QueryContext;
import io.mergepool.query.operator.ScanPredicate;
import io.mergepool.query.operator.Session;
import io.mergepool.query.operator.Subquery;
import io.mergepool.query.value.SqlValues;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * UPDATE or DELETE. The node that receives it evaluates its subqueries and the time once; the owner of each shard plans
 * the same SQL and evaluates the rest.
 *
 * @param assignments the new value by column index; empty for DELETE
 * @param rescannedTableIds the tables that {@code subqueries} may scan more than once
 */
public record MutationStatement(
        String sql,
        TableDefinition table,
        ScanPredicate predicate,
        Map<Integer, Expression> assignments,
        List<Subquery> subqueries,
        Set<Long> rescannedTableIds,
        Volatility volatility,
        boolean isConstant)
        implements SqlStatement.Update {
    /** @param tables all tables of the statement, which the owners plan it with */
    public ByteString encodeMutation(
            Session session, List<@Nullable Object[]> parameterRows, List<TableDefinition> tables) {
        if (parameterRows.size() > 1 && !subqueries.isEmpty()) {
            throw createUnsupported("A batch of parameter rows for an UPDATE or DELETE with a subquery");
        }
        MutationMessage.Builder message = MutationMessage.newBuilder().setSql(sql);
        tables.forEach(definition -> message.putSchemasByTableName(
                definition.name(), definition.schema().toMessage()));
        parameterRows.forEach(row -> message.addParameterRows(SqlValues.toMessage(row)));
        try (QueryContext context = new QueryContext(session, parameterRows.getFirst())) {
            context.setRescannedTableIds(rescannedTableIds);
            message.setStartTimeMicros(Values.toLong(ColumnType.TIMESTAMP, context.getStartTime()));
            for (Subquery subquery : subqueries) {
                MutationMessage.SubqueryResult.Builder result = message.addSubqueryResultsBuilder();
                subquery.getRows(context).forEach(row -> result.addRows(SqlValues.toMessage(row)));
            }
        }
        ByteString encodedMutation = message.build().toByteString();
        if (encodedMutation.size() > SqlLimits.MAX_MUTATION_BYTES) {
            throw createInvalidArgument(
                    "The statement with its parameters and subquery results has %d bytes; the limit is %d"
                            .formatted(encodedMutation.size(), SqlLimits.MAX_MUTATION_BYTES));
        }
        return encodedMutation;
    }
}
