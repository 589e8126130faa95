package io.mergepool.merge;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.DeltaFile;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.format.parquet.BaseFiles;
import io.mergepool.protocol.Checkpoint;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.MergeSpecification;
import io.mergepool.protocol.SchemaMessage;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class OutputFilesTest {
    private static final int ROW_COUNT = 200_000;
    private static final int TARGET_FILE_BYTES = 1 << 20;
    private static final int DAY_COLUMN = 1;

    private final InMemoryEnvironment environment = new InMemoryEnvironment();
    private final SplittableRandom random = new SplittableRandom(1);

    @TempDir
    Path spillDirectory;

    private static TableSchema createSchema(boolean isDayFirst) {
        return new TableSchema(
                List.of(
                        new Column("meter", ColumnType.BIGINT, false),
                        new Column("day", ColumnType.BIGINT, false),
                        new Column("reading", ColumnType.VARCHAR, true)),
                isDayFirst ? List.of(DAY_COLUMN, 0) : List.of(0, DAY_COLUMN),
                OptionalInt.of(DAY_COLUMN));
    }

    private String createText(int byteCount) {
        byte[] bytes = new byte[byteCount];
        random.nextBytes(bytes);
        return HexFormat.of().formatHex(bytes);
    }

    private List<FileMetadata> mergeRows(
            TableSchema schema, int rowCount, int dayCount, long targetFileBytes, IntFunction<String> readings) {
        RowBatchBuilder rows = new RowBatchBuilder(schema.getColumnTypes());
        for (int index = 0; index < rowCount; index++) {
            rows.appendUpsert((long) index / dayCount, (long) index % dayCount, readings.apply(index));
        }
        MergeSpecification specification = MergeSpecification.newBuilder()
                .setSchema(schema.toMessage())
                .addInputs(environment.addFile(DeltaFile.write("delta", schema, List.of(rows.build()), 1)))
                .setSplitByPartition(true)
                .setTargetFileBytes(targetFileBytes)
                .setMinPartitionFileBytes(targetFileBytes / 16)
                .build();
        return new Merger(specification, Checkpoint.getDefaultInstance(), "output-", spillDirectory, environment)
                .run()
                .getOutputsList();
    }

    private long countDays(TableSchema schema, FileMetadata file) {
        RowBatch rows =
                BaseFiles.read(environment.files.get(file.getName()), schema).rows();
        return RowBatches.toObjects(rows, schema.getColumnTypes()).stream()
                .map(row -> row.get(DAY_COLUMN))
                .distinct()
                .count();
    }

    @ParameterizedTest
    @CsvSource({
        "false, 1095, 1",
        "true, 1095, 1",
        "false, 200000, 1",
        "true, 200000, 1",
        "false, 1095, 32",
        "true, 1095, 32"
    })
    void writesAFileCountThatFollowsBytes(boolean isDayFirst, int dayCount, long targetFileMib) {
        List<FileMetadata> files =
                mergeRows(createSchema(isDayFirst), ROW_COUNT, dayCount, targetFileMib << 20, _ -> createText(12));
        long totalBytes = files.stream().mapToLong(FileMetadata::getSizeBytes).sum();
        assertThat(files).hasSizeBetween(1, (int) Math.ceilDiv(totalBytes, (targetFileMib << 20) / 32));
    }

    @ParameterizedTest
    @CsvSource({"false, 5, 1", "true, 5, 1", "false, 80, 14"})
    void separatesLargePartitions(boolean isDayFirst, int dayCount, int maxDaysPerFile) {
        TableSchema schema = createSchema(isDayFirst);
        assertThat(mergeRows(schema, ROW_COUNT, dayCount, TARGET_FILE_BYTES, _ -> createText(12)))
                .isNotEmpty()
                .allSatisfy(file -> assertThat(countDays(schema, file)).isLessThanOrEqualTo(maxDaysPerFile));
    }

    @Test
    void writesNoOverlappingFilesOfLargeRows() {
        List<FileMetadata> files = mergeRows(createSchema(false), 64, 8, 8 << 20, _ -> createText(300_000));

        assertThat(files.stream().flatMap(file -> Stream.of(file.getMinKey(), file.getMaxKey())))
                .hasSizeGreaterThan(2)
                .isSortedAccordingTo(ByteString.unsignedLexicographicalComparator());
    }

    @Test
    void samplesRowsInProportionToTheirSize() {
        List<Integer> sample = Iterables.getOnlyElement(mergeRows(
                        createSchema(true),
                        20_000,
                        1,
                        256 << 20,
                        index -> index % 2 == 0 ? null : createText(index % 100 == 7 ? 20_000 : 4)))
                .getSizeSampleRowsList();
        assertThat(sample).hasSizeGreaterThanOrEqualTo(32);
        assertThat(sample.stream().filter(rowIndex -> rowIndex % 100 != 7)).hasSizeLessThan(sample.size() / 5);
    }

    @Test
    void storesNoSampleOfSimilarRows() {
        assertThat(mergeRows(createSchema(true), 20_000, 1, 256 << 20, index -> createText(20 + index % 10)))
                .singleElement()
                .matches(file -> file.getSizeSampleRowsCount() == 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {100, ROW_COUNT})
    void keepsOnlyKeyAndVersionOfTombstone(int rowCount) {
        List<Column> columns = List.of(
                new Column("id", ColumnType.BIGINT, false),
                new Column("version", ColumnType.BIGINT, false),
                new Column("card", ColumnType.VARCHAR, true),
                new Column("amount", ColumnType.BIGINT, true));
        SchemaMessage.Builder message =
                new TableSchema(columns, List.of(0), OptionalInt.empty()).toMessage().toBuilder();
        message.getVersioningBuilder().setColumnIndex(1).setTombstoneRetentionSeconds(1);
        TableSchema schema = TableSchema.fromMessage(message.build());
        RowBatchBuilder rows = new RowBatchBuilder(schema.getColumnTypes());
        List<List<Object>> expectedRows = new ArrayList<>();
        for (long id = 0; id < rowCount; id++) {
            boolean isTombstone = id % 3 == 0;
            List<Object> row = Arrays.asList(id, id + 1, id % 5 == 0 ? null : isTombstone ? "erased" : "kept", id);
            rows.appendValues(row, isTombstone);
            expectedRows.add(isTombstone ? Arrays.asList(id, id + 1, null, null) : row);
        }
        MergeSpecification specification = MergeSpecification.newBuilder()
                .setSchema(schema.toMessage())
                .addInputs(environment.addFile(DeltaFile.write("delta", schema, List.of(rows.build()), 1)))
                .setTargetFileBytes(TARGET_FILE_BYTES)
                .build();

        List<FileMetadata> files = new Merger(
                        specification, Checkpoint.getDefaultInstance(), "output-", spillDirectory, environment)
                .run()
                .getOutputsList();

        List<List<Object>> storedRows = new ArrayList<>();
        for (FileMetadata file : files) {
            byte[] content = environment.files.get(file.getName());
            assertThat(file.getAreTombstonesCleared()).isTrue();
            assertThat(new String(content, StandardCharsets.ISO_8859_1).contains("erased"))
                    .isFalse();
            storedRows.addAll(
                    RowBatches.toObjects(BaseFiles.read(content, schema).rows(), schema.getColumnTypes()));
        }
        assertThat(storedRows).isEqualTo(expectedRows);
    }
}
