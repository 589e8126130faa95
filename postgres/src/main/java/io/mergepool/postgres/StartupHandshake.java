package io.mergepool.postgres;

import static io.mergepool.query.value.SqlErrors.createUnsupported;

import com.google.common.primitives.Longs;
import io.mergepool.postgres.wire.FrontendMessage;
import io.mergepool.postgres.wire.MessageDecoder;
import io.mergepool.postgres.wire.MessageWriter;
import io.mergepool.postgres.wire.SqlState;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The messages of a connection up to its password. Runs on the network thread. */
final class StartupHandshake {
    private static final int PROTOCOL_VERSION = 3 << 16;
    private static final int CANCEL_REQUEST = 80_877_102;
    private static final int TLS_REQUEST = 80_877_103;
    private static final int GSS_REQUEST = 80_877_104;

    private final Channel channel;
    private final @Nullable SslContext tls;
    private final ConnectionRegistry registry;
    private final MessageDecoder decoder;
    private final Map<String, String> parameters = new LinkedHashMap<>();
    private final Set<Integer> receivedCodes = new HashSet<>();

    StartupHandshake(Channel channel, @Nullable SslContext tls, ConnectionRegistry registry, MessageDecoder decoder) {
        this.channel = channel;
        this.tls = tls;
        this.registry = registry;
        this.decoder = decoder;
    }

    Map<String, String> getParameters() {
        return parameters;
    }

    /** Returns the password once it has arrived. {@code hasMoreInput} tells whether bytes after {@code message} were received. */
    @Nullable
    String handleMessage(FrontendMessage message, boolean hasMoreInput) {
        if (receivedCodes.contains(PROTOCOL_VERSION)) {
            if (message.getType() != 'p') {
                throw SqlState.PROTOCOL_VIOLATION.createError("Expected a password message with a tenant's token");
            }
            return message.readString();
        }
        int code = message.readInt();
        switch (code) {
            case CANCEL_REQUEST -> {
                registry.findConnection(Longs.fromByteArray(message.readBytes(Long.BYTES)))
                        .ifPresent(PostgresConnection::cancelRequest);
                var _ = channel.close();
            }
            case TLS_REQUEST, GSS_REQUEST -> {
                // Plaintext that follows the request must not be taken as a part of the encrypted session.
                if (!receivedCodes.add(code) || hasMoreInput) {
                    throw SqlState.PROTOCOL_VIOLATION.createError(
                            "An encryption request was repeated or followed by unencrypted data");
                }
                SslContext acceptedTls = code == TLS_REQUEST ? tls : null;
                var _ = channel.writeAndFlush(Unpooled.buffer(1).writeByte(acceptedTls == null ? 'N' : 'S'));
                if (acceptedTls != null) {
                    channel.pipeline().addFirst(acceptedTls.newHandler(channel.alloc()));
                }
            }
            default -> handleStartup(code, message);
        }
        return null;
    }

    private void handleStartup(int version, FrontendMessage message) {
        if (version >>> 16 != PROTOCOL_VERSION >>> 16) {
            throw createUnsupported("Protocol version " + (version >>> 16));
        }
        if (tls != null && !receivedCodes.contains(TLS_REQUEST)) {
            throw SqlState.INVALID_AUTHORIZATION_SPECIFICATION.createError(
                    "The server requires TLS; connect with sslmode=verify-full");
        }
        List<String> unknownOptions = new ArrayList<>();
        for (String name = message.readString(); !name.isEmpty(); name = message.readString()) {
            String value = message.readString();
            if (name.startsWith("_pq_.")) {
                unknownOptions.add(name);
            } else {
                parameters.put(name, value);
            }
        }
        receivedCodes.add(PROTOCOL_VERSION);
        decoder.finishStartup();
        MessageWriter writer = PostgresConnection.createNonBlockingWriter(channel);
        if (version != PROTOCOL_VERSION || !unknownOptions.isEmpty()) {
            writer.writeProtocolVersion(PROTOCOL_VERSION, unknownOptions);
        }
        writer.writePasswordRequest();
        writer.flushMessages();
    }
}
