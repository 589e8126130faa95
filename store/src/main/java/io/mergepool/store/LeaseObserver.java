package io.mergepool.store;

import com.google.common.collect.Comparators;
import io.mergepool.common.EventLoop;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.LeaseRecord;
import io.mergepool.store.ObjectStore.StoredObject;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Measures, on the local clock alone, how long another process's lease has been unchanged. Event loop only. */
public final class LeaseObserver {
    /**
     * One read of the lease.
     *
     * @param unchangedNanos a lower bound on the time since the store applied it
     * @param isExpired whether the holder has stopped trusting it, which makes revocation safe
     * @param isAbandoned whether it is expired and the silence timeout has passed too
     */
    public record Observation(
            LeaseRecord lease, String etag, long unchangedNanos, boolean isExpired, boolean isAbandoned) {
        /** Returns whether the object fails its checksum, so that {@code lease} is empty. */
        public boolean isDamaged() {
            return lease.getHolderId().isEmpty();
        }
    }

    /** Bounds the delay of a takeover from a holder that has failed while the store throttles or refuses requests. */
    private static final Duration MAX_EXCUSED_SILENCE = Duration.ofMinutes(1);

    private final RetryingStore store;
    private final EventLoop loop;
    private final String key;
    private final LeaseConfiguration configuration;
    private @Nullable Observation latest;
    private long latestNanos;
    /** The part of the silence in which the store rejected this process's requests, and so probably the holder's. */
    private long excusedNanos;

    public LeaseObserver(RetryingStore store, EventLoop loop, String key, LeaseConfiguration configuration) {
        this.store = store;
        this.loop = loop;
        this.key = key;
        this.configuration = configuration;
    }

    /** Reads the lease. The result is empty if the object does not exist. */
    public CompletableFuture<Optional<Observation>> readLease() {
        return store.get(key).thenApply(object -> object.map(this::recordObservation));
    }

    /**
     * Like {@link #readLease}, for a lease that is never deleted. One whose reads keep failing counts as damaged, and so does one that
     * has disappeared since an earlier read. The ETag of that is empty.
     */
    public CompletableFuture<Optional<Observation>> readPermanentLease() {
        return store.getWithFallback(key, _ -> Optional.of(new byte[0]))
                .thenApply(object -> object.or(
                                () -> Optional.ofNullable(latest).map(_ -> new StoredObject(new byte[0], "")))
                        .map(this::recordObservation));
    }

    /** Restarts the silence timeout, because this process cannot write and the holder probably cannot either. */
    public void excuseSilence() {
        excusedNanos = latest == null ? 0 : latest.unchangedNanos();
    }

    private Observation recordObservation(StoredObject object) {
        long nowNanos = loop.getNanoTime();
        long unchangedNanos = 0;
        if (latest != null && latest.etag().equals(object.etag())) {
            // A long gap between reads means that the store or this process stalled. Counting all of it would expire
            // every healthy holder as soon as a store outage ends.
            long maxGapNanos = 2 * configuration.renewalInterval().toNanos();
            unchangedNanos = latest.unchangedNanos() + Math.min(nowNanos - latestNanos, maxGapNanos);
        }
        if (latest == null || !latest.etag().equals(object.etag())) {
            excusedNanos = 0;
        } else if (store.isThrottled() || store.findRefusal().isPresent()) {
            excusedNanos = Math.max(
                    excusedNanos,
                    Math.min(MAX_EXCUSED_SILENCE.toNanos(), excusedNanos + unchangedNanos - latest.unchangedNanos()));
        }
        latestNanos = nowNanos;
        boolean isDamaged = StoredMessages.isDamaged(key, object.body());
        LeaseRecord lease = isDamaged
                ? LeaseRecord.getDefaultInstance()
                : StoredMessages.decodeMessage(key, object.body(), LeaseRecord.parser());
        Duration elapsed = Duration.ofNanos(unchangedNanos).minus(configuration.margin());
        Duration timeout = lease.getTimeoutMillis() > 0
                ? Duration.ofMillis(lease.getTimeoutMillis())
                : configuration.silenceTimeout();
        if (isDamaged && SafetyRule.DAMAGED_LEASE_HAS_LONGEST_TIMEOUT.isEnforced()) {
            timeout = Comparators.max(timeout, Lease.MAX_STORED_EXTENDED_TIMEOUT);
        }
        boolean isExpired =
                elapsed.compareTo(SafetyRule.REVOCATION_WAITS_FOR_TIMEOUT.isEnforced() ? timeout : timeout.dividedBy(3))
                        >= 0;
        latest = new Observation(
                lease,
                object.etag(),
                unchangedNanos,
                isExpired,
                isExpired && elapsed.minusNanos(excusedNanos).compareTo(configuration.silenceTimeout()) >= 0);
        return latest;
    }
}
