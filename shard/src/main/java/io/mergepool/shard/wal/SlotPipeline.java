package io.mergepool.shard.wal;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.AccessHistory;
import io.mergepool.protocol.CatalogChange;
import io.mergepool.protocol.CommitRecord;
import io.mergepool.protocol.LogCheckpoint;
import io.mergepool.protocol.LogEntry;
import io.mergepool.protocol.LogSlot;
import io.mergepool.protocol.RecentRequests;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.ledger.DeduplicationIndex;
import io.mergepool.store.TransferClass;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A leader's pipelined group commit into numbered objects. A slot is committed when it and all earlier slots are stored, each
 * with its copy. An object that holds anything else is a fence, and ends the term.
 */
final class SlotPipeline {
    private static final class Slot {
        final long number;
        /** Sealing the slot moves them to {@link #sections}. */
        final Map<ShardId, EncodedSection.Builder> openSections = new LinkedHashMap<>();

        final List<EncodedSection> sections = new ArrayList<>();
        final List<CommitRecord> records = new ArrayList<>();
        final List<CatalogChange> catalogChanges = new ArrayList<>();
        final List<RecentRequests> recentRequests = new ArrayList<>();
        final List<Runnable> commitHandlers = new ArrayList<>();
        /** Without the sections. */
        LogSlot content = LogSlot.getDefaultInstance();

        @Nullable
        AccessHistory accessHistory;

        long sizeBytes;
        long rowCount;
        boolean mayUseReserve = true;
        /** For a slot with a checkpoint: the lowest slot that a leader who recovers from it may read. */
        long neededSlot;

        /** The same, but also at most the first slot of any archived section. */
        long unflushedSlot;

        /** The shards with rows, if an assembler has those. Null for any other slot. */
        @Nullable
        Set<ShardId> assembledShards;

        @Nullable
        AssembledUpload assembledUpload;

        int encodedBytes;
        long sendNanos;
        boolean isStored;

        Slot(long number) {
            this.number = number;
        }

        boolean isEmpty() {
            return openSections.isEmpty() && records.isEmpty() && catalogChanges.isEmpty();
        }
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(SlotPipeline.class);
    /** A larger object takes noticeably longer to store. */
    private static final long TARGET_SLOT_BYTES = 2L << 20;

    /** A full blob service still accepts small slots without rows, which takeovers and drops need. */
    static final long FULL_STORE_SLOT_BYTES = TransferClass.MAX_CONTROL_BYTES * 3 / 4;

    private static final long MAX_UNCOMMITTED_BYTES = 64L << 20;
    /** Bounds the memory that an entry takes beyond its rows. */
    private static final long ENTRY_OVERHEAD_BYTES = 128;

    /** Such a message has at most 1.5 KiB. */
    private static final int RECENT_REQUESTS_PER_MESSAGE = 32;

    private static final int MIN_CHECKPOINT_SLOT_COUNT = 16;
    private static final int MAX_CHECKPOINT_SLOT_COUNT = 128;
    private static final int LOG_BYTES_PER_CHECKPOINT_BYTE = 16;
    private static final long MAX_CHECKPOINT_DISTANCE_BYTES = 16L << 20;
    /** In leader timeouts. */
    private static final double MAX_CHECKPOINT_AGE = 18;

    private final LeaderTerm term;
    private final Map<ShardId, StreamShard> shards;
    private final DeduplicationIndex index;
    private final LeaderCatalog catalog;
    private final BiConsumer<LogSlot, List<EncodedSection>> commitListener;
    private final SlotBudget budget;
    private final SlotUploader uploader;
    private final Deque<Slot> unsentSlots = new ArrayDeque<>();
    private final Deque<Slot> sentSlots = new ArrayDeque<>();
    /** Those of the last sealed slot that the open one does not use yet. */
    private Map<ShardId, EncodedSection.Builder> idleBuilders = new HashMap<>();

