package io.mergepool.blobserver.network;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.mergepool.blobserver.disk.Chunks;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.flush.FlushConsolidationHandler;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The framing between servers: message length (4 bytes), payload length (4 bytes), a protobuf message and a payload. The
 * payload is read straight into a chunk and is written without a copy.
 */
public abstract class FrameHandler<M> extends ChannelInboundHandlerAdapter {
    public static final int MAX_MESSAGE_BYTES = 16 << 20;

    private static final Logger LOG = LoggerFactory.getLogger(FrameHandler.class);
    private static final int PREFIX_BYTES = 8;

    private final Parser<M> parser;
    private final ByteBuf prefix =
            Unpooled.wrappedBuffer(new byte[PREFIX_BYTES]).clear();
    private ByteBuf message = Unpooled.EMPTY_BUFFER;
    private ByteBuf payload = Unpooled.EMPTY_BUFFER;
    private int payloadLength;

    public FrameHandler(Parser<M> parser) {
        this.parser = parser;
    }

    /** The implementation releases {@code framePayload}. */
    public abstract void handleFrame(ChannelHandlerContext context, M frameMessage, ByteBuf framePayload);

    /** Returns the limit of a frame's message and payload together. */
    public int getMaxFrameBytes() {
        return MAX_MESSAGE_BYTES;
    }

    /** Sends a frame and releases {@code framePayload}. Thread-safe. */
    public static void sendFrame(Channel channel, MessageLite frameMessage, ByteBuf framePayload) {
        byte[] bytes = frameMessage.toByteArray();
        ByteBuf head = channel.alloc()
                .directBuffer(PREFIX_BYTES + bytes.length)
                .writeInt(bytes.length)
                .writeInt(framePayload.readableBytes())
                .writeBytes(bytes);
        var _ = channel.writeAndFlush(Unpooled.wrappedBuffer(head, framePayload), channel.voidPromise());
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        // The responses to one metadata batch then leave in one system call.
        context.pipeline()
                .addBefore(
                        context.name(),
                        null,
                        new FlushConsolidationHandler(
                                FlushConsolidationHandler.DEFAULT_EXPLICIT_FLUSH_AFTER_FLUSHES, true));
    }

    @Override
    public final void channelRead(ChannelHandlerContext context, Object received) throws IOException {
        ByteBuf input = (ByteBuf) received;
        try {
            while (input.isReadable() && context.channel().isOpen()) {
                readFrame(context, input);
            }
        } finally {
            input.release();
        }
    }

    private void readFrame(ChannelHandlerContext context, ByteBuf input) throws IOException {
        if (prefix.isWritable()) {
            if (!fillBuffer(prefix, PREFIX_BYTES, input)) {
                return;
            }
            int messageLength = prefix.getInt(0);
            payloadLength = prefix.getInt(Integer.BYTES);
            if (messageLength <= 0 || payloadLength < 0 || payloadLength > getMaxFrameBytes() - messageLength) {
                throw new IOException(
                        "Invalid frame: messageLength=%d, payloadLength=%d".formatted(messageLength, payloadLength));
            }
            message = Unpooled.wrappedBuffer(new byte[messageLength]).clear();
            payload = payloadLength == 0 ? Unpooled.EMPTY_BUFFER : Chunks.allocateChunk(payloadLength);
        }
        if (fillBuffer(message, message.capacity(), input) && fillBuffer(payload, payloadLength, input)) {
            M parsed = parser.parseFrom(message.array());
            ByteBuf framePayload = payload;
            payload = Unpooled.EMPTY_BUFFER;
            prefix.clear();
            handleFrame(context, parsed, framePayload);
        }
    }

    private static boolean fillBuffer(ByteBuf target, int length, ByteBuf input) {
        target.writeBytes(input, Math.min(length - target.writerIndex(), input.readableBytes()));
        return target.writerIndex() == length;
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        payload.release();
        payload = Unpooled.EMPTY_BUFFER;
    }

    @Override
    public final void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        if (context.channel().isOpen()) {
            LOG.info(
                    "Closing a peer connection: address={}, cause={}",
                    context.channel().remoteAddress(),
                    error.toString());
        }
        var _ = context.close();
    }
}
