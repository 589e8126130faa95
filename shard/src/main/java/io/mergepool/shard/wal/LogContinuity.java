package io.mergepool.shard.wal;

import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.FetchPosition;
import io.mergepool.protocol.LogEntry;
import io.mergepool.protocol.LogSection;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.BucketLayout;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;

/**
 * What ties an owner's slot numbers to one log: the history in which they were committed, and the number of the shard's changes
 * below them. See journal/log-continuity.md. Event loop only.
 */
final class LogContinuity {
    /** @param changeCount includes the changes of {@code slot} */
    private record CountedSlot(long slot, long changeCount) {}

    /** The count in a manifest or section of an earlier format version. */
    private static final long UNKNOWN_COUNT = -1;

    private final ShardId shard;
    /** The received slots with changes that no manifest edit has covered. */
    private final Deque<CountedSlot> unflushedSlots = new ArrayDeque<>();

    private long flushedChangeCount;
    private long receivedChangeCount;
    private long historyId;

    LogContinuity(Manifest manifest) {
        shard = manifest.getShard();
        flushedChangeCount = manifest.hasLogChangeCount() ? manifest.getLogChangeCount() : UNKNOWN_COUNT;
        receivedChangeCount = flushedChangeCount;
        historyId = manifest.getLog().getHistoryId();
    }

    /** Returns whether every owner must receive {@code entry}, unless its manifest covers it. */
    static boolean isChange(LogEntry entry) {
        return !ShardLog.isControlEntry(entry) && !ShardLog.isTombstoneHold(entry);
    }

    static String describeGap(ShardId shard, long slot, long loggedCount, long receivedCount) {
        return "Manifest %s was rolled back, or the log is not continuous: the log has %d changes of the shard up to slot %d, and its owner %d"
                .formatted(BucketLayout.getManifestKey(shard), loggedCount, slot, receivedCount);
    }

    /** Returns 0 if the count is unknown. */
    long getFlushedChangeCount() {
        return Math.max(0, flushedChangeCount);
    }

    long getHistoryId() {
        return historyId;
    }

    /** Call it when the leader of {@code newHistoryId} has confirmed the owner's position. */
    void setHistoryId(long newHistoryId) {
        historyId = newHistoryId;
    }

    /** Counts the changes of the next received section. If it does not continue the earlier ones, returns the error instead. */
    Optional<String> addSection(LogSection section) {
        long addedCount = 0;
        for (LogEntry entry : section.getEntriesList()) {
            addedCount += isChange(entry) ? 1 : 0;
        }
        long changeCount = receivedChangeCount == UNKNOWN_COUNT ? UNKNOWN_COUNT : receivedChangeCount + addedCount;
        if (section.getVolume().hasChangeCount()) {
            long loggedCount = section.getVolume().getChangeCount();
            if (changeCount != UNKNOWN_COUNT
                    && changeCount != loggedCount
                    && SafetyRule.OWNER_COUNTS_CHANGES.isEnforced()) {
                return Optional.of(describeGap(shard, section.getSlot(), loggedCount, changeCount));
            }
            changeCount = loggedCount;
        }
        if (changeCount != receivedChangeCount) {
            receivedChangeCount = changeCount;
            unflushedSlots.add(new CountedSlot(section.getSlot(), changeCount));
        }
        return Optional.empty();
    }

    void addToPosition(FetchPosition.Builder position) {
        position.setHistoryId(historyId);
        if (receivedChangeCount != UNKNOWN_COUNT) {
            position.setChangeCount(receivedChangeCount);
        }
    }

    /** Returns {@code manifest} with the position {@code nextSlot}, which is at least that of every earlier call. */
    Manifest setPosition(Manifest manifest, long nextSlot) {
        while (!unflushedSlots.isEmpty() && unflushedSlots.getFirst().slot() < nextSlot) {
            flushedChangeCount = unflushedSlots.removeFirst().changeCount();
        }
        Manifest.Builder result = manifest.toBuilder();
        result.getLogBuilder().setNextSlot(nextSlot).setHistoryId(historyId);
        if (flushedChangeCount != UNKNOWN_COUNT) {
            result.setLogChangeCount(flushedChangeCount);
        }
        return result.build();
    }
}
