package io.mergepool.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.common.GrpcChannels;
import io.mergepool.common.TlsSettings;
import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Transfers one message that takes several probe timeouts, with a client that does not retry. */
@Timeout(120)
@SlowTest
class SlowLinkTest {
    private static final int BYTES_PER_SECOND = 300_000;
    private static final long MAX_BURST_NANOS = Duration.ofMillis(300).toNanos();
    private static final String VALUE = "x".repeat(900_000);

    @AutoClose
    private final FakeNode node = new FakeNode();

    @AutoClose
    private final ServerSocket proxy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());

    @AutoClose
    private final MergepoolClient client =
            MergepoolClient.connect(List.of("127.0.0.1:" + proxy.getLocalPort()), "token", TlsSettings.DISABLED);

    SlowLinkTest() throws IOException {
        Thread.ofPlatform().daemon().start(this::forwardConnections);
        // Loads the classes of both sides, with retries.
        client.queryRows("SELECT 1");
    }

    @Test
    void waitsWhileLargeResponseArrives() {
        node.firstResultName = VALUE;

        assertThat(client.withRetryTimeout(Duration.ZERO).queryRows("SELECT 1").getFirst())
                .containsExactly(0L, VALUE);
    }

    @Test
    void waitsWhileLargeRequestIsSent() {
        try (BatchWriter writer = new BatchWriter(client.withRetryTimeout(Duration.ZERO), "items")) {
            writer.upsertRow(1, VALUE);
        }

        assertThat(node.ingests).extracting(FakeNode.Ingest::rows).containsExactly(List.of(List.of(1L, VALUE, false)));
    }

    private void forwardConnections() {
        try {
            while (true) {
                Socket clientSocket = proxy.accept();
                Socket nodeSocket = new Socket(
                        InetAddress.getLoopbackAddress(),
                        GrpcChannels.parseAddress(node.getAddress()).getPort());
                Thread.ofPlatform().daemon().start(() -> copyAtLimitedRate(clientSocket, nodeSocket));
                Thread.ofPlatform().daemon().start(() -> copyAtLimitedRate(nodeSocket, clientSocket));
            }
        } catch (IOException _) {
            // The test has closed the proxy.
        }
    }

    /** Follows a schedule, so that late wake-ups on a loaded machine do not lower the rate. */
    private static void copyAtLimitedRate(Socket source, Socket target) {
        byte[] buffer = new byte[8192];
        long dueNanos = System.nanoTime();
        try (source;
                target) {
            for (int length; (length = source.getInputStream().read(buffer)) > 0; ) {
                target.getOutputStream().write(buffer, 0, length);
                dueNanos = Math.max(dueNanos, System.nanoTime() - MAX_BURST_NANOS)
                        + Duration.ofSeconds(length).dividedBy(BYTES_PER_SECOND).toNanos();
                Thread.sleep(Duration.ofNanos(dueNanos - System.nanoTime()));
            }
        } catch (IOException | InterruptedException _) {
            // The other direction has closed the sockets.
        }
    }
}
