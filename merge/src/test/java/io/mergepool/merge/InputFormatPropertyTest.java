package io.mergepool.merge;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import io.mergepool.format.ColumnType;
import io.mergepool.format.EncodedFile;
import io.mergepool.format.RandomAccessSource;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.DeltaFile;
import io.mergepool.format.batch.EncodedBatch;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.format.index.KeyIndexDecoder;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.format.parquet.BaseFileReader;
import io.mergepool.format.parquet.BaseFiles;
import io.mergepool.format.parquet.ColumnCursor;
import io.mergepool.format.parquet.ColumnStatistics;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.Values;
import io.mergepool.protocol.ScalarValue;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks every way of reading a base or delta file of a random table. */
@ParameterizedClass(name = "seed {0}")
@MethodSource("generateFiles")
class InputFormatPropertyTest {
    @Parameter(0)
    long seed;

    @Parameter(1)
    RandomBaseFile base;

    static Stream<Object[]> generateFiles() {
        return LongStream.range(100, 100 + Long.getLong("mergepool.seedCount", 20))
                .mapToObj(seed -> new Object[] {seed, RandomBaseFile.generate(seed, seed % 4 == 0 ? 40 : 15_000)});
    }

    private BaseFileReader openReader() {
        return BaseFileReader.open(RandomAccessSource.wrap(base.file().data()), base.table().schema);
    }

    private static List<Object> toObjects(ColumnType type, ColumnVector column, IntStream rowIndexes) {
        return rowIndexes.mapToObj(row -> Values.getObject(type, column, row)).toList();
    }

    @Test
    void cursorReadsAnyRowsInAnyOrder() {
        BaseFileReader reader = openReader();
        Random random = new Random(seed);
        for (int columnIndex = 0; columnIndex < base.columns().size(); columnIndex++) {
            ColumnType type = base.types().get(columnIndex);
            ColumnVector expected = base.columns().get(columnIndex);
            ColumnCursor cursor = reader.createCursor(columnIndex);
            for (int trial = 0; trial < 10; trial++) {
                int start = random.nextInt(reader.getRowCount());
                int count = random.nextInt(1 + Math.min(reader.getRowCount() - start, trial == 0 ? 9_000 : 300));
                cursor.seek(start);
                assertThat(toObjects(type, cursor.readVector(count), IntStream.range(0, count)))
                        .isEqualTo(toObjects(type, expected, IntStream.range(start, start + count)));
            }
            int[] rows = random.ints(200, 0, reader.getRowCount())
                    .distinct()
                    .sorted()
                    .toArray();
            assertThat(toObjects(type, cursor.readRows(rows, rows.length), IntStream.range(0, rows.length)))
                    .isEqualTo(toObjects(type, expected, IntStream.of(rows)));
        }
    }

    @Test
    void statisticsBoundEveryValue() {
        BaseFileReader reader = openReader();
        for (int columnIndex = 0; columnIndex < base.columns().size(); columnIndex++) {
            assertStatistics(columnIndex, reader.getRowGroupStatistics(columnIndex, 0), 0, reader.getRowCount());
            for (int page = 0; page < reader.getPageCount(); page++) {
                ColumnStatistics statistics = reader.getPageStatistics(columnIndex, page);
                if (statistics.nullCount() == ColumnStatistics.UNKNOWN_NULL_COUNT) {
                    assertThat(base.types().get(columnIndex)).isEqualTo(ColumnType.DOUBLE);
                } else {
                    assertStatistics(
                            columnIndex, statistics, reader.getPageStartRow(page), reader.getPageStartRow(page + 1));
                }
            }
        }
    }

    private void assertStatistics(int columnIndex, ColumnStatistics statistics, int startRow, int endRow) {
        ColumnType type = base.types().get(columnIndex);
        List<Object> values =
                toObjects(type, base.columns().get(columnIndex), IntStream.range(startRow, endRow)).stream()
                        .filter(Objects::nonNull)
                        .toList();
        assertThat(statistics.nullCount()).isEqualTo(endRow - startRow - values.size());
        if (values.isEmpty() || values.contains(Double.NaN)) {
            assertThat(statistics.min()).isNull();
            return;
        }
        Object min = Values.fromScalar(type, statistics.min());
        Object max = Values.fromScalar(type, statistics.max());
        assertThat(Values.toScalar(type, min)).as("min is valid UTF-8").isEqualTo(statistics.min());
        assertThat(Values.toScalar(type, max)).as("max is valid UTF-8").isEqualTo(statistics.max());
        assertThat(values)
                .allMatch(value ->
                        RandomTable.compareValues(min, value) <= 0 && RandomTable.compareValues(value, max) <= 0);
    }

