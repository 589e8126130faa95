package io.mergepool.node.catalog;

import com.google.common.util.concurrent.Uninterruptibles;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.TableSchema;
import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.node.routing.Peers;
import io.mergepool.node.rpc.Futures;
import io.mergepool.protocol.CatalogTable;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.ShardId;
import io.mergepool.protocol.TableAlteration;
import io.mergepool.query.TableDefinition;
import io.mergepool.shard.ShardHost;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Creates, finds and drops a group's tables. Methods may block. */
public final class Tables {
    static final int MAX_SHARD_COUNT = 4096;
    static final int MAX_TABLES_PER_TENANT = 1000;
    private static final int MIN_DEFAULT_SHARD_COUNT = 4;

    /** An open shard takes memory and time even without rows. A small group counts as MIN_DEFAULT_SHARD_COUNT nodes. */
    private static final int MAX_TENANT_SHARDS_PER_NODE = 1536;

    /** Every node holds the schema of every table. */
    private static final int MAX_COLUMNS_PER_TENANT = 65_536;

    /** A column in the catalog, in the manifests and in the decoded schema. */
    private static final long COLUMN_BYTES = 512;

    private static final Duration DROP_POLL_INTERVAL = Duration.ofMillis(20);

    private final Catalog catalog;
    private final Peers peers;
    private final ShardHost host;

    public Tables(Catalog catalog, Peers peers, ShardHost host) {
        this.catalog = catalog;
        this.peers = peers;
        this.host = host;
    }

    /** Keeps the heap size of the tables' schemas reserved. */
    public void reserveSchemas(MemoryManager memory) {
        MemoryReservation reservation = memory.createReservation(MemoryManager.NO_TENANT, MemoryUse.METADATA);
        catalog.addChangeListener(snapshot -> reservation.setBytes(COLUMN_BYTES
                * snapshot.getMessage().getTablesList().stream()
                        .mapToLong(table -> table.getSchema().getColumnsCount())
                        .sum()));
        var _ = host.getTermination().thenRun(reservation::close);
    }

    /**
     * Creates a table, unless one with {@code tableId} exists or has existed. Writes the manifests before the catalog entry, so
     * every shard that the catalog names has a manifest.
     */
    public void createTable(
            String tenantName, String tableName, long tableId, TableSchema schema, OptionalInt requestedCount) {
        CatalogSnapshot snapshot = catalog.readSnapshot();
        if (snapshot.findTable(tableId).isPresent() || isDropped(tableId)) {
            return;
        }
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
        if (!checkTableCreation(catalog.getSnapshot(), tenantName, tableName, schema, shardCount, tableId)) {
            return;
        }
        List<ShardId> shards = IntStream.range(0, shardCount)
                .mapToObj(shardIndex -> CatalogSnapshot.createShardId(tableId, shardIndex))
                .toList();
        Futures.awaitResult(
                Futures.collectResults(shards.stream()
                        .map(shard -> host.createShard(shard, tenantName, tableName, schema))
                        .toList()),
                "create the shards of table " + tableName);
        peers.publishUpdate((current, builder) -> {
            if (!checkTableCreation(current, tenantName, tableName, schema, shardCount, tableId)) {
                return;
            }
            builder.addTables(CatalogTable.newBuilder()
                    .setTableId(tableId)
                    .setTenantName(tenantName)
                    .setName(tableName)
                    .setSchema(schema.toMessage())
                    .addAllNodeNames(Collections.nCopies(shardCount, "")));
        });
        if (isDropped(tableId)) {
            // Another attempt created the table meanwhile, and it was dropped before this attempt added it again.
            dropTable(tableId);
        }
    }

    private boolean isDropped(long tableId) {
        return Futures.awaitResult(host.readManifest(CatalogSnapshot.createShardId(tableId, 0)), "read a manifest")
                .filter(Manifest::getIsDropped)
                .isPresent();
    }

    /** Returns false if another attempt has created the table. */
    private static boolean checkTableCreation(
            CatalogSnapshot snapshot,
            String tenantName,
            String tableName,
            TableSchema schema,
            int shardCount,
            long tableId) {
        if (snapshot.findTable(tableId).isPresent()) {
            return false;
        }
        if (!snapshot.hasTenant(tenantName)) {
            throw new MergepoolException(ErrorCode.UNAUTHENTICATED, "Tenant " + tenantName + " was deleted");
        }
        if (snapshot.findTable(tenantName, tableName).isPresent()) {
            throw new MergepoolException(ErrorCode.ALREADY_EXISTS, "Table " + tableName + " already exists");
        }
        List<TableDefinition> tables = listTables(snapshot, tenantName);
        checkTenantLimit(tenantName, "tables", tables.size() + 1, MAX_TABLES_PER_TENANT);
        checkTenantLimit(
                tenantName,
                "shards",
                tables.stream().mapToInt(TableDefinition::shardCount).sum() + shardCount,
                MAX_TENANT_SHARDS_PER_NODE
                        * Math.max(
                                MIN_DEFAULT_SHARD_COUNT, snapshot.getMessage().getMembersCount()));
        checkTenantLimit(
                tenantName,
                "columns",
                countColumns(snapshot, tenantName) + schema.columns().size(),
                MAX_COLUMNS_PER_TENANT);
        return true;
    }

