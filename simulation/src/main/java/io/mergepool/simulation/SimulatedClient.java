package io.mergepool.simulation;

import com.google.common.base.Throwables;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.key.PartitionRanges;
import io.mergepool.format.vector.Values;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.PartitionRange;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.ShardHost;
import io.mergepool.shard.ledger.RequestOutcome;
import io.mergepool.simulation.InvariantViolation.Invariant;
import io.mergepool.storage.scan.RowMutation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** One producer on one shard. It sends a request at a time and repeats it, with the same id, until it is answered. */
final class SimulatedClient implements Client {
    /** About 9 rows, so that a DELETE has one part, as the reference requires, and a wide UPDATE has several. */
    static final long MUTATION_PART_BYTES = 800;

    private static final int ID_COUNT = 48;
    private static final long MAX_BULK_IDLE_MILLIS = 1500;

    private final SimulatedCluster cluster;
    private final Simulator simulator;
    private final ReferenceShard reference;
    private final int writerIndex;
    private final long maxIdleMillis;
    /** Such a client does not wait for an owner that is cut off, so it also writes just after a change of leader. */
    private final boolean isBulkLoader;

    private final SimulatedProcess process;
    private final VersionedFeed versionedFeed;
    private final List<Function<ShardHost, CompletableFuture<Void>>> answeredRequests = new ArrayList<>();
    /** Has the columns that this client has added itself, so that batches of all widths mix. */
    private TestTable batchTable;

    /** The table as of the last failed request, like a catalog that is read again only then. */
    private TestTable mutationTable;

    private long batchNumber;

    private long requestCount;
    private boolean isStopping;
    private boolean isBusy;

    SimulatedClient(SimulatedCluster cluster, ReferenceShard reference, int writerIndex, long maxIdleMillis) {
        this.cluster = cluster;
        this.simulator = cluster.simulator;
        this.reference = reference;
        this.batchTable = cluster.table;
        this.mutationTable = cluster.table;
        this.writerIndex = writerIndex;
        this.versionedFeed = new VersionedFeed(simulator, reference, writerIndex);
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
        } else if (choice < 0.12
                && cluster.table.schema().partitionColumnIndex().isPresent()) {
            sendPartitionDrop(requestId);
        } else if (0.68 <= choice && choice < 0.7) {
            sendAddedColumn();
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
        SimulatedNode node = simulator.drawElement(List.copyOf(cluster.getNodes()));
        boolean wasDropped = reference.isDropped()
                && !cluster.logDamage.isDroppedDuringDamage(reference.id)
                && !cluster.manifestDamage.isDroppedDuringRollback(reference.id);
        Function<ShardHost, CompletableFuture<Void>> request = host -> new BlindWriter(cluster, host)
                .commitRows(Map.of(reference.id, rows), requestId, SimulatedNetwork.CALL_TIMEOUT)
                .thenRun(() -> {});
        var _ = cluster.network
                .callServer(process, node.process, () -> request.apply(node.host))
                .whenComplete((_, error) -> {
                    if (error != null) {
                        checkError(node, error);
                        if (reference.isDropped()) {
                            isBusy = false;
                        } else {
                            process.schedule(
                                    simulator.drawMillis(0, isBulkLoader ? 50 : 500), () -> sendRows(rows, requestId));
                        }
                        return;
                    }
                    simulator.checkInvariant(
                            !wasDropped,
                            Invariant.ANSWERS_EQUAL_REFERENCE,
                            () -> "a write to a dropped shard was acknowledged");
                    simulator.recordEvent("direct append acknowledged", node.process.getName());
                    answeredRequests.add(request);
                    reference.confirmDirectAppend(writerIndex);
                    cluster.findClaimants(reference.id).forEach(this::startRead);
                    process.execute(this::scheduleRequest);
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
        PartitionRange range = new PartitionRanges(cluster.table.schema())
                .selectValue(Values.createScalar(ids.getFirst() / TestTable.IDS_PER_DAY));
        reference.beginWrite(
                writerIndex,
                ids.stream()
                        .map(id -> Map.entry(id, Optional.<TestTable.Row>empty()))
                        .toList());
        versionedFeed.forgetIds(ids);
        cluster.bucketChecker.expectPartitionDrop(reference.id, requestId, ids::contains);
        sendRequest(host -> host.dropPartitions(reference.id, range, requestId), _ -> {
            simulator.recordEvent("partition dropped", "");
            reference.confirmWrite(writerIndex);
        });
    }

    /** The manifest of a dropped shard has no schema. */
    private TestTable readTable() {
        Manifest manifest = cluster.bucketChecker.getManifest(reference.id);
        return manifest.getIsDropped() ? cluster.table : new TestTable(TableSchema.fromMessage(manifest.getSchema()));
    }

    private void sendAddedColumn() {
        TestTable extended = readTable().addColumn();
        sendRequest(host -> host.extendSchema(reference.id, extended.schema()), _ -> {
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
        Supplier<RowMutation> mutation = () -> mutationTable.createMutation(idFilter, _ -> Optional.empty());
        sendRequest(host -> host.mutate(reference.id, mutation.get(), false, requestId), outcome -> {
            long changedRowCount = outcome.changedRowCount();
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
        Supplier<RowMutation> mutation = () -> mutationTable.createMutation(
                id -> id == ReferenceShard.COUNTER_ID || id % divisor == remainder,
                row -> Optional.of(new TestTable.Row(row.value(), row.counter() + 1)));
        reference.beginIncrement();
        sendRequest(
                host -> host.mutate(reference.id, mutation.get(), false, requestId), _ -> reference.confirmIncrement());
    }

    private <T> void sendRequest(Function<ShardHost, CompletableFuture<T>> request, Consumer<T> answerHandler) {
        Runnable retry =
                () -> process.schedule(simulator.drawMillis(20, 500), () -> sendRequest(request, answerHandler));
        List<SimulatedNode> nodes = cluster.findClaimants(reference.id);
        if (reference.isDropped()) {
            isBusy = false;
            return;
        }
        if (nodes.isEmpty()) {
            retry.run();
            return;
        }
        SimulatedNode node = simulator.drawElement(nodes);
        var _ = cluster.network
                .callServer(process, node.process, () -> request.apply(node.host))
                .whenComplete((answer, error) -> {
                    if (answer instanceof RequestOutcome outcome && !outcome.isComplete()) {
                        simulator.recordEvent("statement part applied", node.process.getName());
                        process.execute(() -> sendRequest(request, answerHandler));
                        return;
                    }
                    if (error == null) {
                        answeredRequests.add(host -> request.apply(host).thenRun(() -> {}));
                        simulator.recordEvent("write acknowledged", node.process.getName());
                        answerHandler.accept(answer);
                        process.execute(this::scheduleRequest);
                        return;
                    }
                    mutationTable = readTable();
                    checkError(node, error);
                    retry.run();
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
