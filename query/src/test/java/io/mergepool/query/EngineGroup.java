package io.mergepool.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.PlanFragment;
import io.mergepool.protocol.QueryMessage;
import io.mergepool.protocol.QueryNode;
import io.mergepool.protocol.QuerySelection;
import io.mergepool.protocol.ShardId;
import io.mergepool.query.exchange.QueryLink;
import io.mergepool.query.execution.QueryCluster;
import io.mergepool.query.execution.QueryEngine;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.query.value.SqlValues;
import io.mergepool.storage.ShardRead;
import io.mergepool.storage.ShardSnapshot;
import io.mergepool.storage.ShardTable;
import io.mergepool.storage.StateHistory;
import io.mergepool.storage.scan.ColumnPageCache;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Query engines in one process, with real shards. Shard {@code i} belongs to node {@code i % nodeCount}. */
final class EngineGroup implements AutoCloseable {
    static final QueryOptions OPTIONS = new QueryOptions("tenant", "", Long.MAX_VALUE, Duration.ofSeconds(60));

    final List<Member> members = new ArrayList<>();
    /** Moves each shard of a table by this many nodes. */
    final Map<Long, Integer> rotationsByTableId = new ConcurrentHashMap<>();

    final AtomicInteger positionCallCount = new AtomicInteger();
    volatile boolean isLeaderReachable = true;

    final AtomicInteger messageCount = new AtomicInteger();
    final AtomicLong messageBytes = new AtomicLong();

    /** Runs on a node after it has taken its snapshots. */
    volatile Runnable snapshotListener = () -> {};

    /** Runs after the leader has chosen a position. */
    volatile Runnable positionListener = () -> {};

    /** Runs before a query's first message to a node. */
    volatile Runnable linkListener = () -> {};

    /** Runs after a node has taken a message. */
    volatile Consumer<QueryMessage> deliveryListener = _ -> {};

    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final List<TableDefinition> tables = new CopyOnWriteArrayList<>();
    private final List<List<TestShard>> shardsByTable = new CopyOnWriteArrayList<>();
    private final List<TreeMap<byte[], Object[]>> rowsByTable = new ArrayList<>();
    private final Map<Thread, ScheduledExecutorService> networkExecutorsByThread = new ConcurrentHashMap<>();
    private long commitPosition;

    EngineGroup(int nodeCount, long memoryBytes) {
        for (int index = 0; index < nodeCount; index++) {
            members.add(new Member(index, memoryBytes));
        }
    }

    synchronized TableDefinition createTable(TableSchema schema, int shardCount) {
        tables.add(new TableDefinition("tenant", "table" + tables.size(), tables.size(), schema, shardCount));
        shardsByTable.add(
                Stream.generate(() -> new TestShard(schema)).limit(shardCount).toList());
        rowsByTable.add(new TreeMap<>(Arrays::compareUnsigned));
        shardsByTable.getLast().forEach(shard -> shard.table.startHistory(commitPosition));
        return tables.getLast();
    }

    List<TestShard> getShards(TableDefinition table) {
        return shardsByTable.get((int) table.tableId());
    }

    /** Returns the expected rows, in key order. */
    List<Object[]> getRows(TableDefinition table) {
        return List.copyOf(rowsByTable.get((int) table.tableId()).values());
    }

    private ShardTable getShardTable(ShardId shard) {
        return shardsByTable.get((int) shard.getTableId()).get(shard.getShardIndex()).table;
    }

    /** Ends a slot with all rows written so far, and returns the position after it. */
    synchronized long commitSlot() {
        commitPosition++;
        shardsByTable.stream()
                .flatMap(List::stream)
                .forEach(shard -> shard.table
                        .getHistory()
                        .addBoundaries(
                                List.of(new StateHistory.Boundary(commitPosition, shard.table.getNextSequence() - 1)),
                                0));
        return commitPosition;
    }

    /** Discards all superseded states that no read holds. */
    void expireStates() {
        shardsByTable.stream()
                .flatMap(List::stream)
                .forEach(shard -> shard.table.getHistory().discardStates(0));
    }

