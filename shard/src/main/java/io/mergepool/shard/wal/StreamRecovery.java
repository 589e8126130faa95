package io.mergepool.shard.wal;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.AccessHistory;
import io.mergepool.protocol.LogSection;
import io.mergepool.protocol.LogSegment;
import io.mergepool.protocol.LogSlot;
import io.mergepool.protocol.ShardId;
import io.mergepool.protocol.StreamRecord;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.HostContext;
import io.mergepool.store.ObjectStore.ObjectSummary;
import io.mergepool.store.ObjectStore.StoredObject;
import io.mergepool.store.StoredMessages;
import io.mergepool.store.TransferClass;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The start of a term: it fences the previous leader's slots and rebuilds the stream's state from the last checkpoint. */
final class StreamRecovery {
    /** @param endSlot the first slot of the new term */
    record Result(
            Map<ShardId, StreamShard> shards,
            IndexCheckpointer indexCheckpointer,
            LeaderCatalog catalog,
            long endSlot,
            Optional<AccessHistory> accessHistory) {}

    /** What a key holds after an attempt to fence it. */
    private enum KeyState {
        FENCED,
        OCCUPIED,
        DAMAGED
    }

    static final byte[] FENCE = StoredMessages.encodeVersion4Message(LogSlot.getDefaultInstance());

    private static final int MAX_READ_SLOT_COUNT = 16;

    private final LeaderTerm term;
    private final StoredStream stream;
    private final LeaderCatalog catalog;
    /** The slots of the log that have at least one object. */
    private final NavigableSet<Long> listedSlots = new TreeSet<>();

    /** The keys of those slots' objects, without fences. */
    private final Set<String> listedKeys = new HashSet<>();

    /** The slots that end the log, in order. */
    private final Deque<LogSlot> lastSlots = new ArrayDeque<>();

    /** The term must already be in the stream's record, which keeps earlier leaders from trimming. */
    StreamRecovery(LeaderTerm term) {
        this.term = term;
        this.stream = term.getStream();
        this.catalog = new LeaderCatalog(term);
    }

    CompletableFuture<Result> recoverStream() {
        return findEndSlot()
                .thenCompose(endSlot -> readToCheckpoint(endSlot)
                        .thenCompose(_ -> catalog.recoverCatalog(lastSlots))
                        .thenCompose(_ -> startSegment(endSlot)));
    }

    private CompletableFuture<Result> startSegment(long endSlot) {
        IndexCheckpointer indexCheckpointer = new IndexCheckpointer(term, lastSlots);
        return completeAdoptedSlots(endSlot)
                .thenCompose(_ -> term.editRecord(record -> record.addSegments(LogSegment.newBuilder()
                        .setTerm(term.number)
                        .setFirstSlot(endSlot)
                        .setHistoryId(createHistoryId()))))
                .thenApply(_ -> new Result(replaySlots(), indexCheckpointer, catalog, endSlot, findAccessHistory()));
    }

    private Optional<AccessHistory> findAccessHistory() {
        return Optional.ofNullable(lastSlots.peekLast())
                .filter(LogSlot::hasAccessHistory)
                .map(LogSlot::getAccessHistory);
    }

    /** A node id is unique, but after a rollback the same node may claim the same term again. */
    private long createHistoryId() {
        return Hashing.murmur3_128()
                .newHasher()
                .putUnencodedChars(term.host.nodeId)
                .putInt(term.streamIndex)
                .putLong(term.loop.getNanoTime())
                .hash()
                .asLong();
    }

