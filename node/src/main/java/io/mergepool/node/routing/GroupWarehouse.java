package io.mergepool.node.routing;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.collect.Collections2;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.format.Column;
import io.mergepool.format.TableSchema;
import io.mergepool.frontend.statement.ProducerPool;
import io.mergepool.node.catalog.Catalog;
import io.mergepool.node.catalog.CatalogSnapshot;
import io.mergepool.node.catalog.DefinitionRequest;
import io.mergepool.node.catalog.GroupTenantAccess;
import io.mergepool.node.catalog.RunningOperations;
import io.mergepool.node.catalog.Tables;
import io.mergepool.node.catalog.TenantCredential;
import io.mergepool.node.catalog.Tenants;
import io.mergepool.node.rpc.ShardErrors;
import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.Empty;
import io.mergepool.protocol.IndexQuery;
import io.mergepool.protocol.PartitionRange;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.ShardOperation;
import io.mergepool.protocol.ShardResult;
import io.mergepool.protocol.TableAlteration;
import io.mergepool.query.ChangeSet;
import io.mergepool.query.Session;
import io.mergepool.query.ShardOutcome;
import io.mergepool.query.StaleNameException;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.TableRows;
import io.mergepool.query.TenantAccess;
import io.mergepool.query.Warehouse;
import io.mergepool.shard.ledger.CommitRecords;
import io.mergepool.shard.ledger.LedgerStates;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Splits the requests of one caller of the SQL service by shard and combines the owners' results. */
public final class GroupWarehouse implements Warehouse {
    private static final Duration LEASE_CHECK_INTERVAL = Duration.ofSeconds(10);

    private final Catalog catalog;
    private final Tenants tenants;
    private final Tables tables;
    private final ShardRouter router;
    private final BatchRouter batchRouter;

    private final RunningOperations operations;
    private final ProducerPool producers;
    private final TenantCredential caller;
    private volatile Consumer<CommitRequest> commitListener = _ -> {};
    private final List<Long> initialFenceIds;
    private final Map<Long, List<Long>> initialRequestFences;

    /** Creates a warehouse without a caller, which only authenticates. */
    public GroupWarehouse(
            Catalog catalog,
            Tenants tenants,
            Tables tables,
            ShardRouter router,
            BatchRouter batchRouter,
            RunningOperations operations) {
        this.catalog = catalog;
        this.tenants = tenants;
        this.tables = tables;
        this.router = router;
        this.batchRouter = batchRouter;
        this.operations = operations;
        this.producers = new ProducerPool();
        this.caller = TenantCredential.NONE;
        this.initialFenceIds = List.of();
        this.initialRequestFences = Map.of();
    }

    private GroupWarehouse(GroupWarehouse shared, TenantCredential caller) {
        this.catalog = shared.catalog;
        this.tenants = shared.tenants;
        this.tables = shared.tables;
        this.router = shared.router;
        this.batchRouter = shared.batchRouter;
        this.operations = shared.operations;
        this.producers = shared.producers;
        this.caller = caller;
        this.commitListener = shared.commitListener;
        this.initialFenceIds = DefinitionRequest.listFenceIds(catalog.getSnapshot(), caller.tenantName());
        this.initialRequestFences = catalog.getSnapshot().getRequestFencesByTableId();
    }

    /** Passes the header of each record of later callers to {@code listener}, before the record is sent. */
    @VisibleForTesting
    public void setCommitListener(Consumer<CommitRequest> listener) {
        commitListener = listener;
    }

    @Override
    public TenantAccess authenticateTenant(String token) {
        TenantCredential credential = tenants.authenticateTenant(token);
        return new GroupTenantAccess(credential, new GroupWarehouse(this, credential), catalog, operations);
    }

    /** A token that is still valid after a lookup by the tenant's name proves that the result is its tenant's. */
    private <T> T checkLookup(T result) {
        tenants.checkToken(caller);
        return result;
    }

