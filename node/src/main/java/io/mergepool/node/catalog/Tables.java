package io.mergepool.node.catalog;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Context;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.Identifiers;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.format.TableSchema;
import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.node.routing.Peers;
import io.mergepool.node.rpc.Futures;
import io.mergepool.protocol.CatalogTable;
import io.mergepool.protocol.GroupCatalog;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.OperationScope;
import io.mergepool.protocol.TableAlteration;
import io.mergepool.query.StaleNameException;
import io.mergepool.query.TableDefinition;
import io.mergepool.shard.ShardHost;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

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

    static final int RETAINED_REQUEST_FENCE_COUNT = 256;

    private static final Duration DROP_POLL_INTERVAL = Duration.ofMillis(20);

    private final Catalog catalog;
    private final Peers peers;
    private final ShardHost host;
    private final CatalogBarrier barrier;
    private final TableRenames renames;
    private final ManifestWindows manifestWindows = new ManifestWindows();

    public Tables(Catalog catalog, Peers peers, ShardHost host, CatalogBarrier barrier) {
        this.barrier = barrier;
        this.renames = new TableRenames(catalog, peers, barrier);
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
            DefinitionRequest request,
            String tableName,
            long tableId,
            TableSchema schema,
            OptionalInt requestedCount,
            int retentionDays) {
        String tenantName = request.getTenantName();
        CatalogSnapshot snapshot = catalog.readSnapshot();
        if (snapshot.findTable(tableId).isPresent() || Futures.awaitResult(readIsDropped(tableId), "read a manifest")) {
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
        selectPendingRenames(snapshot, tenantName, tableName).forEach(renames::awaitRename);
        Predicate<CatalogSnapshot> isMissing =
                current -> checkTableCreation(current, request, tableName, schema, shardCount, tableId);
        CatalogTable entry = CatalogTable.newBuilder()
                .setTableId(tableId)
                .setTenantName(tenantName)
                .setName(tableName)
                .setSchema(schema.toMessage())
                .setRetentionDays(retentionDays)
                .addAllNodeNames(Collections.nCopies(shardCount, ""))
                .build();
        Context callContext = Context.current();
        var _ = manifestWindows.runCall(tenantName, shardCount, () -> {
            if (!isMissing.test(catalog.getSnapshot())) {
                return false;
            }
            ManifestWindows.requestManifests(
                    CatalogSnapshot.listShardIds(tableId, shardCount),
                    shard -> host.createShard(shard, tenantName, tableName, schema),
                    "create the shards of table " + tableName);
            // A table leaves the catalog only after its manifests are marked dropped.
            peers.publishSnapshot(catalog.applyUpdate(
                    tenantName,
                    () -> readIsDropped(tableId)
                            .thenApply(isDropped ->
                                    !isDropped || SafetyRule.TABLE_CREATION_CHECKS_DROP_AT_SWAP.isRemoved()),
                    (current, builder) -> {
                        if (isMissing.test(current)) {
                            // Without a request id, the client's next attempt has another tableId.
                            if (request.definitionId() == 0 && callContext.isCancelled()) {
                                throw new MergepoolException(
                                        ErrorCode.UNAVAILABLE,
                                        "The client cancelled the creation of table " + tableName);
                            }
                            builder.addTables(entry);
                        }
                    }));
            return true;
        });
    }

    private CompletableFuture<Boolean> readIsDropped(long tableId) {
        return host.readManifest(CatalogSnapshot.createShardId(tableId, 0))
                .thenApply(manifest -> manifest.filter(Manifest::getIsDropped).isPresent());
    }

    /** Returns false if another attempt has created the table. */
    private static boolean checkTableCreation(
            CatalogSnapshot snapshot,
            DefinitionRequest request,
            String tableName,
            TableSchema schema,
            int shardCount,
            long tableId) {
        if (snapshot.findTable(tableId).isPresent()) {
            return false;
        }
        request.caller().checkToken(snapshot);
        String tenantName = request.getTenantName();
        // The caller has awaited earlier renames, so the table of a pending one had tableName during the call.
        if (snapshot.findTable(tenantName, tableName).isPresent()
                || selectPendingRenames(snapshot, tenantName, tableName)
                        .findAny()
                        .isPresent()) {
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
        request.checkNotFenced(snapshot);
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

    /** Returns once the catalog refuses {@code request}, unless it has applied it. */
    public void fenceDefinition(DefinitionRequest request) {
        catalog.applyUpdate(request.getTenantName(), request::addFence);
    }

    /** Blocks until no node runs a change of the table's rows under a name that has changed its meaning. */
    public void awaitOutdatedChanges(long tableId) {
        barrier.awaitConfirmations(RunningOperations.selectTable(tableId));
    }

    /** Blocks until no node resolves {@code tableName} to a table that, in this node's catalog, has another name. */
    public void awaitRenamesFrom(String tenantName, String tableName) {
        selectPendingRenames(catalog.getSnapshot(), tenantName, tableName).forEach(renames::awaitRename);
    }

    private static Stream<CatalogTable> selectPendingRenames(
            CatalogSnapshot snapshot, String tenantName, String previousName) {
        return snapshot.getMessage().getTablesList().stream()
                .filter(entry -> entry.hasPendingRenameId()
                        && entry.getTenantName().equals(tenantName)
                        && Identifiers.isSameName(entry.getPreviousName(), previousName)
                        && SafetyRule.DEFINITION_WAITS_FOR_PENDING_RENAME.isEnforced());
    }

    /** Blocks until no node runs or starts the request with {@code requestHash} on {@code table}, under any name. */
    public void fenceRequest(TableDefinition table, long requestHash) {
        catalog.applyUpdate(
                table.tenantName(),
                (_, builder) -> findEntry(builder, table.tableId())
                        .filter(entry -> !entry.getFencedRequestHashesList().contains(requestHash))
                        .ifPresent(entry -> {
                            List<Long> hashes = LatestIds.appendId(
                                    entry.getFencedRequestHashesList(), requestHash, RETAINED_REQUEST_FENCE_COUNT);
                            entry.clearFencedRequestHashes().addAllFencedRequestHashes(hashes);
                        }));
        awaitOutdatedChanges(table.tableId());
    }

    public long readCatalogVersion(TableDefinition table) {
        CatalogSnapshot snapshot = catalog.readSnapshot();
        var _ = snapshot.getActiveTable(table);
        return snapshot.getMessage().getVersion();
    }

    /** Returns once no node drops rows under an earlier, shorter setting. */
    public void setRetention(
            DefinitionRequest request, long tableId, String tableName, int dayCount, long catalogVersion) {
        catalog.applyUpdate(
                request.getTenantName(),
                (current, builder) -> findEntry(builder, tableId)
                        .filter(entry -> entry.getRetentionVersion() <= catalogVersion)
                        .ifPresent(entry -> {
                            request.caller().checkToken(current);
                            checkName(entry, tableName);
                            request.checkNotFenced(current);
                            entry.setRetentionDays(dayCount).setRetentionVersion(builder.getVersion() + 1);
                        }));
        barrier.awaitConfirmations(RunningOperations.selectTable(tableId));
    }

    private static Optional<CatalogTable.Builder> findEntry(GroupCatalog.Builder catalog, long tableId) {
        return catalog.getTablesBuilderList().stream()
                .filter(entry -> entry.getTableId() == tableId && !entry.getIsDropping())
                .findAny();
    }

    private static void checkName(CatalogTable.Builder entry, String tableName) {
        if (!Identifiers.isSameName(entry.getName(), tableName)) {
            throw StaleNameException.createRenamedError(tableName);
        }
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
     * It gets a name only after the senders, and then the owners, have ended the changes that use that name for another column.
     * A call that is cancelled before its first catalog update changes nothing. After that update it continues, so as to leave no reservation.
     *
     * @param shardExtender gives all shards of a table the schema of its entry
     */
    public void alterTable(
            DefinitionRequest request,
            long tableId,
            String tableName,
            TableAlteration alteration,
            Consumer<CatalogSnapshot.Table> shardExtender) {
        Context callContext = Context.current();
        AtomicBoolean isStarted = new AtomicBoolean();
        Function<BiConsumer<CatalogSnapshot, CatalogTable.Builder>, CatalogSnapshot.Table> updateEntry = change -> {
            boolean isFirstUpdate = !isStarted.getAndSet(true);
            return alterEntry(
                    request, tableId, tableName, alteration, () -> isFirstUpdate && callContext.isCancelled(), change);
        };
        OperationScope scope = RunningOperations.selectTable(tableId);
        AtomicLong confirmedVersion = new AtomicLong();
        if (alteration.hasAddedColumn()) {
            CatalogSnapshot.Table table = updateEntry.apply((current, entry) -> {
                int otherColumnCount = countColumns(current, entry.getTenantName())
                        - entry.getSchema().getColumnsCount();
                TableAlterations.reserveColumn(entry, alteration);
                checkTenantLimit(
                        entry.getTenantName(),
                        "columns",
                        otherColumnCount + entry.getSchema().getColumnsCount(),
                        MAX_COLUMNS_PER_TENANT);
                if (!TableAlterations.isApplied(entry, alteration)) {
                    TableAlterations.reserveName(current, entry, alteration, false);
                }
            });
            barrier.awaitConfirmations(scope);
            if (table.entry().containsReservedColumnIndexes(alteration.getAlterationId())) {
                shardExtender.accept(table);
                var _ = updateEntry.apply(
                        (current, entry) -> TableAlterations.reserveName(current, entry, alteration, true));
                confirmedVersion.set(confirmCurrentVersion(scope));
            }
        } else if (alteration.hasRenamedColumnIndex()) {
            for (boolean isFenced : List.of(false, true)) {
                var _ = updateEntry.apply(
                        (current, entry) -> TableAlterations.reserveName(current, entry, alteration, isFenced));
                confirmedVersion.set(confirmCurrentVersion(scope));
            }
        } else if (alteration.getRenamesTable()) {
            // A rename that cannot finish blocks the table, so it does not start while a node is unreachable.
            barrier.awaitConfirmations(scope);
        }
        CatalogTable altered = updateEntry
                .apply((current, entry) -> {
                    TableAlterations.completeAlteration(current, entry, alteration, confirmedVersion.get());
                    entry.setNamesVersion(current.getMessage().getVersion() + 1);
                })
                .entry();
        if (altered.hasPendingRenameId()) {
            renames.finishRename(altered);
        } else {
            barrier.awaitConfirmations(scope);
        }
    }

    private long confirmCurrentVersion(OperationScope scope) {
        long version = catalog.getSnapshot().getMessage().getVersion();
        barrier.awaitConfirmations(scope);
        return version;
    }

    private CatalogSnapshot.Table alterEntry(
            DefinitionRequest request,
            long tableId,
            String tableName,
            TableAlteration alteration,
            BooleanSupplier isCancelled,
            BiConsumer<CatalogSnapshot, CatalogTable.Builder> change) {
        return catalog.applyUpdate(request.getTenantName(), (current, builder) -> {
                    if (isCancelled.getAsBoolean()) {
                        throw new MergepoolException(
                                ErrorCode.UNAVAILABLE, "The client cancelled the alteration of table " + tableName);
                    }
                    CatalogTable.Builder entry =
                            findEntry(builder, tableId).orElseThrow(() -> createNotFoundError(tableName));
                    if (!TableAlterations.isApplied(entry, alteration)) {
                        request.caller().checkToken(current);
                        checkName(entry, tableName);
                        change.accept(current, entry);
                        request.checkNotFenced(current);
                    }
                })
                .findTable(tableId)
                .orElseThrow(() -> createNotFoundError(tableName));
    }

    private static int countColumns(CatalogSnapshot snapshot, String tenantName) {
        return snapshot.getMessage().getTablesList().stream()
                .filter(entry -> entry.getTenantName().equals(tenantName) && !entry.getIsDropping())
                .mapToInt(entry -> entry.getSchema().getColumnsCount())
                .sum();
    }

    /** Returns once the owners have marked every manifest dropped; see {@link ShardReconciler}. */
    public void dropTable(DefinitionRequest request, long tableId, String tableName) {
        peers.publishUpdate(
                        request.getTenantName(),
                        (current, builder) -> findEntry(builder, tableId).ifPresent(entry -> {
                            request.caller().checkToken(current);
                            checkName(entry, tableName);
                            request.checkNotFenced(current);
                            entry.setIsDropping(true);
                        }))
                .findTable(tableId)
                .ifPresent(table -> awaitRemoval(table.definition()));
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

    /** Waits for a pending rename of the table. */
    public Optional<TableDefinition> findTable(String tenantName, String tableName) {
        Optional<CatalogSnapshot.Table> table =
                catalog.findEntry(snapshot -> findActiveTable(snapshot, tenantName, tableName));
        table.map(CatalogSnapshot.Table::entry)
                .filter(CatalogTable::hasPendingRenameId)
                .ifPresent(renames::awaitRename);
        return table.map(CatalogSnapshot.Table::definition);
    }

    /** Returns whether {@link #findTable} would return without blocking. */
    public static boolean isTableCached(CatalogSnapshot snapshot, String tenantName, String tableName) {
        return findActiveTable(snapshot, tenantName, tableName)
                .filter(table -> !table.entry().hasPendingRenameId())
                .isPresent();
    }

    private static Optional<CatalogSnapshot.Table> findActiveTable(
            CatalogSnapshot snapshot, String tenantName, String tableName) {
        return snapshot.findTable(tenantName, tableName)
                .filter(table -> !table.entry().getIsDropping());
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
