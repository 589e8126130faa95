package io.mergepool.simulation;

import com.google.common.base.Throwables;
import com.google.common.reflect.Reflection;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.format.key.PartitionRanges;
import io.mergepool.format.vector.Values;
import io.mergepool.frontend.statement.PlannedUpdate;
import io.mergepool.frontend.statement.ProducerPool;
import io.mergepool.frontend.statement.SourceTables;
import io.mergepool.frontend.statement.StatementStore;
import io.mergepool.frontend.statement.UpdateExecution;
import io.mergepool.frontend.statement.UpdateServices;
import io.mergepool.memory.MemoryManager;
import io.mergepool.protocol.PartitionRange;
import io.mergepool.protocol.RequestId;
import io.mergepool.query.QueryRunner;
import io.mergepool.query.Session;
import io.mergepool.query.SqlLimits;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.value.Batches;
import io.mergepool.simulation.InvariantViolation.Invariant;
import io.mergepool.simulation.TestTable.Row;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The only writer of a table with several shards. Its statements read that table, so a second evaluation would differ, and
 * they run through the production {@link UpdateExecution} and its statement records on random nodes. Attempts overlap, and
 * those that time out keep running. The table may be dropped once and replaced by another of the same name.
 */
final class StatementClient implements Client {
    private record Request(ToLongFunction<SimulatedWarehouse> attempt, long rowCount, long tableId) {}

    private static final String TENANT_NAME = "tenant";
    /** Day 0 is past the retention period. */
    private static final int FIRST_RETAINED_ID = TestTable.IDS_PER_DAY;

    private static final int RETAINED_DAY_COUNT = 3;
    private static final int RETAINED_ID_COUNT = RETAINED_DAY_COUNT * TestTable.IDS_PER_DAY;
    /** Few enough that a statement has one part on each shard, as the reference requires. */
    private static final int MAX_SELECTED_ROW_COUNT = 6;

    private static final QueryRunner NO_QUERIES = Reflection.newProxy(QueryRunner.class, (_, method, _) -> {
        throw new UnsupportedOperationException("The simulation has no query engine: method=" + method);
    });

    private final SimulatedCluster cluster;
    private final Simulator simulator;
    private final SimulatedProcess process;
    private final List<List<ReferenceShard>> tables;
    private final Map<Long, Row> expectedRows = new TreeMap<>();
    private final List<Request> answeredRequests = new ArrayList<>();
    private int tableIndex;
    private long batchNumber;
    private boolean isStopping;
    private boolean isBusy;

    /** @param tables the shards of each successive table, all with one writer */
    StatementClient(SimulatedCluster cluster, List<List<ReferenceShard>> tables) {
        this.cluster = cluster;
        this.simulator = cluster.simulator;
        this.process = new SimulatedProcess(simulator, "client");
        this.tables = tables;
    }

    @Override
    public void scheduleRequest() {
        isBusy = false;
        process.schedule(simulator.drawMillis(0, simulator.drawBoolean(0.8) ? 10 : 1500), this::startRequest);
    }

    @Override
    public void stopWriting() {
        isStopping = true;
    }

    @Override
    public boolean isBusy() {
        return isBusy;
    }

    private List<ReferenceShard> getShards() {
        return tables.get(tableIndex);
    }

    private TableDefinition getTable() {
        return new TableDefinition(
                TENANT_NAME,
                "table",
                getShards().getFirst().id.getTableId(),
                cluster.table.schema(),
                getShards().size());
    }

    private RequestId createRequestId() {
        return RequestId.newBuilder()
                .setProducerId("statements")
                .setBatchNumber(++batchNumber)
                .build();
    }

    private void startRequest() {
        if (isStopping) {
            return;
        }
        isBusy = true;
        boolean isPartitioned = cluster.table.schema().partitionColumnIndex().isPresent();
        double choice = simulator.random.nextDouble();
        if (choice < 0.1 && !answeredRequests.isEmpty()) {
            sendRequest(simulator.drawElement(answeredRequests), this::scheduleRequest);
        } else if (choice < 0.14 && tableIndex + 1 < tables.size()) {
            getShards().forEach(ReferenceShard::beginDrop);
            replaceDroppedTable();
        } else if (choice < 0.17) {
            sendPartitionDrop(PartitionRange.getDefaultInstance(), _ -> true);
        } else if (choice < 0.25 && isPartitioned) {
            long day = simulator.random.nextLong(1, RETAINED_DAY_COUNT + 1);
            sendPartitionDrop(
                    new PartitionRanges(cluster.table.schema()).selectValue(Values.createScalar(day)),
                    id -> id / TestTable.IDS_PER_DAY == day);
        } else if (choice < 0.33 && isPartitioned) {
            sendExpiredRow();
        } else if (choice < 0.7) {
            sendInsert(FIRST_RETAINED_ID + simulator.random.nextLong(RETAINED_ID_COUNT), this::confirmWrite);
        } else {
            sendMutation(simulator.drawBoolean(0.3));
        }
    }

