package io.mergepool.shard.wal;

import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.LogEntry;
import io.mergepool.protocol.LogVolume;
import io.mergepool.protocol.SectionArchive;
import io.mergepool.protocol.ShardId;
import io.mergepool.protocol.StreamShardState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** A leader's state of one shard. The stored part is a function of the log and of the owner's flush reports. */
final class StreamShard {
    private record SlotError(long slot, long attachment, String message) {}

    /** The initial age of lastFetchNanos and lastCreditNanos. It exceeds every timeout; the clock's origin is arbitrary. */
    private static final Duration INITIAL_FETCH_AGE = Duration.ofDays(365);

    final ShardId id;
    final long generation;
    long attachment;
    long appendNumber;
    boolean isOpen;
    long neededSlot;
    long manifestNextSlot;
    long endSlot;
    long rowCount;
    long expandedBytes;
    long changeCount;
    final ShardRoom room = new ShardRoom();
    /** The slot of the first table edit after the last entry of an owner. The shard may have yet to join this stream. */
    private OptionalLong firstEditSlot;

    /** See {@link SectionArchiver}. May include some that the shard has flushed. */
    private List<SectionArchive> archives;

    private long archivedEndSlot;

    /** See {@link TombstoneHolds}. */
    OptionalLong tombstoneHoldSlot;

    // Not stored.
    final SectionBuffer sections = new SectionBuffer();

    /** The highest {@code next_slot} that an owner has sent in this term. */
    long ownerNextSlot;

    /** Whether the shard is from an earlier term, and neither an owner nor its manifest has supplied ownerNextSlot. */
    boolean isPositionUnknown;

    boolean isPositionReadStarted;

    /** The node id and address of the last owner that has fetched in this term, or empty. */
    String ownerId = "";

    String ownerAddress = "";

    /** When the {@link SectionArchiver} of this term first saw the shard, which may have had no time to send credit. */
    OptionalLong firstArchiverPassNanos = OptionalLong.empty();

    long lastCreditNanos;
    long lastFetchNanos;
    long lastFetchAttachment;
    boolean isManifestCheckInFlight;

    /** The {@code has_interrupted_merges} of the owner's last fetch. */
    boolean hasInterruptedMerges;

    /** The error of the last position that does not continue the log, and whether this leader has since confirmed its term. */
    String positionError = "";

    boolean isPositionErrorConfirmed;

    private @Nullable SlotError slotError;

    StreamShard(StreamShardState state, long nowNanos) {
        id = state.getShard();
        generation = state.getGeneration();
        attachment = state.getAttachment();
        appendNumber = state.getAppendNumber();
        isOpen = state.getIsOpen();
        neededSlot = state.getNeededSlot();
        manifestNextSlot = state.getManifestNextSlot();
        endSlot = state.getEndSlot();
        rowCount = state.getVolume().getRowCount();
        expandedBytes = state.getVolume().getExpandedBytes();
        changeCount = state.getVolume().getChangeCount();
        firstEditSlot = state.hasFirstEditSlot() ? OptionalLong.of(state.getFirstEditSlot()) : OptionalLong.empty();
        tombstoneHoldSlot =
                state.hasTombstoneHoldSlot() ? OptionalLong.of(state.getTombstoneHoldSlot()) : OptionalLong.empty();
        archives = state.getArchivesList();
        archivedEndSlot = state.getArchivedEndSlot();
        room.restoreCredit(state.getCredit());
        lastFetchNanos = nowNanos - INITIAL_FETCH_AGE.toNanos();
        lastCreditNanos = lastFetchNanos;
    }

    /** Updates {@code shards} for an entry that is logged in {@code slot}, and returns the entry's shard. */
    static StreamShard recordEntry(
            Map<ShardId, StreamShard> shards, ShardId id, LogEntry entry, long slot, long nowNanos) {
        StreamShard previous = shards.get(id);
        StreamShard shard = previous;
        if (shard == null || entry.getGeneration() > shard.generation) {
            shard = new StreamShard(
                    StreamShardState.newBuilder()
                            .setShard(id)
                            .setGeneration(entry.getGeneration())
                            .build(),
                    nowNanos);
            if (previous != null && previous.hasEditsForNextGeneration()) {
                shard.neededSlot = previous.firstEditSlot.orElseThrow();
                shard.endSlot = previous.endSlot;
                shard.changeCount = previous.changeCount;
                shard.setArchives(previous.listArchives(0), previous.archivedEndSlot);
                shard.sections.discardSections(previous.endSlot);
            }
            shards.put(id, shard);
        }
        shard.recordEntry(entry, slot);
        return shard;
    }

