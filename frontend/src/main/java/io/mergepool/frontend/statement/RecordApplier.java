package io.mergepool.frontend.statement;

import com.google.protobuf.ByteString;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.Identifiers;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.StatementRecord;
import io.mergepool.query.Session;
import io.mergepool.query.ShardOutcome;
import io.mergepool.query.StaleNameException;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.value.SqlErrors;
import java.util.OptionalInt;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Applies the committed evaluation of a statement. Any number of attempts may do so, also at once. */
record RecordApplier(
        Session session, UpdateServices services, @Nullable RequestId requestId, SkippedRows skippedRows) {
    /** Returns the number of changed rows, and adds to {@link #skippedRows}. NOT_FOUND means that the statement's table is dropped. */
    long applyRecord(StatementRecord record) {
        return switch (record.getDecisionCase()) {
            case CHANGES -> changeRows(record);
            case CREATE_TABLE -> {
                createTable(record);
                yield 0;
            }
            case ALTERATION ->
                changeDefinition(
                        record,
                        () -> session.warehouse()
                                .alterTable(record.getTableId(), record.getTableName(), record.getAlteration()));
            case DROPS_TABLE ->
                changeDefinition(
                        record, () -> session.warehouse().dropTable(record.getTableId(), record.getTableName()));
            case DROPPED_PARTITIONS -> {
                session.warehouse()
                        .dropPartitions(getTable(record), record.getDroppedPartitions(), requestId)
                        .join();
                yield 0;
            }
            case RETENTION -> {
                session.warehouse()
                        .setRetention(
                                record.getTableId(),
                                record.getTableName(),
                                record.getRetention().getDayCount(),
                                record.getRetention().getCatalogVersion());
                yield 0;
            }
            case COMPLETED_ROW_COUNT, FAILURE, ABORT, DECISION_NOT_SET ->
                throw new IllegalStateException("The record has nothing to apply:  " + record.getDecisionCase());
        };
    }

    private static long changeDefinition(StatementRecord record, Runnable change) {
        try {
            change.run();
        } catch (MergepoolException error) {
            if (!record.getIgnoresMissingTable() || error.getCode() != ErrorCode.NOT_FOUND) {
                throw error;
            }
        }
        return 0;
    }

    private void createTable(StatementRecord record) {
        StatementRecord.CreateTable definition = record.getCreateTable();
        try {
            session.warehouse()
                    .createTable(
                            session.tenantName(),
                            record.getTableName(),
                            record.getTableId(),
                            TableSchema.fromMessage(definition.getSchema()),
                            definition.hasShardCount()
                                    ? OptionalInt.of(definition.getShardCount())
                                    : OptionalInt.empty(),
                            definition.getRetentionDays());
        } catch (MergepoolException error) {
            if (!definition.getIgnoresExisting() || error.getCode() != ErrorCode.ALREADY_EXISTS) {
                throw error;
            }
        }
    }

    private long changeRows(StatementRecord record) {
        // The warehouse refuses a change if one of these names now belongs to another column.
        TableDefinition table = record.getColumnNamesCount() == 0
                ? getTable(record)
                : getTable(record).renameColumns(record.getColumnNamesList());
        try (PartApplier applier =
                new PartApplier(session, table, services.producers(), requestId).requireCompletion()) {
            return applyParts(record, applier);
        } catch (RuntimeException cause) {
            MergepoolException error = GrpcErrors.toMergepoolException(cause);
            // A write fails for good, as by a producer of format version 1, only if no shard has applied it.
            throw !record.getChanges().getIsMutation() && error.getCode() == ErrorCode.INVALID_ARGUMENT
                    ? error
                    : ShardOutcome.requireRepeat(error);
        }
    }

    /** This node's copy of the catalog may be older than the record, so only the current one proves a drop or a rename. */
    private TableDefinition getTable(StatementRecord record) {
        Predicate<TableDefinition> isTarget = table -> table.tableId() == record.getTableId();
        TableDefinition target = session.warehouse()
                .findTable(session.tenantName(), record.getTableName())
                .filter(isTarget)
                .or(() -> session.warehouse().listTables(session.tenantName()).stream()
                        .filter(isTarget)
                        .findAny())
                .orElseThrow(() -> SqlErrors.createTableNotFound(record.getTableName()));
        if (!Identifiers.isSameName(target.name(), record.getTableName())) {
            throw StaleNameException.createRenamedError(record.getTableName());
        }
        return target;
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
