package io.mergepool.blobserver.network;

import com.google.common.net.HostAndPort;
import io.mergepool.blobserver.disk.Chunks;
import io.mergepool.common.ThreadScheduling;
import io.mergepool.common.TlsSettings;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A server's event loops, socket options and TLS contexts. Large transfers have their own event loops. */
public final class Network implements Closeable {
    private static final int CONNECT_TIMEOUT_MILLIS = 1_000;
    private static final int MAX_READ_BYTES = 256 * 1024;
    /** Bounds the time for which one large transfer occupies an event loop. */
    private static final int MAX_READS_PER_EVENT = 2;

    private final EventLoopGroup eventLoops;
    private final EventLoopGroup bulkEventLoops;
    private final BackgroundResolverGroup resolvers;
    private final int maxConnectionCount;
    private final @Nullable SslContext serverContext;
    private final @Nullable SslContext clientContext;

    public Network(TlsSettings tls, int maxConnectionCount) {
        this(tls, maxConnectionCount, InetAddress::getAllByName);
    }

    Network(TlsSettings tls, int maxConnectionCount, BackgroundResolverGroup.HostLookup lookup) {
        this.resolvers = new BackgroundResolverGroup(lookup);
        this.serverContext = tls.isEnabled() ? tls.buildContext(tls.createServerContextBuilder()) : null;
        this.clientContext = tls.isEnabled() ? tls.buildContext(tls.createClientContextBuilder()) : null;
        this.maxConnectionCount = maxConnectionCount;
        this.eventLoops = createEventLoops(new DefaultThreadFactory("blob-network", true));

        this.bulkEventLoops = createEventLoops(
                ThreadScheduling.createBackgroundFactory(new DefaultThreadFactory("blob-bulk-net", true)));
    }

    private static EventLoopGroup createEventLoops(ThreadFactory threadFactory) {
        return new MultiThreadIoEventLoopGroup(
                Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8),
                threadFactory,
                Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    }

    /**
     * Moves an accepted connection to the event loops of its traffic, and then runs {@code continuation} there. Call it on
     * the channel's event loop, while no write is pending and no other thread uses the channel.
     */
    public void assignEventLoop(Channel channel, boolean isBulk, Runnable continuation) {
        EventLoopGroup target = isBulk ? bulkEventLoops : eventLoops;
        if (target.equals(channel.eventLoop().parent())) {
            continuation.run();
            return;
        }
        channel.deregister().addListener(_ -> target.register(channel).addListener(_ -> continuation.run()));
    }

    /** Returns the bound port. */
    public int listen(InetSocketAddress address, Consumer<ChannelPipeline> initializer) throws IOException {
        ChannelGroup connections = new DefaultChannelGroup(eventLoops.next());
        ChannelFuture binding = new ServerBootstrap()
                .group(eventLoops)
                .channel(Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childHandler(createInitializer(pipeline -> {
                    if (connections.size() >= maxConnectionCount) {
                        var _ = pipeline.close();
                        return;
                    }
                    connections.add(pipeline.channel());
                    if (serverContext != null) {
                        pipeline.addLast(
                                serverContext.newHandler(pipeline.channel().alloc()));
                    }
                    initializer.accept(pipeline);
                }))
                .bind(address)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new IOException(
                    "Cannot bind %s: %s".formatted(address, binding.cause().getMessage()), binding.cause());
        }
        return ((InetSocketAddress) binding.channel().localAddress()).getPort();
    }

    ChannelFuture connect(HostAndPort address, boolean isBulk, Consumer<ChannelPipeline> initializer) {
        return new Bootstrap()
                .group(isBulk ? bulkEventLoops : eventLoops)
                .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
                .resolver(resolvers)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .handler(createInitializer(pipeline -> {
                    if (clientContext != null) {
                        pipeline.addLast(clientContext.newHandler(
                                pipeline.channel().alloc(), address.getHost(), address.getPort()));
                    }
                    initializer.accept(pipeline);
                }))
                .connect(address.getHost(), address.getPort());
    }

    private static ChannelInitializer<Channel> createInitializer(Consumer<ChannelPipeline> initializer) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                channel.config().setOption(ChannelOption.TCP_NODELAY, true);
                channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
                channel.config()
                        .setAllocator(Chunks.ALLOCATOR)
                        .setRecvByteBufAllocator(
                                new AdaptiveRecvByteBufAllocator(16 * 1024, MAX_READ_BYTES, MAX_READ_BYTES)
                                        .maxMessagesPerRead(MAX_READS_PER_EVENT));
                initializer.accept(channel.pipeline());
            }
        };
    }

    @Override
    public void close() {
        for (EventLoopGroup group : List.of(eventLoops, bulkEventLoops)) {
            group.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
        }
        resolvers.close();
    }
}