    private static void checkTenantLimit(String tenantName, String unit, int count, int maxCount) {
        if (count > maxCount) {
            throw new MergepoolException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Tenant %s would exceed its limit of %d %s in this group: it would have %d"
                            .formatted(tenantName, maxCount, unit, count));
        }
    }

    public long readCatalogVersion(TableDefinition table) {
        CatalogSnapshot snapshot = catalog.readSnapshot();
        var _ = snapshot.getActiveTable(table);
        return snapshot.getMessage().getVersion();
    }

    public void setRetention(long tableId, int dayCount, long catalogVersion) {
        peers.publishUpdate((current, builder) -> builder.getTablesBuilderList().stream()
                .filter(entry -> entry.getTableId() == tableId && entry.getRetentionVersion() <= catalogVersion)
                .forEach(entry -> entry.setRetentionDays(dayCount)
                        .setRetentionVersion(current.getMessage().getVersion() + 1)));
    }

    /** Blocks until the tables of {@code tenantName} that are being dropped have left the catalog. */
    public void awaitDrops(String tenantName) {
        catalog.getSnapshot().listTables().stream()
                .filter(table -> table.entry().getIsDropping()
                        && table.entry().getTenantName().equals(tenantName))
                .forEach(table -> awaitRemoval(table.definition()));
    }

    public OptionalLong readTableId(String tenantName, String tableName) {
        return catalog.readSnapshot().findTable(tenantName, tableName).stream()
                .mapToLong(table -> table.definition().tableId())
                .findAny();
    }

    /**
     * Applies {@code alteration} once. A column becomes visible only after every shard has it, so no shard receives a wider row than its schema.
     *
     * @param shardExtender gives all shards of a table the schema of its entry
     */
    public void alterTable(long tableId, TableAlteration alteration, Consumer<CatalogSnapshot.Table> shardExtender) {
        if (alteration.hasAddedColumn()) {
            CatalogSnapshot.Table table = updateEntry(tableId, (current, entry) -> {
                int otherColumnCount = countColumns(current, entry.getTenantName())
                        - entry.getSchema().getColumnsCount();
                TableAlterations.reserveColumn(entry, alteration);
                checkTenantLimit(
                        entry.getTenantName(),
                        "columns",
                        otherColumnCount + entry.getSchema().getColumnsCount(),
                        MAX_COLUMNS_PER_TENANT);
            });
            if (table.entry().containsReservedColumnIndexes(alteration.getAlterationId())) {
                shardExtender.accept(table);
            }
        }
        updateEntry(tableId, (current, entry) -> TableAlterations.applyAlteration(current, entry, alteration));
    }

    private CatalogSnapshot.Table updateEntry(long tableId, BiConsumer<CatalogSnapshot, CatalogTable.Builder> change) {
        return peers.publishToAllMembers((current, builder) -> change.accept(
                        current,
                        builder.getTablesBuilderList().stream()
                                .filter(entry -> entry.getTableId() == tableId && !entry.getIsDropping())
                                .findAny()
                                .orElseThrow(() -> createNotFoundError("with id " + tableId))))
                .findTable(tableId)
                .orElseThrow();
    }

    private static int countColumns(CatalogSnapshot snapshot, String tenantName) {
        return snapshot.getMessage().getTablesList().stream()
                .filter(entry -> entry.getTenantName().equals(tenantName) && !entry.getIsDropping())
                .mapToInt(entry -> entry.getSchema().getColumnsCount())
                .sum();
    }

    /** Returns once the owners have marked every manifest dropped; see {@link ShardReconciler}. */
    public void dropTable(long tableId) {
        catalog.readSnapshot().findTable(tableId).ifPresent(table -> {
            peers.publishUpdate((_, builder) -> builder.getTablesBuilderList().stream()
                    .filter(entry -> entry.getTableId() == tableId)
                    .forEach(entry -> entry.setIsDropping(true)));
            awaitRemoval(table.definition());
        });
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
