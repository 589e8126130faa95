package io.mergepool.query.aggregation;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.ColumnType;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.query.vector.ArrayLimits;
import io.mergepool.query.vector.Batch;
import io.mergepool.query.vector.RowHasher;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/**
 * Assigns consecutive numbers to distinct keys. Each key has a 40-bit <em>tag</em>, in the cheapest of three modes that
 * the values so far allow. For one thread at a time.
 */
final class GroupIndex {
    private enum Mode {
        /** The tag is the packed key, and indexes an array. */
        ARRAY,
        /** The tag is the packed key, and is looked up in a hash table. */
        PACKED,
        /** The tag is a hash, and a match is checked against the key columns. */
        HASHED
    }

    private static final int GROUP_BITS = 24;
    private static final int GROUP_MASK = (1 << GROUP_BITS) - 1;
    private static final int TAG_BITS = Long.SIZE - GROUP_BITS;
    private static final int MAX_ARRAY_BITS = 21;
    private static final int MAX_ARRAY_ELEMENTS_PER_ROW = 32;

    /** A larger table is unlikely to be in the processor's cache. */
    private static final int MIN_PREFETCHED_SLOT_COUNT = 1 << 14;

    private final GroupKeyColumn[] columns;
    private final MemoryReservation memory;
    private Mode mode = Mode.ARRAY;

    /** By tag: the group + 1, or 0. */
    private int[] array = new int[0];

    /** Open addressing. A slot holds a tag above the group + 1, or 0. */
    private long[] slots = new long[0];

    private int measuredBitCount;
    private int groupCount;
    private int capacity;

    @SuppressWarnings("UnusedVariable") // Keeps the prefetching loads from being eliminated.
    private long prefetchChecksum;

    GroupIndex(List<ColumnType> keyTypes, MemoryReservation memory) {
        this.memory = memory;
        this.columns = new GroupKeyColumn[keyTypes.size()];
        Arrays.setAll(columns, index -> new GroupKeyColumn(keyTypes.get(index), memory::reserveBytes));
        this.groupCount = keyTypes.isEmpty() ? 1 : 0;
    }

    int getGroupCount() {
        return groupCount;
    }

    ColumnVector decodeKeys(int keyIndex, int start, int count) {
        return columns[keyIndex].decodeGroups(start, count);
    }

    private void growGroups(int capacity) {
        memory.reserveBytes((Long.BYTES + 1L) * columns.length * (capacity - this.capacity));
        this.capacity = capacity;
        for (GroupKeyColumn column : columns) {
            column.growGroups(capacity);
        }
    }

    /** Returns the group of each row of a batch that starts with the key columns. */
    int[] assignGroups(Batch batch, GroupBuffers buffers) {
        int count = batch.getRowCount();
        int[] groups = buffers.rows.getCodes(count);
        if (columns.length == 0) {
            Arrays.fill(groups, 0, count, 0);
            return groups;
        }
        if (groupCount + count >= GROUP_MASK) {
            throw new MergepoolException(
                    ErrorCode.QUERY_LIMIT_EXCEEDED,
                    "One partition of a grouping has reached the limit of %d groups".formatted(GROUP_MASK));
        }
        for (int index = 0; index < columns.length; index++) {
            columns[index].setInput(batch.getColumn(index), count, buffers.getKeyBuffers(index));
        }
        long[] tags = buffers.rows.getValues(count);
        boolean isFull = mode != Mode.ARRAY && 3L * (groupCount + count) > 2L * slots.length;
        if (groupCount == 0
                || (isFull && mode == Mode.PACKED && fitsArray(count))
                || !computeTags(GroupKeyColumn::getInput, count, tags)) {
            rebuildTable(count);
            computeTags(GroupKeyColumn::getInput, count, tags);
        } else if (isFull) {
            growSlots(count);
        }
        if (mode == Mode.ARRAY) {
            findInArray(tags, count, groups);
        } else {
            findInSlots(tags, count, groups);
        }
        return groups;
    }

    private boolean fitsArray(int inputCount) {
        return measuredBitCount <= MAX_ARRAY_BITS
                && 1L << measuredBitCount <= (long) MAX_ARRAY_ELEMENTS_PER_ROW * (groupCount + inputCount);
    }

    private boolean computeTags(Function<GroupKeyColumn, LongVector> getValues, int count, long[] tags) {
        Arrays.fill(tags, 0, count, mode == Mode.HASHED ? ~RowHasher.LOCAL_SEED : 0);
        for (GroupKeyColumn column : columns) {
            if (mode == Mode.HASHED) {
                RowHasher.addLongs(getValues.apply(column), false, count, tags);
            } else if (!column.packField(getValues.apply(column), count, tags)) {
                return false;
            }
        }
        for (int index = 0; mode == Mode.HASHED && index < count; index++) {
            tags[index] >>>= GROUP_BITS;
        }
        return true;
    }

