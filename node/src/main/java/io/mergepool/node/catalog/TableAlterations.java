package io.mergepool.node.catalog;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.Identifiers;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.format.Column;
import io.mergepool.format.TableSchema;
import io.mergepool.protocol.CatalogTable;
import io.mergepool.protocol.ColumnMessage;
import io.mergepool.protocol.ColumnNameReservation;
import io.mergepool.protocol.SchemaMessage;
import io.mergepool.protocol.TableAlteration;
import io.mergepool.query.value.ColumnNames;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * ALTER TABLE as pure changes of a catalog entry. The stored schema only grows, so a column's index identifies it for good.
 * Users see the columns through a list of names, in which a dropped or not yet usable column has an empty one.
 */
final class TableAlterations {
    private static final int RETAINED_ALTERATION_COUNT = 256;

    private TableAlterations() {}

    /** Returns the schema that statements use. Every shard has at least its columns. */
    static TableSchema getVisibleSchema(CatalogTable entry) {
        if (entry.getColumnNamesCount() == 0) {
            return TableSchema.fromMessage(entry.getSchema());
        }
        SchemaMessage.Builder schema = entry.getSchema().toBuilder().clearColumns();
        for (String name : entry.getColumnNamesList()) {
            int columnIndex = schema.getColumnsCount();
            ColumnMessage.Builder column = entry.getSchema().getColumns(columnIndex).toBuilder();
            schema.addColumns(
                    name.isEmpty()
                            ? column.setName(Column.createHiddenName(columnIndex))
                                    .setIsNullable(true)
                            : column.setName(name));
        }
        return TableSchema.fromMessage(schema.build());
    }

    /** The first step of ADD COLUMN, which fixes the column's index. It stays hidden until every shard has it. */
    static void reserveColumn(CatalogTable.Builder entry, TableAlteration alteration) {
        if (entry.containsReservedColumnIndexes(alteration.getAlterationId())) {
            return;
        }
        if (!checkNewName(entry, alteration)) {
            markApplied(entry, alteration);
            return;
        }
        int columnIndex = entry.getSchema().getColumnsCount();
        if (columnIndex == TableSchema.MAX_COLUMN_COUNT) {
            throw createInvalidArgument("Table %s is at the limit of %d columns, which counts dropped ones"
                    .formatted(entry.getName(), columnIndex));
        }
        // Files keep the first name of each column, so a reused one needs a suffix there.
        List<Column> storedColumns = TableSchema.fromMessage(entry.getSchema()).columns();
        String storedName = Stream.iterate(alteration.getNewName(), name -> name + "_" + columnIndex)
                .filter(name -> ColumnNames.findColumn(storedColumns, name) < 0)
                .findFirst()
                .orElseThrow();
        entry.getSchemaBuilder()
                .addColumns(alteration.getAddedColumn().toBuilder().setName(storedName));
        entry.putReservedColumnIndexes(alteration.getAlterationId(), columnIndex);
        TableSchema.fromMessage(entry.getSchema());
    }

    /**
     * Reserves the name that an ADD COLUMN or RENAME COLUMN gives, or throws the error that applying it would.
     *
     * @param isFenced whether the senders have ended the changes that use the name for another column
     */
    static void reserveName(
            CatalogSnapshot catalog, CatalogTable.Builder entry, TableAlteration alteration, boolean isFenced) {
        int columnIndex = getNamedColumnIndex(entry, alteration);
        CatalogTable.Builder altered = entry.clone();
        applyAlteration(catalog, altered, alteration);
        ColumnNameReservation previous =
                entry.getColumnNameReservationsOrDefault(columnIndex, ColumnNameReservation.getDefaultInstance());
        if (columnIndex >= altered.getColumnNamesCount()
                || !altered.getColumnNames(columnIndex).equals(alteration.getNewName())) {
            return;
        }
        if (isFenced && SafetyRule.FENCED_RESERVATION_REMOVES_COMPETITORS.isEnforced()) {
            removeCompetingRenames(entry, alteration.getNewName(), columnIndex);
        }
        if (!previous.getName().equals(alteration.getNewName()) || (isFenced && !previous.getIsFenced())) {
            entry.putColumnNameReservations(
                    columnIndex,
                    ColumnNameReservation.newBuilder()
                            .setName(alteration.getNewName())
                            .setIsFenced(isFenced)
                            .setCatalogVersion(catalog.getMessage().getVersion())
                            .build());
        }
    }