    private CompletableFuture<Long> findEndSlot() {
        StreamRecord record = stream.record();
        return StoredStream.listObjects(term.store, stream.prefix()).thenCompose(objects -> {
            stream.checkSlotTerms(objects);
            if (record.getSegmentsCount() == 0) {
                return CompletableFuture.completedFuture(0L);
            }
            objects.stream()
                    .filter(object -> object.sizeBytes() > FENCE.length && stream.containsObjectKey(object.key()))
                    .filter(object -> SafetyRule.SLOT_COUNTS_IF_EITHER_OBJECT_ARRIVED.isEnforced()
                            || object.key().contains("/slots/"))
                    .forEach(object -> {
                        listedKeys.add(object.key());
                        long slot = BucketLayout.parseSlot(object.key());
                        listedSlots.add(slot);
                        term.slots.recordSize(slot, object.sizeBytes());
                    });
            long firstSlot = Longs.max(
                    record.getStartSlot(),
                    record.getSegmentsList().getLast().getFirstSlot(),
                    SafetyRule.STREAM_RECORD_PROVES_GAP_COMMITTED.isEnforced() ? record.getCommittedEndSlot() : 0);
            // Format version 2 committed a slot without a copy.
            boolean hasCopies =
                    objects.stream().map(ObjectSummary::key).anyMatch(key -> !key.equals(StoredStream.getSlotKey(key)));
            return (hasCopies ? discardDamagedSingleObjects(firstSlot) : CompletableFuture.<Void>completedFuture(null))
                    .thenCompose(_ -> skipCommittedSlots(findEmptySlot(firstSlot)))
                    .thenCompose(this::fenceFirstEmptySlot);
        });
    }

    /**
     * A slot whose only object is damaged counts as empty. That object was a fence, or the one that had arrived of a slot in flight.
     * A committed slot looks the same only after the loss of both its objects.
     */
    private CompletableFuture<Void> discardDamagedSingleObjects(long firstSlot) {
        return HostContext.combineFutures(listedSlots.tailSet(firstSlot, true).descendingSet().stream()
                .limit(term.configuration.maxInFlightSlotCount() + 1L)
                .filter(slot -> !isListedTwice(slot))
                .toList()
                .stream()
                .map(slot -> term.slots.readSlot(slot).handle((_, error) -> {
                    if (error != null && MergepoolException.hasCode(error, ErrorCode.CORRUPT_DATA)) {
                        listedSlots.remove(slot);
                    }
                    return null;
                }))
                .toList());
    }

    private boolean isListedTwice(long slot) {
        return listedKeys.containsAll(stream.getObjectKeys(slot));
    }

    private long findEmptySlot(long startSlot) {
        return LongStream.iterate(startSlot, previous -> previous + 1)
                .filter(slot -> !listedSlots.contains(slot))
                .findFirst()
                .orElseThrow();
    }

    /** A gap ends the log only if the slots beyond it were sent before it was committed. Otherwise its objects are lost. */
    private CompletableFuture<Long> skipCommittedSlots(long emptySlot) {
        if (listedSlots.higher(emptySlot) == null) {
            return CompletableFuture.completedFuture(emptySlot);
        }
        long lastSlot = listedSlots.last();
        // A slot of format version 2 has no committed_end_slot. Neither has one before the first commit, and so before
        // any assembler.
        long firstInFlightSlot = lastSlot + 1 - term.configuration.getMaxOwnSlotCount();
        return term.slots
                .readSlot(lastSlot)
                .thenApply(content -> Longs.max(
                        emptySlot,
                        content.getCommittedEndSlot() == 0
                                        && SafetyRule.IN_FLIGHT_LIMIT_PROVES_GAP_COMMITTED.isEnforced()
                                ? firstInFlightSlot
                                : 0,
                        SafetyRule.LATER_SLOT_PROVES_GAP_COMMITTED.isEnforced() ? content.getCommittedEndSlot() : 0));
    }

    /** A slot is part of the log if either of its objects has arrived, because the other one may have been lost. */
    private CompletableFuture<Long> fenceFirstEmptySlot(long startSlot) {
        long slot = findEmptySlot(startSlot);
        if (SafetyRule.NEW_LEADER_FENCES_LOG.isRemoved()) {
            return CompletableFuture.completedFuture(slot);
        }
        List<CompletableFuture<KeyState>> fences = stream.getObjectKeys(slot).stream()
                .filter(key -> SafetyRule.SLOT_COUNTS_IF_EITHER_OBJECT_ARRIVED.isEnforced() || key.contains("/slots/"))
                .map(key -> term.store
                        .writeConditionally(key, FENCE, null)
                        .thenApply(result -> classifyObject(key, result.current())))
                .toList();
        return HostContext.combineFutures(fences).thenCompose(_ -> {
            List<KeyState> states = fences.stream().map(CompletableFuture::join).toList();
            return (states.contains(KeyState.FENCED) && !states.contains(KeyState.OCCUPIED))
                            || SafetyRule.SLOT_BEFORE_FENCE_IS_READ.isRemoved()
                    ? CompletableFuture.completedFuture(slot)
                    : fenceFirstEmptySlot(slot + 1);
        });
    }

