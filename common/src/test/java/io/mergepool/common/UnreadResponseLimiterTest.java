package io.mergepool.common;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.mergepool.protocol.AdminServiceGrpc;
import io.mergepool.protocol.Empty;
import io.mergepool.protocol.JobReference;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import picocli.CommandLine;

@Timeout(120)
class UnreadResponseLimiterTest {
    private static final int FRAME_BYTES = 16 << 10;
    private static final int FRAMES_PER_CALL = 12;
    private static final int END_HEADERS = 4;

    private int nextStreamId = 1;

    private static void putFrame(ByteBuffer output, byte type, int flags, int streamId, byte[] payload) {
        output.putInt(payload.length << 8 | type)
                .put((byte) flags)
                .putInt(streamId)
                .put(payload);
    }

    /** Returns the frames of a call that its client leaves open. */
    private ByteBuffer encodeCall(int dataFrameCount) {
        ByteArrayOutputStream headers = new ByteArrayOutputStream();
        List<String> fields = List.of(
                ":method", "POST",
                ":scheme", "http",
                ":path", "/" + AdminServiceGrpc.getRetryJobMethod().getFullMethodName(),
                "content-type", "application/grpc",
                "te", "trailers");
        for (int index = 0; index < fields.size(); index++) {
            if (index % 2 == 0) {
                // HPACK's literal field without indexing.
                headers.write(0);
            }
            headers.write(fields.get(index).length());
            headers.writeBytes(fields.get(index).getBytes(US_ASCII));
        }
        ByteBuffer frames = ByteBuffer.allocate(1024 + dataFrameCount * FRAME_BYTES);
        putFrame(frames, Http2FrameTypes.HEADERS, END_HEADERS, nextStreamId, headers.toByteArray());
        for (int index = 0; index < dataFrameCount; index++) {
            putFrame(frames, Http2FrameTypes.DATA, 0, nextStreamId, new byte[FRAME_BYTES]);
        }
        nextStreamId += 2;
        return frames.flip();
    }

    /** Returns false if the socket takes no byte for a second. */
    private static boolean tryWrite(SocketChannel socket, Selector selector, ByteBuffer frames) throws IOException {
        while (frames.hasRemaining()) {
            if (socket.write(frames) == 0 && selector.select(_ -> {}, 1000) == 0) {
                return false;
            }
        }
        return true;
    }

    @Test
    void stopsReadingFromClientUntilItReadsItsRefusals() throws Exception {
        ServerCallHandler<JobReference, Empty> refusingHandler = (call, _) -> {
            call.close(Status.RESOURCE_EXHAUSTED.withDescription("x".repeat(7000)), new Metadata());
            return new ServerCall.Listener<>() {};
        };
        Server server = GrpcServers.createBuilder(
                        CommandLine.populateCommand(new ListenerOptions()), TlsSettings.DISABLED)
                .directExecutor()
                .addService(ServerServiceDefinition.builder(AdminServiceGrpc.SERVICE_NAME)
                        .addMethod(AdminServiceGrpc.getRetryJobMethod(), refusingHandler)
                        .build())
                .build()
                .start();
        try (SocketChannel socket = SocketChannel.open();
                Selector selector = Selector.open()) {
            socket.setOption(StandardSocketOptions.SO_RCVBUF, 64 << 10);
            socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), server.getPort()));
            ByteBuffer frames = ByteBuffer.allocate(64).put("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(US_ASCII));
            putFrame(frames, Http2FrameTypes.SETTINGS, 0, 0, new byte[0]);
            socket.write(frames.flip());
            socket.configureBlocking(false).register(selector, SelectionKey.OP_WRITE);

            // The refusals of the first calls fill the socket's buffers.
            long maxSentBytes = 8L * UnreadResponseLimiter.MAX_BYTES;
            long sentBytes = 0;
            for (int callIndex = 0; sentBytes < maxSentBytes && tryWrite(socket, selector, frames); callIndex++) {
                frames = encodeCall(callIndex < 3000 ? 0 : FRAMES_PER_CALL);
                sentBytes += frames.remaining();
            }
            assertThat(sentBytes).isLessThan(maxSentBytes);

            ByteBuffer responses = ByteBuffer.allocate(1 << 20);
            for (int callIndex = 0; callIndex < 300; callIndex++) {
                while (frames.hasRemaining()) {
                    assertThat(socket.read(responses.clear())).isNotNegative();
                    socket.write(frames);
                }
                frames = encodeCall(FRAMES_PER_CALL);
            }
        } finally {
            server.shutdownNow();
        }
    }
}
