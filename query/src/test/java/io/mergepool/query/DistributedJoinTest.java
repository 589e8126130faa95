package io.mergepool.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.plan.JoinKey;
import io.mergepool.query.plan.JoinKind;
import io.mergepool.query.plan.PlanNode;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DistributedJoinTest {
    private static final TableSchema SCHEMA =
            new TableSchema(List.of(new Column("id", ColumnType.BIGINT, false)), List.of(0), OptionalInt.empty());

    /** Too many for a broadcast. The keys are sparse, so that a join table ranks them and their filter stays on its node. */
    private static final int ROW_COUNT = 24_000;

    private static PlanNode createScan(EngineGroup group, long keyInterval, int rotation) {
        TableDefinition table = group.createTable(SCHEMA, 3);
        group.rotationsByTableId.put(table.tableId(), rotation);
        group.writeRows(
                table,
                LongStream.range(0, ROW_COUNT)
                        .mapToObj(index -> new Object[] {(index - 600) * keyInterval})
                        .toList(),
                false);
        return new PlanNode.Scan(table, List.of(0), Expression.TRUE);
    }

    private static PlanNode createJoin(PlanNode left, PlanNode right) {
        return new PlanNode.Join(
                JoinKind.INNER, left, right, List.of(new JoinKey(0, 0, false)), Expression.TRUE, 1e9, 1);
    }

    @Test
    void filterOfOneNodesKeysSkipsATableWithOtherOwners() {
        try (EngineGroup group = new EngineGroup(3, 1L << 32)) {
            PlanNode first = createScan(group, 100, 0);
            PlanNode aligned = createScan(group, 200, 0);
            PlanNode rotated = createScan(group, 300, 1);
            List<Long> expectedKeys = LongStream.range(-100, (ROW_COUNT - 600) / 6)
                    .map(index -> 600 * index)
                    .boxed()
                    .toList();

            for (PlanNode plan : List.of(
                    createJoin(createJoin(first, rotated), aligned),
                    createJoin(createJoin(first, aligned), rotated),
                    createJoin(createJoin(rotated, first), aligned))) {
                assertThat(group.runPlan(plan).stream()
                                .map(row -> (Long) row[0])
                                .sorted()
                                .toList())
                        .isEqualTo(expectedKeys);
            }
        }
    }
}
