package io.mergepool.blobserver.s3;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.mergepool.blobserver.S3Error;
import io.mergepool.blobserver.s3.SignatureVerifier.Signature;
import io.mergepool.store.ObjectChecksums;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.checksums.DefaultChecksumAlgorithm;
import software.amazon.awssdk.checksums.SdkChecksum;
import software.amazon.awssdk.checksums.spi.ChecksumAlgorithm;

/** Decodes a request's body and verifies its length, its signed hash and every checksum that the client sent. */
final class PayloadDecoder {

    private static final Map<String, ChecksumAlgorithm> OTHER_ALGORITHMS = Map.of(
            "content-md5", DefaultChecksumAlgorithm.MD5,
            "x-amz-checksum-crc32", DefaultChecksumAlgorithm.CRC32,
            "x-amz-checksum-sha1", DefaultChecksumAlgorithm.SHA1,
            "x-amz-checksum-sha256", DefaultChecksumAlgorithm.SHA256);

    private final HttpHeaders headers;
    private final String contentHash;
    private final long expectedLength;
    private final Consumer<ByteBuf> dataConsumer;
    private final CRC32C checksum = new CRC32C();
    private final Map<String, SdkChecksum> otherChecksums = new HashMap<>();
    private @Nullable Hasher contentHasher;
    private @Nullable AwsChunkedDecoder chunkedDecoder;
    private long decodedLength;

    /** @param dataConsumer receives bytes before they are verified, and must copy what it keeps */
    PayloadDecoder(S3Request request, Signature signature, Consumer<ByteBuf> dataConsumer) {
        this.headers = request.headers();
        this.contentHash = headers.get("x-amz-content-sha256", "");
        this.expectedLength = Math.max(0, request.getPayloadLength());
        this.dataConsumer = dataConsumer;
        switch (contentHash) {
            case "UNSIGNED-PAYLOAD" -> {}
            case "STREAMING-UNSIGNED-PAYLOAD-TRAILER" ->
                chunkedDecoder = new AwsChunkedDecoder(signature, false, this::acceptData);
            case "STREAMING-AWS4-HMAC-SHA256-PAYLOAD", "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER" ->
                chunkedDecoder = new AwsChunkedDecoder(signature, true, this::acceptData);
            default -> contentHasher = Hashing.sha256().newHasher();
        }
        OTHER_ALGORITHMS.forEach((name, algorithm) -> {
            if (isDeclared(name)) {
                otherChecksums.put(name, SdkChecksum.forAlgorithm(algorithm));
            }
        });
        if (isDeclared("x-amz-checksum-crc64nvme")) {
            throw S3Error.createNotImplemented("CRC64NVME; use CRC32C");
        }
    }

    private boolean isDeclared(String checksumHeader) {
        return headers.contains(checksumHeader) || headers.contains("x-amz-trailer", checksumHeader, true);
    }

    void decode(ByteBuf input) {
        if (chunkedDecoder != null) {
            chunkedDecoder.decode(input);
        } else if (input.isReadable()) {
            acceptData(input);
        }
    }

    private void acceptData(ByteBuf data) {
        decodedLength += data.readableBytes();
        if (decodedLength > expectedLength) {
            throw createLengthError();
        }
        checksum.update(data.nioBuffer());
        otherChecksums.values().forEach(other -> other.update(data.nioBuffer()));
        if (contentHasher != null) {
            contentHasher.putBytes(data.nioBuffer());
        }
        dataConsumer.accept(data);
    }

    /** Returns the CRC32C of the verified body. */
    int finish() {
        Map<String, String> trailers = chunkedDecoder == null ? Map.of() : chunkedDecoder.finish();
        if (decodedLength != expectedLength) {
            throw createLengthError();
        }
        if (contentHasher != null && !contentHasher.hash().toString().equals(contentHash)) {
            throw new S3Error(
                    400, "XAmzContentSHA256Mismatch", "The body does not match x-amz-content-sha256=" + contentHash);
        }
        if (isDeclared(ObjectChecksums.HEADER_NAME)) {
            checkDigest(ObjectChecksums.HEADER_NAME, ObjectChecksums.formatHeader((int) checksum.getValue()), trailers);
        }
        otherChecksums.forEach((name, other) ->
                checkDigest(name, Base64.getEncoder().encodeToString(other.getChecksumBytes()), trailers));
        return (int) checksum.getValue();
    }

    private void checkDigest(String name, String actual, Map<String, String> trailers) {
        String expected = headers.get(name, trailers.getOrDefault(name, ""));
        if (!actual.equals(expected)) {
            throw new S3Error(
                    400,
                    "BadDigest",
                    "The body does not match %s: expected=%s, actual=%s".formatted(name, expected, actual));
        }
    }

    private S3Error createLengthError() {
        return new S3Error(
                400,
                "IncompleteBody",
                "Wrong body length: receivedBytes=%d, expectedBytes=%d".formatted(decodedLength, expectedLength));
    }
}
