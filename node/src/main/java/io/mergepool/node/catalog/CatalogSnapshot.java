package io.mergepool.node.catalog;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.Identifiers;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.common.Secrets;
import io.mergepool.format.Column;
import io.mergepool.format.TableSchema;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.node.membership.BrokenLinks;
import io.mergepool.protocol.CatalogTable;
import io.mergepool.protocol.CatalogTenant;
import io.mergepool.protocol.ColumnNameReservation;
import io.mergepool.protocol.GroupCatalog;
import io.mergepool.protocol.GroupMember;
import io.mergepool.protocol.ShardId;
import io.mergepool.query.StaleNameException;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.expression.Expressions;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.query.value.ColumnNames;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One version of a group's catalog, with indexes. Immutable. */
public final class CatalogSnapshot {
    public record Table(TableDefinition definition, KeyCodec keyCodec, CatalogTable entry) {
        /** Returns the definition with the columns that are being added, which a node with a newer catalog may already use. */
        public TableDefinition getStoredDefinition() {
            return entry.getReservedColumnIndexesCount() == 0
                    ? definition
                    : definition.matchColumns(TableSchema.fromMessage(entry.getSchema()));
        }

        /** Returns an error if a name of {@code resolved}, an earlier definition of this table, has changed its meaning. */
        public Optional<MergepoolException> findStaleName(TableDefinition resolved) {
            if (resolved.equals(definition)) {
                return Optional.empty();
            }
            if (!Identifiers.isSameName(resolved.name(), definition.name())) {
                return Optional.of(StaleNameException.createRenamedError(resolved.name()));
            }
            return findReplacedColumn(resolved.listColumnNames(), _ -> true);
        }

        /**
         * Returns an error if another column has one of {@code columnNames}, which a change has resolved by index.
         *
         * @param isEffective selects the reservations that count as if their column had the name
         */
        Optional<MergepoolException> findReplacedColumn(
                List<String> columnNames, Predicate<ColumnNameReservation> isEffective) {
            List<Column> columns = definition.schema().columns();
            Map<Integer, ColumnNameReservation> reservations = entry.getColumnNameReservationsMap();
            for (int index = 0; index < columnNames.size(); index++) {
                String name = columnNames.get(index);
                if (!Column.isVisibleName(name)
                        || (index < columns.size()
                                && Identifiers.isSameName(columns.get(index).name(), name))
                        || isBeingAdded(index)) {
                    continue;
                }
                int columnIndex = index;
                Map<Integer, ColumnNameReservation> matches = Maps.filterEntries(
                        reservations,
                        reservation -> reservation.getKey() != columnIndex
                                && Identifiers.isSameName(reservation.getValue().getName(), name));
                if (ColumnNames.findColumn(columns, name) >= 0
                        || (matches.values().stream().anyMatch(isEffective)
                                && SafetyRule.COLUMN_NAME_WAITS_FOR_OTHER_USES.isEnforced())) {
                    return Optional.of(
                            StaleNameException.createError("Column %s of table %s was replaced by another of that name"
                                    .formatted(name, definition.name())));
                }
            }
            return Optional.empty();
        }

        /** Throws NOT_FOUND unless the table and the columns that {@code scan} reads have the names under which it was planned. */
        public void checkScannedNames(PlanNode.Scan scan) {
            if (scan.table().equals(definition)) {
                return;
            }
            if (!Identifiers.isSameName(scan.table().name(), definition.name())) {
                throw StaleNameException.createRenamedError(scan.table().name());
            }
            BitSet columnIndexes = new BitSet();
            scan.columnIndexes().forEach(columnIndexes::set);
            Expressions.collectColumns(scan.filter(), columnIndexes);
            if (!ColumnNames.containsNames(
                    definition.listColumnNames(),
                    scan.table().retainNames(columnIndexes).listColumnNames())) {
                throw StaleNameException.createError(
                        "A column of table %s was dropped or renamed".formatted(definition.name()));
            }
        }