    void recordEntry(LogEntry entry, long slot) {
        if (entry.getAttachment() != 0) {
            attachment = entry.getAttachment();
            appendNumber = entry.getAppendNumber();
            neededSlot = Math.max(neededSlot, entry.getFlushedSlot());
            changeCount = Math.max(changeCount, entry.getFlushedChangeCount());
            firstEditSlot = OptionalLong.empty();
        } else if (ShardLog.isTableEdit(entry) && firstEditSlot.isEmpty()) {
            firstEditSlot = OptionalLong.of(slot);
        }
        if (ShardLog.isTombstoneHold(entry)) {
            tombstoneHoldSlot =
                    entry.getKind() == LogEntry.Kind.RETAIN_TOMBSTONES ? OptionalLong.of(slot) : OptionalLong.empty();
        }
        if (ShardLog.isControlEntry(entry)) {
            isOpen = entry.getKind() == LogEntry.Kind.OPEN;
        }
        if (!needsSlots()) {
            neededSlot = slot;
        } else if (archivedEndSlot >= endSlot) {
            archivedEndSlot = Math.max(archivedEndSlot, slot);
        }
        endSlot = slot + 1;
        changeCount += LogContinuity.isChange(entry) ? 1 : 0;
        rowCount += entry.getRowCount();
        expandedBytes += entry.getExpandedBytes();
    }

    /** Returns whether the shard, if it is in another stream or in none, must replay table edits when it joins this one. */
    boolean hasEditsForNextGeneration() {
        return firstEditSlot.isPresent() && SafetyRule.JOINING_SHARD_REPLAYS_TABLE_EDITS.isEnforced();
    }

    void recordOwnerPosition(long nextSlot) {
        ownerNextSlot = Math.max(ownerNextSlot, nextSlot);
        isPositionUnknown = false;
    }

    /** Records that the manifest, which a later owner than the attached one may have written, covers the slots below {@code nextSlot}. */
    void recordManifestPosition(long nextSlot) {
        manifestNextSlot = Math.max(manifestNextSlot, nextSlot);
        neededSlot = Math.max(neededSlot, nextSlot);
    }

    /**
     * Returns whether the entries from {@code neededSlot} on are all that the attached owner at {@code nextSlot} lacks. Only a
     * manifest moves that slot past entries which this owner has neither received nor loaded.
     */
    boolean hasContinuousEntries(long nextSlot) {
        return nextSlot >= manifestNextSlot || SafetyRule.FETCH_SKIPS_NO_FLUSHED_SLOT.isRemoved();
    }

    /**
     * Returns whether no owner would replay an entry in {@code slot}. All slots below an owner's {@code next_slot} were
     * committed, so either this leader has been replaced or the log was rolled back.
     */
    boolean isOwnerBeyond(long slot) {
        return ownerNextSlot > slot && SafetyRule.NO_ENTRY_BELOW_OWNER_POSITION.isEnforced();
    }

    boolean needsSlots() {
        return neededSlot < endSlot;
    }

    /** Returns the first slot that the shard keeps from being trimmed, if it {@link #pinsSlots}. */
    long getFirstPinnedSlot() {
        return Math.max(neededSlot, archivedEndSlot);
    }

    boolean pinsSlots() {
        return getFirstPinnedSlot() < endSlot;
    }

    /** Returns whether only {@link #listArchives} can supply the shard's sections from {@code slot} on. */
    boolean isArchived(long slot) {
        return slot < archivedEndSlot;
    }

    /** Returns the archives that may hold unflushed sections from {@code startSlot} on. */
    List<SectionArchive> listArchives(long startSlot) {
        return archives.isEmpty()
                ? archives
                : archives.stream()
                        .filter(archive -> needsSlots() && archive.getEndSlot() > Math.max(neededSlot, startSlot))
                        .toList();
    }

    /** @param newArchives have all of the shard's unflushed sections below {@code newEndSlot} */
    void setArchives(List<SectionArchive> newArchives, long newEndSlot) {
        archives = newArchives;
        archivedEndSlot = newEndSlot;
    }

    /** Like {@link SectionBuffer#findMissingSlot}. The slots after the shard's last one may be trimmed, and hold nothing. */
    long findMissingSlot(long startSlot) {
        long missingSlot = sections.findMissingSlot(startSlot);
        return missingSlot < endSlot ? missingSlot : Long.MAX_VALUE;
    }

    void recordSlotError(long slot, String message) {
        slotError = new SlotError(slot, attachment, message);
    }

    /** Returns why {@code slot} is unreadable. The next attachment reads it again, because it may have been restored. */
    Optional<String> findSlotError(long slot) {
        return Optional.ofNullable(slotError)
                .filter(error -> error.slot() == slot && error.attachment() == attachment)
                .map(SlotError::message);
    }

    LogVolume getVolume() {
        return LogVolume.newBuilder()
                .setRowCount(rowCount)
                .setExpandedBytes(expandedBytes)
                .setChangeCount(changeCount)
                .build();
    }

    StreamShardState toMessage() {
        StreamShardState.Builder state = StreamShardState.newBuilder();
        firstEditSlot.ifPresent(state::setFirstEditSlot);
        tombstoneHoldSlot.ifPresent(state::setTombstoneHoldSlot);
        if (needsSlots() && isArchived(neededSlot)) {
            state.addAllArchives(listArchives(0)).setArchivedEndSlot(archivedEndSlot);
        }
        return state.setShard(id)
                .setGeneration(generation)
                .setAttachment(attachment)
                .setAppendNumber(appendNumber)
                .setIsOpen(isOpen)
                .setNeededSlot(neededSlot)
                .setManifestNextSlot(manifestNextSlot)
                .setEndSlot(endSlot)
                .setVolume(getVolume())
                .setCredit(room.createCredit())
                .build();
    }
}