    private void replaceDroppedTable() {
        if (getShards().stream().allMatch(ReferenceShard::isDropped)) {
            simulator.recordEvent("table replaced", "");
            tableIndex++;
            expectedRows.clear();
            scheduleRequest();
        } else {
            process.schedule(simulator.drawMillis(10, 50), this::replaceDroppedTable);
        }
    }

    /** SELECT * FROM table ORDER BY value, id LIMIT 6 */
    private static List<Map.Entry<Long, Row>> selectRows(Map<Long, Row> rows) {
        return rows.entrySet().stream()
                .sorted(Comparator.comparingLong(entry -> entry.getValue().value()))
                .limit(MAX_SELECTED_ROW_COUNT)
                .map(Map.Entry::copyOf)
                .toList();
    }

    /** Inserts the selected rows under other ids, and one row with {@code constantId}. */
    private void sendInsert(long constantId, Runnable continuation) {
        long offset = simulator.random.nextLong(RETAINED_ID_COUNT);
        Row constantRow = new Row(simulator.random.nextLong(1000), 0);
        Function<Map<Long, Row>, List<Map.Entry<Long, Optional<Row>>>> query = rows -> {
            Map<Long, Optional<Row>> changes = new TreeMap<>(Map.of(constantId, Optional.of(constantRow)));
            selectRows(rows)
                    .forEach(entry -> changes.put(
                            FIRST_RETAINED_ID + (entry.getKey() + offset) % RETAINED_ID_COUNT,
                            Optional.of(entry.getValue().incrementValue())));
            return List.copyOf(changes.entrySet());
        };
        List<Map.Entry<Long, Optional<Row>>> changes = query.apply(expectedRows);
        beginWrite(changes);
        sendStatement(
                createRequestId(),
                (warehouse, table) -> new PlannedUpdate.Insert(
                        table,
                        false,
                        true,
                        () -> Batches.createIterator(
                                List.of(cluster.table.createBatch(query.apply(warehouse.readRows(table)))))),
                changes.size(),
                continuation);
    }

    private void sendMutation(boolean isDelete) {
        List<Map.Entry<Long, Optional<Row>>> changes = selectRows(expectedRows).stream()
                .map(entry -> Map.entry(
                        entry.getKey(),
                        Optional.of(entry.getValue().incrementValue()).filter(_ -> !isDelete)))
                .toList();
        beginWrite(changes);
        sendStatement(
                createRequestId(),
                (warehouse, table) -> new PlannedUpdate.Mutation(
                        table,
                        true,
                        OptionalInt.empty(),
                        SourceTables.NONE,
                        parts -> parts.accept(SimulatedWarehouse.encodeMutation(
                                isDelete,
                                selectRows(warehouse.readRows(table)).stream()
                                        .map(Map.Entry::getKey)
                                        .toList()))),
                changes.size(),
                this::confirmWrite);
    }

    private void sendPartitionDrop(PartitionRange range, LongPredicate isDroppedId) {
        RequestId requestId = beginPartitionDrop(isDroppedId, 0);
        TableDefinition table = getTable();
        ToLongFunction<SimulatedWarehouse> attempt = warehouse -> {
            warehouse.dropPartitions(table, range, requestId).join();
            return 0;
        };
        sendRequest(new Request(attempt, 0, table.tableId()), this::confirmWrite);
    }

    /** The reference expects the removal at once, because a delayed check may apply it before the INSERT returns. */
    private void sendExpiredRow() {
        CompletableFuture<Void> insertion = new CompletableFuture<>();
        sendInsert(simulator.random.nextLong(FIRST_RETAINED_ID), () -> insertion.complete(null));
        PartitionRange range = new PartitionRanges(cluster.table.schema()).selectValuesBelow(Values.createScalar(1L));
        RequestId requestId = beginPartitionDrop(id -> id < FIRST_RETAINED_ID, 0);
        TableDefinition table = getTable();
        ToLongFunction<SimulatedWarehouse> attempt = warehouse -> {
            warehouse.dropExpiredRows(table, range, requestId);
            return 0;
        };
        var _ = insertion.thenRun(() -> sendRequest(new Request(attempt, 0, table.tableId()), () -> {
            simulator.recordEvent("retention enforced", "");
            confirmWrite();
        }));
    }

