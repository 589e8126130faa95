package io.mergepool.common;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import io.netty.handler.codec.http2.Http2Headers;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what one listener receives from clients that do not read their sockets. gRPC keeps a call's objects and received
 * frames until its status has been written, and a refused call has no reservation. Above the bound, a connection is not read
 * until its earlier output has been written.
 */
final class UnreadResponseLimiter {
    static final int MAX_BYTES = 32 << 20;

    /** The headers and objects of a call. */
    private static final int STREAM_BYTES = 16 << 10;

    private static final int FRAME_BYTES = 256;

    private final AtomicLong totalBytes = new AtomicLong();

    void addConnection(Http2ConnectionHandler handler) {
        handler.decoder().frameListener(new FrameListener(handler));
    }

    /** Netty's decoders request another read whenever autoRead is off. */
    private static final class ReadBlocker extends ChannelOutboundHandlerAdapter {
        @Override
        public void read(ChannelHandlerContext context) {}
    }

    /** Runs on the connection's event loop. */
    private final class FrameListener extends Http2FrameListenerDecorator {
        /** What has arrived since the start of the write that is awaited; 0 if there is none. */
        private long receivedBytes;

        private @Nullable ChannelHandler readBlocker;

        FrameListener(Http2ConnectionHandler handler) {
            super(handler.decoder().frameListener());
        }

        @Override
        public void onHeadersRead(
                ChannelHandlerContext context,
                int streamId,
                Http2Headers headers,
                int dependency,
                short weight,
                boolean isExclusive,
                int padding,
                boolean isEnd)
                throws Http2Exception {
            countBytes(context, STREAM_BYTES);
            super.onHeadersRead(context, streamId, headers, dependency, weight, isExclusive, padding, isEnd);
        }

        @Override
        public int onDataRead(ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean isEnd)
                throws Http2Exception {
            countBytes(context, FRAME_BYTES + data.readableBytes());
            return super.onDataRead(context, streamId, data, padding, isEnd);
        }

        private void countBytes(ChannelHandlerContext context, int sizeBytes) {
            Channel channel = context.channel();
            boolean isAwaitingWrite = receivedBytes > 0;
            if (!isAwaitingWrite
                    && channel.bytesBeforeUnwritable() >= channel.config().getWriteBufferHighWaterMark()) {
                return;
            }
            receivedBytes += sizeBytes;
            if (totalBytes.addAndGet(sizeBytes) > MAX_BYTES && readBlocker == null) {
                readBlocker = new ReadBlocker();
                channel.pipeline().addFirst(readBlocker);
                channel.config().setAutoRead(false);
            }
            if (!isAwaitingWrite) {
                // It follows the earlier output, and fails when the connection closes. gRPC flushes after each read.
                var _ = context.write(Unpooled.EMPTY_BUFFER).addListener(_ -> releaseBytes(channel));
            }
        }

        private void releaseBytes(Channel channel) {
            totalBytes.addAndGet(-receivedBytes);
            receivedBytes = 0;
            if (readBlocker != null && channel.isActive()) {
                channel.pipeline().remove(readBlocker);
                readBlocker = null;
                channel.config().setAutoRead(true);
            }
        }
    }
}
