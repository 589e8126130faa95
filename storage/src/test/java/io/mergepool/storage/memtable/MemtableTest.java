package io.mergepool.storage.memtable;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.ScanRequest;
import io.mergepool.storage.ModelShard;
import io.mergepool.storage.PreparedBatch;
import io.mergepool.storage.RandomTable;
import io.mergepool.storage.ReferenceScan;
import io.mergepool.storage.ShardSnapshot;
import io.mergepool.storage.ShardTable;
import io.mergepool.storage.cache.InMemoryFileCache;
import io.mergepool.storage.scan.KeyBounds;
import io.mergepool.storage.scan.MemoryKeyCursor;
import io.mergepool.storage.scan.Scans;
import io.mergepool.storage.visibility.ChangeLogPosition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Checks the indexes of the in-memory rows at sizes and key shapes that {@link ShardTableModelTest} does not reach. */
final class MemtableTest {
    private static final TableSchema SCHEMA = new TableSchema(
            List.of(
                    new Column("name", ColumnType.VARCHAR, false),
                    new Column("id", ColumnType.BIGINT, false),
                    new Column("text", ColumnType.VARCHAR, true)),
            List.of(0, 1),
            OptionalInt.empty());

    private final SplittableRandom random = new SplittableRandom(1);
    private final ShardTable table = ShardTable.open(SCHEMA, List.of(), new InMemoryFileCache());
    /** By normalized key, the sequence of its visible row. */
    private final TreeMap<byte[], Long> expectedSequences = new TreeMap<>(Arrays::compareUnsigned);

    enum KeyShape {
        /** More varying bits than a sort entry holds, and many rows that tie in them. */
        TIED_PREFIXES,
        /** Each name extends another, with characters that the normalized key escapes or pads with. */
        NESTED_NAMES,
        /** Long equal parts before and between the varying ones, and a few keys that end within them. */
        LONG_PREFIXES,
        EXTREME_INTEGERS
    }

    private List<Object> createRow(KeyShape shape, int id) {
        SplittableRandom keyRandom = new SplittableRandom(id);
        String name = switch (shape) {
            case TIED_PREFIXES ->
                Long.toString(new SplittableRandom(id % 97).nextLong(), 36)
                        + Long.toString(new SplittableRandom(id % 1009).nextLong(), 36);
            case NESTED_NAMES -> "\0".repeat(id % 40) + "a".repeat(id / 40 % 30);
            case LONG_PREFIXES ->
                "/".repeat(id % 5003 == 0 ? 21 : 101) + (id % 3) + "-".repeat(id % 4999 == 0 ? 9 : 70) + (id % 1009);
            case EXTREME_INTEGERS -> "";
        };
        long number = id % 2 == 0 ? keyRandom.nextLong() : Long.MAX_VALUE - 1000 + id;
        return List.of(name, number, "text-" + id);
    }

    private void publishRows(KeyShape shape, int keyCount, int rowCount, long firstSequence) {
        RowBatchBuilder builder = new RowBatchBuilder(SCHEMA.getColumnTypes());
        for (int index = 0; index < rowCount; index++) {
            builder.appendValues(createRow(shape, random.nextInt(keyCount)), random.nextInt(10) == 0);
        }
        RowBatch rows = builder.build();
        PreparedBatch batch = table.prepare(rows);
        table.publish(batch, firstSequence);
        for (int index = 0; index < rowCount; index++) {
            byte[] key = Arrays.copyOfRange(batch.keys.data(), batch.keys.getStart(index), batch.keys.getEnd(index));
            if (rows.isTombstone(index)) {
                expectedSequences.remove(key);
            } else {
                expectedSequences.put(key, firstSequence + index);
            }
        }
    }

    private static void verifySnapshot(ShardSnapshot snapshot, SortedMap<byte[], Long> expectedSequences) {
        List<Long> sequences = new ArrayList<>();
        for (MemoryKeyCursor cursor = new MemoryKeyCursor(snapshot, KeyBounds.ALL); cursor.advanceRow(); ) {
            sequences.add(cursor.getSequence());
        }
        assertThat(sequences).isEqualTo(List.copyOf(expectedSequences.values()));
        assertThat(expectedSequences.keySet().stream()
                        .map(key -> Objects.requireNonNull(snapshot.findVisibleRow(key))
                                .getLocation())
                        .toList())
                .isEqualTo(sequences);
    }

