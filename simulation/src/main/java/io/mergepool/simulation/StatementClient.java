package io.mergepool.simulation;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.collect.Maps;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.ShardId;
import io.mergepool.protocol.TableRead;
import io.mergepool.shard.HostContext;
import io.mergepool.simulation.InvariantViolation.Invariant;
import io.mergepool.simulation.StatementHistory.Change;
import io.mergepool.simulation.StatementHistory.Snapshot;
import io.mergepool.simulation.TestTable.Row;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * One tenant's overlapping statements, blind writes, table edits and queries on a few keys, through any node. A
 * {@link StatementHistory} checks them. Attempts of one request overlap, and those that time out keep running.
 */
final class StatementClient implements Client {
    private enum StatementKind {
        INSERT,
        UPDATE,
        DELETE
    }

    private static final int MAX_PENDING_REQUEST_COUNT = 6;
    private static final int MAX_RUNNING_ATTEMPT_COUNT = 2;
    private static final int DAY_COUNT = 3;
    private static final int MAX_VERSION_LAG = 8;

    private final SimulatedCluster cluster;
    private final Simulator simulator;
    private final SimulatedProcess process;
    private final List<ShardId> shards;
    private final StatementHistory history;
    private final List<Long> ids;
    private final double statementProbability;
    private final double dropProbability;
    private final double bulkProbability;
    private final boolean hasFrequentBulkCommits;
    private final List<Runnable> repeats = new ArrayList<>();
    /** By table id, with the columns whose addition is acknowledged. */
    private final Map<Long, TestTable> tablesById = new HashMap<>();

    private long requestCount;
    private long changeCount;
    private int pendingRequestCount;
    private int pendingStatementCount;
    private boolean isStopping;

    /** @param shards all shards of the tenant, whose tables must be in its catalog */
    StatementClient(SimulatedCluster cluster, LogChecker log, List<ShardId> shards, boolean hasFrequentBulkCommits) {
        this.cluster = cluster;
        this.simulator = cluster.simulator;
        this.process = new SimulatedProcess(simulator, "client");
        this.shards = shards;
        this.hasFrequentBulkCommits = hasFrequentBulkCommits;
        this.history = new StatementHistory(simulator, cluster.table.schema().versioning() != null);
        int usedIdsPerDay = simulator.drawElement(List.of(1, 3, 8));
        this.ids = LongStream.range(0, DAY_COUNT * TestTable.IDS_PER_DAY)
                .filter(id -> id % TestTable.IDS_PER_DAY < usedIdsPerDay)
                .boxed()
                .toList();
        this.statementProbability = simulator.drawElement(List.of(0.05, 0.2, 0.4));
        this.dropProbability = simulator.drawElement(List.of(0.0, 0.02, 0.06));
        this.bulkProbability =
                simulator.drawElement(hasFrequentBulkCommits ? List.of(0.3, 0.6, 1.0) : List.of(0.0, 0.0, 0.3));
        cluster.bucketChecker.setBulkCommitChecker((manifest, rows) -> history.addStoredRows(manifest, rows));
        log.setSlotHandler(history::handleCommittedSlot);
    }

