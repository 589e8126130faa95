package io.mergepool.postgres.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.mergepool.sql.bind.PostgresType;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Encodes the server's messages, and passes them on in chunks. For one thread at a time. */
public final class MessageWriter {
    private static final int CHUNK_BYTES = 64 << 10;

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

    private final Consumer<ByteBuf> sink;
    private ByteBuf buffer = createBuffer();

    public MessageWriter(Consumer<ByteBuf> sink) {
        this.sink = sink;
    }

    private static ByteBuf createBuffer() {
        return Unpooled.buffer();
    }

    public void flushMessages() {
        if (buffer.isReadable()) {
            ByteBuf chunk = buffer;
            buffer = createBuffer();
            sink.accept(chunk);
        }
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
                int start = buffer.writeInt(-1).writerIndex();
                Object value = row[index];
                if (value == null) {
                    continue;
                }
                if (formats.isBinary(index)) {
                    BinaryValues.writeValue(buffer, fields.get(index), value);
                } else {
                    buffer.writeBytes(TextValues.formatValue(value).getBytes(UTF_8));
                }
                buffer.setInt(start - Integer.BYTES, buffer.writerIndex() - start);
            }
        });
    }

    /** Announces COPY data in a textual format. */
    public void writeCopyResponse(boolean isInput, int columnCount) {
        writeMessage(
                isInput ? 'G' : 'H',
                () -> buffer.writeByte(0).writeShort(columnCount).writeZero(Short.BYTES * columnCount));
    }

    public void writeCopyData(String line) {
        writeMessage('d', () -> buffer.writeBytes(line.getBytes(UTF_8)));
    }

    private void writeString(String text) {
        buffer.writeBytes(text.replace('\0', ' ').getBytes(UTF_8)).writeByte(0);
    }

    private void writeMessage(char type, Runnable bodyWriter) {
        int start = buffer.writerIndex();
        buffer.writeByte(type).writeInt(0);
        try {
            bodyWriter.run();
        } catch (RuntimeException error) {
            buffer.writerIndex(start);
            throw error;
        }
        buffer.setInt(start + 1, buffer.writerIndex() - start - 1);
        if (buffer.readableBytes() >= CHUNK_BYTES) {
            flushMessages();
        }
    }
}
