package io.mergepool.executor;

import io.mergepool.common.EventLoop;
import io.mergepool.common.VirtualEventLoop;
import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.EncodedFile;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.DeltaFile;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.protocol.AttemptGrant;
import io.mergepool.protocol.Checkpoint;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.MergeSpecification;
import io.mergepool.store.InMemoryObjectStore;
import io.mergepool.store.ObjectStore;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Generated merge inputs with the common column types, for warming up the JIT compiler and for benchmarks. */
public final class SampleMerges {
    public static final TableSchema SCHEMA = new TableSchema(
            List.of(
                    new Column("day", ColumnType.DATE, false),
                    new Column("id", ColumnType.BIGINT, false),
                    new Column("quantity", ColumnType.INT, true),
                    new Column("amount", ColumnType.createDecimal(12, 2), true),
                    new Column("rate", ColumnType.DOUBLE, true),
                    new Column("is_flagged", ColumnType.BOOLEAN, true),
                    new Column("category", ColumnType.VARCHAR, true),
                    new Column("description", ColumnType.VARCHAR, true)),
            List.of(0, 1),
            OptionalInt.empty());

    private static final int ROWS_PER_BATCH = 500;
    private static final int CATEGORY_COUNT = 20;
    private static final long TARGET_FILE_BYTES = 32 << 20;
    private static final int WARMUP_ROWS_PER_FILE = 3000;

    private SampleMerges() {}

    /**
     * Stores a delta file of upserts and 10% tombstones, with keys drawn uniformly from {@code keyCount}. The content
     * depends only on the arguments.
     */
    public static FileMetadata writeDeltaFile(ObjectStore store, long firstSequence, int rowCount, long keyCount) {
        SplittableRandom random = new SplittableRandom(firstSequence);
        List<RowBatch> batches = new ArrayList<>();
        for (int start = 0; start < rowCount; start += ROWS_PER_BATCH) {
            batches.add(createBatch(random, Math.min(ROWS_PER_BATCH, rowCount - start), keyCount));
        }
        EncodedFile file = DeltaFile.write("samples/delta-" + firstSequence, SCHEMA, batches, firstSequence);
        store.put(file.metadata().getName(), ByteBuffer.wrap(file.data())).join();
        return file.metadata();
    }

    /** Returns a merge of {@code inputs} that keeps tombstones. */
    public static MergeSpecification createSpecification(List<FileMetadata> inputs) {
        return MergeSpecification.newBuilder()
                .setSchema(SCHEMA.toMessage())
                .addAllInputs(inputs)
                .setTargetFileBytes(TARGET_FILE_BYTES)
                .build();
    }

    /** Merges {@code inputs} on the calling thread, through the code path of an attempt, and returns the outputs. */
    public static List<FileMetadata> mergeFiles(
            ObjectStore store, List<FileMetadata> inputs, String outputPrefix, Path spillDirectory) {
        return runMerge(store, createSpecification(inputs), outputPrefix, spillDirectory)
                .getOutputsList();
    }

    /** Like {@link #mergeFiles}, for any specification. */
    public static Checkpoint runMerge(
            ObjectStore store, MergeSpecification specification, String outputPrefix, Path spillDirectory) {
        AttemptGrant grant = AttemptGrant.newBuilder()
                .setSpecification(specification)
                .setOutputPrefix(outputPrefix)
                .build();
        // The lease never expires, because nothing advances this clock.
        EventLoop clock = new VirtualEventLoop();
        AttemptLease lease = new AttemptLease(clock, AttemptLease.ClockReading.readClocks(clock), Long.MAX_VALUE);
        StoreMerge merge = new StoreMerge(grant, lease, () -> store, spillDirectory);
        merge.run();
        return AttemptStore.awaitResult(merge.getResult());
    }

    /** Alternates merges of delta files and of base files in memory for {@code duration}. */
    static void warmUp(Path spillDirectory, Duration duration) {
        long endNanos = System.nanoTime() + duration.toNanos();
        ObjectStore store = new InMemoryObjectStore();
        List<FileMetadata> deltas = IntStream.range(0, duration.isPositive() ? 4 : 0)
                .mapToObj(index -> writeDeltaFile(
                        store,
                        1L + (long) index * WARMUP_ROWS_PER_FILE,
                        WARMUP_ROWS_PER_FILE,
                        4L * WARMUP_ROWS_PER_FILE))
                .toList();
        while (System.nanoTime() - endNanos < 0) {
            List<FileMetadata> runs = new ArrayList<>();
            runs.addAll(mergeFiles(store, deltas.subList(0, 2), "first/", spillDirectory));
            runs.addAll(mergeFiles(store, deltas.subList(2, 4), "second/", spillDirectory));
            mergeFiles(store, runs, "merged/", spillDirectory);
        }
    }

    private static RowBatch createBatch(SplittableRandom random, int rowCount, long keyCount) {
        RowBatchBuilder builder = new RowBatchBuilder(SCHEMA.getColumnTypes(), rowCount);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            long id = random.nextLong(keyCount);
            LocalDate day = LocalDate.ofEpochDay(id * 4 / keyCount);
            if (random.nextInt(10) == 0) {
                builder.appendTombstone(day, id, null, null, null, null, null, null);
            } else {
                builder.appendUpsert(
                        day,
                        id,
                        random.nextInt(8),
                        BigDecimal.valueOf(random.nextLong(250_000), 2),
                        random.nextInt(3) == 0 ? null : random.nextDouble(),
                        random.nextBoolean(),
                        "category-" + random.nextInt(CATEGORY_COUNT),
                        "Item " + Long.toHexString(random.nextLong()) + " in aisle " + random.nextInt(1000));
            }
        }
        return builder.build();
    }
}
