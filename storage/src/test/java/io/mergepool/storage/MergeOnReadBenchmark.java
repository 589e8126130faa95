package io.mergepool.storage;

import com.google.common.base.Preconditions;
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
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.KeyRange;
import io.mergepool.protocol.ScanRequest;
import io.mergepool.storage.cache.InMemoryFileCache;
import io.mergepool.storage.scan.Scans;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Prints, as CSV, the p99 latency of one shard's queries against its backlog, with visibility bitmaps and with
 * merge-on-read, and checks that both give the same answers. It is not a test; journal/read-path.md has the results.
 * Merge-on-read gets its best case: every delta is already sorted, decoded and in memory.
 */
final class MergeOnReadBenchmark {
    private static final int BASE_ROW_COUNT = 1_000_000;
    private static final int MAX_BACKLOG_ROW_COUNT = BASE_ROW_COUNT / 20;
    private static final int DELTA_ROW_COUNT = 250;
    private static final int SAMPLE_COUNT = 2000;
    private static final TableSchema SCHEMA = new TableSchema(
            List.of(new Column("id", ColumnType.BIGINT, false), new Column("amount", ColumnType.BIGINT, false)),
            List.of(0),
            OptionalInt.empty());

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<long[][]> deltas = new ArrayList<>();
    private final ShardTable baseTable;
    private final ShardTable bitmapTable;

    private MergeOnReadBenchmark() {
        InMemoryFileCache cache = new InMemoryFileCache();
        long[] keys = LongStream.range(0, BASE_ROW_COUNT).toArray();
        List<FileMetadata> files = List.of(cache.addFile(BaseFiles.write("base", SCHEMA, createRows(keys), keys)));
        baseTable = ShardTable.open(SCHEMA, files, cache);
        bitmapTable = ShardTable.open(SCHEMA, files, cache);
    }

    public static void main(String[] arguments) {
        // The first pass only warms up the compiler.
        new MergeOnReadBenchmark().measureBacklogs();
        System.out.println("backlog_percent,query,bitmap_p99_us,merge_on_read_p99_us");
        new MergeOnReadBenchmark().measureBacklogs().forEach(System.out::println);
    }

    private RowBatch createRows(long[] keys) {
        return new RowBatch(
                keys.length,
                List.of(
                        new LongVector(keys, null),
                        new LongVector(random.longs(keys.length, 0, 250_000).toArray(), null)),
                null);
    }

    private List<String> measureBacklogs() {
        List<String> lines = new ArrayList<>();
        for (int percent = 0; percent <= 100; percent += 25) {
            while (deltas.size() * DELTA_ROW_COUNT < MAX_BACKLOG_ROW_COUNT / 100 * percent) {
                RowBatch rows = createRows(random.longs(0, BASE_ROW_COUNT)
                        .distinct()
                        .limit(DELTA_ROW_COUNT)
                        .sorted()
                        .toArray());
                bitmapTable.publish(bitmapTable.prepare(rows), BASE_ROW_COUNT + (long) deltas.size() * DELTA_ROW_COUNT);
                deltas.add(new long[][] {getValues(rows, 0), getValues(rows, 1)});
            }
            lines.add(percent + ",point_lookup," + measureQuery(1));
            lines.add(percent + ",range_scan," + measureQuery(200));
            lines.add(percent + ",aggregate," + measureQuery(400_000));
        }
        return lines;
    }

    private static long[] getValues(RowBatch rows, int columnIndex) {
        return ((LongVector) rows.columns().get(columnIndex)).values();
    }