    private Slot openSlot;
    private boolean isSealScheduled;
    /** Those that no assembler uploads. */
    private int ownSentSlotCount;

    private long uncommittedBytes;
    private long storedBytes;
    private String lastCheckpointIndexName;
    private long lastCheckpointSlot;
    private long lastCheckpointBytes;
    private long lastCheckpointNeededSlot;
    private long lastCheckpointNanos;
    private long bytesSinceCheckpoint;
    private boolean hasUntrimmableEntries = true;
    private long trimmableEndSlot;
    private long flushedEndSlot;
    private long committedCheckpointSlot = -1;
    private long committedEndSlot;
    private long lastCommitNanos;

    SlotPipeline(
            LeaderTerm term,
            Map<ShardId, StreamShard> shards,
            DeduplicationIndex index,
            LeaderCatalog catalog,
            long firstSlot,
            BiConsumer<LogSlot, List<EncodedSection>> commitListener) {
        this.term = term;
        this.shards = shards;
        this.index = index;
        this.catalog = catalog;
        this.commitListener = commitListener;
        budget = new SlotBudget(
                term.loop::getNanoTime, term.configuration.minSlotInterval(), term.configuration.putsPerSecond());
        uploader = new SlotUploader(term.host.environment.store(), term.store, term.loop, budget);
        openSlot = new Slot(firstSlot);
        committedEndSlot = firstSlot;
        lastCommitNanos = term.loop.getNanoTime();
        lastCheckpointSlot = firstSlot - MAX_CHECKPOINT_SLOT_COUNT;
        lastCheckpointNanos = lastCommitNanos;
        lastCheckpointIndexName = index.getCheckpointName();
    }

    /** Returns the slot of the next entry. */
    long getOpenSlot() {
        return openSlot.number;
    }

    long getCommittedEndSlot() {
        return committedEndSlot;
    }

    long getLastCommitNanos() {
        return lastCommitNanos;
    }

    long getUncommittedBytes() {
        return uncommittedBytes;
    }

    long getStoredBytes() {
        return storedBytes;
    }

    /** Returns the slot below which, by the last committed checkpoint, nothing is needed. */
    long getTrimmableEndSlot() {
        return trimmableEndSlot;
    }

    /** Like {@link #getTrimmableEndSlot}, but no archive has an unflushed section below it either. */
    long getFlushedEndSlot() {
        return flushedEndSlot;
    }

    /** Returns the slot of the last checkpoint that this term has committed, or -1. */
    long getCommittedCheckpointSlot() {
        return committedCheckpointSlot;
    }

    /** Makes {@link #checkpointIfFlushed} write a checkpoint even if the stream stays idle. */
    void requestCheckpoint() {
        hasUntrimmableEntries = true;
    }

    /** Returns the size of a slot that has waited for {@code timeoutCount} leader timeouts, unless a small one would wait too. */
    OptionalInt findStalledSlotBytes(double timeoutCount) {
        Slot oldest = sentSlots.peek();
        return oldest != null
                        && term.hasElapsed(oldest.sendNanos, timeoutCount)
                        && (!oldest.mayUseReserve || oldest.encodedBytes > TransferClass.MAX_CONTROL_BYTES)
                ? OptionalInt.of((int) Math.min(oldest.encodedBytes, TARGET_SLOT_BYTES))
                : OptionalInt.empty();
    }

    boolean isFull() {
        return uncommittedBytes >= MAX_UNCOMMITTED_BYTES;
    }

    /** Adds {@code record} to the open slot and to the deduplication index. */
    void addRecord(CommitRecord record, boolean mayUseReserve) {
        openSlot.records.add(record);
        addBytes(ENTRY_OVERHEAD_BYTES, mayUseReserve);
        index.addRecord(record);
    }

    /** Adds {@code change} to the open slot and to the latest catalog. */
    void addCatalogChange(CatalogChange change, boolean mayUseReserve) {
        openSlot.catalogChanges.add(change);
        addBytes(change.getSerializedSize(), mayUseReserve);
        catalog.addChange(change);
    }

