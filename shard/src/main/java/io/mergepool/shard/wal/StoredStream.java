package io.mergepool.shard.wal;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.LogSegment;
import io.mergepool.protocol.StreamRecord;
import io.mergepool.shard.BucketLayout;
import io.mergepool.store.ObjectStore.ObjectSummary;
import io.mergepool.store.ObjectStore.StoredObject;
import io.mergepool.store.RetryingStore;
import io.mergepool.store.StoredMessages;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A stream's record and the ETag under which it is stored, which is null before the stream's first leader. */
record StoredStream(
        String prefix, StreamRecord record, @Nullable String etag) {
    static String getRecordKey(String prefix) {
        return prefix + "leader";
    }

    /** Fails with CORRUPT_DATA if the record is damaged, or is absent although the stream has slots. */
    static CompletableFuture<StoredStream> readStream(RetryingStore store, String prefix) {
        return readRecord(store, prefix)
                .thenCompose(stream -> stream.etag() == null
                        ? readCheckedStream(store, prefix)
                        : CompletableFuture.completedFuture(stream));
    }

    static CompletableFuture<StoredStream> readRecord(RetryingStore store, String prefix) {
        return store.get(getRecordKey(prefix)).thenApply(object -> decodeStream(prefix, object));
    }

    /** Reads the record after a listing of the slots, and applies {@link #checkSlotTerms}. */
    static CompletableFuture<StoredStream> readCheckedStream(RetryingStore store, String prefix) {
        return store.list(getSlotPrefix(prefix))
                .thenCompose(objects -> readRecord(store, prefix).thenApply(stream -> {
                    stream.checkSlotTerms(objects);
                    return stream;
                }));
    }

    /** A leader records its segment before it writes a slot, so a slot of a later term is CORRUPT_DATA. */
    void checkSlotTerms(List<ObjectSummary> slots) {
        long lastTerm = record.getSegmentsCount() == 0
                ? 0
                : record.getSegmentsList().getLast().getTerm();
        for (ObjectSummary slot : slots) {
            if (slot.key().compareTo(getTermPrefix(lastTerm + 1)) >= 0) {
                throw new MergepoolException(
                        ErrorCode.CORRUPT_DATA,
                        etag == null
                                ? "Log stream record %s is missing, although slot %s exists"
                                        .formatted(getRecordKey(prefix), slot.key())
                                : "Log slot %s is newer than its stream record %s. Restore the current record or, to go back to a backup, restore it into an empty bucket"
                                        .formatted(slot.key(), getRecordKey(prefix)));
            }
        }
    }

    static StoredStream decodeStream(String prefix, Optional<StoredObject> object) {
        return object.map(stored -> new StoredStream(
                        prefix,
                        StoredMessages.decodeMessage(getRecordKey(prefix), stored.body(), StreamRecord.parser()),
                        stored.etag()))
                .orElseGet(() -> new StoredStream(prefix, StreamRecord.getDefaultInstance(), null));
    }

    /** Writes {@code content} under the next version. Returns that record or, on a conflict, the other writer's. */
    CompletableFuture<StoredStream> swapRecord(RetryingStore store, StreamRecord.Builder content) {
        byte[] body = StoredMessages.encodeMessage(
                content.setVersion(record.getVersion() + 1).build());
        return store.writeConditionally(getRecordKey(prefix), body, etag)
                .thenApply(result -> decodeStream(prefix, result.current()));
    }

    /** Keys sort by term and then by slot. */
    String getTermPrefix(long term) {
        return getSlotPrefix() + HexFormat.of().toHexDigits(term) + "-";
    }

    String getSlotPrefix() {
        return getSlotPrefix(prefix);
    }

    private static String getSlotPrefix(String prefix) {
        return prefix + "slots/";
    }

    /** @param slot at least start_slot */
    String getSlotKey(long slot) {
        for (LogSegment segment : record.getSegmentsList().reversed()) {
            if (segment.getFirstSlot() <= slot) {
                return BucketLayout.getSlotKey(getTermPrefix(segment.getTerm()), slot);
            }
        }
        throw new IllegalArgumentException("Stream %s has no segment with slot=%d".formatted(prefix, slot));
    }

    /** Returns whether {@code slotKey} is part of the log, as opposed to trimmed or written beyond a fence. */
    boolean containsSlotKey(String slotKey) {
        long slot = BucketLayout.parseSlot(slotKey);
        return slot >= record.getStartSlot() && getSlotKey(slot).equals(slotKey);
    }
}
