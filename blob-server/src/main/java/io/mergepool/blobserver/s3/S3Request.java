package io.mergepool.blobserver.s3;

import com.google.common.base.Splitter;
import io.mergepool.blobserver.S3Error;
import io.mergepool.store.ObjectKeys;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;

/**
 * The parsed head of a path-style request.
 *
 * @param rawPath the path as sent, which the signature covers
 * @param key empty for a request to the bucket
 */
record S3Request(
        HttpMethod method,
        String rawPath,
        String bucket,
        String key,
        Map<String, List<String>> parameters,
        HttpHeaders headers) {
    static S3Request parse(HttpRequest request) {
        if (request.decoderResult().isFailure() || !request.uri().startsWith("/")) {
            throw new S3Error(
                    400, "InvalidRequest", "Malformed HTTP request, or a request line or headers over the limit");
        }
        try {
            QueryStringDecoder decoder = new QueryStringDecoder(request.uri(), StandardCharsets.UTF_8, true, 64, true);
            List<String> segments =
                    Splitter.on('/').limit(2).splitToList(decoder.path().substring(1));
            String key = segments.size() > 1 ? segments.get(1) : "";
            checkKey(key);
            return new S3Request(
                    request.method(),
                    decoder.rawPath(),
                    segments.getFirst(),
                    key,
                    decoder.parameters(),
                    request.headers());
        } catch (IllegalArgumentException error) {
            throw new S3Error(400, "InvalidURI", "Cannot parse the request target: " + error.getMessage());
        }
    }

    static void checkKey(String key) {
        int keyBytes = ByteBufUtil.utf8Bytes(key);
        if (keyBytes > ObjectKeys.MAX_KEY_BYTES) {
            throw new S3Error(
                    400,
                    "KeyTooLongError",
                    "Expected at most %d bytes: keyBytes=%d".formatted(ObjectKeys.MAX_KEY_BYTES, keyBytes));
        }
    }

    String getParameter(String name, String defaultValue) {
        return parameters.getOrDefault(name, List.of(defaultValue)).getFirst();
    }

    /** Returns the length of the body without the aws-chunked framing, or -1 if the request does not state it. */
    long getPayloadLength() {
        boolean isFramed = headers.get("x-amz-content-sha256", "").startsWith("STREAMING-");
        String length = headers.get(isFramed ? "x-amz-decoded-content-length" : "content-length", "-1");
        Long parsed = com.google.common.primitives.Longs.tryParse(length);
        if (parsed == null) {
            throw S3Error.createInvalidArgument("Invalid content length: " + length);
        }
        return parsed;
    }
}
