package io.mergepool.store;

import com.fasterxml.jackson.databind.util.ByteBufferBackedInputStream;
import io.mergepool.store.ObjectStore.ObjectAttributes;
import io.mergepool.store.ObjectStore.StoredObject;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.exception.AwsErrorDetails;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/**
 * PutObject, GetObject and HeadObject from the SDK's endpoint rules, credentials, signer and HTTP client, without its
 * per-request pipeline, which takes most of a request's CPU time. A body is sent as {@code UNSIGNED-PAYLOAD}: the
 * signature covers its CRC32C header, so corruption is still detected, and neither side computes SHA-256 over it.
 *
 * <p>Methods throw S3Exception for an error response, and UncheckedIOException for a missing or damaged one. Thread-safe.
 */
final class S3ObjectClient {
    private interface ResponseReader<T> {
        T readResponse(SdkHttpResponse response, InputStream body) throws IOException;
    }

    private static final int MAX_ERROR_BYTES = 64 * 1024;
    private static final Map<String, String> CHECKSUM_MODE = Map.of("x-amz-checksum-mode", "ENABLED");

    private final S3Signer signer;
    private final Runnable progressListener;
    private final SdkHttpClient httpClient;
    private final URI bucketUri;

    /** @param progressListener runs on the calling thread after each piece of a body */
    S3ObjectClient(S3Client client, SdkHttpClient httpClient, String bucket, Runnable progressListener) {
        this.signer = new S3Signer(client, bucket);
        this.progressListener = progressListener;
        this.httpClient = httpClient;
        this.bucketUri = URI.create(client.utilities()
                        .getUrl(request -> request.bucket(bucket).key("key"))
                        .toString())
                .resolve(".");
    }

    /** Returns the ETag. */
    String putObject(String key, ByteBuffer body, Map<String, String> headers) {
        return sendRequest(SdkHttpMethod.PUT, key, headers, body, (response, input) -> {
            // A response that is read to its end leaves the connection reusable.
            input.transferTo(OutputStream.nullOutputStream());
            return getRequiredHeader(response, "ETag");
        });
    }

    /** Verifies the body if the object has a whole-object CRC32C. */
    StoredObject getObject(String key) {
        return sendRequest(SdkHttpMethod.GET, key, CHECKSUM_MODE, null, (response, input) -> {
            byte[] body = readBody(response, input, byte[]::new).array();
            if (findChecksum(response)
                    .filter(expected -> expected != ObjectChecksums.compute(ByteBuffer.wrap(body)))
                    .isPresent()) {
                throw new IOException("The response body does not match " + ObjectChecksums.HEADER_NAME);
            }
            return new StoredObject(body, getRequiredHeader(response, "ETag"));
        });
    }

    /** @param bytes fewer than requested if the object ends within the range */
    record RangeResponse(ByteBuffer bytes, String etag) {}

    RangeResponse getRange(String key, long offset, int length, IntFunction<byte[]> allocator) {
        Map<String, String> range = Map.of("Range", new RangeHeader(offset, offset + length - 1).toString());
        return sendRequest(
                SdkHttpMethod.GET,
                key,
                range,
                null,
                (response, input) -> new RangeResponse(
                        readBody(response, input, allocator),
                        response.firstMatchingHeader("ETag").orElse("")));
    }

    /** Reads the object if it has no whole-object CRC32C, as after a restore with a tool that stores another checksum. */
    ObjectAttributes headObject(String key) {
        Optional<ObjectAttributes> stored = sendRequest(SdkHttpMethod.HEAD, key, CHECKSUM_MODE, null, (response, _) -> {
            long sizeBytes = getContentLength(response);
            String etag = getRequiredHeader(response, "ETag");
            return findChecksum(response).map(checksum -> new ObjectAttributes(sizeBytes, checksum, etag));
        });
        return stored.orElseGet(() -> sendRequest(
                SdkHttpMethod.GET,
                key,
                Map.of(),
                null,
                (response, input) -> computeAttributes(input, getRequiredHeader(response, "ETag"))));
    }

    private ObjectAttributes computeAttributes(InputStream input, String etag) throws IOException {
        CRC32C checksum = new CRC32C();
        byte[] piece = new byte[Transmission.PIECE_BYTES];
        long sizeBytes = 0;
        for (int length = piece.length; length == piece.length; sizeBytes += length) {
            length = input.readNBytes(piece, 0, piece.length);
            checksum.update(piece, 0, length);
            progressListener.run();
        }
        return new ObjectAttributes(sizeBytes, (int) checksum.getValue(), etag);
    }

