package io.mergepool.storage.cache;

import io.mergepool.format.encoding.Bytes;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.store.DataFileReads;
import io.mergepool.store.ObjectStore;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Reads whole files from the object store without caching them, with several requests in flight. */
final class WholeFileReader {
    private static final int RANGE_BYTES = 2 << 20;
    private static final int MAX_REQUESTS_IN_FLIGHT = 16;

    private record FileRange(FileMetadata file, long offset, int length) {}

    private WholeFileReader() {}

    /** Passes the content of each of {@code files} to {@code consumer} in order. A missing or damaged one fails with CORRUPT_DATA. */
    static void readFiles(ObjectStore store, List<FileMetadata> files, Consumer<byte[]> consumer) {
        Deque<FileRange> ranges = new ArrayDeque<>();
        for (FileMetadata file : files) {
            for (long offset = 0; offset < file.getSizeBytes(); offset += RANGE_BYTES) {
                ranges.add(new FileRange(file, offset, (int) Math.min(RANGE_BYTES, file.getSizeBytes() - offset)));
            }
        }
        Deque<CompletableFuture<byte[]>> requests = new ArrayDeque<>();
        for (FileMetadata file : files) {
            ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(file.getSizeBytes()));
            while (content.hasRemaining()) {
                while (!ranges.isEmpty() && requests.size() < MAX_REQUESTS_IN_FLIGHT) {
                    FileRange range = ranges.remove();
                    requests.add(store.getRange(range.file.getName(), range.offset, range.length)
                            .exceptionallyCompose(error ->
                                    CompletableFuture.failedFuture(BlockFetcher.convertRangeError(range.file, error))));
                }
                content.put(BlockFetcher.awaitResult(requests.remove()));
            }
            DataFileReads.verifyChecksum(file, Bytes.computeCrc32c(content.array(), 0, content.capacity()));
            consumer.accept(content.array());
        }
    }
}
