package io.mergepool.store;

import com.google.common.primitives.Ints;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Checks on a temporary object that the store enforces If-None-Match and If-Match, without which a fenced node could
 * overwrite acknowledged data. It judges by reading the object, because a repeated write can report a conflict with itself.
 */
final class ConditionalWriteCheck {
    private final ObjectStore store;
    private final StoreRetries retries;
    private final String key = "startup-checks/" + UUID.randomUUID();

    ConditionalWriteCheck(ObjectStore store, StoreRetries retries) {
        this.store = store;
        this.retries = retries;
    }

    CompletableFuture<Void> runCheck() {
        return writeAndRead(() -> store.putIfAbsent(key, createBody(1)), 1, "If-None-Match")
                .thenCompose(_ -> writeAndRead(() -> store.putIfAbsent(key, createBody(2)), 1, "If-None-Match"))
                .thenCompose(firstEtag -> writeAndRead(
                                () -> store.putIfMatch(key, createBody(3), firstEtag), 3, "If-Match")
                        .thenCompose(_ ->
                                writeAndRead(() -> store.putIfMatch(key, createBody(4), firstEtag), 3, "If-Match")))
                .thenCompose(_ ->
                        retries.createRequest(() -> store.delete(List.of(key))).sendRequest());
    }

    /** Returns the object's ETag after {@code write}. */
    private CompletableFuture<String> writeAndRead(
            Supplier<CompletableFuture<Optional<String>>> write, int expectedVersion, String headerName) {
        return retries.createRequest(write)
                .sendRequest()
                .thenCompose(_ -> retries.createRequest(() -> store.get(key)).sendRequest())
                .thenApply(object -> object.filter(
                                stored -> ByteBuffer.wrap(stored.body()).equals(createBody(expectedVersion)))
                        .orElseThrow(() -> new MergepoolException(
                                ErrorCode.INVALID_ARGUMENT,
                                "The object store does not enforce %s on PUT with consistent reads, so it would lose data: key=%s"
                                        .formatted(headerName, key)))
                        .etag());
    }

    private static ByteBuffer createBody(int version) {
        return ByteBuffer.wrap(Ints.toByteArray(version));
    }
}
