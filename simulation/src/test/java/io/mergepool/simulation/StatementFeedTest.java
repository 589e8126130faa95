package io.mergepool.simulation;

import static io.mergepool.simulation.ScriptedCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.mergepool.common.SafetyRule;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.protocol.ScanRequest;
import io.mergepool.shard.ledger.RequestOutcome;
import io.mergepool.shard.write.BacklogBound;
import io.mergepool.simulation.TestTable.Row;
import io.mergepool.storage.scan.RowMutation;
import io.mergepool.testsupport.DetectsRemoval;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** UPDATE beside a feed of blind writes that the stream's leader acknowledges. All times are simulated. */
class StatementFeedTest {
    private static final Duration SLOW_EVALUATION = Duration.ofSeconds(5);

    /** Sends each request when the previous one is answered. */
    private final class RequestLoop {
        final CompletableFuture<Void> termination;
        long answeredCount;
        long maxLatencyNanos;

        RequestLoop(LongFunction<CompletableFuture<?>> sender) {
            termination = sendRequests(sender);
        }

        private CompletableFuture<Void> sendRequests(LongFunction<CompletableFuture<?>> sender) {
            long startNanos = script.simulator.loop.getNanoTime();
            return isStopping
                    ? CompletableFuture.completedFuture(null)
                    : sender.apply(answeredCount + 1).thenCompose(_ -> {
                        answeredCount++;
                        maxLatencyNanos = Math.max(maxLatencyNanos, script.simulator.loop.getNanoTime() - startNanos);
                        return sendRequests(sender);
                    });
        }
    }

    private ScriptedCluster script = new ScriptedCluster();
    private boolean isStopping;

    private RequestLoop startFeed(long... ids) {
        return new RequestLoop(number -> script.commitRows(script.createUpserts(number, ids)));
    }

    private void stopLoops(List<RequestLoop> loops) {
        isStopping = true;
        loops.forEach(loop -> script.simulator.waitForResult(loop.termination));
        script.simulator.waitForResult(script.owner.host.awaitAcknowledgedWrites(List.of(SHARD)));
    }

    private RowMutation createIncrement(Predicate<Long> idFilter) {
        return script.cluster.table.createMutation(
                idFilter, row -> Optional.of(new Row(row.value(), row.counter() + 1)));
    }

    private CompletableFuture<RequestOutcome> incrementRows(Predicate<Long> idFilter) {
        return script.owner.host.mutate(SHARD, createIncrement(idFilter), false, null);
    }

    private CompletableFuture<RequestOutcome> incrementByKey(long id) {
        RowMutation increment = createIncrement(_ -> true);
        BytesVector key = new KeyCodec(script.cluster.table.schema()).encodeKeys(script.createUpserts(0, id));
        RowMutation lookup = new RowMutation() {
            @Override
            public ScanRequest getScanRequest() {
                return increment.getScanRequest().toBuilder()
                        .addKeys(ByteString.copyFrom(key.data(), 0, key.getEnd(0)))
                        .build();
            }

            @Override
            public long getMaxAssignedBytes() {
                return 0;
            }

            @Override
            public RowBatch computeChanges(RowBatch candidates) {
                return increment.computeChanges(candidates);
            }
        };
        return script.owner.host.mutate(SHARD, lookup, false, null);
    }

    @DetectsRemoval(SafetyRule.STATEMENT_READS_ACKNOWLEDGED_WRITES)
    void readsWritesAcknowledgedBeforeTheStatement() {
        script.owner.backgroundDelay = () -> Duration.ZERO;
        for (long id = 1; id <= 20; id++) {
            script.simulator.advanceTime(Duration.ofSeconds(1));
            script.simulator.waitForResult(script.commitRows(script.createUpserts(0, id)));

            assertThat(script.simulator.waitForResult(incrementRows(_ -> true)).changedRowCount())
                    .isEqualTo(id);
        }
    }

    @Test
    void slowEvaluationDoesNotDelayTheFeed() {
        script.upsertRows(0, 1, 2);
        RequestLoop feed = startFeed(1);
        script.simulator.advanceTime(Duration.ofSeconds(1));
        script.owner.backgroundDelay = () -> SLOW_EVALUATION;

        CompletableFuture<RequestOutcome> statement = incrementRows(id -> id == 2);
        script.simulator.advanceTime(SLOW_EVALUATION.minusSeconds(1));
        assertThat(statement).isNotDone();
        script.simulator.waitForResult(statement);
        stopLoops(List.of(feed));

        assertThat(Duration.ofNanos(feed.maxLatencyNanos)).isLessThan(Duration.ofSeconds(1));
        assertThat(script.queryRows()).isEqualTo(Map.of(1L, new Row(feed.answeredCount, 0), 2L, new Row(0, 1)));
    }

