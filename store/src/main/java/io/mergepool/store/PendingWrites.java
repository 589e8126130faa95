package io.mergepool.store;

import io.mergepool.common.EventLoop;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The writes of a {@link RetryingStore} whose outcome is not known yet, oldest first. Thread-safe. */
public final class PendingWrites {
    /** The lowest upload rate that is no fault. */
    private static final long MIN_BYTES_PER_MILLI = 10_000;

    /** Compares by identity. */
    public final class Write {
        private final long startNanos = loop.getNanoTime();
        private final int sizeBytes;

        private Write(int sizeBytes) {
            this.sizeBytes = sizeBytes;
        }

        public int getSizeBytes() {
            return sizeBytes;
        }

        public Duration getAge() {
            return Duration.ofNanos(loop.getNanoTime() - startNanos);
        }

        public boolean isPending() {
            synchronized (PendingWrites.this) {
                return writes.contains(this);
            }
        }
    }

    private final EventLoop loop;
    private final Set<Write> writes = new LinkedHashSet<>();

    PendingWrites(EventLoop loop) {
        this.loop = loop;
    }

    /** Returns {@code result}. */
    <T> CompletableFuture<T> trackWrite(int sizeBytes, CompletableFuture<T> result) {
        Write write = new Write(sizeBytes);
        synchronized (this) {
            writes.add(write);
        }
        var _ = result.whenComplete((_, _) -> {
            synchronized (this) {
                writes.remove(write);
            }
        });
        return result;
    }

    /** Returns the oldest write if it has taken {@code timeout} more than its size explains. */
    public synchronized Optional<Write> findOverdueWrite(Duration timeout) {
        return writes.stream()
                .findFirst()
                .filter(write ->
                        write.getAge().compareTo(timeout.plusMillis(write.sizeBytes / MIN_BYTES_PER_MILLI)) >= 0);
    }
}
