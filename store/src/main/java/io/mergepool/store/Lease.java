package io.mergepool.store;

import com.google.common.collect.Comparators;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.EventLoop;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.LeaseRecord;
import io.mergepool.protocol.NodeLeaseState;
import io.mergepool.store.LeaseObserver.Observation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One term of a lease object: acquiring, then held, then ended. To contend again, create another Lease. A held lease
 * is invalid while its renewals are late, and valid again once one succeeds. On a slow store, the holder stores a longer
 * timeout.
 *
 * <p>{@link #isValid} is thread-safe. Call the other methods on the event loop; futures complete there.
 */
public final class Lease {
    private record Renewal(SendTime sendTime, Duration timeout) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(Lease.class);

    /** A renewal is trusted until the next one has returned, which takes two latencies. */
    private static final double TIMEOUT_PER_LATENCY = 2.5;

    private static final Duration MAX_EXTENDED_TIMEOUT = Duration.ofSeconds(9);
    private static final int EXTENSION_PER_MARGIN = 10;
    static final Duration MAX_STORED_EXTENDED_TIMEOUT =
            MAX_EXTENDED_TIMEOUT.plus(MAX_EXTENDED_TIMEOUT.dividedBy(EXTENSION_PER_MARGIN));

    private final RetryingStore store;
    private final EventLoop loop;
    private final String key;
    private final LeaseObserver observer;
    private final Runnable lossHandler;
    private final LeaseRecord.Builder record;
    private final CompletableFuture<Void> acquisition = new CompletableFuture<>();
    private final CompletableFuture<Void> termination = new CompletableFuture<>();
    private final List<CompletableFuture<Void>> unsentUpdates = new ArrayList<>();
    private LeaseConfiguration configuration;
    private volatile @Nullable Renewal lastRenewal;
    /** The latest result of {@link #promiseExpiryNanos}. Guarded by this. */
    private long promisedExpiryNanos;

    private long lastLatencyNanos;
    /** The shorter of the last two latencies, so that a single stall extends no timeout. */
    private long sustainedLatencyNanos;

    private @Nullable String etag;
    private EventLoop.@Nullable Timer renewalTimer;
    private boolean isWriting;
    private boolean hasUnsentTiming;
    private LeaseRecord observedHolder = LeaseRecord.getDefaultInstance();
    private @Nullable String firstObservedEtag;
    private @Nullable String replacedHolderId;

    /**
     * @param holder has a holder_id unique to this process incarnation, and its address
     * @param lossHandler runs on the event loop if another process revokes or takes the held lease
     */
    public Lease(
            RetryingStore store,
            EventLoop loop,
            String key,
            LeaseConfiguration configuration,
            LeaseRecord holder,
            Runnable lossHandler) {
        this.store = store;
        this.loop = loop.getUrgentView();
        this.key = key;
        this.configuration = configuration;
        this.observer = new LeaseObserver(store, loop, key, configuration);
        this.record = holder.toBuilder();
        this.lossHandler = lossHandler;
        this.promisedExpiryNanos = loop.getNanoTime();
    }

    /** Waits until the object is absent, revoked or expired, takes it, and then renews it. Call it once. */
    public CompletableFuture<Void> acquire() {
        pollHolder();
        return acquisition;
    }

    /**
     * Returns the address of the holder that this process is waiting to replace, or "" until it has seen that holder write the
     * lease. In a copy of a bucket, the lease names a holder that uses the original.
     */
    public String getObservedAddress() {
        return acquisition.isDone() ? "" : observedHolder.getAddress();
    }

    /**
     * Takes the lease from the observed holder without waiting for the timeout, if that holder is at {@code address}. A
     * holder that is alive considers its lease valid until its next renewal, so use this only where two holders are safe.
     */
    public void replaceHolder(String address) {
        if (address.equals(getObservedAddress())) {
            replacedHolderId = observedHolder.getHolderId();
        }
    }

    /** Renews a held lease with {@code timing}.  */
    public void changeTiming(LeaseConfiguration timing) {
        if (!timing.equals(configuration)) {
            configuration = timing;
            hasUnsentTiming = true;
            renewLease();
        }
    }

    /** Completes when this term has ended, for any reason. */
    public CompletableFuture<Void> getTermination() {
        return termination;
    }

    /** Returns whether no other process can yet consider this lease expired. */
    public boolean isValid() {
        Renewal renewal = lastRenewal;
        return renewal != null && renewal.sendTime().isWithin(loop, renewal.timeout());
    }

    /** Returns whether the lease is valid, or would be with a timeout of {@code minTimeout}. Thread-safe. */
    public boolean isRenewedWithin(Duration minTimeout) {
        Renewal renewal = lastRenewal;
        return renewal != null && renewal.sendTime().isWithin(loop, Comparators.max(renewal.timeout(), minTimeout));
    }

    /**
     * Returns a time on the monotonic clock before which no observer revokes the lease, unless the machine is suspended. The timeouts of
     * later renewals cover that time too. Thread-safe.
     */
    public synchronized OptionalLong promiseExpiryNanos() {
        Renewal renewal = lastRenewal;
        if (renewal == null) {
            return OptionalLong.empty();
        }
        long expiryNanos = renewal.sendTime().computeExpiryNanos(loop, renewal.timeout());
        if (expiryNanos - promisedExpiryNanos > 0) {
            promisedExpiryNanos = expiryNanos;
        }
        return OptionalLong.of(expiryNanos);
    }

    /** Returns whether the lease is held, but invalid because its renewal is late. */
    public boolean isOverdue() {
        return lastRenewal != null && !isValid();
    }

    /**
     * Completes once {@code state} or a later one is stored. Fails with FENCED if the lease ends first.
     *
     * @param isUrgent if false, the state waits for the next periodic renewal
     */
    public CompletableFuture<Void> storeNodeState(NodeLeaseState state, boolean isUrgent) {
        if (termination.isDone()) {
            return CompletableFuture.failedFuture(createEndedError());
        }
        record.setNode(state);
        CompletableFuture<Void> update = new CompletableFuture<>();
        unsentUpdates.add(update);
        if (isUrgent) {
            renewLease();
        }
        return update;
    }

    /** Invalidates the lease at once and marks it revoked, so that a successor need not wait for the timeout. */
    public CompletableFuture<Void> release() {
        record.setIsRevoked(true);
        lastRenewal = null;
        if (etag == null && !isWriting) {
            abandon();
        }
        renewLease();
        return termination;
    }

    /** Invalidates the lease and stops renewing it, without writing. */
    public void abandon() {
        lastRenewal = null;
        termination.complete(null);
        acquisition.completeExceptionally(createEndedError());
        List<CompletableFuture<Void>> updates = takeUnsentUpdates();
        updates.forEach(update -> update.completeExceptionally(createEndedError()));
    }

    private void pollHolder() {
        if (termination.isDone()) {
            return;
        }
        long startNanos = loop.getNanoTime();
        var _ = observer.readLease().whenComplete((observation, error) -> {
            recordLatency(startNanos);
            if (error != null) {
                acquisition.completeExceptionally(error);
                abandon();
            } else if (!termination.isDone()) {
                contendForLease(observation);
            }
        });
    }

    private void contendForLease(Optional<Observation> observation) {
        if (observation.isEmpty()) {
            writeRecord(null);
        } else if (observation.get().lease().getHolderId().equals(record.getHolderId())
                && SafetyRule.REVOKED_LEASE_IS_NEVER_RETAKEN.isEnforced()) {
            // The first write landed and was revoked before its outcome was known. Revocation is final.
            loseLease();
        } else if (observation.get().isAbandoned()
                || observation.get().lease().getIsRevoked()
                || observation.get().lease().getHolderId().equals(replacedHolderId)) {
            record.setVersion(observation.get().lease().getVersion());
            writeRecord(observation.get().etag());
        } else {
            if (firstObservedEtag == null) {
                firstObservedEtag = observation.get().etag();
            } else if (!firstObservedEtag.equals(observation.get().etag())) {
                observedHolder = observation.get().lease();
            }
            loop.schedule(configuration.renewalInterval().dividedBy(2), this::pollHolder);
        }
    }

    private void renewLease() {
        if (etag != null && !isWriting && !termination.isDone()) {
            writeRecord(etag);
        }
    }

    private void writeRecord(@Nullable String expectedEtag) {
        if (renewalTimer != null) {
            renewalTimer.cancel();
        }
        isWriting = true;
        hasUnsentTiming = false;
        Duration timeout = selectNextTimeout();
        // The observers' margin covers different clock rates only over the configured timeout.
        Duration extraMargin = SafetyRule.LEASE_MARGIN_GROWS_WITH_TIMEOUT.isEnforced()
                ? timeout.minus(configuration.timeout()).dividedBy(EXTENSION_PER_MARGIN)
                : Duration.ZERO;
        Duration storedTimeout = SafetyRule.LEASE_STORES_EXTENDED_TIMEOUT.isEnforced()
                ? timeout.plus(extraMargin)
                : configuration.timeout();
        LeaseRecord written = record.setVersion(record.getVersion() + 1)
                .setTimeoutMillis(storedTimeout.toMillis())
                .build();
        List<CompletableFuture<Void>> updates = takeUnsentUpdates();

        var _ = store.writeLease(key, StoredMessages.encodeMessage(key, written), expectedEtag)
                .whenComplete((write, error) -> loop.execute(() -> {
                    isWriting = false;
                    if (error == null && write.result().isApplied()) {
                        etag = write.result().current().orElseThrow().etag();
                        handleAppliedWrite(written, new Renewal(write.sendTime(), timeout));
                        updates.forEach(update -> update.complete(null));
                    } else {
                        handleFailedWrite(error == null);
                        updates.forEach(update -> update.completeExceptionally(createEndedError()));
                    }
                }));
    }

    /** Returns the timeout of a renewal that is sent now. */
    private synchronized Duration selectNextTimeout() {
        Duration timeout = SafetyRule.RENEWAL_COVERS_PROMISED_EXPIRY.isEnforced()
                ? Comparators.max(computeTimeout(), Duration.ofNanos(promisedExpiryNanos - loop.getNanoTime()))
                : computeTimeout();
        Renewal previous = lastRenewal;
        if (previous != null
                && timeout.compareTo(previous.timeout()) < 0
                && SafetyRule.SHORTER_TIMEOUT_APPLIES_WHEN_SENT.isEnforced()) {
            // Observers apply the shorter timeout as soon as the write lands, whenever its response arrives.
            lastRenewal = new Renewal(previous.sendTime(), timeout);
        }
        return timeout;
    }

    private void recordLatency(long startNanos) {
        long latencyNanos = loop.getNanoTime() - startNanos;
        sustainedLatencyNanos = Math.min(lastLatencyNanos, latencyNanos);
        lastLatencyNanos = latencyNanos;
    }

    private Duration computeTimeout() {
        Duration extended = Duration.ofNanos((long) (TIMEOUT_PER_LATENCY * sustainedLatencyNanos));
        return Comparators.max(configuration.timeout(), Comparators.min(extended, MAX_EXTENDED_TIMEOUT));
    }

    private void handleAppliedWrite(LeaseRecord written, Renewal renewal) {
        if (termination.isDone() || written.getIsRevoked()) {
            abandon();
        } else if (record.getIsRevoked()) {
            renewLease();
        } else {
            SendTime sendTime = renewal.sendTime();
            lastRenewal = SafetyRule.LEASE_COUNTS_FROM_SEND_TIME.isEnforced()
                    ? renewal
                    : new Renewal(SendTime.readClocks(loop), renewal.timeout());
            recordLatency(sendTime.nanos());
            Duration delay = configuration.renewalInterval().minusNanos(loop.getNanoTime() - sendTime.nanos());
            boolean hasUnsentChange = !unsentUpdates.isEmpty() || hasUnsentTiming;
            renewalTimer =
                    loop.schedule(delay.isNegative() || hasUnsentChange ? Duration.ZERO : delay, this::renewLease);
            acquisition.complete(null);
        }
    }

    private void handleFailedWrite(boolean isConflict) {
        if (!isConflict || termination.isDone() || record.getIsRevoked()) {
            abandon();
        } else if (etag == null) {
            pollHolder();
        } else {
            loseLease();
        }
    }

    private void loseLease() {
        LOGGER.warn("Lost lease {}: another process revoked or took it", key);
        lastRenewal = null;
        lossHandler.run();
        abandon();
    }

    private List<CompletableFuture<Void>> takeUnsentUpdates() {
        List<CompletableFuture<Void>> updates = List.copyOf(unsentUpdates);
        unsentUpdates.clear();
        return updates;
    }

    private MergepoolException createEndedError() {
        return new MergepoolException(ErrorCode.FENCED, "Lease " + key + " has ended");
    }
}
