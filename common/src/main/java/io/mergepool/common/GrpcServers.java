package io.mergepool.common;

import io.grpc.BindableService;
import io.grpc.ServerInterceptors;
import io.grpc.ServerServiceDefinition;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.InternalProtocolNegotiators;
import io.grpc.netty.NettyServerBuilder;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/** The settings that every gRPC listener shares. */
public final class GrpcServers {
    public static final int MAX_MESSAGE_BYTES = 64 << 20;

    /** A fixed window turns off gRPC's bandwidth probing, which adds a ping and its answer to most messages. */
    public static final int FLOW_CONTROL_WINDOW_BYTES = 1 << 20;

    private static final int MAX_CALLS_PER_CONNECTION = 10_000;

    /** The logging framework holds only a weak reference. */
    private static final Logger HANDLER_LOGGER = Logger.getLogger("io.grpc.netty.NettyServerHandler");

    static {
        // gRPC logs a stack trace, on the network thread, for each response that its client cancels.
        HANDLER_LOGGER.setFilter(record ->
                !(record.getThrown() instanceof Http2Exception error && error.error() == Http2Error.STREAM_CLOSED));
    }

    private GrpcServers() {}

    /** Returns a builder for a benchmark or test, which trusts its callers. */
    public static NettyServerBuilder createBuilder(ListenerOptions listener, TlsSettings tls) {
        return createBuilder(listener, tls, CallerLookup.TRUSTED);
    }

    /** Returns a configured builder for --host and --port. */
    public static NettyServerBuilder createBuilder(ListenerOptions listener, TlsSettings tls, CallerLookup callers) {
        return configureBuilder(NettyServerBuilder.forAddress(listener.getServiceAddress(tls)), listener, tls, callers);
    }

    /** Applies TLS, keepalive, and the limits on message size, calls and connections. Leaves the executor unset. */
    public static NettyServerBuilder configureBuilder(
            NettyServerBuilder builder, ListenerOptions listener, TlsSettings tls, CallerLookup callers) {
        UnauthenticatedStreamLimiter streamLimiter = new UnauthenticatedStreamLimiter(callers);
        UnreadResponseLimiter responseLimiter = new UnreadResponseLimiter();
        builder.protocolNegotiator(UploadFrameListener.wrapNegotiator(
                tls.isEnabled()
                        ? InternalProtocolNegotiators.serverTls(
                                tls.buildContext(GrpcSslContexts.configure(tls.createServerContextBuilder())))
                        : InternalProtocolNegotiators.serverPlaintext(),
                handler -> {
                    streamLimiter.addConnection(handler);
                    responseLimiter.addConnection(handler);
                    ConnectionLimiter.exposeChannel(handler);
                }));
        ConnectionLimiter limiter = new ConnectionLimiter(listener.getMaxConnectionCount(), callers);
        return builder.addTransportFilter(limiter)
                .intercept(limiter)
                .withChildOption(ChannelOption.ALLOCATOR, NetworkBuffers.ALLOCATOR)
                .handshakeTimeout(20, TimeUnit.SECONDS)
                .maxInboundMessageSize(MAX_MESSAGE_BYTES)
                .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
                .maxConcurrentCallsPerConnection(MAX_CALLS_PER_CONNECTION)
                .keepAliveTime(30, TimeUnit.SECONDS)
                .keepAliveTimeout(20, TimeUnit.SECONDS)
                .permitKeepAliveTime(1, TimeUnit.SECONDS)
                .permitKeepAliveWithoutCalls(true);
    }

    /** Returns {@code service} restricted to callers that present {@code token}. */
    public static ServerServiceDefinition requireToken(
            BindableService service, Predicate<@Nullable String> isAccepted) {
        return ServerInterceptors.intercept(service, BearerTokens.createServerInterceptor(isAccepted));
    }
}
