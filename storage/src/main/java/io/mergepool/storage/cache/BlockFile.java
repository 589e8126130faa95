package io.mergepool.storage.cache;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.hash.HashCode;
import com.sun.management.OperatingSystemMXBean;
import io.mergepool.common.FileWriteback;
import io.mergepool.format.RangeBatch;
import io.mergepool.format.encoding.Bytes;
import io.mergepool.format.key.Keys;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The cache's two files: {@code blocks}, an array of slots that is mapped once, and {@code descriptors}, which names the
 * block in each slot for the next process. Neither is synced, so a descriptor is trusted only if its own checksum and
 * then that of its block match. Any thread may read; one thread writes, and must not be interrupted.
 */
final class BlockFile implements AutoCloseable {
    static final int BLOCK_SHIFT = 15;
    static final int BLOCK_BYTES = 1 << BLOCK_SHIFT;

    /** A heap buffer is copied before it is written; this many blocks stay in the CPU's cache meanwhile. */
    static final int MAX_WRITE_BLOCK_COUNT = 8;

    static final int PAGE_BYTES = 4096;

    /** @param blockCount the number of blocks of the stored file */
    record Descriptor(HashCode nameHash, int blockIndex, int blockCount, int checksum) {}

    /** A rare byte value. If it survives a copy, the copy may have been skipped. */
    private static final byte UNCOPIED_MARKER = (byte) 0xd7;

    private static final ValueLayout.OfLong WORD_LAYOUT =
            ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    private static final int HASH_BYTES = 16;
    private static final int DESCRIPTOR_BYTES = 32;
    private static final int CHECKED_DESCRIPTOR_BYTES = DESCRIPTOR_BYTES - Integer.BYTES;

    /** The cache takes at most this fraction of the space that is free or its own. */
    private static final double MAX_SPACE_FRACTION = 0.8;

    private static final long MAX_MAPPED_BYTES = 8L << 40;

    /** Linux starts its writeback when a tenth of the available memory is dirty, which several nodes may share. */
    private static final double MAX_DIRTY_MEMORY_FRACTION = 0.02;

    private static final long MAX_DIRTY_BYTES = 4L << 30;

    // Linux and macOS use the same values.
    private static final int MADV_RANDOM = 1;
    private static final int MADV_WILLNEED = 3;

