package io.mergepool.storage;

import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides how long a shard retains its superseded states, and charges its tenant for them. Retention only saves queries a
 * restart, so it yields to any shortage of memory. For one thread, except for {@link #addBoundaries}.
 */
public final class StateRetention {
    /** Covers the time from the leader's answer to a coordinator until the query reaches this node. */
    static final Duration RETENTION_DURATION = Duration.ofSeconds(1);

    /** A shard retains states only this long after a read at a position that another call had chosen. */
    static final Duration DEMAND_DURATION = Duration.ofSeconds(60);

    private static final double MAX_HEAP_FRACTION = 1.0 / 32;

    private final StateHistory history;
    private final MemoryManager memory;
    private final String tenantName;
    private final LongSupplier nanoClock;
    private volatile long demandEndNanos;
    private @Nullable MemoryReservation reservation;

    public StateRetention(StateHistory history, MemoryManager memory, String tenantName, LongSupplier nanoClock) {
        this.history = history;
        this.memory = memory;
        this.tenantName = tenantName;
        this.nanoClock = nanoClock;
        this.demandEndNanos = nanoClock.getAsLong();
    }

    /** See {@link StateHistory#holdState}. */
    public StateHistory.Hold holdState(long position) {
        demandEndNanos = nanoClock.getAsLong() + DEMAND_DURATION.toNanos();
        return history.holdState(position);
    }

    /** See {@link StateHistory#addBoundaries}. */
    public void addBoundaries(List<StateHistory.Boundary> boundaries) {
        history.addBoundaries(boundaries, nanoClock.getAsLong());
        discardExpiredStates();
    }

    private void discardExpiredStates() {
        long nowNanos = nanoClock.getAsLong();
        history.discardStates(nowNanos - demandEndNanos < 0 ? nowNanos - RETENTION_DURATION.toNanos() : nowNanos);
    }

    public void handleTick() {
        discardExpiredStates();
        long retainedBytes = history.measureRetainedBytes();
        releaseMemory();
        if (retainedBytes == 0) {
            return;
        }
        reservation = memory.createReservation(tenantName, MemoryUse.SNAPSHOT);
        reservation.setCancellationHandler(_ -> history.revokeStates());
        if (retainedBytes > MAX_HEAP_FRACTION * (double) memory.getHeapCapacityBytes()
                || !reservation.tryReserveBytes(retainedBytes)) {
            history.discardStates(nanoClock.getAsLong());
            reservation.setBytes(history.measureRetainedBytes());
        }
    }

    public void releaseMemory() {
        if (reservation != null) {
            reservation.close();
            reservation = null;
        }
    }
}
