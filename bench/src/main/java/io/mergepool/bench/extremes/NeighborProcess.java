package io.mergepool.bench.extremes;

import com.google.common.base.Splitter;
import io.mergepool.bench.load.TaskGroup;
import io.mergepool.client.MergepoolClient;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.TlsSettings;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.apache.arrow.vector.VectorSchemaRoot;

/**
 * A well-behaved tenant, which writes and reads on every node at a low rate, through both protocols, and checks each answer. It has a process of its
 * own, because the other tenant's client would delay its probes on their shared network threads.
 *
 * <p>For each attempt it prints the request's start and the attempt's end in epoch milliseconds, and the outcome.
 */
public final class NeighborProcess {
    static final String RIGHT_ANSWER = "OK";
    static final String WRONG_ANSWER = "WRONG";

    private static final String TOKEN_VARIABLE = "MERGEPOOL_TOKEN";
    private static final int BATCH_ROW_COUNT = 100;
    private static final Duration REQUEST_INTERVAL = Duration.ofMillis(20);

    private static final Duration POSTGRES_REQUEST_INTERVAL = Duration.ofMillis(200);

    private final MergepoolClient client;
    private volatile long acknowledgedRowCount;
    private long requestStartMillis;

    private NeighborProcess(MergepoolClient client) {
        this.client = client.withRetryListener(
                (error, _) -> printOutcome(requestStartMillis, ScenarioContext.describeError(error)));
    }

    /** The process exits by itself if a request fails for longer than the client's retry timeout. */
    static Process startProcess(List<String> addresses, List<String> postgresUris, String token) throws IOException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), NeighborProcess.class.getName()));
        command.addAll(List.of(String.join(",", addresses), String.join(",", postgresUris)));
        ProcessBuilder builder = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
        builder.environment().put(TOKEN_VARIABLE, token);
        return builder.start();
    }

    public static void main(String[] arguments) throws InterruptedException {
        String token = System.getenv(TOKEN_VARIABLE);
        try (MergepoolClient client = MergepoolClient.connect(
                        Splitter.on(',').splitToList(arguments[0]), token, TlsSettings.DISABLED);
                TaskGroup tasks = new TaskGroup()) {
            client.execute("CREATE TABLE orders (k BIGINT PRIMARY KEY) WITH (shard_count = 6)");
            client.execute("CREATE TABLE events (k BIGINT PRIMARY KEY) WITH (shard_count = 6)");
            NeighborProcess neighbor = new NeighborProcess(client);
            tasks.startPlatformThread("flight", neighbor::sendRequests);
            tasks.startVirtualThread(
                    () -> neighbor.sendPostgresRequests(Splitter.on(',').splitToList(arguments[1]), token));
            tasks.awaitAll();
        }
    }

    /** Each request has a new connection, which writes a row, and reads the last one that Flight SQL has acknowledged. */
    private void sendPostgresRequests(List<String> uris, String token) throws InterruptedException {
        for (long number = 0; !System.out.checkError(); number++) {
            Thread.sleep(POSTGRES_REQUEST_INTERVAL);
            long startMillis = System.currentTimeMillis();
            long lastKey = acknowledgedRowCount - 1;
            try (PostgresConnection connection =
                    new PostgresConnection(uris.get((int) (number % uris.size())), token)) {
                connection.runStatement("INSERT INTO events VALUES (" + number + ")");
                boolean isRight = connection.runStatement("SELECT k FROM events WHERE k = " + number) == 1
                        && connection.runStatement("SELECT k FROM orders WHERE k = " + lastKey)
                                == (lastKey < 0 ? 0 : 1);
                printOutcome(startMillis, isRight ? RIGHT_ANSWER : WRONG_ANSWER);
            } catch (MergepoolException error) {
                printOutcome(startMillis, ScenarioContext.describeError(error));
            }
        }
    }

    /** Returns when the parent no longer reads the output. */
    private void sendRequests() throws InterruptedException {
        for (long rowCount = BATCH_ROW_COUNT; !System.out.checkError(); rowCount += BATCH_ROW_COUNT) {
            try (VectorSchemaRoot rows = ScenarioContext.createRows(
                    client.getAllocator(), 0, rowCount - BATCH_ROW_COUNT, BATCH_ROW_COUNT, 0, false)) {
                runRequest(() -> {
                    client.ingest("orders", rows);
                    return true;
                });
            }
            acknowledgedRowCount = rowCount;
            checkAnswer(rowCount - 1, "SELECT k FROM orders WHERE k = ?", rowCount - 1);
            checkAnswer(rowCount, "SELECT count(*) FROM orders WHERE k >= ?", 0);
            Thread.sleep(REQUEST_INTERVAL);
        }
    }

    private void checkAnswer(long expectedValue, String sql, long parameter) {
        runRequest(() -> client.queryRows(sql, parameter).equals(List.of(List.of(expectedValue))));
    }

    private void runRequest(BooleanSupplier isAnswerRight) {
        requestStartMillis = System.currentTimeMillis();
        printOutcome(requestStartMillis, isAnswerRight.getAsBoolean() ? RIGHT_ANSWER : WRONG_ANSWER);
    }

    private static void printOutcome(long startMillis, String outcome) {
        System.out.println(startMillis + " " + System.currentTimeMillis() + " " + outcome.replace('\n', ' '));
    }
}
