package io.mergepool.shard.wal;

import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.LogPeer;
import io.mergepool.protocol.LogRequest;
import io.mergepool.protocol.LogResponse;
import io.mergepool.protocol.StreamRecord;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.ownership.NodeMember;
import io.mergepool.store.SendTime;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A leader's calls to the witnesses that the stream's record names, and their selection. The leader needs a recent grant of any
 * witness, and its successor the answers of all. See journal/lease-witnesses.md. Leader loop only.
 */
final class LeaseWitnesses {
    private static final class Peer {
        /** When the last call that it has granted was sent. */
        @Nullable
        SendTime grantTime;

        /** The rounds of calls since its last grant. */
        int missedRoundCount;

        int inFlightCount;
    }

    /** With two, the failure of one delays no read. */
    private static final int WITNESS_COUNT = 2;

    private static final int MAX_MISSED_ROUND_COUNT = 5;
    private static final int MAX_IN_FLIGHT_COUNT = 8;
    /** In leader timeouts. */
    private static final double SEARCH_INTERVAL = 2;
    /** The first call to a node opens a connection. */
    private static final int CANDIDATES_PER_SEARCH = 4;

    private final LeaderTerm term;
    private final TermWitness localWitness;
    private final Supplier<List<NodeMember>> members;
    private final Runnable grantListener;
    private final LogRequest request;
    private final Map<LogPeer, Peer> peers = new LinkedHashMap<>();
    /** Those of an edit of the record that is in flight. */
    private @Nullable List<LogPeer> nextWitnesses;

    private @Nullable Long lastSearchNanos;
    private int nextCandidateNumber;

    LeaseWitnesses(
            LeaderTerm term, TermWitness localWitness, Supplier<List<NodeMember>> members, Runnable grantListener) {
        this.term = term;
        this.localWitness = localWitness;
        this.members = members;
        this.grantListener = grantListener;
        this.nextCandidateNumber = term.host.nodeId.hashCode();
        this.request = LogRequest.newBuilder()
                .setStreamIndex(term.streamIndex)
                .setWitnessedTerm(term.number)
                .build();
    }

    private List<LogPeer> getRecordedWitnesses() {
        return term.getStream().record().getWitnessesList();
    }

    /** Returns whether {@code condition} holds for the witnesses of each record that a successor may replace now. */
    boolean matchesAllRecords(Predicate<List<LogPeer>> condition) {
        return condition.test(getRecordedWitnesses())
                && (nextWitnesses == null
                        || condition.test(nextWitnesses)
                        || SafetyRule.LEASE_NEEDS_WITNESSES_OF_EDIT_IN_FLIGHT.isRemoved());
    }

    boolean hasValidGrant(LogPeer witness) {
        Peer peer = peers.get(witness);
        return peer != null
                && peer.grantTime != null
                && peer.grantTime.isWithin(term.loop, term.configuration.getLeaderLease());
    }

    /**
     * Completes once no witness of {@code previous} grants an earlier term, and {@code grantDuration} has passed since each last did.
     * It never completes if a witness does not answer.
     */
    CompletableFuture<Void> revokeEarlierGrants(StreamRecord previous, Duration grantDuration) {
        return HostContext.combineFutures(previous.getWitnessesList().stream()
                .limit(SafetyRule.NEW_LEADER_CALLS_ALL_WITNESSES.isEnforced() ? Long.MAX_VALUE : 1)
                .map(witness -> {
                    CompletableFuture<Void> expiry = new CompletableFuture<>();
                    term.handleResult(callWitness(witness), response -> {
                        if (response.hasWitnessGrant()) {
                            long ageNanos = response.getWitnessGrant().getEarlierGrantAgeNanos();
                            term.scheduleTask(
                                    SafetyRule.NEW_LEADER_WAITS_FOR_LAST_GRANT.isEnforced()
                                            ? grantDuration.minusNanos(Math.min(ageNanos, grantDuration.toNanos()))
                                            : Duration.ZERO,
                                    () -> expiry.complete(null));
                        }
                    });
                    return expiry;
                })
                .toList());
    }