    private RequestId beginPartitionDrop(LongPredicate isDroppedId, long fingerprintOffset) {
        RequestId requestId = createRequestId();
        beginWrite(LongStream.range(0, FIRST_RETAINED_ID + RETAINED_ID_COUNT)
                .filter(isDroppedId)
                .mapToObj(id -> Map.entry(id, Optional.<Row>empty()))
                .toList());
        RequestId ledgerId = requestId.toBuilder()
                .setFingerprint(requestId.getFingerprint() + fingerprintOffset)
                .build();
        getShards().forEach(shard -> cluster.bucketChecker.expectPartitionDrop(shard.id, ledgerId, isDroppedId::test));
        return requestId;
    }

    private void beginWrite(List<Map.Entry<Long, Optional<Row>>> changes) {
        TestTable.applyChanges(expectedRows, changes);
        int[] shardIndexes = new KeyCodec(cluster.table.schema())
                .computeShardIndexes(
                        cluster.table.createBatch(changes), getShards().size());
        for (ReferenceShard shard : getShards()) {
            shard.beginWrite(
                    0,
                    IntStream.range(0, changes.size())
                            .filter(index -> shardIndexes[index] == shard.id.getShardIndex())
                            .mapToObj(changes::get)
                            .toList());
        }
    }

    private void confirmWrite() {
        getShards().forEach(shard -> shard.confirmWrite(0));
        scheduleRequest();
    }

    private void sendStatement(
            RequestId requestId,
            BiFunction<SimulatedWarehouse, TableDefinition, PlannedUpdate> planner,
            long rowCount,
            Runnable continuation) {
        Request request = new Request(
                warehouse -> executeStatement(warehouse, requestId, planner),
                rowCount,
                getTable().tableId());
        sendRequest(request, () -> {
            answeredRequests.add(request);
            simulator.recordEvent("statement acknowledged", "");
            continuation.run();
        });
    }

    private long executeStatement(
            SimulatedWarehouse warehouse,
            RequestId requestId,
            BiFunction<SimulatedWarehouse, TableDefinition, PlannedUpdate> planner) {
        Coroutine coroutine = warehouse.coroutine();
        StatementStore store = new StatementStore(
                coroutine.createBlockingStore(
                        cluster.bucket.createClient(coroutine.process),
                        () -> cluster.simulator.drawElement(List.of(true, false))),
                SimulatedCluster.STATEMENT_PREFIX + "records/",
                // Expiry times decide which requests are sent, so the system clock would make the trace
                // nondeterministic.
                InstantSource.fixed(Instant.EPOCH));
        Session session = new Session(
                warehouse,
                NO_QUERIES,
                SqlLimits.createDefault(),
                MemoryManager.createUnlimited(),
                TENANT_NAME,
                () -> false);
        return new UpdateExecution(
                        session,
                        new UpdateServices(store, new ProducerPool()),
                        requestId,
                        OptionalLong.empty(),
                        () -> CompletableFuture.completedFuture(null),
                        _ -> planner.apply(warehouse, getTable()))
                .executeUpdate();
    }

    private CompletableFuture<Long> sendAttempt(Request request) {
        SimulatedNode node = simulator.drawElement(List.copyOf(cluster.getNodes()));
        return cluster.network.callServer(
                process,
                node.process,
                () -> Coroutine.startCoroutine(
                        node.process,
                        coroutine -> request.attempt()
                                .applyAsLong(new SimulatedWarehouse(cluster, coroutine, this::getTable))));
    }

    /** Repeats {@code request} until it succeeds, or until it fails with NOT_FOUND because its table is replaced. */
    private void sendRequest(Request request, Runnable continuation) {
        if (simulator.drawBoolean(0.3)) {
            var _ = sendAttempt(request);
        }
        var _ = sendAttempt(request).whenComplete((rowCount, error) -> {
            boolean isReplaced = request.tableId() != getTable().tableId();
            if (error == null) {
                simulator.checkInvariant(
                        rowCount == request.rowCount(),
                        Invariant.ANSWERS_EQUAL_REFERENCE,
                        () -> "a statement changed %d rows, expected %d".formatted(rowCount, request.rowCount()));
                process.execute(continuation);
            } else if (isReplaced && MergepoolException.hasCode(error, ErrorCode.NOT_FOUND)) {
                process.execute(continuation);
            } else {
                simulator.checkInvariant(
                        SimulatedClient.isRetriable(error),
                        Invariant.NO_UNEXPECTED_ERROR,
                        () -> Throwables.getStackTraceAsString(error));
                simulator.recordEvent("statement attempt failed", "");
                process.schedule(simulator.drawMillis(20, 500), () -> sendRequest(request, continuation));
            }
        });
    }
}
