package io.mergepool.memory;

import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The part of a tenant's share that its smaller writes leave free after a large request was refused. The retry of that request cannot be
 * identified, so the tenant's largest write may use the claim, and so may each write while it collects its rows. Thread-safe.
 */
final class ShareClaim {
    /** Covers several retries, because one can be refused before it is the largest write. */
    static final Duration TIMEOUT = Duration.ofSeconds(10);

    /** A write that has received its rows still needs a concatenated and an encoded copy. */
    private static final int CLAIM_TO_REFUSED_RATIO = 3;

    /** A write that has started to stage its rows holds at least its earlier size divided by this. */
    private static final int STAGING_DIVISOR = 4;

    private final LongSupplier nanoClock;

    /** 0 if there is no claim. */
    private volatile long claimedBytes;

    /** The most that a refused request has needed. */
    private long refusedBytes;

    private long expiryNanos;
    private @Nullable RequestBytes largestRequest;

    ShareClaim(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    /**
     * @param neededBytes what the refused request would have held
     * @param attainableBytes the share that the tenant would have without its requests. Other writes keep half of what exceeds {@code
     *     neededBytes}, because the retry starts as one of them
     */
    synchronized void recordRefusal(long neededBytes, long attainableBytes) {
        removeIfExpired();
        if (neededBytes <= attainableBytes && neededBytes >= refusedBytes / 2) {
            refusedBytes = Math.min(Math.max(refusedBytes, neededBytes), attainableBytes);
            claimedBytes = Math.min(CLAIM_TO_REFUSED_RATIO * refusedBytes, (refusedBytes + attainableBytes) / 2);
            renewClaim();
        }
    }

    /** Returns the bytes of the share that {@code request} must leave free if it grows by {@code sizeBytes}. */
    long computeWithheldBytes(RequestBytes request, long sizeBytes) {
        if (claimedBytes == 0 || request.collectsRows) {
            return 0;
        }
        synchronized (this) {
            removeIfExpired();
            long largestBytes = getLargestBytes();
            return request.getBytes() + sizeBytes > largestBytes ? 0 : Math.max(0, claimedBytes - largestBytes);
        }
    }

    /** Call it after {@code request} has grown. A large write keeps the claim for as long as it collects rows. */
    void recordGrowth(RequestBytes request) {
        if (claimedBytes == 0) {
            return;
        }
        synchronized (this) {
            removeIfExpired();
            if (request.getBytes() > getLargestBytes()) {
                largestRequest = request;
            }
            if (request.collectsRows && request.getBytes() >= refusedBytes / STAGING_DIVISOR) {
                renewClaim();
            }
        }
    }

    /** Returns a clause for the message of a refusal, or an empty string. */
    synchronized String describeClaim() {
        removeIfExpired();
        return claimedBytes == 0 ? "" : ", keeps %d for its largest write,".formatted(claimedBytes);
    }

    private long getLargestBytes() {
        return largestRequest == null ? 0 : largestRequest.getBytes();
    }

    private void renewClaim() {
        expiryNanos = nanoClock.getAsLong() + TIMEOUT.toNanos();
    }

    private void removeIfExpired() {
        if (nanoClock.getAsLong() - expiryNanos >= 0) {
            claimedBytes = 0;
            refusedBytes = 0;
            largestRequest = null;
        }
    }
}
