package io.mergepool.query;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.ErrorReason;
import io.mergepool.common.Identifiers;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.Column;
import io.mergepool.format.TableSchema;
import io.mergepool.protocol.SchemaMessage;
import io.mergepool.query.value.ColumnNames;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One version of a table's catalog entry.
 *
 * @param version the catalog version of the table's last edit
 * @param listedCatalogVersion 0 unless the plan that has this definition also lists the tenant's tables. It then is the catalog version
 *     of that list, which must still be current at the plan's snapshot
 */
public record TableDefinition(
        String tenantName,
        String name,
        long tableId,
        TableSchema schema,
        int shardCount,
        long version,
        long listedCatalogVersion) {

    public TableDefinition(
            String tenantName, String name, long tableId, TableSchema schema, int shardCount, long version) {
        this(tenantName, name, tableId, schema, shardCount, version, 0);
    }

    /** Creates the definition of a table that is in no catalog. */
    public TableDefinition(String tenantName, String name, long tableId, TableSchema schema, int shardCount) {
        this(tenantName, name, tableId, schema, shardCount, 0);
    }

    public TableDefinition withListedCatalogVersion(long catalogVersion) {
        return new TableDefinition(tenantName, name, tableId, schema, shardCount, version, catalogVersion);
    }

    /** Returns the name of each column by index, also of the hidden ones. */
    public List<String> listColumnNames() {
        return Lists.transform(schema.columns(), Column::name);
    }

    /** Returns this definition with the columns hidden that are not in {@code columnIndexes}. */
    public TableDefinition retainNames(BitSet columnIndexes) {
        if (columnIndexes.nextClearBit(0) >= schema.columns().size()) {
            return this;
        }
        List<String> names = listColumnNames();
        return renameColumns(IntStream.range(0, names.size())
                .mapToObj(index -> columnIndexes.get(index) ? names.get(index) : Column.createHiddenName(index))
                .toList());
    }

    /**
     * Returns a definition with the names that are visible in this one or in {@code other}, which has the same columns. Throws a CONFLICT
     * if no version of the table can have them all.
     */
    public TableDefinition mergeNames(TableDefinition other) {
        if (equals(other)) {
            return this;
        }
        List<String> otherNames = other.listColumnNames();
        List<String> names = Streams.zip(
                        listColumnNames().stream(),
                        otherNames.stream(),
                        (first, second) -> Column.isVisibleName(first) ? first : second)
                .toList();
        if (!Identifiers.isSameName(name, other.name)
                || !ColumnNames.containsNames(names, otherNames)
                || names.stream().map(Identifiers::normalizeName).distinct().count() < names.size()) {
            throw new MergepoolException(
                    ErrorCode.RETRY_LATER,
                    ErrorReason.CONFLICT,
                    "Table %s was altered during the transaction".formatted(name));
        }
        return (version <= other.version ? this : other).renameColumns(names);
    }

    /** Returns this definition with {@code columnNames}, which its leading columns once had. Further columns are hidden. */
    public TableDefinition renameColumns(List<String> columnNames) {
        if (columnNames.equals(listColumnNames())) {
            return this;
        }
        SchemaMessage.Builder renamed = schema.toMessage().toBuilder();
        for (int index = 0; index < renamed.getColumnsCount(); index++) {
            renamed.getColumnsBuilder(index)
                    .setName(index < columnNames.size() ? columnNames.get(index) : Column.createHiddenName(index));
        }
        return new TableDefinition(
                tenantName, name, tableId, TableSchema.fromMessage(renamed.build()), shardCount, version);
    }
}
