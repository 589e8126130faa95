package io.mergepool.storage;

import io.mergepool.format.batch.EncodedBatch;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.key.Keys;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.storage.memtable.Memtable;
import io.mergepool.storage.visibility.Segment;
import java.util.Arrays;

/** A write batch with its normalized keys and their hashes. It holds no resource. */
public final class PreparedBatch {
    /** Keys whose cache misses overlap. */
    private static final int GROUP_SIZE = 64;

    /** A row's key offset, hash, previous sequences and superseded row, and a short key. */
    private static final int PUBLICATION_BYTES_PER_ROW = 52;

    final RowBatch rows;
    public final BytesVector keys;
    final long[] hashes;
    /** For each row, the sequence of an in-memory row with its key, or NO_LOCATION. */
    private final long[] memorySequences;

    PreparedBatch(RowBatch rows, BytesVector keys, Memtable memoryRows) {
        int rowCount = rows.rowCount();
        this.rows = rows;
        this.keys = keys;
        this.hashes = Keys.computeHashes(keys, rowCount);
        this.memorySequences = new long[rowCount];
        Arrays.fill(memorySequences, Segment.NO_LOCATION);

        for (int start = 0; start < rowCount; start += GROUP_SIZE) {
            findMemoryRows(memoryRows, start, Math.min(rowCount, start + GROUP_SIZE));
        }
    }

    /** Returns the heap that {@code batch} needs from its decoding to its publication, apart from the memtable. */
    public static long estimatePublicationBytes(EncodedBatch batch) {
        return batch.estimateLogicalBytes() + (long) PUBLICATION_BYTES_PER_ROW * batch.getRowCount();
    }

    private void findMemoryRows(Memtable memoryRows, int start, int end) {
        memoryRows.hashIndex.prefetchSlots(hashes, start, end);
        int[] rowIndexes = new int[end - start];
        long[] sequences = new long[end - start];
        int count = 0;
        for (int rowIndex = start; rowIndex < end; rowIndex++) {
            rowIndexes[count] = rowIndex;
            sequences[count] = memoryRows.hashIndex.findCandidate(memoryRows, hashes[rowIndex]);
            count += memoryRows.sequences.containsSequence(sequences[count]) ? 1 : 0;
        }
        memoryRows.prefetchKeys(sequences, count);
        int[] offsets = keys.offsets();
        for (int index = 0; index < count; index++) {
            int rowIndex = rowIndexes[index];
            long sequence = sequences[index];
            if (memoryRows.compareKey(sequence, keys.data(), offsets[rowIndex], offsets[rowIndex + 1]) == 0) {
                memorySequences[rowIndex] = sequence;
            }
        }
    }

    /**
     * Adds the batch, which {@code memoryRows} holds from {@code firstSequence} on, to the hash index. Returns for each
     * row the sequence of the preceding in-memory row with its key, or NO_LOCATION.
     */
    long[] indexRows(Memtable memoryRows, long firstSequence) {
        long[] previousSequences = new long[hashes.length];
        int[] offsets = keys.offsets();
        for (int start = 0; start < hashes.length; start += GROUP_SIZE) {
            int end = Math.min(hashes.length, start + GROUP_SIZE);
            memoryRows.hashIndex.prefetchSlots(hashes, start, end);
            for (int rowIndex = start; rowIndex < end; rowIndex++) {
                previousSequences[rowIndex] = memoryRows.hashIndex.putSequence(
                        memoryRows,
                        firstSequence + rowIndex,
                        memorySequences[rowIndex],
                        hashes[rowIndex],
                        keys.data(),
                        offsets[rowIndex],
                        offsets[rowIndex + 1]);
            }
        }
        return previousSequences;
    }
}
