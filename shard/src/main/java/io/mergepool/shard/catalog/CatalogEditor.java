package io.mergepool.shard.catalog;

import com.google.protobuf.ByteString;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.Identifiers;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.CatalogChange;
import io.mergepool.protocol.CatalogEdit;
import io.mergepool.protocol.TenantCatalog;
import io.mergepool.protocol.TenantTable;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToIntFunction;

/** Resolves and validates one edit against a tenant's catalog, and computes its effect. It performs no I/O. */
public final class CatalogEditor {
    public static final int MAX_SHARD_COUNT = 4096;
    public static final int MAX_TABLES_PER_TENANT = 1000;

    private static final int MIN_DEFAULT_SHARD_COUNT = 4;

    /** An open shard takes memory and time even without rows. A small group counts as MIN_DEFAULT_SHARD_COUNT nodes. */
    private static final int MAX_TENANT_SHARDS_PER_NODE = 1536;

    /** Every node holds the schema of every table. */
    private static final int MAX_COLUMNS_PER_TENANT = 65_536;

    private static final int TOKEN_HASH_BYTES = 32;

    private final TenantSnapshot tenant;
    private final String tenantName;
    private final long tenantId;
    private final CatalogEdit edit;
    private final long version;

    private CatalogEditor(StreamCatalog catalog, String tenantName, long tenantId, CatalogEdit edit) {
        this.tenant = catalog.getTenant(StreamCatalog.hashTenant(tenantName, tenantId));
        this.tenantName = tenantName;
        this.tenantId = tenantId;
        this.edit = edit;
        this.version = catalog.getVersion() + 1;
    }

    /** Returns the next change of {@code catalog}, or nothing if {@code edit} succeeds without one. Throws the edit's error. */
    public static Optional<CatalogChange> evaluateEdit(
            StreamCatalog catalog, String tenantName, long tenantId, CatalogEdit edit) {
        return new CatalogEditor(catalog, tenantName, tenantId, edit)
                .editTenant()
                .map(CatalogChange.Builder::build);
    }

    private Optional<CatalogChange.Builder> editTenant() {
        TenantCatalog current = tenant.getMessage();
        if (edit.hasDeleteTenant()) {
            return current.getIsDeleted()
                    ? Optional.empty()
                    : Optional.of(CatalogChange.newBuilder()
                            .setTenant(TenantCatalog.newBuilder()
                                    .setTenantHash(current.getTenantHash())
                                    .setVersion(version)
                                    .setIsDeleted(true)));
        }
        if (edit.hasCreateTenant() && current.getVersion() == 0) {
            return Optional.of(createTenant(edit.getCreateTenant()));
        }
        if (current.getVersion() == 0 || current.getIsDeleted()) {
            throw new MergepoolException(ErrorCode.NOT_FOUND, "Tenant " + tenantName + " does not exist");
        }
        return switch (edit.getChangeCase()) {
            case CREATE_TENANT -> Optional.empty();
            case SET_TOKEN -> setToken(edit.getSetToken());
            case CREATE_TABLE -> createTable(edit.getCreateTable());
            default -> resolveTable().flatMap(table -> editTable(table.toBuilder()));
        };
    }

    private CatalogChange.Builder startChange() {
        return CatalogChange.newBuilder()
                .setTenant(tenant.getMessage().toBuilder().clearTables().setVersion(version));
    }

    private CatalogChange.Builder createTenant(CatalogEdit.CreateTenant creation) {
        CatalogChange.Builder change = createTokenChange(creation.getTokenHash());
        TenantCatalog.Builder created =
                change.getTenantBuilder().setTenantName(tenantName).setTenantId(tenantId);
        Set<String> names = new HashSet<>();
        Set<Long> tableIds = new HashSet<>();
        for (TenantTable table : creation.getImportedTablesList()) {
            if (!names.add(Identifiers.normalizeName(table.getName())) || !tableIds.add(table.getTableId())) {
                throw createExistsError(table.getName());
            }
            TenantTable.Builder imported = setInitialVersions(table.toBuilder());
            while (TableColumns.hasUnfinishedColumn(imported)) {
                imported.addColumnNames("");
            }
            created.addTables(finishTable(imported));
        }
        return change;
    }