    /** Chooses the mode and the fields for the groups and the input, and indexes the groups again. */
    private void rebuildTable(int inputCount) {
        measuredBitCount = 0;
        for (GroupKeyColumn column : columns) {
            measuredBitCount += column.measureField(groupCount, inputCount, groupCount > 0);
        }
        mode = fitsArray(inputCount) ? Mode.ARRAY : measuredBitCount <= TAG_BITS ? Mode.PACKED : Mode.HASHED;
        for (GroupKeyColumn column : columns) {
            column.placeField(mode == Mode.PACKED ? (TAG_BITS - measuredBitCount) / columns.length : 0);
        }
        allocateTable(inputCount);
        long[] tags = new long[Math.min(groupCount, Batch.MAX_ROW_COUNT)];
        for (int start = 0; start < groupCount; start += tags.length) {
            int firstGroup = start;
            int count = Math.min(tags.length, groupCount - start);
            computeTags(column -> column.copyGroups(firstGroup, count), count, tags);
            for (int index = 0; index < count; index++) {
                if (mode == Mode.ARRAY) {
                    array[(int) tags[index]] = start + index + 1;
                } else {
                    insertSlot((tags[index] << GROUP_BITS) | (start + index + 1));
                }
            }
        }
    }

    private void allocateTable(int inputCount) {
        int arrayLength = mode == Mode.ARRAY ? 1 << measuredBitCount : 0;
        int slotCount = mode == Mode.ARRAY ? 0 : (int) ArrayLimits.fitPowerOfTwo(4L * (groupCount + inputCount) - 1);
        memory.reserveBytes((long) Integer.BYTES * arrayLength + (long) Long.BYTES * slotCount);
        memory.releaseBytes((long) Integer.BYTES * array.length + (long) Long.BYTES * slots.length);
        array = new int[arrayLength];
        slots = new long[slotCount];
    }

    private void growSlots(int inputCount) {
        long[] previousSlots = slots;
        allocateTable(inputCount);
        for (long slot : previousSlots) {
            if (slot != 0) {
                insertSlot(slot);
            }
        }
    }

    private static int computePosition(long tag, int slotCount) {
        return (int) (((RowHasher.hashLong(tag, ~RowHasher.LOCAL_SEED) >>> 32) * slotCount) >>> 32);
    }

    private void insertSlot(long slot) {
        int position = computePosition(slot >>> GROUP_BITS, slots.length);
        while (slots[position] != 0) {
            position = position + 1 == slots.length ? 0 : position + 1;
        }
        slots[position] = slot;
    }

    private void findInArray(long[] tags, int count, int[] groups) {
        int[] table = array;
        int signs = 0;
        for (int index = 0; index < count; index++) {
            int group = table[(int) tags[index]] - 1;
            groups[index] = group;
            signs |= group;
        }
        for (int index = 0; signs < 0 && index < count; index++) {
            if (groups[index] < 0) {
                int tag = (int) tags[index];
                if (table[tag] == 0) {
                    table[tag] = addGroup(index) + 1;
                }
                groups[index] = table[tag] - 1;
            }
        }
    }

    private void findInSlots(long[] tags, int count, int[] groups) {
        long[] table = slots;
        for (int index = 0; index < count; index++) {
            groups[index] = computePosition(tags[index], table.length);
        }
        if (table.length >= MIN_PREFETCHED_SLOT_COUNT) {
            // A loop without branches lets the cache misses overlap.
            long checksum = 0;
            for (int index = 0; index < count; index++) {
                checksum += table[groups[index]];
            }
            prefetchChecksum = checksum;
        }
        boolean isTagExact = mode == Mode.PACKED;
        for (int index = 0; index < count; index++) {
            long tag = tags[index];
            int position = groups[index];
            long slot = table[position];
            while (slot != 0
                    && (slot >>> GROUP_BITS != tag
                            || !(isTagExact || equalsGroup(((int) slot & GROUP_MASK) - 1, index)))) {
                position = position + 1 == table.length ? 0 : position + 1;
                slot = table[position];
            }
            if (slot == 0) {
                slot = (tag << GROUP_BITS) | (addGroup(index) + 1);
                table[position] = slot;
            }
            groups[index] = ((int) slot & GROUP_MASK) - 1;
        }
    }

    private boolean equalsGroup(int group, int rowIndex) {
        for (GroupKeyColumn column : columns) {
            if (!column.equalsGroup(group, rowIndex)) {
                return false;
            }
        }
        return true;
    }

    private int addGroup(int rowIndex) {
        if (groupCount == capacity) {
            growGroups(Math.max(16, 2 * capacity));
        }
        for (GroupKeyColumn column : columns) {
            column.storeGroup(groupCount, rowIndex);
        }
        return groupCount++;
    }
}
