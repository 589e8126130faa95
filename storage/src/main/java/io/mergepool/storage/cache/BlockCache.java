package io.mergepool.storage.cache;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.HashCode;
import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.store.DataFileReads;
import io.mergepool.store.LifoExecutor;
import io.mergepool.store.ObjectStore;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Caches blocks of base files in one mapped file on the local disk. {@link BlockCacheFile} reads, {@link BlockFetcher}
 * downloads, {@link BlockWriter} stores, and {@link SlotAllocator} evicts. See journal/block-cache.md.
 */
public final class BlockCache implements FileCache, AutoCloseable {
    /** The blocks of a closed file are kept for this many ticks, so that a shard that returns finds them. */
    static final int RETENTION_TICK_COUNT = 600;

    private static final Duration TICK_INTERVAL = Duration.ofSeconds(1);

    /** Further prefetches are dropped. */
    private static final int MAX_QUEUED_PREFETCH_COUNT = 16_384;

    /** A merge output's columns may evict others if this fraction of them replaces blocks that were in use. */
    private static final double MIN_INHERITED_FRACTION = 0.5;

    /** A cache that has space for a smaller fraction of the columns admits few of their misses. */
    private static final double MIN_CACHED_COLUMN_FRACTION = 0.125;

    /** So does a cache that lacks a larger fraction of the key indexes, whose downloads need the network. */
    private static final double MAX_MISSING_INDEX_FRACTION = 0.125;

    private static final int READ_THREAD_COUNT = 32;

    /** Each read has a waiting query, whose number is limited elsewhere. */
    private static final int MAX_QUEUED_READ_COUNT = Integer.MAX_VALUE;

    private record ClosedFile(BlockTable table, long expiryTickCount) {}

    private final ObjectStore store;
    private final BlockWriter writer;
    private final BlockFetcher fetcher;
    private final CacheWarmUp warmUp;
    private final AtomicBoolean isWarmUpQueued = new AtomicBoolean();
    private final LongSupplier pageCacheBytes;
    /** In the manager that was registered last. */
    private final AtomicReference<MemoryReservation> reservation = new AtomicReference<>();

    /** Direct I/O has no readahead, so only threads overlap its reads. They end when they are idle. */
    private final LifoExecutor readThreads = new LifoExecutor(
            Thread.ofPlatform().name("block-cache-reader-", 0).daemon().factory(),
            READ_THREAD_COUNT,
            MAX_QUEUED_READ_COUNT);

    private final boolean hasRecoveredFile;

    /** Modified only while holding the monitor, which also guards the fields below. */
    private final Map<String, BlockCacheFile> openFiles = new ConcurrentHashMap<>();

    /** By the hash of their name. Includes the files that an earlier process left. */
    private final Map<HashCode, ClosedFile> closedFiles = new HashMap<>();

    /** Verifies one file at a time. A failure leaves the blocks to their first reader. */
    private CompletableFuture<?> verification = CompletableFuture.completedFuture(null);

    private long openBlockCount;
    private long tickCount;

    /**
     * Opens the cache, with the blocks that an earlier process left in {@code directory}.
     *
     * @param maxBytes a size limit in addition to that from the file system's free space
     * @param warmUpBytesPerSecond the rate limit of downloads that no read or install waits for
     * @throws UncheckedIOException if {@code directory} is unusable or another process uses it
     */
    public BlockCache(ObjectStore store, Path directory, long maxBytes, long warmUpBytesPerSecond) {
        this(store, createWriter(directory, maxBytes), warmUpBytesPerSecond, PageCachePolicy::estimatePageCacheBytes);
        writer.scheduleTask(TICK_INTERVAL, this::handleTick);
    }

    /** Creates a cache whose caller runs {@link #handleTick} on the thread of {@code writer}. */
    BlockCache(ObjectStore store, BlockWriter writer, long warmUpBytesPerTick, LongSupplier pageCacheBytes) {
        checkArgument(warmUpBytesPerTick > 0, "Expected a positive download rate: %s", warmUpBytesPerTick);
        this.store = store;
        this.pageCacheBytes = pageCacheBytes;
        this.writer = writer;
        this.fetcher = new BlockFetcher(store, writer);
        this.warmUp = new CacheWarmUp(writer, fetcher, warmUpBytesPerTick);
        try {
            hasRecoveredFile = writer.blockFile.countStoredSlots() > 0;
            writer.blockFile.readDescriptors(this::recoverBlock);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read the descriptors of the block cache: " + e.getMessage(), e);
        }
    }

