package io.mergepool.common;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.util.ReferenceCountUtil;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Makes a stopping server end its output and wait for the client to close the connection. gRPC closes it once the kernel has
 * the last response. A closed socket answers the client's next frame, such as a WINDOW_UPDATE, with a TCP reset, which discards
 * the part of that response that the client has not read. It must be the first handler of its connection.
 *
 * <p>A stopping server closes the connection of a silent client that has no open call and has read its responses. A client shows
 * the latter by acknowledging a PING, which follows each {@link #MAX_UNCONFIRMED_BYTES} of output once no call is open.
 */
final class LingeringClose extends ChannelDuplexHandler {
    /** Less output fits in the client's receive buffer, and its first read takes all of it. */
    private static final int MAX_UNCONFIRMED_BYTES = 16 << 10;

    private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(1);

    private final Http2Connection connection;
    private final ClientPinger pinger;
    private long unconfirmedBytes;
    private boolean isPingPending;
    private boolean isWatchingSilence;
    private boolean wasActive;
    private boolean isLingering;

    LingeringClose(Http2Connection connection, ClientPinger pinger) {
        this.connection = connection;
        this.pinger = pinger;
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        unconfirmedBytes += ((ByteBuf) message).readableBytes();
        wasActive = true;
        var _ = context.write(message, promise);
    }

    @Override
    public void flush(ChannelHandlerContext context) {
        context.flush();
        if (!context.channel().parent().isOpen()) {
            watchSilence(context);
        } else if (unconfirmedBytes > MAX_UNCONFIRMED_BYTES && !isPingPending && connection.numActiveStreams() == 0) {
            isPingPending = true;
            long precedingBytes = unconfirmedBytes;
            var _ = pinger.sendPing()
                    .whenCompleteAsync(
                            (_, error) -> {
                                isPingPending = false;
                                unconfirmedBytes -= error == null ? precedingBytes : 0;
                            },
                            context.executor());
        }
    }

    private void watchSilence(ChannelHandlerContext context) {
        if (!isWatchingSilence) {
            isWatchingSilence = true;
            long intervalNanos = SILENCE_TIMEOUT.toNanos();
            Future<?> timer = context.executor()
                    .scheduleWithFixedDelay(
                            () -> closeIfSilent(context), intervalNanos, intervalNanos, TimeUnit.NANOSECONDS);
            var _ = context.channel().closeFuture().addListener(_ -> timer.cancel(false));
        }
    }

    private void closeIfSilent(ChannelHandlerContext context) {
        if (!wasActive && connection.numActiveStreams() == 0 && unconfirmedBytes <= MAX_UNCONFIRMED_BYTES) {
            var _ = context.close();
        }
        wasActive = false;
    }

    @Override
    public void close(ChannelHandlerContext context, ChannelPromise promise) {
        SocketChannel channel = (SocketChannel) context.channel();
        if (channel.parent().isOpen() || !channel.isActive()) {
            var _ = context.close(promise);
            return;
        }
        var _ = channel.closeFuture().addListener(_ -> promise.trySuccess());
        if (!isLingering) {
            isLingering = true;
            var _ = channel.shutdownOutput();
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        wasActive = true;
        if (isLingering) {
            ReferenceCountUtil.release(message);
        } else {
            context.fireChannelRead(message);
        }
    }
}
