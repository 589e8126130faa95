package io.mergepool.blobserver.s3;

import com.google.common.base.Splitter;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.mergepool.blobserver.S3Error;
import io.mergepool.blobserver.s3.SignatureVerifier.Signature;
import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Removes the aws-chunked framing, which SDKs use by default, and verifies the chunk and trailer signatures. */
final class AwsChunkedDecoder {
    private static final int MAX_LINE_LENGTH = 1024;
    private static final int MAX_TRAILER_COUNT = 8;
    private static final String EMPTY_HASH =
            Hashing.sha256().hashBytes(new byte[0]).toString();
    private static final Pattern CHUNK_HEADER =
            Pattern.compile("([0-9a-fA-F]{1,12})(?:;chunk-signature=([0-9a-f]{64}))?");

    private final boolean isSigned;
    private final Consumer<ByteBuf> dataConsumer;
    private final StringBuilder line = new StringBuilder();
    private final Map<String, String> trailers = new TreeMap<>();
    private Signature signature;
    private Hasher chunkHasher = Hashing.sha256().newHasher();
    private String presentedSignature = "";
    private long remainingChunkBytes;
    private boolean hasFinalChunk;

    AwsChunkedDecoder(Signature requestSignature, boolean isSigned, Consumer<ByteBuf> dataConsumer) {
        this.signature = requestSignature;
        this.isSigned = isSigned;
        this.dataConsumer = dataConsumer;
    }

    void decode(ByteBuf input) {
        while (input.isReadable()) {
            if (remainingChunkBytes > 0) {
                readData(input.readSlice((int) Math.min(remainingChunkBytes, input.readableBytes())));
                continue;
            }
            char character = (char) input.readUnsignedByte();
            if (character == '\n') {
                readLine(line.toString().strip());
                line.setLength(0);
            } else if (line.append(character).length() > MAX_LINE_LENGTH) {
                throw createFramingError("a line exceeds " + MAX_LINE_LENGTH + " bytes");
            }
        }
    }

    private void readData(ByteBuf data) {
        remainingChunkBytes -= data.readableBytes();
        if (isSigned) {
            chunkHasher.putBytes(data.nioBuffer());
        }
        dataConsumer.accept(data);
        if (remainingChunkBytes == 0) {
            verifyChunk();
        }
    }

    private void readLine(String text) {
        if (text.isEmpty()) {
            return;
        }
        if (hasFinalChunk) {
            List<String> parts = Splitter.on(':').limit(2).trimResults().splitToList(text);
            if (parts.size() != 2 || trailers.size() == MAX_TRAILER_COUNT) {
                throw createFramingError("invalid trailer");
            }
            trailers.put(parts.getFirst().toLowerCase(Locale.ROOT), parts.getLast());
            return;
        }
        Matcher header = CHUNK_HEADER.matcher(text);
        if (!header.matches()) {
            throw createFramingError("invalid chunk header");
        }
        remainingChunkBytes = Long.parseLong(header.group(1), 16);
        presentedSignature = String.valueOf(header.group(2));
        if (remainingChunkBytes == 0) {
            hasFinalChunk = true;
            verifyChunk();
        }
    }

    private void verifyChunk() {
        if (isSigned) {
            signature = signature.signNext("AWS4-HMAC-SHA256-PAYLOAD", EMPTY_HASH + "\n" + chunkHasher.hash());
            signature.checkEqual(presentedSignature);
            chunkHasher = Hashing.sha256().newHasher();
        }
    }

    /** Returns the verified trailers, by lower-case name. */
    Map<String, String> finish() {
        if (!hasFinalChunk) {
            throw createFramingError("the final chunk is missing");
        }
        String trailerSignature = String.valueOf(trailers.remove("x-amz-trailer-signature"));
        if (isSigned && !trailers.isEmpty()) {
            Hasher hasher = Hashing.sha256().newHasher();
            trailers.forEach((name, value) -> hasher.putString(name + ":" + value + "\n", StandardCharsets.UTF_8));
            signature
                    .signNext("AWS4-HMAC-SHA256-TRAILER", hasher.hash().toString())
                    .checkEqual(trailerSignature);
        }
        return trailers;
    }

    private static S3Error createFramingError(String problem) {
        return new S3Error(400, "IncompleteBody", "Invalid aws-chunked body: " + problem);
    }
}
