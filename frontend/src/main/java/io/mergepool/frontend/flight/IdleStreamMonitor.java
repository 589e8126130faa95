package io.mergepool.frontend.flight;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.query.TenantAccess;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Ends streams whose client has stopped reading or writing, so that they release their snapshots and memory. */
public final class IdleStreamMonitor implements AutoCloseable {
    private static final long BUSY_RETRY_MILLIS = 20;

    private final Map<IdleStream, TenantAccess> accessByStream = new ConcurrentHashMap<>();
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
                () -> accessByStream
                        .keySet()
                        .forEach(stream -> stream.endIfIdle(System.nanoTime() - idleTimeout.toNanos(), error)),
                periodNanos,
                periodNanos,
                TimeUnit.NANOSECONDS);
    }

    /** Must be called from the gRPC handler. The stream also ends early if the node needs its memory. */
    void addStream(IdleStream stream) {
        accessByStream.put(stream, CallAuthenticator.getAccess());
        var _ = CallMemory.getCancellation().thenAcceptAsync(error -> endWhenIdle(stream, error), timer);
    }

    /** Ends each stream whose token is revoked, as soon as it waits for its client. */
    public void endRevokedStreams() {
        accessByStream.forEach((stream, access) -> {
            try {
                access.checkToken();
            } catch (MergepoolException error) {
                timer.execute(() -> endWhenIdle(stream, error));
            }
        });
    }

    /** A stream that is busy fails at its next reservation, unless it has to wait for its client first. */
    private void endWhenIdle(IdleStream stream, MergepoolException error) {
        stream.endIfIdle(System.nanoTime(), error);
        if (accessByStream.containsKey(stream)) {
            Future<?> _ = timer.schedule(() -> endWhenIdle(stream, error), BUSY_RETRY_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    void removeStream(IdleStream stream) {
        accessByStream.remove(stream);
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }
}
