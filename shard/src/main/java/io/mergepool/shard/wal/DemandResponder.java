package io.mergepool.shard.wal;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multimaps;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.DemandAnswer;
import io.mergepool.protocol.HeadroomDemand;
import io.mergepool.protocol.LogFetch;
import io.mergepool.protocol.LogResponse;
import io.mergepool.protocol.ShardDemand;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.bulk.BulkPreparer;
import io.mergepool.shard.write.NodeCredit;
import io.mergepool.shard.write.ShardHeadroom;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * An owner's answers to the demands of one stream's leader. A grant stays reserved in the backlog until the leader no longer lists
 * its demand and the shard has received all that was committed by then. So no lost message or change of leader leaks one.
 *
 * <p>Rows are reserved at once, which lowers the rooms of the next report. They are judged again and granted when the leader has
 * answered that report, because only then are the rows known that it has logged under the former rooms.
 */
final class DemandResponder {
    private static final class Reservation {
        final ShardLog shard;
        final ShardHeadroom headroom;
        final ShardDemand demand;
        final ShardHeadroom.Grant grant;
        /** The rows are in a lower slot if they were logged at all. */
        long endSlot = Long.MAX_VALUE;

        final long lastReportNumber;
        /** Whether the rows wait for their second judgement. */
        boolean isPending;
        /** Whether the pending rows are no longer counted. */
        boolean isSuspended;

        Reservation(ShardLog shard, ShardHeadroom headroom, ShardDemand demand, long lastReportNumber) {
            this.lastReportNumber = lastReportNumber;
            this.isPending = !demand.hasBulk() && SafetyRule.GRANT_WAITS_FOR_LOWER_ROOM.isEnforced();
            this.shard = shard;
            this.headroom = headroom;
            this.demand = demand;
            this.grant = headroom.createGrant(demand.getVolume());
        }

        void release() {
            if (demand.hasBulk()) {
                headroom.getBulkPreparer().removeDemand();
            } else if (!isSuspended) {
                grant.releaseRows();
            }
        }
    }

    private final Function<ShardId, @Nullable ShardLog> findShard;
    private final NodeCredit.StreamCredit credit;
    private final Runnable reportRequester;

    private final ListMultimap<Long, Reservation> reservationsByDemandId =
            MultimapBuilder.linkedHashKeys().arrayListValues().build();
    private final List<DemandAnswer> unsentAnswers = new ArrayList<>();

    DemandResponder(
            Function<ShardId, @Nullable ShardLog> findShard, NodeCredit.StreamCredit credit, Runnable reportRequester) {
        this.findShard = findShard;
        this.credit = credit;
        this.reportRequester = reportRequester;
        credit.setPendingGrantCheck(this::suspendExcessReservations);
    }

    /** Ends the reservations of {@code shard}, whose attachment has ended. */
    void removeShard(ShardLog shard) {
        reservationsByDemandId.values().removeIf(reservation -> {
            if (reservation.shard.equals(shard)) {
                reservation.release();
            }
            return reservation.shard.equals(shard);
        });
    }

    long sumReservedRows() {
        return reservationsByDemandId.values().stream()
                .mapToLong(reservation -> reservation.demand.getVolume().getRowCount())
                .sum();
    }

    boolean hasPendingGrant() {
        return !reservationsByDemandId.isEmpty()
                && reservationsByDemandId.values().stream().anyMatch(reservation -> reservation.isPending);
    }

    boolean hasAnswers() {
        return !unsentAnswers.isEmpty();
    }

    /** If the fetch is lost, the leader repeats the demands. */
    void moveAnswers(LogFetch.Builder fetch) {
        fetch.addAllAnswers(unsentAnswers);
        unsentAnswers.clear();
    }

    /**
     * Call it after the shards have received the sections of {@code response}.
     *
     * @param fetchRequester gets each shard that must receive more before a demand is answered
     */
    void handleResponse(LogResponse response, Consumer<ShardLog> fetchRequester) {
        releaseReservations(response);
        credit.recordReceivedRows();
        response.getDemandsList().forEach(demand -> answerDemand(demand, response, false, fetchRequester));
    }

    /**
     * Like {@link #handleResponse}, for the answer to a report.
     *
     * @param unreceivedRows what the leader has logged without a grant, beyond the sections of {@code response}
     */
    void handleReportResponse(
            LogResponse response, List<ShardHeadroom.Grant> unreceivedRows, Consumer<ShardLog> fetchRequester) {
        credit.confirmReport(unreceivedRows, !response.getHasHigherStoredRoom());
        releaseReservations(response);
        List<ShardHeadroom.Grant> countedRows = response.getDemandsCount() > 0 ? unreceivedRows : List.of();
        countedRows.forEach(ShardHeadroom.Grant::addRows);
        credit.recordReceivedRows();
        response.getDemandsList().forEach(demand -> answerDemand(demand, response, true, fetchRequester));
        countedRows.forEach(ShardHeadroom.Grant::releaseRows);
        credit.checkStaleRooms();
    }

    /**
     * Releases the rows of the pending reservations that no longer fit. Those that the current response does not judge again end before
     * the next one, because a report may have offered their space.
     */
    private void suspendExcessReservations() {
        for (List<Reservation> reservations :
                Multimaps.asMap(reservationsByDemandId).values()) {
            List<Reservation> pending = listPendingReservations(reservations);
            if (pending.stream().anyMatch(reservation -> credit.exceedsLimit(reservation.grant))) {
                for (Reservation reservation : pending) {
                    reservation.release();
                    reservation.isSuspended = true;
                }
            }
        }
    }

