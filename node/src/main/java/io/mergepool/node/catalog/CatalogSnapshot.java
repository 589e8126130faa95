package io.mergepool.node.catalog;

import com.google.protobuf.ByteString;
import io.mergepool.common.Identifiers;
import io.mergepool.common.Secrets;
import io.mergepool.format.TableSchema;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.node.membership.BrokenLinks;
import io.mergepool.protocol.CatalogTable;
import io.mergepool.protocol.CatalogTenant;
import io.mergepool.protocol.GroupCatalog;
import io.mergepool.protocol.GroupMember;
import io.mergepool.protocol.ShardId;
import io.mergepool.protocol.TenantCatalog;
import io.mergepool.protocol.TenantTable;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.value.ColumnNames;
import io.mergepool.shard.catalog.CatalogPreconditions;
import io.mergepool.shard.catalog.StreamCatalog;
import io.mergepool.shard.catalog.TableColumns;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One version of a group's catalog object and of each stream's tenant catalogs, with indexes. Immutable. */
public final class CatalogSnapshot {
    public record Table(TableDefinition definition, KeyCodec keyCodec, TenantTable entry) {

        public List<ShardId> listShards() {
            return listShardIds(definition.tableId(), definition.shardCount());
        }
    }

    private record TableName(String tenantName, String lowerCaseName) {}

    public static final CatalogSnapshot EMPTY =
            new CatalogSnapshot(GroupCatalog.getDefaultInstance(), null, Map.of(), Map.of());

    private final GroupCatalog message;
    private final @Nullable String etag;
    private final BrokenLinks brokenLinks;
    private final Map<ByteString, TenantCredential> credentialsByTokenHash = new HashMap<>();
    private final Map<String, CatalogTenant> tenantsByName = new HashMap<>();
    private final Map<String, TenantCatalog> tenantCatalogsByName = new HashMap<>();
    private final Map<Long, Table> tablesById = new HashMap<>();
    private final Map<TableName, Table> tablesByName = new HashMap<>();
    private final Map<String, GroupMember> membersByName = new HashMap<>();
    private final Map<Long, CatalogTable> placementsByTableId = new HashMap<>();
    private final Map<Integer, StreamCatalog> streamsByIndex;

    /**
     * @param etag null if the group has no stored catalog yet
     * @param previousTables by id; those with an unchanged version are reused
     */
    private CatalogSnapshot(
            GroupCatalog message,
            @Nullable String etag,
            Map<Integer, StreamCatalog> streamsByIndex,
            Map<Long, Table> previousTables) {
        this.message = message;
        this.etag = etag;
        this.streamsByIndex = streamsByIndex;
        this.brokenLinks = new BrokenLinks(message);
        for (CatalogTenant tenant : message.getTenantsList()) {
            String tenantName = tenant.getPolicy().getTenantName();
            tenantsByName.put(tenantName, tenant);
            streamsByIndex
                    .getOrDefault(tenant.getHomeStreamIndex(), StreamCatalog.EMPTY)
                    .findTenant(tenantName, tenant.getTenantId())
                    .filter(_ -> !tenant.getIsDeleting())
                    .ifPresent(logged -> indexTenant(logged.getMessage(), previousTables));
        }
        message.getTablesList().forEach(placement -> placementsByTableId.put(placement.getTableId(), placement));
        message.getMembersList().forEach(member -> membersByName.put(member.getNodeName(), member));
    }

    private void indexTenant(TenantCatalog tenant, Map<Long, Table> previousTables) {
        String tenantName = tenant.getTenantName();
        tenantCatalogsByName.put(tenantName, tenant);
        credentialsByTokenHash.put(
                tenant.getTokenHash(), new TenantCredential(tenantName, tenant.getTenantId(), tenant.getTokenHash()));
        for (TenantTable entry : tenant.getTablesList()) {
            Table table = previousTables.get(entry.getTableId());
            if (table == null || table.entry.getVersion() != entry.getVersion()) {
                TableSchema schema = TableColumns.getVisibleSchema(entry);
                table = new Table(
                        new TableDefinition(
                                tenantName,
                                entry.getName(),
                                entry.getTableId(),
                                schema,
                                entry.getShardCount(),
                                entry.getVersion()),
                        new KeyCodec(schema),
                        entry);
            }
            tablesById.put(entry.getTableId(), table);
            tablesByName.put(createTableName(tenantName, entry.getName()), table);
        }
    }

    CatalogSnapshot replaceGroupCatalog(GroupCatalog newMessage, String newEtag) {
        return new CatalogSnapshot(newMessage, newEtag, streamsByIndex, tablesById);
    }