    private void addBytes(long sizeBytes, boolean mayUseReserve) {
        openSlot.sizeBytes += sizeBytes;
        openSlot.mayUseReserve &= mayUseReserve;
        uncommittedBytes += sizeBytes;
        hasUntrimmableEntries = true;
    }

    /** Lets the next entry start a slot. */
    void sealOpenSlot() {
        if (!openSlot.isEmpty()) {
            sealSlot(false);
        }
    }

    /** Starts a slot whose entries come without their rows. Call {@link #finishAssembledSlot} in the same task. */
    void beginAssembledSlot() {
        finishSlot();
        openSlot.assembledShards = new LinkedHashSet<>();
    }

    /** Returns false if the slot is empty, and so stays open for any entry. */
    boolean finishAssembledSlot(AssembledUpload upload) {
        if (openSlot.isEmpty()) {
            openSlot.assembledShards = null;
            return false;
        }
        openSlot.assembledUpload = upload;
        finishSlot();
        return true;
    }

    private EncodedSection.Builder getOpenSection(ShardId shard) {
        return openSlot.openSections.computeIfAbsent(
                shard, _ -> requireNonNullElseGet(idleBuilders.remove(shard), EncodedSection.Builder::new));
    }

    /** Like {@link #addEntry} for each of {@code editedShards}. Only those with another entry in this slot get a copy of {@code edit}. */
    void addTableEdit(List<ShardId> editedShards, LogEntry edit) {
        EncodedSection.SharedEntry sharedEntry = new EncodedSection.SharedEntry(edit, editedShards.size());
        editedShards.forEach(shard -> getOpenSection(shard).addTableEdit(sharedEntry));
        addBytes(edit.getSerializedSize() + ENTRY_OVERHEAD_BYTES * editedShards.size(), mayUseReserve(edit));
    }

    /** Call {@link #runAfterCommit} after the last entry of a request. */
    void addEntry(ShardId shard, LogEntry entry) {
        if (openSlot.assembledShards == null) {
            getOpenSection(shard).addEntry(entry);
        } else {
            openSlot.assembledShards.add(shard);
            bytesSinceCheckpoint += entry.getExpandedBytes();
        }
        addBytes(entry.getRows().size() + ENTRY_OVERHEAD_BYTES, mayUseReserve(entry));
        openSlot.rowCount += entry.getRowCount();
        // A takeover sends the entries of many shards at once. The entries of a record stay in one slot.
        if (entry.getAttachment() != 0
                && openSlot.sizeBytes >= FULL_STORE_SLOT_BYTES
                && openSlot.rowCount == 0
                && term.findRefusal().isPresent()
                && SafetyRule.SLOTS_STAY_SMALL_WHILE_STORE_IS_FULL.isEnforced()) {
            sealSlot(false);
        }
    }

    /**
     * Claims and changes of stream need a full store's reserve. The slot of any other {@code entry} is refused, which tells the
     * leader that the store is full. Entries without rows that owners send before they learn of that may then use the reserve.
     */
    private boolean mayUseReserve(LogEntry entry) {
        return entry.getRowCount() == 0
                && (entry.getAppendNumber() == 1
                        || entry.getKind() == LogEntry.Kind.CLOSE
                        || term.findRefusal().isPresent());
    }

    /** Runs {@code handler} once every entry added so far is committed. */
    void runAfterCommit(Runnable handler) {
        Slot lastSlot =
                !openSlot.isEmpty() ? openSlot : unsentSlots.isEmpty() ? sentSlots.peekLast() : unsentSlots.peekLast();
        if (lastSlot == null) {
            handler.run();
        } else {
            lastSlot.commitHandlers.add(handler);
            advanceSlots();
        }
    }

