package io.mergepool.frontend.statement;

import com.google.protobuf.ByteString;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.MutationMessage;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.StatementRecord;
import io.mergepool.query.Session;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.value.SqlErrors;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Turns a planned statement into the record that an attempt proposes. Changes no table, except by {@link #tryInsertDirectly}. */
record RecordEvaluator(
        Session session, StatementStore store, @Nullable RequestId requestId, StatementDecision decision) {

    /**
     * @param prefersAtomic see {@link MutationStager#finishMutation}
     * @param conflictCount how many earlier evaluations have skipped rows
     */
    StatementRecord.Builder evaluateUpdate(PlannedUpdate update, boolean prefersAtomic, int conflictCount) {
        return switch (update) {
            case PlannedUpdate.Insert insert ->
                stageChanges(insert.table(), (record, parts) -> evaluateInsert(insert, record, parts));
            case PlannedUpdate.Mutation mutation -> {
                // A statement that reads its own table is never evaluated for skipped rows.
                List<StatementRecord.SourceVersion> versions = mutation.readsOwnTable()
                        ? List.of()
                        : mutation.sources().listVersions();
                StatementRecord.Builder record =
                        evaluateMutation(mutation, prefersAtomic, conflictCount, UnaryOperator.identity());
                record.getChangesBuilder().addAllSourceVersions(versions);
                yield record;
            }
        };
    }

    /** A plan may come from an outdated catalog, and can be made again only until it is committed. */
    void confirmTable(TableDefinition table) {
        if (!session.warehouse()
                .readTableId(session.tenantName(), table.name())
                .equals(OptionalLong.of(table.tableId()))) {
            throw SqlErrors.createTableNotFound(table.name());
        }
    }

    StatementRecord.Builder createRecord(String tableName, long tableId) {
        return store.createRecord().setTableName(tableName).setTableId(tableId);
    }

    private StatementRecord.Builder stageChanges(
            TableDefinition table, BiConsumer<StatementRecord.Builder, PartStager> evaluation) {
        StatementRecord.Builder record = createRecord(table.name(), table.tableId());
        record.addAllColumnNames(table.listColumnNames());
        PartStager parts =
                new PartStager(store, requestId != null, store.getPartPrefix(session.tenantName(), record.build()));
        try {
            evaluation.accept(record, parts);
        } catch (RuntimeException error) {
            parts.deleteParts();
            throw error;
        }
        return record;
    }

    private void evaluateInsert(PlannedUpdate.Insert insert, StatementRecord.Builder record, PartStager parts) {
        TableDefinition table = insert.table();
        try (MemoryReservation memory = session.memory().createReservation(session.tenantName(), MemoryUse.STATEMENT)) {
            RowStager stager = new RowStager(parts, table.schema(), memory);
            stager.addRows(insert.rows().get());
            if (stager.getRowCount() == 0 || tryInsertDirectly(insert, stager)) {
                record.setCompletedRowCount(stager.getRowCount());
                return;
            }
            if (requestId == null) {
                // Nobody can resume this statement, so RETRY_LATER must come before its first change.
                session.warehouse()
                        .checkShards(table, MutationCodec.copyToShards(table, ByteString.EMPTY), null)
                        .join();
            }
            record.setChanges(stager.finishInsert());
            if (insert.readsTables()) {
                record.setFingerprintOffset(StatementDecision.ALWAYS_RECORDED_OFFSET);
            }
        }
    }

    /** Constants without a request id are written like an ingest, which can simply be sent again. */
    private boolean tryInsertDirectly(PlannedUpdate.Insert insert, RowStager stager) {
        RowBatch rows = requestId == null && insert.isConstant() ? stager.getRowsInMemory() : null;
        if (rows != null) {
            session.writeRows(insert.table(), rows, null).join();
        }
        return rows != null;
    }

    /**
     * Evaluates {@code mutation} again for the rows with {@code keys}, after it has changed {@code earlierRowCount} others.
     *
     * @param sourceVersions those of the first evaluation. Throws PARTLY_APPLIED if they are outdated
     */
    StatementRecord.Builder evaluateSkippedRows(
            PlannedUpdate.Mutation mutation,
            int conflictCount,
            long earlierRowCount,
            Set<ByteString> keys,
            List<StatementRecord.SourceVersion> sourceVersions) {
        StatementRecord.Builder record =
                evaluateMutation(mutation, false, conflictCount, part -> MutationCodec.restrictToKeys(part, keys));
        try {
            mutation.sources().checkVersions(session, sourceVersions);
        } catch (RuntimeException error) {
            store.deleteParts(record.getChanges());
            throw error;
        }
        record.getChangesBuilder().setEarlierRowCount(earlierRowCount).addAllSourceVersions(sourceVersions);
        return record;
    }

    /** @param restriction returns what is to be applied of a part */
    private StatementRecord.Builder evaluateMutation(
            PlannedUpdate.Mutation mutation,
            boolean prefersAtomic,
            int conflictCount,
            UnaryOperator<MutationMessage> restriction) {
        Map<Integer, Long> snapshotSequences = mutation.strictEvaluationCount().isPresent()
                ? session.warehouse().readLastSequences(mutation.table()).join()
                : Map.of();
        return stageChanges(mutation.table(), (record, parts) -> {
            MutationStager stager = new MutationStager(session, mutation.table(), parts);
            mutation.evaluator()
                    .accept(part -> stager.addPart(restriction.apply(part).toBuilder()
                            .putAllSnapshotSequences(snapshotSequences)
                            .setConflictsWithStatements(conflictCount
                                    < mutation.strictEvaluationCount().orElse(0))
                            .build()));
            record.setChanges(stager.finishMutation(
                    requestId == null ? null : Fingerprints.identifyPart(requestId, decision.computeOffset(record)),
                    prefersAtomic));
        });
    }
}
