package io.mergepool.bench.extremes;

import io.mergepool.bench.extremes.ScenarioContext.Table;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** The {@link Scenario}s that run SQL statements. */
final class StatementScenarios {
    private static final List<String> OPERATOR_QUERIES = List.of(
            "SELECT count(*), max(a.c0), max(b.c0) FROM %1$s a JOIN %1$s b ON a.k = b.k + 1",
            "SELECT a.c0, b.c0 FROM %1$s a JOIN %1$s b ON a.k %% 2 = b.k %% 2",
            "SELECT * FROM %1$s a FULL JOIN %1$s b ON a.c0 = b.c0 ORDER BY a.c0, b.k",
            "SELECT k, max(c0) OVER (ORDER BY k ROWS 1000 PRECEDING), lag(c0) OVER (ORDER BY c0) FROM %1$s",
            "SELECT k %% 1000, count(DISTINCT c0), median(k), min(c0) FROM %1$s GROUP BY 1",
            "SELECT k, c0, count(*) FROM %1$s GROUP BY CUBE (k, c0, k + 1, k + 2, k + 3, k + 4)",
            "SELECT c0 FROM %1$s EXCEPT SELECT upper(c0) FROM %1$s",
            "SELECT count(*) FROM %1$s a WHERE c0 NOT IN (SELECT c0 FROM %1$s b WHERE b.k < a.k)",
            "WITH c AS (SELECT * FROM %1$s LIMIT 100000000) SELECT * FROM c a JOIN c b USING (k) JOIN c d USING (k)",
            "SELECT * FROM %1$s ORDER BY c0 DESC LIMIT 131072");

    private StatementScenarios() {}