    CatalogSnapshot replaceStreamCatalog(int streamIndex, StreamCatalog stream) {
        Map<Integer, StreamCatalog> streams = new HashMap<>(streamsByIndex);
        streams.put(streamIndex, stream);
        return new CatalogSnapshot(message, etag, streams, tablesById);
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

    public Optional<String> findTenantName(@Nullable String token) {
        return Optional.ofNullable(token)
                .map(Secrets::hashToken)
                .flatMap(this::findCredential)
                .map(TenantCredential::tenantName);
    }

    public Optional<TenantCredential> findCredential(ByteString tokenHash) {
        return Optional.ofNullable(credentialsByTokenHash.get(tokenHash));
    }

    Set<TenantCredential> listCredentials() {
        return Set.copyOf(credentialsByTokenHash.values());
    }

    public Optional<Table> findTable(String tenantName, String tableName) {
        return Optional.ofNullable(tablesByName.get(createTableName(tenantName, tableName)));
    }

    public Optional<Table> findTable(long tableId) {
        return Optional.ofNullable(tablesById.get(tableId));
    }

    /** Returns the current entry of {@code definition}, or throws NOT_FOUND if the table is dropped. */
    public Table getActiveTable(TableDefinition definition) {
        return findTable(definition.tableId())
                .orElseThrow(
                        () -> CatalogPreconditions.createStaleError("Table " + definition.name() + " was dropped"));
    }

    /** Throws STALE_CATALOG if a table that was planned at {@code tableVersion} has since been dropped, renamed or altered. */
    public void checkDefinition(long tableId, long tableVersion) {
        TenantTable table = findTable(tableId)
                .orElseThrow(() -> CatalogPreconditions.createStaleError(
                        "The table with table_id=%d was dropped".formatted(tableId)))
                .entry;
        if (table.getDefinitionVersion() > tableVersion) {
            throw CatalogPreconditions.createStaleError(
                    "Table %s was renamed or altered during the request".formatted(table.getName()));
        }
    }

    /** Also throws STALE_CATALOG if the plan lists the tenant's tables, and any of those has changed. */
    public void checkDefinition(TableDefinition planned) {
        checkDefinition(planned.tableId(), planned.version());
        if (planned.listedCatalogVersion() != 0
                && planned.listedCatalogVersion() != getCatalogVersion(planned.tenantName())) {
            throw CatalogPreconditions.createStaleError("A table was changed during a query of the system relations");
        }
    }

    /** Throws STALE_CATALOG unless the table and the visible columns of {@code planned} still have their names. */
    public void checkNames(TableDefinition planned) {
        Table table = getActiveTable(planned);
        if (table.entry.getNamesVersion() <= planned.version()) {
            return;
        }
        if (!Identifiers.isSameName(table.definition.name(), planned.name())) {
            throw CatalogPreconditions.createStaleError("Table %s was renamed".formatted(planned.name()));
        }
        if (!ColumnNames.containsNames(table.definition.listColumnNames(), planned.listColumnNames())) {
            throw CatalogPreconditions.createStaleError(
                    "A column of table %s was dropped or renamed".formatted(planned.name()));
        }
    }

    /** Returns nothing for a tenant that is being deleted, or that this node's replica of its home stream lacks. */
    public Optional<TenantCatalog> findTenantCatalog(String tenantName) {
        return Optional.ofNullable(tenantCatalogsByName.get(tenantName));
    }

    /** Returns 0 where {@link #findTenantCatalog} returns nothing. */
    public long getCatalogVersion(String tenantName) {
        return findTenantCatalog(tenantName).map(TenantCatalog::getVersion).orElse(0L);
    }

    public List<Integer> listHomeStreams() {
        return message.getTenantsList().stream()
                .map(CatalogTenant::getHomeStreamIndex)
                .distinct()
                .toList();
    }

    public Optional<CatalogTable> findPlacement(long tableId) {
        return Optional.ofNullable(placementsByTableId.get(tableId));
    }

    /** Returns the member to which the placement assigns a shard. */
    public Optional<GroupMember> findOwner(long tableId, int shardIndex) {
        return findPlacement(tableId).flatMap(placement -> findMember(placement.getNodeNames(shardIndex)));
    }

    public List<Table> listTables() {
        return List.copyOf(tablesById.values());
    }

    public Optional<GroupMember> findMember(String nodeName) {
        return Optional.ofNullable(membersByName.get(nodeName));
    }
}
