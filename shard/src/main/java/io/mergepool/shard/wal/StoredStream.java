package io.mergepool.shard.wal;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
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
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A stream's record and the ETag under which it is stored, which is null before the stream's first leader. */
record StoredStream(
        String prefix, StreamRecord record, @Nullable String etag) {
    private static final String SLOT_DIRECTORY = "slots/";
    private static final String COPY_DIRECTORY = "copies/";
    private static final Pattern SLOT_KEY = Pattern.compile("/\\p{XDigit}{16}-\\p{XDigit}{16}$");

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

    /** Lists the slots and their copies, and no object with another name. */
    static CompletableFuture<List<ObjectSummary>> listObjects(RetryingStore store, String prefix) {
        return store.list(prefix + SLOT_DIRECTORY)
                .thenCombine(
                        store.list(prefix + COPY_DIRECTORY),
                        (slots, copies) -> Stream.concat(slots.stream(), copies.stream())
                                .filter(object -> SLOT_KEY.matcher(object.key()).find())
                                .toList());
    }

    /** Reads the record after a listing of the slots, and applies {@link #checkSlotTerms}. */
    static CompletableFuture<StoredStream> readCheckedStream(RetryingStore store, String prefix) {
        return listObjects(store, prefix)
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
            if (parseTerm(slot.key()) > lastTerm && SafetyRule.OUTDATED_STREAM_RECORD_IS_REFUSED.isEnforced()) {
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
                getRecordKey(prefix),
                content.setVersion(record.getVersion() + 1).build());
        return store.writeConditionally(getRecordKey(prefix), body, etag)
                .thenApply(result -> decodeStream(prefix, result.current()));
    }

    /** Returns the key of the slot whose own key, or that of a copy, is {@code key}. */
    static String getSlotKey(String key) {
        int nameIndex = key.lastIndexOf('/') + 1;
        return key.substring(0, key.lastIndexOf('/', nameIndex - 2) + 1) + SLOT_DIRECTORY + key.substring(nameIndex);
    }

    /** @param key of a slot or a copy */
    static long parseTerm(String key) {
        return HexFormat.fromHexDigitsToLong(key, key.lastIndexOf('/') + 1, key.lastIndexOf('-'));
    }

    /**
     * Returns the key of {@code slot} and that of its copy.
     *
     * @param slot at least start_slot
     */
    List<String> getObjectKeys(long slot) {
        for (LogSegment segment : record.getSegmentsList().reversed()) {
            if (segment.getFirstSlot() <= slot) {
                String name = BucketLayout.getSlotKey(HexFormat.of().toHexDigits(segment.getTerm()) + "-", slot);
                return List.of(prefix + SLOT_DIRECTORY + name, prefix + COPY_DIRECTORY + name);
            }
        }
        throw new IllegalArgumentException("Stream %s has no segment with slot=%d".formatted(prefix, slot));
    }

    /** Returns whether the slot or copy at {@code key} is part of the log, as opposed to trimmed or written beyond a fence. */
    boolean containsObjectKey(String key) {
        long slot = BucketLayout.parseSlot(key);
        return slot >= record.getStartSlot() && getObjectKeys(slot).contains(key);
    }
}
