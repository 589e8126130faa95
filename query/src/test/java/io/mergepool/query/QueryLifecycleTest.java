package io.mergepool.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Context;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.QuerySelection;
import io.mergepool.query.execution.QueryEngine;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expressions;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.plan.AggregateCall;
import io.mergepool.query.plan.JoinKey;
import io.mergepool.query.plan.JoinKind;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.query.plan.SortKey;
import io.mergepool.query.plan.WindowCall;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Limits, cancellation and failures. After each, no node may keep a part of the query or its memory. */
class QueryLifecycleTest {
    private static final AggregateCall ROW_COUNT =
            new AggregateCall(AggregateCall.Kind.COUNT, -1, false, -1, 0, ColumnType.BIGINT);
    private static final int ROW_COUNT_OF_TABLE = 6000;

    @AutoClose
    private static final EngineGroup GROUP = new EngineGroup(3, 96 << 20);

    @AutoClose
    private static final ExecutorService CLIENTS = Executors.newCachedThreadPool();

    private static final TableDefinition TABLE = GROUP.createTable(RandomPlans.SCHEMA, 3);

    @BeforeAll
    static void writeRows() {
        GROUP.writeRows(
                TABLE,
                IntStream.range(0, ROW_COUNT_OF_TABLE)
                        .mapToObj(new RandomPlans(1)::createRow)
                        .toList(),
                false);
    }

    @AfterEach
    void waitUntilIdle() {
        GROUP.snapshotListener = () -> {};
        GROUP.linkListener = () -> {};
        GROUP.waitUntilIdle();
    }

    private static Expression compareColumn(int column, ScalarFunction comparison, Object value) {
        return RandomPlans.createCall(
                comparison,
                ColumnType.BOOLEAN,
                RandomPlans.createColumn(column),
                new Expression.Constant(value, RandomPlans.TYPES.get(column)));
    }

    private static PlanNode scanIds(long rowCount) {
        return new PlanNode.Scan(
                TABLE, List.of(RandomPlans.ID), compareColumn(RandomPlans.ID, ScalarFunction.LESS, rowCount));
    }

    private static PlanNode multiplyRows(PlanNode input, long factor) {
        return new PlanNode.Join(JoinKind.INNER, input, scanIds(factor), List.of(), Expression.TRUE, 1e9, 1);
    }

    private static PlanNode countRows(PlanNode input) {
        return new PlanNode.Aggregate(input, List.of(), List.of(ROW_COUNT));
    }

    private static PlanNode createEndlessPlan() {
        return countRows(multiplyRows(multiplyRows(multiplyRows(scanIds(6000), 6000), 6000), 6000));
    }

    private static PlanNode countPairs(long factor) {
        return countRows(
                new PlanNode.Aggregate(multiplyRows(scanIds(6000), factor), List.of(0, 1), List.of(ROW_COUNT)));
    }

    private static CompletableFuture<List<Object[]>> startPlan(PlanNode plan, Context context) {
        return CompletableFuture.supplyAsync(() -> GROUP.runPlan(plan), context.fixedContextExecutor(CLIENTS));
    }

    private static CompletableFuture<List<Object[]>> startEndlessPlan(Context context) {
        CompletableFuture<List<Object[]>> result = startPlan(createEndlessPlan(), context);
        EngineGroup.waitUntil(() -> GROUP.members.stream()
                .allMatch(member ->
                        member.engine.selectQueries(QuerySelection.getDefaultInstance()).getQueriesList().stream()
                                .anyMatch(query -> query.getCpuMillis() > 20)));
        return result;
    }

    private static void checkFailure(Runnable action, ErrorCode code, String message) {
        assertThatThrownBy(action::run)
                .hasMessageContaining(message)
                .matches(error -> MergepoolException.hasCode(error, code));
    }

    @Test
    void cancelledCallStopsEveryNode() {
        Context.CancellableContext call = Context.ROOT.withCancellation();
        CompletableFuture<?> result = startEndlessPlan(call);
        call.close();
        checkFailure(result::join, ErrorCode.UNAVAILABLE, "client cancelled");
    }

