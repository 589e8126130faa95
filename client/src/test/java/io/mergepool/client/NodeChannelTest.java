package io.mergepool.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.common.GrpcChannels;
import io.mergepool.common.TlsSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class NodeChannelTest {
    @AutoClose
    private final FakeNode node = new FakeNode();

    @AutoClose
    private final ServerSocket proxy = new ServerSocket(0, 16, InetAddress.getLoopbackAddress());

    private final List<String> addresses = List.of("127.0.0.1:" + proxy.getLocalPort());

    @AutoClose
    private final MergepoolClient client = MergepoolClient.connect(addresses, "token", TlsSettings.DISABLED);

    private final AtomicInteger connectionCount = new AtomicInteger();
    private final CompletableFuture<Void> ingestRelease = new CompletableFuture<>();
    /** The proxy discards the responses of the connections from this index on. */
    private volatile int firstSilentIndex = Integer.MAX_VALUE;

    NodeChannelTest() throws IOException {
        Thread.ofPlatform().daemon().start(this::forwardConnections);
        // Loads the classes of both sides, with retries.
        client.queryRows("SELECT 1");
    }

    @Test
    void sendsSequentialIngestsOverOneConnection() {
        for (int count = 0; count < 10; count++) {
            startIngest(client).join();
        }
        assertThat(connectionCount).hasValue(1);
    }

    @Test
    void opensFurtherConnectionsForConcurrentIngests() throws InterruptedException {
        List<CompletableFuture<Void>> ingests = startHeldIngests(NodeConnection.MAX_MAIN_CHANNEL_INGEST_COUNT + 1);
        ingestRelease.complete(null);
        ingests.forEach(CompletableFuture::join);

        while (connectionCount.get() < NodeConnection.CHANNEL_COUNT) {
            Thread.sleep(10);
        }
    }

    @Test
    void abortsIngestOnSilentConnectionWhileAnotherResponds() throws InterruptedException {
        List<CompletableFuture<Void>> _ = startHeldIngests(NodeConnection.MAX_MAIN_CHANNEL_INGEST_COUNT);
        firstSilentIndex = 1;
        CompletableFuture<Void> ingest = startIngest(client.withRetryTimeout(Duration.ZERO));
        while (!ingest.isDone()) {
            client.queryRows("SELECT 1");
        }
        ingestRelease.complete(null);

        assertThat(ingest.exceptionNow()).hasMessageContaining("does not respond");
    }

    @Test
    void probesSilentChannelAlthoughAnotherStartsEveryProbe() throws InterruptedException {
        firstSilentIndex = connectionCount.get() + 1;
        try (NodeConnections connections = new NodeConnections(addresses, TlsSettings.DISABLED)) {
            NodeConnection connection = connections.selectConnection(null);
            while (connectionCount.get() < firstSilentIndex) {
                connection.requestProbe(connection.getMainChannel());
                Thread.sleep(10);
            }
            NodeChannel silentChannel = Stream.generate(connection::acquireIngestChannel)
                    .limit(NodeConnection.MAX_MAIN_CHANNEL_INGEST_COUNT + 1L)
                    .toList()
                    .getLast();

            long deadlineNanos = System.nanoTime() + Duration.ofSeconds(30).toNanos();
            while (connection.getFailedProbeCount() == 0 && System.nanoTime() - deadlineNanos < 0) {
                connection.requestProbe(connection.getMainChannel());
                connection.requestProbe(silentChannel);
                Thread.sleep(10);
            }

            assertThat(connection.getFailedProbeCount()).isPositive();
        }
    }

    @Test
    void fillsEachIngestChannelUpToItsTargetAndThenAllEvenly() {
        try (NodeConnections connections = new NodeConnections(addresses, TlsSettings.DISABLED)) {
            NodeConnection connection = connections.selectConnection(null);
            int mainCount = NodeConnection.MAX_MAIN_CHANNEL_INGEST_COUNT;
            int targetCount = NodeConnection.TARGET_CHANNEL_INGEST_COUNT;
            List<NodeChannel> channels = new ArrayList<>();
            Stream.generate(connection::acquireIngestChannel)
                    .limit(mainCount + targetCount + 1L)
                    .forEach(channels::add);
            assertThat(listIngestCounts(channels)).containsExactly(mainCount, targetCount, 1);

            Stream.generate(connection::acquireIngestChannel)
                    .limit(2L * targetCount + 2)
                    .forEach(channels::add);
            assertThat(listIngestCounts(channels))
                    .containsExactly(mainCount, targetCount + 1, targetCount + 1, targetCount + 1);
        }
    }

    private static List<Integer> listIngestCounts(List<NodeChannel> channels) {
        return channels.stream()
                .distinct()
                .map(channel -> channel.ingestCount.get())
                .toList();
    }

    private List<CompletableFuture<Void>> startHeldIngests(int ingestCount) throws InterruptedException {
        node.beforeIngestResponse = ingestRelease::join;
        List<CompletableFuture<Void>> ingests =
                Stream.generate(() -> startIngest(client)).limit(ingestCount).toList();
        while (node.ingests.size() < ingestCount) {
            Thread.sleep(10);
        }
        return ingests;
    }

    private static CompletableFuture<Void> startIngest(MergepoolClient client) {
        return CompletableFuture.runAsync(
                () -> {
                    try (VectorSchemaRoot rows = VectorSchemaRoot.create(FakeNode.SCHEMA, client.getAllocator())) {
                        client.ingest("items", rows);
                    }
                },
                Thread::startVirtualThread);
    }

    private void forwardConnections() {
        try {
            while (true) {
                Socket clientSocket = proxy.accept();
                Socket nodeSocket = new Socket(
                        InetAddress.getLoopbackAddress(),
                        GrpcChannels.parseAddress(node.getAddress()).getPort());
                Thread.ofPlatform().daemon().start(() -> copyBytes(clientSocket, nodeSocket));
                if (connectionCount.getAndIncrement() < firstSilentIndex) {
                    Thread.ofPlatform().daemon().start(() -> copyBytes(nodeSocket, clientSocket));
                }
            }
        } catch (IOException _) {
            // The test has closed the proxy.
        }
    }

    private static void copyBytes(Socket source, Socket target) {
        try (source;
                target) {
            source.getInputStream().transferTo(target.getOutputStream());
        } catch (IOException _) {
            // The other direction has closed the sockets.
        }
    }
}