    private Optional<CatalogChange.Builder> setToken(CatalogEdit.SetToken token) {
        if (token.getTokenHash().equals(tenant.getMessage().getTokenHash())) {
            return Optional.empty();
        }
        if (token.hasMaxTokenVersion() && tenant.getMessage().getTokenVersion() > token.getMaxTokenVersion()) {
            throw new MergepoolException(
                    ErrorCode.FENCED,
                    "Tenant %s was changed after max_token_version=%d"
                            .formatted(tenantName, token.getMaxTokenVersion()));
        }
        return Optional.of(createTokenChange(token.getTokenHash()));
    }

    private CatalogChange.Builder createTokenChange(ByteString tokenHash) {
        if (tokenHash.size() != TOKEN_HASH_BYTES) {
            throw new MergepoolException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Expected a token_hash of %d bytes: size=%d".formatted(TOKEN_HASH_BYTES, tokenHash.size()));
        }
        CatalogChange.Builder change = startChange();
        change.getTenantBuilder().setTokenHash(tokenHash).setTokenVersion(version);
        return change;
    }

    private Optional<CatalogChange.Builder> createTable(CatalogEdit.CreateTable creation) {
        int nodeCount = Math.max(MIN_DEFAULT_SHARD_COUNT, creation.getMemberCount());
        int shardCount = creation.hasShardCount() ? creation.getShardCount() : nodeCount;
        if (shardCount < 1 || shardCount > MAX_SHARD_COUNT) {
            throw new MergepoolException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Expected 1 <= shard_count <= %d: shard_count=%d".formatted(MAX_SHARD_COUNT, shardCount));
        }
        boolean isNameUsed = tenant.findTable(edit.getTableName()).isPresent();
        if (tenant.findTable(creation.getTableId()).isPresent() || (isNameUsed && creation.getIgnoresExisting())) {
            return Optional.empty();
        }
        if (isNameUsed) {
            throw createExistsError(edit.getTableName());
        }
        checkLimit("tables", _ -> 1, 1, MAX_TABLES_PER_TENANT);
        checkLimit("shards", TenantTable::getShardCount, shardCount, MAX_TENANT_SHARDS_PER_NODE * nodeCount);
        checkColumnLimit(creation.getSchema().getColumnsCount());
        return putTable(setInitialVersions(TenantTable.newBuilder())
                .setTableId(creation.getTableId())
                .setName(edit.getTableName())
                .setSchema(creation.getSchema())
                .setShardCount(shardCount)
                .setRetentionDays(creation.getRetentionDays()));
    }

    private TenantTable.Builder setInitialVersions(TenantTable.Builder table) {
        return setNamesVersion(table).setGeneration(version).setRetentionVersion(version);
    }

    private TenantTable.Builder setNamesVersion(TenantTable.Builder table) {
        return table.setDefinitionVersion(version).setNamesVersion(version);
    }

    private Optional<TenantTable> resolveTable() {
        String name = edit.getTableName();
        Optional<TenantTable> table = name.isEmpty() ? tenant.findTable(edit.getTableId()) : tenant.findTable(name);
        if (table.isEmpty() && !edit.getIgnoresMissingTable()) {
            throw new MergepoolException(
                    ErrorCode.NOT_FOUND,
                    "Table %s does not exist".formatted(name.isEmpty() ? "with table_id=" + edit.getTableId() : name));
        }
        if (table.isPresent() && edit.hasTableId() && table.get().getTableId() != edit.getTableId()) {
            throw CatalogPreconditions.createStaleError("Table " + name + " was replaced by another of that name");
        }
        return table;
    }

