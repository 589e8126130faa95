package io.mergepool.node.catalog;

import com.google.common.util.concurrent.Uninterruptibles;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.TableSchema;
import io.mergepool.node.routing.Peers;
import io.mergepool.node.rpc.Futures;
import io.mergepool.protocol.CatalogTable;
import io.mergepool.protocol.ShardId;
import io.mergepool.query.TableDefinition;
import io.mergepool.shard.ShardHost;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/** Creates, finds and drops a group's tables. Methods may block. */
public final class Tables {
    static final int MAX_SHARD_COUNT = 4096;
    static final int MAX_TABLES_PER_TENANT = 1000;
    private static final int MIN_DEFAULT_SHARD_COUNT = 4;
    private static final Duration DROP_POLL_INTERVAL = Duration.ofMillis(20);

    private final SecureRandom random = new SecureRandom();
    private final Catalog catalog;
    private final Peers peers;
    private final ShardHost host;

    public Tables(Catalog catalog, Peers peers, ShardHost host) {
        this.catalog = catalog;
        this.peers = peers;
        this.host = host;
    }

    /** Writes the manifests before the catalog entry, so every shard that the catalog names has a manifest. */
    public TableDefinition createTable(
            String tenantName, String tableName, TableSchema schema, OptionalInt requestedCount) {
        CatalogSnapshot snapshot = catalog.readSnapshot();
        int shardCount = requestedCount.orElse(
                Math.max(MIN_DEFAULT_SHARD_COUNT, snapshot.getMessage().getMembersCount()));
        if (shardCount < 1 || shardCount > MAX_SHARD_COUNT) {
            throw new MergepoolException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Expected 1 <= shard_count <= %d: shard_count=%d".formatted(MAX_SHARD_COUNT, shardCount));
        }
        snapshot.findTable(tenantName, tableName)
                .filter(table -> table.entry().getIsDropping())
                .ifPresent(table -> awaitRemoval(table.definition()));
        checkTableCreation(catalog.getSnapshot(), tenantName, tableName);

        long tableId = random.nextLong(1, Long.MAX_VALUE);
        List<ShardId> shards = IntStream.range(0, shardCount)
                .mapToObj(shardIndex -> CatalogSnapshot.createShardId(tableId, shardIndex))
                .toList();
        Futures.awaitResult(
                Futures.collectResults(shards.stream()
                        .map(shard -> host.createShard(shard, tenantName, tableName, schema))
                        .toList()),
                "create the shards of table " + tableName);
        peers.publishUpdate((current, builder) -> {
            checkTableCreation(current, tenantName, tableName);
            builder.addTables(CatalogTable.newBuilder()
                    .setTableId(tableId)
                    .setTenantName(tenantName)
                    .setName(tableName)
                    .setSchema(schema.toMessage())
                    .addAllNodeNames(Collections.nCopies(shardCount, "")));
        });
        return new TableDefinition(tenantName, tableName, tableId, schema, shardCount);
    }

    private static void checkTableCreation(CatalogSnapshot snapshot, String tenantName, String tableName) {
        if (snapshot.findTable(tenantName, tableName).isPresent()) {
            throw new MergepoolException(ErrorCode.ALREADY_EXISTS, "Table " + tableName + " already exists");
        }
        if (listTables(snapshot, tenantName).size() >= MAX_TABLES_PER_TENANT) {
            throw new MergepoolException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Tenant %s is at the limit of %d tables".formatted(tenantName, MAX_TABLES_PER_TENANT));
        }
    }

    /** Returns once the owners have marked every manifest dropped; see {@link ShardReconciler}. */
    public void dropTable(String tenantName, String tableName) {
        TableDefinition table = catalog.readSnapshot()
                .findTable(tenantName, tableName)
                .orElseThrow(() -> createNotFoundError(tableName))
                .definition();
        peers.publishUpdate((_, builder) -> builder.getTablesBuilderList().stream()
                .filter(entry -> entry.getTableId() == table.tableId())
                .forEach(entry -> entry.setIsDropping(true)));
        awaitRemoval(table);
    }

    private void awaitRemoval(TableDefinition table) {
        long deadlineNanos = System.nanoTime() + Futures.REQUEST_TIMEOUT.toNanos();
        while (catalog.getSnapshot().findTable(table.tableId()).isPresent()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new MergepoolException(
                        ErrorCode.UNAVAILABLE,
                        "Table %s is still being dropped after %d s; repeat the statement"
                                .formatted(table.name(), Futures.REQUEST_TIMEOUT.toSeconds()));
            }
            Uninterruptibles.sleepUninterruptibly(DROP_POLL_INTERVAL);
        }
    }

    public Optional<TableDefinition> findTable(String tenantName, String tableName) {
        return catalog.findEntry(snapshot -> findActiveTable(snapshot, tenantName, tableName));
    }

    public static Optional<TableDefinition> findActiveTable(
            CatalogSnapshot snapshot, String tenantName, String tableName) {
        return snapshot.findTable(tenantName, tableName)
                .filter(table -> !table.entry().getIsDropping())
                .map(CatalogSnapshot.Table::definition);
    }

    public TableDefinition getTable(String tenantName, String tableName) {
        return findTable(tenantName, tableName).orElseThrow(() -> createNotFoundError(tableName));
    }

    public List<TableDefinition> listTables(String tenantName) {
        return listTables(catalog.readSnapshot(), tenantName);
    }

    private static List<TableDefinition> listTables(CatalogSnapshot snapshot, String tenantName) {
        return snapshot.listTables().stream()
                .filter(table -> !table.entry().getIsDropping())
                .map(CatalogSnapshot.Table::definition)
                .filter(table -> table.tenantName().equals(tenantName))
                .sorted(Comparator.comparing(TableDefinition::name))
                .toList();
    }

    private static MergepoolException createNotFoundError(String tableName) {
        return new MergepoolException(ErrorCode.NOT_FOUND, "Table " + tableName + " does not exist");
    }
}
