package io.mergepool.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.DeltaFile;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.format.vector.LongVector;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.storage.cache.InMemoryFileCache;
import io.mergepool.storage.memtable.MemtableSize;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Delta files whose rows precede many ADD COLUMN statements. */
final class AddedColumnsTest {
    private static final int ROW_COUNT = 1_000_000;
    private static final TableSchema SCHEMA = createSchema(1000);

    private static TableSchema createSchema(int columnCount) {
        List<Column> columns = new ArrayList<>(List.of(new Column("id", ColumnType.BIGINT, false)));
        while (columns.size() < columnCount) {
            columns.add(new Column(
                    "c" + columns.size(), columns.size() % 2 == 0 ? ColumnType.VARCHAR : ColumnType.DOUBLE, true));
        }
        return new TableSchema(columns, List.of(0), OptionalInt.empty());
    }

    private static RowBatch createKeys(int rowCount) {
        return new RowBatch(
                rowCount, List.of(new LongVector(LongStream.range(0, rowCount).toArray(), null)), null);
    }

    /** One array for each added column of these rows would exceed the test's heap. */
    @Test
    void addedColumnsTakeNoMemoryForEarlierRows() {
        RowBatch wideRow = RowBatches.appendNullColumns(createKeys(1), 1000, index -> index % 2 == 0);
        InMemoryFileCache cache = new InMemoryFileCache();
        List<FileMetadata> files = List.of(cache.addFile(DeltaFile.writeEncoded(
                "delta", List.of(BatchCodec.encode(createKeys(ROW_COUNT)), BatchCodec.encode(wideRow)), 1)));
        long estimatedBytes =
                MemtableSize.createEstimator(SCHEMA).estimateBytes(ROW_COUNT + 1, DeltaFile.sumExpandedBytes(files))
                        - MemtableSize.estimateAbsentColumnBytes(SCHEMA, files);

        try (ShardTable table = ShardTable.open(SCHEMA, files, cache)) {
            assertThat(table.verifyVisibility()).isEqualTo(ROW_COUNT);
            assertThat(estimatedBytes).isLessThan(100L * ROW_COUNT);
            assertThat(table.getMemtable().measureSize().usedBytes()).isLessThan(2 * estimatedBytes);
        }
    }

    @Test
    void addedColumnsTakeNoMemoryInOpenChunkUntilTheyHaveValues() {
        int rowCount = 2000;
        try (ShardTable table = ShardTable.open(createSchema(1), List.of(), new InMemoryFileCache())) {
            table.publish(table.prepare(createKeys(rowCount)), 1);

            table.extendSchema(SCHEMA);
            table.publish(
                    table.prepare(RowBatches.appendNullColumns(createKeys(1), 1000, index -> index % 2 == 0)),
                    rowCount + 1);
            MemtableSize size = table.getMemtable().measureSize();
            assertThat(size.usedBytes()).isLessThan(200_000);

            List<Object> row = IntStream.range(0, 1000)
                    .<Object>mapToObj(index -> index == 0 ? (Object) 0L : index % 2 == 0 ? "text" : (Object) 1.5)
                    .toList();
            table.publish(
                    table.prepare(new RowBatchBuilder(SCHEMA.getColumnTypes())
                            .appendValues(row, false)
                            .build()),
                    rowCount + 2);
            assertThat(table.getMemtable().measureSize().usedBytes())
                    .isBetween(10_000_000L, size.usedBytes() + size.growthBytes());
        }
    }
}