    /** Makes the next entry the first of its slot. */
    void finishSlot() {
        if (!openSlot.isEmpty()) {
            sealSlot(isCheckpointDue());
            advanceSlots();
        }
    }

    /** Ends the open slot with {@code history}. No entry may follow. */
    void logAccessHistory(AccessHistory history) {
        openSlot.accessHistory = history;
        addBytes(history.getSerializedSize(), history.getSerializedSize() <= FULL_STORE_SLOT_BYTES);
        sealSlot(false);
        advanceSlots();
    }

    /** Runs {@code handler} when the next slot is committed. */
    void runAfterNextCommit(Runnable handler) {
        (sentSlots.isEmpty() ? openSlot : sentSlots.getFirst()).commitHandlers.add(handler);
    }

    /** A shard without credit causes no slot, so a change of credit may need one of its own. */
    void logCredits() {
        if (openSlot.isEmpty()
                && sentSlots.isEmpty()
                && term.findRefusal().isEmpty()
                && shards.values().stream().anyMatch(shard -> shard.room.hasUnloggedCredit)) {
            hasUntrimmableEntries = true;
            sealSlot(isCheckpointDue());
            advanceSlots();
        }
    }

    /** Only a checkpoint lets flushed rows be deleted, and an idle or slow stream has too few slots for a regular one. */
    void checkpointIfFlushed() {
        if (term.findRefusal().isPresent()
                && openSlot.sizeBytes + createCheckpoint().getSerializedSize() > FULL_STORE_SLOT_BYTES) {
            return;
        }
        OptionalLong neededSlot = findNeededSlot();
        boolean advancesStartSlot = neededSlot.isEmpty()
                ? hasUntrimmableEntries
                : neededSlot.getAsLong() > lastCheckpointNeededSlot
                        && term.hasElapsed(lastCheckpointNanos, MAX_CHECKPOINT_AGE)
                        && SafetyRule.SLOW_STREAM_WRITES_CHECKPOINTS.isEnforced();
        if (advancesStartSlot || hasNewIndexCheckpoint() || catalog.hasUnsealedPart()) {
            hasUntrimmableEntries = neededSlot.isPresent();
            sealSlot(true);
            advanceSlots();
        }
    }

    private boolean hasNewIndexCheckpoint() {
        return !index.getCheckpointName().equals(lastCheckpointIndexName);
    }

    private LogCheckpoint createCheckpoint() {
        return LogCheckpoint.newBuilder()
                .setIndexName(index.getCheckpointName())
                .setCatalog(catalog.createCheckpoint())
                .addAllShards(
                        shards.values().stream().map(StreamShard::toMessage).toList())
                .build();
    }

    private OptionalLong findNeededSlot() {
        return shards.values().stream()
                .filter(StreamShard::pinsSlots)
                .mapToLong(StreamShard::getFirstPinnedSlot)
                .min();
    }

    private void advanceSlots() {
        if (openSlot.assembledShards != null) {
            return;
        }
        if (openSlot.sizeBytes >= TARGET_SLOT_BYTES) {
            sealSlot(isCheckpointDue());
        }
        while (!unsentSlots.isEmpty() && maySendSlot(unsentSlots.getFirst())) {
            sendSlot(unsentSlots.removeFirst());
        }
        if (!isSealScheduled && !openSlot.isEmpty() && maySendSlot(openSlot)) {
            isSealScheduled = true;
            // Even a delay of zero lets the requests that are already queued on the loop join the slot.
            term.scheduleTask(budget.getDelay(), () -> {
                isSealScheduled = false;
                if (!openSlot.isEmpty()) {
                    sealSlot(isCheckpointDue());
                    advanceSlots();
                }
            });
        }
    }

    private boolean maySendSlot(Slot slot) {
        return sentSlots.size() < term.configuration.maxInFlightSlotCount()
                && (slot.assembledUpload != null || ownSentSlotCount < term.configuration.getMaxOwnSlotCount());
    }

