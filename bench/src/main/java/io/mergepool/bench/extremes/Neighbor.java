package io.mergepool.bench.extremes;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.mergepool.client.MergepoolClient;
import io.mergepool.common.MergepoolException;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.apache.arrow.vector.VectorSchemaRoot;

/** A well-behaved tenant, which writes and reads on every node at a low rate and checks each answer. */
final class Neighbor {
    private static final int BATCH_ROW_COUNT = 100;
    private static final Duration REQUEST_INTERVAL = Duration.ofMillis(20);
    private static final Duration MIN_LOGGED_LATENCY = Duration.ofSeconds(2);

    /** @param failedAttempts the attempts that were refused or failed outside the takeovers, by error */
    record Result(
            long requestCount,
            long requestCountOutsideTakeovers,
            Map<String, Integer> failedAttempts,
            long wrongAnswerCount,
            double maxLatencySecondsOutsideTakeovers) {}

    private final MergepoolClient client;
    private final NodeKiller killer;
    private final Multiset<String> failedAttempts = ConcurrentHashMultiset.create();
    private long requestStartNanos;
    private long requestCount;
    private long requestCountOutsideTakeovers;
    private long wrongAnswerCount;
    private long maxLatencyNanos;

    Neighbor(MergepoolClient client, NodeKiller killer) {
        this.killer = killer;
        this.client = client.withRetryListener((error, _) -> recordFailure(error));
        client.execute("CREATE TABLE orders (k BIGINT PRIMARY KEY) WITH (shard_count = 6)");
    }

    private void recordFailure(MergepoolException error) {
        if (!killer.hasTakeoverSince(requestStartNanos)) {
            System.err.println(LocalTime.now(ZoneOffset.UTC) + " The neighbor's request failed: " + error.getMessage());
            failedAttempts.add(ScenarioContext.describeError(error));
        }
    }

    /** Throws if a request fails for longer than the client's retry timeout. */
    void sendRequests(BooleanSupplier isRunning) throws InterruptedException {
        for (long rowCount = BATCH_ROW_COUNT; isRunning.getAsBoolean(); rowCount += BATCH_ROW_COUNT) {
            try (VectorSchemaRoot rows = ScenarioContext.createRows(
                    client.getAllocator(), 0, rowCount - BATCH_ROW_COUNT, BATCH_ROW_COUNT, 0, false)) {
                timeRequest(() -> client.ingest("orders", rows));
            }
            checkAnswer(rowCount - 1, "SELECT k FROM orders WHERE k = ?", rowCount - 1);
            checkAnswer(rowCount, "SELECT count(*) FROM orders WHERE k >= ?", 0);
            Thread.sleep(REQUEST_INTERVAL);
        }
    }

    private void checkAnswer(long expectedValue, String sql, long parameter) {
        timeRequest(() -> {
            if (!client.queryRows(sql, parameter).equals(List.of(List.of(expectedValue)))) {
                wrongAnswerCount++;
            }
        });
    }

    private void timeRequest(Runnable request) {
        requestStartNanos = System.nanoTime();
        request.run();
        requestCount++;
        if (!killer.hasTakeoverSince(requestStartNanos)) {
            requestCountOutsideTakeovers++;
            Duration latency = Duration.ofNanos(System.nanoTime() - requestStartNanos);
            maxLatencyNanos = Math.max(maxLatencyNanos, latency.toNanos());
            if (latency.compareTo(MIN_LOGGED_LATENCY) > 0) {
                System.err.println(
                        LocalTime.now(ZoneOffset.UTC) + " The neighbor's request took " + latency.toMillis() + " ms");
            }
        }
    }

    Result createResult() {
        return new Result(
                requestCount,
                requestCountOutsideTakeovers,
                ExtremesCommand.toCounts(failedAttempts),
                wrongAnswerCount,
                maxLatencyNanos / 1e9);
    }
}
