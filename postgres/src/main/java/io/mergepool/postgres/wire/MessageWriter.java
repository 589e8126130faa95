package io.mergepool.postgres.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.mergepool.sql.bind.PostgresType;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes the server's messages, and passes them on in chunks. For one thread at a time. */
public final class MessageWriter {
    private static final int CHUNK_BYTES = 64 << 10;

    /** PostgreSQL's limit. */
    private static final int MAX_MESSAGE_BYTES = (1 << 30) - 1;

    /** Takes ownership of each chunk. */
    public interface ChunkSink {
        /** @param endsMessage false if the chunk's last message continues in the next chunk */
        void sendChunk(ByteBuf chunk, boolean endsMessage);
    }

    /** The messages that have no body. */
    public enum Signal {
        PARSE_COMPLETE('1'),
        BIND_COMPLETE('2'),
        CLOSE_COMPLETE('3'),
        NO_DATA('n'),
        PORTAL_SUSPENDED('s'),
        EMPTY_QUERY('I'),
        COPY_DONE('c');

        private final char type;

        Signal(char type) {
            this.type = type;
        }
    }

    private final ChunkSink sink;
    private ByteBuf buffer = createBuffer();
    private int messageStart;

    /** The bytes of the current message that were only counted, because it exceeds a chunk. */
    private long omittedBytes;

    /** Whether the length of the current message is written, so that its body can be sent in chunks. */
    private boolean isStreaming;

    public MessageWriter(ChunkSink sink) {
        this.sink = sink;
    }

    private static ByteBuf createBuffer() {
        return Unpooled.buffer();
    }

    public void flushMessages() {
        if (buffer.isReadable()) {
            sendBuffer(true);
        }
    }

    private void sendBuffer(boolean endsMessage) {
        ByteBuf chunk = buffer;
        buffer = createBuffer();
        sink.sendChunk(chunk, endsMessage);
    }

    public void writeSignal(Signal signal) {
        writeMessage(signal.type, () -> {});
    }

    public void writePasswordRequest() {
        writeMessage('R', () -> buffer.writeInt(3));
    }

    public void writeAuthenticationOk() {
        writeMessage('R', () -> buffer.writeInt(0));
    }

    public void writeProtocolVersion(int version, List<String> unknownOptions) {
        writeMessage('v', () -> {
            buffer.writeInt(version).writeInt(unknownOptions.size());
            unknownOptions.forEach(this::writeString);
        });
    }

    /** Writes the halves of {@code cancellationKey} as the process id and the secret key. */
    public void writeBackendKey(long cancellationKey) {
        writeMessage('K', () -> buffer.writeLong(cancellationKey));
    }

    public void writeParameterStatus(String name, String value) {
        writeMessage('S', () -> {
            writeString(name);
            writeString(value);
        });
    }

    public void writeReadyForQuery(char transactionStatus) {
        writeMessage('Z', () -> buffer.writeByte(transactionStatus));
    }

    public void writeCommandComplete(String tag) {
        writeMessage('C', () -> writeString(tag));
    }

    public void writeError(PostgresException error, boolean isFatal) {
        String severity = isFatal ? "FATAL" : "ERROR";
        writeMessage('E', () -> {
            writeString("S" + severity);
            writeString("V" + severity);
            writeString("C" + error.getState().getCode());
            writeString("M" + error.getMessage());
            if (error.getState() == SqlState.RESULT_TYPE_CHANGED) {
                writeString("RRevalidateCachedQuery");
            }
            buffer.writeByte(0);
        });
    }

    public void writeParameterDescription(List<PostgresType> types) {
        writeMessage('t', () -> {
            buffer.writeShort(types.size());
            types.forEach(type -> buffer.writeInt(type.getOid()));
        });
    }