    private DefinitionRequest createDefinitionRequest(long definitionId) {
        return new DefinitionRequest(caller, definitionId, initialFenceIds);
    }

    /**
     * Starts {@code change} if the token and the names of {@code table} are current, and {@code requestId} is not fenced. A change of
     * those names, and such a fence, waits for it.
     */
    private <T> CompletableFuture<T> changeRows(
            TableDefinition table, @Nullable RequestId requestId, Supplier<CompletableFuture<T>> change) {
        Function<CatalogSnapshot.Table, Optional<MergepoolException>> refusalFinder =
                current -> current.findStaleName(table)
                        .or(() -> Optional.ofNullable(requestId)
                                .map(GroupWarehouse::hashRequest)
                                .flatMap(current::findRequestFence));
        return operations.runOperation(
                RunningOperations.selectTable(table.tableId()),
                snapshot -> snapshot.findTable(table.tableId())
                        .flatMap(refusalFinder)
                        .isEmpty(),
                () -> {
                    catalog.checkLease();
                    CatalogSnapshot snapshot = catalog.getSnapshot();
                    caller.checkToken(snapshot);
                    refusalFinder.apply(snapshot.getActiveTable(table)).ifPresent(error -> {
                        throw error;
                    });
                    if (snapshot.hasPendingRename(table.tableId())) {
                        // The name is back after two renames, or a lookup has overtaken one.
                        throw StaleNameException.createRenamedError(table.name());
                    }
                    if (requestId != null) {
                        snapshot.getActiveTable(table)
                                .checkNoEvictedFence(
                                        hashRequest(requestId),
                                        initialRequestFences.getOrDefault(table.tableId(), List.of()));
                    }
                    return change.get();
                });
    }

    private static long hashRequest(RequestId requestId) {
        return LedgerStates.createRequest(requestId).getRequestHash();
    }

    private <T> CompletableFuture<T> runStatementOperation(
            TableDefinition table, @Nullable RequestId requestId, Supplier<CompletableFuture<T>> change) {
        return new OutageTimeout(LEASE_CHECK_INTERVAL, catalog::checkLease)
                .limitWait(changeRows(table, requestId, change));
    }

    @Override
    public OptionalLong readTableId(String tenantName, String tableName) {
        return checkLookup(tables.readTableId(tenantName, tableName));
    }

    @Override
    public void createTable(
            long definitionId,
            String tenantName,
            String tableName,
            long tableId,
            TableSchema schema,
            OptionalInt shardCount,
            int retentionDays) {
        tables.createTable(
                createDefinitionRequest(definitionId), tableName, tableId, schema, shardCount, retentionDays);
    }

    @Override
    public void alterTable(long definitionId, long tableId, String tableName, TableAlteration alteration) {
        tables.alterTable(
                createDefinitionRequest(definitionId),
                tableId,
                tableName,
                alteration,
                table -> router.executeOperations(
                                table.definition(),
                                copyOperation(
                                        ShardOperation.newBuilder()
                                                .setExtendedSchema(table.entry().getSchema()),
                                        IntStream.range(0, table.definition().shardCount())
                                                .boxed()
                                                .toList()),
                                null)
                        .join());
    }

    @Override
    public void dropTable(long definitionId, long tableId, String tableName) {
        tables.dropTable(createDefinitionRequest(definitionId), tableId, tableName);
    }

    @Override
    public Optional<TableDefinition> findTable(String tenantName, String tableName) {
        return checkLookup(tables.findTable(tenantName, tableName));
    }

    @Override
    public List<Column> listFormerColumns(TableDefinition table) {
        return catalog.getSnapshot().findTable(table.tableId()).stream()
                .flatMap(current -> current.entry().getFormerColumnsList().stream())
                .map(Column::fromMessage)
                .toList();
    }

    @Override
    public List<TableDefinition> listTables(String tenantName) {
        return checkLookup(tables.listTables(tenantName));
    }

