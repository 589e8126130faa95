package io.mergepool.storage;

import io.mergepool.format.batch.EncodedBatch;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.key.Keys;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.storage.memtable.Memtable;

/** A write batch with its normalized keys and their hashes. It holds no resource. */
public final class PreparedBatch {
    /** Keys whose cache misses overlap. */
    private static final int GROUP_SIZE = 64;

    /** A row's key offset, hash, previous sequences and superseded row, and a short key. */
    private static final int PUBLICATION_BYTES_PER_ROW = 52;

    final RowBatch rows;
    public final BytesVector keys;
    final long[] hashes;

    PreparedBatch(RowBatch rows, BytesVector keys) {
        this.rows = rows;
        this.keys = keys;
        this.hashes = Keys.computeHashes(keys, rows.rowCount());
    }

    /** Returns the heap that {@code batch} needs from its decoding to its publication, apart from the memtable. */
    public static long estimatePublicationBytes(EncodedBatch batch) {
        return batch.estimateLogicalBytes() + (long) PUBLICATION_BYTES_PER_ROW * batch.getRowCount();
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
            memoryRows.hashIndex.prefetchEntries(memoryRows, hashes, start, end);
            for (int rowIndex = start; rowIndex < end; rowIndex++) {
                previousSequences[rowIndex] = memoryRows.hashIndex.putSequence(
                        memoryRows,
                        firstSequence + rowIndex,
                        hashes[rowIndex],
                        keys.data(),
                        offsets[rowIndex],
                        offsets[rowIndex + 1]);
            }
        }
        return previousSequences;
    }
}
