package io.mergepool.shard.wal;

import com.google.common.collect.Comparators;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.LeaderHandover;
import io.mergepool.protocol.LogRequest;
import io.mergepool.shard.ownership.NodeMember;
import io.mergepool.store.PendingWrites;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands a stream over when its leader's oldest write is overdue, to a node that has just stored a probe much faster. The leader serves
 * until that node has claimed. See journal/upload-health.md. Leader loop only.
 */
final class LeaderUploadMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(LeaderUploadMonitor.class);

    // In leader timeouts.
    private static final int MIN_WRITE_TIMEOUT = 4;
    private static final int MAX_WRITE_TIMEOUT = 128;
    /** After so long without an overdue write, the timeout is the minimum again. */
    private static final int TIMEOUT_RESET_DELAY = 60;
    /** If an outage of the store has just ended, the write needs this time for its next attempt. */
    private static final int HANDOVER_DELAY = 2;

    private final LeaderTerm term;
    private final UploadProbes probes;
    private final Duration minWriteTimeout;
    /** Doubles with each handover, because under a load that no node's link can carry, an idle peer is always faster. */
    private Duration writeTimeout;

    private long lastOverdueNanos;
    private long nextProbeNanos;
    private boolean isHandingOver;

    /** @param handoverTimeout the write_timeout_millis of the handover that has started {@code term}, or zero */
    LeaderUploadMonitor(LeaderTerm term, UploadProbes probes, Duration handoverTimeout) {
        this.term = term;
        this.probes = probes;
        this.minWriteTimeout = term.configuration.leaderTimeout().multipliedBy(MIN_WRITE_TIMEOUT);
        this.writeTimeout = SafetyRule.HANDOVER_DOUBLES_WRITE_TIMEOUT.isEnforced()
                ? Comparators.max(minWriteTimeout, handoverTimeout)
                : minWriteTimeout;
        this.lastOverdueNanos = term.loop.getNanoTime();
        this.nextProbeNanos = lastOverdueNanos;
    }

    /** Runs until the term ends. */
    void checkPeriodically() {
        PendingWrites writes = term.store.getPendingWrites();
        if (writes.findOverdueWrite(minWriteTimeout).isPresent()) {
            lastOverdueNanos = term.loop.getNanoTime();
            writes.findOverdueWrite(writeTimeout).filter(this::isProbeDue).ifPresent(this::requestProbe);
        } else if (term.hasElapsed(lastOverdueNanos, TIMEOUT_RESET_DELAY)) {
            writeTimeout = minWriteTimeout;
        }
        term.scheduleTask(term.configuration.getTickInterval(), this::checkPeriodically);
    }

    /** A full store may take a probe that is smaller than the write, and throttling would meet a successor too. */
    private boolean isProbeDue(PendingWrites.Write write) {
        return term.loop.getNanoTime() - nextProbeNanos >= 0
                && !term.store.isThrottled()
                && (term.findRefusal().isEmpty() || write.getSizeBytes() <= UploadProbes.MAX_PROBE_BYTES)
                && SafetyRule.LEADER_WITH_OVERDUE_WRITE_HANDS_OVER.isEnforced();
    }

    private void requestProbe(PendingWrites.Write write) {
        long startNanos = term.loop.getNanoTime();
        Duration handoverDelay = term.configuration.leaderTimeout().multipliedBy(HANDOVER_DELAY);
        // Probes become rarer as the write ages, so that they add little to a slow store.
        nextProbeNanos = startNanos
                + Comparators.min(write.getAge().dividedBy(4), minWriteTimeout.multipliedBy(2))
                        .toNanos();
        probes.selectPeer().ifPresent(peer -> {
            CompletableFuture<Boolean> probe = SafetyRule.HANDOVER_NEEDS_FASTER_PEER.isEnforced()
                    ? probes.requestProbe(peer, write.getSizeBytes())
                    : CompletableFuture.completedFuture(true);
            term.handleResult(probe, isStored -> {
                Duration probeDuration = Duration.ofNanos(term.loop.getNanoTime() - startNanos);
                if (isStored
                        && probeDuration
                                        .multipliedBy(UploadProbes.SLOWDOWN_FACTOR)
                                        .compareTo(write.getAge())
                                <= 0) {
                    term.scheduleTask(handoverDelay, () -> handOverStream(peer, write));
                }
            });
        });
    }

    private void handOverStream(NodeMember peer, PendingWrites.Write write) {
        if (isHandingOver || !write.isPending()) {
            return;
        }
        isHandingOver = true;
        // A call to a node that has just paused may never end.
        term.scheduleTask(minWriteTimeout, () -> isHandingOver = false);
        LOGGER.warn(
                "Handing over log stream {} in term {} to node {}: a write of size_bytes={} is not stored after {} ms",
                term.streamIndex,
                term.number,
                peer.nodeName(),
                write.getSizeBytes(),
                write.getAge().toMillis());
        Duration nextTimeout = Comparators.min(
                writeTimeout.multipliedBy(2), term.configuration.leaderTimeout().multipliedBy(MAX_WRITE_TIMEOUT));
        LogRequest.Builder request = LogRequest.newBuilder()
                .setStreamIndex(term.streamIndex)
                .setLeaderHandover(LeaderHandover.newBuilder()
                        .setTerm(term.number)
                        .setLeaderId(term.host.nodeId)
                        .setWriteTimeoutMillis(nextTimeout.toMillis()));
        term.handleResult(probes.callPeer(peer, request), isReplaced -> {
            if (isReplaced) {
                term.endTerm();
            }
        });
    }
}
