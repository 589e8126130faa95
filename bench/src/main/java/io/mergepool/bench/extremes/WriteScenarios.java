package io.mergepool.bench.extremes;

import static io.mergepool.bench.extremes.ScenarioContext.MAX_BATCH_BYTES;

import io.mergepool.bench.extremes.ScenarioContext.Table;
import io.mergepool.bench.load.TaskGroup;
import io.mergepool.client.MergepoolClient;
import io.mergepool.cluster.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.VectorSchemaRoot;

/** The {@link Scenario}s that ingest rows. */
final class WriteScenarios {
    private WriteScenarios() {}

    static void writeWideTable(ScenarioContext context) throws InterruptedException {
        Table table = context.createTable(context.drawSize(100, 1023), context.drawSize(16, 1024));
        context.repeatStep(1, number -> {
            context.ingestRows(table, 5000 * number, 5000, 4, true);
            context.readResult("SELECT * FROM " + table.name() + " LIMIT 10000");
        });
    }

    /** Keeps every shard active while nothing is merged. */
    static void writeManyShards(ScenarioContext context) throws InterruptedException {
        int shardCount = context.drawSize(400, 4096);
        Table table = context.createTable(1, shardCount);
        context.pauseCompaction();
        for (long key = 0; context.isRunning(); key += shardCount) {
            context.ingestRows(table, key, shardCount, 8, true);
            Thread.sleep(Duration.ofSeconds(1));
        }
    }

    static void createManyTables(ScenarioContext context) {
        int columnCount = context.drawSize(1, 1023);
        for (int tableCount = context.drawSize(10, 100); tableCount > 0 && context.isRunning(); tableCount--) {
            context.ingestRows(context.createTable(columnCount, 4), 0, 100, 8, true);
        }
    }

    static void writeRepeatedStrings(ScenarioContext context) throws InterruptedException {
        int valueBytes = context.drawSize(1000, 100_000);
        int rowCount = MAX_BATCH_BYTES / (valueBytes + 12);
        List<Table> tables = Stream.generate(() -> context.createTable(1, context.drawShardCount(1)))
                .limit(4)
                .toList();
        context.repeatStep(
                4,
                number -> context.ingestRows(
                        tables.get((int) (number % 4)), number * rowCount, rowCount, valueBytes, false));
    }

    static void writeLargeValues(ScenarioContext context) throws InterruptedException {
        int valueBytes = (1 << 20) / context.drawSize(1, 16);
        int rowCount = (4 << 20) / valueBytes;
        Table table = context.createTable(1, context.drawShardCount(64));
        context.repeatStep(2, number -> {
            context.ingestRows(table, number % 100 * rowCount, rowCount, valueBytes, true);
            if (number % 50 == 49) {
                context.readResult("SELECT * FROM " + table.name());
            }
        });
    }

    static void writeLongKeys(ScenarioContext context) throws InterruptedException {
        int valueBytes = context.drawSize(200, 16 << 10);
        int rowCount = (4 << 20) / valueBytes;
        Table table = context.createTable(2, context.drawShardCount(4), "c0, c1");
        context.repeatStep(2, number -> {
            context.ingestRows(table, number % 50 * rowCount, rowCount, valueBytes, true);
            if (number % 20 == 19) {
                context.readResult("SELECT * FROM " + table.name() + " ORDER BY c0, c1");
            }
        });
    }

    /** A page holds one row, so the key of every merged row is in its file's metadata. */
    static void writeCompositeKeys(ScenarioContext context) throws InterruptedException {
        int columnCount = context.drawSize(4, 64);
        int rowCount = 1024 / columnCount;
        Table table = context.createTable(
                columnCount, context.drawShardCount(64), ScenarioContext.formatList(columnCount, "c%d", ", "));
        context.repeatStep(2, number -> context.ingestRows(table, number * rowCount, rowCount, 16_000, true));
    }

    static void writeLargeBatches(ScenarioContext context) throws InterruptedException {
        int writerCount = context.drawSize(8, 32);
        int valueBytes = context.drawSize(8, 1000);
        int rowCount = Math.min(MAX_BATCH_BYTES, (992 << 20) / writerCount) / (valueBytes + 12);
        Table table = context.createTable(1, context.drawShardCount(4));
        try (VectorSchemaRoot rows = context.createRows(table, 0, rowCount, valueBytes, true)) {
            context.repeatStep(writerCount, _ -> {
                try (VectorSchemaRoot view = shareRows(rows)) {
                    context.runRequest("ingest", () -> context.singleNodeClient.ingest(table.name(), view));
                }
            });
        }
    }

    /** Sending a vector changes the indexes of its buffers, so each thread needs its own view of them. */
    static VectorSchemaRoot shareRows(VectorSchemaRoot rows) {
        synchronized (rows) {
            return rows.slice(0, rows.getRowCount() - 1);
        }
    }

    /** The delta files of two tables have the most rows that one batch can have, and are merged at the same time. */
    static void writeNarrowBatches(ScenarioContext context) throws InterruptedException {
        int rowCount = context.drawSize(500_000, MAX_BATCH_BYTES / Long.BYTES);
        List<Table> tables = List.of(context.createTable(0, 1), context.createTable(0, 1));
        context.repeatStep(
                2, number -> context.ingestRows(tables.get((int) (number % 2)), number * rowCount, rowCount, 0, true));
    }

