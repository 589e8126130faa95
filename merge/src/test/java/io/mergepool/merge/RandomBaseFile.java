package io.mergepool.merge;

import io.mergepool.format.ColumnType;
import io.mergepool.format.EncodedFile;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.parquet.BaseFiles;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.merge.RandomTable.Row;
import java.util.ArrayList;
import java.util.List;

/**
 * A base file of a {@link RandomTable}, and what it holds.
 *
 * @param columns with types, every column of the file, including the sequence and the tombstone flag
 */
record RandomBaseFile(
        RandomTable table, RowBatch rows, List<ColumnVector> columns, List<ColumnType> types, EncodedFile file) {
    static RandomBaseFile generate(long seed, int maxRowCount) {
        return generate(new RandomTable(seed), maxRowCount);
    }

    static RandomBaseFile generate(RandomTable table, int maxRowCount) {
        List<Row> newestRows = table.selectNewestRows(table.generateRows(maxRowCount));
        RowBatch rows = table.toBatch(newestRows);
        long[] sequences = newestRows.stream().mapToLong(Row::sequence).toArray();
        List<ColumnVector> columns = new ArrayList<>(rows.columns());
        columns.add(new LongVector(sequences, null));
        columns.add(new LongVector(
                newestRows.stream().mapToLong(row -> row.isTombstone() ? 1 : 0).toArray(), null));
        List<ColumnType> types = new ArrayList<>(table.schema.getColumnTypes());
        types.addAll(List.of(ColumnType.BIGINT, ColumnType.BOOLEAN));
        return new RandomBaseFile(table, rows, columns, types, BaseFiles.write("base", table.schema, rows, sequences));
    }
}
