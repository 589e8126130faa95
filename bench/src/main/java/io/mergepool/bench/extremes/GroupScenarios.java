package io.mergepool.bench.extremes;

import io.mergepool.bench.extremes.ScenarioContext.Table;
import io.mergepool.bench.load.TaskGroup;
import io.mergepool.client.MergepoolClient;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;

/** The {@link Scenario}s whose requests are small where they arrive, but add up at the log leader or at a shard's owner. */
final class GroupScenarios {
    private GroupScenarios() {}

    /** Each node reserves its own ingests, and the log leader receives those of all. */
    static void ingestThroughAllNodes(ScenarioContext context) throws InterruptedException {
        int writerCount = context.drawSize(16, 130);
        List<TaskGroup.Task> tasks = new ArrayList<>();
        for (ScenarioContext tenant : List.of(context, context.addTenant(), context.addTenant())) {
            Table table = tenant.createTable(1, context.drawShardCount(12));
            List<MergepoolClient> clients = tenant.connectToEachNode();
            tasks.add(() -> {
                try (VectorSchemaRoot rows = createRandomRows(tenant, table, 0, 4000)) {
                    tenant.resetDeadline();
                    tenant.repeatStep(writerCount, number -> {
                        try (VectorSchemaRoot view = WriteScenarios.shareRows(rows)) {
                            tenant.runRequest(
                                    "ingest",
                                    () -> clients.get((int) (number % clients.size()))
                                            .ingest(table.name(), view));
                        }
                    });
                }
            });
        }
        TaskGroup.runAll(tasks, tasks.size());
    }

    /** Leaves a log whose small slots are followed by large ones, which the next leader replays. */
    static void writeSmallAndLargeSlots(ScenarioContext context) {
        int rowCount = context.drawSize(8000, 20_000);
        Table smallTable = context.createTable(0, 12);
        Table largeTable = context.createTable(1, 12);
        for (long number = 0; number < 12; number++) {
            try (VectorSchemaRoot rows = createRandomRows(context, largeTable, number * rowCount, rowCount)) {
                context.tableChecker.recordWrite(
                        largeTable.name(),
                        rowCount,
                        () -> context.runRequest("ingest", () -> context.client.ingest(largeTable.name(), rows)));
            }
            for (int index = 0; index < (number == 0 ? 45 : number == 11 ? 1 : 0); index++) {
                long firstKey = 1000 * number + 16L * index;
                context.tableChecker.recordWrite(
                        smallTable.name(), 16, () -> context.ingestRows(smallTable, firstKey, 16, 0, true));
            }
        }
    }

    private static VectorSchemaRoot createRandomRows(
            ScenarioContext context, Table table, long firstKey, int rowCount) {
        VectorSchemaRoot rows = context.createRows(table, firstKey, rowCount, 0, false);
        ScenarioContext.fillWithRandomText((VarCharVector) rows.getVector("c0"), 1000);
        return rows;
    }

    /** Each alteration reaches every shard of a wide table. */
    static void addColumnsToWideShards(ScenarioContext context) {
        Table table = context.createTable(context.drawSize(200, 959), context.drawSize(512, 4096));
        context.resetDeadline();
        for (int index = 0; index < 64 && context.isRunning(); index++) {
            context.readResult("ALTER TABLE %s ADD COLUMN a%d INT".formatted(table.name(), index));
        }
    }

    /** At the same time, five tenants write the first row of most shards of a wide table. */
    static void writeToWideShards(ScenarioContext context) throws InterruptedException {
        int shardCount = context.drawSize(512, 4096);
        int rowCount = 3 * shardCount / 2;
        String definition = "(k BIGINT PRIMARY KEY%s) WITH (shard_count = %d)"
                .formatted(ScenarioContext.formatList(context.drawSize(200, 999), ", n%d INT", ""), shardCount);
        List<ScenarioContext> tenants = Stream.concat(
                        Stream.of(context), Stream.generate(context::addTenant).limit(4))
                .toList();
        List<TaskGroup.Task> tasks = new ArrayList<>();
        for (ScenarioContext tenant : tenants) {
            Table table = tenant.createTable(0, definition);
            tasks.add(() -> tenant.tableChecker.recordWrite(
                    table.name(), rowCount, () -> tenant.ingestRows(table, 0, rowCount, 0, true)));
        }
        TaskGroup.runAll(tasks, tasks.size());
    }

    /**
     * A full backlog falls into the few pages of a small base file, which many queries then read at once. A node defers the search
     * for those keys if its cache lacks the file's key index, as with --cache-bytes=0.
     */
    static void countUnresolvedRows(ScenarioContext context) throws InterruptedException {
        int baseRowCount = 4000;
        Table table = context.createTable(1, 1, "c0");
        context.loadAcknowledgedRows(table, 0, baseRowCount, 36);
        context.runThreads(1, () -> context.compactTable(table));
        context.pauseCompaction();
        int maxRowCount = context.drawSize(500_000, 10_000_000);
        for (int key = baseRowCount; key < maxRowCount && context.isRunning(); key += 50_000) {
            if (!context.ingestRows(table, key, 50_000, 36, true)) {
                break;
            }
        }
        context.resetDeadline();
        context.runThreads(
                context.drawSize(4, 16),
                () -> context.checkResult("SELECT count(*) FROM " + table.name(), baseRowCount, maxRowCount + 50_000L));
    }
}
