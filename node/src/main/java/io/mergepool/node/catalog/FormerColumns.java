package io.mergepool.node.catalog;

import io.mergepool.common.Identifiers;
import io.mergepool.protocol.CatalogTable;
import io.mergepool.protocol.ColumnMessage;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Maintains a catalog entry's former_columns, on which the fingerprints of ingests depend. */
final class FormerColumns {
    static final int MAX_COUNT = 256;

    private FormerColumns() {}

    /** Records the name and type of the column at {@code columnIndex}, which is about to lose that name. */
    static void recordColumn(CatalogTable.Builder entry, int columnIndex) {
        ColumnMessage column = entry.getSchema().getColumns(columnIndex).toBuilder()
                .setName(Identifiers.normalizeName(entry.getColumnNames(columnIndex)))
                .clearIsNullable()
                .build();
        if (entry.getFormerColumnsList().contains(column)) {
            return;
        }
        if (entry.getFormerColumnsCount() == MAX_COUNT) {
            // A name that no column has affects no fingerprint.
            Set<String> usedNames = entry.getColumnNamesList().stream()
                    .map(Identifiers::normalizeName)
                    .collect(Collectors.toSet());
            entry.removeFormerColumns(IntStream.range(0, MAX_COUNT)
                    .filter(index ->
                            !usedNames.contains(entry.getFormerColumns(index).getName()))
                    .findFirst()
                    .orElse(0));
        }
        entry.addFormerColumns(column);
    }
}
