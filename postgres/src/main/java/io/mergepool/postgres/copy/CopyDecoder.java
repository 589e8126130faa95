package io.mergepool.postgres.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.mergepool.format.encoding.ByteOutput;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.postgres.wire.SqlState;
import io.mergepool.query.SqlLimits;
import java.util.Arrays;

/** Splits COPY data, which may be cut anywhere, into lines and fields. */
public final class CopyDecoder {
    /** Receives the fields without their quotes and escapes. */
    public interface RowConsumer {
        void addField(byte[] bytes, int start, int end);

        void addNull();

        void finishRow();
    }

    static final byte[] END_MARKER = "\\.".getBytes(UTF_8);

    private final CopyFormat format;
    private final byte[] nullBytes;
    private final RowConsumer consumer;

    /** The part of the current field that earlier chunks contained. */
    private final ByteOutput partialField;

    /** Inside quotes in CSV, or after a backslash in text. */
    private boolean isEscaped;

    private boolean hasEscapes;
    private boolean isFirstField = true;
    private boolean isAfterCarriageReturn;
    private boolean hasBareCarriageReturn;
    private boolean hasLineFeed;
    private boolean isInHeader;
    private boolean hasEndMarker;

    public CopyDecoder(CopyFormat format, RowConsumer consumer, MemoryReservation memory) {
        this.format = format;
        this.nullBytes = format.nullText().getBytes(UTF_8);
        this.consumer = consumer;
        this.partialField = new ByteOutput(0, memory::reserveBytes);
        this.isInHeader = format.hasHeader();
    }

    /** Decodes {@code chunk}, and overwrites it. */
    public void decodeChunk(byte[] chunk) {
        boolean isCsv = format.isCsv();
        char escape = isCsv ? format.quote() : '\\';
        char delimiter = format.delimiter();
        int start = 0;
        for (int index = 0; index < chunk.length; index++) {
            byte character = chunk[index];
            if (isEscaped) {
                isEscaped = isCsv && character != escape;
            } else if (character == escape) {
                isEscaped = true;
                hasEscapes = true;
            } else if (character == delimiter || character == '\n' || character == '\r') {
                hasLineFeed |= character == '\n';
                if (character != '\n' || !isAfterCarriageReturn || index > start || partialField.getSize() > 0) {
                    finishField(chunk, start, index, character != delimiter);
                }
                isAfterCarriageReturn = character == '\r';
                start = index + 1;
            }
        }
        retainBytes(chunk, start, chunk.length);
    }

    public void finishInput() {
        if (isEscaped) {
            throw SqlState.BAD_COPY_FILE_FORMAT.createError("The COPY data ends inside quotes or an escape sequence");
        }
        if (partialField.getSize() > 0 || !isFirstField) {
            finishField(partialField.getData(), 0, 0, true);
        }
        checkLineEnds();
    }

    private void retainBytes(byte[] chunk, int start, int end) {
        if (partialField.getSize() + end - start > SqlLimits.MAX_WRITE_BYTES) {
            throw SqlState.PROGRAM_LIMIT_EXCEEDED.createError(
                    "A COPY field exceeds the limit of %d bytes".formatted(SqlLimits.MAX_WRITE_BYTES));
        }
        partialField.writeBytes(chunk, start, end - start);
    }

    /** In data with line feeds, a carriage return without one is part of a value that lacks its quotes or escape. */
    private void checkLineEnds() {
        if (hasBareCarriageReturn && hasLineFeed) {
            throw SqlState.BAD_COPY_FILE_FORMAT.createError(
                    "The COPY data has line feeds and a bare carriage return; quote that value in CSV, or write \\r in text");
        }
    }

    private void finishField(byte[] chunk, int start, int end, boolean endsLine) {
        if (isAfterCarriageReturn) {
            hasBareCarriageReturn = true;
            checkLineEnds();
        }
        if (partialField.getSize() == 0) {
            emitField(chunk, start, end, endsLine);
        } else {
            retainBytes(chunk, start, end);
            emitField(partialField.getData(), 0, partialField.getSize(), endsLine);
            partialField.setSize(0);
        }
        hasEscapes = false;
        isFirstField = endsLine;
    }

    private void emitField(byte[] bytes, int start, int end, boolean endsLine) {
        if (hasEndMarker) {
            throw SqlState.BAD_COPY_FILE_FORMAT.createError("The COPY data continues after the end marker \\.");
        }
        hasEndMarker = isFirstField && endsLine && Arrays.equals(bytes, start, end, END_MARKER, 0, END_MARKER.length);
        if (isInHeader || hasEndMarker) {
            isInHeader = !endsLine;
            return;
        }
        if (Arrays.equals(bytes, start, end, nullBytes, 0, nullBytes.length)) {
            consumer.addNull();
        } else if (hasEscapes) {
            consumer.addField(
                    bytes, start, format.isCsv() ? removeQuotes(bytes, start, end) : removeEscapes(bytes, start, end));
        } else {
            consumer.addField(bytes, start, end);
        }
        if (endsLine) {
            consumer.finishRow();
        }
    }

    /** Returns the new end of the field. */
    private int removeQuotes(byte[] bytes, int start, int end) {
        int outputIndex = start;
        boolean isQuoted = false;
        int index = start;
        while (index < end) {
            byte character = bytes[index++];
            if (character != format.quote()) {
                bytes[outputIndex++] = character;
            } else if (isQuoted && index < end && bytes[index] == character) {
                bytes[outputIndex++] = bytes[index++];
            } else {
                isQuoted = !isQuoted;
            }
        }
        return outputIndex;
    }

    /** Returns the new end of the field. */
    private static int removeEscapes(byte[] bytes, int start, int end) {
        int outputIndex = start;
        int index = start;
        while (index < end) {
            int value = bytes[index++];
            if (value == '\\') {
                boolean isHexadecimal =
                        bytes[index] == 'x' && index + 1 < end && Character.digit(bytes[index + 1], 16) >= 0;
                int radix = isHexadecimal ? 16 : 8;
                int numberEnd = Math.min(end, index + 3);
                index += isHexadecimal ? 1 : 0;
                if (Character.digit(bytes[index], radix) >= 0) {
                    value = 0;
                    while (index < numberEnd && Character.digit(bytes[index], radix) >= 0) {
                        value = value * radix + Character.digit(bytes[index++], radix);
                    }
                } else {
                    value = bytes[index++];
                    int controlIndex = CopyFormat.CONTROL_ESCAPES.indexOf(value);
                    value = controlIndex < 0 ? value : CopyFormat.CONTROL_CHARACTERS.charAt(controlIndex);
                }
            }
            bytes[outputIndex++] = (byte) value;
        }
        return outputIndex;
    }
}
