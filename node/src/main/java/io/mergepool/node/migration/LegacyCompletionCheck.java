package io.mergepool.node.migration;

import com.google.common.collect.ContiguousSet;
import com.google.protobuf.InvalidProtocolBufferException;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.node.catalog.CatalogSnapshot;
import io.mergepool.node.rpc.Futures;
import io.mergepool.protocol.LedgerOutcome;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.StatementRecord;
import io.mergepool.query.LedgerOutcomes;
import io.mergepool.shard.ShardHost;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Decides whether a statement is complete whose record from before format version 4 does not say so.
 *
 * @param catalog has the tenant's current catalog
 */
public record LegacyCompletionCheck(
        ShardHost host, ShardLedgers ledgers, CatalogSnapshot catalog, String tenantName, StatementRecord record) {
    /** Returns the row count of a complete statement. Blocks. */
    public OptionalLong findRowCount(RequestId requestId) {
        Optional<CatalogSnapshot.Table> table = catalog.findTable(record.getTableId());
        // Only a dropped table is missing, and no row is left of whatever a statement has applied to it.
        return switch (record.getDecisionCase()) {
            case CHANGES -> table.isPresent() ? findChangedRowCount(table.get(), requestId) : countRowsOfDroppedTable();
            case DROPPED_PARTITIONS ->
                table.isPresent()
                        ? sumOutcomes(table.get(), listAllShards(table.get()), requestId, 0)
                        : OptionalLong.of(0);
            case CREATE_TABLE -> toRowCount(table.map(this::hasCreatedRetention).orElseGet(this::isCreationObsolete));
            case DROPS_TABLE -> toRowCount(table.isEmpty());
            case RETENTION ->
                toRowCount(table.stream()
                        .allMatch(found -> found.entry().getRetentionDays()
                                == record.getRetention().getDayCount()));
            case COMPLETED_ROW_COUNT, ABORT, DECISION_NOT_SET -> OptionalLong.empty();
        };
    }

    private static OptionalLong toRowCount(boolean isComplete) {
        return isComplete ? OptionalLong.of(0) : OptionalLong.empty();
    }

    /** Format version 2 set the retention in a second step. */
    private boolean hasCreatedRetention(CatalogSnapshot.Table table) {
        return record.getCreateTable().getRetentionDays() == 0 || table.entry().getRetentionDays() > 0;
    }

    /** Returns whether IF NOT EXISTS has met another table, or the created table was dropped later. */
    private boolean isCreationObsolete() {
        return (record.getCreateTable().getIgnoresExisting()
                        && catalog.findTable(tenantName, record.getTableName()).isPresent())
                || Futures.awaitResult(
                                host.readManifest(CatalogSnapshot.createShardId(record.getTableId(), 0)),
                                "read the manifest of table " + record.getTableName())
                        .filter(Manifest::getIsDropped)
                        .isPresent();
    }

    private OptionalLong countRowsOfDroppedTable() {
        if (record.getChanges().getIsMutation()) {
            throw new MergepoolException(
                    ErrorCode.NOT_FOUND,
                    "Table %s was dropped after a release before 0.4.0 ran the statement, and its row count with it"
                            .formatted(record.getTableName()));
        }
        return OptionalLong.of(record.getChanges().getRowCount());
    }

    private OptionalLong findChangedRowCount(CatalogSnapshot.Table table, RequestId requestId) {
        StatementRecord.Changes changes = record.getChanges();
        // The record of a statement with staged parts was replaced at its completion.
        return changes.getPartCount() > 0
                ? OptionalLong.empty()
                : sumOutcomes(
                        table,
                        changes.getIsMutation() ? listMutatedShards(table) : listInsertedShards(table),
                        requestId,
                        changes.getRowCount() + changes.getEarlierRowCount());
    }

    private static Set<Integer> listAllShards(CatalogSnapshot.Table table) {
        return ContiguousSet.closedOpen(0, table.definition().shardCount());
    }

    private Set<Integer> listInsertedShards(CatalogSnapshot.Table table) {
        return Arrays.stream(table.keyCodec()
                        .computeShardIndexes(
                                BatchCodec.decode(
                                        record.getChanges().getInlinePart().toByteArray()),
                                table.definition().shardCount()))
                .boxed()
                .collect(Collectors.toSet());
    }

    private Set<Integer> listMutatedShards(CatalogSnapshot.Table table) {
        List<StatementRecord.MutationKeys.Entry> entries;
        try {
            entries = StatementRecord.MutationKeys.parseFrom(record.getChanges().getInlinePart())
                    .getEntriesList();
        } catch (InvalidProtocolBufferException error) {
            throw new MergepoolException(
                    ErrorCode.CORRUPT_DATA,
                    "Cannot decode the record of a statement on table " + record.getTableName(),
                    error);
        }
        return entries.stream().anyMatch(entry -> entry.getKeysCount() == 0)
                ? listAllShards(table)
                : entries.stream()
                        .flatMap(entry -> entry.getKeysList().stream())
                        .map(key -> table.keyCodec()
                                .computeShardIndex(
                                        key.toByteArray(), table.definition().shardCount()))
                        .collect(Collectors.toSet());
    }

    /** Returns {@code recordedRowCount} plus the changed rows of {@code shardIndexes}, if each of them has applied the statement. */
    private OptionalLong sumOutcomes(
            CatalogSnapshot.Table table, Set<Integer> shardIndexes, RequestId requestId, long recordedRowCount) {
        LedgerOutcomes outcomes = ledgers.findOutcomes(
                        table.definition(),
                        requestId.toBuilder()
                                .setFingerprint(requestId.getFingerprint() + record.getFingerprintOffset())
                                .build())
                .join();
        long rowCount = recordedRowCount;
        for (int shardIndex : shardIndexes) {
            LedgerOutcome outcome = outcomes.findOutcome(shardIndex).orElse(LedgerOutcome.getDefaultInstance());
            if (outcome.getState() != LedgerOutcome.State.APPLIED) {
                return OptionalLong.empty();
            }
            rowCount += outcome.getChangedRowCount();
        }
        return OptionalLong.of(rowCount);
    }
}