    private boolean isCheckpointDue() {
        if (term.findRefusal().isPresent()) {
            return false;
        }
        long slotCount = openSlot.number - lastCheckpointSlot;
        long sizeBytes = bytesSinceCheckpoint + openSlot.sizeBytes;
        return slotCount >= MAX_CHECKPOINT_SLOT_COUNT
                || hasNewIndexCheckpoint()
                || catalog.hasUnsealedPart()
                || sizeBytes >= MAX_CHECKPOINT_DISTANCE_BYTES
                || (slotCount >= MIN_CHECKPOINT_SLOT_COUNT
                        && sizeBytes >= LOG_BYTES_PER_CHECKPOINT_BYTE * lastCheckpointBytes);
    }

    /** Adds the index's recent requests to the open slot. Returns the number of slots that it has sealed to keep them small. */
    private int addRecentRequests() {
        boolean isStoreFull = term.findRefusal().isPresent();
        int slotCount = 0;
        long requestBytes = 0;
        for (RecentRequests requests : index.listRecentRequests(RECENT_REQUESTS_PER_MESSAGE)) {
            if (isStoreFull
                    && openSlot.sizeBytes + requestBytes + requests.getSerializedSize() > FULL_STORE_SLOT_BYTES) {
                sealSlot(false);
                slotCount++;
                requestBytes = 0;
            }
            openSlot.recentRequests.add(requests);
            requestBytes += requests.getSerializedSize();
        }
        if (isStoreFull
                && requestBytes > 0
                && openSlot.sizeBytes + requestBytes + createCheckpoint().getSerializedSize() > FULL_STORE_SLOT_BYTES) {
            sealSlot(false);
            slotCount++;
        }
        return slotCount;
    }

    private void sealSlot(boolean hasCheckpoint) {
        int requestSlotCount =
                hasCheckpoint && SafetyRule.LOG_CHECKPOINT_HOLDS_RECENT_REQUESTS.isEnforced() ? addRecentRequests() : 0;
        Slot slot = openSlot;
        openSlot = new Slot(slot.number + 1);
        LogSlot.Builder content = LogSlot.newBuilder()
                .addAllRecords(slot.records)
                .addAllCatalogChanges(slot.catalogChanges)
                .addAllRecentRequests(slot.recentRequests);
        slot.openSections.forEach((id, section) -> slot.sections.add(section.buildSection(
                id, slot.number, requireNonNull(shards.get(id)).getVolume())));
        if (slot.assembledShards == null) {
            idleBuilders = new HashMap<>(slot.openSections);
            slot.openSections.clear();
        } else {
            slot.assembledShards.forEach(
                    id -> slot.sections.add(EncodedSection.createHeader(requireNonNull(shards.get(id)), slot.number)));
        }
        if (slot.rowCount > 0 || term.findRefusal().isEmpty()) {
            addCredits(content);
        }
        bytesSinceCheckpoint += slot.sizeBytes;
        if (hasCheckpoint) {
            content.setCheckpoint(createCheckpoint().toBuilder().setRequestSlotCount(requestSlotCount));
            slot.neededSlot = findNeededSlot().orElse(slot.number);
            if (SafetyRule.TRIMMING_KEEPS_SLOTS_OF_RECENT_REQUESTS.isEnforced()) {
                slot.neededSlot = Math.min(slot.neededSlot, slot.number - requestSlotCount);
            }
            slot.unflushedSlot = shards.values().stream()
                    .filter(StreamShard::needsSlots)
                    .mapToLong(shard -> shard.neededSlot)
                    .reduce(slot.neededSlot, Math::min);
            lastCheckpointIndexName = index.getCheckpointName();
            catalog.recordSealedCheckpoint();
            lastCheckpointNeededSlot = slot.neededSlot;
            lastCheckpointNanos = term.loop.getNanoTime();
            lastCheckpointSlot = slot.number;
            lastCheckpointBytes = content.getCheckpoint().getSerializedSize()
                    + slot.recentRequests.stream()
                            .mapToLong(RecentRequests::getSerializedSize)
                            .sum();
            bytesSinceCheckpoint = 0;
        }
        if (slot.accessHistory != null) {
            content.setAccessHistory(slot.accessHistory);
        }
        slot.content = content.build();
        unsentSlots.add(slot);
    }

