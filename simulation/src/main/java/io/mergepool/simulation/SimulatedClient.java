package io.mergepool.simulation;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.ShardId;
import io.mergepool.simulation.InvariantViolation.Invariant;
import io.mergepool.simulation.TestTable.Row;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** One producer on one shard. It sends a request at a time and repeats it, with the same id, until it is answered. */
final class SimulatedClient implements Client {
    private static final int ID_COUNT = 48;
    private static final long MAX_BULK_IDLE_MILLIS = 1500;

    private final SimulatedCluster cluster;
    private final Simulator simulator;
    private final ReferenceShard reference;
    private final int writerIndex;
    private final long maxIdleMillis;
    private final boolean hasCatalog;
    /** Such a client does not wait for an owner that is cut off, so it also writes just after a change of leader. */
    private final boolean isBulkLoader;

    private final SimulatedProcess process;
    private final VersionedFeed versionedFeed;
    private final List<Function<SimulatedNode, CompletableFuture<CommitOutcome>>> answeredRequests = new ArrayList<>();
    /** Has the columns that this client has added itself, so that batches of all widths mix. */
    private TestTable batchTable;

    private long batchNumber;

    private long requestCount;
    private boolean isStopping;
    private boolean isBusy;

    /** @param hasCatalog whether the shard is the only one of a table in the catalog. If not, all requests are blind writes */
    SimulatedClient(
            SimulatedCluster cluster,
            ReferenceShard reference,
            int writerIndex,
            long maxIdleMillis,
            boolean hasCatalog) {
        this.hasCatalog = hasCatalog;
        this.cluster = cluster;
        this.simulator = cluster.simulator;
        this.reference = reference;
        this.batchTable = cluster.table;

        this.writerIndex = writerIndex;
        // Without a catalog the stream may change, and the new one does not recognize the repeat of an unanswered
        // write.
        this.versionedFeed = new VersionedFeed(simulator, reference, writerIndex, hasCatalog);
        this.isBulkLoader = simulator.drawBoolean(0.25);
        this.maxIdleMillis = isBulkLoader ? MAX_BULK_IDLE_MILLIS : maxIdleMillis;
        this.process = new SimulatedProcess(simulator, "client");
    }

    static boolean isRetriable(Throwable error) {
        return error instanceof MergepoolException exception
                && exception.getCode().isRetriable();
    }

    /** A request that opens its shard again finds it missing if, and only if, a drop has marked the manifest meanwhile. */
    static boolean isExpectedError(SimulatedCluster cluster, ShardId shard, Throwable error) {
        return isRetriable(error)
                || cluster.logDamage.isReportOfDamage(error)
                || (MergepoolException.hasCode(error, ErrorCode.NOT_FOUND)
                        && cluster.bucketChecker.getManifest(shard).getIsDropped());
    }

    @Override
    public void scheduleRequest() {
        isBusy = false;
        // Bursts make requests of different clients share WAL slots and conflict with each other.
        process.schedule(simulator.drawMillis(0, simulator.drawBoolean(0.6) ? 10 : maxIdleMillis), this::startRequest);
    }

    @Override
    public void stopWriting() {
        isStopping = true;
    }

    @Override
    public boolean isBusy() {
        return isBusy;
    }

    private void startRequest() {
        if (isStopping) {
            return;
        }
        isBusy = true;
        if (simulator.drawBoolean(0.05)) {
            // The producer restarts and uses its numbers again, for other content.
            batchNumber = 0;
        }
        RequestId requestId = RequestId.newBuilder()
                .setProducerId("producer-" + reference.id.getShardIndex() + "-" + writerIndex)
                .setBatchNumber(++batchNumber)
                .setFingerprint(++requestCount)
                .build();
        double choice = simulator.random.nextDouble();
        if (isBulkLoader) {
            sendBatch(requestId);
        } else if (choice < 0.08 && !answeredRequests.isEmpty()) {
            sendRequest(simulator.drawElement(answeredRequests), _ -> {});
        } else if (!hasCatalog) {
            sendBatch(requestId);
        } else if (choice < 0.12
                && cluster.table.schema().partitionColumnIndex().isPresent()) {
            sendPartitionDrop(requestId);
        } else if (0.68 <= choice && choice < 0.7) {
            sendAddedColumn(requestId);
        } else if (choice < 0.7) {
            sendBatch(requestId);
        } else if (choice < 0.8) {
            sendDelete(requestId);
        } else {
            sendIncrement(requestId);
        }
    }

