package io.mergepool.blobserver.network;

import io.mergepool.blobserver.S3Error;
import io.mergepool.blobserver.disk.Chunks;
import java.util.concurrent.Semaphore;

/** Bounds the memory of transfers. Latency-critical ones have their own share, which bulk ones cannot exhaust. */
public final class TransferBudget {
    /** The chunk being filled or sent, and those in flight to disks and peers. */
    public static final int MAX_CHUNKS_PER_TRANSFER = 3;

    private static final int CRITICAL_BYTES = 96 << 20;
    private static final int BULK_BYTES = 288 << 20;
    public static final int TOTAL_BYTES = CRITICAL_BYTES + BULK_BYTES;

    private final Semaphore criticalBytes = new Semaphore(CRITICAL_BYTES);
    private final Semaphore bulkBytes = new Semaphore(BULK_BYTES);

    /** Returns the action that ends the reservation. Throws a 503 S3Error if the share is exhausted. */
    public Runnable reserveMemory(long transferBytes, boolean isLatencyCritical) {
        Semaphore share = isLatencyCritical ? criticalBytes : bulkBytes;
        int byteCount =
                (int) Math.min(transferBytes + Chunks.PAGE_BYTES, MAX_CHUNKS_PER_TRANSFER * Chunks.MAX_CHUNK_BYTES);
        if (!share.tryAcquire(byteCount)) {
            throw new S3Error(
                    503,
                    "SlowDown",
                    "Transfers in progress use all %d buffer bytes"
                            .formatted(isLatencyCritical ? CRITICAL_BYTES : BULK_BYTES));
        }
        return () -> share.release(byteCount);
    }
}
