package io.mergepool.storage.memtable;

import io.mergepool.format.key.Keys;
import io.mergepool.storage.visibility.Segment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * A hash table from normalized key to the sequence of its newest in-memory row. One thread writes; any thread reads,
 * without a lock.
 *
 * <p>A slot holds hash bits and a sequence, and the key is compared in the row. An install removes nothing: entries of
 * merged rows are ignored, and dropped when their table fills. The index consists of several tables, so that one rehash
 * is short.
 */
public final class KeyHashIndex {
    /** The index has changed since the rows of a search were published, in a way that may concern the key. */
    public static final long UNKNOWN = -2;

    /** Tables are between a third and two thirds full. */
    public static final int BYTES_PER_ROW = 16;

    private static final VarHandle SLOT = MethodHandles.arrayElementVarHandle(long[].class);
    private static final int TABLE_BITS = 4;
    private static final int TABLE_COUNT = 1 << TABLE_BITS;
    private static final int PREFETCHED_SLOT_COUNT = 6;
    private static final int MIN_TABLE_LENGTH = 3;
    /** An install shrinks the index if it has more slots than this beyond what its rows could need. */
    private static final int MAX_SPARE_SLOT_COUNT = 1 << 17;
    /** A slot's low bits are those of the sequence. The in-memory sequences of a shard are far closer together. */
    private static final int SEQUENCE_BITS = 38;

    private static final long TAG_MASK = -1L << SEQUENCE_BITS;

    /** Linear probing. An empty slot is 0. */
    private final AtomicReferenceArray<long[]> tables = new AtomicReferenceArray<>(TABLE_COUNT);

    private final int[] freeSlotCounts = new int[TABLE_COUNT];
    private volatile long removalCount;

    KeyHashIndex() {
        clearTables();
    }

    private void clearTables() {
        for (int tableIndex = 0; tableIndex < TABLE_COUNT; tableIndex++) {
            replaceTable(tableIndex, new long[MIN_TABLE_LENGTH], 0);
        }
    }

    private void replaceTable(int tableIndex, long[] slots, int entryCount) {
        freeSlotCounts[tableIndex] = slots.length * 2 / 3 - entryCount;
        tables.set(tableIndex, slots);
    }

    private static int getTableIndex(long hash) {
        return (int) (hash >>> -TABLE_BITS);
    }

    private static long getTag(long hash) {
        return ((hash << TABLE_BITS) & TAG_MASK) | Long.lowestOneBit(TAG_MASK);
    }

    private static int getFirstSlotIndex(long[] slots, long tag) {
        return (int) (((tag >>> SEQUENCE_BITS) * slots.length) >>> -SEQUENCE_BITS);
    }

    private static int getNextSlotIndex(long[] slots, int slotIndex) {
        return slotIndex + 1 == slots.length ? 0 : slotIndex + 1;
    }

    private static long getSequence(long slot, Memtable rows) {
        return rows.lastSequence + ((slot - rows.lastSequence) << -SEQUENCE_BITS >> -SEQUENCE_BITS);
    }

    /**
     * Reads the slots of {@code hashes[start, end)} and the rows to which they probably refer, in loops in which the processor
     * overlaps the cache misses.
     */
    public void prefetchEntries(Memtable rows, long[] hashes, int start, int end) {
        prefetchSlots(hashes, start, end);
        long[] sequences = new long[end - start];
        int count = 0;
        for (int index = start; index < end; index++) {
            sequences[count] = findCandidate(rows, hashes[index]);
            count += rows.sequences.containsSequence(sequences[count]) ? 1 : 0;
        }
        rows.prefetchRows(sequences, 0, count);
    }

    private void prefetchSlots(long[] hashes, int start, int end) {
        long sum = 0;
        for (int index = start; index < end; index++) {
            long[] slots = tables.getPlain(getTableIndex(hashes[index]));
            int slotIndex = getFirstSlotIndex(slots, getTag(hashes[index]));
            sum += slots[slotIndex] + slots[Math.min(slots.length - 1, slotIndex + PREFETCHED_SLOT_COUNT - 1)];
        }
        Keys.keepLoads(sum);
    }

    /** Returns a sequence whose key probably has {@code hash}, or NO_LOCATION. It need not be among {@code rows}. */
    private long findCandidate(Memtable rows, long hash) {
        long[] slots = tables.get(getTableIndex(hash));
        long tag = getTag(hash);
        long newestSequence = Segment.NO_LOCATION;
        for (int slotIndex = getFirstSlotIndex(slots, tag); ; slotIndex = getNextSlotIndex(slots, slotIndex)) {
            long slot = (long) SLOT.getOpaque(slots, slotIndex);
            if (slot == 0) {
                return newestSequence;
            }
            if ((slot & TAG_MASK) == tag) {
                newestSequence = Math.max(newestSequence, getSequence(slot, rows));
            }
        }
    }