    static BlockWriter createWriter(Path directory, long maxBytes) {
        checkArgument(maxBytes >= 0, "Expected a cache size of at least 0: %s", maxBytes);
        try {
            BlockWriter writer = new BlockWriter(new BlockFile(directory, maxBytes));
            // Version 0.1 cached whole files, which would occupy the disk forever.
            try (DirectoryStream<Path> copies = Files.newDirectoryStream(directory, "*.cached")) {
                for (Path copy : copies) {
                    Files.delete(copy);
                }
            }
            return writer;
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot use the cache directory " + directory + ": " + e.getMessage(), e);
        }
    }

    private void recoverBlock(BlockFile.Descriptor descriptor, int slot) {
        BlockTable table = closedFiles
                .computeIfAbsent(
                        descriptor.nameHash(),
                        hash -> new ClosedFile(new BlockTable(hash, descriptor.blockCount()), RETENTION_TICK_COUNT))
                .table();
        if (slot < writer.slots.getSlotLimit()
                && descriptor.blockCount() == table.getBlockCount()
                && table.getEntry(descriptor.blockIndex()) == 0) {
            writer.slots.assignSlot(slot, table, descriptor, /* isVerified= */ false);
        }
    }

    public void registerMetrics(MeterRegistry registry) {
        Gauge.builder("mergepool.cache.capacity.bytes", () -> BlockFile.getOffset(writer.slots.getSlotLimit()))
                .register(registry);
        Gauge.builder("mergepool.cache.index.demand.bytes", () -> countIndexBlocks() * BlockFile.BLOCK_BYTES)
                .register(registry);
        FunctionCounter.builder("mergepool.cache.failed.reads", fetcher.failedReadCount, AtomicLong::doubleValue)
                .register(registry);
        FunctionCounter.builder(
                        "mergepool.cache.downloaded.bytes",
                        fetcher.uncachedRanges.downloadedBytes,
                        AtomicLong::doubleValue)
                .tag("purpose", "uncached_read")
                .register(registry);
        for (SlotAllocator.Rank rank : SlotAllocator.Rank.values()) {
            Gauge.builder("mergepool.cache.bytes", () -> BlockFile.getOffset(writer.slots.getSlotCount(rank)))
                    .tag("content", rank.name().toLowerCase(Locale.ROOT))
                    .register(registry);
        }
        for (BlockFetcher.Purpose purpose : BlockFetcher.Purpose.values()) {
            FunctionCounter.builder("mergepool.cache.downloaded.bytes", fetcher, source ->
                            (double) source.getDownloadedBytes(purpose))
                    .tag("purpose", purpose.name().toLowerCase(Locale.ROOT))
                    .register(registry);
        }
    }

    private long countIndexBlocks() {
        return openFiles.values().stream()
                .mapToLong(file -> file.table.getBlockCount() - file.firstIndexBlock)
                .sum();
    }

    /** Charges the download buffers and the block tables to {@code memory}, once a second. */
    public void registerMemory(MemoryManager memory) {
        if (reservation.getAndSet(memory.createReservation(MemoryManager.NO_TENANT, MemoryUse.METADATA)) == null) {
            writer.scheduleTask(
                    TICK_INTERVAL,
                    () -> requireNonNull(reservation.get()).setBytes(fetcher.getBufferBytes() + estimateTableBytes()));
        }
    }

    private synchronized long estimateTableBytes() {
        return openBlockCount * Long.BYTES + (long) writer.slots.getEndSlot() * SlotAllocator.HEAP_BYTES_PER_SLOT;
    }

    void handleTick() {
        writer.handleTick();
        synchronized (this) {
            tickCount++;
            writer.pageCachePolicy = PageCachePolicy.select(
                    Math.min(openBlockCount, writer.slots.getSlotLimit()) * BlockFile.BLOCK_BYTES,
                    BlockFile.getOffset(writer.slots.getSlotCount(SlotAllocator.Rank.INDEX)),
                    pageCacheBytes.getAsLong());
            fetcher.uncachedRanges.isEnabled = shouldLimitColumnAdmission();
            closedFiles.values().stream()
                    .filter(file -> file.expiryTickCount <= tickCount)
                    .toList()
                    .forEach(file -> discardClosedFile(file.table.nameHash));
            if (tickCount == RETENTION_TICK_COUNT && hasRecoveredFile) {
                // Its unused blocks have just expired, and may be those of a tenant that was deleted while no process
                // ran.
                writer.submitTask(writer::eraseFreedSlots);
            }
        }
        warmUp.startTick();
        warmUp.requestMissingBlocks(List.copyOf(openFiles.values()));
    }

    private boolean shouldLimitColumnAdmission() {
        long indexBlockCount = countIndexBlocks();
        return writer.slots.getSlotLimit() - indexBlockCount
                        < MIN_CACHED_COLUMN_FRACTION * (double) (openBlockCount - indexBlockCount)
                || writer.slots.getSlotCount(SlotAllocator.Rank.INDEX)
                        < (1 - MAX_MISSING_INDEX_FRACTION) * (double) indexBlockCount;
    }

