package io.mergepool.common;

import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.AsciiString;

/**
 * Resets the HTTP/2 stream of a tenant's call, which discards its unsent messages. gRPC's server can only queue a status behind
 * them, so a client that does not read would keep their memory.
 */
public final class StreamResets {
    private static final AsciiString HEADER_NAME = AsciiString.cached("mergepool-stream-id");
    private static final Metadata.Key<String> HEADER_KEY =
            Metadata.Key.of(HEADER_NAME.toString(), Metadata.ASCII_STRING_MARSHALLER);

    private StreamResets() {}

    /** gRPC does not tell a call its stream. A call gets the last value of a header, so a client cannot name another. */
    static void addStreamId(Http2Headers headers, int streamId) {
        headers.add(HEADER_NAME, AsciiString.of(Integer.toString(streamId)));
    }

    /** Close {@code call} first. A gRPC client that has not received that status reports RESOURCE_EXHAUSTED. */
    public static void resetStream(ServerCall<?, ?> call, Metadata headers) {
        String streamId = headers.get(HEADER_KEY);
        if (streamId != null) {
            ClientPinger.findPinger(call)
                    .ifPresent(pinger -> pinger.resetStream(Integer.parseInt(streamId), Http2Error.ENHANCE_YOUR_CALM));
        }
    }
}