    private void releaseReservations(LogResponse response) {
        if (reservationsByDemandId.isEmpty()) {
            return;
        }
        Set<Long> listedIds = new HashSet<>(Lists.transform(response.getDemandsList(), HeadroomDemand::getDemandId));
        reservationsByDemandId.entries().removeIf(entry -> {
            Reservation reservation = entry.getValue();
            ShardLog shard = reservation.shard;
            if (!listedIds.contains(entry.getKey())) {
                reservation.endSlot =
                        reservation.isPending ? 0 : Math.min(reservation.endSlot, response.getCommittedEndSlot());
            }
            if (shard.getNextSlot() < reservation.endSlot && !reservation.isSuspended) {
                return false;
            }
            reservation.release();
            return true;
        });
    }

    private void answerDemand(
            HeadroomDemand demand, LogResponse response, boolean isReportResponse, Consumer<ShardLog> fetchRequester) {
        List<Reservation> reservations = reservationsByDemandId.get(demand.getDemandId());
        if (demand.getShardsCount() == 0) {
            removeReservations(reservations, listPendingReservations(reservations));
            return;
        }
        Set<ShardDemand> earlierGrants =
                new HashSet<>(Lists.transform(reservations, reservation -> reservation.demand));
        DemandAnswer.Builder answer = DemandAnswer.newBuilder().setDemandId(demand.getDemandId());
        List<Reservation> requested = new ArrayList<>();
        List<BulkPreparer> preparers = new ArrayList<>();
        boolean hasAllRows = true;
        for (ShardDemand shardDemand : demand.getShardsList()) {
            ShardLog shard = findShard.apply(shardDemand.getShard());
            if (shard != null && shard.hasAttachment(shardDemand.getAttachment())) {
                ShardHeadroom headroom = shard.findHeadroom().orElse(null);
                // Later rows do not affect a preparation, which ends unless its demand is renewed.
                boolean isBeingPrepared = headroom != null
                        && shardDemand.hasBulk()
                        && headroom.getBulkPreparer().hasSuspendedFlushes();
                if (headroom == null || !(isBeingPrepared || headroom.canAnswerDemand())) {
                    // Beside the rows that arrive meanwhile, it could leave no share for other tenants.
                    removeReservations(reservations, listPendingReservations(reservations));
                    return;
                }
                if (shardDemand.hasBulk()) {
                    preparers.add(headroom.getBulkPreparer());
                }
                boolean isReserved = earlierGrants.contains(shardDemand);
                if (shard.getNextSlot() < response.getCommittedEndSlot()
                        && !isBeingPrepared
                        && (shardDemand.hasBulk() || !isReserved)) {
                    // The shard's backlog, and the flush of a preparation, would lack the rows that it has yet to
                    // receive.
                    hasAllRows = false;
                    fetchRequester.accept(shard);
                }
                answer.addGrants(shardDemand);
                if (!isReserved) {
                    requested.add(new Reservation(shard, headroom, shardDemand, credit.getLastReportNumber()));
                }
            }
        }
        if (answer.getGrantsCount() == 0 || !hasAllRows) {
            return;
        }
        if (!preparers.isEmpty()) {
            requested.forEach(
                    reservation -> reservation.headroom.getBulkPreparer().addDemand());
            reservations.addAll(requested);
            answerBulkDemand(preparers, answer);
            return;
        }
        answerRowDemand(reservations, requested, isReportResponse, answer);
    }

    /** @param reservations the demand's, to which it adds {@code requested} unless it refuses the demand */
    private void answerRowDemand(
            List<Reservation> reservations,
            List<Reservation> requested,
            boolean isReportResponse,
            DemandAnswer.Builder answer) {
        List<Reservation> judged = listPendingReservations(reservations);
        if (requested.isEmpty() && !judged.isEmpty() && !isReportResponse) {
            return;
        }
        removeReservations(reservations, judged);
        judged.addAll(requested);
        List<ShardHeadroom.Grant> grants = Lists.transform(judged, reservation -> reservation.grant);
        Optional<MergepoolException> refusal = ShardHeadroom.reserveRows(grants);
        if (refusal.isPresent()) {
            unsentAnswers.add(answer.clearGrants()
                    .setRefusal(CommitMessages.createRefusal(refusal.get()))
                    .build());
            return;
        }
        judged.forEach(reservation -> reservation.isSuspended = false);
        reservations.addAll(judged);
        if (requested.stream().anyMatch(reservation -> reservation.isPending)) {
            reportRequester.run();
        } else if (judged.isEmpty()
                || credit.fitsBesideOtherStreams(grants, judged.getLast().lastReportNumber)
                || SafetyRule.GRANT_FITS_BESIDE_OTHER_STREAMS.isRemoved()) {
            judged.forEach(reservation -> reservation.isPending = false);
            unsentAnswers.add(answer.build());
        }
    }

    private static List<Reservation> listPendingReservations(List<Reservation> reservations) {
        return reservations.stream()
                .filter(reservation -> reservation.isPending)
                .collect(Collectors.toCollection(ArrayList::new));
    }

    private static void removeReservations(List<Reservation> reservations, List<Reservation> removed) {
        if (!removed.isEmpty()) {
            removed.forEach(Reservation::release);
            reservations.removeAll(new HashSet<>(removed));
        }
    }

    private void answerBulkDemand(List<BulkPreparer> preparers, DemandAnswer.Builder answer) {
        try {
            if (BulkPreparer.prepareCommit(
                    preparers, answer.getGrants(0).getBulk().getBeginSlot())) {
                unsentAnswers.add(answer.build());
            }
        } catch (MergepoolException error) {
            unsentAnswers.add(answer.clearGrants()
                    .setRefusal(CommitMessages.createRefusal(error))
                    .build());
        }
    }
}
