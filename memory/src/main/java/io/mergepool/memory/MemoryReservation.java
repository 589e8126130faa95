package io.mergepool.memory;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The memory of one request or structure. Reserve bytes before allocating them; closing releases them all. Thread-safe.
 *
 * <p>A reservation takes slightly more from its pool than it uses, so most calls change no shared counter.
 */
public final class MemoryReservation implements AutoCloseable {
    private static final long MIN_GRANULE_BYTES = 1024;
    private static final int GRANULE_SHIFT = 6;

    /** The messages and the planning of a query are smaller, so no claim refuses it. */
    private static final long MIN_YIELDING_INGEST_BYTES = 1 << 20;

    private final MemoryPool pool;
    private final TenantMemory tenant;
    private final MemoryUse use;
    private final long limitBytes;

    private final RequestBytes requestBytes;

    private final @Nullable MemoryReservation parent;

    /** Its monitor guards every change of this reservation. */
    private final MemoryReservation root;

    private volatile long usedBytes;
    private boolean isClosed;

    // These are set only in the root.
    private long grantedBytes;
    private @Nullable Consumer<MergepoolException> cancellationHandler;
    private volatile long minCancellableBytes = 1;
    private long minYieldingBytes;
    private volatile @Nullable MergepoolException cancellationError;

    MemoryReservation(
            MemoryPool pool,
            TenantMemory tenant,
            MemoryUse use,
            long limitBytes,
            RequestBytes requestBytes,
            @Nullable MemoryReservation parent) {
        this.pool = pool;
        this.tenant = tenant;
        this.use = use;
        this.limitBytes = limitBytes;
        this.requestBytes = requestBytes;
        this.parent = parent;
        this.minYieldingBytes = use == MemoryUse.INGEST ? MIN_YIELDING_INGEST_BYTES : Long.MAX_VALUE;
        this.root = parent == null ? this : parent.root;
    }

    /** Returns a reservation whose bytes also count as this one's, and that can be closed earlier. */
    public MemoryReservation createChild() {
        return new MemoryReservation(pool, tenant, use, limitBytes, requestBytes, this);
    }

    /**
     * Reserves {@code sizeBytes} more, or nothing if it throws.
     *
     * @throws MergepoolException QUERY_LIMIT_EXCEEDED above the reservation's limit, or if no wait can make its request fit; RETRY_LATER if the tenant is at its
     *     share or the reservation is cancelled
     */
    public void reserveBytes(long sizeBytes) {
        if (tryReserveBytes(sizeBytes)) {
            return;
        }
        checkNotCancelled();
        if (sizeBytes > limitBytes - root.usedBytes) {
            throw new MergepoolException(
                    ErrorCode.QUERY_LIMIT_EXCEEDED,
                    "The request exceeded its memory limit of %d bytes: it holds %d and needs %d more"
                            .formatted(limitBytes, root.usedBytes, sizeBytes));
        }
        if (use.countsTowardShare) {
            pool.checkRequestCanFit(requestBytes.getBytes() + sizeBytes);
        }
        throw pool.recordRefusal(tenant, sizeBytes);
    }

    /** Returns false where {@link #reserveBytes} would throw. */
    public boolean tryReserveBytes(long sizeBytes) {
        synchronized (root) {
            if (isCancelled() || sizeBytes > limitBytes - root.usedBytes) {
                return false;
            }
            long missingBytes = isOpen() ? roundUp(root.usedBytes + sizeBytes) - root.grantedBytes : 0;
            if (missingBytes > 0) {
                boolean yieldsToClaim = root.usedBytes + sizeBytes >= root.minYieldingBytes;
                if (!pool.tryAddBytes(tenant, use, missingBytes, requestBytes, yieldsToClaim)) {
                    return false;
                }
                root.grantedBytes += missingBytes;
            }
            addBytes(sizeBytes);
        }
        pool.requestArbitrationIfDue();
        return true;
    }

    /** Reserves bytes that cannot be refused, such as acknowledged rows. Caches and other requests yield to them. */
    public void forceReserveBytes(long sizeBytes) {
        synchronized (root) {
            addBytes(sizeBytes);
        }
        pool.requestArbitrationIfDue();
    }

