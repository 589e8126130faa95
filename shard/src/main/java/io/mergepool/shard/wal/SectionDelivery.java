package io.mergepool.shard.wal;

import com.google.common.collect.Iterators;
import com.google.common.collect.Maps;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.FetchPosition;
import io.mergepool.protocol.LogEntry;
import io.mergepool.protocol.LogFetch;
import io.mergepool.protocol.LogResponse;
import io.mergepool.protocol.LogSection;
import io.mergepool.protocol.LogSlot;
import io.mergepool.protocol.SectionArchive;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.HostContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers the fetches of owners. A section stays in memory until its owner has flushed it, or the leader is short of memory. What an owner
 * lacks besides is read from the store, once for all shards, starting as soon as the old owner falls silent.
 */
final class SectionDelivery {
    static final long NOT_ATTACHED = -1;

    private static final Logger LOGGER = LoggerFactory.getLogger(SectionDelivery.class);
    private static final long TARGET_RESPONSE_BYTES = 4L << 20;
    /** A shard that is catching up leaves the rest of a response to the others. */
    private static final long TARGET_SHARD_BYTES = 1L << 20;

    private static final int MAX_READ_SLOT_COUNT = 128;
    // In leader timeouts: the silence after which an owner's sections are read for a successor, and after which they
    // may be discarded.
    private static final double READ_AHEAD_DELAY = 1;
    private static final double OWNER_TIMEOUT = 2.5;

    private final LeaderTerm term;
    private final Map<ShardId, StreamShard> shards;
    /** For each shard whose owner is behind what is in memory, the slot that it fetches next. */
    private final Map<StreamShard, Long> replaySlots = new LinkedHashMap<>();

    private final ArchiveStore archives;

    private long committedEndSlot;
    private long lastFetchNanos;
    /** At least {@link #computeBufferedBytes}. */
    private long maxBufferedBytes;

    private boolean isReading;
    private boolean isReadingBackward;
    private boolean isReadingArchives;
    /** The end of the last batch of {@link #readForward}. */
    private long forwardEndSlot;
    /** {@link #readBackward} does not start here again, because that would make no progress. */
    private long attemptedBackwardEndSlot;

    SectionDelivery(LeaderTerm term, Map<ShardId, StreamShard> shards, ArchiveStore archives, long committedEndSlot) {
        this.archives = archives;
        this.term = term;
        this.shards = shards;
        this.committedEndSlot = committedEndSlot;
        this.lastFetchNanos = term.loop.getNanoTime();
        shards.values().forEach(shard -> shard.sections.discardSections(shard.endSlot));
    }

    void addCommittedSlot(List<EncodedSection> sections) {
        evictLiveSections();
        committedEndSlot++;
        sections.forEach(this::addSection);
    }

    private void addSection(EncodedSection section) {
        StreamShard shard = shards.get(section.shard());
        if (shard != null) {
            shard.sections.addSection(section);
            maxBufferedBytes += section.estimateMemoryBytes();
        }
    }

    /**
     * The credit that owners give bounds their own memory, and not the leader's. Sections that were read from the store stay, so
     * that each replay progresses. Returns false if those alone exceed the limit.
     */
    private boolean evictLiveSections() {
        long limitBytes = term.memory.getSectionLimitBytes();
        if (maxBufferedBytes > limitBytes) {
            discardFetchedSections(limitBytes / 2, _ -> true);
        }
        if (maxBufferedBytes <= limitBytes || SafetyRule.LEADER_EVICTS_SECTIONS_OF_SLOW_OWNERS.isRemoved()) {
            return true;
        }
        Iterator<StreamShard> candidates = sortShardsByDescendingSize();
        // A margin spares the next slots this sort.
        while (candidates.hasNext() && maxBufferedBytes > limitBytes * 7 / 8) {
            StreamShard shard = candidates.next();
            maxBufferedBytes -= shard.sections.getSizeBytes();
            shard.sections.discardLiveSections(replaySlots.getOrDefault(shard, Long.MAX_VALUE), committedEndSlot);
            maxBufferedBytes += shard.sections.getSizeBytes();
        }
        return maxBufferedBytes <= limitBytes;
    }

    /** Begins with the largest shards, because the few sections of a lightly written one are spread over the most slots. */
    private void discardFetchedSections(long limitBytes, Predicate<StreamShard> filter) {
        maxBufferedBytes = computeBufferedBytes();
        if (maxBufferedBytes <= limitBytes) {
            return;
        }
        Iterator<StreamShard> candidates = Iterators.filter(sortShardsByDescendingSize(), filter::test);
        while (candidates.hasNext() && maxBufferedBytes > limitBytes * 7 / 8) {
            SectionBuffer sections = candidates.next().sections;
            maxBufferedBytes -= sections.getSizeBytes();
            sections.discardFetchedSections();
            maxBufferedBytes += sections.getSizeBytes();
        }
    }

