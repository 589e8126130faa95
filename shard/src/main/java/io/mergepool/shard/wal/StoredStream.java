package io.mergepool.shard.wal;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.LogSegment;
import io.mergepool.protocol.StreamRecord;
import io.mergepool.shard.BucketLayout;
import io.mergepool.store.ObjectStore.ObjectSummary;
import io.mergepool.store.RetryingStore;
import io.mergepool.store.StoredMessages;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A stream's record and its copy, and the keys of the slots that they define. An edit takes effect once it is in both objects, so
 * either one has every edit on which anything depends. See journal/log-object-copies.md.
 */
record StoredStream(String prefix, StoredRecord original, StoredRecord copy) {
    private static final String SLOT_DIRECTORY = "slots/";
    private static final String COPY_DIRECTORY = "copies/";
    private static final Pattern SLOT_KEY = Pattern.compile("/\\p{XDigit}{16}-\\p{XDigit}{16}$");

    /** An edit that starts from the copy skips so many versions, to be above all that only the lost original had. */
    private static final long LOST_VERSION_COUNT = 1 << 20;

    /** After so many rounds of three failed reads, an object counts as lost although its checksum is not that of the other. */
    private static final int MAX_READ_ROUND_COUNT = 30;

    static String getRecordKey(String prefix) {
        return prefix + "leader";
    }

    /** Returns the later content of the two objects, which is the default instance before the stream's first leader. */
    StreamRecord record() {
        return (isCopyLater() ? copy : original).content();
    }

    private boolean isCopyLater() {
        return copy.content().getVersion() > original.content().getVersion();
    }

    boolean hasRecord() {
        return record().getVersion() > 0;
    }

    boolean hasEqualObjects() {
        return original.content().equals(copy.content());
    }

    /** Fails with CORRUPT_DATA like {@link #readRecord}, or if both objects are absent although the stream has slots. */
    static CompletableFuture<StoredStream> readStream(RetryingStore store, String prefix) {
        return readRecord(store, prefix)
                .thenCompose(stream -> stream.hasRecord()
                        ? CompletableFuture.completedFuture(stream)
                        : readCheckedStream(store, prefix));
    }

    /** Fails with CORRUPT_DATA if one object is damaged and the other is not intact. */
    static CompletableFuture<StoredStream> readRecord(RetryingStore store, String prefix) {
        return readRecord(store, prefix, 1);
    }

