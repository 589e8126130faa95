package io.mergepool.shard.wal;

import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.StreamRecord;
import io.mergepool.store.ObjectStore.ObjectAttributes;
import io.mergepool.store.ObjectStore.StoredObject;
import io.mergepool.store.RetryingStore;
import io.mergepool.store.StoredMessages;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * One of the two objects that hold a stream's record, as it was last read or written.
 *
 * @param recordKey the key of the original, to which the bytes of both objects are bound
 * @param etag null if the object is absent
 * @param content the default instance, whose version is 0, unless the object is intact
 * @param unreadableAttributes set if the store has these, and keeps failing to return the body, which then counts as damaged
 */
record StoredRecord(
        String key,
        String recordKey,
        @Nullable String etag,
        StreamRecord content,
        State state,
        @Nullable ObjectAttributes unreadableAttributes) {
    enum State {
        ABSENT,
        INTACT,
        /** Intact, and written by a release that kept no copy. */
        EARLIER_FORMAT,
        DAMAGED
    }

    /** Fails with CORRUPT_DATA only for an object of a later format version. */
    static CompletableFuture<StoredRecord> readObject(RetryingStore store, String key, String recordKey) {
        AtomicReference<ObjectAttributes> lastAttributes = new AtomicReference<>();
        byte[] unreadableBody = {};
        return store.getWithFallback(key, attributes -> {
                    lastAttributes.set(attributes);
                    return Optional.of(unreadableBody);
                })
                .thenApply(object -> object.isPresent() && object.get().body() == unreadableBody
                        ? new StoredRecord(
                                key,
                                recordKey,
                                object.get().etag(),
                                StreamRecord.getDefaultInstance(),
                                State.DAMAGED,
                                lastAttributes.get())
                        : decodeObject(key, recordKey, object));
    }

    /** Returns whether this object is unreadable, and its size and checksum are not those of {@code other}. */
    boolean mayDifferUnseen(StoredRecord other) {
        return unreadableAttributes != null
                && !unreadableAttributes.matchesBody(StoredMessages.encodeMessage(recordKey, other.content));
    }

    static StoredRecord decodeObject(String key, String recordKey, Optional<StoredObject> object) {
        if (object.isEmpty()) {
            return new StoredRecord(key, recordKey, null, StreamRecord.getDefaultInstance(), State.ABSENT, null);
        }
        byte[] body = object.get().body();
        if (StoredMessages.isDamaged(recordKey, body)) {

            return new StoredRecord(
                    key, recordKey, object.get().etag(), StreamRecord.getDefaultInstance(), State.DAMAGED, null);
        }
        StreamRecord content = StoredMessages.decodeMessage(recordKey, body, StreamRecord.parser());
        return new StoredRecord(
                key,
                recordKey,
                object.get().etag(),
                content,
                StoredMessages.isBoundToKey(body) ? State.INTACT : State.EARLIER_FORMAT,
                null);
    }

    /** Writes {@code next} unless the object has changed. Returns the object as it is afterwards. */
    CompletableFuture<StoredRecord> swapContent(RetryingStore store, StreamRecord next) {
        return store.writeConditionally(key, StoredMessages.encodeMessage(recordKey, next), etag)
                .thenApply(result -> decodeObject(key, recordKey, result.current()));
    }

    /** Like {@link #swapContent}, but also replaces a changed object if {@code previous} includes all that it holds. */
    CompletableFuture<StoredRecord> completeSwap(RetryingStore store, StreamRecord previous, StreamRecord next) {
        return swapContent(store, next)
                .thenCompose(current -> current.content.getVersion() < previous.getVersion()
                                || current.content.equals(previous)
                                || (!current.content.equals(next)
                                        && SafetyRule.RECORD_EDIT_WINS_BOTH_OBJECTS.isRemoved())
                        ? current.completeSwap(store, previous, next)
                        : CompletableFuture.completedFuture(current));
    }
}
