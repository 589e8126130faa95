package io.mergepool.common;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.ReferenceCountUtil;

/**
 * Makes a stopping server end its output and wait for the client to close the connection. gRPC closes it once the kernel has
 * the last response. A closed socket answers the client's next frame, such as a WINDOW_UPDATE, with a TCP reset, which discards
 * the part of that response that the client has not read. It must be the first handler of its connection.
 */
final class LingeringClose extends ChannelDuplexHandler {
    private boolean isLingering;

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
        if (isLingering) {
            ReferenceCountUtil.release(message);
        } else {
            context.fireChannelRead(message);
        }
    }
}
