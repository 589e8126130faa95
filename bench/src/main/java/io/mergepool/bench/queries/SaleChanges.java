package io.mergepool.bench.queries;

import static java.util.Objects.requireNonNull;

import io.mergepool.client.MergepoolClient;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;

/** The upserts and deletes of one table in a sale, as a cycle of batches. No batch has a key twice. */
record SaleChanges(String tableName, String keyColumns, List<VectorSchemaRoot> batches) implements AutoCloseable {
    private static final int BATCH_COUNT = 60;

    static List<SaleChanges> generateChanges(
            DuckDb duckDb, MergepoolClient client, Map<String, String> keyColumnsByTable, int rowsPerSecond)
            throws IOException, SQLException {
        duckDb.executeStatement("SET VARIABLE batch_count = %d; SET VARIABLE rows_per_second = %d"
                .formatted(BATCH_COUNT, rowsPerSecond));
        Map<String, List<String>> sections = SqlScript.readSections("changes.sql");
        duckDb.executeStatement(String.join(";", sections.remove("macros")));
        List<SaleChanges> tables = new ArrayList<>();
        for (Map.Entry<String, List<String>> section : sections.entrySet()) {
            String tableName = section.getKey();
            String keyColumns = requireNonNull(keyColumnsByTable.get(tableName));
            duckDb.executeStatement(
                    "CREATE TABLE %s_changes AS SELECT DISTINCT ON (batch_index, %s) * FROM (%s) ORDER BY batch_index"
                            .formatted(tableName, keyColumns, section.getValue().getFirst()));
            List<Field> fields =
                    new ArrayList<>(client.getTableSchema(tableName).getFields());
            fields.add(Field.notNullable(MergepoolClient.DELETED_COLUMN, ArrowType.Bool.INSTANCE));
            List<VectorSchemaRoot> batches = new ArrayList<>();
            for (int index = 0; index < BATCH_COUNT; index++) {
                batches.add(VectorSchemaRoot.create(new Schema(fields), client.getAllocator()));
                duckDb.readBatch(
                        "SELECT * FROM %s_changes WHERE batch_index = %d".formatted(tableName, index),
                        batches.getLast());
            }
            tables.add(new SaleChanges(tableName, keyColumns, batches));
        }
        return tables;
    }

    VectorSchemaRoot getBatch(int batchNumber) {
        return batches.get(batchNumber % BATCH_COUNT);
    }

    /** Applies the batches [0, batchCount) to the table in DuckDB. */
    void applyBatches(DuckDb duckDb, int batchCount) throws SQLException {
        duckDb.executeStatement("""
        CREATE OR REPLACE TEMPORARY TABLE latest AS SELECT DISTINCT ON (%2$s) * FROM %1$s_changes WHERE batch_index < %3$d
          ORDER BY (%3$d - 1 - batch_index) %% %4$d;
        DELETE FROM %1$s WHERE (%2$s) IN (SELECT %2$s FROM latest);
        INSERT INTO %1$s SELECT * EXCLUDE (_deleted, batch_index) FROM latest WHERE NOT _deleted
        """.formatted(tableName, keyColumns, batchCount, BATCH_COUNT));
    }

    @Override
    public void close() {
        batches.forEach(VectorSchemaRoot::close);
    }
}