    /** Each batch hides rows in every page of one shard, which the install of a merge has to carry over. */
    static void rewriteNarrowRows(ScenarioContext context) throws InterruptedException {
        int keyInterval = context.drawSize(4, 120);
        int rowCount = 1_000_000;
        Table table = context.createTable(0, 1);
        context.loadRows(table, keyInterval * rowCount, 0);
        context.repeatStep(1, number -> {
            try (VectorSchemaRoot rows = context.createRows(table, 0, rowCount, 0, true)) {
                BigIntVector keys = (BigIntVector) rows.getVector("k");
                for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                    keys.set(rowIndex, (long) rowIndex * keyInterval + number % keyInterval);
                }
                context.runRequest("ingest", () -> context.client.ingest(table.name(), rows));
            }
        });
    }

    /** Large batches are in flight while the blob server, or the node that receives them, is paused for longer than a lease. */
    static void ingestDuringPause(ScenarioContext context, Role role) throws IOException, InterruptedException {
        int writerCount = context.drawSize(8, 40);
        Duration pause = Duration.ofSeconds(context.drawSize(5, 20));
        Table table = context.createTable(1, context.drawShardCount(4));
        try (VectorSchemaRoot rows = context.createRows(table, 0, 6000, 1000, true);
                TaskGroup tasks = new TaskGroup()) {
            tasks.startPlatformThread(
                    "scenario",
                    () -> context.repeatStep(writerCount, _ -> {
                        try (VectorSchemaRoot view = shareRows(rows)) {
                            context.runRequest("ingest", () -> context.singleNodeClient.ingest(table.name(), view));
                        }
                    }));
            Thread.sleep(Duration.ofSeconds(2));
            context.pauseProcess(role, pause);
            var _ = tasks.awaitAll(Duration.ofMinutes(10));
        }
    }

    static void fillBacklog(ScenarioContext context) throws InterruptedException {
        int valueBytes = context.drawSize(8, 1 << 20);
        int rowCount = (8 << 20) / (valueBytes + 12);
        Table table = context.createTable(1, context.drawShardCount(12));
        context.pauseCompaction();
        context.repeatStep(6, number -> context.ingestRows(table, number * rowCount, rowCount, valueBytes, true));
    }

    static void leaveIngestsUnfinished(ScenarioContext context) throws IOException, InterruptedException {
        Table table = context.createTable(1, 4);
        UnfinishedIngests ingests = context.connectUnfinishedIngests();
        try (VectorSchemaRoot rows = context.createRows(table, 0, context.drawSize(100, 12_000), 1000, true)) {
            for (int index = 0; index < 200 && context.isRunning(); index++) {
                ingests.sendRows(table.name(), rows);
            }
        }
        context.sleepUntilDeadline();
    }

    static void leaveDictionariesOpen(ScenarioContext context) throws IOException, InterruptedException {
        Table table = context.createTable(1, 4);
        UnfinishedIngests ingests = context.connectUnfinishedIngests();
        try (VectorSchemaRoot rows = context.createRows(table, 0, context.drawSize(1000, 50_000), 1000, true)) {
            for (int index = 0; index < 70 && context.isRunning(); index++) {
                ingests.sendDictionary(table.name(), rows.getVector("c0"));
            }
        }
        context.sleepUntilDeadline();
    }

    /** Each connection sends one small batch and then stays open. */
    static void openManyConnections(ScenarioContext context) throws InterruptedException {
        Table table = context.createTable(1, context.drawShardCount(4));
        int connectionCount = context.drawSize(100, 5000);
        try (VectorSchemaRoot rows = context.createRows(table, 0, 100, 100, true)) {
            for (int index = 0; index < connectionCount && context.isRunning(); index++) {
                MergepoolClient client = context.connectToSingleNode();
                context.runRequest("ingest", () -> client.ingest(table.name(), rows));
            }
        }
        context.sleepUntilDeadline();
    }

    /** Every batch has a new producer id of the maximum length, and a row for each shard. */
    static void writeWithManyProducers(ScenarioContext context) throws InterruptedException {
        int shardCount = context.drawSize(4, 256);
        Table table = context.createTable(1, shardCount);
        context.repeatStep(context.drawSize(16, 512), number -> {
            try (VectorSchemaRoot rows = context.createRows(table, 0, 2 * shardCount, 8, true)) {
                context.runRequest(
                        "ingest", () -> context.client.ingest(table.name(), rows, "%0128d".formatted(number), 1));
            }
        });
    }

    /** The owners read the current version of every key before they log a batch. */
    static void writeVersionedRows(ScenarioContext context) throws InterruptedException {
        int valueBytes = context.drawSize(8, 1000);
        int rowCount = (16 << 20) / (valueBytes + 12);
        Table table = context.createTable(1, context.drawShardCount(4), "c0", ", version_column = k");
        context.repeatStep(
                context.drawSize(2, 16),
                number -> context.ingestRows(table, number % 20 * rowCount, rowCount, valueBytes, true));
    }
}
