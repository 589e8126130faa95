package io.mergepool.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.mergepool.client.BatchWriter;
import io.mergepool.client.MergepoolClient;
import io.mergepool.client.QueryResult;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.GrpcChannels;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.TlsSettings;
import io.mergepool.node.rpc.NetworkThreads;
import io.mergepool.node.rpc.PeerIdentity;
import io.mergepool.protocol.AdminServiceGrpc;
import io.mergepool.protocol.Empty;
import io.mergepool.protocol.PeerServiceGrpc;
import io.mergepool.protocol.ShardResults;
import io.mergepool.testsupport.SlowTest;
import io.netty.channel.EventLoop;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** How the end of a node ends a stream that its caller keeps open. */
@Timeout(120)
@SlowTest
class OpenStreamTest {
    private final NetworkThreads threads = new NetworkThreads();
    private final EventLoop clientThread = threads.selectThread();
    private TestGroup group;
    private StorageNode node;
    private ManagedChannel channel;

    @BeforeEach
    void connectToNode(@TempDir Path directory) throws Exception {
        group = new TestGroup(directory);
        node = group.startNode("a");
        String nodeId = group.getAdmin()
                .callAdmin(AdminServiceGrpc.getGetNodeStatusMethod(), Empty.getDefaultInstance())
                .getNodeId();
        channel = NetworkThreads.bindChannel(
                        new GrpcChannels(TlsSettings.DISABLED, group.secrets.clusterSecret())
                                .createBuilder(node.getAddress()),
                        clientThread)
                .intercept(new PeerIdentity(nodeId, _ -> new CompletableFuture<>()).createClientInterceptor(nodeId))
                .build();
        sendProbe();
    }

    @AfterEach
    void closeGroup() throws Exception {
        channel.shutdownNow();
        threads.closeSockets(Duration.ofSeconds(30));
        group.close();
    }

    /** The Java client converts CANCELLED to UNAVAILABLE, so the test checks the message. */
    @Test
    void failsOpenScanWithoutCancellingItAtEndOfIncarnation() {
        MergepoolClient client = group.connect(node, group.createTenant("shop"));
        client.execute("CREATE TABLE items (id BIGINT PRIMARY KEY, note VARCHAR)");
        try (BatchWriter writer = new BatchWriter(client.withRetryTimeout(Duration.ofMinutes(1)), "items")) {
            for (long id = 0; id < 40_000; id++) {
                writer.upsertRow(id, id + "x".repeat(1000));
            }
        }

        try (QueryResult result = client.query("SELECT * FROM items")) {
            node.close();

            assertThatThrownBy(result::readRows)
                    .matches(error -> MergepoolException.hasCode(error, ErrorCode.UNAVAILABLE))
                    .hasMessageNotContaining("RST_STREAM");
        }
    }

    @Test
    void endsStreamThatArrivesAfterShutdownHasBegun() throws Exception {
        CompletableFuture<Void> pauseStart = new CompletableFuture<>();
        CompletableFuture<Void> pauseEnd = new CompletableFuture<>();
        clientThread.execute(() -> {
            pauseStart.complete(null);
            pauseEnd.join();
            // The stream leaves before this thread reads the server's GOAWAY.
        });
        pauseStart.join();
        CompletableFuture<Status> status = openStream();
        FutureTask<Void> stop = new FutureTask<>(() -> {
            node.stopGracefully(Duration.ofHours(1));
            return null;
        });
        Thread.ofPlatform().daemon().start(stop);
        while (GracefulStopTest.acceptsConnections(node)) {
            Thread.sleep(10);
        }

        pauseEnd.complete(null);

        stop.get();
        assertThat(status.join().getCode()).isIn(Status.Code.OK, Status.Code.UNAVAILABLE);
    }

    private void sendProbe() {
        var _ = PeerServiceGrpc.newBlockingStub(channel).probe(Empty.getDefaultInstance());
    }

    private CompletableFuture<Status> openStream() {
        CompletableFuture<Status> result = new CompletableFuture<>();
        channel.newCall(PeerServiceGrpc.getExecuteOperationsMethod(), CallOptions.DEFAULT)
                .start(
                        new ClientCall.Listener<ShardResults>() {
                            @Override
                            public void onClose(Status status, Metadata trailers) {
                                result.complete(status);
                            }
                        },
                        new Metadata());
        return result;
    }
}