    @Test
    void feedWinsTheKeysThatItRewritesDuringEveryEvaluation() {
        script.upsertRows(0, 1, 2);
        RequestLoop feed = startFeed(1);
        script.simulator.advanceTime(Duration.ofSeconds(1));
        script.owner.backgroundDelay = () -> Duration.ofSeconds(1);

        CompletableFuture<RequestOutcome> statement = incrementRows(_ -> true);
        long[] lastValue = new long[1];
        script.waitUntil(() -> {
            Row row = script.queryRows().getOrDefault(1L, new Row(-1, 0));
            assertThat(row.value()).isGreaterThanOrEqualTo(lastValue[0]);
            assertThat(row.counter()).isZero();
            lastValue[0] = row.value();
            return statement.isDone();
        });
        stopLoops(List.of(feed));

        assertThat(statement).isCompletedWithValue(new RequestOutcome(2));
        assertThat(script.queryRows()).isEqualTo(Map.of(1L, new Row(feed.answeredCount, 0), 2L, new Row(0, 1)));
    }

    @DetectsRemoval({
        SafetyRule.STATEMENT_COMPARES_BLIND_WRITES,
        SafetyRule.STATEMENT_WAITS_FOR_CLOSE,
        SafetyRule.EXCLUSIVE_STATEMENT_OMITS_OVERWRITTEN_ROWS
    })
    void statementsRevertNoBlindWrite() {
        script.upsertRows(0, LongStream.rangeClosed(1, 2000).toArray());
        script.owner.backgroundDelay = () -> Duration.ofMillis(50);
        RequestLoop feed = new RequestLoop(number -> script.commitRows(script.createUpserts(1, number)));
        RequestLoop statements = new RequestLoop(_ -> incrementRows(_ -> true));

        script.waitUntil(() -> statements.answeredCount >= 10);
        stopLoops(List.of(feed, statements));

        Map<Long, Row> rows = script.queryRows();
        assertThat(feed.answeredCount).isBetween(10L, 1999L);
        assertThat(rows.values().stream().mapToLong(Row::value).sum()).isEqualTo(feed.answeredCount);
        assertThat(rows).containsEntry(2000L, new Row(0, statements.answeredCount));
    }

    @Test
    void feedOfLateOrEqualVersionsOverwritesNoStatement() {
        TestTable table = script.cluster.table.addVersioning(Duration.ofHours(1));
        script = new ScriptedCluster(new BacklogBound(1_000_000, 1L << 30, 10_000), table);
        script.upsertRows(5, 1, 2);
        script.owner.backgroundDelay = () -> Duration.ofMillis(200);
        List<RequestLoop> feeds = List.of(
                new RequestLoop(_ -> script.commitRows(script.createUpserts(4, 1))),
                new RequestLoop(_ -> script.commitRows(script.createUpserts(5, 2))));

        script.simulator.waitForResult(incrementRows(_ -> true));
        script.simulator.waitForResult(script.owner.host.mutate(
                SHARD, table.createMutation(id -> id == 2, _ -> Optional.empty()), false, null));
        stopLoops(feeds);

        assertThat(script.queryRows()).isEqualTo(Map.of(1L, new Row(5, 1)));
    }

    @Test
    void conflictingStatementsStarveNeitherEachOtherNorTheFeed() {
        script.upsertRows(0, 1, 2, 3, 4);
        script.owner.backgroundDelay = () -> Duration.ofMillis(10);
        List<RequestLoop> hotRowLoops = Stream.generate(() -> new RequestLoop(_ -> incrementByKey(2)))
                .limit(8)
                .toList();
        List<RequestLoop> loops = Stream.concat(
                        hotRowLoops.stream(),
                        Stream.of(
                                startFeed(1),
                                new RequestLoop(_ -> incrementByKey(1)),
                                new RequestLoop(_ -> incrementByKey(3)),
                                new RequestLoop(_ -> incrementRows(id -> id == 4))))
                .toList();

        script.simulator.advanceTime(Duration.ofSeconds(30));
        stopLoops(loops);

        assertThat(loops)
                .map(loop -> Duration.ofNanos(loop.maxLatencyNanos))
                .allMatch(latency -> latency.toSeconds() < 6);
        assertThat(script.queryRows())
                .containsEntry(
                        2L,
                        new Row(
                                0,
                                hotRowLoops.stream()
                                        .mapToLong(loop -> loop.answeredCount)
                                        .sum()));
    }
}
