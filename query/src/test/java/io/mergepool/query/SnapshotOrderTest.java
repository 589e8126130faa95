package io.mergepool.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Context;
import io.mergepool.common.SafetyRule;
import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.plan.JoinKey;
import io.mergepool.query.plan.JoinKind;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.testsupport.DetectsRemoval;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All scans of a plan read at one commit position, whenever their owners take their snapshots. */
@Timeout(120)
class SnapshotOrderTest {
    private static final TableSchema SCHEMA =
            new TableSchema(List.of(new Column("id", ColumnType.BIGINT, false)), List.of(0), OptionalInt.empty());
    private static final int ROWS_PER_WRITE = 50;

    @AutoClose
    private final EngineGroup group = new EngineGroup(3, 1L << 30);

    private final TableDefinition orders = group.createTable(SCHEMA, 3);
    private final TableDefinition customers = group.createTable(SCHEMA, 4);
    private final AtomicInteger acquisitionCount = new AtomicInteger();
    private long nextId;

    @BeforeEach
    void createBaseFiles() {
        writeCustomersThenOrders();
        listShards().forEach(TestShard::mergeDeltaFiles);
        group.snapshotListener = acquisitionCount::incrementAndGet;
    }

    /** Only open snapshots pin the base files of a closed table. */
    @AfterEach
    void checkSnapshotsAreClosed() {
        group.waitUntilIdle();
        for (TestShard shard : listShards()) {
            assertThat(shard.table.getPinnedFileNames()).isNotEmpty();
            shard.table.close();
            EngineGroup.waitUntil(() -> shard.table.getPinnedFileNames().isEmpty());
        }
    }

    private List<TestShard> listShards() {
        return List.of(orders, customers).stream()
                .flatMap(table -> group.getShards(table).stream())
                .toList();
    }

    private void writeCustomersThenOrders() {
        synchronized (group) {
            List<Object[]> rows = LongStream.range(nextId, nextId + ROWS_PER_WRITE)
                    .mapToObj(id -> new Object[] {id})
                    .toList();
            nextId += ROWS_PER_WRITE;
            group.writeRows(customers, rows, false);
            group.writeRows(orders, rows, false);
            group.commitSlot();
        }
    }

    private static PlanNode createScan(TableDefinition table) {
        return new PlanNode.Scan(table, List.of(0), Expression.TRUE);
    }

    private static PlanNode createAntiJoin(PlanNode left, PlanNode right) {
        return new PlanNode.Join(JoinKind.ANTI, left, right, List.of(new JoinKey(0, 0, false)), Expression.TRUE, 1, 1);
    }

    private PlanNode createOrphanPlan() {
        return createAntiJoin(createScan(orders), createScan(customers));
    }

