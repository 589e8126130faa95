package io.mergepool.node.catalog;

import com.google.protobuf.ByteString;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.Identifiers;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.TableSchema;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.node.membership.BrokenLinks;
import io.mergepool.protocol.CatalogTable;
import io.mergepool.protocol.CatalogTenant;
import io.mergepool.protocol.GroupCatalog;
import io.mergepool.protocol.GroupMember;
import io.mergepool.protocol.ShardId;
import io.mergepool.query.TableDefinition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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

        public List<ShardId> listShards() {
            return IntStream.range(0, definition.shardCount())
                    .mapToObj(shardIndex -> createShardId(definition.tableId(), shardIndex))
                    .toList();
        }
    }

    private record TableName(String tenantName, String lowerCaseName) {}

    public static final CatalogSnapshot EMPTY = new CatalogSnapshot(GroupCatalog.getDefaultInstance(), null);

    private final GroupCatalog message;
    private final @Nullable String etag;
    private final BrokenLinks brokenLinks;
    private final Map<ByteString, String> tenantNamesByTokenHash = new HashMap<>();
    private final Map<String, Double> weightsByTenantName = new HashMap<>();
    private final Map<Long, Table> tablesById = new HashMap<>();
    private final Map<TableName, Table> tablesByName = new HashMap<>();
    private final Map<String, GroupMember> membersByName = new HashMap<>();

    /** @param etag null if the group has no stored catalog yet */
    CatalogSnapshot(GroupCatalog message, @Nullable String etag) {
        this.message = message;
        this.etag = etag;
        this.brokenLinks = new BrokenLinks(message);
        for (CatalogTenant tenant : message.getTenantsList()) {
            weightsByTenantName.put(
                    tenant.getPolicy().getTenantName(), tenant.getPolicy().getWeight());
            tenantNamesByTokenHash.put(tenant.getTokenHash(), tenant.getPolicy().getTenantName());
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
        return weightsByTenantName.getOrDefault(tenantName, 1.0);
    }

    public boolean hasTenant(String tenantName) {
        return weightsByTenantName.containsKey(tenantName);
    }

    public Optional<String> findTenantName(ByteString tokenHash) {
        return Optional.ofNullable(tenantNamesByTokenHash.get(tokenHash));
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

    public List<Table> listTables() {
        return List.copyOf(tablesById.values());
    }

    public Optional<GroupMember> findMember(String nodeName) {
        return Optional.ofNullable(membersByName.get(nodeName));
    }
}
