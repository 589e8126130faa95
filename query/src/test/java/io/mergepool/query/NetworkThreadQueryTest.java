package io.mergepool.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.ColumnType;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expressions;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.query.plan.SortKey;
import io.mergepool.storage.cache.NonBlockingReads;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Short queries start on a network thread, which reads only resident rows and never waits. */
class NetworkThreadQueryTest {
    private static final int NODE_COUNT = 3;
    private static final List<Integer> ALL_COLUMNS =
            IntStream.range(0, RandomPlans.TYPES.size()).boxed().toList();

    @AutoClose
    private final EngineGroup group = new EngineGroup(NODE_COUNT, 96 << 20);

    private final Executor networkThread = group.createNetworkThread();
    private final TableDefinition table = group.createTable(RandomPlans.SCHEMA, NODE_COUNT);

    /** For each read of a file: whether a network thread made it. */
    private final Set<Boolean> readThreadKinds = ConcurrentHashMap.newKeySet();

    @BeforeEach
    void writeRows() {
        group.writeRows(
                table,
                IntStream.range(0, 300).mapToObj(new RandomPlans(1)::createRow).toList(),
                false);
        for (TestShard shard : group.getShards(table)) {
            shard.mergeDeltaFiles();
            shard.readListener = () -> readThreadKinds.add(
                    group.members.getFirst().findNetworkThread().isPresent());
        }
    }

    @AfterEach
    void waitUntilIdle() {
        group.waitUntilIdle();
    }

    private PlanNode createLookup(Object[] row) {
        return new PlanNode.Scan(
                table,
                ALL_COLUMNS,
                Expressions.combineConjuncts(table.schema().keyColumnIndexes().stream()
                        .<Expression>map(column -> RandomPlans.createCall(
                                ScalarFunction.EQUAL,
                                ColumnType.BOOLEAN,
                                RandomPlans.createColumn(column),
                                new Expression.Constant(row[column], RandomPlans.TYPES.get(column))))
                        .toList()));
    }

    private CompletableFuture<StartedQuery> startQuery(int nodeIndex, PlanNode plan, QueryOptions options) {
        return CompletableFuture.supplyAsync(
                        () -> group.members.get(nodeIndex).engine.startQuery(plan, options), networkThread)
                .thenCompose(query -> query);
    }

    /** Takes the result as the Flight SQL service does. */
    private List<Object[]> runQuery(int nodeIndex, PlanNode plan, QueryOptions options) {
        StartedQuery query = startQuery(nodeIndex, plan, options).join();
        BatchIterator batches =
                CompletableFuture.supplyAsync(query::pollResult, networkThread).join();
        return EngineGroup.readRows(plan, batches == null ? query.awaitResult() : batches);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void readsOnlyResidentFilesOnNetworkThreads(boolean hasResidentFiles) {
        group.getShards(table).forEach(shard -> shard.hasResidentFiles = hasResidentFiles);

        // The rows exceed the permits of a tenant, so each query must return its permit.
        for (Object[] row : group.getRows(table)) {
            for (int nodeIndex = 0; nodeIndex < NODE_COUNT; nodeIndex++) {
                assertThat(runQuery(nodeIndex, createLookup(row), EngineGroup.OPTIONS))
                        .containsExactly(new Object[][] {row});
            }
        }

        assertThat(readThreadKinds).containsExactly(hasResidentFiles);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 5})
    void continuesOnOtherThreadIfBlockIsEvictedDuringLookup(int evictionInterval) {
        AtomicInteger readCount = new AtomicInteger();
        group.getShards(table)
                .forEach(shard -> shard.readListener = () -> {
                    if (readCount.incrementAndGet() % evictionInterval == 0) {
                        // The block cache does this before it waits for a download.
                        NonBlockingReads.checkMayBlock();
                        readThreadKinds.add(
                                group.members.getFirst().findNetworkThread().isPresent());
                    }
                });

        for (Object[] row : group.getRows(table).subList(0, 30)) {
            for (int nodeIndex = 0; nodeIndex < NODE_COUNT; nodeIndex++) {
                assertThat(runQuery(nodeIndex, createLookup(row), EngineGroup.OPTIONS))
                        .containsExactly(new Object[][] {row});
            }
        }

        assertThat(readThreadKinds).containsExactly(false);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void readsOrderedScanOnOtherThreads(boolean isLeaderReachable) {
        group.isLeaderReachable = isLeaderReachable;
        List<SortKey> keys = table.schema().keyColumnIndexes().stream()
                .map(column -> new SortKey(column, false, false))
                .toList();
        PlanNode plan = new PlanNode.Sort(new PlanNode.Scan(table, ALL_COLUMNS, Expression.TRUE), keys, 10);

        assertThat(runQuery(0, plan, EngineGroup.OPTIONS))
                .containsExactlyElementsOf(group.getRows(table).subList(0, 10));
        assertThat(readThreadKinds).containsExactly(false);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void enforcesTimeoutWhileOwnerHasNoSnapshot(int nodeIndex) {
        group.members.forEach(member -> member.snapshotDelay = new CompletableFuture<>());
        QueryOptions options = new QueryOptions("tenant", "", Long.MAX_VALUE, Duration.ofMillis(50));

        assertThatThrownBy(() ->
                        runQuery(nodeIndex, createLookup(group.getRows(table).getFirst()), options))
                .matches(error -> MergepoolException.hasCode(error, ErrorCode.QUERY_LIMIT_EXCEEDED));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void reportsFailureOfOwner(int nodeIndex) {
        group.snapshotListener = () -> {
            throw new MergepoolException(ErrorCode.NOT_OWNER, "The shard has moved");
        };

        assertThatThrownBy(() ->
                        runQuery(nodeIndex, createLookup(group.getRows(table).getFirst()), EngineGroup.OPTIONS))
                .matches(error -> MergepoolException.hasCode(error, ErrorCode.NOT_OWNER));
    }

    @Test
    void movesBurstOfOneTenantToOtherThreads() {
        CompletableFuture<Void> snapshotDelay = new CompletableFuture<>();
        group.members.forEach(member -> member.snapshotDelay = snapshotDelay);
        Object[] row = group.getRows(table).getFirst();
        PlanNode plan = createLookup(row);
        List<CompletableFuture<StartedQuery>> burst = Stream.generate(() -> startQuery(0, plan, EngineGroup.OPTIONS))
                .limit(100)
                .toList();
        List<StartedQuery> queries = burst.stream().map(CompletableFuture::join).toList();
        snapshotDelay.complete(null);

        assertThat(runQuery(0, plan, new QueryOptions("other", "", Long.MAX_VALUE, Duration.ofSeconds(60))))
                .containsExactly(new Object[][] {row});
        assertThat(queries.getLast().pollResult()).isNull();
        for (StartedQuery query : queries) {
            assertThat(EngineGroup.readRows(plan, query.awaitResult())).containsExactly(new Object[][] {row});
        }
    }
}
