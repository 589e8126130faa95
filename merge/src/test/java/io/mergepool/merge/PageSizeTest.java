package io.mergepool.merge;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.RandomAccessSource;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.DeltaFile;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.format.parquet.BaseFileReader;
import io.mergepool.format.parquet.BaseFiles;
import io.mergepool.protocol.Checkpoint;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.MergeSpecification;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PageSizeTest {
    private static final TableSchema SCHEMA = new TableSchema(
            List.of(new Column("id", ColumnType.BIGINT, false), new Column("text", ColumnType.VARCHAR, true)),
            List.of(0),
            OptionalInt.empty());

    private final InMemoryEnvironment environment = new InMemoryEnvironment();

    @TempDir
    Path spillDirectory;

    private List<FileMetadata> mergeFiles(List<FileMetadata> inputs, String outputPrefix) {
        MergeSpecification specification = MergeSpecification.newBuilder()
                .setSchema(SCHEMA.toMessage())
                .addAllInputs(inputs)
                .build();
        return new Merger(specification, Checkpoint.getDefaultInstance(), outputPrefix, spillDirectory, environment)
                .run()
                .getOutputsList();
    }

    /** The lesser count is merged in one window, and the greater through a temporary run. */
    @ParameterizedTest
    @ValueSource(ints = {24, 40})
    void dividesAdjacentLargeValuesAmongSmallRowsIntoBoundedPages(int largeValueCount) {
        List<List<Object>> expectedRows = new ArrayList<>();
        RowBatchBuilder rows = new RowBatchBuilder(SCHEMA.getColumnTypes());
        for (long key = 0; key < 30_000; key++) {
            boolean isLarge = key >= 100 && key < 100 + largeValueCount;
            String text = isLarge ? key + "x".repeat(1_000_000) : key % 3 == 0 ? null : "text" + key;
            expectedRows.add(Arrays.asList(key, text));
            rows.appendValues(expectedRows.getLast(), false);
        }
        FileMetadata delta = environment.addFile(DeltaFile.write("delta", SCHEMA, List.of(rows.build()), 1));

        List<FileMetadata> firstOutputs = mergeFiles(List.of(delta), "first-");
        for (List<FileMetadata> outputs : List.of(firstOutputs, mergeFiles(firstOutputs, "second-"))) {
            List<Integer> rowHashes = new ArrayList<>();
            for (FileMetadata output : outputs) {
                byte[] content = environment.files.get(output.getName());
                BaseFileReader reader = BaseFileReader.open(RandomAccessSource.wrap(content), SCHEMA);
                assertThat(IntStream.range(0, reader.getPageCount()).mapToLong(reader::getPageLogicalBytes))
                        .hasSizeLessThan(1000)
                        .allMatch(pageBytes -> pageBytes < 9 << 20);
                RowBatches.toObjects(BaseFiles.read(content, SCHEMA).rows(), SCHEMA.getColumnTypes())
                        .forEach(row -> rowHashes.add(row.hashCode()));
            }
            assertThat(rowHashes).isEqualTo(Lists.transform(expectedRows, List::hashCode));
        }
    }
}
