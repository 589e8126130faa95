package io.mergepool.postgres;

import static java.util.Objects.requireNonNull;

import io.mergepool.common.CallerLookup;
import io.mergepool.common.NetworkBuffers;
import io.mergepool.common.TlsSettings;
import io.mergepool.frontend.statement.SqlServices;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The PostgreSQL listener of a storage node. Its sockets close with the event loops of the bootstrap. See docs/postgres.md. */
public final class PostgresServer {
    /** What the listener shares with the rest of the node. */
    public record Environment(SqlServices services, TenantThreads threads, CallerLookup callers) {}

    private final ServerBootstrap bootstrap;
    private final ConnectionRegistry registry;
    private @Nullable Channel listener;

    /** {@code bootstrap} must have its event loops and channel type. */
    public PostgresServer(ServerBootstrap bootstrap, TlsSettings tls, int maxConnectionCount, Environment environment) {
        SslContext tlsContext = tls.isEnabled() ? tls.buildContext(tls.createServerContextBuilder()) : null;
        this.registry = new ConnectionRegistry(maxConnectionCount);
        this.bootstrap = bootstrap
                .childOption(ChannelOption.ALLOCATOR, NetworkBuffers.ALLOCATOR)
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline().addLast(new PostgresConnection(environment, registry, tlsContext, channel));
                    }
                });
    }

    public void startListening(InetSocketAddress address) throws IOException {
        ChannelFuture binding = bootstrap.bind(address).awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new IOException("Failed to bind to address " + address, binding.cause());
        }
        listener = binding.channel();
    }

    public int getPort() {
        return ((InetSocketAddress) requireNonNull(listener).localAddress()).getPort();
    }

    /** Closes each connection whose token is revoked, after the message that it is handling. */
    public void closeRevokedConnections() {
        registry.listConnections().forEach(PostgresConnection::closeIfRevoked);
    }

    /** Stops listening, and closes the connections that are outside a request and a transaction. Returns whether none is left. */
    public boolean drainConnections() {
        registry.startDraining();
        if (listener != null) {
            listener.close().awaitUninterruptibly();
        }
        List<PostgresConnection> connections = registry.listConnections();
        connections.forEach(PostgresConnection::closeIfIdle);
        return connections.isEmpty();
    }
}
