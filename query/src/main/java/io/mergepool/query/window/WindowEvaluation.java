package io.mergepool.query.window;

import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.query.evaluator.VectorCompiler;
import io.mergepool.query.evaluator.VectorExpression;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.pipeline.Pipeline;
import io.mergepool.query.plan.AggregateCall;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.query.plan.SortKey;
import io.mergepool.query.plan.WindowCall;
import io.mergepool.query.sort.SortedRows;
import io.mergepool.query.task.TaskGroup;
import io.mergepool.query.task.Worker;
import io.mergepool.query.vector.Batch;
import io.mergepool.query.vector.ColumnAppender;
import io.mergepool.storage.column.VectorColumn;
import io.mergepool.storage.scan.ScanBuffers;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;

/** Computes window functions for whole partitions on one node. After the sort, workers share the rows by position. */
public final class WindowEvaluation {
    private static final int NO_POSITION = -1;

    /** One worker's instance of a window function. */
    private interface WindowFunction {
        /** Returns the values for {@code batch}, which has the rows at the positions from {@code start} on. */
        ColumnVector computeColumn(Batch batch, int start);
    }

    private final SortedRows sorted;
    private final WindowFrames frames;

    private WindowEvaluation(SortedRows sorted, WindowFrames frames) {
        this.sorted = sorted;
        this.frames = frames;
    }

    /** Blocks until {@code input} is sorted. */
    public static Pipeline evaluateWindow(PlanNode.Window node, Pipeline input, TaskGroup tasks) {
        List<SortKey> partitionKeys = node.partitionIndexes().stream()
                .map(index -> new SortKey(index, false, false))
                .toList();
        SortedRows sorted = SortedRows.sortPipeline(
                input,
                Stream.concat(partitionKeys.stream(), node.sortKeys().stream()).toList(),
                true,
                tasks);
        WindowEvaluation evaluation =
                new WindowEvaluation(sorted, new WindowFrames(sorted, partitionKeys.size(), node.sortKeys(), tasks));
        List<Function<Worker, WindowFunction>> factories = node.calls().stream()
                .map(call -> evaluation.prepareFunction(call, tasks))
                .toList();
        int inputColumnCount = input.types().size();
        return sorted.releaseToPipeline(node.getColumnTypes(), Integer.MAX_VALUE, worker -> {
            List<WindowFunction> functions =
                    factories.stream().map(factory -> factory.apply(worker)).toList();
            return (batch, start) -> {
                for (int index = 0; index < functions.size(); index++) {
                    batch.setVector(
                            inputColumnCount + index, functions.get(index).computeColumn(batch, start));
                }
            };
        });
    }

    private Function<Worker, WindowFunction> prepareFunction(WindowCall call, TaskGroup tasks) {
        return switch (call.kind()) {
            case ROW_NUMBER -> computeNumbers(position -> position - frames.getPartitionStart(position) + 1L);
            case RANK -> computeNumbers(position -> countPrecedingRows(position) + 1L);
            case DENSE_RANK -> computeNumbers(frames::getDenseRank);
            case PERCENT_RANK ->
                computeNumbers(position -> Double.doubleToRawLongBits(
                        (double) countPrecedingRows(position) / Math.max(1, countPartitionRows(position) - 1)));
            case CUME_DIST ->
                computeNumbers(position -> Double.doubleToRawLongBits(
                        (double) (frames.getPeerEnd(position) - frames.getPartitionStart(position))
                                / countPartitionRows(position)));
            case NTILE -> computeNumbers(position -> findBucket(position, readArgument(call, 0, position)));
            case LAG, LEAD, FIRST_VALUE, LAST_VALUE, NTH_VALUE -> worker -> createValueFunction(call, worker);
            case AGGREGATE -> {
                AggregateCall aggregate = requireNonNull(call.aggregate());
                SegmentTree tree = new SegmentTree(sorted, aggregate, tasks);
                DistinctPositions distinctPositions =
                        aggregate.isDistinct() ? new DistinctPositions(sorted, aggregate, tasks) : null;
                yield worker -> {
                    FrameAggregator aggregator =
                            new FrameAggregator(call, frames, tree, distinctPositions, sorted.memory(), worker);
                    return (batch, start) -> aggregator.computeColumn(start, batch.getRowCount());
                };
            }
        };
    }

    private static Function<Worker, WindowFunction> computeNumbers(IntToLongFunction computeNumber) {
        return worker -> {
            ScanBuffers buffers = worker.createBuffers();
            return (batch, start) -> {
                long[] numbers = buffers.getValues(batch.getRowCount());
                for (int index = 0; index < batch.getRowCount(); index++) {
                    numbers[index] = computeNumber.applyAsLong(start + index);
                }
                return new LongVector(numbers, null);
            };
        };
    }

