package io.mergepool.query.join;

import io.mergepool.format.ColumnType;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.pipeline.RowStore;
import io.mergepool.query.task.TaskGroup;
import io.mergepool.query.task.Worker;
import io.mergepool.query.vector.Batch;
import io.mergepool.query.vector.RowComparator;
import io.mergepool.query.vector.RowHasher;
import io.mergepool.query.vector.Selections;
import io.mergepool.storage.scan.ScanBuffers;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of a join's build side that may have a key. Rows with one hash form a chain. A single integer key of a
 * dense range is its own hash, and that of a sparser range is replaced by its rank. In both cases every row of a chain matches. Read-only once it is built.
 */
final class JoinTable {
    private static final VarHandle HEADS = MethodHandles.arrayElementVarHandle(int[].class);
    private static final int MAX_DIRECT_SLOTS_PER_ROW = 2;
    /** A hash table of fewer rows stays in the processor's cache. */
    private static final int MIN_RANKED_ROW_COUNT = 4096;

    private static final int ALWAYS_ALLOWED_DIRECT_SLOT_COUNT = 1 << 18;

    final RowStore rows;

    /** By row: the next row of its chain + 1, or 0. */
    final int[] links;

    private final List<Integer> keyIndexes;
    private final List<Boolean> matchesNulls;
    private final boolean isDirect;
    private final long minKey;
    private final @Nullable KeyRanks ranks;

    /** By slot: the first row of its chain + 1, or 0. A direct or ranked table ends with an empty slot for all other keys. */
    private final int[] heads;

    private volatile boolean hasChains;

    /** @param keyRange the range of the first key, if that is an integer */
    JoinTable(
            RowStore rows,
            List<Integer> keyIndexes,
            List<Boolean> matchesNulls,
            KeyFilter.@Nullable KeyRange keyRange,
            MemoryReservation memory,
            TaskGroup tasks) {
        this.rows = rows;
        this.keyIndexes = keyIndexes;
        this.matchesNulls = matchesNulls;
        long directSlotCount =
                keyRange != null && matchesNulls.equals(List.of(false)) ? keyRange.countValues() : Long.MAX_VALUE;
        isDirect = directSlotCount
                <= Math.min(
                        1 << 28,
                        Math.min(ALWAYS_ALLOWED_DIRECT_SLOT_COUNT, 256L * rows.rowCount())
                                + (long) MAX_DIRECT_SLOTS_PER_ROW * rows.rowCount());
        minKey = keyRange == null ? 0 : keyRange.min();
        ranks = !isDirect
                        && keyRange != null
                        && directSlotCount < Long.MAX_VALUE
                        && rows.rowCount() >= MIN_RANKED_ROW_COUNT
                        && KeyFilter.fitsBitmap(keyRange, rows.rowCount())
                ? new KeyRanks(
                        (LongVector) rows.columns().get(keyIndexes.getFirst()),
                        rows.rowCount(),
                        keyRange,
                        memory,
                        tasks)
                : null;
        int slotCount = isDirect
                ? (int) directSlotCount + 1
                : ranks != null
                        ? ranks.getKeyCount() + 1
                        : Integer.highestOneBit(Math.clamp(4L * rows.rowCount(), 1024, 1 << 30));
        memory.reserveBytes(Integer.BYTES * ((long) slotCount + rows.rowCount()));
        heads = new int[slotCount];
        links = new int[rows.rowCount()];
    }

    private boolean isSlotExact() {
        return isDirect || ranks != null;
    }

    boolean hasChains() {
        return hasChains;
    }

    /** Returns a processor that inserts rows. Several can run at once. */
    TaskGroup.RangeProcessor createInserter(Worker worker) {
        Batch batch = worker.createBatch(rows.types());
        ScanBuffers buffers = worker.createBuffers();
        return (start, end) -> {
            int count = end - start;
            int[] selection = buffers.getSelection(count);
            for (int index = 0; index < count; index++) {
                selection[index] = start + index;
            }
            for (int keyIndex = 0; keyIndex < keyIndexes.size(); keyIndex++) {
                boolean[] nulls = rows.columns().get(keyIndexes.get(keyIndex)).nulls();
                if (nulls != null && !matchesNulls.get(keyIndex)) {
                    count = removeNullRows(nulls, selection, count);
                }
            }
            batch.setRowCount(count);
            rows.selectRows(selection, batch, 0);
            int[] slots = computeSlots(batch, keyIndexes, buffers);
            int linkBits = 0;
            for (int index = 0; index < count; index++) {
                int link = (int) HEADS.getAndSet(heads, slots[index], selection[index] + 1);
                links[selection[index]] = link;
                linkBits |= link;
            }
            if (linkBits != 0) {
                hasChains = true;
            }
        };
    }

