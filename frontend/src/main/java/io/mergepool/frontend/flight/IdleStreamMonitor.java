package io.mergepool.frontend.flight;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;

/** Ends streams whose client has stopped reading or writing, so that they release their snapshots and memory. */
public final class IdleStreamMonitor implements AutoCloseable {
    private final Set<IdleStream> streams = ConcurrentHashMap.newKeySet();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("sql-idle-streams").daemon().factory());

    interface IdleStream {
        /** Ends the stream with {@code error} if it has waited for its client since before {@code cutoffNanos}. */
        void endIfIdle(long cutoffNanos, MergepoolException error);
    }

    public IdleStreamMonitor(Duration idleTimeout) {
        MergepoolException error = new MergepoolException(
                ErrorCode.QUERY_LIMIT_EXCEEDED,
                "The client left the stream idle for longer than the limit of %d ms".formatted(idleTimeout.toMillis()));
        long periodNanos = Math.max(1, idleTimeout.toNanos() / 4);
        Future<?> _ = timer.scheduleWithFixedDelay(
                () -> streams.forEach(stream -> stream.endIfIdle(System.nanoTime() - idleTimeout.toNanos(), error)),
                periodNanos,
                periodNanos,
                java.util.concurrent.TimeUnit.NANOSECONDS);
    }

    void addStream(IdleStream stream) {
        streams.add(stream);
    }

    void removeStream(IdleStream stream) {
        streams.remove(stream);
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }
}