    private void sendBatch(RequestId requestId) {
        int writerCount = reference.getWriterCount();
        int idWindow = simulator.drawBoolean(0.5) ? 3 : ID_COUNT / writerCount;
        int firstIndex = simulator.random.nextInt(ID_COUNT / writerCount - idWindow + 1);
        List<Map.Entry<Long, Optional<TestTable.Row>>> changes = Stream.generate(() -> Map.entry(
                        simulator.drawBoolean(0.2)
                                ? simulator.drawElement(listOwnPartitionIds())
                                : (long) (firstIndex + simulator.random.nextInt(idWindow)) * writerCount + writerIndex,
                        Optional.of(new TestTable.Row(
                                        (long) batchTable.countAddedColumns() * TestTable.VALUES_PER_WIDTH
                                                + simulator.random.nextInt(TestTable.VALUES_PER_WIDTH),
                                        0))
                                .filter(_ -> simulator.drawBoolean(0.7))))
                .limit(simulator.random.nextInt(1, 6))
                .toList();
        if (batchTable.schema().versioning() != null) {
            sendRows(BatchCodec.encode(versionedFeed.beginWrite(batchTable, changes)), requestId);
            return;
        }
        RowBatch rows = batchTable.createBatch(changes);
        reference.beginWrite(writerIndex, changes);
        sendRows(BatchCodec.encode(rows), requestId);
    }

    private void sendRows(byte[] rows, RequestId requestId) {
        boolean wasDropped = reference.isDropped()
                && !cluster.logDamage.isDroppedDuringDamage(reference.id)
                && !cluster.manifestDamage.isDroppedDuringRollback(reference.id);
        sendRequest(
                node -> node.writer.commitRows(Map.of(reference.id, rows), requestId, SimulatedNetwork.CALL_TIMEOUT),
                _ -> {
                    simulator.checkInvariant(
                            !wasDropped,
                            Invariant.ANSWERS_EQUAL_REFERENCE,
                            () -> "a write to a dropped shard was acknowledged");
                    simulator.recordEvent("direct append acknowledged", "");
                    reference.confirmWrite(writerIndex);
                });
    }

    private void startRead(SimulatedNode node) {
        Runnable requireAcknowledgedWrites = reference.beginRead();
        var _ = node.host.awaitAcknowledgedWrites(List.of(reference.id)).thenRun(() -> {
            simulator.recordEvent("read after direct append", node.process.getName());
            requireAcknowledgedWrites.run();
        });
    }

    /** Returns this writer's ids in a partition in which no other writer has any. */
    private List<Long> listOwnPartitionIds() {
        long firstId = ID_COUNT + (long) TestTable.IDS_PER_DAY * writerIndex;
        return LongStream.range(firstId, firstId + TestTable.IDS_PER_DAY)
                .filter(id -> id % reference.getWriterCount() == writerIndex)
                .boxed()
                .toList();
    }

    private void sendPartitionDrop(RequestId requestId) {
        List<Long> ids = listOwnPartitionIds();
        OptionalLong day = OptionalLong.of(ids.getFirst() / TestTable.IDS_PER_DAY);
        reference.beginWrite(
                writerIndex,
                ids.stream()
                        .map(id -> Map.entry(id, Optional.<TestTable.Row>empty()))
                        .toList());
        versionedFeed.forgetIds(ids);
        sendRequest(
                node -> node.editor.commitRequest(
                        reference.id, node.editor.createPartitionDrop(reference.id, day, requestId)),
                _ -> {
                    simulator.recordEvent("partition dropped", "");
                    reference.confirmWrite(writerIndex);
                });
    }

    /** The manifest of a dropped shard has no schema. */
    private TestTable readTable() {
        Manifest manifest = cluster.bucketChecker.getManifest(reference.id);
        return manifest.getIsDropped() ? cluster.table : new TestTable(TableSchema.fromMessage(manifest.getSchema()));
    }

