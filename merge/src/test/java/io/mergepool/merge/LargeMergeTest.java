package io.mergepool.merge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.EncodedFile;
import io.mergepool.format.RandomAccessSource;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.DeltaFile;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.format.encoding.BufferPool;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.format.parquet.BaseFileReader;
import io.mergepool.format.parquet.BaseFiles;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.format.vector.Values;
import io.mergepool.protocol.Checkpoint;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.MergeSpecification;
import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sizes that reach several row groups, full dictionaries, read-ahead and several runs of sorted deltas. */
@SlowTest
class LargeMergeTest {
    private static final int KEY_COUNT = 1_200_000;
    private static final TableSchema SCHEMA = new TableSchema(
            List.of(
                    new Column("group_id", ColumnType.INT, false),
                    new Column("id", ColumnType.BIGINT, false),
                    new Column("label", ColumnType.VARCHAR, true),
                    new Column("first_payload", ColumnType.BIGINT, true),
                    new Column("second_payload", ColumnType.BIGINT, true)),
            List.of(0, 1),
            OptionalInt.empty());

    @TempDir
    Path spillDirectory;

    private final InMemoryEnvironment environment = new InMemoryEnvironment();
    /** By id; 0 if there is no such row. */
    private final long[] newestSequences = new long[2 * KEY_COUNT];

    private final Random payloads = new Random(2);
    private long lastSequence;

    /** Labels repeat at first and then become distinct, so that a dictionary overflows. */
    private static String getLabel(long id, long sequence) {
        return "label-" + (id < KEY_COUNT ? sequence % 3_000 : sequence);
    }

    private RowBatch createRows(long[] ids) {
        RowBatchBuilder rows = new RowBatchBuilder(SCHEMA.getColumnTypes(), ids.length);
        for (long id : ids) {
            newestSequences[(int) id] = ++lastSequence;
            byte[] label = getLabel(id, lastSequence).getBytes(UTF_8);
            rows.getColumn(0).appendLong(id / 300_000);
            rows.getColumn(1).appendLong(id);
            rows.getColumn(2).appendBytes(label, 0, label.length);
            // Incompressible, because a row group of a few bytes a row has no Bloom filter.
            rows.getColumn(3).appendLong(payloads.nextLong());
            rows.getColumn(4).appendLong(payloads.nextLong());
            rows.finishRow(false);
        }
        return rows.build();
    }

    private FileMetadata writeEvenIds() {
        RowBatch rows =
                createRows(LongStream.range(0, KEY_COUNT).map(id -> 2 * id).toArray());
        return environment.addFile(BaseFiles.write(
                "base", SCHEMA, rows, LongStream.rangeClosed(1, KEY_COUNT).toArray()));
    }

    @Test
    void resumesInsideLaterRowGroupWithoutReadingEarlierOnes() {
        FileMetadata base = writeEvenIds();
        RowBatch updates =
                createRows(new Random(1).longs(600_000, 0, 2 * KEY_COUNT).toArray());
        FileMetadata delta = environment.addFile(DeltaFile.write("delta", SCHEMA, List.of(updates), KEY_COUNT + 1));
        MergeSpecification specification = MergeSpecification.newBuilder()
                .setSchema(SCHEMA.toMessage())
                .addAllInputs(List.of(base, delta))
                .build();

        environment.shouldContinue = fraction -> fraction < 0.88;
        Checkpoint stopped =
                new Merger(specification, Checkpoint.getDefaultInstance(), "a-", spillDirectory, environment).run();
        long firstReadBytes = environment.readBytes;
        environment.acquiredBuffers.clear();
        environment.shouldContinue = _ -> true;
        Checkpoint result = new Merger(specification, stopped, "b-", spillDirectory, environment).run();

        assertThat(stopped.getIsComplete()).isFalse();
        assertThat(environment.acquiredBuffers.size()).isZero();
        assertThat(firstReadBytes).isLessThan((long) (1.05 * (base.getSizeBytes() + delta.getSizeBytes())));
        assertThat(environment.readBytes - firstReadBytes - delta.getSizeBytes())
                .isLessThan(base.getSizeBytes() / 2);
        long[] actualSequences = new long[newestSequences.length];
        long previousId = -1;
        for (FileMetadata output : result.getOutputsList()) {
            BaseFiles.Content content = BaseFiles.read(environment.files.get(output.getName()), SCHEMA);
            long[] ids = ((LongVector) content.rows().columns().get(1)).values();
            for (int row = 0; row < output.getRowCount(); row++) {
                Object label = Values.getObject(
                        ColumnType.VARCHAR, content.rows().columns().get(2), row);
                assertThat(ids[row] > previousId
                                && getLabel(ids[row], content.sequences()[row]).equals(label))
                        .isTrue();
                previousId = ids[row];
                actualSequences[(int) previousId] = content.sequences()[row];
            }
        }
        assertThat(Arrays.mismatch(actualSequences, newestSequences)).isEqualTo(-1);
    }

