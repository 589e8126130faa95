package io.mergepool.store;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.EventLoop;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.LeaseRecord;
import io.mergepool.protocol.NodeLeaseState;
import io.mergepool.store.LeaseObserver.Observation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One term of a lease object: acquiring, then held, then ended. To contend again, create another Lease. A held lease
 * is invalid while its renewals are late, and valid again once one succeeds.
 *
 * <p>{@link #isValid} is thread-safe. Call the other methods on the event loop; futures complete there.
 */
public final class Lease {
    private record SendTime(long nanos, long epochMillis) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(Lease.class);

    private final RetryingStore store;
    private final EventLoop loop;
    private final String key;
    private final LeaseObserver observer;
    private final Runnable lossHandler;
    private final LeaseRecord.Builder record;
    private final CompletableFuture<Void> acquisition = new CompletableFuture<>();
    private final CompletableFuture<Void> termination = new CompletableFuture<>();
    private final List<CompletableFuture<Void>> unsentUpdates = new ArrayList<>();
    private volatile LeaseConfiguration configuration;
    private volatile @Nullable SendTime lastRenewal;
    private @Nullable String etag;
    private EventLoop.@Nullable Timer renewalTimer;
    private boolean isWriting;
    private LeaseRecord observedHolder = LeaseRecord.getDefaultInstance();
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
        this.record =
                holder.toBuilder().setTimeoutMillis(configuration.timeout().toMillis());
        this.lossHandler = lossHandler;
    }

    /** Waits until the object is absent, revoked or expired, takes it, and then renews it. Call it once. */
    public CompletableFuture<Void> acquire() {
        pollHolder();
        return acquisition;
    }

    /** Returns the address of the holder that this process is waiting to replace, or "" if it knows none. */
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

    /** Renews a held lease with {@code timing}. Observers learn of it only then, so use this only where two holders are safe. */
    public void changeTiming(LeaseConfiguration timing) {
        if (!timing.equals(configuration)) {
            configuration = timing;
            record.setTimeoutMillis(timing.timeout().toMillis());
            renewLease();
        }
    }

    /** Completes when this term has ended, for any reason. */
    public CompletableFuture<Void> getTermination() {
        return termination;
    }

    /** Returns whether no other process can yet consider this lease expired. */
    public boolean isValid() {
        SendTime sendTime = lastRenewal;
        // The monotonic clock of a suspended machine may stand still, so the wall clock counts too.
        return sendTime != null
                && loop.getNanoTime() - sendTime.nanos()
                        < configuration.timeout().toNanos()
                && loop.getEpochMillis() - sendTime.epochMillis()
                        < configuration.timeout().toMillis();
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
        var _ = observer.readLease().whenComplete((observation, error) -> {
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
        } else if (observation.get().lease().getHolderId().equals(record.getHolderId())) {
            // The first write landed and was revoked before its outcome was known. Revocation is final.
            loseLease();
        } else if (observation.get().isAbandoned()
                || observation.get().lease().getIsRevoked()
                || observation.get().lease().getHolderId().equals(replacedHolderId)) {
            record.setVersion(observation.get().lease().getVersion());
            writeRecord(observation.get().etag());
        } else {
            observedHolder = observation.get().lease();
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
        LeaseRecord written = record.setVersion(record.getVersion() + 1).build();
        List<CompletableFuture<Void>> updates = takeUnsentUpdates();
        SendTime sendTime = new SendTime(loop.getNanoTime(), loop.getEpochMillis());
        var _ = store.writeLease(key, StoredMessages.encodeMessage(written), expectedEtag)
                .whenComplete((result, error) -> loop.execute(() -> {
                    isWriting = false;
                    if (error == null && result.isApplied()) {
                        etag = result.current().orElseThrow().etag();
                        handleAppliedWrite(written, sendTime);
                        updates.forEach(update -> update.complete(null));
                    } else {
                        handleFailedWrite(error == null);
                        updates.forEach(update -> update.completeExceptionally(createEndedError()));
                    }
                }));
    }

    private void handleAppliedWrite(LeaseRecord written, SendTime sendTime) {
        if (termination.isDone() || written.getIsRevoked()) {
            abandon();
        } else if (record.getIsRevoked()) {
            renewLease();
        } else {
            lastRenewal = sendTime;
            Duration delay = configuration.renewalInterval().minusNanos(loop.getNanoTime() - sendTime.nanos());
            boolean hasUnsentChange =
                    !unsentUpdates.isEmpty() || written.getTimeoutMillis() != record.getTimeoutMillis();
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
