package io.mergepool.node.rpc;

import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.NettyServerBuilder;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.internal.ThreadExecutorMap;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;

/**
 * The threads of one incarnation's listener and of its connections to other nodes. Sharing them lets a forwarded
 * request's response reach the client without a thread handoff.
 */
public final class NetworkThreads {
    /** These threads move messages and decode small ingests. Fewer of them find more work at each wake-up. */
    private static final int CPU_COUNT_PER_THREAD = 2;
    /** The leader of a log stream receives and sends the rows of eight nodes, which is too much for one thread. */
    private static final int MIN_THREAD_COUNT = 3;

    private static final Class<? extends ServerChannel> SERVER_CHANNEL_TYPE =
            Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;

    private final EventLoopGroup group = new MultiThreadIoEventLoopGroup(
            Math.max(MIN_THREAD_COUNT, Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CPU_COUNT_PER_THREAD)),
            new DefaultThreadFactory("network", true),
            Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());

    private final EventLoopGroup witnessGroup = new MultiThreadIoEventLoopGroup(
            1,
            new DefaultThreadFactory("witness-network", true),
            Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());

    public ServerBootstrap createServerBootstrap() {
        return new ServerBootstrap().group(group).channel(SERVER_CHANNEL_TYPE);
    }

    public NettyServerBuilder createServerBuilder(InetSocketAddress bindAddress) {
        return NettyServerBuilder.forAddress(bindAddress)
                .channelType(SERVER_CHANNEL_TYPE)
                .bossEventLoopGroup(group)
                .workerEventLoopGroup(group)
                .intercept(new LateCloseFilter());
    }

    /** A request thread may end its call after {@link #closeSockets}. The client has then already seen the call fail. */
    private static final class LateCloseFilter implements ServerInterceptor {
        @Override
        public <Q, R> ServerCall.Listener<Q> interceptCall(
                ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
            return next.startCall(
                    new SimpleForwardingServerCall<>(call) {
                        @Override
                        public void close(Status status, Metadata trailers) {
                            try {
                                super.close(status, trailers);
                            } catch (RejectedExecutionException _) {
                                // No thread is left to send the status.
                            }
                        }
                    },
                    headers);
        }
    }

    /** Returns one of the threads. Its tasks must not block. */
    public EventLoop selectThread() {
        return group.next();
    }

    /** Returns the thread of the calls to a log leader's witnesses. It runs no request, so none can delay them. */
    public EventLoop getWitnessThread() {
        return witnessGroup.next();
    }

    /** Returns the calling thread if it is one of these. */
    public Optional<EventLoop> findCurrentThread() {
        return ThreadExecutorMap.currentExecutor() instanceof EventLoop thread && group.equals(thread.parent())
                ? Optional.of(thread)
                : Optional.empty();
    }

    /** Makes {@code thread} run the I/O and the callbacks of a channel. */
    public static NettyChannelBuilder bindChannel(NettyChannelBuilder builder, EventLoop thread) {
        return builder.channelType(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
                .eventLoopGroup(thread)
                .directExecutor();
    }

    /**
     * Closes every socket, as a crash would. A call that arrives during gRPC's shutdownNow can survive it. A closed
     * incarnation would never answer that call, while the client's probes would reach the next incarnation and keep it
     * waiting.
     */
    public void closeSockets(Duration timeout) {
        var _ = witnessGroup.shutdownGracefully(0, 0, TimeUnit.SECONDS);
        group.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly(timeout.toMillis());
    }
}
