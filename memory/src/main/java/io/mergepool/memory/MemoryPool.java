package io.mergepool.memory;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * A node's heap or its direct memory, divided between tenants. Thread-safe.
 *
 * <p>A tenant's share is a multiple of the memory that is still free. So one tenant can use most of an idle node, and
 * no set of tenants can take the last bytes from one that holds little.
 */
final class MemoryPool {
    /** One tenant alone stops at two thirds of the available memory. */
    private static final int SHARE_TO_FREE_RATIO = 2;

    /** Reservations are cancelled while less than the capacity divided by this is free. */
    private static final int MIN_FREE_DIVISOR = 16;

    /** Arbitration is requested each time the reserved bytes have changed by the capacity divided by this. */
    private static final int STEP_DIVISOR = 64;

    /** Tenants that hold very little may exceed the capacity by the capacity divided by this. */
    private static final int OVERCOMMIT_DIVISOR = 8;

    private static final Duration RETRY_AFTER = Duration.ofMillis(500);

    final String name;
    final long capacityBytes;
    final long stepBytes;

    final AtomicLong cancellationCount = new AtomicLong();

    /** Receives the name of each refused tenant. */
    volatile Consumer<String> refusalListener = _ -> {};

    private final LongSupplier measureFreeBytes;
    private final LongSupplier nanoClock;
    private final Runnable requestArbitration;
    private final Map<String, TenantMemory> tenants = new ConcurrentHashMap<>();
    private final AtomicLong reservedBytes = new AtomicLong();

    /** The least that a tenant would have held with a reservation that was refused since the last arbitration. */
    private final AtomicLong minRefusedShareBytes = new AtomicLong(Long.MAX_VALUE);

    private volatile long arbitratedBytes;

    /** @param measureFreeBytes limits the free memory where allocations can exceed their reservations */
    MemoryPool(
            String name,
            long capacityBytes,
            LongSupplier measureFreeBytes,
            LongSupplier nanoClock,
            Runnable requestArbitration) {
        if (capacityBytes <= 0) {
            throw new IllegalArgumentException(
                    "Expected a positive capacity: pool=%s, capacityBytes=%d".formatted(name, capacityBytes));
        }
        this.name = name;
        this.measureFreeBytes = measureFreeBytes;
        this.nanoClock = nanoClock;
        this.capacityBytes = capacityBytes;
        this.stepBytes = capacityBytes / STEP_DIVISOR;
        this.requestArbitration = requestArbitration;
    }

    TenantMemory getTenant(String tenantName) {
        return tenants.computeIfAbsent(tenantName, _ -> new TenantMemory(tenantName, nanoClock));
    }

    Collection<TenantMemory> getTenants() {
        return tenants.values();
    }

    long getReservedBytes() {
        return reservedBytes.get();
    }

    /** Returns the share of the only tenant of an empty pool. No retry can reserve more. */
    long getMaxShareBytes() {
        return capacityBytes / (SHARE_TO_FREE_RATIO + 1) * SHARE_TO_FREE_RATIO;
    }

    /** Returns the bytes that no wait frees: those of the process, of schemas, and of open shards and files. */
    private long sumPermanentBytes() {
        return getTenant(MemoryManager.NO_TENANT).getBytes(MemoryUse.NETWORK)
                + tenants.values().stream()
                        .mapToLong(tenant -> tenant.getBytes(MemoryUse.METADATA))
                        .sum();
    }

    /** Throws QUERY_LIMIT_EXCEEDED if a refused request of {@code requestBytes} would also be refused by an idle node. */
    void checkRequestCanFit(long requestBytes) {
        // The margin of one step covers rounding, and the small reservations that even an idle node has.
        long idleShareBytes =
                (capacityBytes - sumPermanentBytes() - stepBytes) / (SHARE_TO_FREE_RATIO + 1) * SHARE_TO_FREE_RATIO;
        // Metadata leaves less than this only after a takeover, until the shards have moved again.
        long limitBytes = Math.max(idleShareBytes, capacityBytes / MIN_FREE_DIVISOR);
        if (requestBytes > limitBytes) {
            throw new MergepoolException(
                    ErrorCode.QUERY_LIMIT_EXCEEDED,
                    "The request needs at least %d bytes of the storage node's %s memory, which has %d for one request. Split the request, or give the node more memory"
                            .formatted(requestBytes, name, limitBytes));
        }
    }