    @Test
    void cancellationBeforeTheFragmentsAreSentStopsEveryNode() {
        Context.CancellableContext call = Context.ROOT.withCancellation();
        GROUP.linkListener = call::close;

        checkFailure(startPlan(createEndlessPlan(), call)::join, ErrorCode.UNAVAILABLE, "client cancelled");

        // The links keep their order, so every node has received the first query's messages after this one.
        assertThat(GROUP.runPlan(countRows(scanIds(77))).getFirst()).containsExactly(77L);
        GROUP.waitUntilIdle();
    }

    @Test
    void cancellationOnAnyNodeAppliesOnlyToTheSelectedTenant() {
        CompletableFuture<?> result = startEndlessPlan(Context.ROOT);
        QueryEngine engine = GROUP.members.getLast().engine;
        assertThat(engine.selectQueries(QuerySelection.newBuilder()
                                .setTenantName("other")
                                .setCancels(true)
                                .build())
                        .getQueriesList())
                .isEmpty();
        assertThat(GROUP.runPlan(countPairs(10)).getFirst()).containsExactly(60_000L);
        assertThat(result).isNotDone();
        engine.selectQueries(QuerySelection.newBuilder()
                .setTenantName("tenant")
                .setCancels(true)
                .build());
        checkFailure(result::join, ErrorCode.QUERY_LIMIT_EXCEEDED, "query cancel");
        assertThat(GROUP.members
                        .getLast()
                        .registry
                        .get("mergepool.query.cpu")
                        .tag("tenant", "tenant")
                        .counter()
                        .count())
                .isPositive();
    }

    @Test
    void brokenLinkBetweenTwoOwnersFailsTheQuery() {
        CompletableFuture<?> result = startEndlessPlan(Context.ROOT);
        GROUP.members.get(1).links.remove(2).breakLink();
        checkFailure(result::join, ErrorCode.UNAVAILABLE, "link is broken");
    }

    @Test
    void timeoutAndMemoryLimitAreNamed() {
        checkFailure(
                () -> GROUP.runPlan(
                        createEndlessPlan(), 0, new QueryOptions("tenant", "", Long.MAX_VALUE, Duration.ofMillis(50))),
                ErrorCode.QUERY_LIMIT_EXCEEDED,
                "timeout of 50 ms");
        checkFailure(
                () -> GROUP.runPlan(
                        countPairs(6000), 0, new QueryOptions("tenant", "", 5_000_000, Duration.ofMinutes(1))),
                ErrorCode.QUERY_LIMIT_EXCEEDED,
                "memory limit of 5000000 bytes");
    }

    @Test
    void earlierAttemptsCountTowardTimeout() {
        QueryEngine engine = GROUP.members.getFirst().engine;
        checkFailure(
                () -> engine.executeQuery(countRows(scanIds(77)), EngineGroup.OPTIONS, EngineGroup.OPTIONS.timeout())
                        .close(),
                ErrorCode.UNAVAILABLE,
                "timeout of 60000 ms");
    }

    @Test
    void timeoutOfStatisticsIsRetriableOnlyByClient() {
        EngineGroup.Member owner = GROUP.members.getLast();
        owner.writeCompletion = new CompletableFuture<>();
        try {
            assertThatThrownBy(() -> GROUP.members
                            .getFirst()
                            .engine
                            .readStatistics(
                                    TABLE, new QueryOptions("tenant", "", Long.MAX_VALUE, Duration.ofMillis(10))))
                    .hasCauseInstanceOf(QueryEngine.FaultTimeoutException.class)
                    .matches(error -> MergepoolException.hasCode(error, ErrorCode.UNAVAILABLE));
        } finally {
            owner.writeCompletion.complete(null);
        }
    }

