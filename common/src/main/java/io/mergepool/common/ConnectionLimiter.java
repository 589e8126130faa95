package io.mergepool.common;

import io.grpc.Attributes;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerTransportFilter;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import io.netty.handler.codec.http2.Http2Settings;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Bounds a gRPC listener's connections. The latest few above the limit stay open, so that their calls get an error that names
 * it. Such a connection is admitted once another closes, or in place of one that has shown no token, or of one of a caller
 * that has at least two more than its own. One caller can therefore use the whole limit, but cannot keep others out.
 */
final class ConnectionLimiter extends ServerTransportFilter implements ServerInterceptor {
    static final int MAX_WAITING_CONNECTION_COUNT = 32;

    private static final Attributes.Key<Connection> CONNECTION_KEY = Attributes.Key.create("connection");

    /** gRPC calls transportReady while it handles the first SETTINGS frame, and does not pass the channel. */
    private static final ScopedValue<ChannelHandlerContext> CONTEXT = ScopedValue.newInstance();

    private static final class Connection {
        final Channel channel;

        /** Set once the connection is admitted and has shown a token, after which its calls take no lock. */
        volatile @Nullable String callerName;

        Connection(Channel channel) {
            this.channel = channel;
        }
    }

    private final int maxConnectionCount;
    private final CallerLookup callers;
    private final SequencedSet<Connection> waitingConnections = new LinkedHashSet<>();
    private final SequencedSet<Connection> anonymousConnections = new LinkedHashSet<>();
    private final Map<String, SequencedSet<Connection>> connectionsByCallerName = new HashMap<>();
    private int identifiedCount;

    ConnectionLimiter(int maxConnectionCount, CallerLookup callers) {
        if (maxConnectionCount < 1) {
            throw new MergepoolException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Expected --max-connections >= 1: --max-connections=" + maxConnectionCount);
        }
        this.maxConnectionCount = maxConnectionCount;
        this.callers = callers;
    }

    static void exposeChannel(Http2ConnectionHandler handler) {
        handler.decoder()
                .frameListener(new Http2FrameListenerDecorator(handler.decoder().frameListener()) {
                    @Override
                    public void onSettingsRead(ChannelHandlerContext context, Http2Settings settings)
                            throws Http2Exception {
                        ScopedValue.where(CONTEXT, context).call(() -> {
                            super.onSettingsRead(context, settings);
                            return settings;
                        });
                    }
                });
    }

    @Override
    public synchronized Attributes transportReady(Attributes attributes) {
        Connection connection = new Connection(CONTEXT.get().channel());
        (hasFreeSlot() ? anonymousConnections : waitingConnections).add(connection);
        if (waitingConnections.size() > MAX_WAITING_CONNECTION_COUNT) {
            closeConnection(waitingConnections.getFirst());
        }
        ClientPinger pinger = ClientPinger.attachPinger(CONTEXT.get());
        connection
                .channel
                .pipeline()
                .addFirst(new LingeringClose(
                        ((Http2ConnectionHandler) CONTEXT.get().handler()).connection(), pinger));
        return attributes.toBuilder()
                .set(CONNECTION_KEY, connection)
                .set(ClientPinger.KEY, pinger)
                .build();
    }

    @Override
    public synchronized void transportTerminated(@Nullable Attributes attributes) {
        // The attributes are null if transportReady was not called.
        Connection connection = attributes == null ? null : attributes.get(CONNECTION_KEY);
        if (connection != null) {
            removeConnection(connection);
        }
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        Connection connection = call.getAttributes().get(CONNECTION_KEY);
        return connection != null && (connection.callerName != null || tryAdmit(connection, findCallerName(headers)))
                ? next.startCall(call, headers)
                : GrpcErrors.refuseCall(call, createError());
    }

    private Optional<String> findCallerName(Metadata headers) {
        return callers.findCallerName(BearerTokens.parseTokenOrPassword(headers.get(BearerTokens.AUTHORIZATION_KEY)));
    }

    private synchronized boolean tryAdmit(Connection connection, Optional<String> callerName) {
        if (waitingConnections.contains(connection)) {
            if (!hasFreeSlot()) {
                callerName.flatMap(this::selectReplacedConnection).ifPresent(this::closeConnection);
            }
            if (!hasFreeSlot()) {
                return false;
            }
            waitingConnections.remove(connection);
            anonymousConnections.add(connection);
        }
        if (callerName.isPresent() && anonymousConnections.remove(connection)) {
            connectionsByCallerName
                    .computeIfAbsent(callerName.get(), _ -> new LinkedHashSet<>())
                    .add(connection);
            connection.callerName = callerName.get();
            identifiedCount++;
        }
        return connection.callerName != null || anonymousConnections.contains(connection);
    }

    private Optional<Connection> selectReplacedConnection(String callerName) {
        int ownCount = connectionsByCallerName
                .getOrDefault(callerName, new LinkedHashSet<>())
                .size();
        return anonymousConnections.stream()
                .findFirst()
                .or(() -> connectionsByCallerName.values().stream()
                        .max(Comparator.comparingInt(SequencedSet::size))
                        .filter(connections -> connections.size() > ownCount + 1)
                        .map(SequencedSet::getLast));
    }

    private boolean hasFreeSlot() {
        return anonymousConnections.size() + identifiedCount < maxConnectionCount;
    }

    private void closeConnection(Connection connection) {
        removeConnection(connection);
        // Closing the first handler's context skips gRPC's graceful shutdown, which would wait for the client's calls.
        connection.channel.eventLoop().execute(() -> {
            ChannelHandlerContext context = connection.channel.pipeline().firstContext();
            if (context != null) {
                var _ = context.close();
            }
        });
    }

    private void removeConnection(Connection connection) {
        waitingConnections.remove(connection);
        anonymousConnections.remove(connection);
        SequencedSet<Connection> connections = connectionsByCallerName.get(connection.callerName);
        if (connections != null && connections.remove(connection)) {
            identifiedCount--;
            if (connections.isEmpty()) {
                connectionsByCallerName.remove(connection.callerName);
            }
        }
    }

    private MergepoolException createError() {
        return new MergepoolException(
                ErrorCode.RETRY_LATER,
                "The server is at its limit of --max-connections=" + maxConnectionCount,
                null,
                Duration.ofSeconds(1));
    }
}
