package io.mergepool.frontend.statement;

import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.mergepool.common.Identifiers;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.vector.ColumnVector;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps an ingest's fingerprint the same when a column is replaced by one of another type. Such a column is hashed in the first
 * type of its name that accepts all of the ingest's values. Types are only appended, so every valid attempt selects the same.
 */
public final class FormerTypeHashes {
    /** Converts the values that a batch has for a column of the table. */
    @FunctionalInterface
    public interface ColumnConverter {
        /** Throws a MergepoolException if {@code type} does not accept a value. */
        ColumnVector convertColumn(int columnIndex, ColumnType type);
    }

    private record Candidate(int columnIndex, ColumnType type) {}

    /** The types that have accepted all values so far, oldest first. */
    private final Map<Candidate, Long> hashes = new LinkedHashMap<>();

    /** @param formerColumns the names and types that the table's columns had before, oldest first */
    FormerTypeHashes(List<Column> columns, List<Column> formerColumns) {
        if (formerColumns.isEmpty()) {
            return;
        }
        ListMultimap<String, Column> columnsByName =
                Multimaps.index(formerColumns, former -> Identifiers.normalizeName(former.name()));
        for (int index = 0; index < columns.size(); index++) {
            Column column = columns.get(index);
            List<ColumnType> earlierTypes = columnsByName.get(Identifiers.normalizeName(column.name())).stream()
                    .map(Column::type)
                    // The current type accepts every valid attempt, so no later one is selected.
                    .takeWhile(type -> !type.equals(column.type()))
                    .toList();
            if (earlierTypes.isEmpty()) {
                continue;
            }
            long nameHash = Fingerprints.hashColumnName(column.name());
            for (ColumnType type : Iterables.concat(earlierTypes, List.of(column.type()))) {
                // The first type's hash is that of a column without former types.
                hashes.put(
                        new Candidate(index, type),
                        type.equals(earlierTypes.getFirst()) ? nameHash : Fingerprints.addType(nameHash, type));
            }
        }
    }

    void addBatch(int rowCount, ColumnConverter converter) {
        if (hashes.isEmpty()) {
            return;
        }
        for (Candidate candidate : List.copyOf(hashes.keySet())) {
            try {
                ColumnVector values = converter.convertColumn(candidate.columnIndex(), candidate.type());
                hashes.computeIfPresent(candidate, (_, hash) -> Fingerprints.addValues(hash, values, rowCount));
            } catch (MergepoolException _) {
                hashes.remove(candidate);
            }
        }
    }

    /** Returns, by column index, the hashes of the columns whose name had another type first. */
    Map<Integer, Long> getColumnHashes() {
        Map<Integer, Long> columnHashes = new HashMap<>();
        hashes.forEach((candidate, hash) -> columnHashes.putIfAbsent(candidate.columnIndex(), hash));
        return columnHashes;
    }
}
