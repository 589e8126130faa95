package io.mergepool.storage.cache;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Keeps the cache's dirty pages below the kernel's threshold, by writing the oldest to the disk a few at a time. The kernel writes
 * hundreds of megabytes at once, which stalls the disk's other users. Newer blocks stay in memory, because most are soon replaced. Thread-safe.
 */
final class PacedWriteback {
    static final int MAX_BATCH_SLOT_COUNT = 16;

    private final int maxDirtySlotCount;
    private final Consumer<RangeSet<Integer>> slotWriter;
    private final Executor executor;

    // Guarded by this.
    private final SequencedSet<Integer> oldestFirst = new LinkedHashSet<>();
    private boolean isRunning;

    /** @param slotWriter blocks until the disk has the slots of its ranges */
    PacedWriteback(int maxDirtySlotCount, Consumer<RangeSet<Integer>> slotWriter, Executor executor) {
        this.maxDirtySlotCount = maxDirtySlotCount;
        this.slotWriter = slotWriter;
        this.executor = executor;
    }

    synchronized void addDirtySlots(int firstSlot, int endSlot) {
        for (int slot = firstSlot; slot < endSlot; slot++) {
            oldestFirst.addLast(slot);
        }
        // A disk that is slower than the downloads leaves the rest to the kernel.
        while (oldestFirst.size() > 2 * (maxDirtySlotCount + MAX_BATCH_SLOT_COUNT)) {
            oldestFirst.removeFirst();
        }
        if (!isRunning && hasBatch()) {
            isRunning = true;
            executor.execute(this::writeBatches);
        }
    }

    private boolean hasBatch() {
        return oldestFirst.size() >= maxDirtySlotCount + MAX_BATCH_SLOT_COUNT;
    }

    private void writeBatches() {
        for (RangeSet<Integer> batch = takeBatch(); !batch.isEmpty(); batch = takeBatch()) {
            slotWriter.accept(batch);
        }
    }

    private synchronized RangeSet<Integer> takeBatch() {
        RangeSet<Integer> batch = TreeRangeSet.create();
        isRunning = hasBatch();
        for (int count = 0; isRunning && count < MAX_BATCH_SLOT_COUNT; count++) {
            int slot = oldestFirst.removeFirst();
            batch.add(Range.closedOpen(slot, slot + 1));
        }
        return batch;
    }
}
