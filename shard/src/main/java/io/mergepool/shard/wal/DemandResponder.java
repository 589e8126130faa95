package io.mergepool.shard.wal;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.MultimapBuilder;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.DemandAnswer;
import io.mergepool.protocol.HeadroomDemand;
import io.mergepool.protocol.LogFetch;
import io.mergepool.protocol.LogResponse;
import io.mergepool.protocol.ShardDemand;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.bulk.BulkPreparer;
import io.mergepool.shard.write.ShardHeadroom;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An owner's answers to the demands of one stream's leader. A grant stays reserved in the backlog until the leader no longer lists
 * its demand and the shard has received all that was committed by then. So no lost message or change of leader leaks one.
 */
final class DemandResponder {
    private static final class Reservation {
        final ShardLog shard;
        final ShardHeadroom headroom;
        final ShardDemand demand;
        final ShardHeadroom.Grant grant;
        /** The rows are in a lower slot if they were logged at all. */
        long endSlot = Long.MAX_VALUE;

        Reservation(ShardLog shard, ShardHeadroom headroom, ShardDemand demand) {
            this.shard = shard;
            this.headroom = headroom;
            this.demand = demand;
            this.grant = headroom.createGrant(demand.getVolume());
        }

        void release() {
            if (demand.hasBulk()) {
                headroom.getBulkPreparer().removeDemand();
            } else {
                grant.releaseRows();
            }
        }
    }

    private final Function<ShardId, @Nullable ShardLog> findShard;

    private final ListMultimap<Long, Reservation> reservationsByDemandId =
            MultimapBuilder.linkedHashKeys().arrayListValues().build();
    private final List<DemandAnswer> unsentAnswers = new ArrayList<>();

    DemandResponder(Function<ShardId, @Nullable ShardLog> findShard) {
        this.findShard = findShard;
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
        if (!reservationsByDemandId.isEmpty()) {
            releaseReservations(response);
        }
        response.getDemandsList()
                .forEach(demand -> answerDemand(demand, response.getCommittedEndSlot(), fetchRequester));
    }

    private void releaseReservations(LogResponse response) {
        Set<Long> listedIds = new HashSet<>(Lists.transform(response.getDemandsList(), HeadroomDemand::getDemandId));
        reservationsByDemandId.entries().removeIf(entry -> {
            Reservation reservation = entry.getValue();
            ShardLog shard = reservation.shard;
            if (!listedIds.contains(entry.getKey())) {
                reservation.endSlot = Math.min(reservation.endSlot, response.getCommittedEndSlot());
            }
            if (shard.getNextSlot() < reservation.endSlot) {
                return false;
            }
            reservation.release();
            return true;
        });
    }

    private void answerDemand(HeadroomDemand demand, long committedEndSlot, Consumer<ShardLog> fetchRequester) {
        if (demand.getShardsCount() == 0) {
            return;
        }
        List<Reservation> reservations = reservationsByDemandId.get(demand.getDemandId());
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
                    return;
                }
                if (shardDemand.hasBulk()) {
                    preparers.add(headroom.getBulkPreparer());
                }
                if (shard.getNextSlot() < committedEndSlot && !isBeingPrepared) {
                    // The shard's backlog, and the flush of a preparation, would lack the rows that it has yet to
                    // receive.
                    hasAllRows = false;
                    fetchRequester.accept(shard);
                }
                answer.addGrants(shardDemand);
                if (!earlierGrants.contains(shardDemand)) {
                    requested.add(new Reservation(shard, headroom, shardDemand));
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
        ShardHeadroom.reserveRows(Lists.transform(requested, reservation -> reservation.grant))
                .ifPresentOrElse(
                        error -> answer.clearGrants().setRefusal(CommitMessages.createRefusal(error)),
                        () -> reservations.addAll(requested));
        unsentAnswers.add(answer.build());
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
