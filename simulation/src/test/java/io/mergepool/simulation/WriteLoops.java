package io.mergepool.simulation;

import static io.mergepool.simulation.ScriptedCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.JobStatus;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.ShardId;
import io.mergepool.protocol.TableRead;
import io.mergepool.shard.ledger.RequestConfiguration;
import io.mergepool.shard.write.BacklogBound;
import io.mergepool.simulation.StatementHistory.Change;
import io.mergepool.simulation.StatementHistory.Snapshot;
import io.mergepool.simulation.TestTable.Row;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Clients that each repeat one kind of write to one shard without a pause, and a pool that sorts each bulk commit after a delay. */
final class WriteLoops {
    /** The bulk kinds are last. */
    enum Kind {
        FEED(Duration.ZERO, false),
        POINT_STATEMENT(Duration.ofMillis(20), false),
        LONG_STATEMENT(Duration.ofMillis(1500), false),
        TRANSACTION(Duration.ofMillis(1000), false),
        BULK_INGEST(Duration.ZERO, true),
        BULK_STATEMENT(Duration.ofMillis(1500), true),
        BULK_TRANSACTION(Duration.ofMillis(1000), true);

        final Duration evaluationTime;
        final boolean isBulk;

        Kind(Duration evaluationTime, boolean isBulk) {
            this.evaluationTime = evaluationTime;
            this.isBulk = isBulk;
        }

        boolean isTransaction() {
            return this == TRANSACTION || this == BULK_TRANSACTION;
        }
    }

    /** One client. All but a transaction also write {@link #SHARED_ID}, which a feed deletes with every other write. */
    private final class Loop {
        final Kind kind;
        final boolean abandonsAttempts;
        final long ownId = loops.size() + 1;
        int acknowledgedCount;
        Duration maxLatency = Duration.ZERO;
        long startNanos;

        Loop(Kind kind, boolean abandonsAttempts) {
            this.kind = kind;
            this.abandonsAttempts = abandonsAttempts;
        }

        void sendRequest() {
            startNanos = simulator.loop.getNanoTime();
            sendAttempt(++requestCount);
        }

        Duration getMaxLatency() {
            return Comparators.max(maxLatency, Duration.ofNanos(simulator.loop.getNanoTime() - startNanos));
        }

        private void sendAttempt(long requestNumber) {
            if (isStopping) {
                return;
            }
            Duration timeout = abandonsAttempts ? simulator.drawMillis(10, 4000) : Duration.ofDays(1);
            long deadlineNanos = simulator.loop.getNanoTime() + timeout.toNanos();
            Runnable cancellationCheck = () -> {
                if (isStopping || simulator.loop.getNanoTime() >= deadlineNanos) {
                    throw new MergepoolException(ErrorCode.UNAVAILABLE, "The client cancelled the request");
                }
            };
            CompletableFuture<CommitOutcome> attempt = kind == Kind.FEED || kind == Kind.BULK_INGEST
                    ? sendBlindWrite(requestNumber, cancellationCheck)
                    : sendStatement(requestNumber, cancellationCheck);
            runningCount++;
            CompletableFuture<Boolean> isAcknowledged = new CompletableFuture<>();
            var _ = attempt.whenComplete((_, error) -> {
                runningCount--;
                isAcknowledged.complete(error == null);
            });
            // The client repeats its request without waiting for the end of the abandoned attempt.
            client.schedule(timeout, () -> isAcknowledged.complete(false));
            var _ = isAcknowledged.thenAccept(result -> client.schedule(REQUEST_INTERVAL, () -> {
                if (result) {
                    acknowledgedCount++;
                    maxLatency = getMaxLatency();
                    sendRequest();
                } else {
                    sendAttempt(requestNumber);
                }
            }));
        }

        private List<Change> createChanges(long requestNumber) {
            Row row = new Row(1, requestNumber);
            Change own = new Change(ownId, row, false);
            return kind.isTransaction()
                    ? List.of(own)
                    : List.of(own, new Change(SHARED_ID, row, kind == Kind.FEED && acknowledgedCount % 2 == 1));
        }

        private CompletableFuture<CommitOutcome> sendBlindWrite(long requestNumber, Runnable cancellationCheck) {
            List<Change> changes = createChanges(requestNumber);
            CommitRequest.Builder request = coordinator
                    .writer
                    .createRequest(
                            Map.of(SHARD, BatchCodec.encode(createBatch(changes))), createRequestId(requestNumber))
                    .toBuilder();
            request.getRecordBuilder().setOutcome(history.addWrite(requestNumber, Map.of(SHARD, changes)));
            return kind.isBulk
                    ? coordinator.writer.commitBulkRows(0, request.build(), cancellationCheck)
                    : coordinator.host.commitRecord(0, request.build(), _ -> cancellationCheck.run());
        }

        private CompletableFuture<CommitOutcome> sendStatement(long requestNumber, Runnable cancellationCheck) {
            List<Change> changes = createChanges(requestNumber);
            List<Long> readIds = kind == Kind.POINT_STATEMENT ? Lists.transform(changes, Change::id) : List.of();
            TableRead read = SimulatedStatement.createRead(SHARD).toBuilder()
                    .addAllKeyHashes(Lists.transform(readIds, script.cluster.table::computeKeyHash))
                    .build();
            SimulatedStatement statement = new SimulatedStatement(
                            script.cluster,
                            coordinator,
                            List.of(SHARD),
                            /* mayInsertKeys= */ true,
                            createRequestId(requestNumber),
                            (_, position, rows) -> new SimulatedStatement.Evaluation(
                                    Map.of(SHARD, createBatch(changes)),
                                    history.addStatement(
                                            requestNumber,
                                            new Snapshot(position, rows),
                                            (_, id) -> readIds.isEmpty() || readIds.contains(id),
                                            Map.of(SHARD, changes)),
                                    List.of(read)))
                    .setUsesBulkCommit(kind.isBulk)
                    .setCancellationCheck(cancellationCheck);
            return (kind.isTransaction() ? statement.useTransactionPolicy() : statement)
                    .executeStatement(kind.evaluationTime);
        }

