package io.mergepool.merge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.EncodedFile;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.DeltaFile;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.format.parquet.BaseFiles;
import io.mergepool.protocol.Checkpoint;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.MergeSpecification;
import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Merges inputs that do not fit in memory together, in a JVM of its own whose heap is less than a slot's. */
@SlowTest
final class MergeMemoryTest {
    private static final int MEGABYTE = 1_000_000;

    enum Workload {
        /** Overlapping files of 1,000 columns, whose cursors and page indexes add up. */
        WIDE_TABLE(1000, 300, 2),
        /** Files of 1,000 columns with disjoint keys, which fit in one window. */
        DISJOINT_FILES(1000, 300, 1),
        /** Rows of 30 MB that compress well. */
        LARGE_ROWS(31, 10, 2),
        /** Each row has a large value in another column, so that every cursor and every dictionary gets one. */
        ROTATING_VALUES(301, 2, 150),
        /** Deltas with the same keys, whose temporary runs all add a row to one window. */
        LARGE_DELTA_ROWS(25, 32, 2);

        final int columnCount;
        final int fileCount;
        final int fileRowCount;

        Workload(int columnCount, int fileCount, int fileRowCount) {
            this.columnCount = columnCount;
            this.fileCount = fileCount;
            this.fileRowCount = fileRowCount;
        }
    }

    @TempDir
    Path directory;

    @ParameterizedTest
    @EnumSource
    void mergesWithinSmallHeap(Workload workload) throws IOException, InterruptedException {
        Files.write(directory.resolve("specification"), writeInputs(workload).toByteArray());

        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx" + (workload == Workload.LARGE_DELTA_ROWS ? 448 : 192) + "m",
                        "-XX:+UseSerialGC",
                        "-XX:+ExitOnOutOfMemoryError",
                        "-cp",
                        System.getProperty("java.class.path"),
                        FileEnvironment.class.getName(),
                        directory.toString())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);

        assertThat(process.waitFor()).as(output).isZero();
        Checkpoint result = Checkpoint.parseFrom(Files.readAllBytes(directory.resolve("result")));
        assertThat(result.getIsComplete()).isTrue();
        assertThat(result.getOutputsList().stream()
                        .mapToLong(FileMetadata::getRowCount)
                        .sum())
                .isEqualTo((workload == Workload.LARGE_DELTA_ROWS ? 1 : workload.fileCount) * workload.fileRowCount);
    }

    private MergeSpecification writeInputs(Workload workload) throws IOException {
        List<Column> columns = new ArrayList<>(List.of(new Column("id", ColumnType.BIGINT, false)));
        while (columns.size() < workload.columnCount) {
            columns.add(new Column("c" + columns.size(), ColumnType.VARCHAR, true));
        }
        TableSchema schema = new TableSchema(columns, List.of(0), OptionalInt.empty());
        MergeSpecification.Builder specification =
                MergeSpecification.newBuilder().setSchema(schema.toMessage());
        for (int fileIndex = 0; fileIndex < workload.fileCount; fileIndex++) {
            RowBatch rows = createRows(workload, schema, fileIndex);
            long firstSequence = 1 + (long) fileIndex * rows.rowCount();
            String name = "input-" + fileIndex;
            EncodedFile file = workload == Workload.LARGE_DELTA_ROWS
                    ? DeltaFile.write(name, schema, List.of(rows), firstSequence)
                    : BaseFiles.write(
                            name,
                            schema,
                            rows,
                            LongStream.range(firstSequence, firstSequence + rows.rowCount())
                                    .toArray());
            Files.write(directory.resolve(name), file.data());
            // As in the manifest of an earlier release.
            specification.addInputs(file.metadata().toBuilder()
                    .clearLogicalBytes()
                    .clearPageCount()
                    .clearColumnCount());
        }
        return specification.build();
    }

    private static RowBatch createRows(Workload workload, TableSchema schema, int fileIndex) {
        RowBatchBuilder rows = new RowBatchBuilder(schema.getColumnTypes());
        for (int rowIndex = 0; rowIndex < workload.fileRowCount; rowIndex++) {
            long id =
                    workload == Workload.LARGE_DELTA_ROWS ? rowIndex : (long) rowIndex * workload.fileCount + fileIndex;
            String largeValue = id + "x".repeat(workload.columnCount == 1000 ? 0 : MEGABYTE);
            IntFunction<Object> createValue = columnIndex -> switch (workload) {
                case WIDE_TABLE, DISJOINT_FILES -> Long.toString(id);
                case LARGE_ROWS, LARGE_DELTA_ROWS -> largeValue;
                case ROTATING_VALUES -> columnIndex == id + 1 ? largeValue : null;
            };
            Object[] values = new Object[workload.columnCount];
            values[0] = id;
            for (int columnIndex = 1; columnIndex < values.length; columnIndex++) {
                values[columnIndex] = createValue.apply(columnIndex);
            }
            rows.appendUpsert(values);
        }
        return rows.build();
    }

    /** Reads the inputs from a directory, and discards the outputs. */
    record FileEnvironment(Path directory) implements MergeEnvironment {
        static void main(String[] arguments) throws IOException {
            Path directory = Path.of(arguments[0]);
            Checkpoint result = new Merger(
                            MergeSpecification.parseFrom(Files.readAllBytes(directory.resolve("specification"))),
                            Checkpoint.getDefaultInstance(),
                            "output-",
                            directory,
                            new FileEnvironment(directory))
                    .run();
            Files.write(directory.resolve("result"), result.toByteArray());
        }

        @Override
        public CompletableFuture<byte[]> readRange(FileMetadata input, long offset, int length) {
            try (RandomAccessFile file =
                    new RandomAccessFile(directory.resolve(input.getName()).toFile(), "r")) {
                byte[] data = new byte[length];
                file.seek(offset);
                file.readFully(data);
                return CompletableFuture.completedFuture(data);
            } catch (IOException error) {
                throw new UncheckedIOException(error);
            }
        }

        @Override
        public MergeBudget getBudget() {
            return new MergeBudget(64 << 20, Long.MAX_VALUE);
        }

        @Override
        public void writeOutputs(List<EncodedFile> files, Checkpoint checkpoint) {}

        @Override
        public boolean reportProgress(long progressCounter, double progressFraction) {
            return true;
        }
    }
}
