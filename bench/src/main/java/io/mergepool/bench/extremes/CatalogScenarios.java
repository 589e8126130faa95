package io.mergepool.bench.extremes;

import io.mergepool.bench.extremes.ScenarioContext.Table;
import io.mergepool.protocol.AdminServiceGrpc;
import io.mergepool.protocol.TableReference;

/** The {@link Scenario}s that change tables or make operator calls with the tenant's token. */
final class CatalogScenarios {
    private CatalogScenarios() {}

    /** Each alteration fences the merge of the one large delta file. */
    static void addColumnsAfterIngest(ScenarioContext context) {
        Table table = context.createTable(0, context.drawShardCount(1));
        context.ingestRows(table, 0, context.drawSize(100_000, ScenarioContext.MAX_BATCH_BYTES / 9), 0, true);
        for (int index = 0; index < 50 && context.isRunning(); index++) {
            context.readResult("ALTER TABLE %s ADD COLUMN a%d DOUBLE".formatted(table.name(), index));
        }
        context.requestCompaction(table, false);
        context.readResult("SELECT count(*) FROM " + table.name());
    }

    /** Each alteration opens the shards again, which must still fit in memory. */
    static void addColumnsToFullBacklog(ScenarioContext context) throws InterruptedException {
        Table table = context.createTable(1, context.drawShardCount(4));
        context.pauseCompaction();
        context.loadRows(table, context.drawSize(1_000_000, 60_000_000), 8);
        for (int index = 0; index < 4 && context.isRunning(); index++) {
            context.readResult("ALTER TABLE %s ADD COLUMN a%d BIGINT".formatted(table.name(), index));
            context.readResult("SELECT count(*) FROM " + table.name());
        }
    }

    /** Wide tables make the catalog large, and each statement stores it again. */
    static void createTablesConcurrently(ScenarioContext context) throws InterruptedException {
        for (int count = context.drawSize(1, 60); count > 0 && context.isRunning(); count--) {
            context.createTable(1023, 1);
        }
        context.resetDeadline();
        context.runThreads(
                context.drawSize(20, 400), () -> context.runRequest("create", () -> context.createTable(0, 1)));
    }

    static void dropManyPartitions(ScenarioContext context) throws InterruptedException {
        Table table = context.createTable(
                0, "(k BIGINT, x BIGINT, PRIMARY KEY (k, x)) PARTITION BY (x) WITH (shard_count = 1)");
        Table source = context.createTable(0, 4);
        context.loadRows(source, context.drawSize(100_000, 1_000_000), 0);
        context.readResult("INSERT INTO %s SELECT k, k %% 10000 FROM %s".formatted(table.name(), source.name()));
        context.requestCompaction(table, true);
        context.repeatStep(
                1,
                number -> context.readResult("ALTER TABLE %s DROP PARTITION (x = %d)".formatted(table.name(), number)));
    }

    /** Each call reads or asks every shard. */
    static void sendConcurrentAdminCalls(ScenarioContext context) throws InterruptedException {
        TableReference table = context.createReference(context.createTable(1, context.drawSize(64, 1500)));
        context.repeatStep(
                context.drawSize(20, 400),
                number -> context.runRequest("admin call", () -> {
                    if (number % 4 == 3) {
                        context.singleNodeClient.requestCompaction(table, true);
                    } else {
                        context.singleNodeClient.callAdmin(AdminServiceGrpc.getGetManifestsMethod(), table);
                    }
                }));
    }
}