    @Override
    public ChangeSet createBulkChangeSet(Session session, Runnable cancellationCheck) {
        return batchRouter.createBulkChangeSet(session, cancellationCheck);
    }

    @Override
    public CompletableFuture<CommitOutcome> commitRecord(
            List<TableRows> writes, @Nullable RequestId requestId, CommitRequest header) {
        commitListener.accept(header);
        caller.checkToken(catalog.getSnapshot());
        Supplier<CompletableFuture<CommitOutcome>> commit =
                () -> batchRouter.commitRecord(caller, writes, requestId, header);
        for (TableRows write : writes) {
            Supplier<CompletableFuture<CommitOutcome>> innerCommit = commit;
            commit = () -> changeRows(write.table(), null, innerCommit);
        }
        return commit.get();
    }

    @Override
    public boolean mayHaveLegacyStatements() {
        return catalog.getSnapshot()
                .findTenant(caller.tenantName())
                .filter(tenant -> tenant.getLegacyStatementExpiryMillis() > System.currentTimeMillis())
                .isPresent();
    }

    @Override
    public CompletableFuture<OptionalLong> findLastInsertNumber(String tableName, String producerId) {
        return batchRouter
                .queryIndex(
                        caller.tenantName(),
                        IndexQuery.newBuilder()
                                .setLastBatchNumber(IndexQuery.LastBatchNumber.newBuilder()
                                        .setProducerHash(LedgerStates.hashProducerId(producerId))
                                        .setStatementTableName(tableName)))
                .thenApply(batchNumber -> batchNumber < 0 ? OptionalLong.empty() : OptionalLong.of(batchNumber));
    }

    @Override
    public void awaitRenamesFrom(String tenantName, String tableName) {
        tables.awaitRenamesFrom(tenantName, tableName);
    }

    @Override
    public void awaitOutdatedChanges(long tableId) {
        tables.awaitOutdatedChanges(tableId);
    }

    @Override
    public long readCatalogVersion(TableDefinition table) {
        return tables.readCatalogVersion(table);
    }

    @Override
    public void setRetention(long definitionId, long tableId, String tableName, int dayCount, long catalogVersion) {
        tables.setRetention(createDefinitionRequest(definitionId), tableId, tableName, dayCount, catalogVersion);
    }

    @Override
    public void fenceDefinition(long definitionId) {
        tables.fenceDefinition(createDefinitionRequest(definitionId));
    }

    @Override
    public CompletableFuture<Void> dropPartitions(
            TableDefinition table, PartitionRange range, @Nullable RequestId requestId) {
        List<Integer> shardIndexes =
                IntStream.range(0, table.shardCount()).boxed().toList();
        return runStatementOperation(
                        table,
                        requestId,
                        () -> router.executeOperations(
                                table,
                                copyOperation(ShardOperation.newBuilder().setDroppedPartitions(range), shardIndexes),
                                Objects.requireNonNullElseGet(requestId, producers::acquireRequestId)))
                .thenRun(() -> {});
    }

    @Override
    public CompletableFuture<Void> checkShards(
            TableDefinition table, Map<Integer, ByteString> mutationsByShard, @Nullable RequestId requestId) {
        return runStatementOperation(
                        table,
                        requestId,
                        () -> router.collectResults(
                                table, listOperations(mutationsByShard, ShardOperation.Builder::setCheck), requestId))
                .thenAccept(results -> ShardOutcome.checkOutcomes(
                        Collections2.transform(results.values(), ShardErrors::getOutcome), false));
    }

    @Override
    public CompletableFuture<Map<Integer, ShardOutcome>> mutateShards(
            TableDefinition table, Map<Integer, ByteString> mutationsByShard, boolean isChecked, RequestId requestId) {
        return runStatementOperation(
                        table,
                        requestId,
                        () -> router.collectResults(
                                table,
                                listOperations(
                                        mutationsByShard,
                                        isChecked
                                                ? ShardOperation.Builder::setCheckedMutation
                                                : ShardOperation.Builder::setMutation),
                                requestId))
                .thenApply(results -> Maps.transformValues(results, ShardErrors::getOutcome));
    }

