package io.mergepool.shard.catalog;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.Identifiers;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.Column;
import io.mergepool.format.TableSchema;
import io.mergepool.protocol.CatalogEdit;
import io.mergepool.protocol.ColumnMessage;
import io.mergepool.protocol.SchemaMessage;
import io.mergepool.protocol.TenantTable;
import io.mergepool.protocol.TenantTableOrBuilder;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The columns of a catalog's table. The stored schema only grows, so a column's index identifies it permanently. Users see the
 * columns through a list of names, in which a dropped column has an empty one.
 */
public final class TableColumns {
    public static final int MAX_FORMER_COLUMN_COUNT = 256;

    private TableColumns() {}

    /** Returns the schema that statements use. */
    public static TableSchema getVisibleSchema(TenantTableOrBuilder table) {
        SchemaMessage.Builder schema = table.getSchema().toBuilder();
        for (int columnIndex = 0; columnIndex < table.getColumnNamesCount(); columnIndex++) {
            String name = table.getColumnNames(columnIndex);
            ColumnMessage.Builder column = schema.getColumnsBuilder(columnIndex).setName(name);
            if (name.isEmpty()) {
                column.setName(Column.createHiddenName(columnIndex)).setIsNullable(true);
            }
        }
        return TableSchema.fromMessage(schema.build());
    }

    /** Returns whether an earlier release has left an ADD COLUMN unfinished, so that only some shards of the imported table may have the column. */
    public static boolean hasUnfinishedColumn(TenantTableOrBuilder table) {
        return table.getColumnNamesCount() > 0
                && table.getColumnNamesCount() < table.getSchema().getColumnsCount();
    }

    /** Returns false if the column exists and {@code addition} allows that. */
    static boolean addColumn(TenantTable.Builder table, CatalogEdit.AddColumn addition) {
        String name = addition.getColumn().getName();
        if (addition.getIgnoresExisting() && findName(listNames(table), name) >= 0) {
            return false;
        }
        checkNewName(table, name);
        int columnIndex = table.getSchema().getColumnsCount();
        if (columnIndex == TableSchema.MAX_COLUMN_COUNT) {
            throw new MergepoolException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Table %s is at the limit of %d columns, which counts dropped ones"
                            .formatted(table.getName(), columnIndex));
        }
        // Files keep the first name of each column, so a reused one needs a suffix there.
        List<String> storedNames = listStoredNames(table);
        String storedName = Stream.iterate(name, candidate -> candidate + "_" + columnIndex)
                .filter(candidate -> findName(storedNames, candidate) < 0)
                .findFirst()
                .orElseThrow();
        table.addColumnNames(name)
                .getSchemaBuilder()
                .addColumns(addition.getColumn().toBuilder().setName(storedName));
        return true;
    }

    /** Returns false if the column is missing and {@code drop} allows that. */
    static boolean dropColumn(TenantTable.Builder table, CatalogEdit.DropColumn drop) {
        if (drop.getIgnoresMissing() && findName(listNames(table), drop.getName()) < 0) {
            return false;
        }
        int columnIndex = resolveColumn(table, drop.getName());
        TableSchema schema = TableSchema.fromMessage(table.getSchema());
        if (schema.keyColumnIndexes().contains(columnIndex)) {
            throw new MergepoolException(
                    ErrorCode.INVALID_ARGUMENT, "Key column " + drop.getName() + " cannot be dropped");
        }
        if (schema.isVersionColumn(columnIndex)) {
            throw new MergepoolException(
                    ErrorCode.INVALID_ARGUMENT, "Version column " + drop.getName() + " cannot be dropped");
        }
        removeName(table, columnIndex);
        return true;
    }

    static void renameColumn(TenantTable.Builder table, CatalogEdit.RenameColumn rename) {
        int columnIndex = resolveColumn(table, rename.getName());
        removeName(table, columnIndex);
        checkNewName(table, rename.getNewName());
        table.setColumnNames(columnIndex, rename.getNewName());
    }

    private static int resolveColumn(TenantTable.Builder table, String name) {
        int columnIndex = findName(listNames(table), name);
        if (columnIndex < 0) {
            throw new MergepoolException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Table %s has no column '%s'; its columns are %s"
                            .formatted(
                                    table.getName(),
                                    name,
                                    listNames(table).stream()
                                            .filter(other -> !other.isEmpty())
                                            .toList()));
        }
        return columnIndex;
    }

    private static void checkNewName(TenantTable.Builder table, String name) {
        if (findName(listNames(table), name) >= 0) {
            throw new MergepoolException(
                    ErrorCode.ALREADY_EXISTS, "Table %s already has a column %s".formatted(table.getName(), name));
        }
    }

    private static int findName(List<String> names, String name) {
        return Iterables.indexOf(names, candidate -> !candidate.isEmpty() && Identifiers.isSameName(candidate, name));
    }

    /** Fills in the names of a table that has never been altered. */
    private static List<String> listNames(TenantTable.Builder table) {
        if (table.getColumnNamesCount() == 0) {
            table.addAllColumnNames(listStoredNames(table));
        }
        return table.getColumnNamesList();
    }

    private static List<String> listStoredNames(TenantTable.Builder table) {
        return Lists.transform(table.getSchema().getColumnsList(), ColumnMessage::getName);
    }

    private static void removeName(TenantTable.Builder table, int columnIndex) {
        recordFormerColumn(table, columnIndex);
        table.setColumnNames(columnIndex, "");
    }

    /** The fingerprints of ingests depend on former_columns. */
    private static void recordFormerColumn(TenantTable.Builder table, int columnIndex) {
        ColumnMessage column = table.getSchema().getColumns(columnIndex).toBuilder()
                .setName(Identifiers.normalizeName(table.getColumnNames(columnIndex)))
                .clearIsNullable()
                .build();
        if (table.getFormerColumnsList().contains(column)) {
            return;
        }
        if (table.getFormerColumnsCount() == MAX_FORMER_COLUMN_COUNT) {
            // A name that no column has affects no fingerprint.
            Set<String> usedNames = table.getColumnNamesList().stream()
                    .map(Identifiers::normalizeName)
                    .collect(Collectors.toSet());
            table.removeFormerColumns(Math.max(
                    0,
                    Iterables.indexOf(table.getFormerColumnsList(), former -> !usedNames.contains(former.getName()))));
        }
        table.addFormerColumns(column);
    }
}
