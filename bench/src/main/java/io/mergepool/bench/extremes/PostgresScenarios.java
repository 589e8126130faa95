package io.mergepool.bench.extremes;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.mergepool.bench.extremes.ScenarioContext.Table;
import java.time.Duration;
import java.util.function.Consumer;

/** The {@link Scenario}s that use the PostgreSQL port. */
final class PostgresScenarios {
    static final String STARVED_PREFIX = "STARVED";

    private static final int MAX_VALUE_BYTES = 1 << 20;
    private static final String LINE_END = "\t" + "x".repeat(1014) + "\n";
    private static final int LINES_PER_MEBIBYTE = 1024;
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(300);

    /** Outlasts a takeover. */
    private static final Duration STARVATION_TIMEOUT = Duration.ofSeconds(60);

    private PostgresScenarios() {}

    /** One line has a value of the maximum size in every column. */
    static void copyWideRows(ScenarioContext context) throws InterruptedException {
        Table table = context.createTable(context.drawSize(32, 1000), context.drawShardCount(4));
        byte[] field = ("\t" + "x".repeat(MAX_VALUE_BYTES)).getBytes(UTF_8);
        context.repeatStep(
                context.drawSize(1, 2),
                number -> runWithConnection(
                        context,
                        "copy",
                        connection -> connection.copyIntoTable(
                                table.name(),
                                table.textColumnCount() + 1,
                                index -> index == 0 ? Long.toString(number % 8).getBytes(UTF_8) : field)));
    }

    /** A result row repeats one value of the maximum size, which takes twice that as a Java string. */
    static void selectWideRows(ScenarioContext context) throws InterruptedException {
        Table table = context.createTable(1, 1);
        context.client.execute(
                "INSERT INTO %s VALUES (1, ?)".formatted(table.name()), "\u20ac" + "x".repeat(MAX_VALUE_BYTES - 3));
        String query = "SELECT %s FROM %s"
                .formatted(ScenarioContext.formatList(context.drawSize(16, 200), "c0 AS r%d", ", "), table.name());
        context.repeatStep(1, number -> {
            if (number % 2 == 0) {
                runWithConnection(context, "statement", connection -> connection.runStatement(query));
            } else {
                runWithConnection(context, "copy to client", connection -> connection.copyFromQuery(query));
            }
        });
    }

    /** The idle transactions of two tenants fill a node. Some must end, so that the COPY of a third succeeds. */
    static void leaveTransactionsIdle(ScenarioContext context) {
        ScenarioContext second = context.addTenant();
        ScenarioContext third = context.addTenant();
        Table table = third.createTable(1, 4);
        openTransactions(context, context.drawSize(10, 60));
        openTransactions(second, 8);
        Stopwatch stopwatch = Stopwatch.createStarted();
        while (!runWithConnection(third, "copy", connection -> copyLines(connection, table, 0, 50))) {
            if (stopwatch.elapsed().compareTo(STARVATION_TIMEOUT) > 0) {
                context.countOutcome("%s: a COPY of 50 MiB failed for %d s beside other tenants' idle transactions"
                        .formatted(STARVED_PREFIX, STARVATION_TIMEOUT.toSeconds()));
                return;
            }
        }
    }

    private static void openTransactions(ScenarioContext context, int transactionCount) {
        Table table = context.createTable(1, 4);
        for (int index = 0; index < transactionCount; index++) {
            context.runRequest("open transaction", () -> {
                PostgresConnection connection = context.connectToPostgres();
                context.addCleanup(connection::close);
                connection.runStatement("BEGIN");
                copyLines(connection, table, 0, 20);
            });
        }
    }

    /** Each COPY is above 64 MiB. */
    static void copyManyRows(ScenarioContext context) throws InterruptedException {
        Table table = context.createTable(1, context.drawShardCount(4));
        int mebibyteCount = context.drawSize(70, 300);
        long rowCount = (long) mebibyteCount * LINES_PER_MEBIBYTE;
        context.repeatStep(
                context.drawSize(1, 4),
                number -> context.tableChecker.recordWrite(
                        table.name(),
                        rowCount,
                        () -> runWithConnection(
                                context,
                                "copy",
                                connection -> copyLines(connection, table, number * rowCount, mebibyteCount))));
    }

    private static void copyLines(PostgresConnection connection, Table table, long firstKey, int mebibyteCount) {
        connection.copyIntoTable(
                table.name(),
                (long) mebibyteCount * LINES_PER_MEBIBYTE,
                number -> (firstKey + number + LINE_END).getBytes(UTF_8));
    }

    /** Returns whether {@code request} succeeded, and waits for {@link #RETRY_INTERVAL} if not. */
    @CanIgnoreReturnValue
    private static boolean runWithConnection(
            ScenarioContext context, String name, Consumer<PostgresConnection> request) {
        boolean hasSucceeded = context.runRequest(name, () -> {
            try (PostgresConnection connection = context.connectToPostgres()) {
                request.accept(connection);
            }
        });
        if (!hasSucceeded) {
            Uninterruptibles.sleepUninterruptibly(RETRY_INTERVAL);
        }
        return hasSucceeded;
    }
}