    synchronized void writeRows(TableDefinition table, List<Object[]> rows, boolean isDelete) {
        Map<Integer, List<Object[]>> rowsByShard = new TreeMap<>();
        for (Object[] row : rows) {
            byte[] key = TestShard.encodeKey(table.schema(), row);
            rowsByTable.get((int) table.tableId()).compute(key, (_, _) -> isDelete ? null : row);
            rowsByShard
                    .computeIfAbsent(
                            new KeyCodec(table.schema()).computeShardIndex(key, table.shardCount()),
                            _ -> new ArrayList<>())
                    .add(row);
        }
        rowsByShard.forEach(
                (shardIndex, shardRows) -> getShards(table).get(shardIndex).writeRows(shardRows, isDelete));
    }

    List<Object[]> runPlan(PlanNode plan) {
        return runPlan(plan, 0, OPTIONS);
    }

    List<Object[]> runPlan(PlanNode plan, int nodeIndex, QueryOptions options) {
        return readRows(plan, members.get(nodeIndex).engine.executeQuery(plan, options));
    }

    /** Closes {@code batches}. */
    static List<Object[]> readRows(PlanNode plan, BatchIterator batches) {
        List<ColumnType> types = plan.getColumnTypes();
        List<Object[]> rows = new ArrayList<>();
        try (batches) {
            for (RowBatch nextBatch = batches.readBatch(); nextBatch != null; nextBatch = batches.readBatch()) {
                RowBatch batch = nextBatch;
                IntStream.range(0, types.size())
                        .forEach(column -> assertThat(batch.columns().get(column) instanceof BytesVector)
                                .isEqualTo(types.get(column).isBytes()));
                IntStream.range(0, batch.rowCount())
                        .forEach(row -> rows.add(IntStream.range(0, types.size())
                                .mapToObj(column -> SqlValues.readValue(
                                        types.get(column), batch.columns().get(column), row))
                                .toArray()));
            }
        }
        return rows;
    }

    ScheduledExecutorService createNetworkThread() {
        AtomicReference<ScheduledExecutorService> executor = new AtomicReference<>();
        executor.set(Executors.newSingleThreadScheduledExecutor(task -> {
            Thread thread = Thread.ofPlatform().daemon().unstarted(task);
            networkExecutorsByThread.put(thread, executor.get());
            return thread;
        }));
        return executor.get();
    }

    /** Waits until no node has a part of a query, or memory of one. */
    void waitUntilIdle() {
        waitUntil(() -> members.stream()
                .allMatch(member -> !member.engine.hasRunningQueries()
                        && member.memory.getReservedBytes(MemoryUse.STATEMENT) == 0));
    }

