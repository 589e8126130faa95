package io.mergepool.simulation;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.HostContext;
import io.mergepool.simulation.InvariantViolation.Invariant;
import io.mergepool.simulation.PrecedenceGraph.Operation;
import io.mergepool.simulation.TenantHistory.Attempt;
import io.mergepool.simulation.TenantHistory.Change;
import io.mergepool.simulation.TenantHistory.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * One tenant's overlapping blind writes and queries, over several shards and tables and through any node. A {@link TenantHistory}
 * checks them. Attempts of one write overlap, those that time out keep running, and some failed writes are abandoned.
 */
final class TenantClient implements Client {
    private static final int MAX_PENDING_WRITE_COUNT = 4;
    private static final int PRODUCER_COUNT = 3;
    private static final int HOT_ID_COUNT = 4;

    private final SimulatedCluster cluster;
    private final Simulator simulator;
    private final SimulatedProcess process;
    private final List<ShardId> shards;
    private final TenantHistory history;
    private final double statementProbability;
    private final List<Runnable> repeats = new ArrayList<>();
    private int pendingWriteCount;
    private boolean isStopping;

    TenantClient(SimulatedCluster cluster, String tenantName, List<ShardId> shards) {
        this.cluster = cluster;
        this.simulator = cluster.simulator;
        this.process = new SimulatedProcess(simulator, "client");
        this.shards = shards;
        this.history = new TenantHistory(simulator, tenantName);
        this.statementProbability = simulator.drawElement(List.of(0.0, 0.05, 0.15));
    }

    @Override
    public void scheduleRequest() {
        process.schedule(simulator.drawMillis(0, simulator.drawBoolean(0.8) ? 30 : 1500), () -> {
            if (!isStopping) {
                startRequest();
                scheduleRequest();
            }
        });
    }

    @Override
    public void stopWriting() {
        isStopping = true;
    }

    @Override
    public boolean isBusy() {
        return pendingWriteCount > 0;
    }

    @Override
    public void checkFinalState() {
        CompletableFuture<Void> query = new CompletableFuture<>();
        repeatQuery(query);
        simulator.waitForResult(query);
        history.checkCommitOrder();
    }

    private void repeatQuery(CompletableFuture<Void> success) {
        var _ = sendQuery(shards).whenComplete((_, error) -> {
            if (error == null) {
                success.complete(null);
            } else {
                process.schedule(Duration.ofSeconds(1), () -> repeatQuery(success));
            }
        });
    }

    private void startRequest() {
        double choice = simulator.random.nextDouble();
        if (choice < statementProbability) {
            sendStatement(simulator.drawElement(shards));
        } else if (choice > 0.9 && !repeats.isEmpty()) {
            simulator.drawElement(repeats).run();
        } else if (choice > 0.45 && pendingWriteCount < MAX_PENDING_WRITE_COUNT) {
            startWrite();
        } else {
            var _ = sendQuery(drawShards());
        }
    }

    private List<ShardId> drawShards() {
        List<ShardId> shuffledShards = new ArrayList<>(shards);
        Collections.shuffle(shuffledShards, simulator.random);
        return shuffledShards.subList(0, simulator.random.nextInt(shards.size()) + 1);
    }

    private List<Change> drawChanges() {
        boolean isLarge = simulator.drawBoolean(0.05);
        return Stream.generate(() -> new Change(
                        simulator.random.nextLong(isLarge ? TenantHistory.FIRST_MARKER_ID : HOT_ID_COUNT),
                        simulator.drawBoolean(0.25)))
                .limit(simulator.random.nextInt(isLarge ? 40 : 3))
                .toList();
    }

    private void startWrite() {
        Map<ShardId, List<Change>> changesByShard = new LinkedHashMap<>();
        drawShards().forEach(shard -> changesByShard.put(shard, drawChanges()));
        Write write = history.createWrite(changesByShard);
        // All tenants use the same ids, and producers use some batch numbers again for other content.
        RequestId requestId = RequestId.newBuilder()
                .setProducerId("producer-" + simulator.random.nextInt(PRODUCER_COUNT))
                .setBatchNumber(simulator.drawBoolean(0.2) ? 1 : write.number + 1)
                .setFingerprint(write.number)
                .build();
        repeats.add(() -> {
            var _ = sendAttempt(write, requestId);
        });
        if (simulator.drawBoolean(0.3)) {
            process.schedule(simulator.drawMillis(0, 50), repeats.getLast());
        }
        pendingWriteCount++;
        sendWrite(write, requestId);
    }

