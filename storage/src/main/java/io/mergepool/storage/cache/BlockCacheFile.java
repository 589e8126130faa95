package io.mergepool.storage.cache;

import static io.mergepool.storage.cache.BlockFile.BLOCK_BYTES;
import static io.mergepool.storage.cache.BlockFile.BLOCK_SHIFT;

import io.mergepool.format.encoding.Bytes;
import io.mergepool.protocol.FileMetadata;
import java.lang.invoke.VarHandle;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** The read path of the {@link BlockCache}. A hit takes no lock, and writes to memory once per block and tick. */
final class BlockCacheFile implements CachedFile {
    /** A longer prefetch belongs to a scan, and must not delay lookups. */
    private static final int MAX_LOOKUP_BYTES = 256 << 10;

    private static final int PAGE_BYTES = 4096;

    final FileMetadata metadata;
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

    private final BlockWriter writer;
    private final BlockFile blockFile;
    private final BlockFetcher fetcher;

    BlockCacheFile(FileMetadata metadata, BlockTable table, BlockWriter writer, BlockFetcher fetcher) {
        this.metadata = metadata;
        this.table = table;
        this.firstIndexBlock = metadata.getKeyIndexOffset() == 0
                ? table.getBlockCount()
                : Math.clamp(metadata.getKeyIndexOffset() >> BLOCK_SHIFT, 0, table.getBlockCount());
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

    BlockFetcher.Purpose getPrefetchPurpose(long offset, int length) {
        if ((offset + length - 1) >> BLOCK_SHIFT >= firstIndexBlock) {
            return BlockFetcher.Purpose.INDEX_PREFETCH;
        }
        return length > MAX_LOOKUP_BYTES ? BlockFetcher.Purpose.SCAN_PREFETCH : BlockFetcher.Purpose.READ;
    }

    @Override
    public void read(long position, byte[] target, int offset, int length) {
        Objects.checkFromIndexSize(position, length, getSize());
        if ((position & (BLOCK_BYTES - 1)) + length > BLOCK_BYTES
                || length == 0
                || !tryReadBlock(position, target, offset, length)) {
            readBlocks(position, target, offset, length);
        }
    }

    @Override
    public void addToPrefetch(long offset, int length, MemoryPrefetch prefetch) {
        long entry = table.getEntry((int) (offset >> BLOCK_SHIFT));
        int start = (int) offset & (BLOCK_BYTES - 1);
        if (entry != 0) {
            blockFile.addToPrefetch(BlockTable.getSlot(entry), start, Math.min(length, BLOCK_BYTES - start), prefetch);
        }
    }

    /** Copies bytes of one block, or returns false if it is not on disk. */
    private boolean tryReadBlock(long position, byte[] target, int offset, int length) {
        int blockIndex = (int) (position >> BLOCK_SHIFT);
        int removalCount = table.getRemovalCount();
        long entry = table.getEntry(blockIndex);
        if (BlockTable.getTick(entry) != writer.getTick() && !recordUse(blockIndex, entry, length)) {
            return false;
        }
        if (!blockFile.tryRead(BlockTable.getSlot(entry), (int) position & (BLOCK_BYTES - 1), target, offset, length)) {
            evictBlocks();
            return false;
        }
        VarHandle.acquireFence();
        return table.getRemovalCount() == removalCount;
    }

    /** Handles the first read of a block in a tick. Returns false if the block is missing or damaged. */
    private boolean recordUse(int blockIndex, long entry, int readLength) {
        if (entry == 0) {
            return false;
        }
        int slot = BlockTable.getSlot(entry);
        if (readLength > PAGE_BYTES || BlockTable.isUnverified(entry)) {
            blockFile.prefetchSlot(slot);
        }
        if (BlockTable.isUnverified(entry)) {
            byte[] block = new byte[(int) Math.min(BLOCK_BYTES, getSize() - BlockFile.getOffset(blockIndex))];
            if (!blockFile.tryRead(slot, 0, block, 0, block.length)
                    || Bytes.computeCrc32c(block, 0, block.length) != writer.slots.getChecksum(slot)) {
                BlockFetcher.awaitResult(writer.submitTask(() -> writer.evictUnverifiedBlock(table, blockIndex)));
                return false;
            }
        }
        table.recordUse(blockIndex, entry, writer.getTick());
        return true;
    }

    private void readBlocks(long position, byte[] target, int offset, int length) {
        int endBlock = BlockFile.countBlocks(position + length);
        List<BlockDownload> fetched = List.of();
        for (int copiedLength = 0; copiedLength < length; ) {
            long start = position + copiedLength;
            int partLength = Math.min(length - copiedLength, BLOCK_BYTES - ((int) start & (BLOCK_BYTES - 1)));
            if (tryReadBlock(start, target, offset + copiedLength, partLength)
                    || tryReadDownloads(fetched, start, target, offset + copiedLength, partLength)) {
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
