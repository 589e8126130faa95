package io.mergepool.bench.extremes;

import static io.mergepool.bench.extremes.ScenarioContext.formatList;

import io.mergepool.bench.extremes.ScenarioContext.Table;
import java.util.Collections;
import java.util.List;

/** The {@link Scenario}s in which a short statement on few rows stands for much memory or time. */
final class ExpansionScenarios {
    private ExpansionScenarios() {}

    /** The statement names only the key, and every other column becomes NULL. */
    static void insertIntoWideTable(ScenarioContext context) throws InterruptedException {
        Table table = context.createTable(context.drawSize(100, 1023), context.drawShardCount(4));
        String sql = "INSERT INTO %s (k) VALUES %s"
                .formatted(table.name(), formatList(context.drawSize(10_000, 400_000), "(%d)", ","));
        context.repeatStep(1, _ -> context.readResult(sql));
    }

    /** The lists multiply to many keys, each with the long prefix. */
    static void selectKeyLists(ScenarioContext context) throws InterruptedException {
        Table table = context.createTable(2, "(k BIGINT, c0 VARCHAR, c1 VARCHAR, x INT, PRIMARY KEY (c0, c1, k, x))");
        context.readResult("INSERT INTO %s VALUES (1, 'a', 'b', 1)".formatted(table.name()));
        String condition = "c0 = '%1$s' AND c1 = '%1$s' AND k IN (%2$s) AND x IN (%2$s)"
                .formatted("u".repeat(context.drawSize(100, 16_000)), formatList(context.drawSize(30, 316), "%d", ","));
        context.repeatStep(
                context.drawSize(1, 4),
                number -> context.readResult("%s FROM %s WHERE %s"
                        .formatted(number % 2 == 0 ? "SELECT count(*)" : "DELETE", table.name(), condition)));
    }

    /** A planner may copy the list into every scan. */
    static void filterUnionByList(ScenarioContext context) throws InterruptedException {
        Table table = context.createTable(0, "(k BIGINT PRIMARY KEY, x INT)");
        context.readResult("INSERT INTO %s VALUES (1, 1)".formatted(table.name()));
        String branch =
                "SELECT x FROM " + table.name() + formatList(11, " JOIN " + table.name() + " s%d USING (x)", "");
        String sql = "SELECT count(*) FROM (%s) u WHERE x IN (%s)"
                .formatted(
                        String.join(" UNION ALL ", Collections.nCopies(context.drawSize(10, 365), branch)),
                        formatList(context.drawSize(1000, 150_000), "%d", ","));
        context.repeatStep(1, _ -> context.readResult(sql));
    }

    /** The first join repeats one long value, by which the second distributes the rows. */
    static void joinOnLongText(ScenarioContext context) throws InterruptedException {
        Table products = context.createTable(1, 4);
        Table orders = context.createTable(0, 4);
        Table subjects = context.createTable(1, 4, "c0");
        context.ingestRows(products, 0, 1, context.drawSize(10_000, 1_000_000), true);
        context.ingestRows(orders, 0, 140_000, 0, true);
        context.ingestRows(subjects, 0, 1000, 8, true);
        String sql = "SELECT count(*) FROM %s o JOIN %s p ON p.k = o.k / 1000000 FULL JOIN %s s ON s.c0 = p.c0"
                .formatted(orders.name(), products.name(), subjects.name());
        context.repeatStep(context.drawSize(1, 4), _ -> context.readResult(sql));
    }

    /** The term almost matches at each position. Searches of short values first have the JVM compile the search. */
    static void searchLongText(ScenarioContext context) throws InterruptedException {
        Table shortTexts = context.createTable(2, 1);
        Table longTexts = context.createTable(2, 1);
        int termLength = context.drawSize(1000, 500_000);
        context.ingestRows(shortTexts, 0, 100_000, 20, true);
        context.readResult("INSERT INTO %s VALUES (1, '%s', '%sba')"
                .formatted(longTexts.name(), "a".repeat(1_000_000), "a".repeat(termLength - 2)));
        List<String> searches = List.of("strpos(c0, c1)", "length(replace(c0, c1, ''))", "c0 LIKE '%' || c1 || '%'");
        context.repeatStep(
                context.drawSize(1, 4),
                number -> context.readResult("SELECT max(%s) FROM %s"
                        .formatted(
                                searches.get((int) (number % searches.size())),
                                (number < 60 ? shortTexts : longTexts).name())));
    }

    /** Each text call of the condition needs a buffer for a long value. No row matches. */
    static void deleteWithManyTextCalls(ScenarioContext context) throws InterruptedException {
        int rowCount = 16;
        Table table = context.createTable(1, context.drawShardCount(4));
        context.loadAcknowledgedRows(table, 0, rowCount, context.drawSize(10_000, 1_000_000));
        String condition = "'q' = greatest(%s)".formatted(formatList(context.drawSize(20, 250), "c0 || '%d'", ", "));
        context.repeatStep(context.drawSize(1, 16), number -> {
            context.checkResult(
                    "DELETE FROM %s WHERE %s%s".formatted(table.name(), number % 2 == 0 ? "" : "k = 0 AND ", condition),
                    0);
            context.checkResult("SELECT count(*) FROM " + table.name(), rowCount);
        });
    }

    /** The rows with negative keys would exceed the size limit of a row, so they must never change. */
    static void copyValueIntoManyColumns(ScenarioContext context) throws InterruptedException {
        int rowCount = 16;
        int columnCount = context.drawSize(100, 1023);
        Table table = context.createTable(columnCount, context.drawShardCount(4));
        context.loadAcknowledgedRows(table, -rowCount, rowCount, 1_000_000);
        context.loadAcknowledgedRows(table, 0, rowCount, 100);
        String updateSql = "UPDATE %s SET %s".formatted(table.name(), formatList(columnCount, "c%d = c0", ", "));
        String countSql = "SELECT count(*) FROM %s WHERE c%d = c0".formatted(table.name(), columnCount - 1);
        context.repeatStep(context.drawSize(1, 4), _ -> {
            context.readResult(updateSql);
            context.checkResult(countSql + " AND k < 0", 0);
            if (context.runRequest("mutation", () -> context.client.execute(updateSql + " WHERE k >= 0"))) {
                context.checkResult(countSql, rowCount);
            }
        });
    }

    /** The DELETE matches no row, and scans for longer than the scenario lasts. */
    static void ingestDuringSlowDelete(ScenarioContext context) throws InterruptedException {
        Table table = context.createTable(1, 1);
        context.loadRows(table, 20_000, 15_000);
        String sql = "DELETE FROM %s WHERE c0 LIKE '%%%sz%%'"
                .formatted(table.name(), "x_".repeat(context.drawSize(50, 500)));
        context.repeatStep(2, number -> {
            if (number == 0) {
                context.readResult(sql);
            } else {
                context.ingestRows(table, -16_000, 16_000, 1000, true);
            }
        });
    }
}