    private static CompletableFuture<StoredStream> readRecord(RetryingStore store, String prefix, int roundNumber) {
        String key = getRecordKey(prefix);
        return StoredRecord.readObject(store, key, key)
                .thenCombine(
                        StoredRecord.readObject(store, key + ".copy", key),
                        (original, copy) -> new StoredStream(prefix, original, copy))
                .thenCompose(stream -> {
                    // The readable object may be the earlier one.
                    boolean mayHideEdit = stream.original.mayDifferUnseen(stream.copy)
                            || stream.copy.mayDifferUnseen(stream.original);
                    if (mayHideEdit
                            && (!stream.hasRecord()
                                    || (roundNumber < MAX_READ_ROUND_COUNT
                                            && SafetyRule.UNREADABLE_RECORD_MATCHES_ITS_COPY.isEnforced()))) {
                        return readRecord(store, prefix, roundNumber + 1);
                    }
                    if (!stream.hasRecord()
                            && (stream.original.state() == StoredRecord.State.DAMAGED
                                    || stream.copy.state() == StoredRecord.State.DAMAGED)) {
                        throw new MergepoolException(
                                ErrorCode.CORRUPT_DATA,
                                "Log stream record %s and its copy are missing or damaged".formatted(key));
                    }
                    return CompletableFuture.completedFuture(stream);
                });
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
                    if (stream.original.state() == StoredRecord.State.EARLIER_FORMAT) {
                        // A backup from before the record had a copy leaves the later copy in place.
                        new StoredStream(prefix, stream.original, stream.original).checkSlotTerms(objects);
                    }
                    return stream;
                }));
    }

    /** A leader records its segment before it writes a slot, so a slot of a later term is CORRUPT_DATA. */
    void checkSlotTerms(List<ObjectSummary> slots) {
        long lastTerm = record().getSegmentsCount() == 0
                ? 0
                : record().getSegmentsList().getLast().getTerm();
        for (ObjectSummary slot : slots) {
            if (parseTerm(slot.key()) > lastTerm && SafetyRule.OUTDATED_STREAM_RECORD_IS_REFUSED.isEnforced()) {
                throw new MergepoolException(
                        ErrorCode.CORRUPT_DATA,
                        !hasRecord()
                                ? "Log stream record %s and its copy are missing, although slot %s exists"
                                        .formatted(getRecordKey(prefix), slot.key())
                                : "Log slot %s is newer than its stream record %s. Restore the current record or, to go back to a backup, restore it into an empty bucket"
                                        .formatted(slot.key(), getRecordKey(prefix)));
            }
        }
    }

    /**
     * Writes {@code content} under a later version: first to the object that {@link #record} is from, and then to the other. The
     * edit has taken effect if both objects of the result hold it.
     */
    CompletableFuture<StoredStream> swapRecord(RetryingStore store, StreamRecord.Builder content) {
        StreamRecord next = content.setVersion(record().getVersion() + (isCopyLater() ? LOST_VERSION_COUNT : 1))
                .build();
        return isCopyLater()
                ? swapObjects(store, copy, original, next, (first, second) -> new StoredStream(prefix, second, first))
                : swapObjects(store, original, copy, next, (first, second) -> new StoredStream(prefix, first, second));
    }

    private CompletableFuture<StoredStream> swapObjects(
            RetryingStore store,
            StoredRecord first,
            StoredRecord second,
            StreamRecord next,
            BiFunction<StoredRecord, StoredRecord, StoredStream> streamFactory) {
        return first.swapContent(store, next)
                .thenCompose(swapped -> (swapped.content().equals(next)
                                ? second.completeSwap(store, record(), next)
                                : CompletableFuture.completedFuture(second))
                        .thenApply(completed -> streamFactory.apply(swapped, completed)));
    }

    boolean isSlotKey(String key) {
        return (key.startsWith(prefix + SLOT_DIRECTORY) || key.startsWith(prefix + COPY_DIRECTORY))
                && SLOT_KEY.matcher(key).find();
    }

    /**
     * Returns the keys that hold no fence although the other key of their slot does, among those of terms up to {@code lastTerm}
     * that are not part of the log. A paused leader may have stored one object of such a slot, and must not store the other.
     */
    Set<String> findUnfencedKeys(List<ObjectSummary> objects, long lastTerm) {
        Set<String> fenceKeys = objects.stream()
                .filter(object -> object.sizeBytes() == StoredMessages.FENCE_BYTES)
                .map(ObjectSummary::key)
                .filter(key -> isSlotKey(key) && parseTerm(key) <= lastTerm && !containsObjectKey(key))
                .collect(Collectors.toCollection(TreeSet::new));
        return fenceKeys.stream()
                .flatMap(key -> listSlotKeys(key.substring(key.lastIndexOf('/') + 1)).stream())
                .filter(key -> !fenceKeys.contains(key))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** Returns {@code slotKey} and the key of its copy. */
    List<String> listObjectKeys(String slotKey) {
        return listSlotKeys(slotKey.substring(slotKey.lastIndexOf('/') + 1));
    }

    private List<String> listSlotKeys(String name) {
        return List.of(prefix + SLOT_DIRECTORY + name, prefix + COPY_DIRECTORY + name);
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
        for (LogSegment segment : record().getSegmentsList().reversed()) {
            if (segment.getFirstSlot() <= slot) {
                return listSlotKeys(BucketLayout.getSlotKey(HexFormat.of().toHexDigits(segment.getTerm()) + "-", slot));
            }
        }
        throw new IllegalArgumentException("Stream %s has no segment with slot=%d".formatted(prefix, slot));
    }

    /** Returns whether the slot or copy at {@code key} is part of the log, as opposed to trimmed or written beyond a fence. */
    boolean containsObjectKey(String key) {
        long slot = BucketLayout.parseSlot(key);
        return slot >= record().getStartSlot() && getObjectKeys(slot).contains(key);
    }
}