    static void waitUntil(BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + Duration.ofSeconds(30).toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(System.nanoTime() - deadlineNanos)
                    .as("time beyond the deadline")
                    .isNegative();
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
        }
    }

    @Override
    public void close() {
        members.forEach(member -> member.engine.close());
        threads.shutdown();
        networkExecutorsByThread.values().forEach(ScheduledExecutorService::shutdown);
    }

    /** One end of a stream. */
    final class Link implements QueryLink {
        volatile boolean losesMessages;
        volatile boolean hasLostMessage;

        private final Executor delivery = createNetworkThread();
        private final Member owner;
        private Link otherEnd;
        private volatile MergepoolException failure;

        Link(Member owner) {
            this.owner = owner;
        }

        @Override
        public void sendMessage(QueryMessage message) {
            if (failure != null) {
                throw failure;
            }
            messageCount.incrementAndGet();
            messageBytes.addAndGet(message.getSerializedSize());
            delivery.execute(() -> {
                if (losesMessages) {
                    hasLostMessage = true;
                } else if (failure == null) {
                    otherEnd.owner.engine.receiveMessage(message, otherEnd);
                    deliveryListener.accept(message);
                }
            });
        }

        void breakLink() {
            for (Link end : List.of(this, otherEnd)) {
                end.failure = new MergepoolException(ErrorCode.UNAVAILABLE, "The link is broken");
                end.owner.engine.failLink(end, end.failure);
            }
        }
    }

    private final class Read implements ShardRead {
        private final Member owner;
        private final List<ShardTable> shards;
        private final CompletableFuture<Void> closing = new CompletableFuture<>();

        Read(Member owner, List<ShardTable> shards) {
            this.owner = owner;
            this.shards = shards;
        }

        @Override
        public CompletableFuture<Long> holdPosition() {
            for (ShardTable shard : shards) {
                var _ = closing.thenRun(shard.getHistory().holdLatestState()::close);
            }
            return owner.writeCompletion.thenApply(_ -> commitSlot());
        }

        @Override
        public CompletableFuture<List<ShardSnapshot>> acquireSnapshots(long position) {
            return owner.writeCompletion.thenCombine(owner.snapshotDelay, (_, _) -> {
                List<ShardSnapshot> snapshots = new ArrayList<>();
                for (ShardTable shard : shards) {
                    snapshots.add(shard.acquireSnapshot(position));
                    var _ = closing.thenRun(snapshots.getLast()::close);
                }
                snapshotListener.run();
                return snapshots;
            });
        }

        @Override
        public void close() {
            closing.complete(null);
        }
    }

    final class Member implements QueryCluster {
        final MemoryManager memory;
        final MeterRegistry registry = new SimpleMeterRegistry();
        final QueryEngine engine;
        final Map<Integer, Link> links = new ConcurrentHashMap<>();

        /** This node takes no snapshot before it completes. */
        volatile CompletableFuture<Void> writeCompletion = CompletableFuture.completedFuture(null);

        /** Like writeCompletion, but the node may propose a position before it completes. */
        volatile CompletableFuture<Void> snapshotDelay = CompletableFuture.completedFuture(null);

        private final QueryNode node;

        Member(int index, long memoryBytes) {
            node = QueryNode.newBuilder().setNodeId(Integer.toString(index)).build();
            memory = new MemoryManager(memoryBytes, memoryBytes, threads);
            engine = new QueryEngine(this, memory, new ColumnPageCache(memory), _ -> threads, 3, registry);
        }

        int countQueries() {
            return engine.selectQueries(QuerySelection.getDefaultInstance()).getQueriesCount();
        }

        @Override
        public QueryNode getLocalNode() {
            return node;
        }

        @Override
        public IntFunction<QueryNode> getOwners(TableDefinition table) {
            return shardIndex -> members.get(
                            (shardIndex + rotationsByTableId.getOrDefault(table.tableId(), 0)) % members.size())
                    .node;
        }

        @Override
        public TableDefinition getTable(long tableId) {
            return tables.get((int) tableId);
        }

        @Override
        public CompletableFuture<Long> readCommitPosition(TableDefinition table) {
            positionCallCount.incrementAndGet();
            return isLeaderReachable
                    ? CompletableFuture.completedFuture(commitSlot()).whenComplete((_, _) -> positionListener.run())
                    : CompletableFuture.failedFuture(
                            new MergepoolException(ErrorCode.UNAVAILABLE, "The leader is unreachable"));
        }

        @Override
        public ShardRead beginRead(List<ShardId> shards) {
            return new Read(
                    this, shards.stream().map(EngineGroup.this::getShardTable).toList());
        }

        @Override
        public long countLiveRows(ShardId shard) {
            return getShardTable(shard).getLiveRowCount();
        }

        @Override
        public long checkNames(Collection<PlanNode.Scan> scans) {
            return 0;
        }

        @Override
        public void checkNamesUnchanged(PlanFragment fragment) {}

        @Override
        public QueryLink getLink(QueryNode target, boolean isBulk) {
            linkListener.run();
            return links.computeIfAbsent(Integer.parseInt(target.getNodeId()), index -> {
                Link link = new Link(this);
                link.otherEnd = new Link(members.get(index));
                link.otherEnd.otherEnd = link;
                return link;
            });
        }

        @Override
        public Optional<ScheduledExecutorService> findNetworkThread() {
            return Optional.ofNullable(networkExecutorsByThread.get(Thread.currentThread()));
        }

        @Override
        public double getTenantWeight(String tenantName) {
            return 1;
        }
    }
}
