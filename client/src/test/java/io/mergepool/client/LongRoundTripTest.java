package io.mergepool.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.common.GrpcChannels;
import io.mergepool.common.TlsSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Every server answers later than the client suspects it, and before its probe's timeout. */
class LongRoundTripTest {
    @AutoClose
    private final FakeNode node = new FakeNode();

    @AutoClose("shutdownNow")
    private final ScheduledExecutorService delayer = Executors.newSingleThreadScheduledExecutor();

    private volatile long delayMillis;

    LongRoundTripTest() throws IOException {}

    @Test
    void completesSmallIngest() throws IOException {
        try (ServerSocket first = startProxy();
                ServerSocket second = startProxy();
                MergepoolClient client = MergepoolClient.connect(
                        List.of("127.0.0.1:" + first.getLocalPort(), "127.0.0.1:" + second.getLocalPort()),
                        "token",
                        TlsSettings.DISABLED);
                BatchWriter writer = new BatchWriter(client.withRetryTimeout(Duration.ofSeconds(20)), "items")) {
            client.queryRows("SELECT 1");
            client.queryRows("SELECT 1");
            delayMillis = 800;

            writer.upsertRow(1, "a");
            writer.flush();
        }

        assertThat(node.ingests).isNotEmpty().hasSizeLessThan(10);
    }

    private ServerSocket startProxy() throws IOException {
        ServerSocket proxy = new ServerSocket(0, 16, InetAddress.getLoopbackAddress());
        Thread.ofPlatform().daemon().start(() -> {
            try {
                while (true) {
                    Socket clientSocket = proxy.accept();
                    Socket nodeSocket = new Socket(
                            InetAddress.getLoopbackAddress(),
                            GrpcChannels.parseAddress(node.getAddress()).getPort());
                    Thread.ofPlatform().daemon().start(() -> copyBytes(clientSocket, nodeSocket, false));
                    Thread.ofPlatform().daemon().start(() -> copyBytes(nodeSocket, clientSocket, true));
                }
            } catch (IOException _) {
                // The test has closed the proxy.
            }
        });
        return proxy;
    }

    private void copyBytes(Socket source, Socket target, boolean isDelayed) {
        byte[] buffer = new byte[8192];
        try (source;
                target) {
            for (int length; (length = source.getInputStream().read(buffer)) > 0; ) {
                byte[] bytes = Arrays.copyOf(buffer, length);
                var _ = delayer.schedule(
                        () -> {
                            target.getOutputStream().write(bytes);
                            return null;
                        },
                        isDelayed ? delayMillis : 0,
                        TimeUnit.MILLISECONDS);
            }
        } catch (IOException | RejectedExecutionException _) {
            // The test or the other direction has closed the sockets.
        }
    }
}
