package io.mergepool.bench.extremes;

import static io.mergepool.bench.extremes.ScenarioContext.MAX_BATCH_BYTES;

import io.mergepool.bench.extremes.ScenarioContext.Table;
import io.mergepool.client.QueryResult;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.arrow.vector.VectorSchemaRoot;

/** The kinds of legal but extreme use by one tenant. Its requests may be refused, but must not harm a node. */
@SuppressWarnings("ImmutableEnumChecker") // The actions are static methods.
enum Scenario {
    WIDE_TABLE(Scenario::writeWideTable),
    MANY_SHARDS(Scenario::writeManyShards),
    MANY_TABLES(Scenario::createManyTables),
    REPEATED_STRINGS(Scenario::writeRepeatedStrings),
    LARGE_VALUES(Scenario::writeLargeValues),
    LONG_KEYS(Scenario::writeLongKeys),
    LARGE_BATCHES(Scenario::writeLargeBatches),
    PAUSED_COMPACTION(Scenario::fillBacklog),
    UNFINISHED_INGESTS(Scenario::leaveIngestsUnfinished),
    OPEN_DICTIONARIES(Scenario::leaveDictionariesOpen),
    UNREAD_SELECTS(Scenario::leaveSelectsUnread),
    IDLE_QUERIES(Scenario::leaveManyQueriesIdle),
    HALF_READ_SORTS(Scenario::leaveSortsHalfRead),
    LARGE_STATEMENTS(Scenario::sendLargeStatements),
    LARGE_GROUPS(Scenario::groupByKey),
    LARGE_MUTATIONS(Scenario::mutateAllRows);

    interface Action {
        void runScenario(ScenarioContext context) throws IOException, InterruptedException;
    }

    final Action action;

    Scenario(Action action) {
        this.action = action;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }

    private static void writeWideTable(ScenarioContext context) throws InterruptedException {
        Table table = context.createTable(context.drawSize(100, 1023), context.drawSize(16, 1024));
        context.repeatStep(1, number -> {
            context.ingestRows(table, 5000 * number, 5000, 4, true);
            readResult(context, "SELECT * FROM " + table.name() + " LIMIT 10000");
        });
    }

    /** Keeps every shard active while nothing is merged. */
    private static void writeManyShards(ScenarioContext context) throws InterruptedException {
        int shardCount = context.drawSize(400, 4096);
        Table table = context.createTable(1, shardCount);
        context.pauseCompaction();
        for (long key = 0; context.isRunning(); key += shardCount) {
            context.ingestRows(table, key, shardCount, 8, true);
            Thread.sleep(Duration.ofSeconds(1));
        }
    }

    private static void createManyTables(ScenarioContext context) {
        int columnCount = context.drawSize(1, 1023);
        for (int tableCount = context.drawSize(10, 100); tableCount > 0 && context.isRunning(); tableCount--) {
            context.ingestRows(context.createTable(columnCount, 4), 0, 100, 8, true);
        }
    }

