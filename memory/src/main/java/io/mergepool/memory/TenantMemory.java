package io.mergepool.memory;

import java.util.Comparator;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongSupplier;

/** One tenant's bytes in one {@link MemoryPool}. Thread-safe. */
final class TenantMemory {
    final String tenantName;

    /** The open reservations that have a cancellation handler. */
    final Set<MemoryReservation> cancellableReservations = ConcurrentHashMap.newKeySet();

    final ShareClaim claim;

    private final AtomicLongArray bytesByUse = new AtomicLongArray(MemoryUse.values().length);
    private final AtomicLong shareBytes = new AtomicLong();

    TenantMemory(String tenantName, LongSupplier nanoClock) {
        this.tenantName = tenantName;
        this.claim = new ShareClaim(nanoClock);
    }

    @SuppressWarnings("EnumOrdinal")
    void addBytes(MemoryUse use, long changeBytes) {
        bytesByUse.addAndGet(use.ordinal(), changeBytes);
        if (use.countsTowardShare) {
            shareBytes.addAndGet(changeBytes);
        }
    }

    @SuppressWarnings("EnumOrdinal")
    long getBytes(MemoryUse use) {
        return bytesByUse.get(use.ordinal());
    }

    /** Returns the bytes that count toward the tenant's share. */
    long getShareBytes() {
        return shareBytes.get();
    }

    /** Returns the bytes that cancelled reservations are about to release. */
    long sumCancelledBytes() {
        return cancellableReservations.stream()
                .filter(MemoryReservation::isCancelled)
                .mapToLong(MemoryReservation::getUsedBytes)
                .sum();
    }

    Optional<MemoryReservation> findLargestCancellableReservation() {
        return cancellableReservations.stream()
                .filter(MemoryReservation::isCancellable)
                .max(Comparator.comparingLong(MemoryReservation::getUsedBytes));
    }
}