    private static int getNamedColumnIndex(CatalogTable.Builder entry, TableAlteration alteration) {
        return alteration.hasAddedColumn()
                ? entry.getReservedColumnIndexesOrThrow(alteration.getAlterationId())
                : alteration.getRenamedColumnIndex();
    }

    /** Reservations of ADD COLUMN stay, so that concurrent ones with IF NOT EXISTS do not fail each other. */
    private static void removeCompetingRenames(CatalogTable.Builder entry, String name, int ownColumnIndex) {
        Map.copyOf(entry.getColumnNameReservationsMap()).forEach((columnIndex, reservation) -> {
            if (columnIndex != ownColumnIndex
                    && Identifiers.isSameName(reservation.getName(), name)
                    && !entry.getReservedColumnIndexesMap().containsValue(columnIndex)) {
                entry.removeColumnNameReservations(columnIndex);
            }
        });
    }

    /**
     * Like {@link #applyAlteration}, but throws UNAVAILABLE if another alteration has interfered with its fenced reservation.
     *
     * @param confirmedVersion a catalog version that every node has confirmed. It must contain that reservation
     */
    static void completeAlteration(
            CatalogSnapshot catalog, CatalogTable.Builder entry, TableAlteration alteration, long confirmedVersion) {
        if (alteration.hasAddedColumn() || alteration.hasRenamedColumnIndex()) {
            CatalogTable.Builder expected = entry.clone();
            if (SafetyRule.COLUMN_NAME_REQUIRES_FENCED_RESERVATION.isEnforced()) {
                reserveName(catalog, expected, alteration, true);
            }
            ColumnNameReservation reservation =
                    entry.getColumnNameReservationsMap().get(getNamedColumnIndex(entry, alteration));
            boolean isUnconfirmed = reservation != null
                    && reservation.getName().equals(alteration.getNewName())
                    && reservation.getCatalogVersion() >= confirmedVersion;
            if (isUnconfirmed
                    || !expected.getColumnNameReservationsMap().equals(entry.getColumnNameReservationsMap())) {
                throw new MergepoolException(
                        ErrorCode.UNAVAILABLE,
                        "A concurrent change of table %s conflicts with the column name %s; repeat the statement"
                                .formatted(entry.getName(), alteration.getNewName()));
            }
        }
        applyAlteration(catalog, entry, alteration);
    }