    @ParameterizedTest
    @EnumSource
    void oldAndNewSnapshotsFindEveryKeyInOrder(KeyShape shape) {
        // The sequences cross the value at which the bits that the hash index stores wrap around.
        long sequence = (1L << 38) - 5000;
        for (int round = 0; round < 6; round++) {
            TreeMap<byte[], Long> oldSequences = new TreeMap<>(expectedSequences);
            try (ShardSnapshot oldSnapshot = table.acquireSnapshot()) {
                for (int batchIndex = 0; batchIndex < 20; batchIndex++) {
                    int rowCount = 1 + random.nextInt(200);
                    publishRows(shape, 4000, rowCount, sequence);
                    sequence += rowCount + (random.nextInt(8) == 0 ? random.nextInt(300_000) : 0);
                }
                verifySnapshot(oldSnapshot, oldSequences);
            }
        }
        try (ShardSnapshot snapshot = table.acquireSnapshot()) {
            verifySnapshot(snapshot, expectedSequences);
        }
    }

    @Test
    void runsAreFewAndBoundedInLength() {
        int largeRowCount = MemoryRun.MAX_SEQUENCE_COUNT + 1000;
        publishRows(KeyShape.EXTREME_INTEGERS, 1_000_000, largeRowCount, 1);
        for (int batchIndex = 0; batchIndex < 300; batchIndex++) {
            publishRows(KeyShape.EXTREME_INTEGERS, 1_000_000, 100, 1 + largeRowCount + 100L * batchIndex);
        }

        try (ShardSnapshot snapshot = table.acquireSnapshot()) {
            verifySnapshot(snapshot, expectedSequences);
            assertThat(snapshot.memoryRows.runs)
                    .hasSizeBetween(2, 8)
                    .allMatch(run -> run.endSequence - run.startSequence <= MemoryRun.MAX_SEQUENCE_COUNT);
        }
    }

    @Test
    void snapshotFindsItsRowsAfterAnInstallHasClearedTheHashIndex() {
        try (ModelShard shard = new ModelShard(RandomTable.STRING_KEY, random)) {
            shard.writeDeltaFile(IntStream.range(0, 700), false);
            shard.writeDeltaFile(IntStream.range(700, 800), false);
            try (ShardSnapshot snapshot = shard.table.acquireSnapshot()) {
                shard.installMerge(shard.mergeFiles(shard.liveFiles, _ -> true));

                assertThat(shard.expectedRows.keySet())
                        .hasSize(800)
                        .allMatch(key -> snapshot.findVisibleRow(key.toByteArray()) != null);
            }
        }
    }

    private static void verifyRows(ModelShard shard) {
        ScanRequest request = ScanRequest.newBuilder().addColumnIndexes(0).build();
        ReferenceScan.verifyResult(
                Scans.scan(List.of(shard.table.acquireSnapshot()), request),
                shard.definition.schema,
                request,
                shard.expectedRows);
    }

    @Test
    void scanIsExactAfterAnInstallHasReplacedTheLastChunk() {
        try (ModelShard shard = new ModelShard(RandomTable.INTEGER_KEY, random)) {
            // Sequences start at 1, so the second delta file begins a chunk.
            shard.writeDeltaFile(IntStream.range(1, 2 * MemoryChunk.ROW_CAPACITY), false);
            FileMetadata lastDelta = shard.writeDeltaFile(IntStream.range(10_000, 10_010), false);
            verifyRows(shard);
            shard.installMerge(shard.mergeFiles(List.of(lastDelta), _ -> true));
            shard.writeDeltaFile(IntStream.of(20_000), false);
            verifyRows(shard);
        }
    }

    @Test
    void scanIsExactAfterAnInstallHasRemovedTheFirstRowsOfAChunk() {
        try (ModelShard shard = new ModelShard(RandomTable.INTEGER_KEY, random)) {
            FileMetadata firstDelta = shard.writeDeltaFile(IntStream.range(10_000, 10_010), false);
            shard.writeDeltaFile(IntStream.range(0, 2 * MemoryChunk.ROW_CAPACITY), false);
            verifyRows(shard);
            shard.installMerge(shard.mergeFiles(List.of(firstDelta), _ -> true));
            verifyRows(shard);
        }
    }

    @Test
    void changeLogStaysLinkedOnlyForOpenReaders() {
        ChangeLogPosition position;
        try (ShardSnapshot snapshot = table.acquireSnapshot()) {
            position = snapshot.getChangeLogPosition();
            publishRows(KeyShape.EXTREME_INTEGERS, 10, 10, 1);
        }
        publishRows(KeyShape.EXTREME_INTEGERS, 10, 10, 11);

        assertThat(Objects.requireNonNull(position.next).end.next).isNull();
    }

    @Test
    void writeHidesAFileRowThatIsNewerThanAnInMemoryTombstone() {
        try (ModelShard shard = new ModelShard(RandomTable.INTEGER_KEY, random)) {
            shard.writeDeltaFile(IntStream.of(1), true);
            shard.installMerge(shard.mergeFiles(List.of(shard.writeDeltaFile(IntStream.of(1), false)), _ -> true));
            shard.reopenTable();
            shard.writeDeltaFile(IntStream.of(1), false);

            shard.table.verifyVisibility();
            assertThat(shard.table.getLiveRowCount()).isEqualTo(1);
        }
    }
}
