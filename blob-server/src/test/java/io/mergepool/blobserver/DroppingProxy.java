package io.mergepool.blobserver;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/** Forwards loopback connections. A connection that carries bytes during a partition stays open and silent for good. */
final class DroppingProxy implements AutoCloseable {
    private final ServerSocket listener;
    private final AtomicInteger connectionCount = new AtomicInteger();
    private final Thread acceptThread;
    private final int targetPort;
    private final BooleanSupplier isPartitioned;

    DroppingProxy(int listenPort, int targetPort, BooleanSupplier isPartitioned) throws IOException {
        this.listener = new ServerSocket(listenPort, 50, InetAddress.getLoopbackAddress());
        this.targetPort = targetPort;
        this.isPartitioned = isPartitioned;
        this.acceptThread = Thread.startVirtualThread(this::acceptConnections);
    }

    int getPort() {
        return listener.getLocalPort();
    }

    int getConnectionCount() {
        return connectionCount.get();
    }

    private void acceptConnections() {
        try {
            while (true) {
                Socket client = listener.accept();
                connectionCount.incrementAndGet();
                Thread.startVirtualThread(() -> serveConnection(client));
            }
        } catch (IOException _) {
            // The listener is closed.
        }
    }

    private void serveConnection(Socket client) {
        try (client;
                Socket server = new Socket(InetAddress.getLoopbackAddress(), targetPort)) {
            Thread.startVirtualThread(() -> copyBytes(server, client));
            copyBytes(client, server);
        } catch (IOException _) {
            // The target is down, and the client sees its connection close.
        }
    }

    private void copyBytes(Socket source, Socket target) {
        try (target) {
            target.setTcpNoDelay(true);
            byte[] buffer = new byte[64 * 1024];
            InputStream input = source.getInputStream();
            for (int length = input.read(buffer);
                    length >= 0 && !isPartitioned.getAsBoolean();
                    length = input.read(buffer)) {
                target.getOutputStream().write(buffer, 0, length);
            }
            input.transferTo(OutputStream.nullOutputStream());
        } catch (IOException _) {
            // Either side has closed the connection.
        }
    }

    @Override
    public void close() throws IOException {
        listener.close();
        // The port stays bound until the pending accept has returned.
        Uninterruptibles.joinUninterruptibly(acceptThread);
    }
}
