package io.mergepool.shard.wal;

import io.mergepool.protocol.StreamRecord;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Lets a leader confirm reads. Reading the stream's record and finding the own term there renews the lease, from when
 * that request was sent. A successor serves nothing until such a lease has run out. Renewal thus costs GETs, not PUTs.
 */
final class LeaderLease {
    private record SendTime(long nanos, long epochMillis) {}

    /** Covers the difference between two clocks' rates. */
    private static final double SUCCESSOR_WAIT_FACTOR = 1.1;

    // In leader timeouts.
    private static final double BUSY_RENEWAL_INTERVAL = 0.15;
    private static final double IDLE_RENEWAL_INTERVAL = 2;
    private static final double BUSY_DURATION = 20;
    private static final double STORE_TIMEOUT = 6;

    private static final int MAX_IN_FLIGHT_COUNT = 8;

    private final LeaderTerm term;
    private final Duration duration;
    private final Runnable renewalListener;
    private @Nullable SendTime lastRenewal;
    private long lastSendNanos;
    private long lastResponseNanos;
    private long lastUseNanos;
    private int inFlightCount;

    LeaderLease(LeaderTerm term, Runnable renewalListener) {
        this.term = term;
        this.duration = term.configuration.getLeaderLease();
        this.renewalListener = renewalListener;
        lastSendNanos = term.loop.getNanoTime();
        lastResponseNanos = lastSendNanos;
        lastUseNanos = lastSendNanos;
    }

    /** Returns how long after replacing {@code previous} its leader may still confirm reads. */
    static Duration computeSuccessorWait(StreamRecord previous) {
        return previous.getLeaderId().isEmpty()
                ? Duration.ZERO
                : Duration.ofMillis((long) (SUCCESSOR_WAIT_FACTOR * previous.getLeaseMillis()));
    }

    /** Returns whether no later leader can have acknowledged a write. If unsure, it starts a renewal. */
    boolean checkValid() {
        lastUseNanos = term.loop.getNanoTime();
        // The monotonic clock of a suspended machine may stand still, so the wall clock counts too.
        boolean isValid = lastRenewal != null
                && lastUseNanos - lastRenewal.nanos() < duration.toNanos()
                && term.loop.getEpochMillis() - lastRenewal.epochMillis() < duration.toMillis();
        if (!isValid && inFlightCount == 0) {
            renewLease();
        }
        return isValid;
    }

    boolean isStoreReachable() {
        return !term.hasElapsed(lastResponseNanos, STORE_TIMEOUT);
    }

    void handleTick() {
        double interval = term.hasElapsed(lastUseNanos, BUSY_DURATION) ? IDLE_RENEWAL_INTERVAL : BUSY_RENEWAL_INTERVAL;
        if (inFlightCount < MAX_IN_FLIGHT_COUNT && term.hasElapsed(lastSendNanos, interval)) {
            renewLease();
        }
    }

    private void renewLease() {
        SendTime sendTime = new SendTime(term.loop.getNanoTime(), term.loop.getEpochMillis());
        lastSendNanos = sendTime.nanos();
        inFlightCount++;
        String prefix = term.getStream().prefix();
        term.handleResult(
                term.host
                        .environment
                        .store()
                        .get(StoredStream.getRecordKey(prefix))
                        .thenApply(object -> Optional.of(
                                StoredStream.decodeStream(prefix, object).record()))
                        .exceptionally(_ -> Optional.empty()),
                record -> {
                    inFlightCount--;
                    record.ifPresent(current -> handleRecord(current, sendTime));
                });
    }

    private void handleRecord(StreamRecord record, SendTime sendTime) {
        if (record.getTerm() != term.number) {
            term.endTerm();
            return;
        }
        lastResponseNanos = term.loop.getNanoTime();
        if (lastRenewal == null || sendTime.nanos() - lastRenewal.nanos() >= 0) {
            lastRenewal = sendTime;
        }
        renewalListener.run();
    }
}
