package io.mergepool.bench.load;

import io.mergepool.bench.check.Answer.SampledRow;
import io.mergepool.bench.check.WriterLog;
import io.mergepool.bench.workload.OperationMix;
import io.mergepool.bench.workload.Skew;
import io.mergepool.bench.workload.Tenant;
import io.mergepool.bench.workload.TenantGroup;
import java.util.random.RandomGenerator;

/**
 * One writer's live and deleted keys, and its stream of operations. The lists hold slots: slot s is the key with index
 * {@code s * writerCount + writerIndex}. Thread-safe.
 */
final class WriterKeys {
    private final TenantGroup group;
    private final int writerIndex;
    private final RandomGenerator random;
    private final SlotList liveSlots;
    private final SlotList deletedSlots = new SlotList(0);
    private final SparseIntArray operationCounts;
    private int slotCount;

    /** A list of ints with constant-time removal. */
    private static final class SlotList {
        private final SparseIntArray slots = new SparseIntArray(position -> position);
        private int head;
        private int size;

        /** Creates the list of the slots below {@code size}. */
        SlotList(int size) {
            this.size = size;
        }

        int getSlot(int position) {
            return slots.getValue(head + position);
        }

        void appendSlot(int slot) {
            slots.setValue(head + size++, slot);
        }

        /** Fills {@code position} with the last slot. */
        int removeSlot(int position) {
            int slot = getSlot(position);
            slots.setValue(head + position, getSlot(--size));
            return slot;
        }

        int removeHead() {
            size--;
            return slots.getValue(head++);
        }
    }

    WriterKeys(Tenant tenant, int writerIndex) {
        this.group = tenant.group();
        this.writerIndex = writerIndex;
        this.random = tenant.createRandom("operations", writerIndex);
        int preloadedCount = Math.ceilDiv(group.preloadedRows() - writerIndex, group.writerCount());
        this.slotCount = preloadedCount;
        this.liveSlots = new SlotList(preloadedCount);
        this.operationCounts = new SparseIntArray(slot -> slot < preloadedCount ? 1 : 0);
    }

    synchronized OperationBatch generateBatch(int size, OperationMix mix) {
        OperationBatch batch = new OperationBatch(size);
        for (int row = 0; row < size; row++) {
            double choice = random.nextDouble();
            boolean isUpdate = choice < mix.update();
            boolean isDelete = !isUpdate && choice < mix.update() + mix.delete();
            boolean isReinsert = !isUpdate && !isDelete && choice < mix.update() + mix.delete() + mix.reinsert();
            int slot;
            if (isUpdate && liveSlots.size > 0) {
                slot = liveSlots.getSlot(selectLivePosition(group.updateSkew(), random));
            } else if (isDelete && liveSlots.size > 0) {
                slot = group.deleteSkew().kind() == Skew.Kind.OLDEST
                        ? liveSlots.removeHead()
                        : liveSlots.removeSlot(selectLivePosition(group.deleteSkew(), random));
                deletedSlots.appendSlot(slot);
            } else if (isReinsert && deletedSlots.size > 0) {
                slot = deletedSlots.removeSlot(random.nextInt(deletedSlots.size));
                liveSlots.appendSlot(slot);
            } else {
                slot = insertKey();
                isDelete = false;
            }
            batch.operations[row] = isDelete ? ~slot : slot;
        }
        // A separate loop without unpredictable branches overlaps the cache misses.
        for (int row = 0; row < size; row++) {
            int slot = WriterLog.getKeyIndex(batch.operations[row]);
            batch.operations[row] = WriterLog.isDelete(batch.operations[row]) ? ~toIndex(slot) : toIndex(slot);
            batch.versions[row] = operationCounts.getValue(slot);
            operationCounts.setValue(slot, batch.versions[row] + 1);
        }
        return batch;
    }

    synchronized int getLiveKeyCount() {
        return liveSlots.size;
    }

    synchronized SampledRow sampleRow(RandomGenerator queryRandom, boolean prefersDeletedKey) {
        int slot;
        if (prefersDeletedKey && deletedSlots.size > 0) {
            slot = deletedSlots.getSlot(queryRandom.nextInt(deletedSlots.size));
        } else if (liveSlots.size > 0) {
            slot = liveSlots.getSlot(selectLivePosition(group.querySkew(), queryRandom));
        } else {
            return new SampledRow(0, 0);
        }
        return new SampledRow(toIndex(slot), operationCounts.getValue(slot) - 1);
    }

    private int selectLivePosition(Skew skew, RandomGenerator source) {
        return (int) skew.selectPosition(source.nextDouble(), liveSlots.size);
    }

    private int insertKey() {
        liveSlots.appendSlot(slotCount);
        return slotCount++;
    }

    private int toIndex(int slot) {
        return Math.toIntExact((long) slot * group.writerCount() + writerIndex);
    }
}