    @Test
    void keyIndexFindsEveryKey() {
        BaseFileReader reader = openReader();
        KeyCodec keyCodec = new KeyCodec(base.table().schema);
        BytesVector keys = reader.readKeys(0, reader.getRowCount());
        for (int row = 0; row < reader.getRowCount(); row++) {
            byte[] key = Values.getScalar(keys, row).getBytesValue().toByteArray();
            int rowIndex = row;
            List<ScalarValue> keyValues = base.table().schema.keyColumnIndexes().stream()
                    .map(columnIndex -> Values.getScalar(base.columns().get(columnIndex), rowIndex))
                    .toList();
            assertThat(keyCodec.decodeKey(key)).isEqualTo(keyValues);
            assertThat(keyCodec.encodePrefix(keyValues)).isEqualTo(key);
            assertThat(row == 0 || KeyCodec.compareKeys(keys, row - 1, key) < 0).isTrue();
            assertThat(reader.findPageOfKey(key)).isEqualTo(reader.findPageOfRow(row));
            int pageIndex = reader.findPageOfRow(row);
            KeyIndexDecoder index = new KeyIndexDecoder();
            index.openPage(RandomAccessSource.wrap(base.file().data()), reader.getKeyIndexPage(pageIndex));
            assertThat(reader.getPageStartRow(pageIndex) + index.findRow(key, 0, key.length))
                    .isEqualTo(row);
        }
    }

    @Test
    void batchAndDeltaEncodingsKeepEveryRow() {
        // Rows read from a base file have dictionary codes.
        RowBatch codedRows =
                BaseFiles.read(base.file().data(), base.table().schema).rows();
        int splitRow = new Random(seed).nextInt(codedRows.rowCount());
        List<RowBatch> batches = List.of(
                RowBatches.sliceRows(base.rows(), 0, splitRow),
                RowBatches.sliceRows(codedRows, splitRow, codedRows.rowCount() - splitRow));

        EncodedFile delta = DeltaFile.write("delta", base.table().schema, batches, 17);

        assertSameRows(RowBatches.concatenate(DeltaFile.read(delta.data()).blocks()), base.rows());
        assertSameRows(
                RowBatches.concatenate(batches.stream()
                        .map(BatchCodec::encode)
                        .map(BatchCodec::decode)
                        .toList()),
                base.rows());
        List<byte[]> encodedBatches = batches.stream().map(BatchCodec::encode).toList();
        assertSameRows(
                EncodedBatch.decodeAll(encodedBatches.stream()
                        .map(data -> new EncodedBatch(data, 0, data.length))
                        .toList()),
                base.rows());
        assertThat(BatchCodec.decode(encodedBatches.getFirst()).rowCount()).isEqualTo(splitRow);
        assertThat(DeltaFile.read(delta.data()).firstSequence()).isEqualTo(17);
        assertThat(delta.metadata().getMaxSequence()).isEqualTo(16 + codedRows.rowCount());
        assertThat(delta.metadata().getMinKey())
                .isEqualTo(base.file().metadata().getMinKey());
        assertThat(delta.metadata().getMaxKey())
                .isEqualTo(base.file().metadata().getMaxKey());
        assertThat(delta.metadata().getTombstoneCount())
                .isEqualTo(base.file().metadata().getTombstoneCount());
    }

    @Test
    void shardEncodingKeepsTheRowsOfEachShardInOrder() {
        KeyCodec keyCodec = new KeyCodec(base.table().schema);
        BytesVector keys = keyCodec.encodeKeys(base.rows());
        int shardCount = 1 + new Random(seed).nextInt(300);
        Map<Integer, List<Integer>> expectedRows = IntStream.range(
                        0, base.rows().rowCount())
                .boxed()
                .collect(Collectors.groupingBy(
                        row -> KeyCodec.getShardIndex(keys.data(), keys.getStart(row), keys.getEnd(row), shardCount)));
        RowBatch codedRows =
                BaseFiles.read(base.file().data(), base.table().schema).rows();

        for (RowBatch rows : List.of(base.rows(), codedRows)) {
            Map<Integer, byte[]> shards = BatchCodec.encodeByShard(rows, keyCodec, shardCount);

            assertThat(shards.keySet()).isEqualTo(expectedRows.keySet());
            shards.forEach((shardIndex, encoded) -> {
                int[] indexes = Ints.toArray(expectedRows.get(shardIndex));
                assertSameRows(BatchCodec.decode(encoded), RowBatches.selectRows(base.rows(), indexes, indexes.length));
            });
        }
    }

    private void assertSameRows(RowBatch actual, RowBatch expected) {
        List<ColumnType> types = base.table().schema.getColumnTypes();
        assertThat(RowBatches.toObjects(actual, types).equals(RowBatches.toObjects(expected, types)))
                .isTrue();
        assertThat(IntStream.range(0, actual.rowCount()))
                .allMatch(row -> actual.isTombstone(row) == expected.isTombstone(row));
    }
}
