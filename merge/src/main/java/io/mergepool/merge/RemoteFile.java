package io.mergepool.merge;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.RandomAccessSource;
import io.mergepool.format.encoding.ByteInput;
import io.mergepool.format.encoding.ByteOutput;
import io.mergepool.protocol.FileMetadata;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/** An input in the object store. Reads are served from requested ranges; any other read waits for its own request. */
final class RemoteFile implements RandomAccessSource {
    private record Range(int length, CompletableFuture<byte[]> data) {}

    private final FileMetadata metadata;
    private final MergeEnvironment environment;
    private final NavigableMap<Long, Range> ranges = new TreeMap<>();

    RemoteFile(FileMetadata metadata, MergeEnvironment environment) {
        this.metadata = metadata;
        this.environment = environment;
    }

    @Override
    public long getSize() {
        return metadata.getSizeBytes();
    }

    /** Starts reading a range and keeps it until {@link #releaseRange}. */
    CompletableFuture<byte[]> requestRange(long offset, int length) {
        CompletableFuture<byte[]> data = environment.readRange(metadata, offset, length);
        ranges.put(offset, new Range(length, data));
        return data;
    }

    /** Invalidates every view of the range. */
    void releaseRange(long offset) {
        Range range = ranges.remove(offset);
        if (range != null) {
            var _ = range.data.thenAccept(environment.getBufferPool()::releaseBuffer);
        }
    }

    void releaseAllRanges() {
        List.copyOf(ranges.keySet()).forEach(this::releaseRange);
    }

    @Override
    public void read(long position, byte[] target, int offset, int length) {
        ByteInput view = findRange(position, length);
        System.arraycopy(view.getData(), view.getPosition(), target, offset, length);
    }

    @Override
    public ByteInput readView(long position, int length, ByteOutput buffer) {
        return findRange(position, length);
    }

    private ByteInput findRange(long position, int length) {
        Map.Entry<Long, Range> entry = ranges.floorEntry(position);
        if (entry == null || position + length > entry.getKey() + entry.getValue().length) {
            entry = Map.entry(position, new Range(length, environment.readRange(metadata, position, length)));
        }
        byte[] data = awaitData(entry.getValue().data, entry.getValue().length, environment);
        return new ByteInput(data, (int) (position - entry.getKey()), length);
    }

    /** Returns the result of a read, or throws its failure. */
    static byte[] awaitData(CompletableFuture<byte[]> read, long expectedLength, MergeEnvironment environment) {
        try {
            if (!read.isDone()) {
                long startNanos = System.nanoTime();
                read.get();
                environment.recordReadWait(System.nanoTime() - startNanos);
            }
            byte[] data = read.get();
            if (data.length < expectedLength) {
                throw new MergepoolException(
                        ErrorCode.CORRUPT_DATA,
                        "A read of an input returned %d bytes, expected %d".formatted(data.length, expectedLength));
            }
            return data;
        } catch (ExecutionException error) {
            throw error.getCause() instanceof RuntimeException cause
                    ? cause
                    : new MergepoolException(ErrorCode.UNAVAILABLE, "Cannot read an input: " + error.getCause(), error);
        } catch (InterruptedException error) {
            Thread.currentThread().interrupt();
            throw new MergepoolException(ErrorCode.UNAVAILABLE, "Interrupted while reading an input", error);
        }
    }
}
