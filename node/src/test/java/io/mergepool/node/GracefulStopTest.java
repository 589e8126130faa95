package io.mergepool.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import io.mergepool.client.BatchWriter;
import io.mergepool.client.MergepoolClient;
import io.mergepool.client.QueryResult;
import io.mergepool.common.ErrorCode;
import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@SlowTest
class GracefulStopTest {
    private static final int ROW_COUNT = 40_000;

    @Test
    void letsOpenScanFinishAndFailsAnotherRetriablyAfterGracePeriod(@TempDir Path directory) throws Exception {
        try (TestGroup group = new TestGroup(directory)) {
            StorageNode firstNode = group.startNode("a");
            StorageNode secondNode = group.startNode("b");
            group.startNode("c");
            String token = group.createTenant("shop");
            MergepoolClient client = group.connect(firstNode, token).withRetryTimeout(Duration.ofMinutes(1));
            createItems(client);

            String otherToken = group.createTenant("other");
            group.connect(secondNode, otherToken).execute("CREATE TABLE orders (id BIGINT PRIMARY KEY)");

            FutureTask<Void> stop = new FutureTask<>(() -> {
                firstNode.stopGracefully(Duration.ofMinutes(2));
                return null;
            });
            try (QueryResult result = client.query("SELECT * FROM items");
                    QueryResult remoteResult = group.connect(secondNode, token).query("SELECT * FROM items")) {
                Thread.ofPlatform().start(stop);
                while (acceptsConnections(firstNode)) {
                    Thread.sleep(10);
                }
                MergepoolClient otherTenant = group.connect(secondNode, otherToken);
                otherTenant.execute("ALTER TABLE orders ADD COLUMN note VARCHAR");
                assertThat(result.readRows().size()).isEqualTo(ROW_COUNT);
                assertThat(remoteResult.readRows().size()).isEqualTo(ROW_COUNT);
                assertThat(firstNode.isReady()).isFalse();
            }
            stop.get();

            try (QueryResult result = group.connect(secondNode, token).query("SELECT * FROM items")) {
                secondNode.stopGracefully(Duration.ZERO);
                TestGroup.assertFails(ErrorCode.UNAVAILABLE, result::readRows);
            }
        }
    }

    @Test
    void letsOpenScanFinishDuringSlowHandover(@TempDir Path directory) throws Exception {
        try (TestGroup group = new TestGroup(directory)) {
            StorageNode node = group.startNode("a");
            group.startNode("b");
            MergepoolClient client =
                    group.connect(node, group.createTenant("shop")).withRetryTimeout(Duration.ofMinutes(1));
            createItems(client);
            StoreGate gate = group.holdRequests("a"::equals, "putIfMatch", "/catalog/default");

            FutureTask<Void> stop = new FutureTask<>(() -> {
                node.stopGracefully(Duration.ofMinutes(2));
                return null;
            });
            try (QueryResult result = client.query("SELECT * FROM items")) {
                Thread.ofPlatform().start(stop);
                gate.arrival().join();
                assertThatThrownBy(() -> stop.get(StorageNode.SHUTDOWN_STEP_TIMEOUT.toSeconds() + 1, TimeUnit.SECONDS))
                        .isInstanceOf(TimeoutException.class);
                assertThat(result.readRows().size()).isEqualTo(ROW_COUNT);
            }
            stop.get(1, TimeUnit.MINUTES);
            gate.release().complete(null);
        }
    }

    private static void createItems(MergepoolClient client) {
        client.execute("CREATE TABLE items (id BIGINT PRIMARY KEY, note VARCHAR)");
        try (BatchWriter writer = new BatchWriter(client, "items")) {
            for (long id = 0; id < ROW_COUNT; id++) {
                writer.upsertRow(id, id + "x".repeat(1000));
            }
        }
    }

    static boolean acceptsConnections(StorageNode node) throws IOException {
        try (Socket socket = new Socket(
                InetAddress.getLoopbackAddress(),
                HostAndPort.fromString(node.getAddress()).getPort())) {
            return socket.isConnected();
        } catch (SocketException _) {
            return false;
        }
    }
}
