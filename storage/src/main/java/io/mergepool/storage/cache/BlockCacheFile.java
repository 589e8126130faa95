package io.mergepool.storage.cache;

import static io.mergepool.storage.cache.BlockFile.BLOCK_BYTES;
import static io.mergepool.storage.cache.BlockFile.BLOCK_SHIFT;

import io.mergepool.format.RangeBatch;
import io.mergepool.format.encoding.Bytes;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.store.DataFileReads;
import io.mergepool.store.ObjectStore;
import java.lang.invoke.VarHandle;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The read path of the {@link BlockCache}. A hit takes no lock, and writes to memory once per block and tick. */
final class BlockCacheFile implements CachedFile {
    /** A longer prefetch belongs to a scan, and must not delay lookups. */
    private static final int MAX_LOOKUP_BYTES = 256 << 10;

    /** A column block enters a full page cache only if it is read again within this many ticks. */
    private static final int MAX_REUSE_TICK_COUNT = 2;

    /** Filter blocks are shorter than this, and so often read that they stay in memory. */
    private static final int MIN_DISK_PREFETCH_BYTES = 33;

    private static final ScopedValue<DirectDownloads> DIRECT_DOWNLOADS = ScopedValue.newInstance();

    final FileMetadata metadata;
    final DataFileReads reads;
    final BlockTable table;

    /** The block count if the file has no key index. */
    final int firstIndexBlock;

    /** By first block. Guarded by the fetcher. */
    final NavigableMap<Integer, BlockDownload> downloads = new TreeMap<>();

    volatile boolean isClosed;

    // Guarded by the cache.
    int referenceCount;
    boolean isDiscarded;
    double inheritedBlockCount;

    /** The writer's tick count before which the warm-up skips this file. For the writer thread. */
    long warmUpTickCount;

    /** Spares the other reads the lookup of DIRECT_DOWNLOADS. */
    private volatile boolean hasHadDirectRead;

    private final BlockMask mask;
    private final BlockWriter writer;
    private final BlockFile blockFile;
    private final BlockFetcher fetcher;

    BlockCacheFile(FileMetadata metadata, BlockTable table, BlockWriter writer, BlockFetcher fetcher) {
        this.metadata = metadata;
        this.reads = new DataFileReads(metadata);
        this.table = table;
        this.firstIndexBlock = metadata.getKeyIndexOffset() == 0
                ? table.getBlockCount()
                : Math.clamp(metadata.getKeyIndexOffset() >> BLOCK_SHIFT, 0, table.getBlockCount());
        this.mask = BlockMask.createMask(table, firstIndexBlock);
        this.writer = writer;
        this.blockFile = writer.blockFile;
        this.fetcher = fetcher;
    }

    @Override
    public long getSize() {
        return metadata.getSizeBytes();
    }

    @Override
    public boolean isIndexLocal() {
        return table.isIndexComplete();
    }

    @Override
    public boolean mayReadIndexFromDisk() {
        return writer.pageCachePolicy.prefetchesIndexes() && isIndexLocal();
    }

    @Override
    public CompletableFuture<Void> fetchRange(long offset, int length) {
        Objects.checkFromIndexSize(offset, length, getSize());
        int firstBlock = (int) (offset >> BLOCK_SHIFT);
        int endBlock = length == 0 ? firstBlock : BlockFile.countBlocks(offset + length);
        while (firstBlock < endBlock && table.getEntry(firstBlock) != 0) {
            firstBlock++;
        }
        return firstBlock == endBlock
                ? CompletableFuture.completedFuture(null)
                : fetcher.fetchBlocks(getPrefetchPurpose(offset, length), this, firstBlock, endBlock)
                        .thenAccept(_ -> {});
    }

    /** Starts to download what is missing of a range that is about to be read. */
    void prefetchFromStore(long offset, int length) {
        int firstBlock = (int) (offset >> BLOCK_SHIFT);
        int endBlock = BlockFile.countBlocks(offset + length);
        if (IntStream.range(firstBlock, endBlock).anyMatch(blockIndex -> table.getEntry(blockIndex) == 0)
                && (endBlock > firstIndexBlock || !fetcher.uncachedRanges.tryFetchRange(this, offset, length))) {
            var _ = fetchRange(offset, length);
        }
    }

    /** Starts the disk reads of a scan, which then reads the mapping. */
    void prefetchFromDisk(long offset, int length) {
        if (length <= MAX_LOOKUP_BYTES || !writer.pageCachePolicy.prefetchesScans()) {
            return;
        }
        for (int blockIndex = (int) (offset >> BLOCK_SHIFT);
                blockIndex < BlockFile.countBlocks(offset + length);
                blockIndex++) {
            long entry = table.getEntry(blockIndex);
            if (entry != 0 && !BlockTable.isUnverified(entry) && BlockTable.getTick(entry) != writer.getTick()) {
                blockFile.prefetchSlot(BlockTable.getSlot(entry));
                table.recordUse(blockIndex, entry, writer.getTick());
            }
        }
    }