    private Iterator<StreamShard> sortShardsByDescendingSize() {
        return shards.values().stream()
                .sorted(Comparator.comparingLong((StreamShard shard) -> shard.sections.getSizeBytes())
                        .reversed())
                .iterator();
    }

    /** Beyond this, the sections of silent owners are neither kept nor read ahead. */
    private long getTargetBufferedBytes() {
        return Math.min(term.host.configuration.backlogBound().maxBytes() / 4, term.memory.getSectionLimitBytes());
    }

    LogResponse.Builder answerFetch(LogFetch fetch) {
        LogResponse.Builder response = LogResponse.newBuilder()
                .setCommittedEndSlot(committedEndSlot)
                .setHistoryId(
                        term.getStream().record().getSegmentsList().getLast().getHistoryId());
        long remainingBytes = TARGET_RESPONSE_BYTES;
        Map<LogEntry, Integer> editIndexes = new IdentityHashMap<>(0);
        for (FetchPosition position : fetch.getPositionsList()) {
            StreamShard shard = shards.get(position.getShard());
            if (shard == null
                    || shard.attachment != position.getAttachment()
                    || !shard.hasContinuousEntries(position.getNextSlot())) {
                response.addEndSlots(NOT_ATTACHED);
            } else if (!PositionCheck.refusePosition(term, shard, position, response)) {
                recordPosition(shard, position);
                shard.ownerId = fetch.getOwnerId();
                shard.ownerAddress = fetch.getOwnerAddress();
                remainingBytes -= addSections(
                        response,
                        editIndexes,
                        shard,
                        position.getNextSlot(),
                        Math.min(remainingBytes, TARGET_SHARD_BYTES));
            }
        }
        if (!replaySlots.isEmpty()) {
            readMissingSlots();
        }
        return response;
    }

    private void recordPosition(StreamShard shard, FetchPosition position) {
        shard.lastFetchNanos = term.loop.getNanoTime();
        lastFetchNanos = shard.lastFetchNanos;
        shard.lastFetchAttachment = shard.attachment;
        shard.neededSlot = Math.max(shard.neededSlot, position.getNeededSlot());
        shard.hasInterruptedMerges = position.getHasInterruptedMerges();
        shard.sections.setFetchedEndSlot(position.getNextSlot());
        shard.sections.discardSections(Math.min(shard.neededSlot, position.getNextSlot()));
        shard.sections.discardHeaders(
                Math.max(position.getNextSlot(), Math.min(position.getMissingEndSlot(), committedEndSlot)));
    }

    /** Returns the size of the sections that it added. */
    private long addSections(
            LogResponse.Builder response,
            Map<LogEntry, Integer> editIndexes,
            StreamShard shard,
            long nextSlot,
            long maxBytes) {
        long startSlot = Math.max(nextSlot, shard.neededSlot);
        long endSlot = Math.min(committedEndSlot, shard.findMissingSlot(startSlot));
        if (endSlot < committedEndSlot) {
            replaySlots.put(shard, startSlot);
        } else {
            replaySlots.remove(shard);
        }
        if (endSlot == startSlot && endSlot < committedEndSlot) {
            shard.findSlotError(startSlot)
                    .ifPresent(message -> response.putSlotErrors(response.getEndSlotsCount(), message));
        }
        long sizeBytes = 0;
        for (EncodedSection section : shard.sections.getSections(Math.min(startSlot, endSlot), endSlot)) {
            if (sizeBytes >= maxBytes) {
                endSlot = section.slot();
                break;
            }
            sizeBytes += section.addToResponse(response, editIndexes);
        }
        response.addEndSlots(endSlot);
        return sizeBytes;
    }

    long computeBufferedBytes() {
        return shards.values().stream()
                .mapToLong(shard -> shard.sections.getSizeBytes())
                .sum();
    }

    void handleTick() {
        replaySlots.keySet().removeIf(shard -> isOwnerSilent(shard) || !shard.equals(shards.get(shard.id)));
        discardFetchedSections(getTargetBufferedBytes() / 2, shard -> !mayChangeOwner(shard));
        long excessBytes = maxBufferedBytes - getTargetBufferedBytes();
        for (StreamShard shard : shards.values()) {
            if (isOwnerSilent(shard)) {
                shard.sections.discardHeaders(committedEndSlot);
            }
            if (excessBytes > 0 && isOwnerSilent(shard)) {
                excessBytes -= shard.sections.getSizeBytes();
                shard.sections.discardSections(committedEndSlot);
            }
        }
        readMissingSlots();
    }

    private boolean isOwnerSilent(StreamShard shard) {
        return term.hasElapsed(shard.lastFetchNanos, OWNER_TIMEOUT);
    }

