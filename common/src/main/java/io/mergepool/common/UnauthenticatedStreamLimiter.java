package io.mergepool.common;

import com.google.common.collect.Iterables;
import io.netty.buffer.ByteBuf;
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
import java.util.Objects;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what one listener's streams without a known token hold together. gRPC buffers a flow control window for each stream
 * until its refusal has been written, which a client that does not read delays for good. A stream above the bound is reset.
 */
final class UnauthenticatedStreamLimiter {
    static final int MAX_BYTES = 32 << 20;

    /** The headers and objects of a call. */
    private static final int STREAM_BYTES = 16 << 10;

    private static final int FRAME_BYTES = 256;
    private static final AsciiString AUTHORIZATION = AsciiString.of(BearerTokens.AUTHORIZATION_KEY.name());

    private final Semaphore freeBytes = new Semaphore(MAX_BYTES);
    private final CallerLookup callers;

    private static final class Charge {
        final @Nullable String token;
        int sizeBytes;

        Charge(@Nullable String token) {
            this.token = token;
        }
    }

    UnauthenticatedStreamLimiter(CallerLookup callers) {
        this.callers = callers;
    }

    void addConnection(Http2ConnectionHandler handler) {
        handler.decoder().frameListener(new FrameListener(handler));
    }

    private final class FrameListener extends Http2FrameListenerDecorator {
        private final Http2Connection connection;
        private final Http2Connection.PropertyKey chargeKey;

        FrameListener(Http2ConnectionHandler handler) {
            super(handler.decoder().frameListener());
            this.connection = handler.connection();
            this.chargeKey = connection.newKey();
            connection.addListener(new Http2ConnectionAdapter() {
                @Override
                public void onStreamClosed(Http2Stream stream) {
                    releaseCharge(stream);
                }
            });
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
            Http2Stream stream = connection.stream(streamId);
            // Like gRPC, this takes the last of several values.
            String token = BearerTokens.parseTokenOrPassword(
                    Objects.toString(Iterables.getLast(headers.getAll(AUTHORIZATION), null), null));
            if (stream.getProperty(chargeKey) == null) {
                stream.setProperty(chargeKey, new Charge(token));
            }
            addCharge(stream, STREAM_BYTES);
            super.onHeadersRead(context, streamId, headers, dependency, weight, isExclusive, padding, isEnd);
        }

        @Override
        public int onDataRead(ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean isEnd)
                throws Http2Exception {
            if (!addCharge(connection.stream(streamId), FRAME_BYTES + data.readableBytes())) {
                return super.onDataRead(context, streamId, data, padding, isEnd);
            }
            // A slice would keep its whole read buffer allocated.
            ByteBuf copy = data.copy();
            try {
                return super.onDataRead(context, streamId, copy, padding, isEnd);
            } finally {
                copy.release();
            }
        }

        /** Returns false if the stream's token is known, which a new one becomes while its call is authenticated. */
        private boolean addCharge(Http2Stream stream, int sizeBytes) throws Http2Exception {
            Charge charge = stream.getProperty(chargeKey);
            if (charge == null || callers.findCallerName(charge.token).isPresent()) {
                releaseCharge(stream);
                return false;
            }
            if (!freeBytes.tryAcquire(sizeBytes)) {
                throw Http2Exception.streamError(
                        stream.id(),
                        Http2Error.ENHANCE_YOUR_CALM,
                        "Calls without a valid token hold the limit of %d bytes",
                        MAX_BYTES);
            }
            charge.sizeBytes += sizeBytes;
            return true;
        }

        private void releaseCharge(Http2Stream stream) {
            Charge charge = stream.removeProperty(chargeKey);
            if (charge != null) {
                freeBytes.release(charge.sizeBytes);
            }
        }
    }
}
