package io.mergepool.common;

import com.google.common.net.HostAndPort;
import io.grpc.ManagedChannel;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.channel.ChannelOption;
import io.netty.handler.ssl.SslContext;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Creates gRPC channels that send one bearer token with every call. Thread-safe. */
public final class GrpcChannels {
    private static final int CONNECT_TIMEOUT_MILLIS = 3_000;

    private final @Nullable SslContext sslContext;
    private final @Nullable String token;

    /** @param token null if each call sets its own authorization header */
    public GrpcChannels(TlsSettings tls, @Nullable String token) {
        this.sslContext =
                tls.isEnabled() ? tls.buildContext(GrpcSslContexts.configure(tls.createClientContextBuilder())) : null;
        this.token = token;
    }

    /**
     * Returns a channel to HOST:PORT, which the caller shuts down. After a failed connection gRPC backs off for up to
     * two minutes; {@link ManagedChannel#resetConnectBackoff} reconnects at once.
     */
    public ManagedChannel createChannel(String address) {
        return createBuilder(address).build();
    }

    /** Returns the builder behind {@link #createChannel}, for a caller that sets an executor or event loop. */
    public NettyChannelBuilder createBuilder(String address) {
        HostAndPort hostAndPort = parseAddress(address);
        NettyChannelBuilder builder = NettyChannelBuilder.forAddress(hostAndPort.getHost(), hostAndPort.getPort())
                .withOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .withOption(ChannelOption.ALLOCATOR, NetworkBuffers.ALLOCATOR)
                .maxInboundMessageSize(GrpcServers.MAX_MESSAGE_BYTES)
                .flowControlWindow(GrpcServers.FLOW_CONTROL_WINDOW_BYTES)
                // 10 s is the shortest keepalive interval that gRPC allows.
                .keepAliveTime(10, TimeUnit.SECONDS)
                .keepAliveTimeout(5, TimeUnit.SECONDS)
                .proxyDetector(_ -> null)
                .disableServiceConfigLookUp()
                .disableRetry();
        if (token != null) {
            builder.intercept(BearerTokens.createClientInterceptor(token));
        }
        return sslContext == null ? builder.usePlaintext() : builder.sslContext(sslContext);
    }

    /** Throws INVALID_ARGUMENT unless {@code address} is HOST:PORT. */
    public static HostAndPort parseAddress(String address) {
        try {
            HostAndPort hostAndPort = HostAndPort.fromString(address);
            if (!hostAndPort.hasPort() || hostAndPort.getHost().isEmpty()) {
                throw new IllegalArgumentException("Missing host or port");
            }
            return hostAndPort;
        } catch (IllegalArgumentException error) {
            throw new MergepoolException(ErrorCode.INVALID_ARGUMENT, "Expected HOST:PORT: address=" + address, error);
        }
    }
}