    private boolean mayChangeOwner(StreamShard shard) {
        return term.hasElapsed(shard.lastFetchNanos, READ_AHEAD_DELAY) || shard.lastFetchAttachment != shard.attachment;
    }

    private boolean mayReadAhead() {
        return computeBufferedBytes() < getTargetBufferedBytes() * 3 / 4;
    }

    /** Returns the slot to read next for each shard that needs one. Short of memory, only for owners that wait. */
    private Map<StreamShard, Long> findMissingSlots() {
        boolean mayReadAhead = mayReadAhead();
        // If no owner fetches, this node is more likely the slow one.
        boolean hasOtherOwner = !term.hasElapsed(lastFetchNanos, READ_AHEAD_DELAY / 2);
        Map<StreamShard, Long> missingSlots = new LinkedHashMap<>();
        for (StreamShard shard : shards.values()) {
            Long replaySlot = replaySlots.get(shard);
            long startSlot = replaySlot == null ? shard.neededSlot : Math.max(replaySlot, shard.neededSlot);
            long missingSlot = shard.findMissingSlot(startSlot);
            boolean mayReplaySoon = (hasOtherOwner && term.hasElapsed(shard.lastFetchNanos, READ_AHEAD_DELAY))
                    || (!replaySlots.isEmpty() && shard.lastFetchAttachment != shard.attachment);
            boolean isDue =
                    replaySlot == null ? mayReadAhead && mayReplaySoon : mayReadAhead || missingSlot == startSlot;
            if (isDue
                    && missingSlot < committedEndSlot
                    && !shard.isArchived(missingSlot)
                    && term.slots.isReadDue(missingSlot)
                    && shard.findSlotError(missingSlot).isEmpty()) {
                missingSlots.put(shard, missingSlot);
            }
        }
        return missingSlots;
    }

    private static long findMissingEndSlot(StreamShard shard) {
        return Math.min(shard.endSlot, shard.sections.getLiveStartSlot());
    }

    private long findMissingEndSlot(Map<StreamShard, Long> missingSlots) {
        return Math.min(
                committedEndSlot,
                missingSlots.keySet().stream()
                        .mapToLong(SectionDelivery::findMissingEndSlot)
                        .max()
                        .orElseThrow());
    }

    private void readMissingSlots() {
        readArchives();
        Map<StreamShard, Long> missingSlots = isReading && isReadingBackward ? Map.of() : findMissingSlots();
        if (missingSlots.isEmpty() || !evictLiveSections()) {
            return;
        }
        if (!isReading) {
            readForward(new LinkedHashMap<>(missingSlots));
        }
        if (!isReadingBackward && mayReadAhead()) {
            readBackward(missingSlots);
        }
    }

    /** Loads the next archive of the shards whose owners wait for one, as many as fit in a read batch. */
    private void readArchives() {
        if (isReadingArchives) {
            return;
        }
        List<CompletableFuture<Void>> loads = new ArrayList<>();
        long sizeBytes = 0;
        for (Map.Entry<StreamShard, Long> replay : replaySlots.entrySet()) {
            StreamShard shard = replay.getKey();
            long slot = Math.max(replay.getValue(), shard.neededSlot);
            if (!shard.isArchived(slot)
                    || shard.findMissingSlot(slot) != slot
                    || shard.findSlotError(slot).isPresent()) {
                continue;
            }
            Optional<SectionArchive> archive = shard.listArchives(slot).stream().findFirst();
            if (archive.isEmpty()) {
                shard.sections.markLoaded(slot, shard.getFirstPinnedSlot());
            } else if (sizeBytes < term.memory.getReadBatchBytes()
                    && archives.isReadDue(archive.get())
                    && evictLiveSections()) {
                sizeBytes += archive.get().getSizeBytes();
                loads.add(loadArchive(shard, archive.get(), slot));
            }
        }
        if (!loads.isEmpty()) {
            isReadingArchives = true;
            term.handleResult(HostContext.combineFutures(loads), _ -> isReadingArchives = false);
        }
    }

    private CompletableFuture<Void> loadArchive(StreamShard shard, SectionArchive archive, long startSlot) {
        CompletableFuture<Void> load = new CompletableFuture<>();
        term.handleRead(
                archives.readSections(shard.id, archive, startSlot),
                sections -> {
                    if (shard.equals(shards.get(shard.id))) {
                        EncodedSection.encodeSections(sections).forEach(this::addSection);
                        shard.sections.markLoaded(startSlot, archive.getEndSlot());
                    }
                    load.complete(null);
                },
                error -> {
                    // An archive that the shard has lost meanwhile may rightly be deleted.
                    if (error.getCode() == ErrorCode.CORRUPT_DATA
                            && shard.listArchives(startSlot).contains(archive)) {
                        LOGGER.error("Cannot replay log stream {}: {}", term.streamIndex, error.getMessage());
                        shard.recordSlotError(startSlot, String.valueOf(error.getMessage()));
                    }
                    load.complete(null);
                });
        return load;
    }