    private static int removeNullRows(boolean[] nulls, int[] selection, int count) {
        int keptCount = 0;
        for (int index = 0; index < count; index++) {
            selection[keptCount] = selection[index];
            keptCount += nulls[selection[index]] ? 0 : 1;
        }
        return keptCount;
    }

    private int[] computeSlots(Batch batch, List<Integer> batchKeyIndexes, ScanBuffers buffers) {
        int count = batch.getRowCount();
        int[] slots = buffers.getCodes(count);
        int lastSlot = heads.length - 1;
        if (isSlotExact()) {
            LongVector keys = (LongVector) batch.getColumn(batchKeyIndexes.getFirst());
            long[] values = keys.values();
            if (ranks != null) {
                ranks.findRanks(values, count, slots);
            } else {
                for (int index = 0; index < count; index++) {
                    long offset = values[index] - minKey;
                    slots[index] = lastSlot + (((int) offset - lastSlot) & -Selections.isBelow(offset, lastSlot));
                }
            }
            boolean[] nulls = keys.nulls();
            if (nulls != null) {
                for (int index = 0; index < count; index++) {
                    slots[index] = nulls[index] ? lastSlot : slots[index];
                }
            }
        } else {
            long[] hashes = RowHasher.hashRows(batch, batchKeyIndexes, RowHasher.LOCAL_SEED, buffers.getValues(count));
            int shift = Long.numberOfLeadingZeros(lastSlot);
            for (int index = 0; index < count; index++) {
                slots[index] = (int) (hashes[index] >>> shift);
            }
        }
        return slots;
    }

    /** Lists the rows of {@code probe} that have a chain, each with the chain's first row, and returns their number. */
    int findChains(Batch probe, List<Integer> probeKeyIndexes, int[] probeRows, int[] buildRows, ScanBuffers buffers) {
        int[] slots = computeSlots(probe, probeKeyIndexes, buffers);
        int count = probe.getRowCount();
        // A loop of its own lets the cache misses overlap.
        Selections.composeRows(heads, slots, count, slots);
        int foundCount = 0;
        for (int index = 0; index < count; index++) {
            probeRows[foundCount] = index;
            buildRows[foundCount] = slots[index] - 1;
            foundCount += -slots[index] >>> 31;
        }
        return foundCount;
    }

    /** Keeps the pairs of rows whose keys are equal, and returns their number. */
    int retainEqualKeys(Batch probe, List<Integer> probeKeyIndexes, int[] probeRows, int[] buildRows, int count) {
        int keptCount = count;
        for (int keyIndex = 0; !isSlotExact() && keyIndex < keyIndexes.size(); keyIndex++) {
            ColumnVector probeKeys = probe.getColumn(probeKeyIndexes.get(keyIndex));
            ColumnVector buildKeys = rows.columns().get(keyIndexes.get(keyIndex));
            ColumnType type = rows.types().get(keyIndexes.get(keyIndex));
            keptCount = probeKeys instanceof LongVector(long[] probeValues, boolean[] nulls)
                            && nulls == null
                            && buildKeys.nulls() == null
                            && type.kind() != TypeKind.DOUBLE
                    ? retainEqualLongs(probeValues, ((LongVector) buildKeys).values(), probeRows, buildRows, keptCount)
                    : retainEqualValues(type, probeKeys, buildKeys, probeRows, buildRows, keptCount);
        }
        return keptCount;
    }

    private static int retainEqualLongs(
            long[] probeValues, long[] buildValues, int[] probeRows, int[] buildRows, int count) {
        int keptCount = 0;
        for (int index = 0; index < count; index++) {
            int probeRow = probeRows[index];
            int buildRow = buildRows[index];
            probeRows[keptCount] = probeRow;
            buildRows[keptCount] = buildRow;
            long difference = probeValues[probeRow] ^ buildValues[buildRow];
            keptCount += (int) (~(difference | -difference) >>> 63);
        }
        return keptCount;
    }

    /** NULL equals NULL here, because a row with a NULL that must not match is in no chain. */
    private static int retainEqualValues(
            ColumnType type,
            ColumnVector probeKeys,
            ColumnVector buildKeys,
            int[] probeRows,
            int[] buildRows,
            int count) {
        int keptCount = 0;
        for (int index = 0; index < count; index++) {
            if (RowComparator.compareValues(type, probeKeys, probeRows[index], buildKeys, buildRows[index]) == 0) {
                probeRows[keptCount] = probeRows[index];
                buildRows[keptCount++] = buildRows[index];
            }
        }
        return keptCount;
    }
}
