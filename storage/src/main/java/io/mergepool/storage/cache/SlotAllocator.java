package io.mergepool.storage.cache;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which block each slot holds. A new block takes the lowest free slot, then a closed file's, then that of the
 * column block that was read in the fewest recent ticks. For the writer thread, except where stated.
 *
 * <p>Writes with random keys read all key indexes in a cycle, so any replacement among indexes that exceed the cache would
 * miss every time. The resident ones therefore stay while they are in use, and the excess passes through the columns' slots.
 */
final class SlotAllocator {
    enum Rank {
        CLOSED,
        COLUMN,
        INDEX
    }

    static final int HEAP_BYTES_PER_SLOT = 16;

    /** Queries need some slots for the blocks that they prefetch, however large the indexes are. */
    private static final int SLOTS_PER_MIN_COLUMN_SLOT = 32;

    /** Bounds the time of one eviction when every block is in use. */
    private static final int MAX_CANDIDATE_COUNT = 16;

    /** An index block that has not been read for this many ticks gives way to one that a reader misses. */
    private static final int IDLE_TICK_COUNT = 120;

    private static final class RankSlots {
        final BitSet slots = new BitSet();
        final AtomicInteger count = new AtomicInteger();
        int clockPosition;

        /** Returns the next slot after skipping {@code distance} positions. There must be one. */
        int advanceClock(int distance) {
            int slot = slots.nextSetBit((clockPosition + distance) % slots.length());
            clockPosition = slot + 1;
            return slot;
        }
    }

    private final RankSlots[] ranks =
            Stream.generate(RankSlots::new).limit(Rank.values().length).toArray(RankSlots[]::new);
    private final BitSet usedSlots = new BitSet();
    /** The slots that have been erased, and not used since. */
    private final BitSet erasedSlots = new BitSet();

    private @Nullable BlockTable[] tables = new BlockTable[0];
    private int[] blockIndexes = new int[0];
    private volatile int[] checksums = new int[0];
    private volatile int slotLimit;

    /** No slot below this one is free. */
    private int firstFreeSlot;

    /** For any thread. */
    int getSlotLimit() {
        return slotLimit;
    }

    /** For any thread. */
    int getSlotCount(Rank rank) {
        return getSlots(rank).count.get();
    }

    /** For any thread that has read {@code slot} from a block table. */
    int getChecksum(int slot) {
        return checksums[slot];
    }

    int getIndexSlotLimit() {
        return slotLimit - Math.ceilDiv(slotLimit, SLOTS_PER_MIN_COLUMN_SLOT);
    }

    /** Marks as erased, and returns, up to {@code maxCount} free slots below {@code endSlot} that may hold an old block. */
    int[] takeUnerasedSlots(int endSlot, int maxCount) {
        BitSet unerasedSlots = new BitSet();
        unerasedSlots.set(0, endSlot);
        unerasedSlots.andNot(usedSlots);
        unerasedSlots.andNot(erasedSlots);
        int[] takenSlots = unerasedSlots.stream().limit(maxCount).toArray();
        Arrays.stream(takenSlots).forEach(erasedSlots::set);
        return takenSlots;
    }

    /** Returns the slot after the highest used one. */
    int getEndSlot() {
        return usedSlots.length();
    }

    @SuppressWarnings("EnumOrdinal")
    private RankSlots getSlots(Rank rank) {
        return ranks[rank.ordinal()];
    }

    /** Evicts the blocks in slots at or above {@code limit}. */
    void setSlotLimit(int limit) {
        slotLimit = limit;
        for (int slot = usedSlots.nextSetBit(limit); slot >= 0; slot = usedSlots.nextSetBit(slot)) {
            evictBlock(slot);
        }
    }

    /** Reserves a slot, which the caller passes to {@link #assignSlot} or {@link #releaseSlot}. Returns -1 if there is none. */
    int reserveSlot() {
        int slot = usedSlots.nextClearBit(firstFreeSlot);
        firstFreeSlot = slot;
        if (slot >= slotLimit) {
            RankSlots victims = getSlots(getSlotCount(Rank.CLOSED) > 0 ? Rank.CLOSED : Rank.COLUMN);
            if (victims.count.get() == 0) {
                return -1;
            }
            slot = selectVictim(victims);
            detachBlock(slot);
        }
        usedSlots.set(slot);
        erasedSlots.clear(slot);
        return slot;
    }

    boolean isIndexShareFull() {
        return getSlotCount(Rank.INDEX) >= getIndexSlotLimit();
    }

