package io.mergepool.node.routing;

import com.google.common.annotations.VisibleForTesting;
import io.mergepool.format.Column;
import io.mergepool.node.catalog.Catalog;
import io.mergepool.node.catalog.CatalogSnapshot;
import io.mergepool.node.catalog.GroupTenantAccess;
import io.mergepool.node.catalog.Tables;
import io.mergepool.node.catalog.TenantCredential;
import io.mergepool.node.catalog.Tenants;
import io.mergepool.node.migration.LegacyCompletionCheck;
import io.mergepool.node.migration.ShardLedgers;
import io.mergepool.node.rpc.Futures;
import io.mergepool.protocol.CatalogEdit;
import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.IndexQuery;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.RequestIdentity;
import io.mergepool.protocol.ShardOperation;
import io.mergepool.protocol.ShardResult;
import io.mergepool.protocol.StatementRecord;
import io.mergepool.query.CatalogView;
import io.mergepool.query.ChangeSet;
import io.mergepool.query.LedgerOutcomes;
import io.mergepool.query.Session;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.TableRows;
import io.mergepool.query.TenantAccess;
import io.mergepool.query.Warehouse;
import io.mergepool.shard.ShardHost;
import io.mergepool.shard.ledger.CommitRecords;
import io.mergepool.shard.ledger.LedgerStates;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The group as one caller of the SQL service sees it. */
public final class GroupWarehouse implements Warehouse {

    private final Catalog catalog;
    private final Tenants tenants;
    private final Tables tables;
    private final ShardRouter router;
    private final BatchRouter batchRouter;
    private final ShardHost host;
    private final ShardLedgers ledgers;

    private final TenantCredential caller;
    private volatile Consumer<CommitRequest> commitListener = _ -> {};

    /** Creates a warehouse without a caller, which only authenticates. */
    public GroupWarehouse(
            Catalog catalog,
            Tenants tenants,
            Tables tables,
            ShardRouter router,
            BatchRouter batchRouter,
            ShardHost host) {
        this.catalog = catalog;
        this.tenants = tenants;
        this.tables = tables;
        this.router = router;
        this.batchRouter = batchRouter;
        this.host = host;
        this.ledgers = new ShardLedgers(router);

        this.caller = TenantCredential.NONE;
    }

    private GroupWarehouse(GroupWarehouse shared, TenantCredential caller) {
        this.catalog = shared.catalog;
        this.tenants = shared.tenants;
        this.tables = shared.tables;
        this.router = shared.router;
        this.batchRouter = shared.batchRouter;
        this.host = shared.host;
        this.ledgers = shared.ledgers;

        this.caller = caller;
        this.commitListener = shared.commitListener;
    }

    /** Passes the header of each record of later callers to {@code listener}, before the record is sent. */
    @VisibleForTesting
    public void setCommitListener(Consumer<CommitRequest> listener) {
        commitListener = listener;
    }

    @Override
    public TenantAccess authenticateTenant(String token) {
        TenantCredential credential = tenants.authenticateTenant(token);
        return new GroupTenantAccess(credential, new GroupWarehouse(this, credential), catalog);
    }

    /** A token that is still valid after a lookup by the tenant's name proves that the result is its tenant's. */
    private <T> T checkLookup(T result) {
        tenants.checkToken(caller);
        return result;
    }

    @Override
    public CatalogView readCatalog() {
        return Futures.awaitResult(startCatalogRead(), "read the catalog of tenant " + caller.tenantName());
    }

    @Override
    public CompletableFuture<CatalogView> startCatalogRead() {
        catalog.checkLease();
        return tables.readView(caller);
    }

    @Override
    public CatalogView getUnconfirmedCatalog() {
        catalog.checkLease();
        return tables.createView(catalog.getSnapshot(), caller);
    }