    BlockFetcher.Purpose getPrefetchPurpose(long offset, int length) {
        if ((offset + length - 1) >> BLOCK_SHIFT >= firstIndexBlock) {
            return BlockFetcher.Purpose.INDEX_PREFETCH;
        }
        return length > MAX_LOOKUP_BYTES ? BlockFetcher.Purpose.SCAN_PREFETCH : BlockFetcher.Purpose.READ;
    }

    /** See {@link FileCache#readFromStore}. */
    <T> T readFromStore(ObjectStore store, Supplier<T> read) {
        hasHadDirectRead = true;
        return ScopedValue.where(DIRECT_DOWNLOADS, new DirectDownloads(this, store))
                .call(read::get);
    }

    private boolean isDirectRead() {
        return hasHadDirectRead
                && DIRECT_DOWNLOADS.isBound()
                && DIRECT_DOWNLOADS.get().file.equals(this);
    }

    @Override
    public void read(long position, byte[] target, int offset, int length) {
        Objects.checkFromIndexSize(position, length, getSize());
        if (isDirectRead()) {
            DIRECT_DOWNLOADS.get().readBytes(position, target, offset, length);
        } else if ((position & (BLOCK_BYTES - 1)) + length > BLOCK_BYTES
                || length == 0
                || !tryReadBlock(position, target, offset, length)) {
            readBlocks(position, target, offset, length);
        }
    }

    @Override
    public void startDiskRead(long offset, int length) {
        long entry = table.getEntry((int) (offset >> BLOCK_SHIFT));
        int start = (int) offset & (BLOCK_BYTES - 1);
        if (entry != 0) {
            blockFile.prefetchPages(BlockTable.getSlot(entry), start, Math.min(length, BLOCK_BYTES - start));
        }
    }

    @Override
    public void readRanges(RangeBatch ranges) {
        int removalCount = table.getRemovalCount();
        boolean areAllMapped = locateRanges(ranges);
        for (int index = 0; index < ranges.getCount() && writer.pageCachePolicy.prefetchesIndexes(); index++) {
            if (ranges.getLength(index) >= MIN_DISK_PREFETCH_BYTES) {
                startDiskRead(ranges.positions[index], ranges.getLength(index));
            }
        }
        boolean isRead = !isDirectRead() && blockFile.tryReadRanges(ranges, mask);
        VarHandle.acquireFence();
        isRead &= table.getRemovalCount() == removalCount;
        for (int index = 0; index < ranges.getCount() && !(isRead && areAllMapped); index++) {
            if (!isRead || ranges.addresses[index] < 0) {
                read(ranges.positions[index], ranges.getData(), ranges.targetOffsets[index], ranges.getLength(index));
            }
        }
    }

    /** Sets the address of each range whose whole words are within one verified block, or else -1. Returns whether all have one. */
    private boolean locateRanges(RangeBatch ranges) {
        int tick = writer.getTick();
        boolean areAllMapped = true;

        for (int index = 0; index < ranges.getCount(); index++) {
            int blockIndex = (int) (ranges.positions[index] >> BLOCK_SHIFT);
            int start = (int) ranges.positions[index] & (BLOCK_BYTES - 1);
            long entry = table.getEntry(blockIndex);
            if (entry == 0
                    || BlockTable.isUnverified(entry)
                    || start + ((ranges.getLength(index) + Long.BYTES - 1) & -Long.BYTES) > BLOCK_BYTES) {
                ranges.addresses[index] = -1;
                areAllMapped = false;

                continue;
            }
            if (BlockTable.getTick(entry) != tick) {
                table.recordUse(blockIndex, entry, tick);
            }
            ranges.addresses[index] = BlockFile.getOffset(BlockTable.getSlot(entry)) + start;
        }
        return areAllMapped;
    }

    /** Copies bytes of one block, or returns false if it is not on disk. */
    private boolean tryReadBlock(long position, byte[] target, int offset, int length) {
        int blockIndex = (int) (position >> BLOCK_SHIFT);
        int removalCount = table.getRemovalCount();
        long entry = table.getEntry(blockIndex);
        int start = (int) position & (BLOCK_BYTES - 1);
        boolean isRead = BlockTable.getTick(entry) == writer.getTick()
                ? tryReadMapping(blockIndex, BlockTable.getSlot(entry), start, target, offset, length)
                : entry != 0 && tryReadFirstTime(blockIndex, entry, start, target, offset, length);
        VarHandle.acquireFence();
        return isRead && table.getRemovalCount() == removalCount;
    }

