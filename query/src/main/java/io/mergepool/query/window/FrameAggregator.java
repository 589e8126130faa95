package io.mergepool.query.window;

import io.mergepool.format.vector.ColumnVector;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.query.aggregation.Accumulator;
import io.mergepool.query.plan.WindowCall;
import io.mergepool.query.task.Worker;
import io.mergepool.query.vector.Batch;
import io.mergepool.query.vector.ColumnAppender;
import io.mergepool.storage.column.VectorColumn;
import io.mergepool.storage.scan.ScanBuffers;
import org.jspecify.annotations.Nullable;

/**
 * Computes an aggregate over the frames of consecutive rows, for one worker. Equal frames share a result, and a frame
 * that extends the previous one starts from its state.
 */
final class FrameAggregator {
    /** States that list their values are evaluated and dropped when they reach this size. */
    private static final int MAX_STATE_BYTES = 1 << 20;

    /** The work for a percentile or a DISTINCT aggregate follows the size of each frame. */
    private static final int MIN_LARGE_FRAME_ROW_COUNT = 256;

    private final WindowCall call;
    private final WindowFrames frames;
    private final SegmentTree tree;
    private final @Nullable DistinctPositions distinctPositions;
    private final Worker worker;
    private final MemoryReservation memory;
    private final ScanBuffers buffers;
    private final ColumnAppender results;
    private int lastFrameStart = -1;
    private int lastFrameEnd;

    FrameAggregator(
            WindowCall call,
            WindowFrames frames,
            SegmentTree tree,
            @Nullable DistinctPositions distinctPositions,
            MemoryReservation memory,
            Worker worker) {
        this.distinctPositions = distinctPositions;
        this.worker = worker;
        this.call = call;
        this.frames = frames;
        this.tree = tree;
        this.memory = memory;
        this.buffers = worker.createBuffers();
        this.results = new ColumnAppender(call.type(), worker.getReservation());
    }

    ColumnVector computeColumn(int start, int count) {
        // The previous batch may have ended with the frame that this one starts with.
        ColumnVector previousResults = results.getVector();
        int[] lastResult = {results.getRowCount() - 1};
        results.clearRows(true);
        results.appendRows(previousResults, lastResult, 0, lastResult[0] < 0 ? 0 : 1);
        int[] resultIndexes = buffers.getSelection(count);
        for (int index = 0; index < count; ) {
            worker.checkActive();
            try (MemoryReservation stateMemory = memory.createChild()) {
                index = aggregateFrames(start, index, count, resultIndexes, stateMemory);
            }
        }
        return new VectorColumn(results.getVector()).gatherRows(resultIndexes, count, buffers);
    }

    /** Appends the results for rows from {@code firstIndex} on, and returns the first row that it left. */
    private int aggregateFrames(
            int start, int firstIndex, int count, int[] resultIndexes, MemoryReservation stateMemory) {
        Accumulator states = tree.createAccumulator(count - firstIndex, stateMemory);
        int groupCount = 0;
        int index = firstIndex;
        for (; index < count && stateMemory.getUsedBytes() < MAX_STATE_BYTES; index++) {
            int frameStart = frames.findBound(call.start(), start + index, false);
            int frameEnd = Math.max(frameStart, frames.findBound(call.end(), start + index, true));
            if (frameStart != lastFrameStart || frameEnd != lastFrameEnd) {
                boolean extendsLastFrame = groupCount > 0 && frameStart == lastFrameStart && frameEnd > lastFrameEnd;
                if (extendsLastFrame) {
                    states.mergeGroup(states, groupCount - 1, groupCount);
                }
                mergeRows(frameStart, extendsLastFrame ? lastFrameEnd : frameStart, frameEnd, states, groupCount++);
                lastFrameStart = frameStart;
                lastFrameEnd = frameEnd;
            }
            resultIndexes[index] = results.getRowCount() + groupCount - 1;
        }
        results.appendRows(states.computeResults(0, groupCount), Batch.ALL_ROWS, 0, groupCount);
        return index;
    }

    /** Merges the positions [start, end) of the frame that begins at {@code frameStart} into a group of {@code states}. */
    private void mergeRows(int frameStart, int start, int end, Accumulator states, int group) {
        if (end - start >= MIN_LARGE_FRAME_ROW_COUNT) {
            worker.checkActive();
        }
        if (distinctPositions == null) {
            tree.mergeRange(start, end, states, group);
            return;
        }
        for (int position = start; position < end; position++) {
            if (distinctPositions.isFirstOccurrence(position, frameStart)) {
                tree.mergeRange(position, position + 1, states, group);
            }
        }
    }
}
