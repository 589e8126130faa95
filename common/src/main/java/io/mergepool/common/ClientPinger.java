package io.mergepool.common;

import io.grpc.Attributes;
import io.grpc.ServerCall;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Sends HTTP/2 PING frames to the client of one connection. Frames arrive in order, so once a PING is acknowledged, the server
 * has read every cancellation that the client sent before the PING. Thread-safe.
 */
public final class ClientPinger extends Http2FrameListenerDecorator implements ClientProbe {
    private record TimedPing(long sendNanos, long sendEpochMillis, CompletableFuture<Long> acknowledgement) {
        /** The monotonic clock of a suspended machine may stand still. */
        boolean isWithin(Duration maxAge) {
            return System.nanoTime() - sendNanos < maxAge.toNanos()
                    && System.currentTimeMillis() - sendEpochMillis < maxAge.toMillis();
        }
    }

    static final Attributes.Key<ClientPinger> KEY = Attributes.Key.create("pinger");

    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    /** Above the payloads of gRPC's own PING frames. */
    private static final long FIRST_PAYLOAD = 1L << 62;

    private final Http2ConnectionHandler handler;
    private final ChannelHandlerContext context;
    private final AtomicLong nextPayload = new AtomicLong(FIRST_PAYLOAD);
    private final Map<Long, CompletableFuture<Void>> acknowledgementsByPayload = new ConcurrentHashMap<>();

    private @Nullable TimedPing recentPing;

    private ClientPinger(Http2ConnectionHandler handler, ChannelHandlerContext context) {
        super(handler.decoder().frameListener());
        this.handler = handler;
        this.context = context;
    }

    /** Call on the connection's thread, with the {@code context} of its HTTP/2 handler. */
    static ClientPinger attachPinger(ChannelHandlerContext context) {
        Http2ConnectionHandler handler = (Http2ConnectionHandler) context.handler();
        ClientPinger pinger = new ClientPinger(handler, context);
        handler.decoder().frameListener(pinger);
        var _ = context.channel()
                .closeFuture()
                .addListener(_ -> pinger.acknowledgementsByPayload
                        .values()
                        .forEach(acknowledgement -> acknowledgement.cancel(false)));
        return pinger;
    }

    /** Every call of a listener from {@link GrpcServers} has one. */
    public static Optional<ClientPinger> findPinger(ServerCall<?, ?> call) {
        return Optional.ofNullable(call.getAttributes().get(KEY));
    }

    /** Completes on the connection's thread when the client has acknowledged a new PING, or fails with UNAVAILABLE. */
    public CompletableFuture<Void> sendPing() {
        long payload = nextPayload.getAndIncrement();
        CompletableFuture<Void> acknowledgement = new CompletableFuture<>();
        acknowledgementsByPayload.put(payload, acknowledgement);
        context.executor().execute(() -> {
            var _ = handler.encoder()
                    .writePing(context, false, payload, context.newPromise())
                    .addListener(write -> {
                        if (!write.isSuccess()) {
                            acknowledgement.completeExceptionally(write.cause());
                        }
                    });
            context.flush();
        });
        return acknowledgement
                .orTimeout(TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
                .whenComplete((_, _) -> acknowledgementsByPayload.remove(payload))
                .exceptionally(error -> {
                    throw new MergepoolException(
                            ErrorCode.UNAVAILABLE, "The client did not acknowledge an HTTP/2 PING", error);
                });
    }

    /** Like {@link #sendPing}, but shares a PING younger than {@code maxAge}. Returns a {@link System#nanoTime} before it was sent. */
    @Override
    public synchronized CompletableFuture<Long> probeClient(Duration maxAge) {
        if (recentPing == null || !recentPing.isWithin(maxAge)) {
            long sendNanos = System.nanoTime();
            recentPing = new TimedPing(
                    sendNanos, System.currentTimeMillis(), sendPing().thenApply(_ -> sendNanos));
        }
        return recentPing.acknowledgement();
    }

    void resetStream(int streamId, Http2Error error) {
        context.executor().execute(() -> {
            if (handler.connection().stream(streamId) != null) {
                var _ = handler.resetStream(context, streamId, error.code(), context.newPromise());
                context.flush();
            }
        });
    }

    @Override
    public void onPingAckRead(ChannelHandlerContext readContext, long payload) throws Http2Exception {
        if (payload < FIRST_PAYLOAD) {
            super.onPingAckRead(readContext, payload);
        } else {
            Optional.ofNullable(acknowledgementsByPayload.get(payload))
                    .ifPresent(acknowledgement -> acknowledgement.complete(null));
        }
    }
}
