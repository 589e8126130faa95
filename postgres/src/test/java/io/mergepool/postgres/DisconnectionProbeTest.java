package io.mergepool.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.ReferenceCountUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class DisconnectionProbeTest {
    /** The client acts while the network thread is blocked, as it is in a paused process. */
    @ParameterizedTest
    @CsvSource({"0, true", "5, true", "30000, true", "0, false", "5, false"})
    void findsEndOfStreamBehindUnreadBytes(int byteCount, boolean disconnects) throws Exception {
        EventLoopGroup group = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        CompletableFuture<DisconnectionProbe> probe = new CompletableFuture<>();
        Channel server = new ServerBootstrap()
                .group(group)
                .channel(NioServerSocketChannel.class)
                .childHandler(new ChannelInboundHandlerAdapter() {
                    @Override
                    public void channelActive(ChannelHandlerContext context) {
                        probe.complete(new DisconnectionProbe(context.channel()));
                    }

                    @Override
                    public void channelRead(ChannelHandlerContext context, Object bytes) {
                        ReferenceCountUtil.release(bytes);
                    }

                    @Override
                    public void channelReadComplete(ChannelHandlerContext context) {
                        probe.join().recordRead();
                    }
                })
                .bind(InetAddress.getLoopbackAddress(), 0)
                .sync()
                .channel();
        try (Socket client =
                new Socket(InetAddress.getLoopbackAddress(), ((InetSocketAddress) server.localAddress()).getPort())) {
            DisconnectionProbe connectedProbe = probe.get();
            Callable<CompletableFuture<Boolean>> blockedTask = () -> {
                client.getOutputStream().write(new byte[byteCount]);
                if (disconnects) {
                    client.shutdownOutput();
                }
                // Lets the kernel deliver the segments.
                Thread.sleep(100);
                return connectedProbe.probeClient(Duration.ZERO).handle((_, error) -> error != null);
            };

            assertThat(group.submit(blockedTask).get().get()).isEqualTo(disconnects);
        } finally {
            group.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
        }
    }
}
