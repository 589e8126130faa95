package io.mergepool.node.routing;

import com.google.common.collect.Collections2;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.frontend.statement.ProducerPool;
import io.mergepool.node.catalog.Catalog;
import io.mergepool.node.catalog.Tables;
import io.mergepool.node.catalog.Tenants;
import io.mergepool.node.rpc.Futures;
import io.mergepool.node.rpc.ShardErrors;
import io.mergepool.protocol.PartitionRange;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.ShardOperation;
import io.mergepool.protocol.ShardResult;
import io.mergepool.protocol.TableAlteration;
import io.mergepool.query.ShardOutcome;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.Warehouse;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Splits the SQL service's requests by shard and combines the owners' results. */
public final class GroupWarehouse implements Warehouse {
    private final Catalog catalog;
    private final Tenants tenants;
    private final Tables tables;
    private final ShardRouter router;
    private final BatchRouter batchRouter;

    private final ProducerPool producers = new ProducerPool();

    public GroupWarehouse(
            Catalog catalog, Tenants tenants, Tables tables, ShardRouter router, BatchRouter batchRouter) {
        this.catalog = catalog;
        this.tenants = tenants;
        this.tables = tables;
        this.router = router;
        this.batchRouter = batchRouter;
    }

    @Override
    public String authenticateTenant(String token) {
        return tenants.authenticateTenant(token);
    }

    @Override
    public OptionalLong readTableId(String tenantName, String tableName) {
        return tables.readTableId(tenantName, tableName);
    }

    @Override
    public void createTable(
            String tenantName, String tableName, long tableId, TableSchema schema, OptionalInt shardCount) {
        tables.createTable(tenantName, tableName, tableId, schema, shardCount);
    }

    @Override
    public void alterTable(long tableId, TableAlteration alteration) {
        tables.alterTable(
                tableId,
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
    public void dropTable(long tableId) {
        tables.dropTable(tableId);
    }

    @Override
    public Optional<TableDefinition> findTable(String tenantName, String tableName) {
        return tables.findTable(tenantName, tableName);
    }

    @Override
    public List<TableDefinition> listTables(String tenantName) {
        return tables.listTables(tenantName);
    }

    @Override
    public CompletableFuture<Void> write(TableDefinition table, RowBatch rows, @Nullable RequestId clientRequestId) {
        return Futures.startOperation(() -> {
            KeyCodec keyCodec = catalog.getSnapshot().getActiveTable(table).keyCodec();
            SortedMap<Integer, byte[]> rowsByShard = BatchCodec.encodeByShard(rows, keyCodec, table.shardCount());
            if (clientRequestId != null) {
                return batchRouter.writeBatch(table, rowsByShard, clientRequestId);
            }
            RequestId requestId = producers.acquireRequestId();
            return batchRouter
                    .writeBatch(table, rowsByShard, requestId)
                    .whenComplete((_, _) -> producers.releaseRequestId(requestId));
        });
    }

    @Override
    public long readCatalogVersion(TableDefinition table) {
        return tables.readCatalogVersion(table);
    }

    @Override
    public void setRetention(long tableId, int dayCount, long catalogVersion) {
        tables.setRetention(tableId, dayCount, catalogVersion);
    }

    @Override
    public CompletableFuture<Void> dropPartitions(
            TableDefinition table, PartitionRange range, @Nullable RequestId requestId) {
        List<Integer> shardIndexes =
                IntStream.range(0, table.shardCount()).boxed().toList();
        return router.executeOperations(
                        table,
                        copyOperation(ShardOperation.newBuilder().setDroppedPartitions(range), shardIndexes),
                        Objects.requireNonNullElseGet(requestId, producers::acquireRequestId))
                .thenRun(() -> {});
    }

    @Override
    public CompletableFuture<Void> checkShards(
            TableDefinition table, Map<Integer, ByteString> mutationsByShard, @Nullable RequestId requestId) {
        return router.collectResults(
                        table, listOperations(mutationsByShard, ShardOperation.Builder::setCheck), requestId)
                .thenAccept(results -> ShardOutcome.checkOutcomes(
                        Collections2.transform(results.values(), ShardErrors::getOutcome), false));
    }

    @Override
    public CompletableFuture<Map<Integer, ShardOutcome>> mutateShards(
            TableDefinition table, Map<Integer, ByteString> mutationsByShard, boolean isChecked, RequestId requestId) {
        return router.collectResults(
                        table,
                        listOperations(
                                mutationsByShard,
                                isChecked
                                        ? ShardOperation.Builder::setCheckedMutation
                                        : ShardOperation.Builder::setMutation),
                        requestId)
                .thenApply(results -> Maps.transformValues(results, ShardErrors::getOutcome));
    }

    @Override
    public CompletableFuture<OptionalLong> findLastBatchNumber(TableDefinition table, String producerId) {
        List<Integer> shardIndexes =
                IntStream.range(0, table.shardCount()).boxed().toList();
        return router.executeOperations(
                        table, copyOperation(ShardOperation.newBuilder().setProducerId(producerId), shardIndexes), null)
                .thenApply(results -> results.values().stream()
                        .mapToLong(ShardResult::getLastBatchNumber)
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
