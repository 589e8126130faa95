package io.mergepool.postgres.wire;

import com.google.common.primitives.Ints;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A client's message, and the position in its body. Reading past the end is a protocol violation. */
public final class FrontendMessage {
    /** The type of the messages that precede authentication and have no type byte. */
    public static final char STARTUP_TYPE = 0;

    private final char type;
    private final byte[] body;
    private final @Nullable RuntimeException refusal;
    private int position;

    /** @param refusal why the body was discarded, which the first read throws */
    public FrontendMessage(char type, byte[] body, @Nullable RuntimeException refusal) {
        this.type = type;
        this.body = body;
        this.refusal = refusal;
    }

    public char getType() {
        return type;
    }

    public int getSizeBytes() {
        return body.length;
    }

    public char readByte() {
        return (char) body[advancePosition(1)];
    }

    public int readUnsignedShort() {
        int start = advancePosition(Short.BYTES);
        return Ints.fromBytes((byte) 0, (byte) 0, body[start], body[start + 1]);
    }

    public int readInt() {
        return (readUnsignedShort() << Short.SIZE) | readUnsignedShort();
    }

    public byte[] readBytes(int length) {
        int start = advancePosition(length);
        return Arrays.copyOfRange(body, start, position);
    }

    public byte[] readBody() {
        advancePosition(body.length);
        return body;
    }

    public String readString() {
        int end = position;
        while (end < body.length && body[end] != 0) {
            end++;
        }
        return TextValues.decodeText(body, advancePosition(end + 1 - position), end);
    }

    @CanIgnoreReturnValue
    private int advancePosition(int length) {
        if (refusal != null) {
            throw refusal;
        }
        if (length < 0 || length > body.length - position) {
            throw SqlState.PROTOCOL_VIOLATION.createError("A message of %d bytes has a field of %d bytes at offset %d"
                    .formatted(body.length, length, position));
        }
        position += length;
        return position - length;
    }
}
