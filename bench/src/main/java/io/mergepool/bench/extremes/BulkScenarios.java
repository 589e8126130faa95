package io.mergepool.bench.extremes;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.mergepool.bench.extremes.ScenarioContext.Table;
import io.mergepool.bench.load.TaskGroup;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;

/** The {@link Scenario}s with writes above 64 MiB. Each waits for its last write, also after the deadline. */
final class BulkScenarios {
    private static final int WIDE_COLUMN_COUNT = 999;

    /** Above the number of rows of {@link #insertUnorderedWideRows}, and prime. */
    private static final int KEY_MODULUS = 1_000_003;

    private BulkScenarios() {}

    /** A page holds one row, so every key is in the metadata of the sorted files. */
    static void ingestLongKeys(ScenarioContext context) {
        int columnCount = context.drawSize(8, 64);
        int batchRowCount = 1024 / columnCount;
        int batchCount = 5;
        Table table = context.createTable(columnCount, 1, ScenarioContext.formatList(columnCount, "c%d", ", "));
        try (VectorSchemaRoot rows = context.createRows(table, 0, batchRowCount, 16_000, true)) {
            for (int number = 0; context.isRunning(); number++) {
                long firstKey = (long) number * batchCount * batchRowCount;
                ingestNewKeys(
                        context,
                        table,
                        rows,
                        batchCount,
                        index -> setKeys(rows, firstKey + (long) index * batchRowCount));
            }
        }
    }

    /** While the pool sorts an ingest, a feed writes lower versions of its keys. The table must be readable without a merge. */
    static void ingestBesideLateVersions(ScenarioContext context) throws InterruptedException {
        int batchRowCount = 10_000;
        int batchCount = context.drawSize(8, 60);
        Table table = context.createTable(
                2, "(k BIGINT, c0 VARCHAR PRIMARY KEY, c1 VARCHAR) WITH (shard_count = 1, version_column = k)");
        AtomicBoolean isLoading = new AtomicBoolean(true);
        try (VectorSchemaRoot rows = context.createRows(table, 0, batchRowCount, 8, true);
                TaskGroup tasks = new TaskGroup()) {
            tasks.startPlatformThread("scenario", () -> {
                for (long number = 0; isLoading.get(); number++) {
                    try (VectorSchemaRoot lateRows = context.createRows(table, 0, batchRowCount, 8, true)) {
                        setKeys(lateRows, number % batchCount * batchRowCount);
                        setVersions(lateRows, 5);
                        context.runRequest("ingest", () -> context.client.ingest(table.name(), lateRows));
                    }
                    Thread.sleep(Duration.ofMillis(20));
                }
            });
            ScenarioContext.fillWithRandomText((VarCharVector) rows.getVector("c1"), 1000);
            ingestBatches(context, table, rows, batchCount, index -> {
                setKeys(rows, (long) index * batchRowCount);
                setVersions(rows, 10);
            });
            context.pauseCompaction();
            isLoading.set(false);
            tasks.awaitAll();
        }
        context.tableChecker.checkTables();
    }

    /** The executor sorts the rows in many runs, each with a cursor for every column. */
    static void insertUnorderedWideRows(ScenarioContext context) {
        insertWideRows(context, context.drawSize(100_000, 1_000_000), "k * 7919 % " + KEY_MODULUS);
    }

    /** The sorted files have metadata for each page of every column. */
    static void insertOrderedWideRows(ScenarioContext context) {
        insertWideRows(context, context.drawSize(500_000, 7_000_000), "k");
    }

    private static void insertWideRows(ScenarioContext context, int rowCount, String keyExpression) {
        Table source = context.createTable(0, 4);
        Table table = context.createTable(
                0,
                "(k BIGINT PRIMARY KEY%s) WITH (shard_count = 1)"
                        .formatted(ScenarioContext.formatList(WIDE_COLUMN_COUNT, ", n%d BIGINT", "")));
        context.loadAcknowledgedKeys(source, rowCount);
        String sql =
                "INSERT INTO %s (k, n0) SELECT %s, k FROM %s".formatted(table.name(), keyExpression, source.name());
        context.tableChecker.recordWrite(
                table.name(), rowCount, () -> context.runRequest("bulk statement", () -> context.client.execute(sql)));
    }

    /** Rows of 45 MB compress so well that the files of four tables are small. Their merges start together. */
    static void mergeLargeRows(ScenarioContext context) throws InterruptedException {
        int runCount = 5;
        int columnCount = context.drawSize(17, 45);
        List<Table> tables = Stream.generate(() -> context.createTable(columnCount, 1))
                .limit(4)
                .toList();
        TaskGroup.runAll(
                tables.stream()
                        .<TaskGroup.Task>map(table -> () -> {
                            try (VectorSchemaRoot row = context.createRows(table, 0, 1, 1_000_000, true)) {
                                for (int runIndex = 0; runIndex < runCount; runIndex++) {
                                    long firstKey = runIndex;
                                    ingestNewKeys(
                                            context,
                                            table,
                                            row,
                                            4,
                                            index -> setKeys(row, firstKey + (long) index * runCount));
                                }
                            }
                        })
                        .toList(),
                2);
        context.pauseCompaction();
        tables.forEach(table -> context.requestCompaction(table, true));
        context.setCompactionPaused(false);
        context.resetDeadline();
        context.runThreads(1, () -> {
            for (Table table : tables) {
                context.compactTable(table);
            }
        });
    }

    private static void ingestNewKeys(
            ScenarioContext context, Table table, VectorSchemaRoot rows, int batchCount, IntConsumer prepareBatch) {
        context.tableChecker.recordWrite(
                table.name(),
                (long) batchCount * rows.getRowCount(),
                () -> ingestBatches(context, table, rows, batchCount, prepareBatch));
    }

    /** Sends {@code rows} {@code batchCount} times in one ingest, each time after {@code prepareBatch} has changed them. */
    @CanIgnoreReturnValue
    private static boolean ingestBatches(
            ScenarioContext context, Table table, VectorSchemaRoot rows, int batchCount, IntConsumer prepareBatch) {
        Iterable<VectorSchemaRoot> batches =
                Iterables.transform(IntStream.range(0, batchCount).boxed().toList(), index -> {
                    prepareBatch.accept(index);
                    return rows;
                });
        return context.runRequest(
                "bulk ingest",
                () -> context.client.ingestBatches(
                        table.name(),
                        rows.getSchema(),
                        batches,
                        UUID.randomUUID().toString(),
                        1));
    }

    /** Sets the column k, and the first eight bytes of c0, to the keys from {@code firstKey} on. */
    private static void setKeys(VectorSchemaRoot rows, long firstKey) {
        BigIntVector keys = (BigIntVector) rows.getVector("k");
        VarCharVector texts = (VarCharVector) rows.getVector("c0");
        for (int rowIndex = 0; rowIndex < rows.getRowCount(); rowIndex++) {
            keys.set(rowIndex, firstKey + rowIndex);
            texts.getDataBuffer()
                    .setBytes(
                            texts.getStartOffset(rowIndex),
                            HexFormat.of()
                                    .toHexDigits((int) (firstKey + rowIndex))
                                    .getBytes(UTF_8));
        }
    }

    private static void setVersions(VectorSchemaRoot rows, long version) {
        BigIntVector versions = (BigIntVector) rows.getVector("k");
        for (int rowIndex = 0; rowIndex < rows.getRowCount(); rowIndex++) {
            versions.set(rowIndex, version);
        }
    }
}
