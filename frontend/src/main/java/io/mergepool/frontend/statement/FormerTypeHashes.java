package io.mergepool.frontend.statement;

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
        Map<String, Integer> columnIndexes = new HashMap<>();
        for (int index = 0; index < columns.size(); index++) {
            columnIndexes.put(Identifiers.normalizeName(columns.get(index).name()), index);
        }
        for (Column former : formerColumns) {
            String name = Identifiers.normalizeName(former.name());
            Integer index = columnIndexes.get(name);
            if (index != null && columns.get(index).type().equals(former.type())) {
                // The current type accepts every valid attempt, so no later one is selected.
                columnIndexes.remove(name);
            } else if (index != null) {
                hashes.put(new Candidate(index, former.type()), Fingerprints.hashColumnName(name));
            }
        }
    }

    void addBatch(int rowCount, ColumnConverter converter) {
        for (Candidate candidate : List.copyOf(hashes.keySet())) {
            try {
                ColumnVector values = converter.convertColumn(candidate.columnIndex(), candidate.type());
                hashes.computeIfPresent(candidate, (_, hash) -> Fingerprints.addValues(hash, values, rowCount));
            } catch (MergepoolException _) {
                hashes.remove(candidate);
            }
        }
    }

    /** Returns, by column index, the hashes of the columns that a former type accepts. */
    Map<Integer, Long> getColumnHashes() {
        Map<Integer, Long> columnHashes = new HashMap<>();
        hashes.forEach((candidate, hash) -> columnHashes.putIfAbsent(candidate.columnIndex(), hash));
        return columnHashes;
    }
}