        /**
         * Returns an error if a column has lost its name in {@code columnNames}, which an UPDATE or DELETE has resolved by index. The
         * statement would read values that are written after the drop or rename, which it must precede.
         */
        public Optional<MergepoolException> findLostColumnName(List<String> columnNames) {
            return IntStream.range(0, Math.min(columnNames.size(), entry.getColumnNamesCount()))
                    .filter(index -> Column.isVisibleName(columnNames.get(index))
                            && !Identifiers.isSameName(entry.getColumnNames(index), columnNames.get(index))
                            && !isBeingAdded(index)
                            && !isBeingRenamed(index, columnNames.get(index)))
                    .mapToObj(index -> StaleNameException.createError("Column %s of table %s was dropped or renamed"
                            .formatted(columnNames.get(index), definition.name())))
                    .findFirst();
        }

        /** A sender that has a name for such a column has a newer catalog. */
        private boolean isBeingAdded(int columnIndex) {
            return entry.getReservedColumnIndexesMap().containsValue(columnIndex);
        }

        /** Returns whether the column can have {@code name} in a newer catalog. */
        private boolean isBeingRenamed(int columnIndex, String name) {
            ColumnNameReservation reservation =
                    entry.getColumnNameReservationsMap().get(columnIndex);
            return reservation != null
                    && reservation.getIsFenced()
                    && Identifiers.isSameName(reservation.getName(), name);
        }

        /** Returns an error if an attempt has reported how much of the request with {@code requestHash} is applied. */
        public Optional<MergepoolException> findRequestFence(long requestHash) {
            return findRequestFence(requestHash, entry.getFencedRequestHashesList());
        }

        private Optional<MergepoolException> findRequestFence(long requestHash, List<Long> fencedHashes) {
            return fencedHashes.contains(requestHash)
                    ? Optional.of(StaleNameException.createError(
                            "Table %s or one of its columns lost its name".formatted(definition.name())))
                    : Optional.empty();
        }

        /**
         * Throws if a fence of {@code requestHash} may have been evicted during a call.
         *
         * @param initialHashes the table's fenced requests at the start of the call, before it read the statement's record
         */
        public void checkNoEvictedFence(long requestHash, List<Long> initialHashes) {
            findRequestFence(requestHash, initialHashes).ifPresent(error -> {
                throw error;
            });
            if (LatestIds.mayHaveEvictedNewId(
                    initialHashes, entry.getFencedRequestHashesList(), Tables.RETAINED_REQUEST_FENCE_COUNT)) {
                throw new MergepoolException(
                        ErrorCode.UNAVAILABLE,
                        "At least %d statements on table %s ended with PARTLY_APPLIED during this request; repeat it"
                                .formatted(Tables.RETAINED_REQUEST_FENCE_COUNT, definition.name()));
            }
        }

        public List<ShardId> listShards() {
            return listShardIds(definition.tableId(), definition.shardCount());
        }
    }

    private record TableName(String tenantName, String lowerCaseName) {}

    public static final CatalogSnapshot EMPTY = new CatalogSnapshot(GroupCatalog.getDefaultInstance(), null);

    private final GroupCatalog message;
    private final @Nullable String etag;
    private final BrokenLinks brokenLinks;
    private final Map<ByteString, TenantCredential> credentialsByTokenHash = new HashMap<>();
    private final Map<String, CatalogTenant> tenantsByName = new HashMap<>();
    private final Map<Long, Table> tablesById = new HashMap<>();
    private final Map<TableName, Table> tablesByName = new HashMap<>();
    private final Map<String, GroupMember> membersByName = new HashMap<>();
    private final ImmutableMap<Long, List<Long>> requestFencesByTableId;

    /** @param etag null if the group has no stored catalog yet */
    CatalogSnapshot(GroupCatalog message, @Nullable String etag) {
        this.message = message;
        this.etag = etag;
        this.brokenLinks = new BrokenLinks(message);
        this.requestFencesByTableId = message.getTablesList().stream()
                .filter(entry -> entry.getFencedRequestHashesCount() > 0)
                .collect(ImmutableMap.toImmutableMap(
                        CatalogTable::getTableId, CatalogTable::getFencedRequestHashesList));
        for (CatalogTenant tenant : message.getTenantsList()) {
            String tenantName = tenant.getPolicy().getTenantName();
            tenantsByName.put(tenantName, tenant);
            if (!tenant.getIsDeleting()) {
                credentialsByTokenHash.put(
                        tenant.getTokenHash(),
                        new TenantCredential(tenantName, tenant.getTenantId(), tenant.getTokenHash()));
            }
        }
        for (CatalogTable entry : message.getTablesList()) {
            TableSchema schema = TableAlterations.getVisibleSchema(entry);
            TableDefinition definition = new TableDefinition(
                    entry.getTenantName(), entry.getName(), entry.getTableId(), schema, entry.getNodeNamesCount());
            Table table = new Table(definition, new KeyCodec(schema), entry);
            tablesById.put(entry.getTableId(), table);
            tablesByName.put(createTableName(entry.getTenantName(), entry.getName()), table);
        }
        message.getMembersList().forEach(member -> membersByName.put(member.getNodeName(), member));
    }

