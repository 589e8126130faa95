package io.mergepool.storage;

import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.format.parquet.BaseFiles;
import io.mergepool.protocol.FileKind;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.storage.cache.InMemoryFileCache;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Prints the CPU time per row of prepare, publish and install on one thread, for 16 shards with skewed updates. It is
 * not a test; journal/write-path.md has the results. The arguments are {@code integer}, {@code composite} or
 * {@code string}; the rows per batch, which must divide 20,000; and the jobs per full merge, which is the most runs.
 */
final class WritePathBenchmark {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final int SHARD_COUNT = 16;
    private static final int PRELOADED_ROW_COUNT = 100_000;
    private static final int ROWS_PER_JOB = 20_000;
    private static final int WARMUP_ROUND_COUNT = 4;
    private static final int MEASURED_ROUND_COUNT = 8;

    private final String keyKind;
    private final int batchRowCount;
    private final int jobsPerFullMerge;
    private final TableSchema schema;
    private final InMemoryFileCache cache = new InMemoryFileCache();
    private final SplittableRandom random = new SplittableRandom(1);
    private final long[] stepNanos = new long[4];

    private WritePathBenchmark(String keyKind, int batchRowCount, int jobsPerFullMerge) {
        this.jobsPerFullMerge = jobsPerFullMerge;
        this.batchRowCount = batchRowCount;
        this.keyKind = keyKind;
        List<ColumnType> types = new ArrayList<>(
                switch (keyKind) {
                    case "integer" -> List.of(ColumnType.BIGINT);
                    case "composite" -> List.of(ColumnType.DATE, ColumnType.BIGINT);
                    default -> List.of(ColumnType.VARCHAR);
                });
        List<Integer> keyColumnIndexes =
                IntStream.range(0, types.size()).boxed().toList();
        types.addAll(Collections.nCopies(8, ColumnType.BIGINT));
        types.addAll(Collections.nCopies(3, ColumnType.VARCHAR));
        schema = new TableSchema(
                IntStream.range(0, types.size())
                        .mapToObj(index -> new Column("c" + index, types.get(index), false))
                        .toList(),
                keyColumnIndexes,
                OptionalInt.empty());
    }

    public static void main(String[] arguments) {
        new WritePathBenchmark(arguments[0], Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]))
                .runRounds();
    }

    private final class Shard {
        final ShardTable table = ShardTable.open(schema, List.of(), cache);
        final List<FileMetadata> baseFiles = new ArrayList<>();
        /** By key id, the newest sequence in the base files, and in the rows that no merge has read. */
        final Map<Integer, Long> mergedSequences = new HashMap<>();

        Map<Integer, Long> newSequences = new HashMap<>();
        long nextSequence = 1;
        long firstUnmergedSequence = 1;
        int keyCount;
        List<FileMetadata> inputs = List.of();
        List<FileMetadata> outputs = List.of();

        void writeRows(int[] ids) {
            RowBatch rows = createRows(ids);
            long startNanos = THREADS.getCurrentThreadCpuTime();
            PreparedBatch batch = table.prepare(rows);
            startNanos = recordStep(0, startNanos);
            table.publish(batch, nextSequence);
            recordStep(1, startNanos);
            for (int id : ids) {
                newSequences.put(id, nextSequence++);
            }
        }

        int chooseKey() {
            return random.nextInt(4) == 0
                    ? keyCount++
                    : Math.max(0, keyCount - 1 - (int) (random.nextExponential() * 0.1 * keyCount));
        }

        void startMerge(boolean isFull) {
            inputs = new ArrayList<>(isFull ? baseFiles : List.of());
            inputs.add(FileMetadata.newBuilder()
                    .setKind(FileKind.DELTA)
                    .setMinSequence(firstUnmergedSequence)
                    .setMaxSequence(nextSequence - 1)
                    .build());
            mergedSequences.putAll(newSequences);
            Map<Integer, Long> sequences = isFull ? mergedSequences : newSequences;
            int[] ids = sequences.keySet().stream()
                    .sorted(Comparator.comparingLong(WritePathBenchmark.this::getOrdinal))
                    .mapToInt(id -> id)
                    .toArray();
            outputs = List.of(cache.addFile(BaseFiles.write(
                    "base-" + random.nextLong(),
                    schema,
                    createRows(ids),
                    Arrays.stream(ids).mapToLong(sequences::get).toArray())));
            newSequences = new HashMap<>();
            firstUnmergedSequence = nextSequence;
        }

        void installMerge() {
            long startNanos = THREADS.getCurrentThreadCpuTime();
            PreparedInstall install = table.prepareInstall(inputs, outputs);
            startNanos = recordStep(2, startNanos);
            table.commitInstall(install);
            recordStep(3, startNanos);
            baseFiles.removeAll(inputs);
            baseFiles.addAll(outputs);
        }
    }

    private long recordStep(int stepIndex, long startNanos) {
        long endNanos = THREADS.getCurrentThreadCpuTime();
        stepNanos[stepIndex] += endNanos - startNanos;
        return endNanos;
    }

    private long getOrdinal(int id) {
        return keyKind.equals("composite") ? 12L * id : id * 2654435761L % (1L << 31);
    }

    private RowBatch createRows(int[] ids) {
        RowBatchBuilder builder = new RowBatchBuilder(schema.getColumnTypes(), ids.length);
        for (int id : ids) {
            long ordinal = getOrdinal(id);
            List<Object> row = new ArrayList<>(
                    switch (keyKind) {
                        case "integer" -> List.of(ordinal);
                        case "composite" ->
                            List.of(LocalDate.ofEpochDay(20_000 + ordinal / 400_000), 7_000_000_000L + ordinal);
                        default -> List.of("tenant/customer-" + (10_000_000_000L + ordinal));
                    });
            row.addAll(Collections.nCopies(8, ordinal));
            row.addAll(List.of(
                    "region-" + random.nextInt(32),
                    "status-" + random.nextInt(5),
                    "an address of about fifty bytes, number " + ordinal));
            builder.appendValues(row, false);
        }
        return builder.build();
    }

    private void runRounds() {
        List<Shard> shards = Stream.generate(Shard::new).limit(SHARD_COUNT).toList();
        for (Shard shard : shards) {
            shard.keyCount = PRELOADED_ROW_COUNT;
            shard.writeRows(IntStream.range(0, PRELOADED_ROW_COUNT).toArray());
            shard.startMerge(true);
        }
        for (int round = 1; round <= WARMUP_ROUND_COUNT + MEASURED_ROUND_COUNT; round++) {
            if (round == WARMUP_ROUND_COUNT + 1) {
                Arrays.fill(stepNanos, 0);
            }
            for (int batchIndex = 0; batchIndex < ROWS_PER_JOB / batchRowCount; batchIndex++) {
                shards.forEach(shard -> shard.writeRows(IntStream.generate(shard::chooseKey)
                        .limit(batchRowCount)
                        .toArray()));
            }
            for (Shard shard : shards) {
                shard.installMerge();
                shard.startMerge(round % jobsPerFullMerge == 0);
            }
        }
        double rowCount = (double) MEASURED_ROUND_COUNT * SHARD_COUNT * ROWS_PER_JOB;
        System.out.printf(
                "%s keys, ns per row: prepare %.0f, publish %.0f, prepareInstall %.0f, commitInstall %.0f, total %.0f%n",
                keyKind,
                stepNanos[0] / rowCount,
                stepNanos[1] / rowCount,
                stepNanos[2] / rowCount,
                stepNanos[3] / rowCount,
                Arrays.stream(stepNanos).sum() / rowCount);
    }
}
