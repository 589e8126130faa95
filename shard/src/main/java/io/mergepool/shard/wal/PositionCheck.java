package io.mergepool.shard.wal;

import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.FetchPosition;
import io.mergepool.protocol.LogResponse;
import io.mergepool.protocol.LogSegment;
import io.mergepool.shard.BucketLayout;
import java.util.List;
import java.util.Optional;

/** A leader's test of whether an owner that continues from its position would miss entries. See {@link LogContinuity}. */
final class PositionCheck {
    private PositionCheck() {}

    /**
     * Returns an error if the slots below {@code nextSlot} are not all those of this log, and {@code shard} may have an unflushed
     * entry in one of the others. Either the log was rolled back, or this leader has been replaced.
     */
    static Optional<String> findDivergence(StoredStream stream, StreamShard shard, long nextSlot, long historyId) {
        if (historyId == 0
                || !shard.needsSlots()
                || shard.neededSlot >= nextSlot
                || SafetyRule.POSITION_NAMES_ITS_HISTORY.isRemoved()) {
            return Optional.empty();
        }
        long sharedEndSlot = findHistoryEnd(stream.record().getSegmentsList(), historyId);
        if (nextSlot <= sharedEndSlot || shard.endSlot <= sharedEndSlot) {
            return Optional.empty();
        }
        return Optional.of(
                "The log of record %s was rolled back: shard %s has next_slot=%d of the lost history, and later entries below that slot"
                        .formatted(
                                StoredStream.getRecordKey(stream.prefix()),
                                BucketLayout.formatShard(shard.id),
                                nextSlot));
    }

    /** Returns 0 for an unknown id. If its segment was only trimmed, no shard needs a slot below a position with that id. */
    private static long findHistoryEnd(List<LogSegment> segments, long historyId) {
        long endSlot = Long.MAX_VALUE;
        for (int index = segments.size() - 1; index >= 0; index--) {
            if (segments.get(index).getHistoryId() == historyId) {
                return endSlot;
            }
            endSlot = segments.get(index).getFirstSlot();
        }
        return 0;
    }

    /** Returns false if {@code position} continues the log. Otherwise it answers it, with the error once the term is confirmed. */
    static boolean refusePosition(
            LeaderTerm term, StreamShard shard, FetchPosition position, LogResponse.Builder response) {
        Optional<String> error = findFetchError(term.getStream(), shard, position, response.getCommittedEndSlot());
        if (error.isEmpty()) {
            return false;
        }
        if (!shard.positionError.equals(error.get())) {
            shard.positionError = error.get();
            shard.isPositionErrorConfirmed = false;
            term.confirmDamage(() -> shard.isPositionErrorConfirmed = shard.positionError.equals(error.get()));
        } else if (shard.isPositionErrorConfirmed) {
            response.putSlotErrors(response.getEndSlotsCount(), error.get());
        }
        response.addEndSlots(SectionDelivery.NOT_ATTACHED);
        return true;
    }

    /** Like {@link #findDivergence}, and also if the owner would get no further section, although it lacks a change. */
    private static Optional<String> findFetchError(
            StoredStream stream, StreamShard shard, FetchPosition position, long committedEndSlot) {
        if (position.hasChangeCount()
                && position.getChangeCount() < shard.changeCount
                && Math.max(position.getNextSlot(), shard.neededSlot) >= shard.endSlot
                && position.getNextSlot() <= committedEndSlot
                && SafetyRule.LEADER_COMPARES_CHANGE_COUNT.isEnforced()) {
            return findDivergence(stream, shard, position.getNextSlot(), position.getHistoryId())
                    .or(() -> Optional.of(LogContinuity.describeGap(
                            shard.id, shard.endSlot - 1, shard.changeCount, position.getChangeCount())));
        }
        return findDivergence(stream, shard, position.getNextSlot(), position.getHistoryId());
    }
}
