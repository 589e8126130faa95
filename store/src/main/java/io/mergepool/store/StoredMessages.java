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
import java.util.List;
import java.util.zip.CRC32C;

/** The envelope of stored metadata: a format version byte, a protobuf message, and the big-endian CRC32C of both. */
public final class StoredMessages {
    public static final byte FORMAT_VERSION = 4;

    /** The version that last changed merge outputs or their metadata. A node requires it of its executors. */
    public static final int MERGE_OUTPUT_FORMAT_VERSION = 4;

    /** That of release 0.3.0, whose nodes an executor serves too. */
    public static final int MIN_MERGE_OUTPUT_FORMAT_VERSION = 3;

    public static final int ENVELOPE_BYTES = 1 + Integer.BYTES;

    private StoredMessages() {}

    public static byte[] encodeMessage(MessageLite message) {
        return encodeMessages(List.of(message));
    }

    /** Concatenates {@code messages} in one envelope, which decodes as the single message that has the fields of all. */
    public static byte[] encodeMessages(List<MessageLite> messages) {
        int messageBytes =
                messages.stream().mapToInt(MessageLite::getSerializedSize).sum();
        byte[] body = new byte[messageBytes + ENVELOPE_BYTES];
        body[0] = FORMAT_VERSION;
        try {
            CodedOutputStream output = CodedOutputStream.newInstance(body, 1, messageBytes);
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
        try {
            CodedInputStream input = UnsafeByteOperations.unsafeWrap(body, 1, body.length - ENVELOPE_BYTES)
                    .newCodedInput();
            input.enableAliasing(true);
            return parser.parseFrom(input);
        } catch (IOException error) {
            throw new MergepoolException(ErrorCode.CORRUPT_DATA, "Object " + key + " cannot be parsed", error);
        }
    }

    static boolean hasValidChecksum(byte[] body) {
        return body.length >= ENVELOPE_BYTES
                && ByteBuffer.wrap(body).getInt(body.length - Integer.BYTES) == computeChecksum(body);
    }

    private static int computeChecksum(byte[] body) {
        CRC32C checksum = new CRC32C();
        checksum.update(body, 0, body.length - Integer.BYTES);
        return (int) checksum.getValue();
    }
}
