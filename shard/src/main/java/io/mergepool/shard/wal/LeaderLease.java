package io.mergepool.shard.wal;

import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.LogPeer;
import io.mergepool.protocol.StreamRecord;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.ownership.NodeMember;
import io.mergepool.store.SendTime;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets a leader confirm reads. Reading the stream's record and finding the own term there renews the lease, from when
 * that request was sent. A successor serves nothing until such a lease has run out. Renewal thus costs GETs, not PUTs.
 *
 * <p>If the record names {@link LeaseWitnesses}, a renewal lasts longer than a stall of the store, but only together with a witness's
 * grant. A successor that reaches the witnesses then waits only for their last grants.
 */
final class LeaderLease {
    private record Renewal(long number, SendTime sendTime) {}

    private record UnconfirmedTask(long earlierRenewalCount, Runnable task) {}

    /** Covers the difference between two clocks' rates. */
    private static final double SUCCESSOR_WAIT_FACTOR = 1.1;

    /** With witnesses, a renewal lasts for so many lease durations. */
    private static final int EXTENSION_FACTOR = 4;

    // In leader timeouts.
    private static final double BUSY_RENEWAL_INTERVAL = 0.15;
    private static final double IDLE_RENEWAL_INTERVAL = 2;
    private static final double BUSY_DURATION = 20;
    private static final double STORE_TIMEOUT = 6;

    private static final int MAX_IN_FLIGHT_COUNT = 8;
    private static final Duration MAX_EXCUSED_LATENCY = Duration.ofSeconds(4);

    private final LeaderTerm term;
    private final Duration duration;
    private final Duration extendedDuration;
    private final Runnable renewalListener;
    private final LeaseWitnesses witnesses;
    /** {@link InboundRecords} bounds the records that they answer. */
    private final Deque<UnconfirmedTask> unconfirmedTasks = new ArrayDeque<>();

    private @Nullable Renewal lastRenewal;
    private long sentRenewalCount;
    private long lastLatencyNanos;
    private long lastSendNanos;
    private long lastResponseNanos;
    private long lastUseNanos;
    private int inFlightCount;

    LeaderLease(
            LeaderTerm term, TermWitness localWitness, Supplier<List<NodeMember>> members, Runnable renewalListener) {
        this.term = term;
        this.duration = term.configuration.getLeaderLease();
        this.extendedDuration = duration.multipliedBy(EXTENSION_FACTOR);
        this.renewalListener = () -> {
            runConfirmedTasks();
            renewalListener.run();
        };
        this.witnesses = new LeaseWitnesses(term, localWitness, members, this.renewalListener);
        lastSendNanos = term.loop.getNanoTime();
        lastResponseNanos = lastSendNanos;
        lastUseNanos = lastSendNanos;
        lastLatencyNanos = MAX_EXCUSED_LATENCY.toNanos();
    }

    /** Returns how long the leader of {@code previous} may trust a grant or, without witnesses, a renewal. */
    static Duration computeSuccessorWait(StreamRecord previous) {
        return previous.getLeaderId().isEmpty() || SafetyRule.NEW_LEADER_WAITS_FOR_PREVIOUS_LEASE.isRemoved()
                ? Duration.ZERO
                : Duration.ofMillis((long) (SUCCESSOR_WAIT_FACTOR * previous.getLeaseMillis()));
    }

    /** Completes when no earlier leader can confirm a read any more. Call it once this term has replaced {@code previous}. */
    CompletableFuture<Void> awaitEarlierLeases(StreamRecord previous) {
        Duration wait = computeSuccessorWait(previous);
        CompletableFuture<Void> expiry = new CompletableFuture<>();
        if (previous.getWitnessesCount() > 0) {
            HostContext.forwardOutcome(witnesses.revokeEarlierGrants(previous, wait), expiry);
        }
        term.scheduleTask(
                wait.multipliedBy(previous.getWitnessesCount() > 0 ? EXTENSION_FACTOR : 1),
                () -> expiry.complete(null));
        return expiry;
    }

    long getSentRenewalCount() {
        return sentRenewalCount;
    }

    /**
     * Returns whether no later leader can have acknowledged a write before a read arrived. If unsure, it starts a renewal. A
     * renewal that was sent after the read proves this however long it took.
     *
     * @param earlierRenewalCount the result of {@link #getSentRenewalCount} when the read arrived
     */
    boolean confirmRead(long earlierRenewalCount) {
        if ((lastRenewal != null && lastRenewal.number() > earlierRenewalCount) || isValid()) {
            return true;
        }
        if (inFlightCount == 0) {
            renewLease();
        }
        return false;
    }