    /** Writes NoData if {@code fields} is empty. */
    public void writeRowDescription(List<ResultField> fields, FormatCodes formats) {
        if (fields.isEmpty()) {
            writeSignal(Signal.NO_DATA);
            return;
        }
        writeMessage('T', () -> {
            buffer.writeShort(fields.size());
            for (int index = 0; index < fields.size(); index++) {
                ResultField field = fields.get(index);
                writeString(field.name());
                // No source table or column is named.
                buffer.writeInt(0).writeShort(0);
                buffer.writeInt(field.getTypeOid())
                        .writeShort(field.type().getSizeBytes())
                        .writeInt(field.typeModifier())
                        .writeShort(formats.isBinary(index) ? 1 : 0);
            }
        });
    }

    public void writeDataRow(List<ResultField> fields, FormatCodes formats, @Nullable Object[] row) {
        writeMessage('D', () -> {
            buffer.writeShort(row.length);
            for (int index = 0; index < row.length; index++) {
                Object value = row[index];
                if (value == null) {
                    buffer.writeInt(-1);
                } else if (formats.isBinary(index) && !(value instanceof Utf8Value)) {
                    int start = buffer.writeInt(0).writerIndex();
                    BinaryValues.writeValue(buffer, fields.get(index), value);
                    buffer.setInt(start - Integer.BYTES, buffer.writerIndex() - start);
                } else {
                    Utf8Value text = Utf8Value.fromValue(value);
                    buffer.writeInt(text.end() - text.start());
                    appendBytes(text.data(), text.start(), text.end());
                }
            }
        });
    }

    /** Announces COPY data in a textual format. */
    public void writeCopyResponse(boolean isInput, int columnCount) {
        writeMessage(
                isInput ? 'G' : 'H',
                () -> buffer.writeByte(0).writeShort(columnCount).writeZero(Short.BYTES * columnCount));
    }

    /** @param lineWriter calls {@link #appendBytes} and {@link #appendByte}. It runs twice for a long line */
    public void writeCopyData(Runnable lineWriter) {
        writeMessage('d', lineWriter);
    }

    /** Adds {@code data[start, end)} to the body of the current message. */
    public void appendBytes(byte[] data, int start, int end) {
        for (int index = start; index < end; index += CHUNK_BYTES) {
            int length = Math.min(CHUNK_BYTES, end - index);
            if (prepareAppend(length)) {
                buffer.writeBytes(data, index, length);
            }
        }
    }

    public void appendByte(int value) {
        if (prepareAppend(1)) {
            buffer.writeByte(value);
        }
    }

    /** Returns false if the next {@code length} bytes are only counted. */
    private boolean prepareAppend(int length) {
        if (isStreaming) {
            if (buffer.readableBytes() >= CHUNK_BYTES) {
                sendBuffer(false);
            }
            return true;
        }
        if (buffer.writerIndex() - messageStart + length <= CHUNK_BYTES) {
            return true;
        }
        omittedBytes += length;
        if (omittedBytes + buffer.writerIndex() - messageStart > MAX_MESSAGE_BYTES) {
            throw SqlState.PROGRAM_LIMIT_EXCEEDED.createError(
                    "A row of the result exceeds the limit of %d bytes".formatted(MAX_MESSAGE_BYTES));
        }
        return false;
    }

    private void writeString(String text) {
        buffer.writeBytes(text.replace('\0', ' ').getBytes(UTF_8)).writeByte(0);
    }

    /** A body that exceeds a chunk is written twice: to measure it, and to send it. If the first run throws, nothing is written. */
    private void writeMessage(char type, Runnable bodyWriter) {
        messageStart = buffer.writerIndex();
        omittedBytes = 0;
        int bodyStart = buffer.writeByte(type).writeInt(0).writerIndex();
        try {
            bodyWriter.run();
        } catch (RuntimeException error) {
            buffer.writerIndex(messageStart);
            throw error;
        }
        buffer.setInt(messageStart + 1, Math.toIntExact(omittedBytes + buffer.writerIndex() - messageStart - 1));
        if (omittedBytes > 0) {
            buffer.writerIndex(bodyStart);
            isStreaming = true;
            bodyWriter.run();
            isStreaming = false;
        }
        if (omittedBytes > 0 || buffer.readableBytes() >= CHUNK_BYTES) {
            flushMessages();
        }
    }
}
