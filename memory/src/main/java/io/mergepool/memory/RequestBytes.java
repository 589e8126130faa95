package io.mergepool.memory;

import java.util.concurrent.atomic.AtomicLong;

/** The bytes that one pool has granted to all reservations of one request. It also identifies that request in the pool. Thread-safe. */
final class RequestBytes {
    /** See {@link MemoryManager#setCollectsRows}. */
    volatile boolean collectsRows;

    private final AtomicLong sizeBytes = new AtomicLong();

    void addBytes(long changeBytes) {
        sizeBytes.addAndGet(changeBytes);
    }

    long getBytes() {
        return sizeBytes.get();
    }
}