    private void sendAddedColumn(RequestId requestId) {
        TestTable extended = readTable().addColumn();
        sendRequest(
                node -> node.editor.commitRequest(
                        reference.id, node.editor.createColumnAddition(reference.id, extended, requestId)),
                _ -> {
                    simulator.recordEvent("column added", "");
                    batchTable = extended;
                });
    }

    private void sendDelete(RequestId requestId) {
        long firstId = simulator.random.nextInt(ID_COUNT);
        Predicate<Long> idFilter =
                id -> id % reference.getWriterCount() == writerIndex && id >= firstId && id < firstId + 8;
        List<Long> ids =
                reference.listIds(writerIndex).stream().filter(idFilter).toList();
        reference.beginWrite(
                writerIndex,
                ids.stream()
                        .map(id -> Map.entry(id, Optional.<TestTable.Row>empty()))
                        .toList());
        sendStatement(requestId, idFilter, _ -> Optional.empty(), outcome -> {
            long changedRowCount = outcome.getRowCount();
            simulator.checkInvariant(
                    changedRowCount == ids.size(),
                    Invariant.ANSWERS_EQUAL_REFERENCE,
                    () -> "DELETE of %s changed %d rows".formatted(ids, changedRowCount));
            reference.confirmWrite(writerIndex);
        });
    }

    /** Also rewrites other writers' rows with their own values: a lost update would revert or revive them. */
    private void sendIncrement(RequestId requestId) {
        int divisor = simulator.drawBoolean(0.3) ? 1 : 8;
        int remainder = simulator.random.nextInt(divisor);
        reference.beginIncrement();
        // The simulated retention is shorter than a snapshot may last, so statements skip the ExpiryChecker's rows.
        sendStatement(
                requestId,
                id -> id == ReferenceShard.COUNTER_ID
                        || (id % divisor == remainder && !reference.expiryChecker.hasId(id)),
                row -> Optional.of(new TestTable.Row(row.value(), row.counter() + 1)),
                _ -> reference.confirmIncrement());
    }

    private void sendStatement(
            RequestId requestId,
            Predicate<Long> idFilter,
            Function<Row, Optional<Row>> change,
            Consumer<CommitOutcome> outcomeHandler) {
        List<ShardId> shards = List.of(reference.id);
        SimulatedStatement.Planner planner = (tables, _, snapshot) -> SimulatedStatement.createEvaluation(
                shards,
                Map.of(
                        reference.id,
                        tables.apply(reference.id)
                                .changeRows(requireNonNull(snapshot.get(reference.id)), idFilter, change)));
        Duration evaluationTime = simulator.drawMillis(0, simulator.drawBoolean(0.3) ? 500 : 0);
        sendRequest(
                node -> new SimulatedStatement(cluster, node, shards, false, requestId, planner)
                        .executeStatement(evaluationTime),
                outcomeHandler);
    }

    private void sendRequest(
            Function<SimulatedNode, CompletableFuture<CommitOutcome>> request, Consumer<CommitOutcome> outcomeHandler) {
        SimulatedNode node = simulator.drawElement(List.copyOf(cluster.getNodes()));
        var _ = cluster.network
                .callServer(process, node.process, () -> request.apply(node))
                .whenComplete((outcome, error) -> {
                    if (error == null) {
                        answeredRequests.add(request);
                        outcomeHandler.accept(outcome);
                        cluster.findClaimants(reference.id).forEach(this::startRead);
                        process.execute(this::scheduleRequest);
                        return;
                    }
                    checkError(node, error);
                    if (reference.isDropped()) {
                        isBusy = false;
                    } else {
                        process.schedule(
                                simulator.drawMillis(0, isBulkLoader ? 50 : 500),
                                () -> sendRequest(request, outcomeHandler));
                    }
                });
    }

    private void checkError(SimulatedNode node, Throwable error) {
        simulator.checkInvariant(
                isExpectedError(cluster, reference.id, error) || !node.isProtected(),
                Invariant.NO_UNEXPECTED_ERROR,
                () -> Throwables.getStackTraceAsString(error));
        simulator.recordEvent(
                MergepoolException.hasCode(error, ErrorCode.RETRY_LATER) ? "write refused" : "write failed", "");
    }
}