    @Override
    public byte[] readFile(FileMetadata file) {
        List<byte[]> contents = new ArrayList<>();
        readFiles(List.of(file), contents::add);
        return contents.getFirst();
    }

    @Override
    public void readFiles(List<FileMetadata> files, Consumer<byte[]> consumer) {
        WholeFileReader.readFiles(store, files, consumer);
    }

    @Override
    public synchronized CachedFile openFile(FileMetadata file) {
        BlockCacheFile openFile = openFiles.computeIfAbsent(file.getName(), _ -> createFile(file));
        openFile.referenceCount++;
        return openFile;
    }

    private BlockCacheFile createFile(FileMetadata metadata) {
        HashCode nameHash = BlockTable.hashName(metadata.getName());
        int blockCount = BlockFile.countBlocks(metadata.getSizeBytes());
        if (closedFiles.containsKey(nameHash) && closedFiles.get(nameHash).table.getBlockCount() != blockCount) {
            discardClosedFile(nameHash);
        }
        ClosedFile closedFile = closedFiles.remove(nameHash);
        BlockTable table = closedFile == null ? new BlockTable(nameHash, blockCount) : closedFile.table;
        BlockCacheFile file = new BlockCacheFile(metadata, table, writer, fetcher);
        openBlockCount += blockCount;
        writer.submitTask(() -> writer.slots.updateRanks(table, () -> {
            table.isOpen = true;
            table.setFirstIndexBlock(file.firstIndexBlock);
        }));
        if (closedFile != null) {
            verification = verification.whenCompleteAsync((_, _) -> file.verifyIndex());
        }
        return file;
    }

    @Override
    public boolean isLocal(FileMetadata file) {
        BlockCacheFile openFile = openFiles.get(file.getName());
        return openFile != null && openFile.table.getMissingBlockCount() == 0;
    }

    @Override
    public boolean isResident(FileMetadata file) {
        return !writer.pageCachePolicy.prefetchesScans() && isLocal(file);
    }

    @Override
    public void prefetchRange(FileMetadata file, long offset, int length) {
        BlockCacheFile openFile = openFiles.get(file.getName());
        if (openFile == null) {
            // The file stays open until the blocks are stored, and then keeps them as any closed file does.
            BlockCacheFile newFile = (BlockCacheFile) openFile(file);
            var _ = newFile.fetchRange(offset, length)
                    .whenComplete((_, _) -> writer.submitTask(() -> removeFile(file)));
            return;
        }
        openFile.prefetchFromDisk(offset, length);
        if (openFile.table.getMissingBlockCount() > 0
                && fetcher.getQueuedRequestCount(openFile.getPrefetchPurpose(offset, length))
                        < MAX_QUEUED_PREFETCH_COUNT) {
            openFile.prefetchFromStore(offset, length);
        }
    }

    @Override
    public <T> Supplier<T> startRead(FileMetadata file, Supplier<T> read) {
        if (!writer.pageCachePolicy.bypassesColumns() || !isLocal(file)) {
            return FileCache.super.startRead(file, read);
        }
        CompletableFuture<T> result = CompletableFuture.supplyAsync(read, readThreads);
        return () -> BlockFetcher.awaitResult(result);
    }

    @Override
    public synchronized void inheritReads(FileMetadata input, FileMetadata output, double fraction) {
        BlockCacheFile inputFile = openFiles.get(input.getName());
        BlockCacheFile outputFile = openFiles.get(output.getName());
        if (inputFile != null && outputFile != null && fraction > 0 && !hasSpaceForAllFiles()) {
            outputFile.inheritedBlockCount += fraction * inputFile.table.countUsedBlocks(inputFile.firstIndexBlock);
        }
    }

    private boolean hasSpaceForAllFiles() {
        return openBlockCount <= writer.slots.getSlotLimit();
    }

    @Override
    public void loadFiles(List<FileMetadata> files, boolean hasNewRows) {
        List<BlockCacheFile> outputs = files.stream()
                .map(file -> openFiles.get(file.getName()))
                .filter(Objects::nonNull)
                .toList();
        BlockFetcher.Purpose purpose =
                hasNewRows ? BlockFetcher.Purpose.DELTA_INSTALL : BlockFetcher.Purpose.RUN_INSTALL;
        List<CompletableFuture<?>> loads = new ArrayList<>();
        for (BlockCacheFile file : outputs) {
            int firstBlock = shouldLoadColumns(file, hasNewRows) ? 0 : file.firstIndexBlock;
            if (file.table.getBlockCount() - firstBlock <= writer.slots.getSlotLimit()) {
                loads.add(fetcher.fetchBlocks(purpose, file, firstBlock, file.table.getBlockCount())
                        .thenCompose(
                                _ -> writer.computeValue(() -> writer.computeFileChecksum(file.table, file.getSize())))
                        .thenAccept(result -> result.ifPresent(checksum -> verifyChecksum(file, checksum))));
            }
        }
        BlockFetcher.awaitResult(CompletableFuture.allOf(loads.toArray(CompletableFuture<?>[]::new)));
    }

