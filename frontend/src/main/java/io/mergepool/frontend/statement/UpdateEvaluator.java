package io.mergepool.frontend.statement;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import io.mergepool.format.batch.BatchIterator;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.MutationMessage;
import io.mergepool.query.Session;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.query.value.Batches;
import io.mergepool.sql.plan.StatementPlan;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs the queries that an INSERT, UPDATE or DELETE contains, when its {@link PlannedUpdate} asks for their result. */
public record UpdateEvaluator(Session session, String sql) {
    /** Constant UPDATEs of a row must not starve a statement. */
    private static final int MAX_STRICT_EVALUATION_COUNT = 10;

    public PlannedUpdate toPlannedUpdate(StatementPlan plan) {
        return switch (plan) {
            case StatementPlan.Insert insert ->
                new PlannedUpdate.Insert(
                        insert.table(),
                        insert.isConstant(),
                        insert.readsTables(),
                        () -> new InsertedRows(insert.sources().iterator()));
            case StatementPlan.QueryMutation mutation ->
                toPlannedUpdate(mutation.shardPlan().get());
            case StatementPlan.Mutation mutation ->
                new PlannedUpdate.Mutation(
                        mutation.table(),
                        false,
                        OptionalInt.empty(),
                        SourceTables.NONE,
                        parts -> parts.accept(
                                ChangeEncoder.encodeChanges(mutation.table().schema(), mutation.changes())));
            case StatementPlan.SubqueryMutation mutation ->
                new PlannedUpdate.Mutation(
                        mutation.table(),
                        mutation.readsOwnTable(),
                        countStrictEvaluations(mutation.fallback()),
                        SourceTables.fromPlan(mutation.rowPlan(), mutation.table()),
                        parts -> evaluateSubqueries(mutation, parts));
            case StatementPlan.KeyedMutation mutation ->
                new PlannedUpdate.Mutation(
                        mutation.table(),
                        mutation.readsOwnTable(),
                        countStrictEvaluations(mutation),
                        SourceTables.fromPlan(mutation.rowPlan(), mutation.table()),
                        parts -> evaluateKeys(mutation, parts));

            default -> throw createInvalidArgument("The statement returns rows; run it as a query, not as an update");
        };
    }

    /** A statement cannot be evaluated again if it would read the changes that it has made on other shards. */
    private static OptionalInt countStrictEvaluations(StatementPlan.KeyedMutation mutation) {
        if (mutation.readsOwnTable() && mutation.table().shardCount() > 1) {
            return OptionalInt.of(0);
        }
        return OptionalInt.of(MAX_STRICT_EVALUATION_COUNT);
    }

    private void evaluateSubqueries(StatementPlan.SubqueryMutation mutation, Consumer<MutationMessage> parts) {
        if (!new SubqueryMutationEvaluator(session, sql, mutation).tryEvaluateParts(parts)) {
            evaluateKeys(mutation.fallback(), parts);
        }
    }

    private void evaluateKeys(StatementPlan.KeyedMutation mutation, Consumer<MutationMessage> parts) {
        try (MemoryReservation memory = session.createReservation(MemoryUse.STATEMENT);
                BatchIterator batches = session.executeQuery(mutation.rowPlan(), sql)) {
            MutationMessage.Builder part = MutationMessage.newBuilder();
            KeyedPartSize partSize = new KeyedPartSize(memory);
            for (RowBatch batch = batches.readBatch(); batch != null; batch = batches.readBatch()) {
                for (RowBatch rows : RowStager.splitRows(batch, KeyedPartSize.MAX_BATCH_BYTES)) {
                    if (partSize.isFull()) {
                        parts.accept(part.build());
                        part.clear();
                        partSize.startNextPart();
                    }
                    MutationMessage.Entry entry = MutationCodec.encodeKeyedChange(
                            mutation.table().schema(), mutation.precondition(), mutation.change(), rows);
                    partSize.addRows(rows, entry.getSerializedSize());
                    part.addEntries(entry);
                }
            }
            parts.accept(part.build());
        }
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