    private <T> T sendRequest(
            SdkHttpMethod method,
            String key,
            Map<String, String> headers,
            @Nullable ByteBuffer body,
            ResponseReader<T> reader) {
        SdkHttpRequest.Builder unsigned = SdkHttpRequest.builder()
                .method(method)
                .protocol(bucketUri.getScheme())
                .host(bucketUri.getHost())
                .port(bucketUri.getPort())
                .encodedPath(bucketUri.getRawPath() + SdkHttpUtils.urlEncodeIgnoreSlashes(key));
        headers.forEach(unsigned::putHeader);
        HttpExecuteRequest.Builder request = HttpExecuteRequest.builder();
        if (body != null) {
            unsigned.putHeader("Content-Length", Integer.toString(body.remaining()));
            request.contentStreamProvider(() -> new BodyStream(body.duplicate()));
        }
        try {
            HttpExecuteResponse response = httpClient
                    .prepareRequest(
                            request.request(signer.signRequest(unsigned)).build())
                    .call();
            try (InputStream input =
                    response.responseBody().map(InputStream.class::cast).orElseGet(InputStream::nullInputStream)) {
                if (!response.httpResponse().isSuccessful()) {
                    String xml = new String(input.readNBytes(MAX_ERROR_BYTES), StandardCharsets.UTF_8);
                    throw createError(response.httpResponse().statusCode(), xml);
                }
                return reader.readResponse(response.httpResponse(), input);
            }
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    URI getBucketUri() {
        return bucketUri;
    }

    private ByteBuffer readBody(SdkHttpResponse response, InputStream input, IntFunction<byte[]> allocator)
            throws IOException {
        int length = Math.toIntExact(getContentLength(response));
        byte[] bytes = allocator.apply(length);
        int readLength = 0;
        for (long offset = 0; offset < length && readLength == offset; offset += Transmission.PIECE_BYTES) {
            readLength += input.readNBytes(bytes, readLength, Math.min(Transmission.PIECE_BYTES, length - readLength));
            progressListener.run();
        }
        if (readLength != length || input.read() != -1) {
            throw new EOFException("Response body differs from Content-Length=" + length);
        }
        return ByteBuffer.wrap(bytes, 0, length);
    }

    private static long getContentLength(SdkHttpResponse response) throws IOException {
        return Long.parseLong(getRequiredHeader(response, "Content-Length"));
    }

    private static String getRequiredHeader(SdkHttpResponse response, String name) throws IOException {
        return response.firstMatchingHeader(name).orElseThrow(() -> new IOException("The response has no " + name));
    }

    private static Optional<Integer> findChecksum(SdkHttpResponse response) {
        // A multipart upload by another tool has a checksum of checksums, which ends in "-PART_COUNT".
        return response.firstMatchingHeader(ObjectChecksums.HEADER_NAME)
                .filter(checksum -> !checksum.contains("-"))
                .map(ObjectChecksums::parseHeader);
    }

    private static RuntimeException createError(int statusCode, String xml) {
        String message = findElement(xml, "Message");
        return S3Exception.builder()
                .statusCode(statusCode)
                .message(message)
                .awsErrorDetails(AwsErrorDetails.builder()
                        .serviceName("S3")
                        .errorCode(findElement(xml, "Code"))
                        .errorMessage(message)
                        .build())
                .requestId(findElement(xml, "RequestId"))
                .build();
    }

    private static String findElement(String xml, String name) {
        Matcher matcher = Pattern.compile("<" + name + ">([^<]*)<").matcher(xml);
        return matcher.find() ? matcher.group(1) : "";
    }

    /** Writes a heap buffer without copying it, and a direct one in large pieces. */
    private final class BodyStream extends ByteBufferBackedInputStream {

        BodyStream(ByteBuffer body) {
            super(body);
        }

        @Override
        public long transferTo(OutputStream output) throws IOException {
            int length = _b.remaining();
            byte[] copy = new byte[_b.hasArray() ? 0 : Math.min(length, Transmission.PIECE_BYTES)];
            while (_b.hasRemaining()) {
                if (_b.hasArray()) {
                    int pieceLength = Math.min(_b.remaining(), Transmission.PIECE_BYTES);
                    output.write(_b.array(), _b.arrayOffset() + _b.position(), pieceLength);
                    _b.position(_b.position() + pieceLength);
                } else {
                    output.write(copy, 0, read(copy));
                }
                progressListener.run();
            }
            return length;
        }
    }
}