    /** The fence of an earlier format version differs from {@link #FENCE}. */
    private static KeyState classifyObject(String key, Optional<StoredObject> object) {
        byte[] body = object.map(StoredObject::body).orElse(new byte[0]);
        if (StoredMessages.isDamaged(StoredStream.getSlotKey(key), body)) {
            return KeyState.DAMAGED;
        }
        return body.length == FENCE.length ? KeyState.FENCED : KeyState.OCCUPIED;
    }

    private CompletableFuture<Void> readToCheckpoint(long endSlot) {
        if (endSlot == 0) {
            return CompletableFuture.completedFuture(null);
        }
        List<CompletableFuture<LogSlot>> reads = term.slots.readBatch(
                LongStream.iterate(endSlot - 1, slot -> slot >= stream.record().getStartSlot(), slot -> slot - 1)
                        .limit(MAX_READ_SLOT_COUNT));
        if (reads.isEmpty()) {
            throw new MergepoolException(
                    ErrorCode.CORRUPT_DATA,
                    "Log slot %s is missing: no earlier slot has a checkpoint"
                            .formatted(stream.getObjectKeys(endSlot + lastSlots.size())
                                    .getFirst()));
        }
        // The failed read of a slot before the checkpoint does not matter here.
        return HostContext.combineFutures(reads).exceptionally(_ -> null).thenCompose(_ -> {
            for (int index = 0; index < reads.size(); index++) {
                LogSlot content = reads.get(index).join();
                lastSlots.addFirst(content);
                if (content.hasCheckpoint()) {
                    return readRequestSlots(
                            endSlot - 1 - index, content.getCheckpoint().getRequestSlotCount());
                }
            }
            return readToCheckpoint(endSlot - reads.size());
        });
    }

    /** Reads the recent requests that did not fit in {@code checkpointSlot}. The checkpoint covers all else in their slots. */
    private CompletableFuture<Void> readRequestSlots(long checkpointSlot, int slotCount) {
        List<CompletableFuture<LogSlot>> reads = IntStream.rangeClosed(1, slotCount)
                .mapToObj(distance -> term.slots.readSlot(checkpointSlot - distance))
                .toList();
        return HostContext.combineFutures(reads)
                .thenRun(() -> reads.forEach(read -> lastSlots.addFirst(LogSlot.newBuilder()
                        .addAllRecentRequests(read.join().getRecentRequestsList())
                        .build())));
    }

    /**
     * The previous leader may have stored only one object of each slot that it had in flight, and the other key may hold a fence.
     * An unreadable slot is reported to the shards that replay it.
     */
    private CompletableFuture<Void> completeAdoptedSlots(long endSlot) {
        long firstSlot = Longs.max(
                stream.record().getStartSlot(),
                stream.record().getCommittedEndSlot(),
                endSlot - term.configuration.maxInFlightSlotCount());
        return HostContext.combineFutures(LongStream.range(firstSlot, endSlot)
                .filter(slot -> !isListedTwice(slot))
                .mapToObj(slot -> CopiedObject.createSlot(stream, slot)
                        .restoreKeys(term.store, term.slots.estimateSizeBytes(slot), TransferClass.CONTROL, () -> true))
                .toList());
    }

    private Map<ShardId, StreamShard> replaySlots() {
        Map<ShardId, StreamShard> shards = new LinkedHashMap<>();
        long nowNanos = term.loop.getNanoTime();
        for (LogSlot slot : lastSlots) {
            if (slot.hasCheckpoint()) {
                slot.getCheckpoint()
                        .getShardsList()
                        .forEach(state -> shards.put(state.getShard(), new StreamShard(state, nowNanos)));
            } else if (SafetyRule.NEW_LEADER_REPLAYS_AFTER_CHECKPOINT.isEnforced()) {
                for (LogSection section : slot.getSectionsList()) {
                    section.getEntriesList()
                            .forEach(entry -> StreamShard.recordEntry(
                                    shards, section.getShard(), entry, section.getSlot(), nowNanos));
                }
                slot.getCreditsList()
                        .forEach(credit -> requireNonNull(shards.get(credit.getShard()))
                                .room
                                .restoreCredit(credit));
            }
        }
        return shards;
    }
}
