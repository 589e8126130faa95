package io.mergepool.shard.write;

import io.mergepool.format.batch.EncodedBatch;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.shard.wal.Commit;
import java.util.ArrayList;
import java.util.List;

/** The writes that the snapshot of one evaluation of a statement may lack, in bounded memory. Runs on the event loop. */
final class ConcurrentWrites implements AutoCloseable {
    /** @param firstSequence Long.MAX_VALUE for a write that has not come back from the log */
    @SuppressWarnings("ArrayRecordComponent")
    record Rows(int rowCount, byte[] encodedRows, long firstSequence) {}

    private static final long MAX_HEAP_BYTES = 256L << 20;
    private static final int WRITE_OVERHEAD_BYTES = 256;

    private final MemoryReservation memory;
    private final List<Rows> writes = new ArrayList<>();
    private int comparedCount;
    private boolean hasStatement;
    private boolean hasOverflowed;

    ConcurrentWrites(MemoryReservation memory) {
        this.memory = memory;
    }

    void addWrite(ShardWriter.Write write) {
        if (write.rowCount() == 0) {
            return;
        }
        if (write.isStatement() && !hasStatement) {
            hasStatement = true;
            comparedCount = 0;
        }
        addRows(new Rows(write.rowCount(), write.encodedRows(), Long.MAX_VALUE));
    }

    void addCommit(Commit commit) {
        long sequence = commit.firstSequence();
        for (byte[] batch : commit.encodedBatches()) {
            int rowCount = new EncodedBatch(batch, 0, batch.length).getRowCount();
            addRows(new Rows(rowCount, batch, sequence));
            sequence += rowCount;
        }
    }

    private void addRows(Rows rows) {
        long sizeBytes = WRITE_OVERHEAD_BYTES + rows.encodedRows().length;
        if (!hasOverflowed
                && memory.getUsedBytes() + sizeBytes <= MAX_HEAP_BYTES
                && memory.tryReserveBytes(sizeBytes)) {
            writes.add(rows);
        } else {
            hasOverflowed = true;
            writes.clear();
            comparedCount = 0;
            memory.setBytes(0);
        }
    }

    /**
     * Returns whether one of the writes is an UPDATE or DELETE. Other writes read nothing, so a statement can be ordered before
     * them even if it would match their rows.
     */
    boolean hasStatement() {
        return hasStatement;
    }

    /** Returns whether the writes were too large to keep. */
    boolean hasOverflowed() {
        return hasOverflowed;
    }

    /** Leaves out the writes that a snapshot at {@code snapshotSequence} has. */
    List<Rows> listUncomparedWrites(long snapshotSequence) {
        return writes.subList(comparedCount, writes.size()).stream()
                .filter(rows -> rows.firstSequence() > snapshotSequence)
                .toList();
    }

    /** The first statement among the writes undoes this, because it requires another comparison. */
    void markCompared() {
        comparedCount = writes.size();
    }

    @Override
    public void close() {
        memory.close();
    }
}