    private static void writeRepeatedStrings(ScenarioContext context) throws InterruptedException {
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

    private static void writeLargeValues(ScenarioContext context) throws InterruptedException {
        int valueBytes = (1 << 20) / context.drawSize(1, 16);
        int rowCount = (4 << 20) / valueBytes;
        Table table = context.createTable(1, context.drawShardCount(64));
        context.repeatStep(2, number -> {
            context.ingestRows(table, number % 100 * rowCount, rowCount, valueBytes, true);
            if (number % 50 == 49) {
                readResult(context, "SELECT * FROM " + table.name());
            }
        });
    }

    private static void writeLongKeys(ScenarioContext context) throws InterruptedException {
        int valueBytes = context.drawSize(200, 16 << 10);
        int rowCount = (4 << 20) / valueBytes;
        Table table = context.createTable(2, context.drawShardCount(4), "c0, c1");
        context.repeatStep(2, number -> {
            context.ingestRows(table, number % 50 * rowCount, rowCount, valueBytes, true);
            if (number % 20 == 19) {
                readResult(context, "SELECT * FROM " + table.name() + " ORDER BY c0, c1");
            }
        });
    }

    private static void writeLargeBatches(ScenarioContext context) throws InterruptedException {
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
    private static VectorSchemaRoot shareRows(VectorSchemaRoot rows) {
        synchronized (rows) {
            return rows.slice(0, rows.getRowCount() - 1);
        }
    }

    private static void fillBacklog(ScenarioContext context) throws InterruptedException {
        int valueBytes = context.drawSize(8, 1 << 20);
        int rowCount = (8 << 20) / (valueBytes + 12);
        Table table = context.createTable(1, context.drawShardCount(12));
        context.pauseCompaction();
        context.repeatStep(6, number -> context.ingestRows(table, number * rowCount, rowCount, valueBytes, true));
    }

    private static void leaveIngestsUnfinished(ScenarioContext context) throws IOException, InterruptedException {
        Table table = context.createTable(1, 4);
        UnfinishedIngests ingests = context.connectUnfinishedIngests();
        try (VectorSchemaRoot rows = context.createRows(table, 0, context.drawSize(100, 12_000), 1000, true)) {
            for (int index = 0; index < 200 && context.isRunning(); index++) {
                ingests.sendRows(table.name(), rows);
            }
        }
        context.sleepUntilDeadline();
    }

    private static void leaveDictionariesOpen(ScenarioContext context) throws IOException, InterruptedException {
        Table table = context.createTable(1, 4);
        UnfinishedIngests ingests = context.connectUnfinishedIngests();
        try (VectorSchemaRoot rows = context.createRows(table, 0, context.drawSize(1000, 50_000), 1000, true)) {
            for (int index = 0; index < 70 && context.isRunning(); index++) {
                ingests.sendDictionary(table.name(), rows.getVector("c0"));
            }
        }
        context.sleepUntilDeadline();
    }

    /** Overwrites the same keys again and again under a growing number of snapshots. */
    private static void leaveSelectsUnread(ScenarioContext context) throws InterruptedException {
        int valueBytes = context.drawSize(200, 1000);
        int queryInterval = context.drawSize(1, 4);
        Table table = context.createTable(1, context.drawShardCount(4));
        context.repeatStep(2, number -> {
            context.ingestRows(table, 0, 50_000, valueBytes, true);
            if (number % queryInterval == 0) {
                context.openQuery("SELECT * FROM " + table.name());
            }
        });
    }

    private static void leaveManyQueriesIdle(ScenarioContext context) throws InterruptedException {
        Table table = context.createTable(1, context.drawShardCount(4));
        context.loadRows(table, 2_000_000, context.drawSize(1, 100));
        context.repeatStep(16, _ -> context.openQuery("SELECT * FROM " + table.name()));
    }

    private static void leaveSortsHalfRead(ScenarioContext context) throws InterruptedException {
        Table table = context.createTable(1, context.drawShardCount(4));
        context.loadRows(table, context.drawSize(50_000, 1_000_000), 150);
        context.repeatStep(2, _ -> context.openQuery("SELECT * FROM " + table.name() + " ORDER BY c0"));
    }

    /** No two statements have the same text, so each is planned and cached. */
    private static void sendLargeStatements(ScenarioContext context) throws InterruptedException {
        Table table = context.createTable(1, context.drawShardCount(4));
        int valueCount = context.drawSize(100, 4000);
        context.repeatStep(context.drawSize(2, 16), number -> {
            String format = List.of("k + %d", "%d", "(%d, 'text')").get((int) (number % 3));
            String values = LongStream.range(number, number + (number % 3 == 2 ? 25L : 1L) * valueCount)
                    .mapToObj(format::formatted)
                    .collect(Collectors.joining(", "));
            readResult(
                    context,
                    List.of(
                                    "SELECT %2$s FROM %1$s LIMIT 5000",
                                    "SELECT * FROM %s WHERE k IN (%s)", "INSERT INTO %s VALUES %s")
                            .get((int) (number % 3))
                            .formatted(table.name(), values));
        });
    }

    private static void groupByKey(ScenarioContext context) throws InterruptedException {
        Table table = context.createTable(1, context.drawShardCount(4));
        context.loadRows(table, context.drawSize(1_000_000, 40_000_000), 8);
        context.repeatStep(
                context.drawSize(8, 50),
                number -> readResult(
                        context,
                        "SELECT %s, count(*) FROM %s GROUP BY 1"
                                .formatted(number % 2 == 0 ? "k" : "c0", table.name())));
    }

    private static void mutateAllRows(ScenarioContext context) throws InterruptedException {
        Table table = context.createTable(1, context.drawShardCount(4));
        context.loadRows(table, context.drawSize(100_000, 20_000_000), 8);
        String literal = "y".repeat(context.drawSize(1000, 500_000));
        for (String sql : List.of(
                "UPDATE " + table.name() + " SET c0 = c0 || 'z'",
                "UPDATE " + table.name() + " SET c0 = '" + literal + "' WHERE k < 4000",
                "DELETE FROM " + table.name())) {
            if (context.isRunning()) {
                context.runRequest("mutation", () -> context.client.execute(sql));
            }
        }
    }

    private static void readResult(ScenarioContext context, String sql) {
        context.runRequest("query", () -> {
            try (QueryResult result = context.client.query(sql)) {
                while (context.isRunning() && result.loadNextBatch()) {}
            }
        });
    }
}
