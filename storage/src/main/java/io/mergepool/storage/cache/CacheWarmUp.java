package io.mergepool.storage.cache;

import java.util.Comparator;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills the cache in the background: first the key indexes, whatever columns they evict, then columns in unused space.
 * Small files come first, because each costs a lookup as much as a large one. For the writer thread.
 */
final class CacheWarmUp {
    static final int RETRY_TICK_COUNT = 30;

    private static final Logger LOGGER = LoggerFactory.getLogger(CacheWarmUp.class);

    /** If the files do not all fit, columns leave the rest of the space for the next installs, which would evict them. */
    private static final double MAX_PARTIAL_FILL_FRACTION = 0.875;

    private final BlockWriter writer;
    private final BlockFetcher fetcher;
    private final long maxBlockCountPerTick;

    /** The blocks that may still be requested in this tick. */
    private long remainingBlockCount;

    private long pendingBlockCount;
    /** The blocks that count toward this tick's rate limit. */
    private long spentBlockCount;

    CacheWarmUp(BlockWriter writer, BlockFetcher fetcher, long maxBytesPerTick) {
        this.writer = writer;
        this.fetcher = fetcher;
        this.maxBlockCountPerTick = Math.ceilDiv(maxBytesPerTick, BlockFile.BLOCK_BYTES);
    }

    void startTick() {
        spentBlockCount = pendingBlockCount;
    }

    private long computeBudget(long freeSlotCount) {
        return Math.min(maxBlockCountPerTick - spentBlockCount, freeSlotCount - pendingBlockCount);
    }

    void requestMissingBlocks(List<BlockCacheFile> openFiles) {
        if (writer.hasRecentError()) {
            return;
        }
        List<BlockCacheFile> files = openFiles.stream()
                .filter(file -> file.table.isOpen && file.table.getMissingBlockCount() > 0)
                .sorted(Comparator.comparingLong(BlockCacheFile::getSize))
                .toList();
        SlotAllocator slots = writer.slots;
        int indexSlotCount = slots.getSlotCount(SlotAllocator.Rank.INDEX);
        remainingBlockCount = computeBudget(slots.getIndexSlotLimit() - indexSlotCount);
        for (BlockCacheFile file : files) {
            if (file.table.getMissingIndexBlockCount() > 0) {
                requestBlocks(file, file.firstIndexBlock, file.table.getBlockCount());
            }
        }

        long totalBlockCount =
                openFiles.stream().mapToLong(file -> file.table.getBlockCount()).sum();
        double fillFraction = totalBlockCount <= slots.getSlotLimit() ? 1 : MAX_PARTIAL_FILL_FRACTION;
        long freeSlotCount = (long) (fillFraction * slots.getSlotLimit())
                - indexSlotCount
                - slots.getSlotCount(SlotAllocator.Rank.COLUMN);
        remainingBlockCount = computeBudget(freeSlotCount);
        files.forEach(file -> requestBlocks(file, 0, file.firstIndexBlock));
    }

    /** Requests the missing blocks from {@code firstBlock} up to {@code maxEndBlock} or the end of the tick's budget. */
    private void requestBlocks(BlockCacheFile file, int firstBlock, int maxEndBlock) {
        if (file.warmUpTickCount > writer.getTickCount()) {
            return;
        }
        long initialBlockCount = remainingBlockCount;
        int endBlock = firstBlock;
        for (; endBlock < maxEndBlock && remainingBlockCount > 0; endBlock++) {
            remainingBlockCount -= file.table.getEntry(endBlock) == 0 ? 1 : 0;
        }
        long blockCount = initialBlockCount - remainingBlockCount;
        if (blockCount == 0) {
            return;
        }
        pendingBlockCount += blockCount;
        spentBlockCount += blockCount;
        file.warmUpTickCount = Long.MAX_VALUE;
        var _ = fetcher.fetchBlocks(BlockFetcher.Purpose.WARM_UP, file, firstBlock, endBlock)
                .whenComplete((_, error) -> writer.submitTask(() -> {
                    pendingBlockCount -= blockCount;
                    file.warmUpTickCount = error == null ? 0 : writer.getTickCount() + RETRY_TICK_COUNT;
                    if (error != null && !file.isClosed) {
                        LOGGER.warn("Cannot cache {}: {}", file.metadata.getName(), error.getMessage());
                    }
                }));
    }
}
