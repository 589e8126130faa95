package io.mergepool.shard.write;

import com.google.common.collect.Iterables;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.ownership.OwnedShard;
import io.mergepool.storage.visibility.VersionFilter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;

/**
 * The writes to a table with a version column that wait to have their late rows removed. That happens before they are logged,
 * so a replay, a flush and a merge need no versions. Runs on the event loop.
 */
final class VersionedWrites {
    private static final long TARGET_ROUND_BYTES = 32L << 20;
    /** A row's entries in the filter's maps. */
    private static final int ROW_OVERHEAD_BYTES = 128;

    private final HostContext context;
    private final OwnedShard shard;
    private final Deque<ShardWriter.Write> waitingWrites = new ArrayDeque<>();

    VersionedWrites(HostContext context, OwnedShard shard) {
        this.context = context;
        this.shard = shard;
    }

    void addWrite(ShardWriter.Write write) {
        waitingWrites.add(write);
    }

    int getWaitingCount() {
        return waitingWrites.size();
    }

    /**
     * Passes the oldest writes, without their late rows, to {@code tryAdmit}, or fails them, and then runs {@code
     * continuation}. Every admitted write must be visible, and no other may be admitted meanwhile.
     */
    void filterWrites(Predicate<ShardWriter.Write> tryAdmit, Runnable continuation) {
        List<ShardWriter.Write> writes = new ArrayList<>();
        long sizeBytes = 0;
        for (Iterator<ShardWriter.Write> next = waitingWrites.iterator();
                next.hasNext() && sizeBytes < TARGET_ROUND_BYTES; ) {
            writes.add(next.next());
            sizeBytes += estimateHeapBytes(writes.getLast());
        }
        context.handleResult(
                context.computeInBackground(() -> removeLateRows(writes)).exceptionally(error -> {
                    writes.forEach(write -> write.completion().completeExceptionally(HostContext.unwrapError(error)));
                    return List.of();
                }),
                filteredWrites -> {
                    // The writes after a refused one may have lost rows to it, so they wait to be filtered again.
                    int refusedIndex = Iterables.indexOf(filteredWrites, write -> !tryAdmit.test(write));
                    writes.subList(0, refusedIndex < 0 ? writes.size() : refusedIndex + 1)
                            .forEach(_ -> waitingWrites.removeFirst());
                    continuation.run();
                });
    }

    private long estimateHeapBytes(ShardWriter.Write write) {
        return 2 * write.expandedBytes()
                + write.rowCount()
                        * (ROW_OVERHEAD_BYTES
                                + 2L * Long.BYTES * shard.getSchema().columns().size());
    }

    private List<ShardWriter.Write> removeLateRows(List<ShardWriter.Write> writes) {
        VersionFilter filter = new VersionFilter(shard.getSchema(), shard::acquireSnapshot);
        List<ShardWriter.Write> filteredWrites = new ArrayList<>();
        try (MemoryReservation memory =
                context.environment.memory().createReservation(shard.getTenantName(), MemoryUse.INGEST)) {
            for (ShardWriter.Write write : writes) {
                memory.reserveBytes(estimateHeapBytes(write));
                RowBatch rows = filter.removeLateRows(BatchCodec.decode(write.encodedRows()));
                if (rows.rowCount() == write.rowCount()) {
                    filteredWrites.add(write);
                } else {
                    filteredWrites.add(ShardWriter.Write.createWrite(BatchCodec.encode(rows), write.producer(), false));
                    HostContext.forwardOutcome(filteredWrites.getLast().completion(), write.completion());
                }
            }
        }
        return filteredWrites;
    }

    void failWrites(MergepoolException error) {
        waitingWrites.forEach(write -> write.completion().completeExceptionally(error));
    }
}
