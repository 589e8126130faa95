package io.mergepool.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.plan.AggregateCall;
import io.mergepool.query.plan.JoinKind;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.storage.memtable.MemoryChunk;
import io.mergepool.storage.visibility.HiddenRowLog;
import java.math.BigDecimal;
import java.util.List;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Aggregations whose state goes beyond one small table: block summaries, partitions and carries. */
class AggregationTest {
    private static final ColumnType SUM_TYPE = ColumnType.createDecimal(38, 0);

    @AutoClose
    private final EngineGroup group = new EngineGroup(2, 1L << 32);

    private final ReferenceEngine reference = new ReferenceEngine(group);
    private final SplittableRandom random = new SplittableRandom(1);
    private final TableDefinition table = createTable(ColumnType.BIGINT, 1);
    private final TestShard shard = group.getShards(table).getFirst();

    private TableDefinition createTable(ColumnType amountType, int shardCount) {
        return group.createTable(
                new TableSchema(
                        List.of(
                                new Column("id", ColumnType.BIGINT, false),
                                new Column("category", ColumnType.BIGINT, false),
                                new Column("amount", amountType, false)),
                        List.of(0),
                        OptionalInt.empty()),
                shardCount);
    }

    private static PlanNode createAggregate(TableDefinition source) {
        return new PlanNode.Aggregate(
                new PlanNode.Scan(source, List.of(1, 2), Expression.TRUE),
                List.of(0),
                List.of(
                        new AggregateCall(AggregateCall.Kind.SUM, 1, false, -1, 0, SUM_TYPE),
                        new AggregateCall(
                                AggregateCall.Kind.MAX,
                                1,
                                false,
                                -1,
                                0,
                                source.schema().getColumnTypes().getLast())));
    }

    private void writeRows(LongStream ids, boolean isDelete) {
        group.writeRows(
                table,
                ids.mapToObj(id -> new Object[] {id, id % 7, random.nextLong()}).toList(),
                isDelete);
    }

    @Test
    void summariesOfSeveralBlocksFollowWrites() {
        writeRows(LongStream.range(0, 150_000), false);
        shard.mergeDeltaFiles();
        group.runPlan(createAggregate(table));
        // The largest write overruns the log of hidden rows.
        for (int changeCount : List.of(1, 50, 5000, HiddenRowLog.MIN_CAPACITY + 1, 50)) {
            writeRows(random.longs(changeCount, 0, 160_000), changeCount == 50);
            reference.checkPlan(createAggregate(table));
        }
    }

    /** One long value makes the projection return each batch in slices. */
    @ParameterizedTest
    @ValueSource(ints = {3, 20_000})
    void abandonedSummaryLeavesNoSlicesOfItsBatch(int groupCount) {
        TableDefinition texts = createTable(ColumnType.VARCHAR, 1);
        List<Object[]> rows = LongStream.range(0, 20_000)
                .mapToObj(id -> new Object[] {id, id % groupCount, "X".repeat(id % 100 == 0 ? 50_000 : 1)})
                .toList();
        group.writeRows(texts, rows, false);
        group.getShards(texts).getFirst().mergeDeltaFiles();
        PlanNode plan = new PlanNode.Aggregate(
                new PlanNode.Project(
                        new PlanNode.Scan(texts, List.of(1, 2), Expression.TRUE),
                        List.of(
                                new Expression.ColumnReference(0, ColumnType.BIGINT),
                                RandomPlans.createCall(
                                        ScalarFunction.LOWER,
                                        ColumnType.VARCHAR,
                                        new Expression.ColumnReference(1, ColumnType.VARCHAR)))),
                List.of(0),
                List.of(
                        new AggregateCall(AggregateCall.Kind.COUNT, -1, false, -1, 0, ColumnType.BIGINT),
                        new AggregateCall(AggregateCall.Kind.MAX, 1, false, -1, 0, ColumnType.VARCHAR)));
        group.runPlan(plan);

        // Many groups end the summary of a block, and so does a hidden row, which max cannot subtract.
        assertThat(group.runPlan(plan).stream().mapToLong(row -> (Long) row[1]).sum())
                .isEqualTo(20_000);
        group.writeRows(texts, rows.subList(0, 500), true);
        assertThat(group.runPlan(plan).stream().mapToLong(row -> (Long) row[1]).sum())
                .isEqualTo(19_500);
    }

    @Test
    void groupDisappearsWithItsLastRow() {
        PlanNode categories =
                new PlanNode.Aggregate(new PlanNode.Scan(table, List.of(1), Expression.TRUE), List.of(0), List.of());
        writeRows(LongStream.range(0, 1000).map(id -> id == 0 ? 1 : 7 * id), false);
        // The second run stores the summaries.
        group.runPlan(categories);
        assertThat(group.runPlan(categories)).hasSize(2);
        writeRows(LongStream.of(1), true);
        assertThat(group.runPlan(categories)).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void summaryIsExactAfterAnInstallHasRemovedTheFirstRowsOrTheLastChunk(int deltaIndex) {
        // Sequences start at 1, so the third delta file begins a chunk.
        writeRows(LongStream.range(1, 10), false);
        writeRows(LongStream.range(10, 2 * MemoryChunk.ROW_CAPACITY), false);
        writeRows(LongStream.range(10_000, 10_010), false);
        group.runPlan(createAggregate(table));
        reference.checkPlan(createAggregate(table));
        shard.mergeDeltaRange(deltaIndex, deltaIndex + 1);
        writeRows(LongStream.of(20_000), false);
        reference.checkPlan(createAggregate(table));
    }

    @Test
    void groupsThatOutgrowAWorkerAreCountedOnce() {
        TableDefinition numbers = createTable(ColumnType.BIGINT, 2);
        group.writeRows(
                numbers,
                LongStream.range(0, 2000)
                        .mapToObj(id -> new Object[] {id, id / 2 * 1_000_003, 1L})
                        .toList(),
                false);
        PlanNode categories = new PlanNode.Scan(numbers, List.of(1), Expression.TRUE);
        List<AggregateCall> count =
                List.of(new AggregateCall(AggregateCall.Kind.COUNT, -1, false, -1, 0, ColumnType.BIGINT));
        PlanNode pairs = new PlanNode.Aggregate(
                new PlanNode.Join(JoinKind.INNER, categories, categories, List.of(), Expression.TRUE, 1, 1),
                List.of(0, 1),
                count);
        assertThat(group.runPlan(new PlanNode.Aggregate(pairs, List.of(2), count)))
                .containsExactly(new Object[] {4L, 1_000_000L});
    }

    @Test
    void onlyTheFinalSumCanOverflow() {
        TableDefinition wide = createTable(SUM_TYPE, 2);
        BigDecimal max = new BigDecimal("9".repeat(38));
        group.writeRows(
                wide,
                LongStream.range(0, 21)
                        .mapToObj(id -> new Object[] {id, 0L, id <= 10 ? max : max.negate()})
                        .toList(),
                false);
        assertThat(group.runPlan(createAggregate(wide))).containsExactly(new Object[] {0L, max, max});
        group.writeRows(wide, List.<Object[]>of(new Object[] {-1L, 0L, BigDecimal.ONE}), false);
        assertThatThrownBy(() -> group.runPlan(createAggregate(wide))).hasMessageContaining("SUM overflows");
    }
}
