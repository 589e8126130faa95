package io.mergepool.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Context;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.plan.JoinKey;
import io.mergepool.query.plan.JoinKind;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.testsupport.ExpectedFailure;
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
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No scan of a plan reads an older state than its target scans. */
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

    private synchronized void writeCustomersThenOrders() {
        List<Object[]> rows = LongStream.range(nextId, nextId + ROWS_PER_WRITE)
                .mapToObj(id -> new Object[] {id})
                .toList();
        nextId += ROWS_PER_WRITE;
        group.writeRows(customers, rows, false);
        group.writeRows(orders, rows, false);
    }

    private static PlanNode createScan(TableDefinition table, boolean isTarget) {
        return new PlanNode.Scan(table, List.of(0), Expression.TRUE, isTarget);
    }

    private static PlanNode createAntiJoin(PlanNode left, PlanNode right) {
        return new PlanNode.Join(JoinKind.ANTI, left, right, List.of(new JoinKey(0, 0, false)), Expression.TRUE, 1, 1);
    }

    private PlanNode createOrphanPlan() {
        return createAntiJoin(createScan(orders, true), createScan(customers, false));
    }

    /** Returns when all nodes but {@code delayedNodeIndex}, which waits for {@code readBarrier}, have taken snapshots. */
    private CompletableFuture<List<Object[]>> startDelayedPlan(
            int delayedNodeIndex, CompletableFuture<Void> readBarrier) {
        group.members.get(delayedNodeIndex).writeCompletion = readBarrier;
        CompletableFuture<List<Object[]>> result = CompletableFuture.supplyAsync(
                () -> group.runPlan(createOrphanPlan()), Context.currentContextExecutor(Thread::startVirtualThread));
        EngineGroup.waitUntil(() -> acquisitionCount.get() >= 2);
        return result;
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void sourceIncludesWritesThatPrecedeDelayedTargetSnapshot(int delayedNodeIndex) {
        CompletableFuture<Void> readBarrier = new CompletableFuture<>();
        CompletableFuture<List<Object[]>> orphans = startDelayedPlan(delayedNodeIndex, readBarrier);

        writeCustomersThenOrders();
        readBarrier.complete(null);

        assertThat(orphans.join()).isEmpty();
    }

    @Test
    void orderHoldsIfEveryRoundHasWrites() {
        group.snapshotListener = this::writeCustomersThenOrders;

        assertThat(group.runPlan(createOrphanPlan())).isEmpty();
    }

    @Test
    void sourceScanOfTargetTableReadsTargetSnapshots() {
        group.snapshotListener = this::writeCustomersThenOrders;

        assertThat(group.runPlan(createAntiJoin(createScan(orders, true), createScan(orders, false))))
                .isEmpty();
        assertThat(group.runPlan(createAntiJoin(createScan(orders, false), createScan(orders, true))))
                .isEmpty();
    }

    @Test
    @ExpectedFailure(
            value = "The snapshots of a table that is written during every round are not simultaneous",
            isIntermittent = true)
    void sourceScanOfTargetTableHasEveryEarlierWrite() {
        group.snapshotListener = this::writeCustomersThenOrders;
        PlanNode plan = new PlanNode.Join(
                JoinKind.SEMI,
                createScan(orders, false),
                createScan(orders, true),
                List.of(new JoinKey(0, 0, false)),
                Expression.TRUE,
                1,
                1);

        for (int runIndex = 0; runIndex < 5; runIndex++) {
            List<Long> ids = group.runPlan(plan).stream()
                    .map(row -> (Long) row[0])
                    .sorted()
                    .toList();

            long earlierRowCount = ids.getLast() / ROWS_PER_WRITE * ROWS_PER_WRITE;
            assertThat(ids.stream().filter(id -> id < earlierRowCount).count()).isEqualTo(earlierRowCount);
        }
    }

    @Test
    void roundIsRepeatedAfterWriteToTarget() {
        group.snapshotListener = () -> {
            if (acquisitionCount.incrementAndGet() == 3) {
                writeCustomersThenOrders();
            }
        };

        assertThat(group.runPlan(createAntiJoin(createScan(customers, false), createScan(orders, true))))
                .isEmpty();
        assertThat(acquisitionCount).hasValue(9);
    }

    @ParameterizedTest
    @CsvSource({"false, 3", "true, 6"})
    void onlyPlanWithTargetTakesSnapshotsTwice(boolean hasTarget, int expectedCount) {
        assertThat(group.runPlan(createAntiJoin(createScan(orders, hasTarget), createScan(customers, false))))
                .isEmpty();
        assertThat(acquisitionCount).hasValue(expectedCount);
    }

    /** The read barrier of the sources is a new one, and so finds that a shard has moved since the target snapshots. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void failedReadBarrierOfSourcesEndsAttempt(int nodeIndex) {
        group.snapshotListener = () -> {
            if (acquisitionCount.incrementAndGet() == 3) {
                group.members.get(nodeIndex).writeCompletion = CompletableFuture.failedFuture(
                        new MergepoolException(ErrorCode.NOT_OWNER, "The shard has moved"));
            }
        };

        assertThatThrownBy(() -> group.runPlan(createOrphanPlan()))
                .matches(error -> MergepoolException.hasCode(error, ErrorCode.NOT_OWNER));
    }

    @Test
    void cancellationReleasesTargetSnapshots() throws Exception {
        Context.CancellableContext call = Context.ROOT.withCancellation();
        CompletableFuture<?> result = call.call(() -> startDelayedPlan(1, new CompletableFuture<>()));

        call.close();

        assertThatThrownBy(result::join).hasMessageContaining("client cancelled");
    }

    @Test
    void timeoutReleasesTargetSnapshots() {
        group.members.get(1).writeCompletion = new CompletableFuture<>();
        QueryOptions options = new QueryOptions("tenant", "", Long.MAX_VALUE, Duration.ofMillis(200));

        assertThatThrownBy(() -> group.runPlan(createOrphanPlan(), 0, options))
                .hasMessageContaining("exceeded its timeout");
    }
}