    @SuppressWarnings("restricted")
    private static final MethodHandle MADVISE = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("madvise"),
                    FunctionDescriptor.ofVoid(ValueLayout.ADDRESS, ValueLayout.JAVA_LONG, ValueLayout.JAVA_INT));

    private final FileChannel blocks;
    private final FileChannel descriptors;
    private final FileStore fileStore;

    /** Null except on Linux. */
    private final @Nullable PacedWriteback writeback;

    /** Null if the file system has no direct I/O. */
    private final @Nullable DirectBlockChannel directChannel;

    /** Extends beyond the end of the file, which grows by writes. Unmapped by the garbage collector. */
    private final MemorySegment mapping;

    /** @throws IOException also if another cache uses {@code directory} */
    BlockFile(Path directory, long maxBytes) throws IOException {
        fileStore = Files.getFileStore(Files.createDirectories(directory));
        descriptors = openChannel(directory.resolve("descriptors"));
        if (descriptors.tryLock() == null) {
            descriptors.close();
            throw new IOException("another process holds its lock");
        }
        blocks = openChannel(directory.resolve("blocks"));
        directChannel = openDirectChannel(directory.resolve("blocks"));
        writeback = FileWriteback.IS_SUPPORTED ? createWriteback(directory.resolve("blocks")) : null;
        long mappedBytes = Math.min(maxBytes, Math.min(fileStore.getTotalSpace(), MAX_MAPPED_BYTES)) & -BLOCK_BYTES;
        long sizeBytes = Math.min(blocks.size(), mappedBytes);
        mapping = blocks.map(FileChannel.MapMode.READ_ONLY, 0, mappedBytes, Arena.ofAuto());
        // FileChannel.map has extended the file, so that every remaining slot is whole.
        truncateSlots(countBlocks(sizeBytes));
        // Otherwise each page fault of a key lookup reads the device's whole readahead window.
        adviseKernel(mapping, MADV_RANDOM);
    }

    private static PacedWriteback createWriteback(Path path) {
        long memoryBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        return new PacedWriteback(
                countBlocks(Math.min(MAX_DIRTY_BYTES, (long) (MAX_DIRTY_MEMORY_FRACTION * (double) memoryBytes))),
                slots -> writeSlotsBack(path, slots),
                Executors.newCachedThreadPool(Thread.ofPlatform()
                        .name("block-cache-writeback")
                        .daemon()
                        .factory()));
    }

    static void writeSlotsBack(Path path, RangeSet<Integer> slots) {
        FileWriteback.writeRanges(
                path,
                slots.asRanges().stream()
                        .map(range ->
                                Range.closedOpen(getOffset(range.lowerEndpoint()), getOffset(range.upperEndpoint())))
                        .toList());
    }

    private static FileChannel openChannel(Path path) throws IOException {
        return FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
    }

    private static @Nullable DirectBlockChannel openDirectChannel(Path path) {
        try {
            return new DirectBlockChannel(path, MAX_WRITE_BLOCK_COUNT * BLOCK_BYTES);
        } catch (IOException | UnsupportedOperationException e) {
            LoggerFactory.getLogger(BlockFile.class).info("Using buffered I/O: path={}, cause={}", path, e.toString());
            return null;
        }
    }

    private static void adviseKernel(MemorySegment range, int advice) {
        try {
            MADVISE.invokeExact(range, range.byteSize(), advice);
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot call madvise: advice=" + advice, e);
        }
    }

    static int countBlocks(long sizeBytes) {
        return Math.toIntExact(Math.ceilDiv(sizeBytes, BLOCK_BYTES));
    }

    static long getOffset(int blockIndex) {
        return (long) blockIndex << BLOCK_SHIFT;
    }

    /** Returns how many slots the size limit and the file system's current free space allow. */
    int computeSlotLimit() throws IOException {
        long availableBytes =
                (long) (MAX_SPACE_FRACTION * ((double) fileStore.getUsableSpace() + (double) blocks.size()));
        return (int) (Math.min(mapping.byteSize(), availableBytes) >> BLOCK_SHIFT);
    }

    /** Returns false if the file is truncated or the disk is unreadable. */
    boolean tryRead(int slot, int start, byte[] target, int offset, int length) {
        try {
            target[offset] = UNCOPIED_MARKER;
            target[offset + length - 1] = UNCOPIED_MARKER;
            MemorySegment.copy(mapping, ValueLayout.JAVA_BYTE, getOffset(slot) + start, target, offset, length);
            if (target[offset] == UNCOPIED_MARKER || target[offset + length - 1] == UNCOPIED_MARKER) {
                throwPendingFault();
            }
            return true;
        } catch (InternalError e) {
            return false;
        }
    }

    /** The JVM skips an access that faults in a mapping, and throws InternalError when the next native method returns. */
    private static void throwPendingFault() {
        var _ = Thread.holdsLock(BlockFile.class);
    }

    /**
     * Like {@link #tryRead}, for the ranges whose address, an offset in the file, is not negative. It unmasks
     * them while it copies whole words, so it also changes up to 7 bytes after each range's copy, before it writes the next.
     */
    boolean tryReadRanges(RangeBatch ranges, BlockMask mask) {
        long[] addresses = ranges.addresses;
        byte[] target = ranges.getData();
        try {
            touchRanges(ranges);
            for (int index = 0; index < ranges.getCount(); index++) {
                if (addresses[index] >= 0) {
                    copyWords(
                            addresses[index],
                            mask.computeWord(ranges.positions[index]),
                            target,
                            ranges.targetOffsets[index],
                            ranges.getLength(index));
                }
            }
            throwPendingFault();
            return true;
        } catch (InternalError e) {
            return false;
        }
    }

    private void copyWords(long address, long maskWord, byte[] target, int offset, int length) {
        for (int index = 0; index < length; index += Long.BYTES) {
            Bytes.setLong(target, offset + index, mapping.get(WORD_LAYOUT, address + index) ^ maskWord);
        }
    }

    /** Loads the first, middle and last byte of each range, in a loop so short that the cache and TLB misses overlap. */
    private void touchRanges(RangeBatch ranges) {
        long sum = 0;
        for (int index = 0; index < ranges.getCount(); index++) {
            long address = ranges.addresses[index];
            int length = ranges.getLength(index);
            if (address >= 0) {
                sum += mapping.get(ValueLayout.JAVA_BYTE, address)
                        + mapping.get(ValueLayout.JAVA_BYTE, address + (length >>> 1))
                        + mapping.get(ValueLayout.JAVA_BYTE, address + length - 1);
            }
        }
        Keys.keepLoads(sum);
    }

    /** Like {@link #tryRead}, but adds nothing to the page cache. */
    boolean tryReadDirectly(int slot, int start, byte[] target, int offset, int length) {
        return directChannel != null && directChannel.tryRead(getOffset(slot) + start, target, offset, length);
    }

    /** Starts reading the pages of a range that are not in memory. Has no effect if pages exceed PAGE_BYTES. */
    void prefetchPages(int slot, int start, int length) {
        int pageStart = start & -PAGE_BYTES;
        adviseKernel(mapping.asSlice(getOffset(slot) + pageStart, start + length - pageStart), MADV_WILLNEED);
    }

    /** Starts one disk read for the pages of {@code slot} that are not in memory, instead of one for each fault. */
    void prefetchSlot(int slot) {
        adviseKernel(mapping.asSlice(getOffset(slot), BLOCK_BYTES), MADV_WILLNEED);
    }

    /** Writes one block of {@code data} for each of {@code slotDescriptors} to adjacent slots. */
    void writeSlots(int firstSlot, ByteBuffer data, List<Descriptor> slotDescriptors, boolean isDirect)
            throws IOException {
        // The rest of a short block's slot may hold a deleted tenant's values, which no later erasure would reach.
        int slotBytes = slotDescriptors.size() * BLOCK_BYTES;
        ByteBuffer paddedData = data.remaining() == slotBytes
                ? data
                : ByteBuffer.allocate(slotBytes).put(data).clear();
        if (isDirect && directChannel != null) {
            directChannel.writeBytes(paddedData, getOffset(firstSlot));
        } else {
            writeFully(blocks, paddedData, getOffset(firstSlot));
            if (writeback != null) {
                writeback.addDirtySlots(firstSlot, firstSlot + slotDescriptors.size());
            }
        }
        ByteBuffer encoded = ByteBuffer.allocate(slotDescriptors.size() * DESCRIPTOR_BYTES);
        for (Descriptor descriptor : slotDescriptors) {
            int start = encoded.position();
            encoded.put(descriptor.nameHash.asBytes())
                    .putInt(descriptor.blockIndex)
                    .putInt(descriptor.blockCount)
                    .putInt(descriptor.checksum)
                    .putInt(Bytes.computeCrc32c(encoded.array(), start, CHECKED_DESCRIPTOR_BYTES));
        }
        writeFully(descriptors, encoded.flip(), (long) firstSlot * DESCRIPTOR_BYTES);
    }

    int countStoredSlots() throws IOException {
        return countBlocks(blocks.size());
    }

    void eraseSlot(int slot) throws IOException {
        clearDescriptors(slot, slot + 1);
        writeFully(blocks, ByteBuffer.allocate(BLOCK_BYTES), getOffset(slot));
    }

    void clearDescriptors(int firstSlot, int endSlot) throws IOException {
        ByteBuffer zeros = ByteBuffer.allocate((endSlot - firstSlot) * DESCRIPTOR_BYTES);
        writeFully(descriptors, zeros, (long) firstSlot * DESCRIPTOR_BYTES);
    }

    static void writeFully(FileChannel channel, ByteBuffer data, long position) throws IOException {
        for (long next = position; data.hasRemaining(); ) {
            next += channel.write(data, next);
        }
    }

    /** Passes each intact descriptor and its slot to {@code consumer}. */
    void readDescriptors(ObjIntConsumer<Descriptor> consumer) throws IOException {
        // Closing the stream would close the channel.
        InputStream input = new BufferedInputStream(Channels.newInputStream(descriptors.position(0)));
        byte[] encoded = new byte[DESCRIPTOR_BYTES];
        for (int slot = 0; input.readNBytes(encoded, 0, DESCRIPTOR_BYTES) == DESCRIPTOR_BYTES; slot++) {
            ByteBuffer fields = ByteBuffer.wrap(encoded).position(HASH_BYTES);
            HashCode nameHash = HashCode.fromBytes(Arrays.copyOf(encoded, HASH_BYTES));
            Descriptor descriptor = new Descriptor(nameHash, fields.getInt(), fields.getInt(), fields.getInt());
            if (fields.getInt() == Bytes.computeCrc32c(encoded, 0, CHECKED_DESCRIPTOR_BYTES)) {
                consumer.accept(descriptor, slot);
            }
        }
    }

    /** Returns the space beyond {@code slotCount} slots to the file system. */
    void truncateSlots(int slotCount) throws IOException {
        descriptors.truncate((long) slotCount * DESCRIPTOR_BYTES);
        blocks.truncate(getOffset(slotCount));
    }

    @Override
    public void close() throws IOException {
        if (directChannel != null) {
            directChannel.close();
        }
        blocks.close();
        descriptors.close();
    }
}
