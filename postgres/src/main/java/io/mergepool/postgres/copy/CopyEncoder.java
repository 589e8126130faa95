package io.mergepool.postgres.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.mergepool.postgres.wire.MessageWriter;
import io.mergepool.postgres.wire.Utf8Value;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Writes rows as the lines of a COPY TO STDOUT. All special characters are ASCII, so it escapes the bytes of UTF-8. */
public final class CopyEncoder {
    private final CopyFormat format;
    private final byte[] nullBytes;
    private final MessageWriter writer;

    public CopyEncoder(CopyFormat format, MessageWriter writer) {
        this.format = format;
        this.nullBytes = format.nullText().getBytes(UTF_8);
        this.writer = writer;
    }

    public void writeLine(@Nullable Object[] row) {
        writer.writeCopyData(() -> {
            for (int index = 0; index < row.length; index++) {
                Object value = row[index];
                if (value == null) {
                    writer.appendBytes(nullBytes, 0, nullBytes.length);
                } else if (format.isCsv()) {
                    writeCsv(Utf8Value.fromValue(value), row.length == 1);
                } else {
                    writeText(Utf8Value.fromValue(value));
                }
                writer.appendByte(index == row.length - 1 ? '\n' : format.delimiter());
            }
        });
    }

    private void writeCsv(Utf8Value text, boolean isOnlyColumn) {
        byte[] data = text.data();
        if (!needsQuotes(text, isOnlyColumn)) {
            writer.appendBytes(data, text.start(), text.end());
            return;
        }
        writer.appendByte(format.quote());
        int start = text.start();
        for (int index = start; index < text.end(); index++) {
            if (data[index] == format.quote()) {
                // The quote also starts the next range.
                writer.appendBytes(data, start, index + 1);
                start = index;
            }
        }
        writer.appendBytes(data, start, text.end());
        writer.appendByte(format.quote());
    }

    private boolean needsQuotes(Utf8Value text, boolean isOnlyColumn) {
        for (int index = text.start(); index < text.end(); index++) {
            byte character = text.data()[index];
            if (character == format.delimiter()
                    || character == format.quote()
                    || character == '\n'
                    || character == '\r') {
                return true;
            }
        }
        return hasBytes(text, nullBytes) || (isOnlyColumn && hasBytes(text, CopyDecoder.END_MARKER));
    }

    private static boolean hasBytes(Utf8Value text, byte[] expected) {
        return Arrays.equals(text.data(), text.start(), text.end(), expected, 0, expected.length);
    }

    private void writeText(Utf8Value text) {
        byte[] data = text.data();
        int start = text.start();
        for (int index = start; index < text.end(); index++) {
            byte character = data[index];
            int controlIndex = character < ' ' ? CopyFormat.CONTROL_CHARACTERS.indexOf(character) : -1;
            if (controlIndex >= 0 || character == '\\' || character == format.delimiter()) {
                writer.appendBytes(data, start, index);
                writer.appendByte('\\');
                writer.appendByte(controlIndex >= 0 ? CopyFormat.CONTROL_ESCAPES.charAt(controlIndex) : character);
                start = index + 1;
            }
        }
        writer.appendBytes(data, start, text.end());
    }
}