    @Test
    void fiftyOversizedGroupingsFailWhileAnotherTenantIsServed() {
        List<CompletableFuture<List<Object[]>>> results = Stream.generate(
                        () -> startPlan(countPairs(6000), Context.ROOT))
                .limit(50)
                .toList();
        do {
            assertThat(GROUP.runPlan(
                                    countRows(scanIds(77)),
                                    1,
                                    new QueryOptions("other", "", Long.MAX_VALUE, Duration.ofMinutes(1)))
                            .getFirst())
                    .containsExactly(77L);
        } while (!results.stream().allMatch(CompletableFuture::isDone));
        results.forEach(result -> assertThatThrownBy(result::join)
                .hasCauseInstanceOf(MergepoolException.class)
                .hasMessageContaining("memory")
                .hasMessageNotContaining("OutOfMemory"));
    }

    @Test
    void unreadSortedResultYieldsItsMemoryToAnotherTenant() {
        PlanNode sort = new PlanNode.Sort(
                multiplyRows(scanIds(6000), 500), List.of(new SortKey(1, true, false)), PlanNode.NO_LIMIT);
        MemoryManager memory = GROUP.members.getFirst().memory;
        try (BatchIterator result = GROUP.members.getFirst().engine.executeQuery(sort, EngineGroup.OPTIONS);
                MemoryReservation memtable = memory.createReservation("other", MemoryUse.MEMTABLE)) {
            assertThat(result.readBatch()).isNotNull();
            assertThat(memory.getReservedBytes(MemoryUse.STATEMENT)).isGreaterThan(15 << 20);
            memtable.forceReserveBytes(80 << 20);
            GROUP.waitUntilIdle();
            checkFailure(result::readBatch, ErrorCode.RETRY_LATER, "cancelled");
        }
    }

    @Test
    void limitEndsAnEndlessInput() {
        PlanNode rows = createEndlessPlan().getInputs().getFirst();
        PlanNode partitionedJoin = new PlanNode.Join(
                JoinKind.FULL, rows, scanIds(6000), List.of(new JoinKey(3, 0, false)), Expression.TRUE, 1e9, 1);
        assertThat(GROUP.runPlan(countRows(new PlanNode.Limit(partitionedJoin, 5, 300_000)))
                        .getFirst())
                .containsExactly(300_000L);
    }

    @Test
    void limitEndsWhenCoordinatorHasItsRowsBeforeAnOwnerStarts() {
        try (EngineGroup group = new EngineGroup(2, 1 << 30)) {
            TableDefinition table = group.createTable(
                    new TableSchema(
                            List.of(
                                    new Column("id", ColumnType.BIGINT, false),
                                    new Column("body", ColumnType.VARCHAR, false)),
                            List.of(0),
                            OptionalInt.empty()),
                    2);
            // The result takes several batches.
            group.writeRows(
                    table,
                    LongStream.range(0, 400)
                            .mapToObj(id -> new Object[] {id, id + "x".repeat(50_000)})
                            .toList(),
                    false);
            CompletableFuture<Void> inboxClosure = new CompletableFuture<>();
            group.members.getLast().writeCompletion = inboxClosure;
            group.deliveryListener = message -> {
                if (message.getCredit().getIsClosed()) {
                    inboxClosure.complete(null);
                }
            };
            PlanNode sample = new PlanNode.Limit(new PlanNode.Scan(table, List.of(0, 1), Expression.TRUE), 0, 100);

            assertThat(group.runPlan(
                            new PlanNode.Sort(sample, List.of(new SortKey(1, false, false)), PlanNode.NO_LIMIT)))
                    .hasSize(100);
        }
    }

