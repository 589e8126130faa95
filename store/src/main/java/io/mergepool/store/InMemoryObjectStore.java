package io.mergepool.store;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/** A deterministic bucket for tests and the simulation. Every returned future is already complete. */
public final class InMemoryObjectStore implements ObjectStore {
    private final Map<String, StoredObject> objects = new HashMap<>();
    private final NavigableSet<String> sortedKeys = new TreeSet<>(ObjectKeys.ORDER);
    private long writeCount;

    @Override
    public synchronized CompletableFuture<Void> put(String key, ByteBuffer body) {
        writeObject(key, body);
        return completedFuture(null);
    }

    @Override
    public synchronized CompletableFuture<Optional<String>> putIfAbsent(String key, ByteBuffer body) {
        return completedFuture(objects.containsKey(key) ? Optional.empty() : Optional.of(writeObject(key, body)));
    }

    @Override
    public synchronized CompletableFuture<Optional<String>> putIfMatch(
            String key, ByteBuffer body, String expectedEtag) {
        StoredObject current = objects.get(key);
        boolean isMatch = current != null && current.etag().equals(expectedEtag);
        return completedFuture(isMatch ? Optional.of(writeObject(key, body)) : Optional.empty());
    }

    @Override
    public synchronized CompletableFuture<Optional<StoredObject>> get(String key) {
        return completedFuture(Optional.ofNullable(objects.get(key))
                .map(object -> new StoredObject(object.body().clone(), object.etag())));
    }

    /** Returns the stored array itself, which the caller must not change. */
    public synchronized Optional<byte[]> findSharedBody(String key) {
        return Optional.ofNullable(objects.get(key)).map(StoredObject::body);
    }

    @Override
    public synchronized CompletableFuture<byte[]> getRange(String key, long offset, int length) {
        StoredObject object = objects.get(key);
        if (object == null) {
            return failedFuture(new MergepoolException(ErrorCode.NOT_FOUND, "Object does not exist: key=" + key));
        }
        if (offset < 0 || length < 0 || offset > object.body().length - length) {
            return failedFuture(new MergepoolException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Range is outside the object: key=%s, offset=%d, length=%d, sizeBytes=%d"
                            .formatted(key, offset, length, object.body().length)));
        }
        return completedFuture(Arrays.copyOfRange(object.body(), (int) offset, (int) offset + length));
    }

    @Override
    public synchronized CompletableFuture<ObjectRange> getRangeWithEtag(
            String key, long offset, int length, IntFunction<byte[]> allocator) {
        return getRange(key, offset, length)
                .thenApply(data ->
                        new ObjectRange(data, requireNonNull(objects.get(key)).etag()));
    }

    @Override
    public synchronized CompletableFuture<Optional<ObjectAttributes>> getAttributes(String key) {
        return completedFuture(Optional.ofNullable(objects.get(key))
                .map(object -> new ObjectAttributes(
                        object.body().length, ObjectChecksums.compute(ByteBuffer.wrap(object.body())), object.etag())));
    }

    @Override
    public synchronized CompletableFuture<List<ObjectSummary>> list(String prefix) {
        return completedFuture(sortedKeys.tailSet(prefix, true).stream()
                .takeWhile(key -> key.startsWith(prefix))
                .map(key ->
                        new ObjectSummary(key, requireNonNull(objects.get(key)).body().length))
                .toList());
    }

    @Override
    public synchronized CompletableFuture<Void> delete(List<String> keys) {
        keys.forEach(objects::remove);
        keys.forEach(sortedKeys::remove);
        return completedFuture(null);
    }

    private String writeObject(String key, ByteBuffer body) {
        byte[] bytes = new byte[body.remaining()];
        body.duplicate().get(bytes);
        writeCount++;
        String etag = "\"" + writeCount + "\"";
        if (objects.put(key, new StoredObject(bytes, etag)) == null) {
            sortedKeys.add(key);
        }
        return etag;
    }
}
