package io.mergepool.common;

import io.grpc.netty.GrpcHttp2ConnectionHandler;
import io.grpc.netty.InternalProtocolNegotiator.ProtocolNegotiator;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionAdapter;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.util.AsciiString;
import java.util.List;
import java.util.function.Consumer;

/**
 * Bounds the memory of one connection's large Flight and admin requests in two ways for which gRPC has no setting:
 *
 * <ul>
 *   <li>It copies their frames. gRPC keeps a message's frames until the last, and each would keep a whole read buffer
 *       allocated, with the frames of other calls.
 *   <li>It resets the stream after an early response, as RFC 9113 section 8.1 allows. gRPC's server only stops reading,
 *       and its Java client then keeps the unsent part of the request until the connection closes.
 * </ul>
 */
final class UploadFrameListener extends Http2FrameListenerDecorator {
    /** Below the flow control window, so that a client can finish a smaller request without a reset. */
    private static final int LARGE_UPLOAD_BYTES = GrpcServers.FLOW_CONTROL_WINDOW_BYTES / 4;

    private static final List<String> TENANT_PATH_PREFIXES = List.of("/arrow.flight.", "/mergepool.AdminService/");

    private final Http2ConnectionHandler handler;
    private final Http2Connection.PropertyKey uploadKey;

    private static final class Upload {
        final ChannelHandlerContext context;
        long receivedBytes;

        Upload(ChannelHandlerContext context) {
            this.context = context;
        }
    }

    private UploadFrameListener(Http2ConnectionHandler handler) {
        super(handler.decoder().frameListener());
        this.handler = handler;
        this.uploadKey = handler.connection().newKey();
        handler.connection().addListener(new Http2ConnectionAdapter() {
            @Override
            public void onStreamHalfClosed(Http2Stream stream) {
                resetIfAnswered(stream);
            }
        });
    }

    /** Returns a negotiator that adds a listener to each connection of {@code negotiator}, and then calls {@code decorator}. */
    static ProtocolNegotiator wrapNegotiator(
            ProtocolNegotiator negotiator, Consumer<Http2ConnectionHandler> decorator) {
        return new ProtocolNegotiator() {
            @Override
            public ChannelHandler newHandler(GrpcHttp2ConnectionHandler handler) {
                handler.decoder().frameListener(new UploadFrameListener(handler));
                decorator.accept(handler);
                return negotiator.newHandler(handler);
            }

            @Override
            public AsciiString scheme() {
                return negotiator.scheme();
            }

            @Override
            public void close() {
                negotiator.close();
            }
        };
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
        if (headers.path() != null
                && TENANT_PATH_PREFIXES.stream().anyMatch(AsciiString.of(headers.path())::startsWith)) {
            handler.connection().stream(streamId).setProperty(uploadKey, new Upload(context));
            StreamResets.addStreamId(headers, streamId);
        }
        super.onHeadersRead(context, streamId, headers, dependency, weight, isExclusive, padding, isEnd);
    }

    @Override
    public int onDataRead(ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean isEnd)
            throws Http2Exception {
        Http2Stream stream = handler.connection().stream(streamId);
        Upload upload = stream.getProperty(uploadKey);
        if (upload != null) {
            upload.receivedBytes += data.readableBytes();
        }
        if (upload == null || upload.receivedBytes < LARGE_UPLOAD_BYTES) {
            return super.onDataRead(context, streamId, data, padding, isEnd);
        }
        resetIfAnswered(stream);
        ByteBuf copy = data.copy();
        try {
            return super.onDataRead(context, streamId, copy, padding, isEnd);
        } finally {
            copy.release();
        }
    }

    private void resetIfAnswered(Http2Stream stream) {
        Upload upload = stream.getProperty(uploadKey);
        if (upload != null
                && upload.receivedBytes >= LARGE_UPLOAD_BYTES
                && stream.state() == Http2Stream.State.HALF_CLOSED_LOCAL) {
            // In a later task, so that gRPC first sees that its trailers were written.
            upload.context.executor().execute(() -> {
                if (stream.state() == Http2Stream.State.HALF_CLOSED_LOCAL) {
                    var _ = handler.resetStream(
                            upload.context, stream.id(), Http2Error.NO_ERROR.code(), upload.context.newPromise());
                    upload.context.flush();
                }
            });
        }
    }
}
