package io.mergepool.postgres.wire;

import io.mergepool.common.MergepoolException;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.query.SqlLimits;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Splits a client's bytes into messages, and reserves each body before it is allocated. For one thread. */
public final class MessageDecoder {
    /** PostgreSQL's limit for a startup message. */
    private static final int MAX_UNAUTHENTICATED_BYTES = 10_000;

    /** The body, and its text in UTF-16. */
    private static final long COPY_COUNT = 3;

    /** Smaller messages are never refused, so that Sync and ROLLBACK work at the memory limit. */
    private static final int MAX_FORCED_BYTES = 64;

    private static final int MESSAGE_OBJECT_BYTES = 64;

    private final ByteBuffer header = ByteBuffer.allocate(1 + Integer.BYTES);
    private boolean hasTypeByte;
    private @Nullable MemoryReservation memory;
    private @Nullable RuntimeException refusal;
    private byte[] body = new byte[0];
    private int missingBytes;

    /** Returns what is reserved for a message with a body of {@code sizeBytes}. Its consumer releases that. */
    public static long getReservedBytes(int sizeBytes) {
        return MESSAGE_OBJECT_BYTES + COPY_COUNT * sizeBytes;
    }

    public void finishStartup() {
        hasTypeByte = true;
    }

    public void finishAuthentication(MemoryReservation tenantMemory) {
        memory = tenantMemory;
    }

    public boolean hasPartialMessage() {
        return header.position() > 0;
    }

    /** Returns null once {@code input} is consumed. After an exception the connection must be closed. */
    public @Nullable FrontendMessage readMessage(ByteBuf input) {
        if (!hasTypeByte && header.position() == 0) {
            header.put((byte) FrontendMessage.STARTUP_TYPE);
        }
        while (header.hasRemaining()) {
            if (!input.isReadable()) {
                return null;
            }
            if (!header.put(input.readByte()).hasRemaining()) {
                startBody(header.getInt(1));
            }
        }
        int length = Math.min(missingBytes, input.readableBytes());
        if (refusal == null) {
            input.readBytes(body, body.length - missingBytes, length);
        } else {
            input.skipBytes(length);
        }
        missingBytes -= length;
        if (missingBytes > 0) {
            return null;
        }
        FrontendMessage message = new FrontendMessage((char) header.get(0), body, refusal);
        header.clear();
        body = new byte[0];
        refusal = null;
        return message;
    }

    private void startBody(int length) {
        int maxLength = memory == null ? MAX_UNAUTHENTICATED_BYTES : SqlLimits.MAX_WRITE_BYTES;
        if (length < Integer.BYTES || length > maxLength) {
            throw SqlState.PROTOCOL_VIOLATION.createError(
                    "Expected a message length of 4 to %d, found %d".formatted(maxLength, length));
        }
        missingBytes = length - Integer.BYTES;
        if (memory != null && missingBytes <= MAX_FORCED_BYTES) {
            memory.forceReserveBytes(getReservedBytes(missingBytes));
        } else if (memory != null) {
            try {
                memory.reserveBytes(getReservedBytes(missingBytes));
            } catch (MergepoolException error) {
                refusal = error;
                memory.forceReserveBytes(getReservedBytes(0));
                return;
            }
        }
        body = new byte[missingBytes];
    }
}