    private int countPrecedingRows(int position) {
        return frames.getPeerStart(position) - frames.getPartitionStart(position);
    }

    private int countPartitionRows(int position) {
        return frames.getPartitionEnd(position) - frames.getPartitionStart(position);
    }

    private ColumnVector getArgument(WindowCall call, int argumentIndex) {
        return sorted.rows().columns().get(call.argumentIndexes().get(argumentIndex));
    }

    private long readArgument(WindowCall call, int argumentIndex, int position) {
        return ((LongVector) getArgument(call, argumentIndex)).values()[sorted.order()[position]];
    }

    /** The first buckets have one row more than the others. */
    private long findBucket(int position, long bucketCount) {
        long rowIndex = (long) position - frames.getPartitionStart(position);
        long smallSize = countPartitionRows(position) / bucketCount;
        long largeCount = countPartitionRows(position) % bucketCount;
        return 1
                + (rowIndex < largeCount * (smallSize + 1)
                        ? rowIndex / (smallSize + 1)
                        : (rowIndex - largeCount) / smallSize);
    }

    private WindowFunction createValueFunction(WindowCall call, Worker worker) {
        ScanBuffers rowBuffers = worker.createBuffers();
        ScanBuffers resultBuffers = worker.createBuffers();
        ColumnAppender values = new ColumnAppender(call.type(), worker.getReservation());
        VectorExpression nullValue = new VectorCompiler(worker.getReservation())
                .compileExpression(new Expression.Constant(null, call.type()));
        boolean hasDefault = call.kind() == WindowCall.Kind.LAG || call.kind() == WindowCall.Kind.LEAD;
        return (batch, start) -> {
            int count = batch.getRowCount();
            // The values are NULL, then those of other rows, then defaults. A negative index counts the defaults.
            int[] valueIndexes = resultBuffers.getSelection(count);
            int[] sourceRows = rowBuffers.getSelection(count);
            int[] defaultRows = rowBuffers.getCodes(count);
            // The offset of LAG and LEAD, or the position of NTH_VALUE.
            LongVector numbers = hasDefault || call.kind() == WindowCall.Kind.NTH_VALUE
                    ? (LongVector) batch.getColumn(call.argumentIndexes().get(1))
                    : null;
            int sourceCount = 0;
            int defaultCount = 0;
            for (int index = 0; index < count; index++) {
                int row = sorted.order()[start + index];
                boolean isOffsetNull = numbers != null && numbers.isNull(index);
                int position = isOffsetNull
                        ? NO_POSITION
                        : findValuePosition(call, start + index, numbers == null ? 0 : numbers.values()[index]);
                valueIndexes[index] = 0;
                if (position != NO_POSITION) {
                    sourceRows[sourceCount++] = sorted.order()[position];
                    valueIndexes[index] = sourceCount;
                } else if (hasDefault && !isOffsetNull) {
                    defaultRows[defaultCount++] = row;
                    valueIndexes[index] = -defaultCount;
                }
            }
            for (int index = 0; index < count; index++) {
                valueIndexes[index] = valueIndexes[index] < 0 ? sourceCount - valueIndexes[index] : valueIndexes[index];
            }
            values.clearRows(true);
            values.appendRows(nullValue.evaluateRows(batch, Batch.ALL_ROWS, 1), Batch.ALL_ROWS, 0, 1);
            values.appendRows(getArgument(call, 0), sourceRows, 0, sourceCount);
            if (hasDefault) {
                values.appendRows(getArgument(call, 2), defaultRows, 0, defaultCount);
            }
            return new VectorColumn(values.getVector()).gatherRows(valueIndexes, count, resultBuffers);
        };
    }

    private int findValuePosition(WindowCall call, int position, long number) {
        boolean usesFrame = call.kind() != WindowCall.Kind.LAG && call.kind() != WindowCall.Kind.LEAD;
        int start = usesFrame ? frames.findBound(call.start(), position, false) : frames.getPartitionStart(position);
        int end = usesFrame ? frames.findBound(call.end(), position, true) : frames.getPartitionEnd(position);
        long target = switch (call.kind()) {
            case LAG -> LongMath.saturatedSubtract(position, number);
            case LEAD -> LongMath.saturatedAdd(position, number);
            case FIRST_VALUE -> start;
            case LAST_VALUE -> end - 1L;
            default -> LongMath.saturatedAdd(start - 1L, number);
        };
        return target >= start && target < end ? (int) target : NO_POSITION;
    }
}