    /** Applies {@code alteration}, which the entry must not have yet. For ADD COLUMN, every shard must have the reserved column. */
    private static void applyAlteration(
            CatalogSnapshot catalog, CatalogTable.Builder entry, TableAlteration alteration) {
        String newName = alteration.getNewName();
        switch (alteration.getChangeCase()) {
            case ADDED_COLUMN -> {
                if (checkNewName(entry, alteration)) {
                    setColumnName(entry, entry.getReservedColumnIndexesOrThrow(alteration.getAlterationId()), newName);
                }
                entry.removeReservedColumnIndexes(alteration.getAlterationId());
            }
            case DROPPED_COLUMN_INDEX -> {
                if (checkColumnName(entry, alteration.getDroppedColumnIndex(), alteration)) {
                    FormerColumns.recordColumn(entry, alteration.getDroppedColumnIndex());
                    setColumnName(entry, alteration.getDroppedColumnIndex(), "");
                }
            }
            case RENAMED_COLUMN_INDEX -> {
                if (checkColumnName(entry, alteration.getRenamedColumnIndex(), alteration)) {
                    FormerColumns.recordColumn(entry, alteration.getRenamedColumnIndex());
                    setColumnName(entry, alteration.getRenamedColumnIndex(), "");
                    checkNewName(entry, alteration);
                    setColumnName(entry, alteration.getRenamedColumnIndex(), newName);
                }
            }
            case RENAMES_TABLE -> {
                if (catalog.findTable(entry.getTenantName(), newName)
                        .filter(other -> other.definition().tableId() != entry.getTableId())
                        .isPresent()) {
                    throw new MergepoolException(ErrorCode.ALREADY_EXISTS, "Table " + newName + " already exists");
                }
                if (!Identifiers.isSameName(entry.getName(), newName)) {
                    entry.setPendingRenameId(alteration.getAlterationId()).setPreviousName(entry.getName());
                }
                entry.setName(newName);
            }
            case CHANGE_NOT_SET -> throw new IllegalArgumentException("The alteration has no change");
        }
        // A schema that TableSchema refuses must never be stored, since no node could read the catalog.
        getVisibleSchema(entry.build());
        markApplied(entry, alteration);
    }

    static boolean isApplied(CatalogTable.Builder entry, TableAlteration alteration) {
        return entry.getAlterationIdsList().contains(alteration.getAlterationId());
    }

    private static void markApplied(CatalogTable.Builder entry, TableAlteration alteration) {
        List<Long> ids = LatestIds.appendId(
                entry.getAlterationIdsList(), alteration.getAlterationId(), RETAINED_ALTERATION_COUNT);
        entry.clearAlterationIds().addAllAlterationIds(ids);
    }

    /** Returns whether the column still has the name that the statement resolved. If not, that is an error without IF EXISTS. */
    private static boolean checkColumnName(CatalogTable.Builder entry, int columnIndex, TableAlteration alteration) {
        String name = listNames(entry).get(columnIndex);
        if (alteration.getColumnName().isEmpty()) {
            // A record of format version 2 has no name.
            return !name.isEmpty();
        }
        boolean hasName = Identifiers.isSameName(name, alteration.getColumnName());
        if (!hasName && !alteration.getIgnoresMissingColumn()) {
            throw createInvalidArgument("Column %s of table %s was dropped or renamed"
                    .formatted(alteration.getColumnName(), entry.getName()));
        }
        return hasName;
    }

    /** Returns whether no column has the new name. If one has, that is an error without IF NOT EXISTS. */
    private static boolean checkNewName(CatalogTable.Builder entry, TableAlteration alteration) {
        boolean isFree =
                listNames(entry).stream().noneMatch(name -> Identifiers.isSameName(name, alteration.getNewName()));
        if (!isFree && !alteration.getIgnoresExisting()) {
            throw new MergepoolException(
                    ErrorCode.ALREADY_EXISTS,
                    "Table %s already has a column %s".formatted(entry.getName(), alteration.getNewName()));
        }
        return isFree;
    }

    /** Fills in the names of a table that has never been altered. */
    private static List<String> listNames(CatalogTable.Builder entry) {
        if (entry.getColumnNamesCount() == 0) {
            entry.getSchema().getColumnsList().forEach(column -> entry.addColumnNames(column.getName()));
        }
        return entry.getColumnNamesList();
    }

    private static void setColumnName(CatalogTable.Builder entry, int columnIndex, String name) {
        entry.addAllColumnNames(Collections.nCopies(
                Math.max(0, columnIndex + 1 - listNames(entry).size()), ""));
        entry.setColumnNames(columnIndex, name);
        Map.copyOf(entry.getColumnNameReservationsMap()).forEach((reservedIndex, reservation) -> {
            if (reservedIndex == columnIndex || Identifiers.isSameName(reservation.getName(), name)) {
                entry.removeColumnNameReservations(reservedIndex);
            }
        });
    }
}
