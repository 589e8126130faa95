package io.mergepool.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.common.MergepoolException;
import io.mergepool.format.TableSchema;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.testsupport.SlowTest;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the engine with {@link ReferenceEngine} on rows in every storage state. -Dquery.seeds=N runs more seeds. */
@SlowTest
class RandomPlanTest {
    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("query.seeds", 2));
    }

    private static TableDefinition createTable(EngineGroup group, RandomPlans plans, int rowCount, int shardCount) {
        return createTable(group, plans, RandomPlans.SCHEMA, rowCount, shardCount);
    }

    private static TableDefinition createTable(
            EngineGroup group, RandomPlans plans, TableSchema schema, int rowCount, int shardCount) {
        TableDefinition table = group.createTable(schema, shardCount);
        group.writeRows(
                table, IntStream.range(0, rowCount).mapToObj(plans::createRow).toList(), false);
        for (Consumer<TestShard> change : List.<Consumer<TestShard>>of(
                TestShard::mergeDeltaFiles, TestShard::mergeDeltaFiles, TestShard::clusterRows)) {
            group.getShards(table).forEach(change);
            changeRows(group, plans, table, rowCount, rowCount / 5);
        }
        return table;
    }

    private static void changeRows(
            EngineGroup group, RandomPlans plans, TableDefinition table, int keyCount, int changeCount) {
        group.writeRows(
                table,
                plans.random
                        .ints(changeCount, 0, keyCount)
                        .mapToObj(plans::createRow)
                        .toList(),
                false);
        group.writeRows(
                table,
                plans.random
                        .ints(changeCount / 4, 0, keyCount)
                        .mapToObj(plans::createRow)
                        .toList(),
                true);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void resultsMatchTheReference(int seed) {
        RandomPlans plans = new RandomPlans(seed);
        int nodeCount = seed % 2 == 0 ? 1 : 3;
        try (EngineGroup group = new EngineGroup(nodeCount, 1L << 40)) {
            TableDefinition large = createTable(group, plans, 50_000, nodeCount == 1 ? 1 : 2);
            TableDefinition medium = createTable(group, plans, 6_000, 4);
            TableDefinition small = createTable(group, plans, 250, 3);
            List<Supplier<PlanNode>> shapes = List.of(
                    () -> plans.createRowOperator(plans.createScan(large)),
                    () -> plans.createRowOperator(plans.createRowOperator(plans.createScan(medium))),
                    () -> plans.createAggregate(plans.createScan(large), false),
                    () -> plans.createSort(
                            plans.createAggregate(plans.createRowOperator(plans.createScan(medium)), true)),
                    () -> plans.createSort(plans.createScan(plans.selectValue(large, medium))),
                    () -> plans.createJoin(plans.createScan(small), plans.createScan(small), true),
                    () -> plans.createAggregate(
                            plans.createJoin(
                                    plans.createScan(plans.selectValue(large, medium)),
                                    plans.createScan(plans.selectValue(large, medium, medium)),
                                    false),
                            false),
                    () -> plans.createSort(plans.createJoin(
                            new PlanNode.Project(
                                    plans.createJoin(plans.createScan(medium), plans.createScan(medium), false),
                                    RandomPlans.ALL_COLUMNS.stream()
                                            .map(RandomPlans::createColumn)
                                            .toList()),
                            plans.createSort(plans.createScan(medium)),
                            false)),
                    () -> plans.createJoin(
                            plans.createUnion(plans.createScan(small), plans.createScan(medium)),
                            new PlanNode.Aggregate(plans.createScan(medium), RandomPlans.ALL_COLUMNS, List.of()),
                            false),
                    () -> plans.createWindow(plans.createScan(plans.selectValue(small, medium))));
            int comparedCount = 0;
            for (int index = 0; index < 4 * shapes.size(); index++) {
                comparedCount +=
                        comparePlan(group, shapes.get(index % shapes.size()).get(), index % nodeCount) ? 1 : 0;
            }
            assertThat(comparedCount).isGreaterThan(3 * shapes.size());
            group.waitUntilIdle();
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void joinsOfDistributedTablesMatchTheReference(int seed) {
        RandomPlans plans = new RandomPlans(seed);
        TableSchema schema =
                new TableSchema(RandomPlans.SCHEMA.columns(), List.of(RandomPlans.ID, 0), OptionalInt.empty(), null, 1);
        try (EngineGroup group = new EngineGroup(3, 1L << 40)) {
            List<TableDefinition> tables = Stream.of(3, 3, 3, 4)
                    .map(shardCount -> createTable(group, plans, schema, 26_000, shardCount))
                    .toList();
            group.rotationsByTableId.put(tables.get(2).tableId(), 1);
            Supplier<PlanNode> scans = () -> plans.createScan(tables.get(plans.random.nextInt(tables.size())));

            Supplier<PlanNode> joins = () -> new PlanNode.Project(
                    plans.createJoin(scans.get(), scans.get(), false),
                    RandomPlans.ALL_COLUMNS.stream()
                            .map(RandomPlans::createColumn)
                            .toList());
            int comparedCount = 0;
            for (int index = 0; index < 16; index++) {
                PlanNode join = plans.createJoin(
                        plans.selectValue(scans, joins).get(),
                        plans.selectValue(scans, joins).get(),
                        false);
                comparedCount += comparePlan(
                                group,
                                index % 2 == 0
                                        ? join
                                        : new PlanNode.Aggregate(join, List.of(RandomPlans.ID), List.of()),
                                index % 3)
                        ? 1
                        : 0;
            }
            assertThat(comparedCount).isGreaterThan(10);
            group.waitUntilIdle();
        }
    }

    /** Returns false if a value makes the plan fail. The engine need not reach that row. */
    private static boolean comparePlan(EngineGroup group, PlanNode plan, int nodeIndex) {
        List<Object[]> expected;
        try {
            expected = new ReferenceEngine(group).evaluatePlan(plan);
        } catch (MergepoolException _) {
            return false;
        }
        ReferenceEngine.checkRows(group.runPlan(plan, nodeIndex, EngineGroup.OPTIONS), expected, plan);
        return true;
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void repeatedAggregationsFollowEveryChange(int seed) {
        RandomPlans plans = new RandomPlans(seed);
        try (EngineGroup group = new EngineGroup(1, 1L << 40)) {
            TableDefinition table = createTable(group, plans, 8_000, 1);
            List<PlanNode> aggregates = Stream.generate(() -> plans.createAggregate(plans.createScan(table), true))
                    .limit(6)
                    .toList();
            int comparedCount = 0;
            for (int round = 0; round < 20; round++) {
                group.getShards(table).getFirst().hasLocalIndexes = plans.random.nextInt(4) > 0;
                changeRows(group, plans, table, 9_000, plans.selectValue(1, 8, 100, 1500));
                group.getShards(table)
                        .forEach(plans.<Consumer<TestShard>>selectValue(
                                TestShard::mergeDeltaFiles,
                                TestShard::clusterRows,
                                shard -> shard.mergeDeltaRange(1, 2),
                                _ -> {},
                                _ -> {},
                                _ -> {}));
                for (PlanNode aggregate : aggregates) {
                    // A later query stores its summaries before this one, which has an older snapshot, reads them.
                    group.snapshotListener = round % 4 > 0
                            ? () -> {}
                            : () -> {
                                group.snapshotListener = () -> {};
                                changeRows(group, plans, table, 9_000, 20);
                                comparePlan(group, aggregate, 0);
                            };
                    comparedCount += comparePlan(group, aggregate, 0) ? 1 : 0;
                }
            }
            assertThat(comparedCount).isGreaterThan(15 * aggregates.size());
        }
    }
}
