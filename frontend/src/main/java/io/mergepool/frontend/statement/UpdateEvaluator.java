package io.mergepool.frontend.statement;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.ColumnType;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.MutationMessage;
import io.mergepool.query.Session;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.query.value.Batches;
import io.mergepool.query.value.SqlValues;
import io.mergepool.sql.parse.StatementSyntax;
import io.mergepool.sql.plan.StatementPlan;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs the queries that an INSERT, UPDATE or DELETE contains, when its {@link PlannedUpdate} asks for their result. */
public record UpdateEvaluator(Session session, String sql) {
    /** The heap size of the expression nodes and messages that one value of a subquery becomes. */
    private static final int SUBQUERY_VALUE_BYTES = 250;

    /** The heap size up to which the results of subqueries become constants, which every shard receives. */
    private static final int MAX_SUBQUERY_BYTES = 8 << 20;

    /** The heap size of one part of a keyed mutation, and that of the objects for each of its keys. */
    private static final int KEYED_PART_BYTES = 16 << 20;

    private static final int KEY_BYTES = 150;

    public PlannedUpdate toPlannedUpdate(StatementPlan plan) {
        return switch (plan) {
            case StatementPlan.Insert insert ->
                new PlannedUpdate.Insert(
                        insert.table(),
                        insert.isConstant(),
                        insert.readsTables(),
                        () -> new InsertedRows(insert.sources().iterator()));
            case StatementPlan.Mutation mutation ->
                new PlannedUpdate.Mutation(
                        mutation.table(),
                        false,
                        SourceTables.NONE,
                        parts -> parts.accept(
                                ChangeEncoder.encodeChanges(mutation.table().schema(), mutation.changes())));
            case StatementPlan.SubqueryMutation mutation ->
                new PlannedUpdate.Mutation(
                        mutation.table(),
                        mutation.readsOwnTable(),
                        SourceTables.fromPlan(mutation.subqueryPlan(), mutation.table()),
                        parts -> evaluateSubqueries(mutation, parts));
            case StatementPlan.KeyedMutation mutation ->
                new PlannedUpdate.Mutation(
                        mutation.table(),
                        mutation.readsOwnTable(),
                        SourceTables.fromPlan(mutation.rowPlan(), mutation.table()),
                        parts -> evaluateKeys(mutation, parts));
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

    private void evaluateSubqueries(StatementPlan.SubqueryMutation mutation, Consumer<MutationMessage> parts) {
        try (MemoryReservation memory = session.createReservation(MemoryUse.STATEMENT)) {
            List<@Nullable Object[]> rows = tryReadRows(mutation.subqueryPlan(), memory);
            if (rows != null) {
                parts.accept(ChangeEncoder.encodeChanges(
                        mutation.table().schema(),
                        List.of(mutation.changeFactory().apply(rows))));
                return;
            }
        }
        evaluateKeys(mutation.fallback().get(), parts);
    }

    private void evaluateKeys(StatementPlan.KeyedMutation mutation, Consumer<MutationMessage> parts) {
        try (MemoryReservation memory = session.createReservation(MemoryUse.STATEMENT);
                BatchIterator batches = session.executeQuery(mutation.rowPlan(), sql)) {
            MutationMessage.Builder part = MutationMessage.newBuilder();
            for (RowBatch batch = batches.readBatch(); batch != null; batch = batches.readBatch()) {
                for (RowBatch rows : RowStager.splitRows(batch, KEYED_PART_BYTES / RowStager.COPY_COUNT)) {
                    if (memory.getUsedBytes() >= KEYED_PART_BYTES) {
                        parts.accept(part.build());
                        part.clear();
                        memory.setBytes(0);
                    }
                    memory.reserveBytes(RowStager.COPY_COUNT * RowBatches.estimateSizeBytes(rows)
                            + (long) KEY_BYTES * rows.rowCount());
                    part.addEntries(MutationCodec.encodeKeyedChange(
                            mutation.table().schema(), mutation.precondition(), mutation.change(), rows));
                }
            }
            parts.accept(part.build());
        }
    }

    /** Returns null if the rows exceed {@link #MAX_SUBQUERY_BYTES}, or for an error that a CASE or the like may skip. */
    private @Nullable List<@Nullable Object[]> tryReadRows(PlanNode plan, MemoryReservation memory) {
        List<ColumnType> types = plan.getColumnTypes();
        List<@Nullable Object[]> rows = new ArrayList<>();
        try (BatchIterator batches = session.executeQuery(plan, sql)) {
            for (RowBatch batch = batches.readBatch(); batch != null; batch = batches.readBatch()) {
                for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
                    rows.add(Batches.readRow(batch, types, rowIndex));
                    memory.reserveBytes(
                            SqlValues.estimateSizeBytes(rows.getLast()) + (types.size() - 1L) * SUBQUERY_VALUE_BYTES);
                    if (memory.getUsedBytes() > MAX_SUBQUERY_BYTES) {
                        return null;
                    }
                }
            }
        } catch (RuntimeException error) {
            if (!MergepoolException.hasCode(error, ErrorCode.INVALID_ARGUMENT)) {
                throw error;
            }
            return null;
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
