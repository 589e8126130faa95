package io.mergepool.frontend;

import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.memory.MemoryManager;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.PlanFragment;
import io.mergepool.protocol.QueryNode;
import io.mergepool.protocol.QuerySelection;
import io.mergepool.protocol.ShardId;
import io.mergepool.query.QueryCaller;
import io.mergepool.query.QueryOptions;
import io.mergepool.query.QueryRunner;
import io.mergepool.query.RunningStatement;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.exchange.QueryLink;
import io.mergepool.query.execution.QueryCluster;
import io.mergepool.query.execution.QueryEngine;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.query.plan.TableStatistics;
import io.mergepool.storage.ShardRead;
import io.mergepool.storage.ShardSnapshot;
import io.mergepool.storage.ShardTable;
import io.mergepool.storage.cache.CachedFile;
import io.mergepool.storage.cache.FileCache;
import io.mergepool.storage.scan.ColumnPageCache;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntFunction;

/** Runs plans with the real engine on one node, whose shards it loads from a table's rows for each query. */
final class InMemoryQueryRunner implements QueryRunner, QueryCluster {
    private static final FileCache NO_FILES = new FileCache() {
        @Override
        public byte[] readFile(FileMetadata file) {
            throw new UnsupportedOperationException();
        }

        @Override
        public CachedFile openFile(FileMetadata file) {
            throw new UnsupportedOperationException();
        }
    };

    final QueryEngine engine;
    final AtomicInteger readRowCount = new AtomicInteger();
    volatile PlanNode lastPlan;
    private final Function<TableDefinition, RowBatch> readRows;
    private final Map<Long, TableDefinition> tablesById = new ConcurrentHashMap<>();

    /** @param readRows returns all rows of a table, or throws NOT_FOUND */
    InMemoryQueryRunner(Function<TableDefinition, RowBatch> readRows, MemoryManager memory) {
        this.readRows = readRows;
        this.engine = new QueryEngine(
                this, memory, new ColumnPageCache(memory), _ -> Runnable::run, 2, new SimpleMeterRegistry());
    }

    int countRunningQueries() {
        return engine.selectQueries(QuerySelection.getDefaultInstance()).getQueriesCount();
    }

    @Override
    public BatchIterator executeQuery(PlanNode plan, QueryOptions options) {
        lastPlan = plan;
        BatchIterator batches = engine.executeQuery(plan, options);
        return new BatchIterator() {
            @Override
            public RowBatch readBatch() {
                RowBatch batch = batches.readBatch();
                readRowCount.addAndGet(batch == null ? 0 : batch.rowCount());
                return batch;
            }

            @Override
            public void close() {
                batches.close();
            }
        };
    }

    @Override
    public RunningStatement registerStatement(QueryCaller caller, String sql) {
        return engine.registerStatement(caller, sql);
    }

    @Override
    public TableStatistics getStatistics(QueryCaller caller, TableDefinition table) {
        return new TableStatistics(1000, Map.of());
    }

    @Override
    public QueryNode getLocalNode() {
        return QueryNode.getDefaultInstance();
    }

    @Override
    public IntFunction<QueryNode> getOwners(TableDefinition table) {
        tablesById.put(table.tableId(), table);
        return _ -> getLocalNode();
    }

    @Override
    public TableDefinition getTable(long tableId) {
        return tablesById.get(tableId);
    }

    @Override
    public CompletableFuture<Long> readCommitPosition(TableDefinition table) {
        return CompletableFuture.completedFuture(0L);
    }

    @Override
    public ShardRead beginRead(List<ShardId> shards) {
        return new ShardRead() {
            @Override
            public CompletableFuture<Long> holdPosition() {
                return CompletableFuture.completedFuture(0L);
            }

            @Override
            public CompletableFuture<List<ShardSnapshot>> acquireSnapshots(long position) {
                return CompletableFuture.completedFuture(loadSnapshots(shards));
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public long countLiveRows(ShardId shard) {
        throw new UnsupportedOperationException();
    }

    private List<ShardSnapshot> loadSnapshots(List<ShardId> shards) {
        Map<Long, SortedMap<Integer, byte[]>> shardRowsByTableId = new HashMap<>();
        return shards.stream()
                .map(shard -> {
                    TableDefinition table = getTable(shard.getTableId());
                    byte[] rows = shardRowsByTableId
                            .computeIfAbsent(
                                    table.tableId(),
                                    _ -> BatchCodec.encodeByShard(
                                            readRows.apply(table), new KeyCodec(table.schema()), table.shardCount()))
                            .get(shard.getShardIndex());
                    ShardTable shardTable = ShardTable.open(table.schema(), List.of(), NO_FILES);
                    if (rows != null) {
                        shardTable.publish(shardTable.prepare(BatchCodec.decode(rows)), shardTable.getNextSequence());
                    }
                    return shardTable.acquireSnapshot();
                })
                .toList();
    }

    @Override
    public long checkNames(Collection<PlanNode.Scan> scans) {
        return 0;
    }

    @Override
    public void checkNamesUnchanged(PlanFragment fragment) {}

    @Override
    public QueryLink getLink(QueryNode node, boolean isBulk) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Optional<ScheduledExecutorService> findNetworkThread() {
        return Optional.empty();
    }

    @Override
    public double getTenantWeight(String tenantName) {
        return 1;
    }
}
