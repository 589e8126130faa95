package io.mergepool.shard.wal;

import io.mergepool.shard.HostContext;
import io.mergepool.store.ObjectStore.StoredObject;
import io.mergepool.store.RetryingStore;
import io.mergepool.store.StoredMessages;
import io.mergepool.store.TransferClass;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An immutable object of a log stream, which is stored under each of {@code keys}.
 *
 * @param validator returns whether a body is this object's
 * @param rewriter returns the body for a key that has lost its own, from an intact one
 */
record CopiedObject(List<String> keys, Predicate<byte[]> validator, UnaryOperator<byte[]> rewriter) {
    private static final Logger LOGGER = LoggerFactory.getLogger(CopiedObject.class);

    static CopiedObject createSlot(StoredStream stream, long slot) {
        List<String> keys = stream.getObjectKeys(slot);
        return new CopiedObject(
                keys,
                body -> SlotCodec.isIntactSlot(keys.getFirst(), body),
                body -> SlotCodec.markAsRewritten(keys.getFirst(), body));
    }

    /** @param keys the first is that to which the envelope is bound */
    static CopiedObject createMessage(List<String> keys) {
        return new CopiedObject(
                keys, body -> !StoredMessages.isDamaged(keys.getFirst(), body), UnaryOperator.identity());
    }

    /**
     * Rewrites each key that is missing, damaged or unreadable from an intact one. Returns whether all keys were intact
     * already. A write that the store refuses is not repeated.
     *
     * @param isNeeded is asked before the writes
     */
    CompletableFuture<Boolean> restoreKeys(
            RetryingStore store, long expectedBytes, TransferClass smallUploadClass, BooleanSupplier isNeeded) {
        List<CompletableFuture<Optional<StoredObject>>> reads = keys.stream()
                .map(key -> store.getWithFallback(key, expectedBytes, _ -> Optional.of(new byte[0])))
                .toList();
        return HostContext.combineFutures(reads).thenCompose(_ -> {
            List<Optional<byte[]>> intactBodies = reads.stream()
                    .map(read -> read.join().map(StoredObject::body).filter(validator))
                    .toList();
            Optional<byte[]> source =
                    intactBodies.stream().flatMap(Optional::stream).findFirst();
            if (source.isEmpty() || (intactBodies.contains(Optional.empty()) && !isNeeded.getAsBoolean())) {
                return CompletableFuture.completedFuture(false);
            }
            List<CompletableFuture<Void>> writes = IntStream.range(0, keys.size())
                    .filter(index -> intactBodies.get(index).isEmpty())
                    .mapToObj(index ->
                            rewriteKey(store, keys.get(index), reads.get(index).join(), source.get(), smallUploadClass))
                    .toList();
            return HostContext.combineFutures(writes).thenApply(_ -> writes.isEmpty());
        });
    }

    private CompletableFuture<Void> rewriteKey(
            RetryingStore store,
            String key,
            Optional<StoredObject> current,
            byte[] source,
            TransferClass smallUploadClass) {
        LOGGER.info("Rewriting the {} log object {}", current.isEmpty() ? "missing" : "fenced or damaged", key);
        return store.writeUnlessRefused(
                        key,
                        rewriter.apply(source),
                        current.map(StoredObject::etag).orElse(null),
                        smallUploadClass)
                .thenAccept(_ -> {});
    }
}
