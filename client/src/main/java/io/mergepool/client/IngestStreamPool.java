package io.mergepool.client;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.grpc.Context;
import io.mergepool.common.BearerTokens;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.arrow.flight.impl.Flight;
import org.apache.arrow.flight.impl.FlightServiceGrpc;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;

/**
 * The open ingest streams of one channel, which save a call for each small batch of a busy table. A stream carries one request
 * at a time, so cancelling it or receiving an error affects no other request. Thread-safe.
 */
final class IngestStreamPool {
    /** A node that is stopping waits for its open calls. */
    private static final Duration STREAM_LIFETIME = Duration.ofSeconds(2);

    /** A destination that was last written longer ago gets a plain call. */
    private static final Duration MAX_BUSY_INTERVAL = Duration.ofMillis(500);

    private static final int MAX_DESTINATION_COUNT = 256;

    private record Destination(String token, String tableName, Schema schema, Duration responseTimeout) {}

    private final NodeChannel channel;
    /** Each deque is guarded by itself, and has the most recently used stream first. */
    private final Cache<Destination, Deque<Stream>> idleStreams = CacheBuilder.newBuilder()
            .maximumSize(MAX_DESTINATION_COUNT)
            .expireAfterAccess(MAX_BUSY_INTERVAL)
            .build();

    IngestStreamPool(NodeChannel channel) {
        this.channel = channel;
    }

    /** Returns true when the small {@code request} is committed, or false at once if it should have a call of its own. */
    boolean trySendRequest(IngestRequest request, String token, long attemptNumber, Duration responseTimeout) {
        // A call belongs to the gRPC context in which it starts, and so to that context's deadline and cancellation.
        if (!channel.connection.supportsIngestStreams() || !Context.current().equals(Context.ROOT)) {
            return false;
        }
        Destination destination = new Destination(token, request.tableName(), request.schema(), responseTimeout);
        Deque<Stream> streams = idleStreams.getIfPresent(destination);
        if (streams == null) {
            idleStreams.put(destination, new ArrayDeque<>());
            return false;
        }
        Stream stream = takeStream(streams);
        if (stream == null) {
            stream = new Stream(destination, request.createStreamCommand(), streams);
        }
        stream.commitBatch(request.createStreamMessage(attemptNumber));
        return true;
    }

    private static @Nullable Stream takeStream(Deque<Stream> streams) {
        synchronized (streams) {
            Stream stream = streams.pollFirst();
            while (stream != null && stream.call.hasUnreadEvent()) {
                // The node has ended the call.
                stream = streams.pollFirst();
            }
            return stream;
        }
    }

    private final class Stream {
        final BlockingCall<Flight.FlightData, Flight.PutResult> call;
        private final Deque<Stream> pool;
        /** Guarded by pool. */
        private boolean isExpired;

        Stream(Destination destination, Flight.FlightData command, Deque<Stream> pool) {
            this.pool = pool;
            this.call = BlockingCall.open(
                    channel,
                    FlightServiceGrpc.getDoPutMethod(),
                    BearerTokens.createHeaders(destination.token),
                    destination.responseTimeout);
            call.sendRequest(command);
            CompletableFuture.delayedExecutor(STREAM_LIFETIME.toNanos(), TimeUnit.NANOSECONDS, Runnable::run)
                    .execute(this::expireStream);
        }

        /** Returns the stream to its pool, unless this throws. */
        void commitBatch(Flight.FlightData batch) {
            if (call.exchangeMessage(batch) == null) {
                throw new MergepoolException(
                        ErrorCode.UNAVAILABLE,
                        "Server " + channel.connection.getAddress() + " ended an ingest stream without a result");
            }
            synchronized (pool) {
                if (isExpired) {
                    call.endRequests();
                } else {
                    pool.addFirst(this);
                }
            }
        }

        private void expireStream() {
            synchronized (pool) {
                isExpired = true;
                if (pool.remove(this)) {
                    call.endRequests();
                }
            }
        }
    }
}