    @Override
    public void scheduleRequest() {
        process.schedule(simulator.drawMillis(0, simulator.drawBoolean(0.85) ? 60 : 1000), () -> {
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
        return pendingRequestCount > 0;
    }

    @Override
    public void checkFinalState() {
        simulator.waitForResult(repeatCall(() -> sendQuery(shards), _ -> {}));
        simulator.waitUntil(
                history::areAcknowledgedRecordsLogged,
                Duration.ofMinutes(2),
                () -> "the committed slots have every acknowledged record");
        history.checkHistory();
    }

    private void startRequest() {
        if (simulator.drawBoolean(0.05) && !repeats.isEmpty()) {
            simulator.drawElement(repeats).run();
        } else if (simulator.drawBoolean(0.2) || pendingRequestCount >= MAX_PENDING_REQUEST_COUNT) {
            var _ = sendQuery(drawSubset(shards));
        } else if (simulator.drawBoolean(dropProbability)) {
            sendPartitionDrop(simulator.drawElement(shards));
        } else if (cluster.table.schema().partitionColumnIndex().isPresent()
                && simulator.drawBoolean(dropProbability)) {
            sendRetentionChangeAndDrop(simulator.drawElement(shards));
        } else if (simulator.drawBoolean(0.02)) {
            sendAddedColumn(simulator.drawElement(shards));
        } else if (simulator.drawBoolean(statementProbability)
                && pendingStatementCount < MAX_PENDING_REQUEST_COUNT / 2) {
            sendStatement();
        } else {
            sendBlindWrite();
        }
    }

    private <T> List<T> drawSubset(List<T> elements) {
        List<T> shuffledElements = new ArrayList<>(elements);
        Collections.shuffle(shuffledElements, simulator.random);
        int maxCount = simulator.drawBoolean(0.7) ? Math.min(2, elements.size()) : elements.size();
        return shuffledElements.subList(0, simulator.random.nextInt(maxCount) + 1);
    }

    private TestTable getTable(ShardId shard) {
        return tablesById.getOrDefault(shard.getTableId(), cluster.table);
    }

    /** Values rise with time and often tie. Counters are unique. */
    private Row drawRow(TestTable table) {
        return new Row(
                (long) table.countAddedColumns() * TestTable.VALUES_PER_WIDTH
                        + requestCount / 4
                        + simulator.random.nextInt(MAX_VERSION_LAG),
                ++changeCount);
    }

    private static RowBatch createBatch(TestTable table, List<Change> changes) {
        return table.createBatch(
                changes.stream()
                        .map(change ->
                                Map.entry(change.id(), Optional.of(change.row()).filter(_ -> !change.isTombstone())))
                        .toList(),
                index -> changes.get(index).row().value());
    }

    private static RequestId createRequestId(long requestNumber) {
        return RequestId.newBuilder()
                .setProducerId("statements")
                .setBatchNumber(requestNumber)
                .build();
    }

    private void sendBlindWrite() {
        long requestNumber = ++requestCount;
        Map<ShardId, List<Change>> changesByShard = new LinkedHashMap<>();
        Map<ShardId, byte[]> rowsByShard = new LinkedHashMap<>();
        for (ShardId shard : drawSubset(shards)) {
            List<Change> changes = drawSubset(ids).stream()
                    .map(id -> new Change(id, drawRow(getTable(shard)), simulator.drawBoolean(0.25)))
                    .toList();
            changesByShard.put(shard, changes);
            rowsByShard.put(shard, BatchCodec.encode(createBatch(getTable(shard), changes)));
        }
        sendRecord(
                requestNumber,
                history.addWrite(requestNumber, changesByShard),
                node -> node.writer.createRequest(rowsByShard, createRequestId(requestNumber)).toBuilder(),
                () -> {});
    }

    private void sendPartitionDrop(ShardId shard) {
        long requestNumber = ++requestCount;
        OptionalLong day = cluster.table.schema().partitionColumnIndex().isPresent() && simulator.drawBoolean(0.7)
                ? OptionalLong.of(simulator.random.nextLong(DAY_COUNT))
                : OptionalLong.empty();
        sendRecord(
                requestNumber,
                history.addPartitionDrop(requestNumber, shard.getTableId(), day),
                node -> node.editor.createPartitionDrop(shard, day, createRequestId(requestNumber)),
                () -> simulator.recordEvent(day.isEmpty() ? "table truncated" : "partition dropped", ""));
    }

    /** A node drops a partition under the setting in its replica, while another request changes that setting. */
    private void sendRetentionChangeAndDrop(ShardId shard) {
        cluster.getNodes().stream()
                .flatMap(node -> node.editor.findTable(shard).stream())
                .findFirst()
                .ifPresent(table -> {
                    long dropNumber = ++requestCount;
                    long day = simulator.random.nextLong(DAY_COUNT);
                    sendRecord(
                            dropNumber,
                            history.addRetentionDrop(dropNumber, shard.getTableId(), table.getRetentionDays(), day),
                            node -> node.editor.createRetentionDrop(shard, table, day, createRequestId(dropNumber)),
                            () -> simulator.recordEvent("retention drop acknowledged", ""));
                });
        long changeNumber = ++requestCount;
        int retentionDays = Math.toIntExact(changeNumber);
        sendRecord(
                changeNumber,
                history.addRetentionChange(changeNumber, shard.getTableId(), retentionDays),
                node -> node.editor.createRetentionChange(shard, retentionDays, createRequestId(changeNumber)),
                () -> {});
    }

    private void sendAddedColumn(ShardId shard) {
        long requestNumber = ++requestCount;
        TestTable extendedTable = getTable(shard).addColumn();
        sendRecord(
                requestNumber,
                history.addWrite(requestNumber, Map.of()),
                node -> node.editor.createColumnAddition(shard, extendedTable, createRequestId(requestNumber)),
                () -> tablesById.merge(
                        shard.getTableId(),
                        extendedTable,
                        BinaryOperator.maxBy(Comparator.comparingInt(TestTable::countAddedColumns))));
    }

    private void sendRecord(
            long requestNumber,
            CommitOutcome outcome,
            Function<SimulatedNode, CommitRequest.Builder> requestFactory,
            Runnable acknowledgementHandler) {
        sendRequest(
                requestNumber,
                (node, cancellationCheck) -> {
                    CommitRequest.Builder request = requestFactory.apply(node);
                    request.getRecordBuilder().setOutcome(outcome);
                    if (request.getWritesCount() > 0 && simulator.drawBoolean(bulkProbability / 3)) {
                        simulator.recordEvent("blind bulk commit sent", "");
                        return node.writer.commitBulkRows(
                                cluster.homeStreams.applyAsInt(shards.getFirst()), request.build(), cancellationCheck);
                    }
                    return node.editor.commitRequest(shards.getFirst(), request);
                },
                acknowledgementHandler);
    }

    /** An UPDATE or DELETE reads its targets. An INSERT may read only other shards. Some read only a few keys. */
    private void sendStatement() {
        long requestNumber = ++requestCount;
        StatementKind kind = simulator.drawElement(List.of(StatementKind.values()));
        List<ShardId> targets = drawSubset(shards);
        Set<ShardId> readShards = new LinkedHashSet<>(kind == StatementKind.INSERT ? List.of() : targets);
        if (readShards.isEmpty() || simulator.drawBoolean(0.5)) {
            readShards.addAll(drawSubset(shards));
        }
        boolean readsByKey = simulator.drawBoolean(0.3);
        List<Long> readIds = readsByKey ? drawSubset(ids) : ids;
        List<ShardId> queriedShards =
                Stream.concat(targets.stream(), readShards.stream()).distinct().toList();
        long maxEvaluationMillis = simulator.drawElement(List.of(0, 0, 300, 2000));
        pendingStatementCount++;
        sendRequest(
                requestNumber,
                (node, cancellationCheck) -> {
                    Consumer<Snapshot> queryHandler = history.beginQuery();
                    SimulatedStatement.Planner planner = (tables, position, rowsByShard) -> {
                        Snapshot snapshot = new Snapshot(position, rowsByShard);
                        queryHandler.accept(snapshot);
                        Map<ShardId, List<Change>> changes = new LinkedHashMap<>();
                        targets.forEach(shard -> changes.put(
                                shard,
                                drawChanges(
                                        kind, tables.apply(shard), requireNonNull(rowsByShard.get(shard)), readIds)));
                        changes.values().removeIf(List::isEmpty);
                        return new SimulatedStatement.Evaluation(
                                Maps.toMap(
                                        changes.keySet(),
                                        shard -> createBatch(tables.apply(shard), requireNonNull(changes.get(shard)))),
                                history.addStatement(
                                        requestNumber,
                                        snapshot,
                                        (shard, id) -> readShards.contains(shard) && readIds.contains(id),
                                        changes),
                                listReads(readShards, readsByKey ? readIds : List.of()));
                    };
                    SimulatedStatement statement = new SimulatedStatement(
                                    cluster,
                                    node,
                                    queriedShards,
                                    kind == StatementKind.INSERT,
                                    createRequestId(requestNumber),
                                    planner)
                            .setCancellationCheck(cancellationCheck)
                            .setUsesBulkCommit(simulator.drawBoolean(bulkProbability));
                    return (simulator.drawBoolean(0.1) ? statement.useTransactionPolicy() : statement)
                            .executeStatement(simulator.drawMillis(0, maxEvaluationMillis));
                },
                () -> {
                    pendingStatementCount--;
                    simulator.recordEvent("statement acknowledged", "");
                });
    }

    /** An UPDATE keeps the value or raises it, and so copies the added columns of the row that it has read. */
    private List<Change> drawChanges(StatementKind kind, TestTable table, Map<Long, Row> rows, List<Long> readIds) {
        if (kind == StatementKind.INSERT) {
            return drawSubset(ids).stream()
                    .map(id -> new Change(id, drawRow(table), false))
                    .toList();
        }
        return readIds.stream()
                .filter(id -> rows.containsKey(id) && simulator.drawBoolean(kind == StatementKind.DELETE ? 0.4 : 0.8))
                .map(id -> {
                    long value = requireNonNull(rows.get(id)).value();
                    return kind == StatementKind.DELETE
                            ? new Change(id, new Row(value, 0), true)
                            : new Change(id, new Row(value + simulator.random.nextInt(3), ++changeCount), false);
                })
                .toList();
    }

    /** @param readIds empty for all keys */
    private List<TableRead> listReads(Set<ShardId> readShards, List<Long> readIds) {
        List<Long> keyHashes =
                readIds.stream().map(cluster.table::computeKeyHash).toList();
        return readShards.stream()
                .map(shard -> SimulatedStatement.createRead(shard).toBuilder()
                        .addAllKeyHashes(keyHashes)
                        .build())
                .toList();
    }

    /**
     * Returns whether the client waits for slow attempts, and cancels those of an acknowledged request. Otherwise it starts one after
     * each call timeout, which is faster than bulk commits can end.
     */
    private boolean limitsAttempts() {
        return hasFrequentBulkCommits;
    }

    /** @param attempt gets a check that throws once the attempt is cancelled */
    private void sendRequest(
            long requestNumber,
            BiFunction<SimulatedNode, Runnable, CompletableFuture<CommitOutcome>> attempt,
            Runnable acknowledgementHandler) {
        CompletableFuture<CommitOutcome> acknowledgement = new CompletableFuture<>();
        List<SimulatedProcess> attemptProcesses = new ArrayList<>();
        Supplier<CompletableFuture<CommitOutcome>> call = () -> cluster.callAnyNode(process, node -> {
            boolean isRepeat = acknowledgement.isDone();
            attemptProcesses.add(node.process);
            Runnable cancellationCheck = () -> {
                if (limitsAttempts() && acknowledgement.isDone() && (isStopping || !isRepeat)) {
                    throw new MergepoolException(ErrorCode.UNAVAILABLE, "The client has cancelled the attempt");
                }
            };
            return attempt.apply(node, cancellationCheck).whenComplete((outcome, error) -> {
                attemptProcesses.remove(node.process);
                if (error != null) {
                    checkError(node, HostContext.unwrapError(error));
                    return;
                }
                simulator.runCheck(() -> history.confirmOutcome(requestNumber, outcome));
                if (limitsAttempts()) {
                    acknowledgement.complete(outcome);
                }
            });
        });
        repeats.add(() -> {
            var _ = call.get();
        });
        if (simulator.drawBoolean(0.1)) {
            process.schedule(simulator.drawMillis(0, 50), repeats.getLast());
        }
        pendingRequestCount++;
        var _ = acknowledgement.thenRun(() -> {
            pendingRequestCount--;
            acknowledgementHandler.run();
        });
        var _ = repeatCall(
                () -> {
                    if (acknowledgement.isDone()) {
                        return acknowledgement;
                    }
                    long runningCount = attemptProcesses.stream()
                            .filter(SimulatedProcess::isAlive)
                            .count();
                    return limitsAttempts() && runningCount >= MAX_RUNNING_ATTEMPT_COUNT
                            ? CompletableFuture.failedFuture(new TimeoutException())
                            : call.get();
                },
                acknowledgement::complete);
    }

    private <T> CompletableFuture<Void> repeatCall(Supplier<CompletableFuture<T>> call, Consumer<T> resultHandler) {
        return call.get()
                .thenAccept(resultHandler)
                .exceptionallyComposeAsync(
                        _ -> repeatCall(call, resultHandler),
                        task -> process.schedule(simulator.drawMillis(20, 500), task));
    }

    private void checkError(SimulatedNode node, Throwable error) {
        simulator.checkInvariant(
                SimulatedClient.isExpectedError(cluster, shards.getFirst(), error) || !node.isProtected(),
                Invariant.NO_UNEXPECTED_ERROR,
                () -> Throwables.getStackTraceAsString(error));
    }

    private CompletableFuture<Void> sendQuery(List<ShardId> queriedShards) {
        return cluster.callAnyNode(process, node -> {
            Consumer<Snapshot> queryHandler = history.beginQuery();
            SimulatedQuery query = new SimulatedQuery(cluster, node);
            return query.readShards(queriedShards)
                    .thenAccept(rowsByShard -> queryHandler.accept(new Snapshot(query.getPosition(), rowsByShard)));
        });
    }
}