    /** Evicts an index block if one of the next few has not been read recently. */
    void evictIdleIndexBlock(int tick) {
        for (int count = Math.min(MAX_CANDIDATE_COUNT, getSlotCount(Rank.INDEX)); count > 0; count--) {
            int slot = getSlots(Rank.INDEX).advanceClock(0);
            if (isIdle(slot, tick)) {
                evictBlock(slot);
                return;
            }
        }
    }

    /** Evicts the whole index of an idle or else a large file: writes search only indexes that are complete. */
    void evictOneIndex(int tick) {
        int candidateCount = Math.min(MAX_CANDIDATE_COUNT, getSlotCount(Rank.INDEX));
        Stream.generate(() -> getSlots(Rank.INDEX).advanceClock(slotLimit / (MAX_CANDIDATE_COUNT + 1)))
                .limit(candidateCount)
                .max(Comparator.comparing((Integer slot) -> isIdle(slot, tick))
                        .thenComparingInt(slot -> requireNonNull(tables[slot]).getBlockCount()))
                .ifPresent(victim -> Arrays.stream(listSlots(requireNonNull(tables[victim])))
                        .filter(getSlots(Rank.INDEX).slots::get)
                        .forEach(this::evictBlock));
    }

    private boolean isIdle(int slot, int tick) {
        BlockTable table = requireNonNull(tables[slot]);
        int readTick = BlockTable.getTick(table.getEntry(blockIndexes[slot]));
        return Math.floorMod(tick - (readTick == 0 ? table.writeTick : readTick), BlockTable.MAX_TICK)
                >= IDLE_TICK_COUNT;
    }

    private int selectVictim(RankSlots victims) {
        int victim = -1;
        int minUseCount = Integer.MAX_VALUE;
        for (int count = 0; count < MAX_CANDIDATE_COUNT && minUseCount > 0; count++) {
            int slot = victims.advanceClock(0);
            int useCount = requireNonNull(tables[slot]).decrementUseCount(blockIndexes[slot]);
            if (useCount < minUseCount) {
                minUseCount = useCount;
                victim = slot;
            }
        }
        return victim;
    }

    /** Makes the block in a reserved or free {@code slot} readable. */
    void assignSlot(int slot, BlockTable table, BlockFile.Descriptor descriptor, boolean isVerified) {
        if (slot >= tables.length) {
            int length = slot + slot / 4 + 1;
            tables = Arrays.copyOf(tables, length);
            blockIndexes = Arrays.copyOf(blockIndexes, length);
            checksums = Arrays.copyOf(checksums, length);
        }
        usedSlots.set(slot);
        tables[slot] = table;
        blockIndexes[slot] = descriptor.blockIndex();
        checksums[slot] = descriptor.checksum();
        addToRank(slot);
        table.addBlock(descriptor.blockIndex(), slot, isVerified);
    }

    void releaseSlot(int slot) {
        usedSlots.clear(slot);
        firstFreeSlot = Math.min(firstFreeSlot, slot);
    }

    void evictBlock(int slot) {
        detachBlock(slot);
        releaseSlot(slot);
    }

    private void detachBlock(int slot) {
        removeFromRank(slot);
        requireNonNull(tables[slot]).removeBlock(blockIndexes[slot]);
        tables[slot] = null;
    }

    /** Runs {@code change}, which may alter the ranks of the blocks of {@code table}. */
    void updateRanks(BlockTable table, Runnable change) {
        int[] slots = listSlots(table);
        Arrays.stream(slots).forEach(this::removeFromRank);
        change.run();
        Arrays.stream(slots).forEach(this::addToRank);
    }

    /** Returns the slots of the cached blocks of {@code table}, in block order. */
    static int[] listSlots(BlockTable table) {
        return IntStream.range(0, table.getBlockCount())
                .mapToLong(table::getEntry)
                .filter(entry -> entry != 0)
                .mapToInt(BlockTable::getSlot)
                .toArray();
    }

    private void addToRank(int slot) {
        BlockTable table = requireNonNull(tables[slot]);
        Rank openRank = table.isIndexBlock(blockIndexes[slot]) && !isIndexShareFull() ? Rank.INDEX : Rank.COLUMN;
        RankSlots rank = getSlots(table.isOpen ? openRank : Rank.CLOSED);
        rank.slots.set(slot);
        rank.count.incrementAndGet();
    }

    private void removeFromRank(int slot) {
        for (RankSlots rank : ranks) {
            if (rank.slots.get(slot)) {
                rank.slots.clear(slot);
                rank.count.decrementAndGet();
            }
        }
    }
}
