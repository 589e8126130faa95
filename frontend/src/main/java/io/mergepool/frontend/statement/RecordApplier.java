package io.mergepool.frontend.statement;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.Identifiers;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.MutationMessage;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.StatementRecord;
import io.mergepool.query.Session;
import io.mergepool.query.ShardOutcome;
import io.mergepool.query.StaleNameException;
import io.mergepool.query.TableDefinition;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Applies the committed evaluation of a statement. Any number of attempts may do so, also at once. */
record RecordApplier(
        Session session, UpdateServices services, @Nullable RequestId requestId, SkippedRows skippedRows) {
    /** Returns the number of changed rows, and adds to {@link #skippedRows}. NOT_FOUND means that the statement's table is dropped. */
    long applyRecord(StatementRecord record) {
        return switch (record.getDecisionCase()) {
            case CHANGES -> changeRows(record);
            case CREATE_TABLE, ALTERATION, DROPS_TABLE, RETENTION, DROPPED_PARTITIONS ->
                throw new MergepoolException(
                        ErrorCode.INVALID_ARGUMENT,
                        "An earlier release left this statement unfinished. Check table %s, and send the statement with a new request id if it is still needed"
                                .formatted(record.getTableName()));
            case COMPLETED_ROW_COUNT, FAILURE, ABORT, DECISION_NOT_SET ->
                throw new IllegalStateException("The record has nothing to apply:  " + record.getDecisionCase());
        };
    }

    private long changeRows(StatementRecord record) {
        TableDefinition table = getTableWithRecordedNames(record);
        try (PartApplier applier =
                new PartApplier(session, table, services.producers(), requestId).requireCompletion()) {
            try {
                checkName(table, record);
                return applyParts(record, applier);
            } catch (RuntimeException error) {
                if (!isStopped(error)) {
                    throw error;
                }
                return confirmParts(record, table, applier, GrpcErrors.toMergepoolException(error));
            }
        } catch (RuntimeException cause) {
            MergepoolException error = GrpcErrors.toMergepoolException(cause);
            // A write fails for good, as by a producer of format version 1, only if no shard has applied it.
            throw !record.getChanges().getIsMutation() && error.getCode() == ErrorCode.INVALID_ARGUMENT
                    ? error
                    : ShardOutcome.requireRepeat(error);
        }
    }

    /** The warehouse refuses a change if one of these column names now belongs to another column. */
    private TableDefinition getTableWithRecordedNames(StatementRecord record) {
        return record.getColumnNamesCount() == 0
                ? getTable(record)
                : getTable(record).renameColumns(record.getColumnNamesList());
    }

    /** This node's copy of the catalog may be older than the record, so only the current one proves a drop or a rename. */
    private TableDefinition getTable(StatementRecord record) {
        Predicate<TableDefinition> isTarget = table -> table.tableId() == record.getTableId();
        return session.warehouse()
                .findTable(session.tenantName(), record.getTableName())
                .filter(isTarget)
                .or(() -> session.warehouse().listTables(session.tenantName()).stream()
                        .filter(isTarget)
                        .findAny())
                .orElseThrow(() -> new MergepoolException(
                        ErrorCode.NOT_FOUND,
                        "Table %s was dropped after the statement began. A new table of that name needs a new request"
                                .formatted(record.getTableName())));
    }

    private static void checkName(TableDefinition table, StatementRecord record) {
        if (!Identifiers.isSameName(table.name(), record.getTableName())) {
            throw StaleNameException.createRenamedError(record.getTableName());
        }
    }

    /** Returns whether {@code error} means that no attempt can apply any more of the record. */
    private static boolean isStopped(RuntimeException error) {
        return ShardOutcome.requireRepeat(GrpcErrors.toMergepoolException(error))
                        .getCode()
                == ErrorCode.PARTLY_APPLIED;
    }

    private Map<Integer, ShardOutcome> findOutcomes(
            StatementRecord record, Set<Integer> shardIndexes, RequestId partId) {
        TableDefinition table = getTable(record);
        // The lookup waits for a pending rename, and so for the attempts that still run under the old name.
        var _ = session.warehouse().findTable(session.tenantName(), table.name());
        return session.warehouse().findOutcomes(table, shardIndexes, partId).join();
    }

    /**
     * Returns the number of changed rows if the shards' ledgers have every part of {@code record}, since another attempt may have
     * applied it before {@code cause} arose. Otherwise throws PARTLY_APPLIED with that number.
     */
    private long confirmParts(
            StatementRecord record, TableDefinition table, PartApplier applier, MergepoolException cause) {
        StatementRecord.Changes changes = record.getChanges();
        long rowCount = changes.getEarlierRowCount();
        skippedRows.clearRowCount();
        try (MemoryReservation memory = session.memory().createReservation(session.tenantName(), MemoryUse.STATEMENT)) {
            for (int index = 0; index < Math.max(1, changes.getPartCount()); index++) {
                int partIndex = index;
                Multiset<Integer> shardIndexes = listShardIndexes(
                        table, changes, applier.callWithRetries(() -> readPart(changes, partIndex, memory)));
                Map<Integer, ShardOutcome> outcomes = applier.callWithRetries(
                        () -> findOutcomes(record, shardIndexes.elementSet(), applier.identifyPart(partIndex)));
                for (Map.Entry<Integer, ShardOutcome> entry : outcomes.entrySet()) {
                    ShardOutcome outcome = entry.getValue();
                    if (changes.getIsMutation()) {
                        rowCount += outcome.changedRowCount();
                        skippedRows.addRowCount(outcome.skippedRowCount());
                        skippedRows.addKeys(outcome.skippedKeys());
                    } else if (outcome.isComplete()) {
                        rowCount += shardIndexes.count(entry.getKey());
                    }
                }
                if (!outcomes.values().stream().allMatch(ShardOutcome::isComplete)) {
                    throw new MergepoolException(
                            ErrorCode.PARTLY_APPLIED,
                            "%s: row_count=%d"
                                    .formatted(ShardOutcome.requireRepeat(cause).getMessage(), rowCount),
                            cause);
                }
            }
        }
        return rowCount;
    }

    /** Returns the shards that {@code part} is sent to: for an INSERT, once for each row. */
    private static Multiset<Integer> listShardIndexes(
            TableDefinition table, StatementRecord.Changes changes, ByteString part) {
        return HashMultiset.create(
                changes.getIsMutation()
                        ? MutationCodec.splitByShard(table, MutationCodec.parseMessage(MutationMessage.parser(), part))
                                .keySet()
                        : Ints.asList(new KeyCodec(table.schema())
                                .computeShardIndexes(BatchCodec.decode(part.toByteArray()), table.shardCount())));
    }

    private long applyParts(StatementRecord record, PartApplier applier) {
        StatementRecord.Changes changes = record.getChanges();
        long rowCount = changes.getRowCount() + changes.getEarlierRowCount();
        try (MemoryReservation memory = session.memory().createReservation(session.tenantName(), MemoryUse.STATEMENT)) {
            for (int index = 0; index < Math.max(1, changes.getPartCount()); index++) {
                int partIndex = index;
                ByteString part = applier.callWithRetries(() -> readPart(changes, partIndex, memory));
                if (changes.getIsMutation()) {
                    rowCount += applier.applyMutation(part, changes.getIsAtomic(), skippedRows);
                } else {
                    applier.writePart(BatchCodec.decode(part.toByteArray()));
                }
            }
        }

        return rowCount;
    }

    /**
     * Fails with PARTLY_APPLIED if the part is missing or damaged. An attempt deletes the parts only after it has replaced the
     * record, so in that case the caller's conditional write of this failure returns the newer record.
     */
    private ByteString readPart(StatementRecord.Changes changes, int partIndex, MemoryReservation memory) {
        memory.reserveBytes(RowStager.COPY_COUNT * changes.getMaxPartBytes() - memory.getUsedBytes());
        if (changes.getPartCount() == 0) {
            return changes.getInlinePart();
        }
        try {
            return services.store().readPart(changes.getPartPrefix(), partIndex);
        } catch (MergepoolException error) {
            if (error.getCode() != ErrorCode.CORRUPT_DATA) {
                throw error;
            }
            throw new MergepoolException(
                    ErrorCode.PARTLY_APPLIED,
                    "The statement cannot read its staged rows. The first %d of its %d parts are applied%s: %s"
                            .formatted(
                                    partIndex,
                                    changes.getPartCount(),
                                    requestId == null ? "" : ", and another attempt may have applied more",
                                    error.getMessage()),
                    error);
        }
    }
}