    private void sendWrite(Write write, RequestId requestId) {
        var _ = sendAttempt(write, requestId).whenComplete((_, error) -> {
            if (error == null || (!isStopping && simulator.drawBoolean(0.3))) {
                pendingWriteCount--;
            } else {
                process.schedule(simulator.drawMillis(20, 500), () -> sendWrite(write, requestId));
            }
        });
    }

    private <T> CompletableFuture<T> callAnyNode(Function<SimulatedNode, CompletableFuture<T>> handler) {
        return cluster.callAnyNode(process, handler);
    }

    /** The history gets the node's response even if the client does not. */
    private CompletableFuture<CommitOutcome> sendAttempt(Write write, RequestId requestId) {
        return callAnyNode(node -> {
            Attempt attempt = write.beginAttempt(node.process.getName());
            Map<ShardId, byte[]> rowsByShard = new LinkedHashMap<>();
            attempt.listRows()
                    .forEach((shard, rows) -> rowsByShard.put(
                            shard, BatchCodec.encode(cluster.table.createBatch(List.copyOf(rows.entrySet())))));

            CommitRequest.Builder request = node.writer.createRequest(rowsByShard, requestId).toBuilder();
            request.getRecordBuilder().setOutcome(attempt.getOutcome());
            return node.writer
                    .commitRecord(
                            cluster.homeStreams.applyAsInt(shards.getFirst()),
                            request.build(),
                            simulator.drawMillis(0, 8000))
                    .whenComplete((outcome, error) -> {
                        if (error == null) {
                            handleCommit(attempt, outcome);
                        } else {
                            handleError(attempt, node, HostContext.unwrapError(error));
                        }
                    });
        });
    }

    private void handleCommit(Attempt attempt, CommitOutcome outcome) {
        simulator.recordEvent("record committed", attempt.toString());
        simulator.runCheck(() -> attempt.confirmOutcome(outcome));
        if (simulator.drawBoolean(0.3)) {
            var _ = sendQuery(drawShards());
        }
    }

    private void handleError(Attempt attempt, SimulatedNode node, Throwable error) {
        boolean isExpected = SimulatedClient.isExpectedError(cluster, shards.getFirst(), error);
        simulator.checkInvariant(
                isExpected || !node.isProtected(),
                Invariant.NO_UNEXPECTED_ERROR,
                () -> Throwables.getStackTraceAsString(error));
        if (isExpected && !MergepoolException.hasCode(error, ErrorCode.UNAVAILABLE)) {
            simulator.recordEvent("record refused", attempt.toString());
            attempt.confirmRefusal(MergepoolException.hasCode(error, ErrorCode.RETRY_LATER));
        } else {
            simulator.recordEvent("record outcome unknown", attempt.toString());
        }
    }

    private CompletableFuture<Void> sendQuery(List<ShardId> queriedShards) {
        return callAnyNode(node -> {
            Operation query = history.beginOperation("query", node.process.getName());
            return new SimulatedQuery(cluster, node)
                    .readShards(queriedShards)
                    .thenAccept(rowsByShard -> simulator.runCheck(() -> history.confirmQuery(query, rowsByShard)));
        });
    }

    /** Rewrites rows with their own values: a lost update would revert or revive them. */
    private void sendStatement(ShardId shard) {
        SimulatedStatement.Evaluator evaluator = snapshot -> Map.of(
                shard,
                cluster.table.createBatch(requireNonNull(snapshot.get(shard)).entrySet().stream()
                        .filter(row -> row.getKey() < HOT_ID_COUNT)
                        .map(row -> Map.entry(row.getKey(), Optional.of(row.getValue())))
                        .toList()));
        var _ = callAnyNode(node -> new SimulatedStatement(cluster, node, List.of(shard), false, evaluator)
                .executeStatement(simulator.drawMillis(0, 100)));
    }
}
