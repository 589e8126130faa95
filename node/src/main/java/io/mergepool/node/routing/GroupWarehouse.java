package io.mergepool.node.routing;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowMutation;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.node.catalog.Catalog;
import io.mergepool.node.catalog.Tables;
import io.mergepool.node.catalog.Tenants;
import io.mergepool.node.rpc.Futures;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.ScanRequest;
import io.mergepool.protocol.ShardOperation;
import io.mergepool.protocol.ShardResult;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.TableSnapshot;
import io.mergepool.query.Warehouse;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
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
    private final BiFunction<TableDefinition, byte[], RowMutation> mutationDecoder;
    private final ProducerPool producers = new ProducerPool();

    public GroupWarehouse(
            Catalog catalog,
            Tenants tenants,
            Tables tables,
            ShardRouter router,
            BiFunction<TableDefinition, byte[], RowMutation> mutationDecoder) {
        this.catalog = catalog;
        this.tenants = tenants;
        this.tables = tables;
        this.router = router;
        this.mutationDecoder = mutationDecoder;
    }

    @Override
    public String authenticateTenant(String token) {
        return tenants.authenticateTenant(token);
    }

    @Override
    public TableDefinition createTable(
            String tenantName, String tableName, TableSchema schema, OptionalInt shardCount) {
        return tables.createTable(tenantName, tableName, schema, shardCount);
    }

    @Override
    public void dropTable(String tenantName, String tableName) {
        tables.dropTable(tenantName, tableName);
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
            List<ShardOperation> operations = new ArrayList<>();
            BatchCodec.encodeByShard(rows, keyCodec, table.shardCount())
                    .forEach((shardIndex, shardRows) -> operations.add(ShardOperation.newBuilder()
                            .setShardIndex(shardIndex)
                            .setRows(UnsafeByteOperations.unsafeWrap(shardRows))
                            .build()));
            return producers
                    .runOperation(clientRequestId, requestId -> router.executeOperations(table, operations, requestId))
                    .thenRun(() -> {});
        });
    }

    @Override
    public BatchIterator scan(TableDefinition table, ScanRequest request) {
        List<Integer> shardIndexes = selectShards(table, request);
        return SplitRowLimit.scanShards(
                startScan -> router.openScans(table, shardIndexes, request, startScan),
                table.schema(),
                shardIndexes.size(),
                request);
    }

    @Override
    public TableSnapshot openSnapshot(TableDefinition table) {
        return new GroupTableSnapshot(
                table, router.openSnapshots(table, selectShards(table, ScanRequest.getDefaultInstance())));
    }

    @Override
    public CompletableFuture<Long> mutate(
            TableDefinition table, byte[] encodedMutation, @Nullable RequestId clientRequestId) {
        return Futures.startOperation(() -> {
            ScanRequest scan = mutationDecoder.apply(table, encodedMutation).getScanRequest();
            ByteString mutation = ByteString.copyFrom(encodedMutation);
            List<ShardOperation> operations = selectShards(table, scan).stream()
                    .map(shardIndex -> ShardOperation.newBuilder()
                            .setShardIndex(shardIndex)
                            .setMutation(mutation)
                            .build())
                    .toList();
            return producers
                    .runOperation(clientRequestId, requestId -> router.executeOperations(table, operations, requestId))
                    .thenApply(results -> results.values().stream()
                            .mapToLong(ShardResult::getChangedRowCount)
                            .sum());
        });
    }

    /** Returns the shards that can hold a row of {@code request}. */
    static List<Integer> selectShards(TableDefinition table, ScanRequest request) {
        if (request.getKeysCount() == 0) {
            return IntStream.range(0, table.shardCount()).boxed().toList();
        }
        return request.getKeysList().stream()
                .map(key -> KeyCodec.getShardIndex(key.toByteArray(), table.shardCount()))
                .distinct()
                .toList();
    }
}