    /** Has no effect after {@link #close}, which has released the bytes already. */
    public void releaseBytes(long sizeBytes) {
        forceReserveBytes(-sizeBytes);
    }

    /** Releases bytes, or reserves them as {@link #forceReserveBytes} does, to hold exactly {@code sizeBytes}. */
    public void setBytes(long sizeBytes) {
        synchronized (root) {
            addBytes(sizeBytes - usedBytes);
        }
        pool.requestArbitrationIfDue();
    }

    /** Like {@link #setBytes}, but an increase may be refused as by {@link #reserveBytes}. For one thread at a time. */
    public void resizeReservation(long sizeBytes) {
        long changeBytes = sizeBytes - usedBytes;
        if (changeBytes > 0) {
            reserveBytes(changeBytes);
        } else if (changeBytes < 0) {
            releaseBytes(-changeBytes);
        }
    }

    public long getLimitBytes() {
        return limitBytes;
    }

    public long getUsedBytes() {
        return usedBytes;
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // The caller holds the root's monitor.
    private void addBytes(long changeBytes) {
        if (!isOpen()) {
            return;
        }
        if (usedBytes + changeBytes < 0) {
            throw new IllegalStateException("Released more than is reserved: sizeBytes=%d, usedBytes=%d, use=%s"
                    .formatted(-changeBytes, usedBytes, use));
        }
        for (MemoryReservation current = this; current != null; current = current.parent) {
            current.usedBytes += changeBytes;
        }
        long grantChangeBytes = roundUp(root.usedBytes) - root.grantedBytes;
        if (grantChangeBytes != 0) {
            root.grantedBytes += grantChangeBytes;
            requestBytes.addBytes(grantChangeBytes);
            pool.addBytes(tenant, use, grantChangeBytes);
        }
    }

    private boolean isOpen() {
        return !isClosed && (parent == null || parent.isOpen());
    }

    private static long roundUp(long sizeBytes) {
        long granuleBytes = Math.max(MIN_GRANULE_BYTES, Long.highestOneBit(sizeBytes) >> GRANULE_SHIFT);
        return (sizeBytes + granuleBytes - 1) & -granuleBytes;
    }

    /**
     * Lets the manager cancel this reservation, with its parents and children, if the tenant holds too much. {@code
     * handler} then receives the error for the client, on the manager's thread or at once. It must not block, and must cause
     * {@link #close} without any action of the client.
     */
    public void setCancellationHandler(Consumer<MergepoolException> handler) {
        MergepoolException error;
        synchronized (root) {
            if (isOpen()) {
                root.cancellationHandler = handler;
                tenant.cancellableReservations.add(root);
            }
            error = root.cancellationError;
        }
        if (error != null) {
            handler.accept(error);
        }
    }

    /** Exempts this reservation from cancellation while it holds less than {@code sizeBytes}. */
    public void setMinCancellableBytes(long sizeBytes) {
        root.minCancellableBytes = sizeBytes;
    }

    /** From {@code sizeBytes} on, this reservation leaves free what a larger, refused request of its tenant has claimed. */
    public void setMinYieldingBytes(long sizeBytes) {
        synchronized (root) {
            root.minYieldingBytes = sizeBytes;
        }
    }

    boolean isCancellable() {
        return !isCancelled() && usedBytes >= minCancellableBytes;
    }

    /** Throws the error with which the reservation was cancelled, if it was. */
    public void checkNotCancelled() {
        MergepoolException error = root.cancellationError;
        if (error != null) {
            throw error;
        }
    }

    public boolean isCancelled() {
        return root.cancellationError != null;
    }

    void cancelReservation(MergepoolException error) {
        Consumer<MergepoolException> handler;
        synchronized (root) {
            cancellationError = error;
            handler = cancellationHandler;
        }
        if (handler != null) {
            handler.accept(error);
        }
    }

    @Override
    public void close() {
        synchronized (root) {
            addBytes(-usedBytes);
            isClosed = true;
            if (cancellationHandler != null) {
                cancellationHandler = null;
                tenant.cancellableReservations.remove(this);
            }
        }
        pool.requestArbitrationIfDue();
    }
}
