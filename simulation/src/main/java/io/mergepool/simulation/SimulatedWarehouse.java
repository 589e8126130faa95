package io.mergepool.simulation;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.MutationMessage;
import io.mergepool.protocol.PartitionRange;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.ShardId;
import io.mergepool.query.ChangeSet;
import io.mergepool.query.Session;
import io.mergepool.query.ShardOutcome;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.TableRows;
import io.mergepool.query.TenantAccess;
import io.mergepool.query.Warehouse;
import io.mergepool.shard.ShardHost;
import io.mergepool.shard.ledger.RequestOutcome;
import io.mergepool.simulation.InvariantViolation.Invariant;
import io.mergepool.storage.ShardSnapshot;
import io.mergepool.storage.scan.PartitionScan;
import io.mergepool.storage.scan.RowMutation;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for a node's catalog and router during one attempt of a statement. Every method blocks the attempt's coroutine.
 *
 * @param currentTable returns the table that has the only name
 */
record SimulatedWarehouse(SimulatedCluster cluster, Coroutine coroutine, Supplier<TableDefinition> currentTable)
        implements Warehouse {
    private static final int MAX_CALL_COUNT = 6;

    /** Encodes a DELETE, or an UPDATE that increments the value, of {@code ids}, which are below 128. */
    static MutationMessage encodeMutation(boolean isDelete, Collection<Long> ids) {
        ByteString.Output output = ByteString.newOutput();
        output.write(isDelete ? 1 : 0);
        ids.forEach(id -> output.write(id.intValue()));
        return MutationMessage.newBuilder()
                .addEntries(MutationMessage.Entry.newBuilder().setChange(output.toByteString()))
                .build();
    }

    private RowMutation decodeMutation(ByteString encodedMutation) {
        ByteString change;
        try {
            change = MutationMessage.parseFrom(encodedMutation).getEntries(0).getChange();
        } catch (InvalidProtocolBufferException error) {
            throw new IllegalArgumentException(error);
        }
        return cluster.table.createMutation(
                id -> IntStream.range(1, change.size()).anyMatch(index -> change.byteAt(index) == id),
                row -> change.byteAt(0) == 1 ? Optional.empty() : Optional.of(row.incrementValue()));
    }

    private <T> T callOwner(
            TableDefinition table, int shardIndex, BiFunction<ShardHost, ShardId, CompletableFuture<T>> request) {
        Simulator simulator = cluster.simulator;
        ShardId shard = ShardId.newBuilder()
                .setTableId(table.tableId())
                .setShardIndex(shardIndex)
                .build();
        for (int callCount = 0; callCount < MAX_CALL_COUNT; callCount++) {
            if (currentTable.get().tableId() != table.tableId()) {
                throw new MergepoolException(ErrorCode.NOT_FOUND, "Table " + table.tableId() + " is dropped");
            }
            List<SimulatedNode> claimants = cluster.findClaimants(shard);
            if (!claimants.isEmpty()) {
                SimulatedNode owner = simulator.drawElement(claimants);
                try {
                    return coroutine.awaitResult(cluster.network.callServer(
                            coroutine.process, owner.process, () -> request.apply(owner.host, shard)));
                } catch (RuntimeException error) {
                    if (MergepoolException.hasCode(error, ErrorCode.RETRY_LATER)) {
                        throw error;
                    }
                    simulator.checkInvariant(
                            SimulatedClient.isExpectedError(cluster, shard, error) || !owner.isProtected(),
                            Invariant.NO_UNEXPECTED_ERROR,
                            () -> Throwables.getStackTraceAsString(error));
                }
            }
            coroutine.awaitDelay(simulator.drawMillis(20, 500));
        }
        throw new MergepoolException(ErrorCode.UNAVAILABLE, "Shard " + shardIndex + " has no reachable owner");
    }

    private CompletableFuture<Void> callOwners(
            TableDefinition table,
            Collection<Integer> shardIndexes,
            BiFunction<ShardHost, ShardId, CompletableFuture<Void>> request) {
        shardIndexes.forEach(shardIndex -> callOwner(table, shardIndex, request));
        return CompletableFuture.completedFuture(null);
    }

    private <T> T readShard(TableDefinition table, int shardIndex, Function<ShardSnapshot, T> reader) {
        return callOwner(
                table,
                shardIndex,
                (host, shard) -> host.awaitAcknowledgedWrites(List.of(shard))
                        .thenApply(_ -> reader.apply(host.acquireSnapshot(shard))));
    }

    private static List<Integer> listShardIndexes(TableDefinition table) {
        return IntStream.range(0, table.shardCount()).boxed().toList();
    }

    Map<Long, TestTable.Row> readRows(TableDefinition table) {
        Map<Long, TestTable.Row> rows = new TreeMap<>();
        for (int shardIndex : listShardIndexes(table)) {
            rows.putAll(readShard(table, shardIndex, snapshot -> TestTable.readRows(cluster.simulator, snapshot)));
        }
        return rows;
    }

    /** Makes the shard calls of a node's retention check: a shard drops {@code range} only if it has a row there. */
    void dropExpiredRows(TableDefinition table, PartitionRange range, RequestId requestId) {
        List<Integer> shardIndexes = listShardIndexes(table).stream()
                .filter(shardIndex -> readShard(table, shardIndex, snapshot -> PartitionScan.hasRow(snapshot, range)))
                .toList();
        var _ = callOwners(table, shardIndexes, (host, shard) -> host.dropPartitions(shard, range, requestId));
    }

    @Override
    public Optional<TableDefinition> findTable(String tenantName, String tableName) {
        return Optional.of(currentTable.get());
    }

    @Override
    public List<TableDefinition> listTables(String tenantName) {
        return List.of(currentTable.get());
    }

    @Override
    public OptionalLong readTableId(String tenantName, String tableName) {
        return OptionalLong.of(currentTable.get().tableId());
    }

    CompletableFuture<Void> dropPartitions(TableDefinition table, PartitionRange range, @Nullable RequestId requestId) {
        RequestId id = requireNonNull(requestId);
        return callOwners(table, listShardIndexes(table), (host, shard) -> host.dropPartitions(shard, range, id));
    }

    @Override
    public CompletableFuture<Void> write(TableDefinition table, RowBatch rows, @Nullable RequestId requestId) {
        Map<ShardId, byte[]> rowsByShard = new LinkedHashMap<>();
        BatchCodec.encodeByShard(rows, new KeyCodec(table.schema()), table.shardCount())
                .forEach((shardIndex, encodedRows) -> rowsByShard.put(
                        ShardId.newBuilder()
                                .setTableId(table.tableId())
                                .setShardIndex(shardIndex)
                                .build(),
                        encodedRows));
        if (!rowsByShard.isEmpty()) {
            callOwner(
                    table,
                    0,
                    (host, _) -> new BlindWriter(cluster, host)
                            .commitRows(rowsByShard, requestId, SimulatedNetwork.CALL_TIMEOUT));
            // The checker reads the owners' states without the fetch that precedes a query.
            for (ShardId shard : rowsByShard.keySet()) {
                callOwner(table, shard.getShardIndex(), (host, _) -> host.awaitAcknowledgedWrites(List.of(shard)));
            }
        }
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<Void> checkShards(
            TableDefinition table, Map<Integer, ByteString> mutationsByShard, @Nullable RequestId requestId) {
        return callOwners(
                table,
                mutationsByShard.keySet(),
                (host, shard) -> host.checkMutation(
                        shard, decodeMutation(requireNonNull(mutationsByShard.get(shard.getShardIndex()))), requestId));
    }

    @Override
    public CompletableFuture<Map<Integer, ShardOutcome>> mutateShards(
            TableDefinition table, Map<Integer, ByteString> mutationsByShard, boolean isChecked, RequestId requestId) {
        Map<Integer, ShardOutcome> outcomes = new TreeMap<>();
        for (int shardIndex : mutationsByShard.keySet()) {
            ByteString encodedMutation = requireNonNull(mutationsByShard.get(shardIndex));
            try {
                RequestOutcome outcome = callOwner(
                        table,
                        shardIndex,
                        (host, shard) -> host.mutate(shard, decodeMutation(encodedMutation), isChecked, requestId));
                outcomes.put(shardIndex, new ShardOutcome(outcome.changedRowCount(), outcome.isComplete(), null));
            } catch (MergepoolException error) {
                outcomes.put(shardIndex, new ShardOutcome(0, false, error));
            }
        }
        return CompletableFuture.completedFuture(outcomes);
    }

    private static UnsupportedOperationException createUnsupportedError() {
        return new UnsupportedOperationException("The simulation has no catalog");
    }

    @Override
    public ChangeSet createBulkChangeSet(Session session, Runnable cancellationCheck) {
        throw createUnsupportedError();
    }

    @Override
    public TenantAccess authenticateTenant(String token) {
        throw createUnsupportedError();
    }

    @Override
    public CompletableFuture<Map<Integer, ShardOutcome>> findOutcomes(
            TableDefinition table, Set<Integer> shardIndexes, RequestId requestId) {
        throw createUnsupportedError();
    }

    @Override
    public CompletableFuture<Map<Integer, Long>> readLastSequences(TableDefinition table) {
        throw createUnsupportedError();
    }

    @Override
    public CompletableFuture<OptionalLong> findLastBatchNumber(TableDefinition table, String producerId) {
        throw createUnsupportedError();
    }

    @Override
    public CompletableFuture<CommitOutcome> commitRecord(
            List<TableRows> writes, @Nullable RequestId requestId, CommitRequest header) {
        throw createUnsupportedError();
    }

    @Override
    public boolean mayHaveLegacyStatements() {
        throw createUnsupportedError();
    }

    @Override
    public CompletableFuture<OptionalLong> findLastInsertNumber(String tableName, String producerId) {
        throw createUnsupportedError();
    }
}
