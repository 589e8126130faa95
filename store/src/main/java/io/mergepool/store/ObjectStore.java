package io.mergepool.store;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/**
 * One bucket. Thread-safe; no method blocks.
 *
 * <p>A future that fails with UNAVAILABLE has an unknown outcome: the request may have been applied, or may be applied
 * later. The caller must not modify a body after passing it, unless the request has succeeded.
 */
public interface ObjectStore {
    @SuppressWarnings("ArrayRecordComponent") // Callers parse the body in place and never compare records.
    record StoredObject(byte[] body, String etag) {}

    /** @param etag of the object that the bytes are from */
    @SuppressWarnings("ArrayRecordComponent") // As for StoredObject.
    record ObjectRange(byte[] data, String etag) {}

    record ObjectSummary(String key, long sizeBytes) {}

    /**
     * The result of a HEAD request.
     *
     * @param checksum CRC32C of the whole object, as the store verified it on upload, or else computed by reading it
     */
    record ObjectAttributes(long sizeBytes, int checksum, String etag) {
        /** Compares the size and the checksum. */
        public boolean matchesBody(byte[] body) {
            return sizeBytes == body.length && checksum == ObjectChecksums.compute(ByteBuffer.wrap(body));
        }
    }

    /** Returns the record of failures, which a production store shares among all of its callers. */
    default StoreHealth getHealth() {
        return new StoreHealth();
    }

    /** Returns a view that sends each request once, for a caller that repeats requests itself or must not repeat them. */
    default ObjectStore withoutRetries() {
        return this;
    }

    /** Writes an object whose key is never written with another body. */
    CompletableFuture<Void> put(String key, ByteBuffer body);

    /** Like {@link #put(String, ByteBuffer)}, with a {@link TransferClass#HEADER_NAME class} that only the blob service uses. */
    default CompletableFuture<Void> put(String key, ByteBuffer body, TransferClass smallUploadClass) {
        return put(key, body);
    }

    /**
     * Writes with {@code If-None-Match: *} and returns the new ETag. An empty result means that the condition failed,
     * possibly against an earlier transmission of this same request.
     */
    CompletableFuture<Optional<String>> putIfAbsent(String key, ByteBuffer body);

    /** See {@link #put(String, ByteBuffer, TransferClass)}. */
    default CompletableFuture<Optional<String>> putIfAbsent(
            String key, ByteBuffer body, TransferClass smallUploadClass) {
        return putIfAbsent(key, body);
    }

    /** Writes with {@code If-Match}. The result is as for {@link #putIfAbsent}; a missing key fails the condition. */
    CompletableFuture<Optional<String>> putIfMatch(String key, ByteBuffer body, String expectedEtag);

    /** See {@link #put(String, ByteBuffer, TransferClass)}. CONTROL stands for REPLACEMENT. */
    default CompletableFuture<Optional<String>> putIfMatch(
            String key, ByteBuffer body, String expectedEtag, TransferClass uploadClass) {
        return putIfMatch(key, body, expectedEtag);
    }

    CompletableFuture<Optional<StoredObject>> get(String key);

    /** Reads exactly {@code length} bytes. Fails with NOT_FOUND if the key is missing. */
    CompletableFuture<byte[]> getRange(String key, long offset, int length);

    /**
     * Like {@link #getRange(String, long, int)}, but the bytes may be at the start of a longer array.
     *
     * @param allocator returns an array of at least the given length; called any number of times, on any thread
     */
    default CompletableFuture<byte[]> getRange(String key, long offset, int length, IntFunction<byte[]> allocator) {
        return getRange(key, offset, length);
    }

    /** Like {@link #getRange(String, long, int, IntFunction)}, for at least one byte. By default it reads the ETag after the range. */
    default CompletableFuture<ObjectRange> getRangeWithEtag(
            String key, long offset, int length, IntFunction<byte[]> allocator) {
        return getRange(key, offset, length, allocator)
                .thenCompose(data -> getAttributes(key)
                        .thenApply(attributes -> new ObjectRange(
                                data, attributes.map(ObjectAttributes::etag).orElse(""))));
    }

    CompletableFuture<Optional<ObjectAttributes>> getAttributes(String key);

    /** Returns every object under {@code prefix} in key order, over all pages. */
    CompletableFuture<List<ObjectSummary>> list(String prefix);

    /** Deletes any number of keys. Missing keys are ignored. Fails unless every key is gone. */
    CompletableFuture<Void> delete(List<String> keys);
}
