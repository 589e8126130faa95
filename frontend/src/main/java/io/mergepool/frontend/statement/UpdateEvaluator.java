package io.mergepool.frontend.statement;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import com.google.protobuf.ByteString;
import io.mergepool.format.ColumnType;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.query.Session;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.query.value.Batches;
import io.mergepool.query.value.SqlValues;
import io.mergepool.sql.parse.StatementSyntax;
import io.mergepool.sql.plan.StatementPlan;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs the queries that an INSERT, UPDATE or DELETE contains, when its {@link PlannedUpdate} asks for their result. */
public record UpdateEvaluator(Session session, String sql) {
    /** The heap size of the expression nodes and messages that one value of a subquery becomes. */
    private static final int SUBQUERY_VALUE_BYTES = 250;

    public PlannedUpdate toPlannedUpdate(StatementPlan plan) {
        return switch (plan) {
            case StatementPlan.Insert insert ->
                new PlannedUpdate.Insert(
                        insert.table(),
                        insert.volatility(),
                        () -> new InsertedRows(insert.sources().iterator()));
            case StatementPlan.Mutation mutation ->
                new PlannedUpdate.Mutation(
                        mutation.table(), mutation.volatility(), mutation.isConstant(), () -> encodeMutation(mutation));
            case StatementPlan.Definition(StatementSyntax.CreateTable creation) ->
                new PlannedUpdate.CreateTable(
                        creation.tableName(),
                        creation.schema(),
                        creation.shardCount(),
                        creation.retentionDays(),
                        creation.ignoresExisting());
            case StatementPlan.Definition(StatementSyntax.DropTable drop) ->
                new PlannedUpdate.DropTable(drop.tableName(), drop.ignoresMissing());
            case StatementPlan.Definition(StatementSyntax.AlterTable alteration) ->
                new PlannedUpdate.AlterTable(alteration);
            case StatementPlan.DropPartitions drop ->
                new PlannedUpdate.DropPartitions(drop.table(), drop.range().get());
            case StatementPlan.SetRetention retention ->
                new PlannedUpdate.SetRetention(retention.table(), retention.dayCount());
            default -> throw createInvalidArgument("The statement returns rows; run it as a query, not as an update");
        };
    }

    private ByteString encodeMutation(StatementPlan.Mutation mutation) {
        try (MemoryReservation memory = session.createReservation(MemoryUse.STATEMENT)) {
            PlanNode subqueryPlan = mutation.subqueryPlan();
            return MutationCodec.encodeChanges(
                    mutation.table().schema(),
                    mutation.changeFactory().apply(subqueryPlan == null ? List.of() : readRows(subqueryPlan, memory)));
        }
    }

    private List<@Nullable Object[]> readRows(PlanNode plan, MemoryReservation memory) {
        List<ColumnType> types = plan.getColumnTypes();
        List<@Nullable Object[]> rows = new ArrayList<>();
        try (BatchIterator batches = session.executeQuery(plan, sql)) {
            for (RowBatch batch = batches.readBatch(); batch != null; batch = batches.readBatch()) {
                for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
                    rows.add(Batches.readRow(batch, types, rowIndex));
                    memory.reserveBytes(
                            SqlValues.estimateSizeBytes(rows.getLast()) + (types.size() - 1L) * SUBQUERY_VALUE_BYTES);
                }
            }
        }
        return rows;
    }

    private final class InsertedRows implements BatchIterator {
        private final Iterator<PlanNode> sources;
        private BatchIterator batches = Batches.createIterator(List.of());

        InsertedRows(Iterator<PlanNode> sources) {
            this.sources = sources;
        }

        @Override
        public @Nullable RowBatch readBatch() {
            RowBatch batch = batches.readBatch();
            while (batch == null && sources.hasNext()) {
                batches.close();
                PlanNode source = sources.next();
                batches = source instanceof PlanNode.Values values
                        ? Batches.fromRows(values.rows().iterator(), values.types())
                        : session.executeQuery(source, sql);
                batch = batches.readBatch();
            }
            return batch;
        }

        @Override
        public void close() {
            batches.close();
        }
    }
}
