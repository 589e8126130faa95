package io.mergepool.query.value;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import io.mergepool.common.ErrorReason;
import io.mergepool.common.Identifiers;
import io.mergepool.format.Column;
import io.mergepool.query.TableDefinition;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Resolves column names without regard to case. */
public final class ColumnNames {
    private ColumnNames() {}

    /** Returns the index of the column {@code name}, or -1. */
    public static int findColumn(List<Column> columns, String name) {
        String normalizedName = Identifiers.normalizeName(name);
        for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
            if (Identifiers.normalizeName(columns.get(columnIndex).name()).equals(normalizedName)
                    && columns.get(columnIndex).isVisible()) {
                return columnIndex;
            }
        }
        return -1;
    }

    /** Returns whether {@code names} has each visible name of {@code expectedNames} at the same index. */
    public static boolean containsNames(List<String> names, List<String> expectedNames) {
        return IntStream.range(0, expectedNames.size())
                .filter(index -> Column.isVisibleName(expectedNames.get(index)))
                .allMatch(index ->
                        index < names.size() && Identifiers.isSameName(names.get(index), expectedNames.get(index)));
    }

    /** Returns the index in {@code table} of each name. An unknown or repeated name is an error. */
    public static List<Integer> resolveColumns(TableDefinition table, List<String> names) {
        List<Column> columns = table.schema().columns();
        List<Integer> columnIndexes = new ArrayList<>(names.size());
        Map<String, Integer> indexesByName = HashMap.newHashMap(columns.size());
        for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
            if (columns.get(columnIndex).isVisible()) {
                indexesByName.put(
                        Identifiers.normalizeName(columns.get(columnIndex).name()), columnIndex);
            }
        }
        BitSet seenColumns = new BitSet();
        for (String name : names) {
            int columnIndex = indexesByName.getOrDefault(Identifiers.normalizeName(name), -1);
            if (columnIndex < 0) {
                throw createInvalidArgument(
                        ErrorReason.UNDEFINED_COLUMN,
                        "Table %s has no column %s; its columns are %s"
                                .formatted(
                                        table.name(),
                                        SqlErrors.quoteValue(name),
                                        columns.stream()
                                                .filter(Column::isVisible)
                                                .map(Column::name)
                                                .toList()));
            }
            if (seenColumns.get(columnIndex)) {
                throw createInvalidArgument("Column " + name + " is given more than once");
            }
            seenColumns.set(columnIndex);
            columnIndexes.add(columnIndex);
        }
        return columnIndexes;
    }
}
