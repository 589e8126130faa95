package io.mergepool.frontend.statement;

import com.google.common.hash.Hashing;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.TableSchema;
import io.mergepool.protocol.StatementRecord;
import io.mergepool.query.Session;
import io.mergepool.query.StaleNameException;
import java.nio.charset.StandardCharsets;
import java.util.OptionalInt;

/**
 * Applies a committed {@code record} that changes the catalog.
 *
 * @param hasOtherAttempts whether the statement has a request id
 */
record DefinitionApplier(Session session, StatementRecord record, boolean hasOtherAttempts) {
    /** Returns whether {@code error} is a refusal by the catalog whose cause can end. */
    static boolean isRefusal(StatementRecord record, MergepoolException error) {
        return (record.hasCreateTable() || record.hasAlteration() || record.hasDropsTable() || record.hasRetention())
                && (error.getCause() instanceof StaleNameException
                        || error.getCode() == ErrorCode.ALREADY_EXISTS
                        || error.getCode() == ErrorCode.INVALID_ARGUMENT);
    }

    void applyDefinition() {
        try {
            changeCatalog();
        } catch (MergepoolException error) {
            if (hasOtherAttempts && isRefusal(record, error) && !tryFence()) {
                return;
            }
            if (error.getCode() == ErrorCode.NOT_FOUND) {
                session.warehouse().awaitRenamesFrom(session.tenantName(), record.getTableName());
            }
            if (!(record.getIgnoresMissingTable() && error.getCode() == ErrorCode.NOT_FOUND)
                    && !(record.getCreateTable().getIgnoresExisting() && error.getCode() == ErrorCode.ALREADY_EXISTS)) {
                throw error;
            }
        }
    }

    /** Stops the attempts that still wait for the catalog. Returns false if one has applied the record first. */
    private boolean tryFence() {
        session.warehouse().fenceDefinition(computeDefinitionId());
        try {
            changeCatalog();
            return false;
        } catch (MergepoolException error) {
            if (!isRefusal(record, error) && error.getCode() != ErrorCode.NOT_FOUND) {
                throw error;
            }
            return true;
        }
    }

    private long computeDefinitionId() {
        return Hashing.murmur3_128()
                .hashString(record.getAttemptId(), StandardCharsets.UTF_8)
                .asLong();
    }

    private void changeCatalog() {
        long definitionId = hasOtherAttempts ? computeDefinitionId() : 0;
        switch (record.getDecisionCase()) {
            case CREATE_TABLE -> {
                StatementRecord.CreateTable definition = record.getCreateTable();
                session.warehouse()
                        .createTable(
                                definitionId,
                                session.tenantName(),
                                record.getTableName(),
                                record.getTableId(),
                                TableSchema.fromMessage(definition.getSchema()),
                                definition.hasShardCount()
                                        ? OptionalInt.of(definition.getShardCount())
                                        : OptionalInt.empty(),
                                definition.getRetentionDays());
            }
            case ALTERATION ->
                session.warehouse()
                        .alterTable(definitionId, record.getTableId(), record.getTableName(), record.getAlteration());
            case DROPS_TABLE -> session.warehouse().dropTable(definitionId, record.getTableId(), record.getTableName());
            case RETENTION ->
                session.warehouse()
                        .setRetention(
                                definitionId,
                                record.getTableId(),
                                record.getTableName(),
                                record.getRetention().getDayCount(),
                                record.getRetention().getCatalogVersion());
            default -> throw new IllegalStateException("The record has no definition: " + record.getDecisionCase());
        }
    }
}
