package io.mergepool.frontend.statement;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import io.mergepool.format.Column;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.protocol.TypedContent;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Hashes the rows of an ingest as they arrive. The result depends on the columns' names and on their values in order. It does not
 * depend on the division into batches, on dictionaries, on the positions of the columns or on those that are all NULL, so ALTER
 * TABLE does not change it.
 */
final class IngestFingerprint {
    private final long[] columnHashes;
    private final BitSet nonNullColumnIndexes = new BitSet();
    private final BitSet tombstoneIndexes = new BitSet();
    private int rowCount;

    IngestFingerprint(List<Column> columns) {
        this.columnHashes = new long[columns.size()];
        for (int index = 0; index < columnHashes.length; index++) {
            columnHashes[index] = Fingerprints.hashColumnName(columns.get(index).name());
        }
    }

    void addRows(RowBatch rows) {
        if (rows.rowCount() > Integer.MAX_VALUE - rowCount) {
            throw createInvalidArgument(
                    "An ingest with a producer_id exceeds the limit of %d rows".formatted(Integer.MAX_VALUE));
        }
        for (int columnIndex = 0; columnIndex < columnHashes.length; columnIndex++) {
            ColumnVector column = rows.columns().get(columnIndex);
            columnHashes[columnIndex] = Fingerprints.addValues(columnHashes[columnIndex], column, rows.rowCount());
            if (RowBatches.countFlags(column.nulls(), rows.rowCount()) < rows.rowCount()) {
                nonNullColumnIndexes.set(columnIndex);
            }
        }
        for (int rowIndex = 0; rowIndex < rows.rowCount(); rowIndex++) {
            if (rows.isTombstone(rowIndex)) {
                tombstoneIndexes.set(rowCount + rowIndex);
            }
        }
        rowCount += rows.rowCount();
    }

    /** Returns the heap size that grows with the number of rows. */
    long getSizeBytes() {
        return tombstoneIndexes.size() / Byte.SIZE;
    }

    /** @param formerTypeHashes by column index, the results of {@link FormerTypeHashes}, which replace those of the rows */
    long computeHash(Map<Integer, Long> formerTypeHashes) {
        long hash = Fingerprints.addWord(Fingerprints.SEED, rowCount);
        for (int index = nonNullColumnIndexes.nextSetBit(0);
                index >= 0;
                index = nonNullColumnIndexes.nextSetBit(index + 1)) {
            hash += Fingerprints.addWord(Fingerprints.SEED, formerTypeHashes.getOrDefault(index, columnHashes[index]));
        }
        for (int index = tombstoneIndexes.nextSetBit(0); index >= 0; index = tombstoneIndexes.nextSetBit(index + 1)) {
            hash = Fingerprints.addWord(hash, index);
        }
        return hash;
    }

    /** Returns nothing if the rows have no value in one of {@code replacedIndexes}, the {@code columns} that had another type. */
    Optional<TypedContent> findTypedContent(List<Column> columns, Set<Integer> replacedIndexes) {
        if (replacedIndexes.isEmpty()) {
            return Optional.empty();
        }
        return replacedIndexes.stream()
                .filter(nonNullColumnIndexes::get)
                .map(columns::get)
                .map(column -> Fingerprints.addType(Fingerprints.hashColumnName(column.name()), column.type()))
                .reduce(Long::sum)
                .map(typeHash -> TypedContent.newBuilder()
                        .setTypeHash(typeHash)
                        .setRowHash(computeHash(Map.of()))
                        .build());
    }
}