    /** Returns whether the allocated memory leaves room for {@code sizeBytes} more, of a request that holds {@code requestBytes}. */
    private boolean hasMeasuredRoom(long sizeBytes, long minFreeBytes, long requestBytes) {
        long freeBytes = measureFreeBytes.getAsLong() - sizeBytes;
        // What an otherwise idle pool has allocated is cached buffers, which no wait frees.
        return freeBytes >= minFreeBytes
                || (freeBytes >= capacityBytes / MIN_FREE_DIVISOR
                        && reservedBytes.get() - requestBytes - sumPermanentBytes() <= stepBytes);
    }

    /**
     * Adds {@code sizeBytes} to {@code requestBytes}, unless that would take the tenant above its share.
     *
     * @param yieldsToClaim whether the tenant's {@link ShareClaim} counts toward that share
     */
    boolean tryAddBytes(
            TenantMemory tenant, MemoryUse use, long sizeBytes, RequestBytes requestBytes, boolean yieldsToClaim) {
        long withheldBytes = yieldsToClaim ? tenant.claim.computeWithheldBytes(requestBytes, sizeBytes) : 0;
        if (tryAddWithinShare(tenant, use, sizeBytes, withheldBytes, requestBytes.getBytes())) {
            requestBytes.addBytes(sizeBytes);
            if (yieldsToClaim) {
                tenant.claim.recordGrowth(requestBytes);
            }
            return true;
        }
        long neededBytes = requestBytes.getBytes() + sizeBytes;
        if (withheldBytes == 0
                && neededBytes > getMaxSmallBytes()
                && (use == MemoryUse.INGEST || use == MemoryUse.NETWORK)) {
            tenant.claim.recordRefusal(neededBytes, computeAttainableBytes(tenant, use));
        }
        return false;
    }

    private long getMaxSmallBytes() {
        return stepBytes / 4;
    }

    /** Returns what one request could reserve if the tenant released all its bytes of {@code use}. */
    private long computeAttainableBytes(TenantMemory tenant, MemoryUse use) {
        long usedBytes = tenant.getBytes(use);
        long freeBytes = capacityBytes - reservedBytes.get() + usedBytes;
        return (SHARE_TO_FREE_RATIO * freeBytes - (tenant.getShareBytes() - usedBytes)) / (SHARE_TO_FREE_RATIO + 1);
    }

    private boolean tryAddWithinShare(
            TenantMemory tenant, MemoryUse use, long sizeBytes, long withheldBytes, long requestBytes) {
        while (true) {
            long currentBytes = reservedBytes.get();
            long shareBytes = tenant.getShareBytes() + sizeBytes;
            long minFreeBytes = Math.ceilDiv(shareBytes + withheldBytes, SHARE_TO_FREE_RATIO) + withheldBytes;
            boolean isWithinShare = capacityBytes - currentBytes - sizeBytes >= minFreeBytes
                    && hasMeasuredRoom(sizeBytes, minFreeBytes, requestBytes);
            // Bytes that cannot be refused may fill the pool. Small requests then use the memory outside it.
            boolean isSmall = shareBytes <= getMaxSmallBytes()
                    && currentBytes + sizeBytes <= capacityBytes + capacityBytes / OVERCOMMIT_DIVISOR;
            if (!isSmall && !isWithinShare) {
                return false;
            }
            if (reservedBytes.compareAndSet(currentBytes, currentBytes + sizeBytes)) {
                tenant.addBytes(use, sizeBytes);
                return true;
            }
        }
    }