    public static ShardId createShardId(long tableId, int shardIndex) {
        return ShardId.newBuilder()
                .setTableId(tableId)
                .setShardIndex(shardIndex)
                .build();
    }

    public static List<ShardId> listShardIds(long tableId, int shardCount) {
        return IntStream.range(0, shardCount)
                .mapToObj(shardIndex -> createShardId(tableId, shardIndex))
                .toList();
    }

    private static TableName createTableName(String tenantName, String tableName) {
        return new TableName(tenantName, Identifiers.normalizeName(tableName));
    }

    public GroupCatalog getMessage() {
        return message;
    }

    @Nullable
    String getEtag() {
        return etag;
    }

    public BrokenLinks getBrokenLinks() {
        return brokenLinks;
    }

    /** Returns 1 for a tenant that this snapshot lacks. */
    public double getTenantWeight(String tenantName) {
        return findTenant(tenantName)
                .map(tenant -> tenant.getPolicy().getWeight())
                .orElse(1.0);
    }

    /** Returns the log stream of the tenant's shards, or 0 for a tenant that this snapshot lacks. */
    public int getHomeStream(String tenantName) {
        return findTenant(tenantName).map(CatalogTenant::getHomeStreamIndex).orElse(0);
    }

    /** Includes a tenant that is being deleted. */
    public Optional<CatalogTenant> findTenant(String tenantName) {
        return Optional.ofNullable(tenantsByName.get(tenantName));
    }

    /** Returns false for a tenant that is being deleted. */
    public boolean hasTenant(String tenantName, long tenantId) {
        return findTenant(tenantName)
                .filter(tenant -> tenant.getTenantId() == tenantId && !tenant.getIsDeleting())
                .isPresent();
    }

    public Optional<String> findTenantName(@Nullable String token) {
        return Optional.ofNullable(token)
                .map(Secrets::hashToken)
                .flatMap(this::findCredential)
                .map(TenantCredential::tenantName);
    }

    public Optional<TenantCredential> findCredential(ByteString tokenHash) {
        return Optional.ofNullable(credentialsByTokenHash.get(tokenHash));
    }

    /** Includes a table that is being dropped. */
    Optional<Table> findTable(String tenantName, String tableName) {
        return Optional.ofNullable(tablesByName.get(createTableName(tenantName, tableName)));
    }

    /** Includes a table that is being dropped. */
    public Optional<Table> findTable(long tableId) {
        return Optional.ofNullable(tablesById.get(tableId));
    }

    /** Returns the current entry of {@code definition}, or throws NOT_FOUND if the table is dropped or dropping. */
    public Table getActiveTable(TableDefinition definition) {
        Table table = tablesById.get(definition.tableId());
        if (table == null || table.entry().getIsDropping()) {
            throw new MergepoolException(ErrorCode.NOT_FOUND, "Table " + definition.name() + " was dropped");
        }
        return table;
    }

    /** Omits the tables without a fenced request. The result does not retain this snapshot. */
    public ImmutableMap<Long, List<Long>> getRequestFencesByTableId() {
        return requestFencesByTableId;
    }

    public boolean hasPendingRename(long tableId) {
        return findTable(tableId)
                .filter(table -> table.entry().hasPendingRenameId())
                .isPresent();
    }

    public List<Table> listTables() {
        return List.copyOf(tablesById.values());
    }

    public Optional<GroupMember> findMember(String nodeName) {
        return Optional.ofNullable(membersByName.get(nodeName));
    }
}
