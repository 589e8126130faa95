package io.mergepool.storage.cache;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.charset.StandardCharsets;
import java.util.stream.IntStream;

/**
 * Maps the blocks of one stored file to slots of the {@link BlockFile}. Only the writer thread adds and removes blocks;
 * any thread may read entries and count uses.
 *
 * <p>An entry is 0 for a missing block. Otherwise it holds the slot, the number of ticks in which the block was read, the
 * last such tick, and two flags. No tick is 0, and an unverified block has no tick, so a reader that finds the current
 * tick has nothing else to check.
 */
final class BlockTable {
    static final int MAX_TICK = 0xffff;

    private static final int TICK_SHIFT = 32;
    private static final int USE_COUNT_SHIFT = 48;
    private static final int MAX_USE_COUNT = 0x3f;
    private static final long PRESENT_FLAG = 1L << 56;
    private static final long UNVERIFIED_FLAG = 1L << 57;
    private static final VarHandle ENTRIES = MethodHandles.arrayElementVarHandle(long[].class);

    /** The 128-bit hash of the file's object key. */
    final HashCode nameHash;

    private final long[] entries;

    /** Rises after a block is removed and before its slot is reused, so a reader can detect a torn copy. */
    private volatile int removalCount;

    private volatile int missingBlockCount;
    private volatile boolean isIndexComplete;

    // The writer thread's fields.
    private int firstIndexBlock;
    private int missingIndexBlockCount;
    boolean isOpen;

    /** The tick in which a block was last stored. */
    int writeTick;

    BlockTable(HashCode nameHash, int blockCount) {
        this.nameHash = nameHash;
        this.entries = new long[blockCount];
        this.missingBlockCount = blockCount;
        this.firstIndexBlock = blockCount;
    }

    static HashCode hashName(String name) {
        return Hashing.murmur3_128().hashString(name, StandardCharsets.UTF_8);
    }

    static int getSlot(long entry) {
        return (int) entry;
    }

    static int getTick(long entry) {
        return (int) (entry >>> TICK_SHIFT) & MAX_TICK;
    }

    static int getUseCount(long entry) {
        return (int) (entry >>> USE_COUNT_SHIFT) & MAX_USE_COUNT;
    }

    static boolean isUnverified(long entry) {
        return (entry & UNVERIFIED_FLAG) != 0;
    }

    int getBlockCount() {
        return entries.length;
    }

    long getEntry(int blockIndex) {
        return (long) ENTRIES.getAcquire(entries, blockIndex);
    }

    int getRemovalCount() {
        return removalCount;
    }

    int getMissingBlockCount() {
        return missingBlockCount;
    }

    int getMissingIndexBlockCount() {
        return missingIndexBlockCount;
    }

    boolean isIndexComplete() {
        return isIndexComplete;
    }

    boolean isIndexBlock(int blockIndex) {
        return blockIndex >= firstIndexBlock;
    }

    /** For the writer thread, while the file is open. */
    BlockMask createMask() {
        return BlockMask.createMask(this, firstIndexBlock);
    }

    /** Counts the blocks below {@code endBlock} that were read recently. */
    int countUsedBlocks(int endBlock) {
        return (int) IntStream.range(0, endBlock)
                .filter(blockIndex -> getTick(getEntry(blockIndex)) != 0 && getUseCount(getEntry(blockIndex)) > 0)
                .count();
    }

    /** Counts a read in {@code tick} and marks the block as verified, unless {@code entry} has changed. */
    void recordUse(int blockIndex, long entry, int tick) {
        long useCount = Math.min(MAX_USE_COUNT, getUseCount(entry) + 1);
        long newEntry = PRESENT_FLAG | (useCount << USE_COUNT_SHIFT) | ((long) tick << TICK_SHIFT) | getSlot(entry);
        ENTRIES.compareAndSet(entries, blockIndex, entry, newEntry);
    }

    /** Lowers a positive use count by one, and returns its previous value. */
    int decrementUseCount(int blockIndex) {
        long entry = getEntry(blockIndex);
        if (getUseCount(entry) > 0) {
            ENTRIES.compareAndSet(entries, blockIndex, entry, entry - (1L << USE_COUNT_SHIFT));
        }
        return getUseCount(entry);
    }

    void setFirstIndexBlock(int blockIndex) {
        firstIndexBlock = blockIndex;
        missingIndexBlockCount = (int) IntStream.range(blockIndex, entries.length)
                .filter(index -> getEntry(index) == 0)
                .count();
        addMissingBlocks(0, 0);
    }

    /** The use count starts at 1, so that a prefetched block outlasts one pass of the eviction clock. */
    void addBlock(int blockIndex, int slot, boolean isVerified) {
        long flags = PRESENT_FLAG | (isVerified ? 0 : UNVERIFIED_FLAG);
        ENTRIES.setVolatile(entries, blockIndex, flags | (1L << USE_COUNT_SHIFT) | slot);
        addMissingBlocks(blockIndex, -1);
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // One thread writes.
    void removeBlock(int blockIndex) {
        ENTRIES.setVolatile(entries, blockIndex, 0L);
        removalCount++;
        addMissingBlocks(blockIndex, 1);
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // One thread writes.
    private void addMissingBlocks(int blockIndex, int count) {
        missingBlockCount += count;
        missingIndexBlockCount += isIndexBlock(blockIndex) ? count : 0;
        isIndexComplete = (firstIndexBlock < entries.length ? missingIndexBlockCount : missingBlockCount) == 0;
    }
}