    private void addCredits(LogSlot.Builder content) {
        for (StreamShard shard : shards.values()) {
            if (shard.room.hasUnloggedCredit) {
                shard.room.hasUnloggedCredit = false;
                content.addCredits(shard.room.createCredit().setShard(shard.id));
            }
        }
    }

    /** Completes with the slot's size once each of {@code keys} holds it, or with nothing if one holds a fence. */
    private CompletableFuture<OptionalInt> uploadSlot(Slot slot, List<String> keys) {
        LogSlot.Builder content = slot.content.toBuilder().setCommittedEndSlot(committedEndSlot);
        if (slot.assembledUpload != null) {
            slot.encodedBytes = (int) TARGET_SLOT_BYTES;
            return slot.assembledUpload.uploadSlot(keys, content, slot.sections);
        }
        byte[] body = SlotCodec.encodeSlot(keys.getFirst(), content, slot.sections);
        slot.encodedBytes = body.length;
        ownSentSlotCount++;
        return uploader.uploadSlot(
                        keys,
                        body,
                        SlotBudget.computeLoad(body.length, slot.rowCount, slot.commitHandlers.size()),
                        slot.mayUseReserve ? TransferClass.CONTROL : TransferClass.CRITICAL)
                .thenApply(isStored -> isStored ? OptionalInt.of(slot.encodedBytes) : OptionalInt.empty());
    }

    private void sendSlot(Slot slot) {
        List<String> keys = term.getStream().getObjectKeys(slot.number);
        sentSlots.add(slot);
        slot.sendNanos = term.loop.getNanoTime();
        term.handleResultUnordered(
                uploadSlot(slot, SafetyRule.SLOT_COMMITS_AFTER_ITS_COPY.isEnforced() ? keys : keys.subList(0, 1)),
                sizeBytes -> {
                    if (sizeBytes.isEmpty()) {
                        LOGGER.info("Found a fence in slot {} of log stream {}", slot.number, term.streamIndex);
                        term.endTerm();
                        return;
                    }
                    term.slots.recordSize(slot.number, sizeBytes.getAsInt());
                    term.host.metrics.logBytes.increment(sizeBytes.getAsInt());
                    term.host.metrics.logAppendDuration.record(
                            term.loop.getNanoTime() - slot.sendNanos, TimeUnit.NANOSECONDS);
                    storedBytes += sizeBytes.getAsInt();
                    slot.isStored = true;
                    while (!sentSlots.isEmpty()
                            && (sentSlots.getFirst().isStored
                                    || (SafetyRule.SLOTS_COMMIT_IN_ORDER.isRemoved() && sentSlots.contains(slot)))) {
                        commitSlot(sentSlots.removeFirst());
                    }
                    advanceSlots();
                });
    }

    private void commitSlot(Slot slot) {
        uncommittedBytes -= slot.sizeBytes;
        ownSentSlotCount -= slot.assembledUpload == null ? 1 : 0;
        committedEndSlot = slot.number + 1;
        lastCommitNanos = term.loop.getNanoTime();
        trimmableEndSlot = Math.max(
                trimmableEndSlot,
                SafetyRule.TRIMMING_WAITS_FOR_CHECKPOINT.isEnforced()
                        ? slot.neededSlot
                        : findNeededSlot().orElse(slot.number));
        if (slot.content.hasCheckpoint()) {
            committedCheckpointSlot = slot.number;
            flushedEndSlot = slot.unflushedSlot;
        }
        commitListener.accept(slot.content, slot.sections);
        slot.commitHandlers.forEach(Runnable::run);
    }
}