    @Override
    public CompletableFuture<Map<Integer, ShardOutcome>> findOutcomes(
            TableDefinition table, Set<Integer> shardIndexes, RequestId requestId) {
        tables.awaitOutdatedChanges(table.tableId());
        Map<Integer, ShardOutcome> outcomes =
                readOutcomes(table, shardIndexes, requestId).join();
        if (outcomes.values().stream().allMatch(ShardOutcome::isComplete)) {
            return CompletableFuture.completedFuture(outcomes);
        }
        // Otherwise another attempt would continue if the lost name returned.
        if (SafetyRule.REQUEST_IS_FENCED_BEFORE_PARTIAL_OUTCOME.isEnforced()) {
            tables.fenceRequest(table, hashRequest(requestId));
        }
        return readOutcomes(table, shardIndexes, requestId);
    }

    private CompletableFuture<Map<Integer, ShardOutcome>> readOutcomes(
            TableDefinition table, Set<Integer> shardIndexes, RequestId requestId) {
        return router.executeOperations(
                        table,
                        copyOperation(
                                ShardOperation.newBuilder().setOutcomeRequestId(requestId), List.copyOf(shardIndexes)),
                        null)
                .thenCombine(
                        batchRouter.queryIndex(
                                table.tenantName(),
                                IndexQuery.newBuilder()
                                        .setRequest(CommitRecords.createIdentity(requestId)
                                                .setTableId(table.tableId()))),
                        (results, writtenRowCount) -> Maps.transformValues(
                                results,
                                result -> writtenRowCount >= 0
                                        ? new ShardOutcome(0, true, null)
                                        : ShardErrors.getOutcome(result)));
    }

    @Override
    public CompletableFuture<Map<Integer, Long>> readLastSequences(TableDefinition table) {
        List<Integer> shardIndexes =
                IntStream.range(0, table.shardCount()).boxed().toList();
        return router.executeOperations(
                        table,
                        copyOperation(
                                ShardOperation.newBuilder().setSequenceRequest(Empty.getDefaultInstance()),
                                shardIndexes),
                        null)
                .thenApply(results -> Maps.transformValues(results, ShardResult::getLastSequence));
    }

    @Override
    public CompletableFuture<OptionalLong> findLastBatchNumber(TableDefinition table, String producerId) {
        List<Integer> shardIndexes =
                IntStream.range(0, table.shardCount()).boxed().toList();
        return router.executeOperations(
                        table, copyOperation(ShardOperation.newBuilder().setProducerId(producerId), shardIndexes), null)
                .thenCombine(
                        batchRouter.queryIndex(
                                table.tenantName(),
                                IndexQuery.newBuilder()
                                        .setLastBatchNumber(IndexQuery.LastBatchNumber.newBuilder()
                                                .setProducerHash(LedgerStates.hashProducerId(producerId))
                                                .setTableId(table.tableId()))),
                        (results, indexedNumber) -> LongStream.concat(
                                        LongStream.of(indexedNumber),
                                        results.values().stream().mapToLong(ShardResult::getLastBatchNumber))
                                .filter(batchNumber -> batchNumber >= 0)
                                .max());
    }

    private static List<ShardOperation> copyOperation(ShardOperation.Builder operation, List<Integer> shardIndexes) {
        return shardIndexes.stream()
                .map(shardIndex -> operation.setShardIndex(shardIndex).build())
                .toList();
    }

    private static List<ShardOperation> listOperations(
            Map<Integer, ByteString> mutationsByShard,
            BiFunction<ShardOperation.Builder, ByteString, ShardOperation.Builder> setter) {
        return mutationsByShard.entrySet().stream()
                .map(entry -> setter.apply(ShardOperation.newBuilder().setShardIndex(entry.getKey()), entry.getValue())
                        .build())
                .toList();
    }
}
