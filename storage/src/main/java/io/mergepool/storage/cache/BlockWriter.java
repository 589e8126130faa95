package io.mergepool.storage.cache;

import static io.mergepool.storage.cache.BlockFile.BLOCK_BYTES;
import static io.mergepool.storage.cache.BlockFile.MAX_WRITE_BLOCK_COUNT;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.encoding.Bytes;
import io.mergepool.storage.cache.BlockFetcher.Purpose;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one thread that changes the {@link BlockFile}, the {@link SlotAllocator} and the block tables, so that none of them
 * needs a lock. Methods that take no task run on that thread. A disk error costs speed only.
 */
final class BlockWriter implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(BlockWriter.class);

    /** Free slots at the end of the file are kept for this many ticks: overwriting costs less than extending. */
    private static final int TRUNCATION_TICK_COUNT = 10;

    private static final int ERROR_BACKOFF_TICK_COUNT = 60;

    final BlockFile blockFile;
    final SlotAllocator slots = new SlotAllocator();

    /** The queue holds the bounded downloads of {@link BlockFetcher}, and one task per opened or closed file. */
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("block-cache-writer").daemon().factory());

    volatile PageCachePolicy pageCachePolicy = PageCachePolicy.select(0, 0, 0);

    private volatile int tick = 1;
    private long tickCount;
    private long errorEndTickCount;
    private int recentEndSlot;

    BlockWriter(BlockFile blockFile) throws IOException {
        this.blockFile = blockFile;
        slots.setSlotLimit(blockFile.computeSlotLimit());
    }

    /** Returns a number from 1 to {@link BlockTable#MAX_TICK} that changes with each tick. For any thread. */
    int getTick() {
        return tick;
    }

    long getTickCount() {
        return tickCount;
    }

    boolean hasRecentError() {
        return tickCount < errorEndTickCount;
    }

    /** The result fails with UNAVAILABLE if the cache is closed. */
    <T> CompletableFuture<T> computeValue(Supplier<T> task) {
        try {
            return CompletableFuture.supplyAsync(task, thread);
        } catch (RejectedExecutionException e) {
            return CompletableFuture.failedFuture(
                    new MergepoolException(ErrorCode.UNAVAILABLE, "The block cache is closed", e));
        }
    }

    @CanIgnoreReturnValue
    CompletableFuture<?> submitTask(Runnable task) {
        return computeValue(() -> {
            runAndLogFailure(task);
            return true;
        });
    }

    void scheduleTask(Duration interval, Runnable task) {
        var _ = thread.scheduleWithFixedDelay(
                () -> runAndLogFailure(task), interval.toNanos(), interval.toNanos(), TimeUnit.NANOSECONDS);
    }

    private static void runAndLogFailure(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException e) {
            LOGGER.error("A task of the block cache failed", e);
        }
    }

    /** Advances the tick, and fits the file to its content and to the file system's free space. */
    void handleTick() {
        tick = (int) (++tickCount % BlockTable.MAX_TICK) + 1;
        try {
            recentEndSlot = Math.max(recentEndSlot, slots.getEndSlot());
            if (tickCount % TRUNCATION_TICK_COUNT == 0 || recentEndSlot > slots.getSlotLimit()) {
                // The slots that this removes have been free for a tick or more, so their readers have finished.
                blockFile.truncateSlots(Math.min(recentEndSlot, slots.getSlotLimit()));
                recentEndSlot = slots.getEndSlot();
            }
            slots.setSlotLimit(blockFile.computeSlotLimit());
        } catch (IOException e) {
            reportError(e);
        }
    }

    /**
     * Stores {@code data[0, length)} as the blocks from {@code firstBlock} on. Returns whether all were stored.
     *
     */
    boolean writeBlocks(BlockTable table, int firstBlock, byte[] data, int length, Purpose purpose) {
        table.writeTick = tick;
        boolean isComplete = table.isOpen;
        for (int offset = 0; offset < length && isComplete; offset += MAX_WRITE_BLOCK_COUNT * BLOCK_BYTES) {
            int partLength = Math.min(length - offset, MAX_WRITE_BLOCK_COUNT * BLOCK_BYTES);
            isComplete = writePart(table, firstBlock + offset / BLOCK_BYTES, data, offset, partLength, purpose);
        }
        recentEndSlot = Math.max(recentEndSlot, slots.getEndSlot());
        return isComplete;
    }

    private boolean writePart(BlockTable table, int firstBlock, byte[] data, int offset, int length, Purpose purpose) {
        int[] reservedSlots = new int[BlockFile.countBlocks(length)];
        List<BlockFile.Descriptor> descriptors = new ArrayList<>();
        for (int index = 0; index < reservedSlots.length; index++) {
            long previousEntry = table.getEntry(firstBlock + index);
            if (previousEntry != 0) {
                // A file that is opened again shares the block table, but not the downloads.
                slots.evictBlock(BlockTable.getSlot(previousEntry));
            }
            reservedSlots[index] = slots.reserveSlot();
            if (reservedSlots[index] < 0) {
                break;
            }
            int start = index * BLOCK_BYTES;
            int checksum = Bytes.computeCrc32c(data, offset + start, Math.min(BLOCK_BYTES, length - start));
            descriptors.add(
                    new BlockFile.Descriptor(table.nameHash, firstBlock + index, table.getBlockCount(), checksum));
        }
        boolean isDirect = pageCachePolicy.bypassesColumns()
                && (purpose == Purpose.WARM_UP || purpose == Purpose.RUN_INSTALL)
                && !table.isIndexBlock(firstBlock + reservedSlots.length - 1);
        int index = 0;
        try {
            while (index < descriptors.size()) {
                int endIndex = findAdjacentEnd(reservedSlots, index, descriptors.size());
                int start = index * BLOCK_BYTES;
                blockFile.writeSlots(
                        reservedSlots[index],
                        maskBlocks(
                                table,
                                firstBlock + index,
                                data,
                                offset + start,
                                Math.min(length, endIndex * BLOCK_BYTES) - start),
                        descriptors.subList(index, endIndex),
                        isDirect);
                for (; index < endIndex; index++) {
                    if (table.isIndexBlock(firstBlock + index) && slots.isIndexShareFull()) {
                        evictIndexBlocks(purpose == Purpose.DELTA_INSTALL);
                    }
                    slots.assignSlot(reservedSlots[index], table, descriptors.get(index), /* isVerified= */ true);
                    if (!purpose.isFill) {
                        table.recordUse(firstBlock + index, table.getEntry(firstBlock + index), tick);
                    }
                }
            }
        } catch (IOException e) {
            Arrays.stream(reservedSlots, index, descriptors.size()).forEach(slots::releaseSlot);
            reportError(e);
        }
        return index == reservedSlots.length;
    }

    /** Leaves {@code data} unchanged, because readers of the download share it. */
    private static ByteBuffer maskBlocks(BlockTable table, int firstBlock, byte[] data, int offset, int length) {
        BlockMask mask = table.createMask();
        long position = BlockFile.getOffset(firstBlock);
        if (!mask.overlapsRange(position, length)) {
            return ByteBuffer.wrap(data, offset, length);
        }
        byte[] maskedData = Arrays.copyOfRange(data, offset, offset + length);
        mask.toggleMask(position, maskedData, 0, length);
        return ByteBuffer.wrap(maskedData);
    }

    private void evictIndexBlocks(boolean isForNewFile) {
        if (isForNewFile) {
            slots.evictOneIndex(tick);
        } else {
            slots.evictIdleIndexBlock(tick);
        }
    }

    /** Returns the end of the run of consecutive values that starts at {@code values[start]}. */
    private static int findAdjacentEnd(int[] values, int start, int limit) {
        int end = start + 1;
        while (end < limit && values[end] == values[end - 1] + 1) {
            end++;
        }
        return end;
    }

    /** Evicts one block if it has not been verified or replaced. */
    void evictUnverifiedBlock(BlockTable table, int blockIndex) {
        long entry = table.getEntry(blockIndex);
        if (BlockTable.isUnverified(entry)) {
            slots.evictBlock(BlockTable.getSlot(entry));
        }
    }

    /** Evicts every block of {@code table}, for the next process too. */
    void evictBlocks(BlockTable table) {
        int[] freedSlots = SlotAllocator.listSlots(table);
        Arrays.sort(freedSlots);
        Arrays.stream(freedSlots).forEach(slots::evictBlock);
        try {
            for (int index = 0, endIndex; index < freedSlots.length; index = endIndex) {
                endIndex = findAdjacentEnd(freedSlots, index, freedSlots.length);
                blockFile.clearDescriptors(freedSlots[index], freedSlots[endIndex - 1] + 1);
            }
        } catch (IOException e) {
            reportError(e);
        }
    }

    /** Overwrites the free slots, a few in each task, so that downloads continue meanwhile. */
    void eraseFreedSlots() {
        try {
            int[] freedSlots = slots.takeUnerasedSlots(blockFile.countStoredSlots(), MAX_WRITE_BLOCK_COUNT);
            for (int slot : freedSlots) {
                blockFile.eraseSlot(slot);
            }
            if (freedSlots.length > 0) {
                submitTask(this::eraseFreedSlots);
            }
        } catch (IOException e) {
            reportError(e);
        }
    }

    /** Returns the CRC32C of the downloaded bytes of a file, or nothing if a block is missing. */
    OptionalInt computeFileChecksum(BlockTable table, long sizeBytes) {
        if (table.getMissingBlockCount() > 0) {
            return OptionalInt.empty();
        }
        int checksum = 0;
        long remainingBytes = sizeBytes;
        for (int slot : SlotAllocator.listSlots(table)) {
            checksum = Crc32cArithmetic.combineChecksums(
                    checksum, slots.getChecksum(slot), (int) Math.min(BLOCK_BYTES, remainingBytes));
            remainingBytes -= BLOCK_BYTES;
        }
        return OptionalInt.of(checksum);
    }

    private void reportError(IOException error) {
        if (!hasRecentError()) {
            LOGGER.warn("Cannot write to the block cache; reading from the object store: {}", error.toString());
            errorEndTickCount = tickCount + ERROR_BACKOFF_TICK_COUNT;
        }
    }

    /** Waits for the queued tasks. For any other thread. */
    @Override
    public void close() throws IOException {
        thread.close();
        blockFile.close();
    }
}