    /** Runs {@code task} once no later leader can have acknowledged a write before this call, which is usually at once. */
    void runWhenConfirmed(Runnable task) {
        recordUse();
        unconfirmedTasks.add(new UnconfirmedTask(sentRenewalCount, task));
        runConfirmedTasks();
    }

    private void runConfirmedTasks() {
        while (!unconfirmedTasks.isEmpty()
                && confirmRead(unconfirmedTasks.getFirst().earlierRenewalCount())) {
            unconfirmedTasks.removeFirst().task().run();
        }
    }

    private boolean isValid() {
        Renewal renewal = lastRenewal;
        return renewal != null && witnesses.matchesAllRecords(recorded -> isValid(renewal, recorded));
    }

    private boolean isValid(Renewal renewal, List<LogPeer> recordedWitnesses) {
        if (recordedWitnesses.isEmpty()) {
            return renewal.sendTime().isWithin(term.loop, duration);
        }
        return (renewal.sendTime().isWithin(term.loop, extendedDuration)
                        || SafetyRule.GRANT_NEEDS_RECENT_RECORD_READ.isRemoved())
                && (recordedWitnesses.stream().anyMatch(witnesses::hasValidGrant)
                        || SafetyRule.EXTENDED_LEASE_NEEDS_GRANT.isRemoved());
    }

    /** Keeps the lease valid for a while, so that further reads need not wait for a renewal. */
    void recordUse() {
        lastUseNanos = term.loop.getNanoTime();
    }

    /** The timeout is longer by the store's last latency, so a store that is slow for every node deposes no leader. */
    boolean isStoreReachable() {
        return !term.hasElapsed(lastResponseNanos + lastLatencyNanos, STORE_TIMEOUT);
    }

    void recordResponse(long sendNanos) {
        lastResponseNanos = term.loop.getNanoTime();
        lastLatencyNanos = Math.min(lastResponseNanos - sendNanos, MAX_EXCUSED_LATENCY.toNanos());
    }

    void handleTick(boolean isServing) {
        double interval = term.hasElapsed(lastUseNanos, BUSY_DURATION) ? IDLE_RENEWAL_INTERVAL : BUSY_RENEWAL_INTERVAL;
        if (inFlightCount < MAX_IN_FLIGHT_COUNT && term.hasElapsed(lastSendNanos, interval)) {
            renewLease();
        }
        witnesses.renewGrants();
        witnesses.selectWitnesses(isServing || SafetyRule.WITNESSES_STAY_UNTIL_TERM_SERVES.isRemoved());
    }

    private void renewLease() {
        Renewal renewal = new Renewal(++sentRenewalCount, SendTime.readClocks(term.loop));
        lastSendNanos = renewal.sendTime().nanos();
        inFlightCount++;
        String key = StoredStream.getRecordKey(term.getStream().prefix());
        // Since the expiry, a successor may have served, and the record may have been rolled back to this term.
        CompletableFuture<Long> copyTerm = isValid() || SafetyRule.EXPIRED_LEASE_READS_RECORD_COPY.isRemoved()
                ? CompletableFuture.completedFuture(0L)
                : StoredRecord.readObject(term.store, key + ".copy", key)
                        .thenApply(copy -> copy.content().getTerm());
        term.handleResult(
                term.host
                        .environment
                        .store()
                        .get(key)
                        .thenCombine(
                                copyTerm,
                                (object, number) -> Optional.of(
                                        number > term.number
                                                ? StreamRecord.getDefaultInstance()
                                                : StoredRecord.decodeObject(key, key, object)
                                                        .content()))
                        .exceptionally(_ -> Optional.empty()),
                record -> {
                    inFlightCount--;
                    record.ifPresent(current -> handleRecord(current, renewal));
                });
    }

    /** A missing or damaged record ends the term too. The next claim then starts from the copy. */
    private void handleRecord(StreamRecord record, Renewal renewal) {
        if (record.getTerm() != term.number) {
            term.endTerm();
            return;
        }
        recordResponse(renewal.sendTime().nanos());
        if (SafetyRule.LATE_RENEWAL_CONFIRMS_ONLY_EARLIER_READS.isRemoved()) {
            lastRenewal = new Renewal(++sentRenewalCount, renewal.sendTime());
        } else if (lastRenewal == null || renewal.number() > lastRenewal.number()) {
            lastRenewal = renewal;
        }
        renewalListener.run();
    }
}