    @Override
    public List<Column> listFormerColumns(TableDefinition table) {
        return catalog.getSnapshot().findTable(table.tableId()).stream()
                .flatMap(current -> current.entry().getFormerColumnsList().stream())
                .map(Column::fromMessage)
                .toList();
    }

    @Override
    public ChangeSet createBulkChangeSet(Session session, Runnable cancellationCheck) {
        return batchRouter.createBulkChangeSet(session, cancellationCheck);
    }

    @Override
    public CompletableFuture<CommitOutcome> commitRecord(
            List<TableRows> writes, @Nullable RequestId requestId, CommitRequest header) {
        commitListener.accept(header);
        catalog.checkLease();
        if (!header.hasCatalogEdit()) {
            return Futures.startOperation(() -> batchRouter.commitRecord(caller, writes, requestId, header));
        }
        CatalogEdit edit = tables.prepareEdit(caller.tenantName(), header.getCatalogEdit());
        LongPredicate tableFilter = tables.createTableFilter(caller.tenantName(), edit);
        CommitOutcome outcome = batchRouter
                .commitRecord(
                        caller,
                        writes,
                        requestId,
                        header.toBuilder().setCatalogEdit(edit).build())
                .join();
        if (outcome.hasRowCount()) {
            tables.completeEdit(caller.tenantName(), edit, tableFilter);
        }
        return CompletableFuture.completedFuture(outcome);
    }

    @Override
    public boolean mayHaveLegacyStatements() {
        return catalog.getSnapshot()
                .findTenant(caller.tenantName())
                .filter(tenant -> tenant.getLegacyStatementExpiryMillis() > System.currentTimeMillis())
                .isPresent();
    }

    @Override
    public OptionalLong findLegacyRowCount(StatementRecord record, RequestId requestId) {
        CatalogSnapshot current = checkLookup(tables.readTenant(caller.tenantName()));
        return new LegacyCompletionCheck(host, ledgers, current, caller.tenantName(), record).findRowCount(requestId);
    }

    @Override
    public CompletableFuture<LedgerOutcomes> findLedgerOutcomes(TableDefinition table, RequestId requestId) {
        // The ledgers expire by running time, so the time of this field does not matter.
        boolean isUpgradedTenant = catalog.getSnapshot()
                .findTenant(caller.tenantName())
                .filter(tenant -> tenant.getLegacyStatementExpiryMillis() != 0)
                .isPresent();
        return isUpgradedTenant
                ? Futures.startOperation(() -> ledgers.findOutcomes(table, requestId))
                : CompletableFuture.completedFuture(LedgerOutcomes.NONE);
    }

    @Override
    public CompletableFuture<Boolean> isRequestLogged(RequestId requestId, RequestIdentity identity) {
        return batchRouter
                .queryIndex(
                        caller,
                        IndexQuery.newBuilder()
                                .setRequest(
                                        CommitRecords.createIdentity(requestId).mergeFrom(identity)))
                .thenApply(rowCount -> rowCount >= 0);
    }

    @Override
    public CompletableFuture<OptionalLong> findLastStatementNumber(String tableName, String producerId) {
        return batchRouter
                .queryIndex(
                        caller,
                        IndexQuery.newBuilder()
                                .setLastBatchNumber(IndexQuery.LastBatchNumber.newBuilder()
                                        .setProducerHash(LedgerStates.hashProducerId(producerId))
                                        .setStatementTableName(tableName)))
                .thenApply(batchNumber -> batchNumber < 0 ? OptionalLong.empty() : OptionalLong.of(batchNumber));
    }

    @Override
    public CompletableFuture<OptionalLong> findLastBatchNumber(TableDefinition table, String producerId) {
        List<Integer> shardIndexes =
                IntStream.range(0, table.shardCount()).boxed().toList();
        return router.executeOperations(
                        table, copyOperation(ShardOperation.newBuilder().setProducerId(producerId), shardIndexes))
                .thenCombine(
                        batchRouter.queryIndex(
                                caller,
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
}
