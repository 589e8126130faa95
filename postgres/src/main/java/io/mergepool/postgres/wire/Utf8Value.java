package io.mergepool.postgres.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

/** The text {@code data[start, end)}. A result's VARCHAR values stay in their batch, because a row of them may have hundreds of megabytes. */
@SuppressWarnings("ArrayRecordComponent")
public record Utf8Value(byte[] data, int start, int end) {
    /** Returns {@code value} in the text format. */
    public static Utf8Value fromValue(Object value) {
        if (value instanceof Utf8Value text) {
            return text;
        }
        byte[] bytes = TextValues.formatValue(value).getBytes(UTF_8);
        return new Utf8Value(bytes, 0, bytes.length);
    }
}