    void addBytes(TenantMemory tenant, MemoryUse use, long changeBytes) {
        reservedBytes.addAndGet(changeBytes);
        tenant.addBytes(use, changeBytes);
    }

    /** Follows each change. The caller holds no lock, because arbitration may run on its thread. */
    void requestArbitrationIfDue() {
        if (Math.abs(reservedBytes.get() - arbitratedBytes) > stepBytes) {
            requestArbitration.run();
        }
    }

    /** Returns the error for a refused reservation, and frees memory for its retry if another tenant holds far more. */
    MergepoolException recordRefusal(TenantMemory tenant, long sizeBytes) {
        long shareBytes = tenant.getShareBytes();
        MergepoolException error = createError(
                "Tenant %s is at its share of the storage node's %s memory: it holds %d bytes%s and needs %d more"
                        .formatted(tenant.tenantName, name, shareBytes, tenant.claim.describeClaim(), sizeBytes));
        refusalListener.accept(tenant.tenantName);
        minRefusedShareBytes.accumulateAndGet(shareBytes + sizeBytes, Math::min);
        requestArbitration.run();
        return error;
    }

    /**
     * Cancels the largest reservations of the tenant that holds most, while it is above its share and either the pool is nearly
     * full or it holds over twice what a refused tenant needs. For one thread at a time.
     */
    void cancelExcessReservations() {
        arbitratedBytes = reservedBytes.get();
        long refusedBytes = minRefusedShareBytes.getAndSet(Long.MAX_VALUE);
        long minFreeBytes = capacityBytes / MIN_FREE_DIVISOR;
        while (refusedBytes != Long.MAX_VALUE || capacityBytes - reservedBytes.get() < minFreeBytes) {
            long freeBytes = capacityBytes - reservedBytes.get();
            // A refusal can be due to allocations beyond their reservations.
            long unreservedBytes = freeBytes - Math.min(freeBytes, measureFreeBytes.getAsLong());
            TenantMemory largestTenant = null;
            long largestBytes = 0;
            for (TenantMemory tenant : tenants.values()) {
                long cancelledBytes = tenant.sumCancelledBytes();
                freeBytes += cancelledBytes;
                if (tenant.getShareBytes() - cancelledBytes > largestBytes) {
                    largestTenant = tenant;
                    largestBytes = tenant.getShareBytes() - cancelledBytes;
                }
            }
            boolean isUnfair = largestBytes / 2 > refusedBytes
                    && freeBytes - unreservedBytes < refusedBytes + refusedBytes / SHARE_TO_FREE_RATIO;
            boolean isWithinShare = largestBytes / SHARE_TO_FREE_RATIO <= freeBytes - unreservedBytes;
            // A tenant that holds less than one step is not the cause of a full pool.
            if (largestTenant == null
                    || isWithinShare
                    || largestBytes < stepBytes
                    || (freeBytes >= minFreeBytes && !isUnfair)) {
                return;
            }
            Optional<MemoryReservation> reservation = largestTenant.findLargestCancellableReservation();
            if (reservation.isEmpty()) {
                return;
            }
            cancellationCount.incrementAndGet();
            reservation
                    .get()
                    .cancelReservation(createError(
                            "The request was cancelled because tenant %s holds the most of the storage node's %s memory: %d bytes"
                                    .formatted(largestTenant.tenantName, name, largestBytes)));
        }
    }

    private MergepoolException createError(String cause) {
        return new MergepoolException(
                ErrorCode.RETRY_LATER,
                "%s, with %d of %d bytes free. Retry after %d ms"
                        .formatted(
                                cause,
                                Math.max(
                                        0, Math.min(capacityBytes - reservedBytes.get(), measureFreeBytes.getAsLong())),
                                capacityBytes,
                                RETRY_AFTER.toMillis()),
                null,
                RETRY_AFTER);
    }
}