    /** Overwrites the same keys again and again under a growing number of snapshots. */
    static void leaveSelectsUnread(ScenarioContext context) throws InterruptedException {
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

    static void leaveManyQueriesIdle(ScenarioContext context) throws InterruptedException {
        Table table = context.createTable(1, context.drawShardCount(4));
        context.loadRows(table, 2_000_000, context.drawSize(1, 100));
        context.repeatStep(16, _ -> context.openQuery("SELECT * FROM " + table.name()));
    }

    static void leaveSortsHalfRead(ScenarioContext context) throws InterruptedException {
        Table table = context.createTable(1, context.drawShardCount(4));
        context.loadRows(table, context.drawSize(50_000, 1_000_000), 150);
        context.repeatStep(2, _ -> context.openQuery("SELECT * FROM " + table.name() + " ORDER BY c0"));
    }

    /** No two statements have the same text, so each is planned and cached. */
    static void sendLargeStatements(ScenarioContext context) throws InterruptedException {
        Table table = context.createTable(1, context.drawShardCount(4));
        int valueCount = context.drawSize(100, 4000);
        context.repeatStep(context.drawSize(2, 16), number -> {
            String format = List.of("k + %d", "%d", "(%d, 'text')").get((int) (number % 3));
            String values = LongStream.range(number, number + (number % 3 == 2 ? 25L : 1L) * valueCount)
                    .mapToObj(format::formatted)
                    .collect(Collectors.joining(", "));
            context.readResult(List.of(
                            "SELECT %2$s FROM %1$s LIMIT 5000",
                            "SELECT * FROM %s WHERE k IN (%s)", "INSERT INTO %s VALUES %s")
                    .get((int) (number % 3))
                    .formatted(table.name(), values));
        });
    }

    static void groupByKey(ScenarioContext context) throws InterruptedException {
        Table table = context.createTable(1, context.drawShardCount(4));
        context.loadRows(table, context.drawSize(1_000_000, 40_000_000), 8);
        context.repeatStep(
                context.drawSize(8, 50),
                number -> context.readResult("SELECT %s, count(*) FROM %s GROUP BY 1"
                        .formatted(number % 2 == 0 ? "k" : "c0", table.name())));
    }

    static void mutateAllRows(ScenarioContext context) throws InterruptedException {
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

    static void runLargeOperators(ScenarioContext context) throws InterruptedException {
        Table table = context.createTable(1, context.drawShardCount(4));
        int valueBytes = (1 << 16) / context.drawSize(1, 1 << 13);
        context.loadRows(table, Math.min(20_000_000, (600 << 20) / valueBytes), valueBytes);
        context.repeatStep(
                context.drawSize(2, 20),
                number -> context.readResult(OPERATOR_QUERIES
                        .get((int) (number % OPERATOR_QUERIES.size()))
                        .formatted(table.name())));
    }

    /** Short rows become long ones, through functions, literals and repeated columns. */
    static void computeLongStrings(ScenarioContext context) throws InterruptedException {
        Table table = context.createTable(1, context.drawShardCount(4));
        context.loadRows(table, 200_000, 100);
        String literal = "'" + "y".repeat(context.drawSize(100, 10_000)) + "'";
        String expansion = "replace(c0, 'x', " + literal + ")";
        List<String> statements = List.of(
                "SELECT " + expansion + " FROM %s",
                "SELECT max(length(" + expansion + ")) FROM %s",
                "SELECT " + expansion + ", count(*) FROM %s GROUP BY 1",
                "SELECT k FROM %s ORDER BY " + expansion + " LIMIT 100000",
                "SELECT count(*) FROM %s WHERE upper(" + expansion + ") LIKE '%%Z'",
                "SELECT " + "c0 || k, ".repeat(4000) + "k FROM %s",
                "SELECT concat(" + "c0, ".repeat(5000) + "k) FROM %s",
                "SELECT replace(replace(" + expansion + ", 'y', c0), 'x', c0) FROM %s",
                "UPDATE %s SET c0 = " + expansion + " WHERE k < 1000 AND length(c0) = 0 OR k = 0");
        context.repeatStep(
                context.drawSize(2, 18),
                number -> context.readResult(
                        statements.get((int) (number % statements.size())).formatted(table.name())));
    }

    static void updateLargeRows(ScenarioContext context) throws InterruptedException {
        int columnCount = context.drawSize(1, 58);
        int rowCount = 58 / columnCount;
        Table table = context.createTable(columnCount, context.drawShardCount(4));
        context.repeatStep(context.drawSize(2, 8), number -> {
            if (number < 20 || number % 3 == 0) {
                context.ingestRows(table, number % 30 * rowCount, rowCount, 1 << 20, true);
            } else {
                context.readResult((number % 3 == 1 ? "SELECT * FROM %s" : "UPDATE %s SET c0 = left(c0, 999999)")
                        .formatted(table.name()));
            }
        });
    }

    /** A list of keys is divided between the shards, and each shard gets a copy of any other list. */
    static void sendLongLists(ScenarioContext context) throws InterruptedException {
        Table table = context.createTable(1, context.drawSize(4, 256));
        context.loadRows(table, 1_000_000, 8);
        String values = LongStream.range(0, context.drawSize(1000, 190_000))
                .mapToObj(index -> Long.toString(3 * index))
                .collect(Collectors.joining(","));
        context.repeatStep(
                context.drawSize(2, 100),
                number -> context.readResult("%s FROM %s WHERE %s IN (-%d,%s)"
                        .formatted(
                                number % 3 == 0 ? "DELETE" : "SELECT count(*)",
                                table.name(),
                                number % 2 == 0 ? "k" : "k / 2",
                                number,
                                values)));
    }

    static void runCostlyLookups(ScenarioContext context) throws InterruptedException {
        Table table = context.createTable(1, context.drawShardCount(4));
        context.loadRows(table, 100, 100);
        String sql =
                "SELECT length(upper(replace(c0, 'x', '%s'))) FROM %s WHERE k IN (1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12)"
                        .formatted("y".repeat(context.drawSize(100, 9000)), table.name());
        context.repeatStep(context.drawSize(16, 600), _ -> context.readResult(sql));
    }

    /** The queries need little memory, and more time than the scenario has. */
    static void runConcurrentQueries(ScenarioContext context) throws InterruptedException {
        Table table = context.createTable(1, context.drawShardCount(4));
        context.loadRows(table, 20_000, 8);
        String sql = "SELECT count(*) FROM %1$s a, %1$s b, %1$s c WHERE (a.k + b.k + c.k) %% 7 = 0 AND c.k < 100"
                .formatted(table.name());
        context.repeatStep(context.drawSize(100, 2000), _ -> context.readResult(sql));
    }

    static void runConcurrentMutations(ScenarioContext context) throws InterruptedException {
        Table table = context.createTable(1, context.drawShardCount(4));
        context.loadRows(table, context.drawSize(1000, 200_000), 8);
        context.repeatStep(
                context.drawSize(16, 2000),
                number -> context.readResult("UPDATE %s SET c0 = left(c0, 7) || %d WHERE k %% 10 = %2$d"
                        .formatted(table.name(), number % 10)));
    }

    static void copyRows(ScenarioContext context) throws InterruptedException {
        Table source = context.createTable(1, context.drawShardCount(4));
        Table target = context.createTable(1, context.drawShardCount(4));
        int valueBytes = context.drawSize(8, 100_000);
        context.loadRows(source, (200 << 20) / (valueBytes + 12), valueBytes);
        context.repeatStep(
                context.drawSize(1, 8),
                _ -> context.readResult("INSERT INTO %s SELECT * FROM %s".formatted(target.name(), source.name())));
    }

    /** Each alteration opens every shard again, while rows are written. */
    static void alterTable(ScenarioContext context) throws InterruptedException {
        Table table = context.createTable(1, context.drawSize(4, 1024));
        context.repeatStep(4, number -> {
            context.ingestRows(table, number * 50_000, 50_000, 100, true);
            context.readResult(
                    number % 4 == 3
                            ? "TRUNCATE " + table.name()
                            : "ALTER TABLE %s ADD COLUMN a%d VARCHAR".formatted(table.name(), number));
        });
    }
}