    private Optional<CatalogChange.Builder> editTable(TenantTable.Builder table) {
        return switch (edit.getChangeCase()) {
            case DROP_TABLE -> Optional.of(startChange().setDroppedTableId(table.getTableId()));
            case RENAME_TABLE -> renameTable(table, edit.getRenameTable().getNewName());
            case ADD_COLUMN -> addColumn(table);
            case DROP_COLUMN ->
                TableColumns.dropColumn(table, edit.getDropColumn())
                        ? putTable(setNamesVersion(table))
                        : Optional.empty();
            case RENAME_COLUMN -> {
                TableColumns.renameColumn(table, edit.getRenameColumn());
                yield putTable(setNamesVersion(table));
            }
            case SET_RETENTION ->
                putTableWithoutColumns(
                        table.setRetentionDays(edit.getSetRetention().getRetentionDays())
                                .setRetentionVersion(version));
            case DROP_PARTITIONS -> dropPartitions(table, edit.getDropPartitions());
            default ->
                throw new MergepoolException(
                        ErrorCode.INVALID_ARGUMENT, "Expected a change of a table: change=" + edit.getChangeCase());
        };
    }

    private Optional<CatalogChange.Builder> renameTable(TenantTable.Builder table, String newName) {
        if (tenant.findTable(newName)
                .filter(other -> other.getTableId() != table.getTableId())
                .isPresent()) {
            throw createExistsError(newName);
        }
        return putTable(setNamesVersion(table).setName(newName));
    }

    private Optional<CatalogChange.Builder> addColumn(TenantTable.Builder table) {
        if (!TableColumns.addColumn(table, edit.getAddColumn())) {
            return Optional.empty();
        }
        checkColumnLimit(1);
        return putTable(table.setDefinitionVersion(version));
    }

    private Optional<CatalogChange.Builder> dropPartitions(TenantTable.Builder table, CatalogEdit.DropPartitions drop) {
        return drop.hasRetentionVersion()
                        && drop.getRetentionVersion() != table.getRetentionVersion()
                        && SafetyRule.RETENTION_DROP_CHECKS_ITS_SETTING.isEnforced()
                ? Optional.empty()
                : putTableWithoutColumns(table.setGeneration(version));
    }

    private Optional<CatalogChange.Builder> putTable(TenantTable.Builder table) {
        CatalogChange.Builder change = startChange();
        change.getTenantBuilder().addTables(finishTable(table));
        return Optional.of(change);
    }

    /** The size of this change does not depend on the table's width, so a full store accepts it. */
    private Optional<CatalogChange.Builder> putTableWithoutColumns(TenantTable.Builder table) {
        CatalogChange.Builder change = startChange();
        change.getTenantBuilder()
                .addTables(table.setVersion(version)
                        .clearSchema()
                        .clearColumnNames()
                        .clearFormerColumns());
        return Optional.of(change);
    }

    private TenantTable finishTable(TenantTable.Builder table) {
        // A schema that TableSchema refuses must never be logged, since no node could use the catalog.
        var _ = TableColumns.getVisibleSchema(table);
        return table.setVersion(version).build();
    }

    private void checkColumnLimit(int addedCount) {
        checkLimit("columns", table -> table.getSchema().getColumnsCount(), addedCount, MAX_COLUMNS_PER_TENANT);
    }

    private void checkLimit(String unit, ToIntFunction<TenantTable> countPerTable, int addedCount, int maxCount) {
        int count = addedCount
                + tenant.getMessage().getTablesList().stream()
                        .mapToInt(countPerTable)
                        .sum();
        if (count > maxCount) {
            throw new MergepoolException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Tenant %s would exceed its limit of %d %s in this group: it would have %d"
                            .formatted(tenantName, maxCount, unit, count));
        }
    }

    private static MergepoolException createExistsError(String tableName) {
        return new MergepoolException(ErrorCode.ALREADY_EXISTS, "Table " + tableName + " already exists");
    }
}
