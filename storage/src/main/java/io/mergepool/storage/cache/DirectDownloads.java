package io.mergepool.storage.cache;

import io.mergepool.store.ObjectStore;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;

/** Reads one file from the object store without the cache's disk, and keeps the last few ranges in memory. For one thread. */
final class DirectDownloads {
    private static final int RANGE_BYTES = 256 << 10;
    private static final int MAX_RANGE_COUNT = 4;

    final BlockCacheFile file;

    private final ObjectStore store;
    private final SequencedMap<Long, byte[]> rangesByOffset = new LinkedHashMap<>();

    DirectDownloads(BlockCacheFile file, ObjectStore store) {
        this.file = file;
        this.store = store;
    }

    /** Blocks. */
    void readBytes(long position, byte[] target, int offset, int length) {
        for (int copiedLength = 0; copiedLength < length; ) {
            int start = (int) ((position + copiedLength) % RANGE_BYTES);
            int partLength = Math.min(length - copiedLength, RANGE_BYTES - start);
            System.arraycopy(
                    getRange(position + copiedLength - start), start, target, offset + copiedLength, partLength);
            copiedLength += partLength;
        }
    }

    private byte[] getRange(long rangeOffset) {
        byte[] range = rangesByOffset.get(rangeOffset);
        if (range == null) {
            int length = (int) Math.min(RANGE_BYTES, file.getSize() - rangeOffset);
            range = BlockFetcher.awaitResult(file.reads
                    .readRange(store, rangeOffset, length, byte[]::new)
                    .exceptionallyCompose(error ->
                            CompletableFuture.failedFuture(BlockFetcher.convertRangeError(file.metadata, error))));
        }
        rangesByOffset.putLast(rangeOffset, range);
        if (rangesByOffset.size() > MAX_RANGE_COUNT) {
            rangesByOffset.pollFirstEntry();
        }
        return range;
    }
}
