package io.mergepool.scheduler;

import io.mergepool.common.EventLoop;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.LeaseRecord;
import io.mergepool.store.Lease;
import io.mergepool.store.LeaseConfiguration;
import io.mergepool.store.ObjectStore.StoredObject;
import io.mergepool.store.RetryingStore;
import io.mergepool.store.StoredMessages;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps this scheduler active while it holds the leadership lease. Confined to the event loop. */
final class LeaderElection {
    private static final Logger LOGGER = LoggerFactory.getLogger(LeaderElection.class);
    private static final String LEASE_KEY = "scheduler/leader";
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);
    private static final Duration CONTENTION_DELAY = Duration.ofSeconds(1);

    /** Shorter than a node's lease: two active schedulers cost fairness for a moment, but never data. */
    private static final LeaseConfiguration LEASE_CONFIGURATION = new LeaseConfiguration(
            Duration.ofMillis(400), Duration.ofMillis(1500), Duration.ofMillis(1500), Duration.ofMillis(100));

    /** An idle pool has no job that a slower failover would delay, and its renewals cost a tenth. */
    private static final LeaseConfiguration IDLE_LEASE_CONFIGURATION = new LeaseConfiguration(
            Duration.ofSeconds(4), Duration.ofSeconds(6), Duration.ofSeconds(6), Duration.ofMillis(100));

    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(40);

    /** While renewals are late and no successor is known, the term continues for this long. */
    private static final Duration STORE_OUTAGE_TOLERANCE = Duration.ofSeconds(3);

    /** Longer than any timeout that a holder stores. */
    private static final Duration UNREADABLE_LEASE_TIMEOUT = Duration.ofSeconds(10);

    private static final Duration READABILITY_CHECK_INTERVAL = Duration.ofSeconds(2);

    private final RetryingStore store;
    private final EventLoop loop;
    private final String address;
    private final LongSupplier assignmentCount;
    private final Consumer<Boolean> leadershipListener;
    private final Consumer<String> leaderAddressListener;
    private @Nullable Lease lease;
    private long activeUntilNanos;
    private long lastAssignmentCount;
    private long lastActivityNanos;
    private boolean hasResigned;
    private @Nullable String unreadableEtag;
    private long unreadableSinceNanos;

    /** @param leaderAddressListener receives the address of the other scheduler that holds the lease, or "" */
    LeaderElection(
            RetryingStore store,
            EventLoop loop,
            String address,
            LongSupplier assignmentCount,
            Consumer<Boolean> leadershipListener,
            Consumer<String> leaderAddressListener) {
        this.store = store;
        this.loop = loop;
        this.address = address;
        this.activeUntilNanos = loop.getNanoTime();
        this.assignmentCount = assignmentCount;
        this.lastActivityNanos = activeUntilNanos;
        this.leadershipListener = leadershipListener;
        this.leaderAddressListener = leaderAddressListener;
    }

    void start() {
        contendForLease();
        checkLease();
        checkLeaseReadable();
    }

    /** Releases the lease, so that the standby takes over without waiting for the timeout. */
    CompletableFuture<Void> resign() {
        hasResigned = true;
        leadershipListener.accept(false);
        return lease == null ? CompletableFuture.completedFuture(null) : lease.release();
    }

    /** Takes over without waiting for the lease timeout, if the leader at {@code leaderAddress} still holds the lease. */
    void handleLeaderExit(String leaderAddress) {
        if (lease != null) {
            lease.replaceHolder(leaderAddress);
        }
    }

    private void contendForLease() {
        if (hasResigned) {
            return;
        }
        LeaseRecord holder = LeaseRecord.newBuilder()
                .setHolderId(UUID.randomUUID().toString())
                .setAddress(address)
                .build();
        lease = new Lease(
                store, loop, LEASE_KEY, LEASE_CONFIGURATION, holder, () -> activeUntilNanos = loop.getNanoTime());
        var _ = lease.acquire().exceptionally(error -> {
            if (!hasResigned) {
                LOGGER.error("Cannot acquire the leadership lease: key={}, cause={}", LEASE_KEY, error.getMessage());
            }
            return null;
        });
        var _ = lease.getTermination().thenRun(() -> loop.schedule(CONTENTION_DELAY, this::contendForLease));
    }

    /** A body that the store keeps failing to read counts as empty, and so as damaged. */
    private void checkLeaseReadable() {
        if (hasResigned) {
            return;
        }
        CompletableFuture<Optional<StoredObject>> read = lease != null && lease.isValid()
                ? CompletableFuture.completedFuture(Optional.empty())
                : store.getWithFallback(LEASE_KEY, _ -> Optional.of(new byte[0]));
        var _ = read.thenAccept(object -> {
            object.filter(stored -> !isDecodable(stored)).ifPresent(this::revokeUnreadableLease);
            loop.schedule(READABILITY_CHECK_INTERVAL, this::checkLeaseReadable);
        });
    }

    private static boolean isDecodable(StoredObject object) {
        try {
            var _ = StoredMessages.decodeMessage(LEASE_KEY, object.body(), LeaseRecord.parser());
            return true;
        } catch (MergepoolException _) {
            return false;
        }
    }

    /** A later release may hold a lease that this one cannot read, so only one that has stopped changing is replaced. */
    private void revokeUnreadableLease(StoredObject unreadable) {
        if (!unreadable.etag().equals(unreadableEtag)) {
            unreadableEtag = unreadable.etag();
            unreadableSinceNanos = loop.getNanoTime();
        } else if (loop.getNanoTime() - unreadableSinceNanos >= UNREADABLE_LEASE_TIMEOUT.toNanos()) {
            LOGGER.warn("Replacing the unreadable leadership lease: key={}", LEASE_KEY);
            LeaseRecord revoked = LeaseRecord.newBuilder().setIsRevoked(true).build();
            var _ = store.writeConditionally(
                    LEASE_KEY, StoredMessages.encodeMessage(LEASE_KEY, revoked), unreadable.etag());
        }
    }

    private boolean isIdle() {
        long currentCount = assignmentCount.getAsLong();
        if (currentCount != lastAssignmentCount) {
            lastAssignmentCount = currentCount;
            lastActivityNanos = loop.getNanoTime();
        }
        return loop.getNanoTime() - lastActivityNanos > IDLE_TIMEOUT.toNanos();
    }

    private void checkLease() {
        if (lease != null && lease.isValid()) {
            activeUntilNanos = loop.getNanoTime() + STORE_OUTAGE_TOLERANCE.toNanos();
            lease.changeTiming(isIdle() ? IDLE_LEASE_CONFIGURATION : LEASE_CONFIGURATION);
        } else {
            lastActivityNanos = loop.getNanoTime();
        }
        leadershipListener.accept(!hasResigned && activeUntilNanos - loop.getNanoTime() > 0);
        String holderAddress = lease == null ? "" : lease.getObservedAddress();
        leaderAddressListener.accept(holderAddress.equals(address) ? "" : holderAddress);
        loop.schedule(CHECK_INTERVAL, this::checkLease);
    }
}
