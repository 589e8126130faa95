package io.mergepool.node.routing;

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
import io.mergepool.protocol.ScanRequest;
import io.mergepool.protocol.ShardOperation;
import io.mergepool.protocol.ShardResult;
import io.mergepool.protocol.TableAlteration;
import io.mergepool.query.ShardOutcome;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.Warehouse;
import io.mergepool.storage.scan.RowMutation;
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
    private final BiFunction<TableDefinition, byte[], RowMutation> mutationDecoder;
    private final ProducerPool producers = new ProducerPool();

    public GroupWarehouse(
            Catalog catalog,
            Tenants tenants,
            Tables tables,
            ShardRouter router,
            BatchRouter batchRouter,
            BiFunction<TableDefinition, byte[], RowMutation> mutationDecoder) {
        this.catalog = catalog;
        this.tenants = tenants;
        this.tables = tables;
        this.router = router;
        this.batchRouter = batchRouter;
        this.mutationDecoder = mutationDecoder;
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
    public List<Integer> selectMutationShards(TableDefinition table, ByteString encodedMutation) {
        return selectShards(
                table,
                mutationDecoder.apply(table, encodedMutation.toByteArray()).getScanRequest());
    }

    @Override
    public CompletableFuture<Void> checkShards(
            TableDefinition table, List<Integer> shardIndexes, ByteString encodedMutation) {
        return router.executeOperations(
                        table, copyOperation(ShardOperation.newBuilder().setCheck(encodedMutation), shardIndexes), null)
                .thenRun(() -> {});
    }

    @Override
    public CompletableFuture<Map<Integer, ShardOutcome>> mutateShards(
            TableDefinition table,
            List<Integer> shardIndexes,
            ByteString encodedMutation,
            boolean isChecked,
            RequestId requestId) {
        ShardOperation.Builder operation = isChecked
                ? ShardOperation.newBuilder().setCheckedMutation(encodedMutation)
                : ShardOperation.newBuilder().setMutation(encodedMutation);
        return router.collectResults(table, copyOperation(operation, shardIndexes), requestId)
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

    /** Returns the shards that can hold a row of {@code request}. */
    static List<Integer> selectShards(TableDefinition table, ScanRequest request) {
        if (request.getKeysCount() == 0) {
            return IntStream.range(0, table.shardCount()).boxed().toList();
        }
        KeyCodec keyCodec = new KeyCodec(table.schema());
        return request.getKeysList().stream()
                .map(key -> keyCodec.computeShardIndex(key.toByteArray(), table.shardCount()))
                .distinct()
                .toList();
    }
}
