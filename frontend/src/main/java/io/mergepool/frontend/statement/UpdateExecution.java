package io.mergepool.frontend.statement;

import com.google.protobuf.ByteString;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.Identifiers;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.StatementRecord;
import io.mergepool.query.Session;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.Volatility;
import io.mergepool.query.value.SqlErrors;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One attempt of a statement that changes a table; docs/protocol.md has the rules. It first prepares the statement, which
 * changes nothing, and then applies it, after which no error is final. If another attempt could evaluate the statement
 * differently, a {@link StatementDecision} lies between the two.
 */
public final class UpdateExecution implements AutoCloseable {
    /** A plan is made again if one of its tables turns out to be dropped, since the name may have a new table. */
    private static final int MAX_PLAN_COUNT = 3;

    private static final SecureRandom TABLE_IDS = new SecureRandom();

    private final Session session;
    private final UpdateServices services;
    private final @Nullable RequestId requestId;
    private final StatementDecision decision;
    /** Holds the rows of an INSERT. */
    private final MemoryReservation memory;

    /** @param requestId has the statement's fingerprint */
    public UpdateExecution(Session session, UpdateServices services, @Nullable RequestId requestId) {
        this.session = session;
        this.services = services;
        this.requestId = requestId;
        this.decision = new StatementDecision(services.store(), session.tenantName(), requestId);
        this.memory = session.memory().createReservation(session.tenantName(), MemoryUse.STATEMENT);
    }

    /** Blocks until the changes are durable, and returns the number of changed rows. */
    public long executeUpdate(Supplier<PlannedUpdate> planner) {
        for (int planCount = 1; ; planCount++) {
            LongSupplier application;
            try {
                application = prepareUpdate(planner.get());
            } catch (RuntimeException cause) {
                MergepoolException error = GrpcErrors.toMergepoolException(cause);
                if (error.getCode() == ErrorCode.NOT_FOUND && planCount < MAX_PLAN_COUNT) {
                    continue;
                }
                if (error.getCode().isRetriable() || requestId == null) {
                    throw error;
                }
                application = applyLater(decision.abortStatement(error));
            }
            try {
                return application.getAsLong();
            } catch (RuntimeException error) {
                // Another attempt may have applied a stored evaluation before its table was dropped.
                if (!MergepoolException.hasCode(error, ErrorCode.NOT_FOUND)
                        || planCount == MAX_PLAN_COUNT
                        || decision.hasSeenCommit()) {
                    throw error;
                }
            }
        }
    }

    private LongSupplier prepareUpdate(PlannedUpdate update) {
        StatementRecord committed = update instanceof PlannedUpdate.Insert || update instanceof PlannedUpdate.Mutation
                ? null
                : decision.findCommitted();
        if (committed != null) {
            return applyLater(committed);
        }
        return switch (update) {
            case PlannedUpdate.Insert insert ->
                prepareChanges(
                        insert.table(), insert.volatility(), (record, parts) -> prepareInsert(insert, record, parts));
            case PlannedUpdate.Mutation mutation ->
                prepareChanges(
                        mutation.table(),
                        mutation.volatility(),
                        (record, parts) -> prepareMutation(mutation, record, parts));
            case PlannedUpdate.CreateTable creation -> commitLater(evaluateCreation(creation));
            case PlannedUpdate.AlterTable alteration ->
                commitLater(AlterationEvaluator.evaluateAlteration(session, alteration.statement()));
            case PlannedUpdate.DropPartitions drop -> {
                confirmTable(drop.table());
                yield commitLater(createRecord(drop.table().name(), drop.table().tableId())
                        .setDroppedPartitions(drop.range()));
            }
            case PlannedUpdate.SetRetention retention ->
                commitLater(
                        createRecord(retention.table().name(), retention.table().tableId())
                                .setRetention(StatementRecord.Retention.newBuilder()
                                        .setDayCount(retention.dayCount())
                                        .setCatalogVersion(session.warehouse().readCatalogVersion(retention.table()))));
            case PlannedUpdate.DropTable drop -> commitLater(evaluateDrop(drop));
        };
    }

    /** A plan may come from an outdated catalog, and can be made again only until it is committed. */
    private void confirmTable(TableDefinition table) {
        if (!session.warehouse()
                .readTableId(session.tenantName(), table.name())
                .equals(OptionalLong.of(table.tableId()))) {
            throw SqlErrors.createTableNotFound(table.name());
        }
    }

    private LongSupplier applyLater(StatementRecord record) {
        return () -> new RecordApplier(session, services, requestId, decision).applyRecord(record);
    }

    private LongSupplier commitLater(StatementRecord.Builder proposal) {
        return () -> applyLater(decision.commitRecord(proposal.build())).getAsLong();
    }

    private static StatementRecord.Builder createRecord(String tableName, long tableId) {
        return StatementDecision.createRecord().setTableName(tableName).setTableId(tableId);
    }

