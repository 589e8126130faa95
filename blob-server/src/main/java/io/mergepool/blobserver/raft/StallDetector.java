package io.mergepool.blobserver.raft;

import java.time.Duration;

/** Measures for how long the Raft log's flush index has stayed below an index that it should reach. Thread-safe. */
final class StallDetector {
    private final Duration timeout;
    private boolean isBehind;
    private long observedFlushIndex;
    private long behindSinceNanos;

    StallDetector(Duration timeout) {
        this.timeout = timeout;
    }

    /** Returns whether {@code flushIndex} has been unchanged and below {@code targetIndex} in all calls for the timeout. */
    synchronized boolean checkStall(long flushIndex, long targetIndex, long nowNanos) {
        if (!isBehind || flushIndex != observedFlushIndex) {
            observedFlushIndex = flushIndex;
            behindSinceNanos = nowNanos;
        }
        isBehind = flushIndex < targetIndex;
        return isBehind && nowNanos - behindSinceNanos >= timeout.toNanos();
    }
}