        @Override
        public String toString() {
            return "%s: acknowledgedCount=%d, maxLatency=%s".formatted(kind, acknowledgedCount, getMaxLatency());
        }
    }

    private static final long SHARED_ID = 0;
    private static final int MIN_REQUEST_COUNT = 3;
    private static final Duration REQUEST_INTERVAL = Duration.ofMillis(200);

    private final ScriptedCluster script = new ScriptedCluster(
            new BacklogBound(1_000_000, 1L << 30, 10_000),
            TestTable.createTable(TestTable.Layout.PARTITIONED_BY_FIRST_KEY),
            RequestConfiguration.DEFAULT,
            this::recordHistory);
    private final Simulator simulator = script.simulator;
    private final SimulatedProcess client = new SimulatedProcess(simulator, "client");
    private final List<Loop> loops = new ArrayList<>();
    private final Map<String, Long> queueNanosByJobId = new HashMap<>();
    private final SimulatedNode coordinator;
    private final Duration poolDelay;
    private StatementHistory history;
    private long requestCount;
    private int runningCount;
    private boolean isStopping;

    /** @param poolDelay for how long each job stays queued */
    WriteLoops(Duration poolDelay) {
        this.poolDelay = poolDelay;
        script.createTable();
        this.coordinator = script.startNode("coordinator");
    }

    private void recordHistory(SimulatedCluster cluster) {
        history = new StatementHistory(cluster.simulator, /* hasVersionColumn= */ false);
        LogChecker log = new LogChecker(cluster.simulator);
        log.setSlotHandler(history::handleCommittedSlot);
        cluster.bucket.addListener(log);
        cluster.bucketChecker.setBulkCommitChecker(history::addStoredRows);
    }

    private static RequestId createRequestId(long requestNumber) {
        return ScriptedCluster.createRequestId("loops", requestNumber);
    }

    private RowBatch createBatch(List<Change> changes) {
        return script.cluster.table.createBatch(Lists.transform(
                changes,
                change -> Map.entry(change.id(), Optional.of(change.row()).filter(_ -> !change.isTombstone()))));
    }

    /** @param abandonsAttempts whether the client gives up after a random time, and then repeats the request */
    void startLoop(Kind kind, boolean abandonsAttempts) {
        Loop loop = new Loop(kind, abandonsAttempts);
        loops.add(loop);
        loop.sendRequest();
    }

    /**
     * Runs until each client that abandons nothing has had some requests acknowledged. Fails if one takes longer than two evaluations and
     * two sorts of every client.
     */
    void awaitProgress() {
        Duration maxLatency = poolDelay.plusSeconds(3).multipliedBy(2L * loops.size());
        List<Loop> checkedLoops =
                loops.stream().filter(loop -> !loop.abandonsAttempts).toList();
        while (checkedLoops.stream().anyMatch(loop -> loop.acknowledgedCount < MIN_REQUEST_COUNT)) {
            runPool();
            assertThat(checkedLoops).allMatch(loop -> loop.getMaxLatency().compareTo(maxLatency) < 0);
        }
    }

    private void runPool() {
        simulator.advanceTime(Duration.ofMillis(250));
        long nowNanos = simulator.loop.getNanoTime();
        script.owner.getStatus().getJobsList().stream()
                .filter(job -> job.getState() == JobStatus.State.QUEUED
                        && job.getTrigger().equals("bulk_commit"))
                .map(job -> job.getJob().getJobId())
                .filter(jobId ->
                        nowNanos - queueNanosByJobId.computeIfAbsent(jobId, _ -> nowNanos) >= poolDelay.toNanos())
                .findFirst()
                .ifPresent(this::runJob);
    }

    private void runJob(String jobId) {
        try {
            var _ = script.beginAttempt(jobId).uploadOutputs().reportResult();
        } catch (MergepoolException error) {
            // Its coordinator may have abandoned the job and deleted its input meanwhile.
            assertThat(error.getMessage()).containsAnyOf("has no job", "Object does not exist");
        }
    }

    /** Returns zero if no client of that kind waits for its requests. */
    Duration getMaxLatency(Kind kind) {
        return loops.stream()
                .filter(loop -> loop.kind == kind && !loop.abandonsAttempts)
                .map(Loop::getMaxLatency)
                .reduce(Duration.ZERO, Comparators::max);
    }

    /** Cancels all requests, which must then end, and checks that the statements were serializable. */
    void checkHistory() {
        isStopping = true;
        simulator.waitUntil(() -> runningCount == 0, Duration.ofSeconds(15), () -> "all cancelled requests end");
        simulator.advanceTime(Duration.ofSeconds(5));
        SimulatedQuery query = new SimulatedQuery(script.cluster, script.owner, /* hasDelays= */ false);
        Map<ShardId, Map<Long, Row>> rows = simulator.waitForResult(query.readShards(List.of(SHARD)));
        history.beginQuery().accept(new Snapshot(query.getPosition(), rows));
        history.checkHistory();
        // Reports a violation.
        simulator.advanceTime(Duration.ofSeconds(1));
    }
}