    /** Evaluates the statement while its record is being read, because most attempts are the first one. */
    private LongSupplier prepareChanges(
            TableDefinition table,
            Volatility volatility,
            BiFunction<StatementRecord.Builder, PartStager, LongSupplier> evaluation) {
        if (volatility == Volatility.KEYS) {
            decision.startRead();
        }
        StatementRecord.Builder record = createRecord(table.name(), table.tableId());
        PartStager parts = new PartStager(
                services.store(), decision, services.store().getPartPrefix(session.tenantName(), record.build()));
        try {
            return evaluation.apply(record, parts);
        } catch (RuntimeException error) {
            parts.deleteParts();
            StatementRecord committed = decision.hasStartedRead() ? decision.findCommitted() : null;
            if (committed == null) {
                throw error;
            }
            return applyLater(committed);
        }
    }

    /** Waits for {@code check}, unless the record shows earlier that it is needless. */
    private void awaitCheck(CompletableFuture<Void> check) {
        if (decision.isCommittedBefore(check)) {
            throw new PartStager.AlreadyCommittedException();
        }
        check.join();
    }

    private LongSupplier prepareInsert(PlannedUpdate.Insert insert, StatementRecord.Builder record, PartStager parts) {
        TableDefinition table = insert.table();
        RowStager stager = new RowStager(parts, table.schema(), memory);
        stager.addRows(insert.rows().get());
        RowBatch rows = stager.getRowsInMemory();
        if (rows != null && isDirect(insert, rows)) {
            return () -> {
                session.writeRows(table, rows, requestId).join();
                return rows.rowCount();
            };
        }
        if (stager.getRowCount() == 0) {
            return insert.volatility() == Volatility.NONE ? () -> 0 : commitLater(record.setCompletedRowCount(0));
        }
        if (requestId == null) {
            // Nobody can resume this statement, so RETRY_LATER must come before its first change.
            session.warehouse()
                    .checkShards(table, MutationCodec.copyToShards(table, ByteString.EMPTY), null)
                    .join();
        } else {
            decision.startRead();
            confirmTable(table);
        }
        record.setChanges(stager.finishInsert());
        memory.setBytes(0);
        return commitLater(record);
    }

    /** Returns whether writing {@code rows} at once can never mix them with the rows of another evaluation. */
    private boolean isDirect(PlannedUpdate.Insert insert, RowBatch rows) {
        if (insert.volatility() == Volatility.NONE) {
            return true;
        }
        int[] shardIndexes = new KeyCodec(insert.table().schema())
                .computeShardIndexes(rows, insert.table().shardCount());
        return (insert.volatility() == Volatility.VALUES || requestId == null)
                && Arrays.stream(shardIndexes).allMatch(shardIndex -> shardIndex == shardIndexes[0]);
    }

    private LongSupplier prepareMutation(
            PlannedUpdate.Mutation mutation, StatementRecord.Builder record, PartStager parts) {
        TableDefinition table = mutation.table();
        MutationStager stager = new MutationStager(session, table, parts);
        mutation.evaluator().accept(stager::addPart);
        Map<Integer, ByteString> mutationsByShard = MutationCodec.splitByShard(table, stager.getLastPart());
        boolean isDirect = mutationsByShard.size() <= 1
                ? mutation.volatility() != Volatility.KEYS || requestId == null
                : mutation.volatility() == Volatility.NONE && mutation.isConstant();
        if (isDirect && !parts.hasWrittenParts()) {
            return () -> {
                try (PartApplier applier = new PartApplier(session, table, services.producers(), requestId)) {
                    return applier.applyMutation(mutationsByShard, false);
                }
            };
        }
        decision.startRead();
        awaitCheck(session.warehouse().checkShards(table, mutationsByShard, requestId));
        return commitLater(record.setChanges(stager.finishMutation()));
    }

    private StatementRecord.Builder evaluateCreation(PlannedUpdate.CreateTable creation) {
        StatementRecord.Builder record = createRecord(creation.tableName(), TABLE_IDS.nextLong(1, Long.MAX_VALUE));
        if (creation.ignoresExisting()
                && session.warehouse().listTables(session.tenantName()).stream()
                        .anyMatch(table -> Identifiers.isSameName(table.name(), creation.tableName()))) {
            return record.setCompletedRowCount(0);
        }
        StatementRecord.CreateTable.Builder definition = record.getCreateTableBuilder()
                .setSchema(creation.schema().toMessage())
                .setRetentionDays(creation.retentionDays())
                .setIgnoresExisting(creation.ignoresExisting());
        creation.shardCount().ifPresent(definition::setShardCount);
        return record;
    }

    private StatementRecord.Builder evaluateDrop(PlannedUpdate.DropTable drop) {
        OptionalLong tableId = session.warehouse().readTableId(session.tenantName(), drop.tableName());
        if (tableId.isPresent()) {
            return createRecord(drop.tableName(), tableId.getAsLong()).setDropsTable(true);
        }
        if (!drop.ignoresMissing()) {
            throw SqlErrors.createTableNotFound(drop.tableName());
        }
        return StatementDecision.createRecord().setCompletedRowCount(0);
    }

    @Override
    public void close() {
        memory.close();
    }
}