    @Test
    void linkThatLosesRowsOfAFinishedFragmentFailsTheQuery() {
        try (EngineGroup group = new EngineGroup(3, 1 << 30)) {
            TableDefinition table = group.createTable(RandomPlans.SCHEMA, 3);
            group.writeRows(table, GROUP.getRows(TABLE), false);
            WindowCall.FrameBound unbounded = new WindowCall.FrameBound.Unbounded();
            PlanNode window = new PlanNode.Window(
                    new PlanNode.Scan(table, List.of(RandomPlans.ID), Expression.TRUE),
                    List.of(0),
                    List.of(),
                    List.of(new WindowCall(
                            WindowCall.Kind.ROW_NUMBER, List.of(), null, unbounded, unbounded, ColumnType.BIGINT)));
            group.runPlan(window);
            group.waitUntilIdle();
            EngineGroup.Link link = group.members.get(1).links.get(2);
            link.losesMessages = true;

            CompletableFuture<?> result = CompletableFuture.supplyAsync(() -> group.runPlan(window), CLIENTS);
            EngineGroup.waitUntil(
                    () -> link.hasLostMessage && group.members.get(1).countQueries() == 0);
            // A node that stops gracefully keeps its links open for as long.
            assertThat(group.members.get(1).engine.hasRunningQueries()).isTrue();
            link.breakLink();

            checkFailure(result::join, ErrorCode.UNAVAILABLE, "link is broken");
            group.waitUntilIdle();
        }
    }

    @Test
    void lookupTakesOneMessageEachWay() {
        Object[] row = GROUP.getRows(TABLE).stream()
                .filter(candidate -> new KeyCodec(RandomPlans.SCHEMA)
                                .computeShardIndex(TestShard.encodeKey(RandomPlans.SCHEMA, candidate), 3)
                        == 2)
                .findFirst()
                .orElseThrow();
        PlanNode lookup = new PlanNode.Scan(
                TABLE,
                RandomPlans.ALL_COLUMNS,
                Expressions.combineConjuncts(List.of(
                        compareColumn(0, ScalarFunction.EQUAL, row[0]),
                        compareColumn(1, ScalarFunction.EQUAL, row[1]))));
        try (EngineGroup group = new EngineGroup(3, 1 << 30)) {
            group.writeRows(group.createTable(RandomPlans.SCHEMA, 3), List.<Object[]>of(row), false);
            assertThat(group.runPlan(lookup)).containsExactly(row);
            group.waitUntilIdle();
            assertThat(group.messageCount).hasValue(2);
        }
    }

    @Test
    void joinOfEquallyDistributedTablesMovesNoRows() {
        TableSchema schema =
                new TableSchema(RandomPlans.SCHEMA.columns(), List.of(RandomPlans.ID, 0), OptionalInt.empty(), null, 1);
        List<PlanNode> scans = Stream.generate(() -> GROUP.createTable(schema, 3))
                .limit(2)
                .<PlanNode>map(table -> {
                    GROUP.writeRows(table, GROUP.getRows(TABLE), false);
                    return new PlanNode.Scan(table, RandomPlans.ALL_COLUMNS, Expression.TRUE);
                })
                .toList();
        PlanNode join = countRows(new PlanNode.Join(
                JoinKind.FULL,
                scans.getFirst(),
                scans.getLast(),
                List.of(new JoinKey(RandomPlans.ID, RandomPlans.ID, false)),
                Expression.TRUE,
                1,
                1));

        assertThat(GROUP.runPlan(join).getFirst())
                .containsExactly((long) GROUP.getRows(TABLE).size());
        assertThat(measureMessageBytes(join)).isLessThan(measureMessageBytes(scans.getFirst()) / 50);
    }

    @Test
    void aggregatesAndLimitsOnTheOwners() {
        PlanNode rows = new PlanNode.Scan(TABLE, RandomPlans.ALL_COLUMNS, Expression.TRUE);
        List<AggregateCall> counts = RandomPlans.ALL_COLUMNS.stream()
                .map(column -> new AggregateCall(AggregateCall.Kind.COUNT, column, false, -1, 0, ColumnType.BIGINT))
                .toList();
        List<SortKey> keyOrder = List.of(new SortKey(0, false, false), new SortKey(1, false, false));
        long tableBytes = measureMessageBytes(rows);

        assertThat(measureMessageBytes(new PlanNode.Aggregate(rows, List.of(), counts)))
                .isLessThan(tableBytes / 50);
        // The limit is a tenth of the table. Owners that each sent that many rows would send three tenths.
        assertThat(measureMessageBytes(new PlanNode.Sort(rows, keyOrder, ROW_COUNT_OF_TABLE / 10)))
                .isLessThan(tableBytes / 5);
    }

