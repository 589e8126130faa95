package io.mergepool.bench.queries;

import static java.util.Objects.requireNonNull;

import io.mergepool.bench.load.TaskGroup;
import io.mergepool.client.MergepoolClient;
import java.sql.SQLException;
import java.util.stream.LongStream;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.Schema;

/** Copies a table without NULLs from DuckDB to Mergepool. */
record TableCopier(DuckDb source, MergepoolClient target, String tableName) {
    private static final int BATCH_ROW_COUNT = 61_440;
    private static final int WRITER_COUNT = 4;

    void copyRows() throws SQLException, InterruptedException {
        long rowCount = (Long) requireNonNull(
                source.queryRows("SELECT count(*) FROM " + tableName).getFirst().getFirst());
        Schema schema = target.getTableSchema(tableName);
        TaskGroup.runAll(
                LongStream.iterate(0, start -> start < rowCount, start -> start + BATCH_ROW_COUNT)
                        .<TaskGroup.Task>mapToObj(start -> () -> copyBatch(schema, start))
                        .toList(),
                WRITER_COUNT);
    }

    private void copyBatch(Schema schema, long firstRow) throws SQLException {
        try (VectorSchemaRoot batch = VectorSchemaRoot.create(schema, target.getAllocator())) {
            source.readBatch(
                    "SELECT * FROM %s WHERE rowid >= %d AND rowid < %d"
                            .formatted(tableName, firstRow, firstRow + BATCH_ROW_COUNT),
                    batch);
            target.ingest(tableName, batch);
        }
    }
}
