package io.mergepool.merge;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.DeltaFile;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.format.encoding.Bytes;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.format.parquet.BaseFiles;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.Values;
import io.mergepool.merge.RandomTable.Row;
import io.mergepool.protocol.Checkpoint;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.MergeSpecification;
import io.mergepool.testsupport.SlowTest;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares merges of random tables, with random interruptions, with a sort of Java objects. */
@SlowTest
class MergerPropertyTest {
    private static final Comparator<ByteString> KEY_ORDER = ByteString.unsignedLexicographicalComparator();

    @TempDir
    Path spillDirectory;

    private final InMemoryEnvironment environment = new InMemoryEnvironment();
    private final List<Row> inputRows = new ArrayList<>();
    private RandomTable table;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("mergepool.seedCount", 60));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void keepsNewestRowOfEachKey(long seed) {
        table = new RandomTable(seed);
        assertMerge(generateSpecification(
                seed % 20 == 0 ? 50_000 : table.selectValue(5, 300, 9_000), table.random::nextBoolean));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void keepsNewestRowOfEachKeyInSmallJobOfDeltas(long seed) {
        table = new RandomTable(seed);
        assertMerge(generateSpecification(table.selectValue(5, 300), () -> true));
    }

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void keepsSeparatelyCompressedValues(long seed) {
        table = new RandomTable(seed, true);
        assertMerge(generateSpecification(2_000, table.random::nextBoolean));
    }

    /** The budgets range from two inputs at a time to about all of them. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void keepsNewestRowOfEachKeyInSeveralPasses(long seed) {
        table = new RandomTable(seed, seed % 10 == 0);
        environment.budget = new MergeBudget(table.selectValue(0, 0, 100_000, 1_000_000), Long.MAX_VALUE);
        assertMerge(generateSpecification(table.selectValue(5, 300, 2_000), () -> table.random.nextInt(4) == 0));
    }

    private void assertMerge(MergeSpecification specification) {
        double stopProbability = table.selectValue(0.0, 0.1, 0.4);
        environment.shouldContinue = _ -> table.random.nextDouble() >= stopProbability;

        Checkpoint checkpoint = Checkpoint.getDefaultInstance();
        for (int attempt = 0; !checkpoint.getIsComplete(); attempt++) {
            environment.shouldContinue = attempt < 8 ? environment.shouldContinue : _ -> true;
            checkpoint = new Merger(specification, checkpoint, attempt + "-", spillDirectory, environment).run();
        }

        List<Row> newestRows = table.selectNewestRows(inputRows);
        List<Row> expectedRows = newestRows.stream()
                .filter(row -> !row.isTombstone() || row.sequence() >= specification.getDropTombstonesBelowSequence())
                .toList();
        List<Row> actualRows = new ArrayList<>();
        checkpoint.getOutputsList().forEach(output -> actualRows.addAll(readOutput(output, specification)));
        actualRows.sort(table.getKeyOrder());
        assertThat(actualRows.size()).isEqualTo(expectedRows.size());
        IntStream.range(0, actualRows.size())
                .forEach(index -> assertThat(actualRows.get(index)).isEqualTo(expectedRows.get(index)));
        assertThat(checkpoint.getSupersededRowCount()).isEqualTo(inputRows.size() - newestRows.size());
        assertThat(checkpoint.getDroppedTombstoneCount()).isEqualTo(newestRows.size() - expectedRows.size());
        assertCountersCoverRowsBelowNextKey();
    }

    private MergeSpecification generateSpecification(int maxFileRowCount, BooleanSupplier isDelta) {
        List<FileMetadata> inputs = new ArrayList<>();
        for (int remaining = 1 + table.random.nextInt(7); remaining > 0; remaining--) {
            List<Row> rows = table.generateRows(1 + table.random.nextInt(maxFileRowCount));
            if (isDelta.getAsBoolean()) {
                inputs.add(writeDelta("input-" + inputs.size(), rows));
                continue;
            }
            List<Row> run = table.selectNewestRows(rows);
            for (List<Row> part : Lists.partition(run, Math.ceilDiv(run.size(), table.selectValue(1, 1, 5)))) {
                long[] sequences = part.stream().mapToLong(Row::sequence).toArray();
                inputs.add(environment.addFile(
                        BaseFiles.write("input-" + inputs.size(), table.schema, table.toBatch(part), sequences)));
            }
            inputRows.addAll(run);
        }
        Collections.shuffle(inputs, table.random);
        return MergeSpecification.newBuilder()
                .setSchema(table.schema.toMessage())
                .addAllInputs(inputs)
                .setDropTombstonesBelowSequence(table.selectValue(0L, inputRows.size() / 2L, Long.MAX_VALUE))
                .setSplitByPartition(table.random.nextBoolean())
                .setMinPartitionFileBytes(inputRows.size() % 2 * 1000L)
                .setMaySpanRanges(inputRows.size() % 3 == 0)
                .setTargetFileBytes(table.selectValue(0, 20_000, 1_000_000))
                .addAllSplitKeys(table.random
                        .ints(table.selectValue(0, 0, 4), 0, inputRows.size())
                        .mapToObj(index ->
                                encodeKeys(List.of(inputRows.get(index))).getFirst())
                        .sorted(KEY_ORDER)
                        .toList())
                .build();
    }

    private FileMetadata writeDelta(String name, List<Row> rows) {
        inputRows.addAll(rows);
        List<RowBatch> batches = Lists.partition(rows, table.selectValue(7, 100, 20_000)).stream()
                .map(table::toBatch)
                .toList();
        long firstSequence = rows.getFirst().sequence();
        return environment.addFile(
                table.random.nextBoolean()
                        ? DeltaFile.write(name, table.schema, batches, firstSequence)
                        : DeltaFile.writeEncoded(
                                name, batches.stream().map(BatchCodec::encode).toList(), firstSequence));
    }

    private List<ByteString> encodeKeys(List<Row> rows) {
        BytesVector keys = new KeyCodec(table.schema).encodeKeys(table.toBatch(rows));
        return IntStream.range(0, rows.size())
                .mapToObj(index -> Values.getScalar(keys, index).getBytesValue())
                .toList();
    }

    /** Reads a file and checks it against its metadata and the split rules. */
    private List<Row> readOutput(FileMetadata output, MergeSpecification specification) {
        byte[] data = environment.files.get(output.getName());
        BaseFiles.Content content = BaseFiles.read(data, table.schema);
        List<List<Object>> values = RowBatches.toObjects(content.rows(), table.schema.getColumnTypes());
        List<Row> rows = IntStream.range(0, values.size())
                .mapToObj(index ->
                        new Row(values.get(index), content.rows().isTombstone(index), content.sequences()[index]))
                .toList();
        assertThat(rows).isSortedAccordingTo(table.getKeyOrder());
        List<ByteString> bounds = encodeKeys(List.of(rows.getFirst(), rows.getLast()));
        assertThat(output)
                .isEqualTo(output.toBuilder()
                        .setSizeBytes(data.length)
                        .setChecksum(Bytes.computeCrc32c(data, 0, data.length))
                        .setRowCount(rows.size())
                        .setTombstoneCount(
                                rows.stream().filter(Row::isTombstone).count())
                        .setMinSequence(LongStream.of(content.sequences()).min().orElseThrow())
                        .setMaxSequence(LongStream.of(content.sequences()).max().orElseThrow())
                        .setMinKey(bounds.getFirst())
                        .setMaxKey(bounds.getLast())
                        .setIsSinglePartition(specification.getSplitByPartition())
                        .build());
        boolean spansRanges = specification.getSplitKeysList().stream()
                .anyMatch(key -> KEY_ORDER.compare(output.getMinKey(), key) < 0
                        && KEY_ORDER.compare(key, output.getMaxKey()) <= 0);
        assertThat(output.getSpansRanges()).isEqualTo(spansRanges);
        assertThat(!spansRanges || specification.getMaySpanRanges()).isTrue();
        int firstKeyColumn = table.schema.keyColumnIndexes().getFirst();
        if (specification.getSplitByPartition()
                && specification.getMinPartitionFileBytes() == 0
                && table.schema.partitionColumnIndex().orElse(-1) == firstKeyColumn) {
            assertThat(values.stream().map(row -> row.get(firstKeyColumn)).distinct())
                    .hasSize(1);
        }
        return rows;
    }

    private void assertCountersCoverRowsBelowNextKey() {
        List<ByteString> keys = encodeKeys(inputRows).stream().sorted(KEY_ORDER).toList();
        int coveredCount = 0;
        for (Checkpoint checkpoint : environment.checkpoints) {
            while (coveredCount < keys.size()
                    && (checkpoint.getIsComplete()
                            || KEY_ORDER.compare(keys.get(coveredCount), checkpoint.getNextKey()) < 0)) {
                coveredCount++;
            }
            long outputRowCount = checkpoint.getOutputsList().stream()
                    .mapToLong(FileMetadata::getRowCount)
                    .sum();
            assertThat(checkpoint.getInputRowCount())
                    .isEqualTo(coveredCount)
                    .isEqualTo(outputRowCount
                            + checkpoint.getSupersededRowCount()
                            + checkpoint.getDroppedTombstoneCount());
        }
    }
}