    private String measureQuery(int keyCount) {
        long[][] nanos = new long[2][SAMPLE_COUNT];
        for (int sampleIndex = 0; sampleIndex < SAMPLE_COUNT; sampleIndex++) {
            long startKey = random.nextLong(BASE_ROW_COUNT - keyCount);
            long startNanos = System.nanoTime();
            long bitmapSum = sumWithBitmaps(bitmapTable, startKey, keyCount);
            long middleNanos = System.nanoTime();
            long mergedSum =
                    deltas.isEmpty() ? sumWithBitmaps(baseTable, startKey, keyCount) : sumWithMerge(startKey, keyCount);
            nanos[0][sampleIndex] = middleNanos - startNanos;
            nanos[1][sampleIndex] = System.nanoTime() - middleNanos;
            Preconditions.checkState(bitmapSum == mergedSum, "The sums differ from startKey=%s", startKey);
        }
        return Arrays.stream(nanos)
                .map(samples ->
                        "%.1f".formatted(Arrays.stream(samples).sorted().toArray()[SAMPLE_COUNT * 99 / 100] / 1e3))
                .collect(Collectors.joining(","));
    }

    private static ScanRequest.Builder createRequest(long startKey, int keyCount) {
        KeyCodec codec = new KeyCodec(SCHEMA);
        return ScanRequest.newBuilder()
                .addKeyRanges(KeyRange.newBuilder()
                        .setStart(ByteString.copyFrom(codec.encodePrefix(List.of(Values.createScalar(startKey)))))
                        .setEnd(ByteString.copyFrom(
                                codec.encodePrefix(List.of(Values.createScalar(startKey + keyCount))))));
    }

    private static long sumWithBitmaps(ShardTable table, long startKey, int keyCount) {
        ScanRequest request = createRequest(startKey, keyCount)
                .setIsAggregation(true)
                .addAggregates(Aggregate.newBuilder()
                        .setFunction(Aggregate.Function.SUM)
                        .setColumnIndex(1))
                .build();
        try (BatchIterator result = Scans.scan(List.of(table.acquireSnapshot()), request)) {
            return ((BigDecimal) RowBatches.toObjects(result.readBatch(), Scans.getResultTypes(SCHEMA, request))
                            .getFirst()
                            .getFirst())
                    .longValueExact();
        }
    }

    private long sumWithMerge(long startKey, int keyCount) {
        // A heap element holds a key, and below it the age of its delta, so that the newest version comes first.
        PriorityQueue<Long> heap = new PriorityQueue<>();
        int[] positions = new int[deltas.size()];
        IntConsumer pushRow = age -> {
            long[] keys = deltas.get(deltas.size() - 1 - age)[0];
            if (positions[age] < keys.length && keys[positions[age]] < startKey + keyCount) {
                heap.add(keys[positions[age]] << 16 | age);
            }
        };
        for (int age = 0; age < positions.length; age++) {
            int position = Arrays.binarySearch(deltas.get(deltas.size() - 1 - age)[0], startKey);
            positions[age] = position < 0 ? -position - 1 : position;
            pushRow.accept(age);
        }
        long sum = 0;
        long nextDeltaKey = heap.isEmpty() ? -1 : heap.peek() >> 16;
        try (BatchIterator base = Scans.scan(
                List.of(baseTable.acquireSnapshot()),
                createRequest(startKey, keyCount)
                        .addColumnIndexes(0)
                        .addColumnIndexes(1)
                        .build())) {
            for (RowBatch rows = base.readBatch(); rows != null; rows = base.readBatch()) {
                long[] keys = getValues(rows, 0);
                long[] amounts = getValues(rows, 1);
                for (int rowIndex = 0; rowIndex < rows.rowCount(); rowIndex++) {
                    long amount = amounts[rowIndex];
                    for (boolean isNewest = true; nextDeltaKey == keys[rowIndex]; isNewest = false) {
                        int age = (int) (heap.remove() & 0xFFFF);
                        amount = isNewest ? deltas.get(deltas.size() - 1 - age)[1][positions[age]] : amount;
                        positions[age]++;
                        pushRow.accept(age);
                        nextDeltaKey = heap.isEmpty() ? -1 : heap.peek() >> 16;
                    }
                    sum += amount;
                }
            }
        }
        return sum;
    }
}