    @Test
    void fileOfDenseKeysHasASmallIndexWithoutFilters() {
        int rowCount = 200_000;
        RowBatchBuilder rows = new RowBatchBuilder(SCHEMA.getColumnTypes());
        LongStream.range(0, rowCount).forEach(id -> rows.appendUpsert(0, id, null, null, null));
        byte[] file = BaseFiles.write(
                        "base",
                        SCHEMA,
                        rows.build(),
                        LongStream.rangeClosed(1, rowCount).toArray())
                .data();

        assertThat(file.length).isLessThan(rowCount / 2);
        assertThat(BaseFileReader.open(RandomAccessSource.wrap(file), SCHEMA)
                        .getKeyIndexPage(0)
                        .filterBlockCount())
                .isZero();
    }

    @Test
    void oneLongDictionaryEntryDoesNotShrinkPages() {
        RowBatchBuilder rows = new RowBatchBuilder(SCHEMA.getColumnTypes());
        LongStream.range(0, 20_000)
                .forEach(id -> rows.appendUpsert(0, id, id == 5 ? "x".repeat(200_000) : "short", null, null));
        MergeSpecification specification = MergeSpecification.newBuilder()
                .setSchema(SCHEMA.toMessage())
                .addInputs(environment.addFile(DeltaFile.write("delta", SCHEMA, List.of(rows.build()), 1)))
                .build();

        FileMetadata output = new Merger(
                        specification, Checkpoint.getDefaultInstance(), "", spillDirectory, environment)
                .run()
                .getOutputs(0);

        RandomAccessSource source = RandomAccessSource.wrap(environment.files.get(output.getName()));
        assertThat(BaseFileReader.open(source, SCHEMA).getPageCount()).isEqualTo(5);
    }

    @ParameterizedTest
    @CsvSource({"64, 1", "65, 66"})
    void smallJobIsOneWindowUnlessItHasManyKeyRanges(int rangeCount, int expectedReportCount) {
        RowBatch rows = createRows(LongStream.range(0, rangeCount).toArray());
        BytesVector keys = new KeyCodec(SCHEMA).encodeKeys(rows);
        MergeSpecification.Builder specification = MergeSpecification.newBuilder()
                .setSchema(SCHEMA.toMessage())
                .addInputs(environment.addFile(DeltaFile.write("delta", SCHEMA, List.of(rows), 1)));
        IntStream.range(0, rangeCount)
                .forEach(index ->
                        specification.addSplitKeys(Values.getScalar(keys, index).getBytesValue()));
        List<Double> reportedFractions = new ArrayList<>();
        environment.shouldContinue = reportedFractions::add;

        Checkpoint result = new Merger(
                        specification.build(), Checkpoint.getDefaultInstance(), "", spillDirectory, environment)
                .run();

        assertThat(reportedFractions).hasSize(expectedReportCount);
        assertThat(environment.checkpoints).hasSize(rangeCount);
        assertThat(result.getOutputsList()).hasSize(rangeCount).allMatch(output -> output.getRowCount() == 1);
    }

    @Test
    void spillsRunsBeyondMemoryLimitAndLeavesNoFile() {
        Random random = new Random(3);
        byte[][] contents = new byte[3][700_000];
        Arrays.stream(contents).forEach(random::nextBytes);
        Path directory = spillDirectory.resolve("spill");

        try (TemporaryRuns runs = new TemporaryRuns(directory, 1_000_000, BufferPool.UNPOOLED)) {
            List<RandomAccessSource> sources = Arrays.stream(contents)
                    .map(content -> runs.storeRun(new EncodedFile(
                            content,
                            FileMetadata.newBuilder()
                                    .setSizeBytes(content.length)
                                    .build())))
                    .toList();
            for (int index = 0; index < contents.length; index++) {
                byte[] actual = new byte[600_000];
                sources.get(index).read(100_000, actual, 0, actual.length);
                assertThat(actual).isEqualTo(Arrays.copyOfRange(contents[index], 100_000, 700_000));
            }
        }

        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void reportsUnusableSpillDirectoryAsUnavailable() throws IOException {
        Path regularFile = Files.createFile(spillDirectory.resolve("file"));
        EncodedFile run = new EncodedFile(
                new byte[10], FileMetadata.newBuilder().setSizeBytes(10).build());

        try (TemporaryRuns runs = new TemporaryRuns(regularFile, 0, BufferPool.UNPOOLED)) {
            assertThatThrownBy(() -> runs.storeRun(run))
                    .matches(error -> MergepoolException.hasCode(error, ErrorCode.UNAVAILABLE));
        }
    }
}