    /** Returns when all nodes but {@code delayedNodeIndex}, which waits for {@code readBarrier}, have taken snapshots. */
    private CompletableFuture<List<Object[]>> startDelayedPlan(
            PlanNode plan, int delayedNodeIndex, CompletableFuture<Void> readBarrier) {
        group.members.get(delayedNodeIndex).writeCompletion = readBarrier;
        CompletableFuture<List<Object[]>> result = CompletableFuture.supplyAsync(
                () -> group.runPlan(plan), Context.currentContextExecutor(Thread::startVirtualThread));
        EngineGroup.waitUntil(() -> acquisitionCount.get() >= 2);
        return result;
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void delayedOwnerExcludesLaterWrites(int delayedNodeIndex) {
        CompletableFuture<Void> readBarrier = new CompletableFuture<>();
        CompletableFuture<List<Object[]>> orphans = startDelayedPlan(createOrphanPlan(), delayedNodeIndex, readBarrier);

        writeCustomersThenOrders();
        readBarrier.complete(null);

        assertThat(orphans.join()).isEmpty();
    }

    /** The other owners have no state with the new match, and the delayed one no longer has the old match in its latest state. */
    @DetectsRemoval(SafetyRule.SNAPSHOT_EXCLUDES_LATER_SLOTS)
    void subqueryFindsMatchThatMovesAwayFromDelayedOwner() {
        TableDefinition matches = group.createTable(SCHEMA, 3);
        List<Object[]> oldMatch = createRowOfShard(1);
        group.writeRows(matches, oldMatch, false);
        PlanNode ordersWithoutMatch = new PlanNode.Join(
                JoinKind.ANTI, createScan(orders), createScan(matches), List.of(), Expression.TRUE, 1, 1);
        CompletableFuture<Void> readBarrier = new CompletableFuture<>();
        CompletableFuture<List<Object[]>> result = startDelayedPlan(ordersWithoutMatch, 1, readBarrier);

        group.writeRows(matches, createRowOfShard(2), false);
        group.commitSlot();
        group.writeRows(matches, oldMatch, true);
        group.commitSlot();
        readBarrier.complete(null);

        assertThat(result.join()).isEmpty();
    }

    private static List<Object[]> createRowOfShard(int shardIndex) {
        return LongStream.range(0, 100)
                .mapToObj(id -> new Object[] {id})
                .filter(row ->
                        new KeyCodec(SCHEMA).computeShardIndex(TestShard.encodeKey(SCHEMA, row), 3) == shardIndex)
                .limit(1)
                .toList();
    }

    @Test
    void selfJoinHasEveryEarlierWriteAndNoLaterOne() {
        group.snapshotListener = this::writeCustomersThenOrders;
        PlanNode plan = new PlanNode.Join(
                JoinKind.SEMI,
                createScan(orders),
                createScan(orders),
                List.of(new JoinKey(0, 0, false)),
                Expression.TRUE,
                1,
                1);

        for (int runIndex = 0; runIndex < 5; runIndex++) {
            List<Object[]> expectedRows = group.getRows(orders);

            assertThat(group.runPlan(plan)).containsExactlyInAnyOrderElementsOf(expectedRows);
        }
    }

    @Test
    void negotiatesPositionIfStatesAlwaysExpireFirst() {
        group.snapshotListener = () -> {
            writeCustomersThenOrders();
            group.expireStates();
        };
        group.positionListener = group.snapshotListener;

        assertThat(group.runPlan(createOrphanPlan())).isEmpty();
        assertThat(group.positionCallCount).hasValue(1);
    }

    @Test
    void negotiatesPositionIfCoordinatorCannotReachLeader() {
        group.isLeaderReachable = false;
        group.snapshotListener = this::writeCustomersThenOrders;

        assertThat(group.runPlan(createOrphanPlan())).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void queryOfOneOwnerNeedsNoPositionCall(int coordinatorIndex) {
        TableDefinition table = group.createTable(SCHEMA, 1);
        group.writeRows(table, createRowOfShard(0), false);

        assertThat(group.runPlan(createScan(table), coordinatorIndex, EngineGroup.OPTIONS))
                .hasSize(1);
        assertThat(group.positionCallCount).hasValue(0);
    }

    @Test
    void returnsNoRowBeforeEveryOwnerHasItsNegotiatedSnapshots() {
        group.isLeaderReachable = false;
        CompletableFuture<Void> readBarrier = new CompletableFuture<>();
        group.members.get(1).snapshotDelay = readBarrier;
        QueryOptions options = new QueryOptions("tenant", "", Long.MAX_VALUE, Duration.ofMillis(500));

        assertThatThrownBy(() -> group.members.getFirst().engine.executeQuery(createScan(orders), options))
                .hasMessageContaining("exceeded its timeout");
    }

    @Test
    void cancellationReleasesSnapshots() throws Exception {
        Context.CancellableContext call = Context.ROOT.withCancellation();
        CompletableFuture<?> result =
                call.call(() -> startDelayedPlan(createOrphanPlan(), 1, new CompletableFuture<>()));

        call.close();

        assertThatThrownBy(result::join).hasMessageContaining("client cancelled");
    }

    @Test
    void timeoutReleasesSnapshots() {
        group.members.get(1).writeCompletion = new CompletableFuture<>();
        QueryOptions options = new QueryOptions("tenant", "", Long.MAX_VALUE, Duration.ofMillis(200));

        assertThatThrownBy(() -> group.runPlan(createOrphanPlan(), 0, options))
                .hasMessageContaining("exceeded its timeout");
    }
}
