package io.mergepool.node;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;

/**
 * Forwards one HTTP/2 connection as if its client had cancelled the latest call long ago. That RST_STREAM frame reaches the
 * server as late as TCP allows: just before the acknowledgement of the server's next PING.
 */
final class LateResetProxy implements AutoCloseable {
    private static final int PREFACE_BYTES = 24;
    private static final int HEADER_BYTES = 9;
    private static final byte HEADERS_TYPE = 1;
    private static final byte RESET_TYPE = 3;
    private static final byte PING_TYPE = 6;
    private static final byte ACK_FLAG = 1;
    private static final int CANCEL_CODE = 8;

    private final ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    private final Socket server;
    private int streamId;
    volatile boolean isCancelling;

    LateResetProxy(int serverPort) throws IOException {
        server = new Socket(InetAddress.getLoopbackAddress(), serverPort);
        Thread.ofPlatform().daemon().start(() -> {
            try (Socket client = listener.accept()) {
                Thread.ofPlatform().daemon().start(() -> forwardFrames(server, client));
                server.getOutputStream().write(client.getInputStream().readNBytes(PREFACE_BYTES));
                forwardFrames(client, server);
            } catch (IOException _) {
                // The proxy is closed.
            }
        });
    }

    int getPort() {
        return listener.getLocalPort();
    }

    private void forwardFrames(Socket source, Socket target) {
        try {
            DataInputStream input = new DataInputStream(source.getInputStream());
            while (true) {
                ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
                input.readFully(header.array());
                byte[] payload = input.readNBytes(header.getInt(0) >>> 8);
                synchronized (this) {
                    if (header.get(3) == HEADERS_TYPE) {
                        streamId = header.getInt(5);
                    }
                    if (isCancelling && target == server && header.get(3) == PING_TYPE && header.get(4) == ACK_FLAG) {
                        byte[] reset = ByteBuffer.allocate(HEADER_BYTES + Integer.BYTES)
                                .putInt(Integer.BYTES << 8 | RESET_TYPE)
                                .put((byte) 0)
                                .putInt(streamId)
                                .putInt(CANCEL_CODE)
                                .array();
                        isCancelling = false;
                        source.getOutputStream().write(reset);
                        target.getOutputStream().write(reset);
                    }
                    target.getOutputStream().write(header.array());
                    target.getOutputStream().write(payload);
                }
            }
        } catch (IOException _) {
            // Either side has closed the connection.
        }
    }

    @Override
    public void close() throws IOException {
        listener.close();
        server.close();
    }
}