    @Override
    public void warmUpFiles(List<FileMetadata> files) {
        if (countIndexBlocks() <= writer.slots.getIndexSlotLimit()) {
            BlockFetcher.awaitResult(CompletableFuture.allOf(files.stream()
                    .map(file -> openFiles.get(file.getName()))
                    .filter(Objects::nonNull)
                    .sorted(Comparator.comparingLong(BlockCacheFile::getSize))
                    .map(file -> fetcher.fetchBlocks(
                            BlockFetcher.Purpose.RUN_INSTALL, file, file.firstIndexBlock, file.table.getBlockCount()))
                    .toArray(CompletableFuture<?>[]::new)));
        }
        if (isWarmUpQueued.compareAndSet(false, true)) {
            writer.submitTask(() -> {
                isWarmUpQueued.set(false);
                warmUp.requestMissingBlocks(List.copyOf(openFiles.values()));
            });
        }
    }

    @Override
    public synchronized boolean isWarmingUp(FileMetadata file) {
        BlockCacheFile openFile = openFiles.get(file.getName());
        return openFile != null && openFile.table.getMissingBlockCount() > 0 && hasSpaceForAllFiles();
    }

    private void verifyChecksum(BlockCacheFile file, int checksum) {
        if (checksum != file.metadata.getChecksum()) {
            discardFiles(List.of(file.metadata.getName()));
        }
        DataFileReads.verifyChecksum(file.metadata, checksum);
    }

    private synchronized boolean shouldLoadColumns(BlockCacheFile file, boolean hasNewRows) {
        int columnSlotCount = writer.slots.getSlotLimit() - writer.slots.getSlotCount(SlotAllocator.Rank.INDEX);
        boolean isLikelyRead = hasNewRows || file.inheritedBlockCount >= MIN_INHERITED_FRACTION * file.firstIndexBlock;
        return hasSpaceForAllFiles() || (isLikelyRead && file.firstIndexBlock <= columnSlotCount / 2);
    }

    @Override
    public void invalidateFile(FileMetadata file) {
        BlockCacheFile openFile = openFiles.get(file.getName());
        if (openFile != null) {
            fetcher.failedReadCount.incrementAndGet();
            openFile.evictBlocks();
        }
    }

    @Override
    public <T> T readFromStore(FileMetadata file, Supplier<T> read) {
        BlockCacheFile openFile = openFiles.get(file.getName());
        return openFile == null ? read.get() : openFile.readFromStore(fetcher.store, read);
    }

    @Override
    public synchronized void removeFile(FileMetadata file) {
        BlockCacheFile openFile = openFiles.get(file.getName());
        if (openFile == null || --openFile.referenceCount > 0) {
            return;
        }
        BlockTable table = openFile.table;
        openFiles.remove(file.getName());
        openFile.isClosed = true;
        openBlockCount -= table.getBlockCount();
        writer.submitTask(() -> writer.slots.updateRanks(table, () -> table.isOpen = false));
        closedFiles.put(table.nameHash, new ClosedFile(table, tickCount + RETENTION_TICK_COUNT));
        if (openFile.isDiscarded) {
            discardClosedFile(table.nameHash);
        }
    }

    @Override
    public synchronized void discardFiles(Collection<String> names) {
        for (String name : names) {
            BlockCacheFile openFile = openFiles.get(name);
            if (openFile == null) {
                discardClosedFile(BlockTable.hashName(name));
            } else {
                openFile.isDiscarded = true;
            }
        }
    }

    @Override
    public synchronized void eraseClosedFiles() {
        List.copyOf(closedFiles.keySet()).forEach(this::discardClosedFile);
        writer.submitTask(writer::eraseFreedSlots);
    }

    private void discardClosedFile(HashCode nameHash) {
        ClosedFile file = closedFiles.remove(nameHash);
        if (file != null) {
            writer.submitTask(() -> writer.evictBlocks(file.table));
        }
    }

    /** Waits for pending writes. The blocks stay for the next process. */
    @Override
    public void close() {
        try {
            writer.close();
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot close the block cache", e);
        }
    }
}
