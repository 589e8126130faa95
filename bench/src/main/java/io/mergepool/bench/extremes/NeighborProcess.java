package io.mergepool.bench.extremes;

import io.mergepool.client.MergepoolClient;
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
 * A well-behaved tenant, which writes and reads on every node at a low rate and checks each answer. It has a process of its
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

    private final MergepoolClient client;
    private long requestStartMillis;

    private NeighborProcess(MergepoolClient client) {
        this.client = client.withRetryListener((error, _) -> printOutcome(ScenarioContext.describeError(error)));
    }

    /** The process exits by itself if a request fails for longer than the client's retry timeout. */
    static Process startProcess(List<String> addresses, String token) throws IOException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), NeighborProcess.class.getName()));
        command.addAll(addresses);
        ProcessBuilder builder = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
        builder.environment().put(TOKEN_VARIABLE, token);
        return builder.start();
    }

    public static void main(String[] addresses) throws InterruptedException {
        try (MergepoolClient client =
                MergepoolClient.connect(List.of(addresses), System.getenv(TOKEN_VARIABLE), TlsSettings.DISABLED)) {
            client.execute("CREATE TABLE orders (k BIGINT PRIMARY KEY) WITH (shard_count = 6)");
            new NeighborProcess(client).sendRequests();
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
        printOutcome(isAnswerRight.getAsBoolean() ? RIGHT_ANSWER : WRONG_ANSWER);
    }

    private void printOutcome(String outcome) {
        System.out.println(requestStartMillis + " " + System.currentTimeMillis() + " " + outcome.replace('\n', ' '));
    }
}