    private boolean shouldBypassPageCache(int blockIndex, long entry) {
        int readTick = BlockTable.getTick(entry);
        return writer.pageCachePolicy.bypassesColumns()
                && blockIndex < firstIndexBlock
                && (readTick == 0
                        || Math.floorMod(writer.getTick() - readTick, BlockTable.MAX_TICK) > MAX_REUSE_TICK_COUNT);
    }

    /** Like {@link #tryReadBlock}, for the first read of a block in a tick. The caller detects an eviction. */
    private boolean tryReadFirstTime(int blockIndex, long entry, int start, byte[] target, int offset, int length) {
        if (BlockTable.isUnverified(entry)) {
            byte[] block = new byte[(int) Math.min(BLOCK_BYTES, getSize() - BlockFile.getOffset(blockIndex))];
            if (!tryReadFromDisk(blockIndex, entry, 0, block, 0, block.length)
                    || Bytes.computeCrc32c(block, 0, block.length)
                            != writer.slots.getChecksum(BlockTable.getSlot(entry))) {
                BlockFetcher.awaitResult(writer.submitTask(() -> writer.evictUnverifiedBlock(table, blockIndex)));
                return false;
            }
            System.arraycopy(block, start, target, offset, length);
        } else if (!tryReadFromDisk(blockIndex, entry, start, target, offset, length)) {
            return false;
        }
        table.recordUse(blockIndex, entry, writer.getTick());
        return true;
    }

    private boolean tryReadFromDisk(int blockIndex, long entry, int start, byte[] target, int offset, int length) {
        int slot = BlockTable.getSlot(entry);
        if (shouldBypassPageCache(blockIndex, entry)
                && blockFile.tryReadDirectly(slot, start, target, offset, length)) {
            mask.toggleMask(BlockFile.getOffset(blockIndex) + start, target, offset, length);
            return true;
        }
        // A block that this process has written is still in memory, unless the cache exceeds it.
        if (length > BlockFile.PAGE_BYTES
                && (BlockTable.isUnverified(entry) || writer.pageCachePolicy.prefetchesScans())) {
            blockFile.prefetchSlot(slot);
        }
        return tryReadMapping(blockIndex, slot, start, target, offset, length);
    }

    private boolean tryReadMapping(int blockIndex, int slot, int start, byte[] target, int offset, int length) {
        boolean isRead = blockFile.tryRead(slot, start, target, offset, length);
        if (isRead) {
            mask.toggleMask(BlockFile.getOffset(blockIndex) + start, target, offset, length);
        } else {
            evictBlocks();
        }
        return isRead;
    }

    private void readBlocks(long position, byte[] target, int offset, int length) {
        int endBlock = BlockFile.countBlocks(position + length);
        List<BlockDownload> fetched = List.of();
        for (int copiedLength = 0; copiedLength < length; ) {
            long start = position + copiedLength;
            int partLength = Math.min(length - copiedLength, BLOCK_BYTES - ((int) start & (BLOCK_BYTES - 1)));
            if (tryReadBlock(start, target, offset + copiedLength, partLength)
                    || tryReadDownloads(fetched, start, target, offset + copiedLength, partLength)
                    || fetcher.uncachedRanges.tryRead(this, start, target, offset + copiedLength, partLength)) {
                copiedLength += partLength;
            } else {
                fetched = BlockFetcher.awaitResult(
                        fetcher.fetchBlocks(BlockFetcher.Purpose.READ, this, (int) (start >> BLOCK_SHIFT), endBlock));
            }
        }
    }

    private static boolean tryReadDownloads(
            List<BlockDownload> fetched, long position, byte[] target, int offset, int length) {
        return fetched.stream().anyMatch(download -> download.tryRead(position, target, offset, length));
    }

    /** Reads the index blocks that an earlier process left, which verifies them and loads them into memory. Blocks. */
    void verifyIndex() {
        int[] blockIndexes = IntStream.range(firstIndexBlock, table.getBlockCount())
                .filter(blockIndex -> !isClosed && BlockTable.isUnverified(table.getEntry(blockIndex)))
                .toArray();
        for (int blockIndex : blockIndexes) {
            blockFile.prefetchSlot(BlockTable.getSlot(table.getEntry(blockIndex)));
        }
        for (int blockIndex : blockIndexes) {
            var _ = tryReadBlock(BlockFile.getOffset(blockIndex), new byte[1], 0, 1);
        }
    }

    /** Returns when later reads fetch every block again. */
    void evictBlocks() {
        BlockFetcher.awaitResult(writer.submitTask(() -> {
            fetcher.discardDownloads(this);
            writer.evictBlocks(table);
            // If the stored object is damaged, every query of it evicts the blocks again.
            warmUpTickCount = writer.getTickCount() + CacheWarmUp.RETRY_TICK_COUNT;
        }));
    }
}
