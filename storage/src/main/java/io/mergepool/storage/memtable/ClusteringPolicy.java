package io.mergepool.storage.memtable;

import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.storage.scan.RowWindow;
import io.mergepool.storage.visibility.SequenceRanges;
import java.util.Optional;
import java.util.function.LongPredicate;

/**
 * Chooses the in-memory rows to cluster next. A shard has about one clustered run per doubling of its visible rows, up
 * to the size limit of a run, and most rows of each run are visible.
 *
 * @param minSequenceCount the least number of new sequences for which a run is created
 * @param maxRunBytes the size up to which runs are combined; a job needs that much memory beside its inputs
 * @param tryReserveBytes reserves the memory of the next job
 */
public record ClusteringPolicy(int minSequenceCount, long maxRunBytes, LongPredicate tryReserveBytes) {
    public ClusteringPolicy(int minSequenceCount, long maxRunBytes) {
        this(minSequenceCount, maxRunBytes, _ -> true);
    }

    /** Returns a policy that starts a job only if {@code reservation} can grow to the size of its result. */
    static ClusteringPolicy createDefault(MemoryManager memory, MemoryReservation reservation) {
        return new ClusteringPolicy(
                4 * MemoryChunk.ROW_CAPACITY, Math.min(128 << 20, memory.getHeapCapacityBytes() / 22), sizeBytes -> {
                    reservation.setBytes(0);
                    return reservation.tryReserveBytes(sizeBytes);
                });
    }

    /** A job may add half to the size of its inputs, and this much for the dictionaries of a small one. */
    private static final int MAX_EXTRA_BYTES = 1 << 20;

    /** Returns the next job for {@code rows}. It includes no unclustered row at or above {@code endSequence}. */
    public Optional<ClusteringJob> selectJob(Memtable rows, long endSequence) {
        for (ClusteredRun run : rows.clusteredRuns) {
            if (2 * run.countVisibleRows() < run.rows().rowCount) {
                return createJob(rows, run.index().startSequence, run.index().endSequence, run.rows().memoryBytes);
            }
        }
        // Rows are appended to the chunk of the next sequence, and only sorted rows can be merged.
        long limit = alignToChunk(Math.min(endSequence, rows.unsortedSequence));
        SequenceRanges newSequences = rows.sequences.intersectRange(rows.clusteredSequence, limit);
        if (newSequences.countSequences() < minSequenceCount) {
            return Optional.empty();
        }
        long start = alignToChunk(newSequences.getStart(0));
        long end = start;
        long memoryBytes = 0;
        long visibleRowCount = 0;
        for (MemoryChunk chunk : rows.listChunks(newSequences).toList()) {
            long chunkEnd = chunk.firstLocation + MemoryChunk.ROW_CAPACITY;
            if (end > start && !fitsInRun(chunkEnd - start, memoryBytes + chunk.getMemoryBytes())) {
                break;
            }
            end = chunkEnd;
            memoryBytes += chunk.getMemoryBytes();
            visibleRowCount += RowWindow.countBits(chunk.visibleBits);
        }
        for (ClusteredRun run : rows.clusteredRuns.reversed()) {
            int runRowCount = run.countVisibleRows();
            if (2L * runRowCount > 3 * visibleRowCount
                    || !fitsInRun(end - run.index().startSequence, memoryBytes + run.rows().memoryBytes)) {
                break;
            }
            start = run.index().startSequence;
            memoryBytes += run.rows().memoryBytes;
            visibleRowCount += runRowCount;
        }
        return createJob(rows, start, end, memoryBytes);
    }

    private boolean fitsInRun(long sequenceCount, long memoryBytes) {
        return sequenceCount <= ClusteredRows.MAX_ROW_COUNT && memoryBytes <= maxRunBytes;
    }

    private static long alignToChunk(long sequence) {
        return sequence & -MemoryChunk.ROW_CAPACITY;
    }

    private Optional<ClusteringJob> createJob(Memtable rows, long startSequence, long endSequence, long inputBytes) {
        long maxBytes = inputBytes + inputBytes / 2 + MAX_EXTRA_BYTES;
        return tryReserveBytes.test(maxBytes)
                ? Optional.of(new ClusteringJob(rows, startSequence, endSequence, maxBytes))
                : Optional.empty();
    }
}
