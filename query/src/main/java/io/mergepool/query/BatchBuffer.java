package io.mergepool.query;

import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.memory.MemoryReservation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Retains the batches of a stream in order. Concatenates consecutive small ones, whose vectors take more heap than their values. The
 * caller reserves the values, and this class the vectors. For one thread at a time.
 */
public final class BatchBuffer {
    /** The heap size of a vector without its values: its object, and the headers and padding of its arrays. */
    private static final long VECTOR_BYTES = 128;

    private static final long SMALL_COLUMN_BYTES = 16 * VECTOR_BYTES;
    private static final int MAX_TAIL_BATCH_COUNT = 16;

    private final MemoryReservation vectorMemory;
    private final List<RowBatch> batches = new ArrayList<>();

    /** The batches from this index on are small, also in total. */
    private int tailIndex;

    private long tailBytes;

    /** @param vectorMemory is used only by this buffer, and closed by the caller */
    public BatchBuffer(MemoryReservation vectorMemory) {
        this.vectorMemory = vectorMemory;
    }

    /** Returns whether a buffer may replace the vectors of {@code batch} with copies. */
    public static boolean isSmallBatch(RowBatch batch) {
        return RowBatches.estimateSizeBytes(batch) < getSmallLimitBytes(batch);
    }

    private static long getSmallLimitBytes(RowBatch batch) {
        return SMALL_COLUMN_BYTES * batch.columns().size();
    }

    /** @param batch has the column types of the earlier batches */
    public void addBatch(RowBatch batch) {
        long vectorBytes = VECTOR_BYTES * (batch.columns().size() + 1);
        vectorMemory.reserveBytes(vectorBytes);
        long sizeBytes = RowBatches.estimateSizeBytes(batch);
        if (sizeBytes >= getSmallLimitBytes(batch)) {
            concatenateTail(vectorBytes);
            tailIndex = batches.size();
        }
        batches.add(batch);
        tailBytes += sizeBytes;
        if (tailBytes >= getSmallLimitBytes(batch)) {
            concatenateTail(vectorBytes);
            tailIndex = batches.size();
            tailBytes = 0;
        } else if (batches.size() - tailIndex >= MAX_TAIL_BATCH_COUNT) {
            concatenateTail(vectorBytes);
        }
    }

    /** @param vectorBytes the reservation of one batch */
    private void concatenateTail(long vectorBytes) {
        List<RowBatch> tail = batches.subList(tailIndex, batches.size());
        if (tail.size() > 1) {
            RowBatch rows = RowBatches.concatenate(tail);
            vectorMemory.releaseBytes(vectorBytes * (tail.size() - 1));
            tail.clear();
            batches.add(rows);
        }
    }

    /** Returns a view of the retained rows. */
    public List<RowBatch> getBatches() {
        return Collections.unmodifiableList(batches);
    }

    /** Replaces the batches, of which there must be one, by their concatenation, and returns it. */
    public RowBatch concatenateBatches() {
        RowBatch rows = RowBatches.concatenate(batches);
        clearBatches();
        addBatch(rows);
        return rows;
    }

    public void removeLastRows(int rowCount) {
        int remainingCount = rowCount;
        while (remainingCount > 0) {
            RowBatch batch = batches.removeLast();
            remainingCount -= batch.rowCount();
            if (remainingCount < 0) {
                // A slice would keep the arrays of the removed rows, whose reservation the caller releases.
                batches.add(RowBatches.selectRows(
                        batch, IntStream.range(0, -remainingCount).toArray(), -remainingCount));
            } else {
                vectorMemory.releaseBytes(VECTOR_BYTES * (batch.columns().size() + 1));
            }
        }
        tailIndex = Math.min(tailIndex, batches.size());
        tailBytes = batches.subList(tailIndex, batches.size()).stream()
                .mapToLong(RowBatches::estimateSizeBytes)
                .sum();
    }

    public boolean isEmpty() {
        return batches.isEmpty();
    }

    public void clearBatches() {
        batches.clear();
        tailIndex = 0;
        tailBytes = 0;
        vectorMemory.setBytes(0);
    }
}