    /**
     * Reads the newest missing slots, so that an owner that lacks only those does not wait for a long replay. It leaves a slot that it
     * cannot read to {@link #readForward}, which reports the error.
     */
    private void readBackward(Map<StreamShard, Long> missingSlots) {
        long endSlot = findMissingEndSlot(missingSlots);
        long startSlot = Math.max(forwardEndSlot, Collections.min(missingSlots.values()));
        if (endSlot <= startSlot || endSlot == attemptedBackwardEndSlot) {
            return;
        }
        isReadingBackward = true;
        List<CompletableFuture<LogSlot>> reads =
                term.slots.readBatch(LongStream.iterate(endSlot - 1, slot -> slot >= startSlot, slot -> slot - 1)
                        .limit(MAX_READ_SLOT_COUNT));
        term.handleResult(HostContext.combineFutures(reads).exceptionally(_ -> null), _ -> {
            int index = 0;
            for (; index < reads.size() && !reads.get(index).isCompletedExceptionally(); index++) {
                long slot = endSlot - 1 - index;
                List<StreamShard> extendedShards = missingSlots.keySet().stream()
                        .filter(shard -> findMissingEndSlot(shard) == slot + 1 && shard.neededSlot <= slot)
                        .toList();
                addStoredSections(reads.get(index).join(), extendedShards);
                extendedShards.forEach(shard -> shard.sections.lowerLiveStartSlot(slot));
            }
            attemptedBackwardEndSlot = index < reads.size() ? endSlot - index : endSlot;
            term.scheduleTask(Duration.ZERO, () -> {
                isReadingBackward = false;
                readMissingSlots();
            });
        });
    }

    private void readForward(Map<StreamShard, Long> missingSlots) {
        isReading = true;
        long firstSlot = Collections.min(missingSlots.values());
        List<CompletableFuture<LogSlot>> reads = term.slots.readBatch(
                LongStream.range(firstSlot, findMissingEndSlot(missingSlots)).limit(MAX_READ_SLOT_COUNT));
        forwardEndSlot = firstSlot + reads.size();
        term.handleResult(HostContext.combineFutures(reads).exceptionally(_ -> null), _ -> {
            int index = 0;
            for (; index < reads.size() && !reads.get(index).isCompletedExceptionally(); index++) {
                addLoadedSlot(firstSlot + index, reads.get(index).join(), missingSlots);
            }
            long endSlot = firstSlot + index;
            // A slow owner may report a flush, and the slot be trimmed, while it is being read ahead.
            if (index == reads.size()
                    || endSlot < term.getStream().record().getStartSlot()
                    || !MergepoolException.hasCode(reads.get(index).exceptionNow(), ErrorCode.CORRUPT_DATA)) {
                continueReading();
            } else {
                String message = String.valueOf(reads.get(index).exceptionNow().getMessage());
                term.confirmDamage(() -> reportSlotError(endSlot, message, missingSlots));
            }
        });
    }

    private void reportSlotError(long slot, String message, Map<StreamShard, Long> missingSlots) {
        LOGGER.error("Cannot replay log stream {}: {}", term.streamIndex, message);
        missingSlots.forEach((shard, missingSlot) -> {
            if (missingSlot == slot && SafetyRule.OWNER_STOPS_AT_UNREADABLE_SLOT.isRemoved()) {
                shard.sections.markLoaded(slot);
            } else if (missingSlot == slot) {
                shard.recordSlotError(slot, message);
            }
        });
        continueReading();
    }

    private void continueReading() {
        term.scheduleTask(Duration.ZERO, () -> {
            isReading = false;
            readMissingSlots();
        });
    }

    private void addLoadedSlot(long slot, LogSlot content, Map<StreamShard, Long> missingSlots) {
        List<StreamShard> loadedShards = new ArrayList<>();
        for (Map.Entry<StreamShard, Long> missing : missingSlots.entrySet()) {
            if (missing.getValue() == slot) {
                loadedShards.add(missing.getKey());
                missing.getKey().sections.markLoaded(slot);
                missing.setValue(slot + 1);
            }
        }
        addStoredSections(content, loadedShards);
    }

    private void addStoredSections(LogSlot content, List<StreamShard> selectedShards) {
        Map<ShardId, LogSection> sections = Maps.uniqueIndex(content.getSectionsList(), LogSection::getShard);
        EncodedSection.encodeSections(selectedShards.stream()
                        .filter(shard -> shard.equals(shards.get(shard.id)))
                        .map(shard -> sections.get(shard.id))
                        .filter(Objects::nonNull)
                        .toList())
                .forEach(this::addSection);
    }
}
