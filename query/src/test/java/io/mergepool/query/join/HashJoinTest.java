package io.mergepool.query.join;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.format.ColumnType;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryUse;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.pipeline.Operator;
import io.mergepool.query.pipeline.Pipeline;
import io.mergepool.query.pipeline.RowStore;
import io.mergepool.query.plan.JoinKey;
import io.mergepool.query.plan.JoinKind;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.query.task.TaskGroup;
import io.mergepool.query.task.TaskScheduler;
import io.mergepool.query.vector.Batch;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HashJoinTest {
    private static final List<ColumnType> TYPES = List.of(ColumnType.BIGINT);
    private static final List<ColumnVector> KEYS = List.of(new LongVector(new long[] {1, 2, 3}, null));

    @AutoClose
    private final TaskScheduler scheduler = new TaskScheduler(1, () -> false);

    private final TaskGroup tasks = new TaskGroup(
            scheduler,
            "tenant",
            1,
            MemoryManager.createUnlimited().createReservation("tenant", MemoryUse.STATEMENT),
            _ -> {});

    @ParameterizedTest
    @CsvSource({"LEFT, 3", "SEMI, 3", "ANTI, 0"})
    void workerWithoutInputDoesNotEndJoinWhileAnotherIsCreated(JoinKind kind, int expectedRowCount) {
        PlanNode input = new PlanNode.Values(TYPES, List.of());
        HashJoin join = new HashJoin(
                new PlanNode.Join(kind, input, input, List.of(new JoinKey(0, 0, false)), Expression.TRUE, 1, 100),
                true,
                new RowStore(TYPES, KEYS, 3),
                null,
                Map.of(),
                tasks.getMemory(),
                tasks);
        Pipeline probeRows = Pipeline.fromBatches(TYPES, List.of(new RowBatch(3, KEYS, null)), 1);
        AtomicReference<Pipeline> result = new AtomicReference<>();
        AtomicInteger secondWorkerRowCount = new AtomicInteger();
        // The second worker runs to its end after the first has taken the source's only slot.
        result.set(join.probeTable(Pipeline.createSource(TYPES, 1, 3, worker -> {
            secondWorkerRowCount.set(countRows(result.get()));
            return probeRows.createOperator(worker);
        })));

        int firstWorkerRowCount = countRows(result.get());

        assertThat(firstWorkerRowCount + secondWorkerRowCount.get()).isEqualTo(expectedRowCount);
    }

    private int countRows(Pipeline rows) {
        Operator operator = rows.createOperator(tasks.createWorker());
        int rowCount = 0;
        for (Batch batch = operator.readBatch(); batch != null; batch = operator.readBatch()) {
            rowCount += batch.getRowCount();
        }
        return rowCount;
    }
}
