package io.mergepool.store;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The envelope of stored metadata: a format version byte, the CRC32C of the object's key, a protobuf message, and the CRC32C of
 * all three. Both checksums are big-endian. Before format version 5, an envelope had no checksum of its key.
 */
public final class StoredMessages {
    public static final byte FORMAT_VERSION = 5;

    /** The version that last changed merge outputs or their metadata. A node requires it of its executors. */
    public static final int MERGE_OUTPUT_FORMAT_VERSION = 5;

    /** That of release 0.3.0, whose nodes an executor serves too. */
    public static final int MIN_MERGE_OUTPUT_FORMAT_VERSION = 3;

    /** The size of a fence in the log, which is an empty message in the envelope of {@link #encodeVersion4Message}. */
    public static final int FENCE_BYTES = 1 + Integer.BYTES;

    private static final byte LAST_VERSION_WITHOUT_KEY = 4;

    private StoredMessages() {}

    /** @param key the value that {@link #decodeMessage} requires: the object's key, or a name that it shares with its copy */
    public static byte[] encodeMessage(String key, MessageLite message) {
        return encodeMessages(key, List.of(message));
    }

    /** Concatenates {@code messages} in one envelope, which decodes as the single message that has the fields of all. */
    public static byte[] encodeMessages(String key, List<MessageLite> messages) {
        return encodeEnvelope(
                ByteBuffer.allocate(computeHeaderBytes(FORMAT_VERSION))
                        .put(FORMAT_VERSION)
                        .putInt(computeKeyChecksum(key))
                        .array(),
                messages);
    }

    /** Returns the bytes that format version 4 stored for {@code message}. They are valid under any key. */
    public static byte[] encodeVersion4Message(MessageLite message) {
        return encodeEnvelope(new byte[] {LAST_VERSION_WITHOUT_KEY}, List.of(message));
    }

    private static byte[] encodeEnvelope(byte[] header, List<MessageLite> messages) {
        int messageBytes =
                messages.stream().mapToInt(MessageLite::getSerializedSize).sum();
        byte[] body = Arrays.copyOf(header, header.length + messageBytes + Integer.BYTES);
        try {
            CodedOutputStream output = CodedOutputStream.newInstance(body, header.length, messageBytes);
            for (MessageLite message : messages) {
                message.writeTo(output);
            }
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
        ByteBuffer.wrap(body).putInt(body.length - Integer.BYTES, computeChecksum(body));
        return body;
    }

    /** Throws CORRUPT_DATA naming {@code key} if validation fails. Bytes fields of the result alias {@code body}. */
    public static <T> T decodeMessage(String key, byte[] body, Parser<T> parser) {
        if (!hasValidChecksum(body)) {
            throw new MergepoolException(ErrorCode.CORRUPT_DATA, "Object " + key + " fails its checksum");
        }
        if (body[0] < 1 || body[0] > FORMAT_VERSION) {
            throw new MergepoolException(
                    ErrorCode.CORRUPT_DATA,
                    "Object %s has format version %d; this build reads versions 1 to %d"
                            .formatted(key, body[0], FORMAT_VERSION));
        }
        if (isMisplaced(key, body)) {
            throw new MergepoolException(ErrorCode.CORRUPT_DATA, "Object " + key + " holds the content of another key");
        }
        try {
            int headerBytes = computeHeaderBytes(body[0]);
            CodedInputStream input = UnsafeByteOperations.unsafeWrap(
                            body, headerBytes, body.length - headerBytes - Integer.BYTES)
                    .newCodedInput();
            input.enableAliasing(true);
            return parser.parseFrom(input);
        } catch (IOException error) {
            throw new MergepoolException(ErrorCode.CORRUPT_DATA, "Object " + key + " cannot be parsed", error);
        }
    }

    /** Returns whether {@code body} fails its checksum or was written for another key. That of a later format version is intact. */
    public static boolean isDamaged(String key, byte[] body) {
        return !hasValidChecksum(body) || isMisplaced(key, body);
    }

    /** Returns whether the intact {@code body} is of format version 5 or later. */
    public static boolean isBoundToKey(byte[] body) {
        return body[0] > LAST_VERSION_WITHOUT_KEY;
    }

    private static boolean isMisplaced(String key, byte[] body) {
        return body[0] == FORMAT_VERSION
                && (body.length < computeHeaderBytes(FORMAT_VERSION) + Integer.BYTES
                        || ByteBuffer.wrap(body).getInt(1) != computeKeyChecksum(key));
    }

    private static int computeHeaderBytes(byte formatVersion) {
        return formatVersion > LAST_VERSION_WITHOUT_KEY ? 1 + Integer.BYTES : 1;
    }

    private static int computeKeyChecksum(String key) {
        CRC32C checksum = new CRC32C();
        checksum.update(key.getBytes(StandardCharsets.UTF_8));
        return (int) checksum.getValue();
    }

    private static boolean hasValidChecksum(byte[] body) {
        return body.length >= FENCE_BYTES
                && ByteBuffer.wrap(body).getInt(body.length - Integer.BYTES) == computeChecksum(body);
    }

    private static int computeChecksum(byte[] body) {
        CRC32C checksum = new CRC32C();
        checksum.update(body, 0, body.length - Integer.BYTES);
        return (int) checksum.getValue();
    }
}