    private CompletableFuture<LogResponse> callWitness(LogPeer witness) {
        return isLocal(witness)
                ? CompletableFuture.completedFuture(localWitness.handleRequest(request))
                : term.host
                        .environment
                        .logTransport()
                        .callLeader(witness.getNodeId(), witness.getAddress(), request)
                        .exceptionally(_ -> LogResponse.getDefaultInstance());
    }

    private boolean isLocal(LogPeer witness) {
        return witness.getNodeId().equals(term.host.nodeId);
    }

    /** Sends one round of calls. */
    void renewGrants() {
        Stream.concat(getRecordedWitnesses().stream(), nextWitnesses == null ? Stream.empty() : nextWitnesses.stream())
                .distinct()
                .filter(witness -> !isLocal(witness))
                .forEach(this::renewGrant);
    }

    private void renewGrant(LogPeer witness) {
        Peer peer = peers.computeIfAbsent(witness, _ -> new Peer());
        peer.missedRoundCount++;
        if (peer.inFlightCount == MAX_IN_FLIGHT_COUNT) {
            return;
        }
        peer.inFlightCount++;
        SendTime sendTime = SendTime.readClocks(term.loop);
        term.handleResultUnordered(callWitness(witness), response -> {
            peer.inFlightCount--;
            SendTime grantTime =
                    SafetyRule.GRANT_COUNTS_FROM_SEND_TIME.isEnforced() ? sendTime : SendTime.readClocks(term.loop);
            if (response.hasWitnessGrant()
                    && (peer.grantTime == null || grantTime.nanos() - peer.grantTime.nanos() >= 0)) {
                peer.grantTime = grantTime;
                peer.missedRoundCount = 0;
                grantListener.run();
            }
        });
    }

    /**
     * Replaces the witnesses that have failed, and adds missing ones.
     *
     * @param mayEditRecord false until the term serves: the record must lead a successor to the witnesses of an earlier lease
     */
    void selectWitnesses(boolean mayEditRecord) {
        List<LogPeer> recorded = getRecordedWitnesses();
        List<LogPeer> responsive = recorded.stream()
                .filter(witness -> !isLocal(witness)
                        && (!peers.containsKey(witness)
                                || peers.get(witness).missedRoundCount <= MAX_MISSED_ROUND_COUNT))
                .toList();
        if (nextWitnesses != null || responsive.size() == WITNESS_COUNT) {
            return;
        }
        List<LogPeer> candidates = members.get().stream()
                .filter(member -> !member.isDraining())
                .map(member -> LogPeers.createPeer(member.nodeId(), member.address()))
                .filter(witness -> !isLocal(witness) && !recorded.contains(witness))
                .toList();
        peers.keySet().removeIf(witness -> !recorded.contains(witness) && !candidates.contains(witness));
        List<LogPeer> selected = Stream.concat(
                        responsive.stream(), candidates.stream().filter(this::hasValidGrant))
                .limit(WITNESS_COUNT)
                .toList();
        if (mayEditRecord && !selected.equals(recorded)) {
            nextWitnesses = selected;
            term.handleResult(term.editRecord(record -> record.clearWitnesses().addAllWitnesses(selected)), _ -> {
                nextWitnesses = null;
                grantListener.run();
            });
        }
        if (selected.size() < WITNESS_COUNT
                && (lastSearchNanos == null || term.hasElapsed(lastSearchNanos, SEARCH_INTERVAL))) {
            lastSearchNanos = term.loop.getNanoTime();
            for (int index = 0; index < Math.min(CANDIDATES_PER_SEARCH, candidates.size()); index++) {
                renewGrant(candidates.get(Math.floorMod(nextCandidateNumber++, candidates.size())));
            }
        }
    }
}
