package io.mergepool.shard.write;

import io.mergepool.memory.MemoryReservation;
import java.util.ArrayList;
import java.util.List;

/** The writes that the snapshot of one evaluation of a statement may lack, in bounded memory. Runs on the event loop. */
final class ConcurrentWrites implements AutoCloseable {
    private static final long MAX_HEAP_BYTES = 256L << 20;
    private static final int WRITE_OVERHEAD_BYTES = 256;

    private final MemoryReservation memory;
    private final List<ShardWriter.Write> writes = new ArrayList<>();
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
        long sizeBytes = WRITE_OVERHEAD_BYTES + write.encodedRows().length;
        if (!hasOverflowed
                && memory.getUsedBytes() + sizeBytes <= MAX_HEAP_BYTES
                && memory.tryReserveBytes(sizeBytes)) {
            writes.add(write);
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

    List<ShardWriter.Write> listUncomparedWrites() {
        return List.copyOf(writes.subList(comparedCount, writes.size()));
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
