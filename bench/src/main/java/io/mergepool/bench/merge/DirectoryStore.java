package io.mergepool.bench.merge;

import io.mergepool.store.ObjectStore;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;

/** The two requests that a merge makes: it reads from one directory and writes to another, after an optional latency. */
final class DirectoryStore implements ObjectStore {
    /** The JDK copies through a direct buffer of the transfer's size, which this keeps in cache. */
    private static final int MAX_TRANSFER_BYTES = 256 << 10;

    private final Path inputDirectory;
    private final Path outputDirectory;
    private final Executor executor;
    private long readCount;

    DirectoryStore(Path inputDirectory, Path outputDirectory, int latencyMillis) {
        this.inputDirectory = inputDirectory;
        this.outputDirectory = outputDirectory;
        this.executor = latencyMillis == 0
                ? Runnable::run
                : CompletableFuture.delayedExecutor(latencyMillis, TimeUnit.MILLISECONDS);
    }

    long getReadCount() {
        return readCount;
    }

    @Override
    public CompletableFuture<byte[]> getRange(String key, long offset, int length) {
        return getRange(key, offset, length, byte[]::new);
    }

    @Override
    public CompletableFuture<byte[]> getRange(String key, long offset, int length, IntFunction<byte[]> allocator) {
        readCount++;
        return CompletableFuture.supplyAsync(
                () -> readFile(inputDirectory.resolve(key), offset, length, allocator.apply(length)), executor);
    }

    private static byte[] readFile(Path path, long offset, int length, byte[] data) {
        try (FileChannel file = FileChannel.open(path)) {
            for (int position = 0; position < length; ) {
                int count = file.read(sliceTransfer(ByteBuffer.wrap(data, 0, length), position), offset + position);
                if (count < 0) {
                    throw new EOFException(path + " ends before offset " + (offset + length));
                }
                position += count;
            }
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
        return data;
    }

    @Override
    public CompletableFuture<Void> put(String key, ByteBuffer body) {
        return CompletableFuture.runAsync(() -> writeFile(outputDirectory.resolve(key), body), executor);
    }

    private static void writeFile(Path path, ByteBuffer body) {
        try (FileChannel file = FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            for (int position = body.position(); position < body.limit(); ) {
                position += file.write(sliceTransfer(body, position));
            }
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    private static ByteBuffer sliceTransfer(ByteBuffer data, int position) {
        return data.slice(position, Math.min(MAX_TRANSFER_BYTES, data.limit() - position));
    }

    @Override
    public CompletableFuture<Optional<String>> putIfAbsent(String key, ByteBuffer body) {
        return rejectRequest("putIfAbsent");
    }

    @Override
    public CompletableFuture<Optional<String>> putIfMatch(String key, ByteBuffer body, String expectedEtag) {
        return rejectRequest("putIfMatch");
    }

    @Override
    public CompletableFuture<Optional<StoredObject>> get(String key) {
        return rejectRequest("get");
    }

    @Override
    public CompletableFuture<Optional<ObjectAttributes>> getAttributes(String key) {
        return rejectRequest("getAttributes");
    }

    @Override
    public CompletableFuture<List<ObjectSummary>> list(String prefix) {
        return rejectRequest("list");
    }

    @Override
    public CompletableFuture<Void> delete(List<String> keys) {
        return rejectRequest("delete");
    }

    private static <T> CompletableFuture<T> rejectRequest(String name) {
        return CompletableFuture.failedFuture(
                new UnsupportedOperationException("A merge is not expected to call " + name));
    }
}
