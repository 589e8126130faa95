package io.mergepool.blobserver;

import static io.mergepool.blobserver.ObjectStoreContract.assertFails;
import static io.mergepool.blobserver.ObjectStoreContract.createBytes;
import static io.mergepool.blobserver.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.blobserver.disk.BodyFiles;
import io.mergepool.blobserver.disk.BodyStore;
import io.mergepool.blobserver.disk.BodyStoreTest;
import io.mergepool.blobserver.disk.HeaderKey;
import io.mergepool.common.ErrorCode;
import io.mergepool.store.ObjectStore;
import io.mergepool.store.TransferClass;
import io.mergepool.testsupport.SlowTest;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Placement, repair and deletion of bodies, and space limits. */
@Timeout(120)
@SlowTest
final class ReplicaTest {
    private static final ByteBuffer BODY = ByteBuffer.wrap(createBytes(2_500_000));
    private static final Duration SHORT_INTERVAL = Duration.ofMillis(100);

    @TempDir
    private Path directory;

    private TestCluster cluster;

    @BeforeEach
    void createCluster() {
        cluster = new TestCluster(directory, 3);
        // These tests damage files and expect reads to notice.
        cluster.cacheBytes = 0;
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    private void setTiming(Duration uploadTimeout, Duration replicationDelay, Duration scrubInterval) {
        cluster.timing = new BlobServerConfig.Timing(
                TestCluster.TIMING.electionTimeout(),
                uploadTimeout,
                replicationDelay,
                SHORT_INTERVAL,
                scrubInterval,
                1_000);
    }

    private ObjectStore connectTo(int index) {
        return cluster.createClient(Duration.ofSeconds(30), index);
    }

    private static void assertHasBody(ObjectStore store, String key) {
        assertThat(ByteBuffer.wrap(store.getRange(key, 0, BODY.remaining()).join())
                        .mismatch(BODY))
                .isEqualTo(-1);
    }

    private void flipByte(int serverIndex) throws IOException {
        flipByte(serverIndex, 2_000_000);
    }

    private void flipByte(int serverIndex, int offset) throws IOException {
        for (Path file : cluster.listBodyFiles(serverIndex)) {
            byte[] bytes = Files.readAllBytes(file);
            bytes[offset] ^= 1;
            Files.write(file, bytes, StandardOpenOption.WRITE);
        }
    }

    @Test
    void readsAroundCorruptReplicaAndRepairsIt() throws IOException {
        cluster.startAll();
        connectTo(0).put("key", BODY).join();
        flipByte(0);

        assertHasBody(connectTo(0), "key");
        assertThat(cluster.getMetric(0, "corrupt.replicas")).isEqualTo(1);
        waitUntil("the replica is fetched again", () -> cluster.getMetric(0, "fetched.replicas") == 1);
        for (int index : List.of(1, 2)) {
            flipByte(index);
        }
        assertHasBody(connectTo(0), "key");
    }

    @Test
    void readsChunkOfWhichEachReplicaHasAnotherBlockDamaged() throws IOException {
        cluster.startAll();
        connectTo(0).put("key", BODY).join();
        for (int index = 0; index < 3; index++) {
            flipByte(index, 1_200_000 + 200_000 * index);
        }

        assertHasBody(connectTo(0), "key");
        assertThat(cluster.sumMetric("corrupt.replicas")).isPositive();
    }

    @Test
    void servesRecentUploadFromMemory() throws IOException {
        cluster.cacheBytes = 2L * BODY.remaining();
        cluster.startAll();
        connectTo(0).put("key", BODY).join();
        for (int index = 0; index < 3; index++) {
            flipByte(index);
        }

        assertHasBody(connectTo(0), "key");
    }

    @Test
    void scrubRepairsReplicasThatNobodyReads() throws IOException {
        setTiming(Duration.ofMinutes(1), Duration.ofHours(1), SHORT_INTERVAL);
        cluster.startAll();
        connectTo(0).put("key", BODY).join();

        flipByte(0);
        waitUntil("the corrupt replica is fetched again", () -> cluster.getMetric(0, "fetched.replicas") == 1);
        Files.delete(cluster.listBodyFiles(0).getFirst());
        waitUntil("the deleted replica is fetched again", () -> cluster.getMetric(0, "fetched.replicas") == 2);
        assertThat(cluster.getMetric(0, "corrupt.replicas")).isEqualTo(2);
    }

    @Test
    void returnsErrorInsteadOfCorruptBytes() throws IOException {
        cluster.startAll();
        connectTo(0).put("key", BODY).join();
        for (int index = 0; index < 3; index++) {
            flipByte(index);
        }

        assertFails(cluster.createClient(Duration.ZERO, 0, 1, 2).getRange("key", 1_999_999, 2), ErrorCode.CORRUPT_DATA);
        assertHasIntactPrefix();
    }

    @Test
    void reportsDamageAfterFirstChunkOfResponse() throws IOException {
        cluster.startAll();
        connectTo(0).put("key", BODY).join();
        for (int index = 0; index < 3; index++) {
            flipByte(index);
        }

        assertFails(connectTo(1).getRange("key", 0, BODY.remaining()), ErrorCode.CORRUPT_DATA);
    }

    @Test
    void reportsNoDamageWhileHolderIsDown() throws IOException {
        cluster.startAll().stopServer(2);
        connectTo(0).put("key", BODY).join();
        cluster.startAll().stopServer(1);
        flipByte(0);
        ObjectStore store = connectTo(0);
        store.getAttributes("key").join();

        assertFails(cluster.createClient(Duration.ZERO, 0, 2).getRange("key", 1_999_999, 2), ErrorCode.UNAVAILABLE);
        cluster.startServer(1);
        assertHasBody(store, "key");
    }

    private void assertHasIntactPrefix() {
        assertThat(ByteBuffer.wrap(connectTo(0).getRange("key", 0, 1_000_000).join())
                        .mismatch(BODY.slice(0, 1_000_000)))
                .isEqualTo(-1);
    }

    @Test
    void copiesOldBodiesToRemainingHolderAndFreesDeletedOnes() throws IOException {
        setTiming(Duration.ofMinutes(1), SHORT_INTERVAL, Duration.ofHours(1));
        ObjectStore store = cluster.startAll().createClient();
        store.put("key", BODY).join();
        waitUntil("all servers hold the body", () -> cluster.sumMetric("replicas") == 3);
        assertThat(store.putIfAbsent("key", BODY).join()).isEmpty();
        store.delete(List.of("key")).join();

        waitUntil("no server holds a body", () -> cluster.sumMetric("replicas") == 0);
        assertThat(cluster.sumMetric("stored.bytes")).isZero();
        cluster.stopAll();
        for (int index = 0; index < 3; index++) {
            assertThat(cluster.listBodyFiles(index)).isEmpty();
        }
    }

    @Test
    void deletesBodyWhoseUploadNeverCommitted() throws IOException {
        setTiming(Duration.ofSeconds(2), Duration.ofHours(1), Duration.ofHours(1));
        cluster.startAll();
        connectTo(0).put("committed", BODY).join();
        cluster.stopServer(0);
        // The state that a server leaves if it is killed between syncing a body and committing it.
        try (BodyStore bodies = new BodyStore(
                BodyFiles.open(
                        cluster.getDataDirectory(0).resolve("bodies"),
                        cluster.spaceLimits,
                        FileChannel::open,
                        HeaderKey.parse(Files.readAllLines(
                                                cluster.getDataDirectory(0).resolve("identity"))
                                        .getLast())
                                .orElseThrow()),
                new SimpleMeterRegistry())) {
            BodyStoreTest.writeBody(bodies, 100);
            assertThat(bodies.listBodyIds()).hasSize(2);
        }

        cluster.startAll();

        waitUntil("only the committed body remains", () -> cluster.getMetric(0, "replicas") == 1);
        assertHasBody(connectTo(0), "committed");
    }

    @Test
    void freesReplicasOfUploadThatReachesNoLeader() throws IOException {
        cluster.replicaCount = 1;
        cluster.startAll();
        int followerIndex = (cluster.waitForLeader() + 1) % 3;
        cluster.isolateServer(followerIndex);
        waitUntil("the follower has lost its leader", () -> !cluster.isReady(followerIndex));

        assertFails(cluster.createClient(Duration.ZERO, followerIndex).put("key", BODY), ErrorCode.UNAVAILABLE);

        assertThat(cluster.getMetric(followerIndex, "replicas")).isZero();
    }

    @Test
    void honoursReplicaCount() throws IOException {
        cluster.replicaCount = 1;
        cluster.startAll();
        connectTo(0).put("key", BODY).join();

        assertHasBody(connectTo(1), "key");
        assertThat(cluster.sumMetric("replicas")).isEqualTo(1);
    }

    @Test
    void writesAroundOneFullDisk() throws IOException {
        cluster.startServer(0);
        cluster.startServer(1);
        cluster.spaceLimits = new BlobServerConfig.SpaceLimits(Long.MAX_VALUE, Long.MAX_VALUE);
        ObjectStore store = cluster.startAll().createClient();
        for (int index = 0; index < 8; index++) {
            store.put("key-" + index, BODY).join();
            assertHasBody(store, "key-" + index);
        }

        assertThat(cluster.getMetric(2, "replicas")).isZero();
        assertThatThrownBy(connectTo(2).put("other", BODY)::join)
                .hasMessageContaining("The disk is full")
                .hasMessageContaining("--min-free-bytes");
    }

    /** A replica that outlives its refused upload takes the space that the next upload needs for its majority. */
    @Test
    void freesReplicasOfRefusedUpload() throws IOException {
        setTiming(Duration.ofHours(1), Duration.ofHours(1), Duration.ofHours(1));
        cluster.startServer(0);
        cluster.spaceLimits = new BlobServerConfig.SpaceLimits(1, 0);
        cluster.startAll();

        // Server 0 stores the body as its receiver, and as the only responsive peer of server 1.
        assertThatThrownBy(connectTo(0).put("key", BODY)::join).hasMessageContaining("--max-stored-bytes=1,");
        assertThat(cluster.getMetric(0, "replicas")).isZero();
        cluster.stopServer(2);
        for (int attemptIndex = 0; attemptIndex < 8; attemptIndex++) {
            assertThatThrownBy(connectTo(1).put("key", BODY)::join).hasMessageContaining("--max-stored-bytes=1,");
        }
        waitUntil("no server holds a body", () -> cluster.sumMetric("replicas") == 0);
    }

    @Test
    void acceptsLeaseWritesWhenFull() throws IOException {
        cluster.spaceLimits = new BlobServerConfig.SpaceLimits(1_000_000, 0);
        ObjectStore store = cluster.startAll().createClient();
        ByteBuffer lease = ByteBuffer.allocate(100);

        fillService(store, "large/", 20_000, TransferClass.CONTROL);
        String etag = store.putIfAbsent("lease", lease).join().orElseThrow();
        fillService(store, "small/", 100, TransferClass.CONTROL);

        assertThat(store.putIfMatch("lease", lease, etag).join()).isPresent();
    }

    @Test
    void acceptsNewLeaseAfterSmallSlotsHaveFilledService() throws IOException {
        cluster.spaceLimits = new BlobServerConfig.SpaceLimits(1_000_000, 0);
        ObjectStore store = cluster.startAll().createClient();

        fillService(store, "0000/groups/default/wal/0/", 100, TransferClass.CRITICAL);
        store.put("0000/shards/1-0/files/1/first.delta", ByteBuffer.allocate(100), TransferClass.MAINTENANCE)
                .join();
        fillService(store, "0000/shards/1-0/files/1/", 100, TransferClass.MAINTENANCE);

        assertThat(store.putIfAbsent("0000/groups/default/leases/node", ByteBuffer.allocate(100)))
                .succeedsWithin(Duration.ofMinutes(1));
    }

    /** Earlier releases let small writes take that half. */
    @Test
    void acceptsNewLeaseWhileHalfOfReserveIsUsed() throws IOException {
        try (TestCluster singleCluster = new TestCluster(directory, 1)) {
            singleCluster.spaceLimits = new BlobServerConfig.SpaceLimits(1_000_000, 0);
            fillService(singleCluster.startAll().createClient(), "slots/", 100, TransferClass.CRITICAL);
            long usedBytes = singleCluster.getMetric(0, "disk.bytes");
            singleCluster.stopAll();
            singleCluster.spaceLimits = new BlobServerConfig.SpaceLimits(usedBytes * 8 / 9, 0);

            ObjectStore store = singleCluster.startAll().createClient();

            assertThat(store.putIfAbsent("lease", ByteBuffer.allocate(100)).join())
                    .isPresent();
        }
    }

    /** The receiver has space. It streams the body to one full peer, and then asks both to fetch it. */
    @Test
    void appliesUploadClassOnPeers() throws IOException {
        cluster.startServer(0);
        cluster.spaceLimits = new BlobServerConfig.SpaceLimits(1_000_000, 0);
        cluster.startAll();

        fillService(connectTo(0), "slots/", 100, TransferClass.CRITICAL);

        assertThat(List.of(1, 2)).allMatch(index -> cluster.getMetric(index, "disk.bytes") <= 1_000_000);
        assertThat(connectTo(0).putIfAbsent("lease", ByteBuffer.allocate(100)).join())
                .isPresent();
    }

    @Test
    void keepsDelayedReplicasOutOfReserve() throws IOException {
        cluster.spaceLimits = new BlobServerConfig.SpaceLimits(1_000_000, 0);
        fillService(cluster.startAll().createClient(), "slots/", 100, TransferClass.CRITICAL);
        cluster.stopAll();
        setTiming(Duration.ofMinutes(1), Duration.ZERO, Duration.ofHours(1));

        // A server is ready once it has tried to copy every body that it lacks.
        cluster.startAll();

        assertThat(List.of(0, 1, 2)).allMatch(index -> cluster.getMetric(index, "disk.bytes") <= 1_000_000);
        assertThat(connectTo(0).putIfAbsent("lease", ByteBuffer.allocate(100)).join())
                .isPresent();
    }

    private static void fillService(
            ObjectStore store, String keyPrefix, int sizeBytes, TransferClass smallUploadClass) {
        assertThatThrownBy(() -> {
                    for (int index = 0; index < 1_000; index++) {
                        store.putIfAbsent(keyPrefix + index, ByteBuffer.allocate(sizeBytes), smallUploadClass)
                                .join();
                    }
                })
                .hasMessageContaining("The server is full");
    }

    @Test
    void refusesWritesWhenFullAndRecoversAfterDelete() throws IOException {
        cluster.spaceLimits = new BlobServerConfig.SpaceLimits(3_000_000, 0);
        ObjectStore store = cluster.startAll().createClient();
        store.put("first", BODY).join();

        assertThatThrownBy(store.put("second", BODY)::join).hasMessageContaining("--max-stored-bytes=3000000");
        assertHasBody(store, "first");
        assertThat(store.get("second").join()).isEmpty();

        store.delete(List.of("first")).join();
        waitUntil(
                "a write succeeds",
                () -> store.put("second", BODY)
                        .handle((_, error) -> error == null)
                        .join());
        assertHasBody(store, "second");
    }
}