    /**
     * Returns the sequence of the last row that was written with {@code key[start, end)} if it is among {@code rows},
     * and otherwise NO_LOCATION or {@link #UNKNOWN}.
     */
    public long findSequence(Memtable rows, long hash, byte[] key, int start, int end) {
        long[] slots = tables.get(getTableIndex(hash));
        long tag = getTag(hash);
        boolean hasLaterRow = false;
        for (int slotIndex = getFirstSlotIndex(slots, tag); ; slotIndex = getNextSlotIndex(slots, slotIndex)) {
            long slot = (long) SLOT.getOpaque(slots, slotIndex);
            if (slot == 0) {
                return hasLaterRow || removalCount != rows.removalCount ? UNKNOWN : Segment.NO_LOCATION;
            }
            if ((slot & TAG_MASK) == tag) {
                long sequence = getSequence(slot, rows);
                if (rows.hasRowWithKey(sequence, key, start, end)) {
                    return sequence;
                }
                hasLaterRow |= sequence > rows.lastSequence;
            }
        }
    }

    /**
     * Maps {@code key[start, end)} to {@code sequence}, which is among the latest {@code rows}. Returns the key's
     * previous sequence among them, or NO_LOCATION.
     */
    public long putSequence(Memtable rows, long sequence, long hash, byte[] key, int start, int end) {
        int tableIndex = getTableIndex(hash);
        long[] slots = tables.getPlain(tableIndex);
        long tag = getTag(hash);
        long newSlot = tag | (sequence & ~TAG_MASK);
        int slotIndex = getFirstSlotIndex(slots, tag);
        for (; slots[slotIndex] != 0; slotIndex = getNextSlotIndex(slots, slotIndex)) {
            if ((slots[slotIndex] & TAG_MASK) == tag) {
                long previousSequence = getSequence(slots[slotIndex], rows);
                if (rows.hasRowWithKey(previousSequence, key, start, end)) {
                    SLOT.setOpaque(slots, slotIndex, newSlot);
                    return previousSequence;
                }
            }
        }
        SLOT.setOpaque(slots, slotIndex, newSlot);
        if (--freeSlotCounts[tableIndex] == 0) {
            rehashTable(tableIndex, rows);
        }
        return Segment.NO_LOCATION;
    }

    /** Replaces a table with one that has the entries of {@code rows} and is a third full. */
    private void rehashTable(int tableIndex, Memtable rows) {
        long[] oldSlots = tables.getPlain(tableIndex);
        long[] entries = new long[oldSlots.length];
        int occupiedCount = 0;
        for (long slot : oldSlots) {
            entries[occupiedCount] = slot;
            occupiedCount += (int) ((slot | -slot) >>> 63);
        }
        int entryCount = 0;
        for (int index = 0; index < occupiedCount; index++) {
            entries[entryCount] = entries[index];
            entryCount += rows.sequences.containsSequence(getSequence(entries[index], rows)) ? 1 : 0;
        }
        long[] slots = new long[Math.max(MIN_TABLE_LENGTH, 3 * entryCount)];
        for (int index = 0; index < entryCount; index++) {
            int slotIndex = getFirstSlotIndex(slots, entries[index]);
            while (slots[slotIndex] != 0) {
                slotIndex = getNextSlotIndex(slots, slotIndex);
            }
            slots[slotIndex] = entries[index];
        }
        replaceTable(tableIndex, slots, entryCount);
    }

    /** Records that only {@code remainingRows} are in memory, and frees the slots if far fewer are needed. */
    public void removeOtherRows(Memtable remainingRows) {
        // Written first: a reader that misses an entry must see that rows were removed.
        removalCount = remainingRows.removalCount;
        long rowCount = remainingRows.sequences.countSequences();
        if (rowCount == 0) {
            clearTables();
        } else if (getMemoryBytes() / Long.BYTES > 8 * rowCount + MAX_SPARE_SLOT_COUNT) {
            for (int tableIndex = 0; tableIndex < TABLE_COUNT; tableIndex++) {
                rehashTable(tableIndex, remainingRows);
            }
        }
    }

    long getMemoryBytes() {
        long slotCount = 0;
        for (int tableIndex = 0; tableIndex < TABLE_COUNT; tableIndex++) {
            slotCount += tables.get(tableIndex).length;
        }
        return slotCount * Long.BYTES;
    }
}
