package io.mergepool.query.window;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.ColumnType;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.vector.LongVector;
import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryUse;
import io.mergepool.query.pipeline.Operator;
import io.mergepool.query.pipeline.Pipeline;
import io.mergepool.query.plan.AggregateCall;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.query.plan.SortKey;
import io.mergepool.query.plan.WindowCall;
import io.mergepool.query.task.TaskGroup;
import io.mergepool.query.task.TaskScheduler;
import io.mergepool.query.vector.Batch;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class WindowEvaluationTest {
    private static final List<ColumnType> TYPES = List.of(ColumnType.BIGINT);

    @AutoClose
    private final TaskScheduler scheduler = new TaskScheduler(1, () -> false);

    private final TaskGroup tasks = new TaskGroup(
            scheduler,
            "tenant",
            1,
            MemoryManager.createUnlimited().createReservation("tenant", MemoryUse.STATEMENT),
            _ -> {});

    @Test
    void percentileStopsWithinABatchAfterCancellation() {
        RowBatch rows = new RowBatch(
                Batch.MAX_ROW_COUNT,
                List.of(new LongVector(LongStream.range(0, Batch.MAX_ROW_COUNT).toArray(), null)),
                null);
        WindowCall median = new WindowCall(
                WindowCall.Kind.AGGREGATE,
                List.of(),
                new AggregateCall(AggregateCall.Kind.PERCENTILE_DISC, 0, false, -1, 0.5, ColumnType.BIGINT),
                new WindowCall.FrameBound.Rows(0),
                new WindowCall.FrameBound.Rows(300),
                ColumnType.BIGINT);
        PlanNode.Window node = new PlanNode.Window(
                new PlanNode.Values(TYPES, List.of()),
                List.of(),
                List.of(new SortKey(0, false, false)),
                List.of(median));

        assertThatThrownBy(() -> tasks.callInside(() -> {
                    Operator operator = WindowEvaluation.evaluateWindow(
                                    node, Pipeline.fromBatches(TYPES, Collections.nCopies(4, rows), 1), tasks)
                            .createOperator(tasks.createWorker());
                    // After these batches, no buffer grows.
                    operator.readBatch();
                    operator.readBatch();
                    tasks.failGroup(new MergepoolException(ErrorCode.QUERY_LIMIT_EXCEEDED, "The query was cancelled"));
                    return operator.readBatch();
                }))
                .hasMessage("The query was cancelled");
    }
}
