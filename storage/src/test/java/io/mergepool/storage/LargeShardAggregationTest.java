package io.mergepool.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.format.parquet.BaseFiles;
import io.mergepool.format.vector.LongVector;
import io.mergepool.format.vector.Values;
import io.mergepool.protocol.Aggregate;
import io.mergepool.protocol.KeyRange;
import io.mergepool.protocol.ScanRequest;
import io.mergepool.storage.cache.InMemoryFileCache;
import io.mergepool.storage.memtable.ClusteringPolicy;
import io.mergepool.storage.memtable.MemoryChunk;
import io.mergepool.storage.scan.RowBlock;
import io.mergepool.storage.scan.Scans;
import io.mergepool.storage.visibility.HiddenRowLog;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Repeats aggregations from several threads on a shard whose file and clustered runs have several blocks, and whose
 * writes sometimes overflow the {@link HiddenRowLog}. {@link ShardTableModelTest} is too small for either.
 */
final class LargeShardAggregationTest {
    private static final int KEY_COUNT = 5 * RowBlock.TARGET_ROW_COUNT / 2;
    private static final int GROUP_COUNT = 3;
    private static final long DELETED = -1;

    /** The ids in [startId, endId). */
    private record IdRange(int startId, int endId) {}

    private static final List<IdRange> RANGES = List.of(
            new IdRange(0, KEY_COUNT),
            new IdRange(1000, KEY_COUNT),
            new IdRange(3000, KEY_COUNT - 9999),
            new IdRange(KEY_COUNT / 2, KEY_COUNT / 2 + 50_001),
            new IdRange(KEY_COUNT - 5000, KEY_COUNT));
    private static final TableSchema SCHEMA = new TableSchema(
            List.of(
                    new Column("id", ColumnType.BIGINT, false),
                    new Column("category", ColumnType.BIGINT, false),
                    new Column("amount", ColumnType.BIGINT, false)),
            List.of(0),
            OptionalInt.empty());

    /** By id. */
    private final long[] amounts = new long[KEY_COUNT];

    private RowBatch createRows(long[] ids, double tombstoneFraction, SplittableRandom random) {
        long[] newAmounts = random.longs(ids.length, 0, 1L << 40).toArray();
        boolean[] tombstones = new boolean[ids.length];
        for (int index = 0; index < ids.length; index++) {
            tombstones[index] = random.nextDouble() < tombstoneFraction;
            amounts[(int) ids[index]] = tombstones[index] ? DELETED : newAmounts[index];
        }
        long[] categories =
                Arrays.stream(newAmounts).map(amount -> amount % GROUP_COUNT).toArray();
        return new RowBatch(
                ids.length,
                List.of(new LongVector(ids, null), new LongVector(categories, null), new LongVector(newAmounts, null)),
                tombstones);
    }

    private static ByteString encodeKey(int id) {
        return ByteString.copyFrom(new KeyCodec(SCHEMA).encodePrefix(List.of(Values.createScalar(id))));
    }

    private static ScanRequest createRequest(IdRange range) {
        return ScanRequest.newBuilder()
                .setIsAggregation(true)
                .addKeyRanges(
                        KeyRange.newBuilder().setStart(encodeKey(range.startId)).setEnd(encodeKey(range.endId)))
                .addColumnIndexes(1)
                .addAggregates(Aggregate.newBuilder().setFunction(Aggregate.Function.COUNT_ROWS))
                .addAggregates(Aggregate.newBuilder()
                        .setFunction(Aggregate.Function.SUM)
                        .setColumnIndex(2))
                .addAggregates(Aggregate.newBuilder()
                        .setFunction(Aggregate.Function.MAX)
                        .setColumnIndex(2))
                .build();
    }

    private List<List<Object>> computeExpectedGroups(IdRange range) {
        LongSummaryStatistics[] groups = new LongSummaryStatistics[GROUP_COUNT];
        Arrays.setAll(groups, _ -> new LongSummaryStatistics());
        for (int id = range.startId; id < range.endId; id++) {
            if (amounts[id] != DELETED) {
                groups[(int) (amounts[id] % GROUP_COUNT)].accept(amounts[id]);
            }
        }
        List<List<Object>> rows = new ArrayList<>();
        for (LongSummaryStatistics group : groups) {
            rows.add(List.of((long) rows.size(), group.getCount(), BigDecimal.valueOf(group.getSum()), group.getMax()));
        }
        return rows;
    }

    private static void verifyGroups(ShardSnapshot snapshot, ScanRequest request, List<List<Object>> expectedGroups) {
        try (BatchIterator result = Scans.scan(List.of(snapshot), request)) {
            assertThat(RowBatches.toObjects(
                            Objects.requireNonNull(result.readBatch()), Scans.getResultTypes(SCHEMA, request)))
                    .containsExactlyInAnyOrderElementsOf(expectedGroups);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void repeatedAggregationsMatchTheModel(int seed) throws Exception {
        SplittableRandom random = new SplittableRandom(seed);
        InMemoryFileCache cache = new InMemoryFileCache();
        long[] ids = LongStream.range(0, KEY_COUNT).toArray();
        ClusteringPolicy policy = new ClusteringPolicy(4 * MemoryChunk.ROW_CAPACITY, 1 << 30);
        Deque<Future<?>> scans = new ArrayDeque<>();
        Deque<Runnable> delayedScans = new ArrayDeque<>();
        try (ShardTable table = ShardTable.open(
                        SCHEMA,
                        List.of(cache.addFile(BaseFiles.write("base", SCHEMA, createRows(ids, 0, random), ids))),
                        cache);
                ExecutorService readers = Executors.newFixedThreadPool(3)) {
            long sequence = KEY_COUNT;
            for (int step = 0; step < 300; step++) {
                // The second kind of write overflows the log, and leaves the first block of the file unchanged.
                long[] writtenIds = step == 20
                        ? random.longs(KEY_COUNT, 0, KEY_COUNT).toArray()
                        : step % 50 == 10
                                ? random.longs(HiddenRowLog.CAPACITY + 1, KEY_COUNT / 2, KEY_COUNT)
                                        .toArray()
                                : random.longs(1 + random.nextInt(600), 0, KEY_COUNT)
                                        .toArray();
                table.publish(table.prepare(createRows(writtenIds, 0.1, random)), sequence);
                sequence += writtenIds.length;
                if (step % 7 == 0) {
                    table.clusterRows(policy, Long.MAX_VALUE, () -> {});
                }
                IdRange range = RANGES.get(random.nextInt(RANGES.size()));
                List<List<Object>> expectedGroups = computeExpectedGroups(range);
                ShardSnapshot snapshot = table.acquireSnapshot();
                delayedScans.add(() -> verifyGroups(snapshot, createRequest(range), expectedGroups));
                if (delayedScans.size() > 2) {
                    // Taking the newest one leaves snapshots that are older than the summaries.
                    scans.add(readers.submit(random.nextBoolean() ? delayedScans.remove() : delayedScans.removeLast()));
                }
                if (scans.size() > 3) {
                    scans.remove().get();
                }
            }
            delayedScans.forEach(Runnable::run);
            for (Future<?> scan : scans) {
                scan.get();
            }
            try (ShardSnapshot snapshot = table.acquireSnapshot()) {
                assertThat(snapshot.memoryRows.clusteredRuns)
                        .anyMatch(run -> run.rows().rowCount > RowBlock.TARGET_ROW_COUNT);
            }
        }
    }
}
