package io.mergepool.node;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Server;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.mergepool.client.MergepoolClient;
import io.mergepool.common.ListenerOptions;
import io.mergepool.protocol.AdminServiceGrpc;
import io.mergepool.protocol.Empty;
import io.mergepool.protocol.NodeDirective;
import io.mergepool.protocol.NodeStatus;
import io.mergepool.protocol.NodeUpdate;
import io.mergepool.protocol.PoolServiceGrpc;
import io.mergepool.testsupport.SlowTest;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a node does without a scheduler's answers, and between its heartbeats. */
@Timeout(180)
@SlowTest
class PoolPartitionTest {
    /** Twice the time after which a node abandons a silent scheduler, and longer than the detection of slow uploads. */
    private static final Duration YIELD_TIMEOUT = Duration.ofSeconds(12);

    private static final Duration SETUP_TIMEOUT = Duration.ofMinutes(1);

    /** Answers every update, and assigns no job. */
    private static final class FakeScheduler extends PoolServiceGrpc.PoolServiceImplBase {
        final Set<String> connectedNodeNames = ConcurrentHashMap.newKeySet();
        final Set<String> drainingNodeNames = ConcurrentHashMap.newKeySet();
        /** Applies from a node's first status on. */
        volatile int omittedHeartbeatCount;

        @Override
        public StreamObserver<NodeUpdate> connectNode(StreamObserver<NodeDirective> directives) {
            return new StreamObserver<>() {
                @Override
                public void onNext(NodeUpdate update) {
                    if (update.hasStatus()) {
                        connectedNodeNames.add(update.getStatus().getNodeName());
                    }
                    if (update.getStatus().getIsDraining()) {
                        drainingNodeNames.add(update.getStatus().getNodeName());
                    }
                    directives.onNext(NodeDirective.newBuilder()
                            .setOmittedHeartbeatCount(update.hasStatus() ? omittedHeartbeatCount : 0)
                            .build());
                }

                @Override
                public void onError(Throwable error) {}

                @Override
                public void onCompleted() {
                    directives.onCompleted();
                }
            };
        }
    }

    @Test
    void nodeThatCannotReachSchedulerYieldsItsShards(@TempDir Path directory) throws Exception {
        FakeScheduler scheduler = new FakeScheduler();
        Server server = createServer().addService(scheduler).build().start();
        // It has no service, so it fails every call.
        Server failingServer = createServer().build().start();
        try (TestGroup group = new TestGroup(directory)) {
            group.schedulerAddresses = List.of("127.0.0.1:" + server.getPort());
            StorageNode connectedNode = group.startNode("a");
            group.schedulerAddresses = List.of("127.0.0.1:" + failingServer.getPort());
            // This bound makes the node submit a merge of its rows at once.
            StorageNode partitionedNode = group.startNode("b", new ListenerOptions(), 2000);
            MergepoolClient admin = group.connect(partitionedNode, group.secrets.adminToken());
            MergepoolClient client =
                    group.connect(connectedNode, group.createTenant("shop")).withRetryTimeout(SETUP_TIMEOUT);
            client.execute("CREATE TABLE items (id BIGINT PRIMARY KEY) WITH (shard_count = 2)");
            checkState(waitUntil(() -> readStatus(admin).getOwnedShardCount() == 1, SETUP_TIMEOUT));
            client.execute(IntStream.range(0, 1600)
                    .mapToObj(id -> "(" + id + ")")
                    .collect(Collectors.joining(", ", "INSERT INTO items VALUES ", "")));
            checkState(waitUntil(() -> readStatus(admin).getJobsCount() > 0, SETUP_TIMEOUT));
            checkState(waitUntil(() -> scheduler.connectedNodeNames.contains("a"), SETUP_TIMEOUT));

            waitUntil(() -> readStatus(admin).getOwnedShardCount() == 0, YIELD_TIMEOUT);

            assertThat(readStatus(admin).getOwnedShardCount())
                    .as("owned_shard_count")
                    .isZero();
        } finally {
            server.shutdownNow();
            failingServer.shutdownNow();
        }
    }

    @Test
    void drainedNodeReportsThatWithoutHeartbeat(@TempDir Path directory) throws Exception {
        FakeScheduler scheduler = new FakeScheduler();
        scheduler.omittedHeartbeatCount = 1000;
        Server server = createServer().addService(scheduler).build().start();
        try (TestGroup group = new TestGroup(directory)) {
            group.schedulerAddresses = List.of("127.0.0.1:" + server.getPort());
            group.startNode("a");
            group.startNode("b");
            checkState(waitUntil(() -> scheduler.connectedNodeNames.contains("b"), SETUP_TIMEOUT));

            group.drainNode("b");

            waitUntil(() -> !scheduler.drainingNodeNames.isEmpty(), YIELD_TIMEOUT);
            assertThat(scheduler.drainingNodeNames).containsExactly("b");
        } finally {
            server.shutdownNow();
        }
    }

    private static NettyServerBuilder createServer() {
        return NettyServerBuilder.forAddress(new InetSocketAddress("127.0.0.1", 0));
    }

    private static NodeStatus readStatus(MergepoolClient admin) {
        return admin.callAdmin(AdminServiceGrpc.getGetNodeStatusMethod(), Empty.getDefaultInstance());
    }

    /** Returns false after {@code timeout}. */
    private static boolean waitUntil(BooleanSupplier condition, Duration timeout) throws InterruptedException {
        long endNanos = System.nanoTime() + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - endNanos > 0) {
                return false;
            }
            Thread.sleep(100);
        }
        return true;
    }
}
