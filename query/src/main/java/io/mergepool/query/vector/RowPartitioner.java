package io.mergepool.query.vector;

import io.mergepool.format.ColumnType;
import io.mergepool.storage.scan.ScanBuffers;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.ObjIntConsumer;

/** Distributes rows to partitions by their key columns, and passes on each buffer that is full. */
public final class RowPartitioner {
    private static final int TOTAL_BUFFER_BYTES = 2 << 20;

    private final PartitionFunction function;
    private final RowBuffer[] buffers;
    private final ObjIntConsumer<RowBuffer> consumer;
    private final ScanBuffers scratch;
    private final int[] positions;
    private Batch batch = Batch.EMPTY;
    private int[] sortedRows = new int[0];
    private int nextPosition;
    private int endPosition;
    private int nextPartition;

    /** @param consumer receives a buffer, which it must empty, and its partition index */
    public RowPartitioner(
            List<ColumnType> types,
            PartitionFunction function,
            int partitionCount,
            ObjIntConsumer<RowBuffer> consumer,
            LongConsumer reserveBytes) {
        this.function = function;
        this.consumer = consumer;
        this.scratch = new ScanBuffers(reserveBytes);
        this.positions = new int[partitionCount + 1];
        this.buffers = new RowBuffer[partitionCount];
        int bufferBytes = TOTAL_BUFFER_BYTES / partitionCount;
        int rowCount = Integer.highestOneBit(
                Math.clamp(bufferBytes / (Long.BYTES * (types.size() + 1L)), 1, Batch.MAX_ROW_COUNT));
        Arrays.setAll(buffers, _ -> new RowBuffer(types, rowCount, bufferBytes, reserveBytes));
    }

    /** Precedes {@link #distributeRows}, which must be called until it returns false. */
    public void startBatch(Batch rows) {
        batch = rows;
        endPosition = rows.getRowCount();
        sortedRows = sortByPartition(endPosition);
        nextPosition = 0;
        nextPartition = 0;
    }

    /** Distributes rows of the batch until it has passed on a buffer. Returns false if none became full. */
    public boolean distributeRows() {
        while (nextPosition < endPosition) {
            while (nextPosition == positions[nextPartition]) {
                nextPartition++;
            }
            RowBuffer buffer = buffers[nextPartition];
            nextPosition = buffer.appendRows(batch, sortedRows, nextPosition, positions[nextPartition]);
            if (buffer.isFull()) {
                consumer.accept(buffer, nextPartition);
                return true;
            }
        }
        return false;
    }

    /** Returns the rows in the order of their partitions, and leaves the end of each partition in positions. */
    private int[] sortByPartition(int count) {
        int[] partitions = scratch.getCodes(count);
        function.assignPartitions(batch, partitions);
        int[] nextPositions = positions;
        int partitionCount = buffers.length;
        Arrays.fill(nextPositions, 0);
        for (int index = 0; index < count; index++) {
            nextPositions[partitions[index] + 1]++;
        }
        for (int partition = 0; partition < partitionCount; partition++) {
            nextPositions[partition + 1] += nextPositions[partition];
        }
        int[] rows = scratch.getSelection(count);
        for (int index = 0; index < count; index++) {
            rows[nextPositions[partitions[index]]++] = index;
        }
        return rows;
    }

    /** Passes on every buffer that has a row. */
    public void flushBuffers() {
        for (int partition = 0; partition < buffers.length; partition++) {
            if (buffers[partition].getRowCount() > 0) {
                consumer.accept(buffers[partition], partition);
            }
        }
    }
}