    /** The condition of an UPDATE or DELETE reaches the owners in the same way. */
    @Test
    void sendsLargeConditionOnceToEachNodeRegardlessOfShardCount() {
        String text = "x".repeat(1 << 20);
        PlanNode scan = new PlanNode.Scan(
                GROUP.createTable(RandomPlans.SCHEMA, 48),
                List.of(RandomPlans.ID),
                compareColumn(RandomPlans.NAME, ScalarFunction.LESS, text));

        assertThat(measureMessageBytes(scan))
                .isBetween((long) text.length(), (long) GROUP.members.size() * text.length());
    }

    private static long measureMessageBytes(PlanNode plan) {
        GROUP.messageBytes.set(0);
        GROUP.runPlan(plan);
        GROUP.waitUntilIdle();
        return GROUP.messageBytes.get();
    }

    @Test
    void rangeScanIsCompleteWhenOneNodeHasAllItsRows() {
        TableDefinition skewed = GROUP.createTable(RandomPlans.SCHEMA, 3);
        GROUP.writeRows(
                skewed,
                GROUP.getRows(TABLE).stream()
                        .filter(row -> (Long) row[1] > 2000
                                || new KeyCodec(RandomPlans.SCHEMA)
                                                .computeShardIndex(TestShard.encodeKey(RandomPlans.SCHEMA, row), 3)
                                        == 1)
                        .toList(),
                false);
        new ReferenceEngine(GROUP)
                .checkPlan(new PlanNode.Sort(
                        new PlanNode.Scan(skewed, RandomPlans.ALL_COLUMNS, Expression.TRUE),
                        List.of(new SortKey(0, false, false), new SortKey(1, false, false)),
                        200));
    }

    @Test
    void queuesOneTenantsQueriesBeyond32AndServesAnother() {
        List<CompletableFuture<List<Object[]>>> results;
        try (Context.CancellableContext call = Context.ROOT.withCancellation()) {
            results = Stream.generate(() -> startPlan(
                            countRows(multiplyRows(
                                    multiplyRows(
                                            multiplyRows(multiplyRows(multiplyRows(scanIds(300), 300), 300), 300), 300),
                                    300)),
                            call))
                    .limit(40)
                    .toList();
            EngineGroup.waitUntil(() -> GROUP.members.getFirst().countQueries() == 40
                    && GROUP.members.getLast().countQueries() >= 32);

            assertThat(GROUP.runPlan(
                                    countRows(scanIds(77)),
                                    0,
                                    new QueryOptions("other", "", Long.MAX_VALUE, Duration.ofMinutes(1)))
                            .getFirst())
                    .containsExactly(77L);
            EngineGroup.waitUntil(() -> GROUP.members.getLast().countQueries() == 32);
        }
        results.forEach(result -> checkFailure(result::join, ErrorCode.UNAVAILABLE, "client cancelled"));
    }

    @Test
    void overflowOnAnyNodeReachesTheClient() {
        Expression product = RandomPlans.createCall(
                ScalarFunction.MULTIPLY,
                ColumnType.BIGINT,
                new Expression.ColumnReference(0, ColumnType.BIGINT),
                new Expression.Constant(Long.MAX_VALUE / 5998, ColumnType.BIGINT));
        assertThat(GROUP.runPlan(new PlanNode.Project(scanIds(5999), List.of(product))))
                .hasSize(5999);
        IntStream.range(0, 3)
                .forEach(nodeIndex -> checkFailure(
                        () -> GROUP.runPlan(
                                new PlanNode.Project(scanIds(6000), List.of(product)), nodeIndex, EngineGroup.OPTIONS),
                        ErrorCode.INVALID_ARGUMENT,
                        "5999"));
    }
}
