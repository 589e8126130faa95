package io.mergepool.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.Maps;
import io.mergepool.client.MergepoolClient;
import io.mergepool.common.ErrorCode;
import io.mergepool.protocol.AdminServiceGrpc;
import io.mergepool.protocol.Empty;
import io.mergepool.protocol.TenantDeletion;
import io.mergepool.testsupport.SlowTest;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
@SlowTest
class UnreadableShardTest {
    @TempDir
    private Path directory;

    /** Stops the only node, and returns the manifest key of its table `damaged`. */
    private static String createTableAndStop(TestGroup group, StorageNode node, String token)
            throws InterruptedException {
        MergepoolClient writer = group.connect(node, token);
        writer.execute("CREATE TABLE damaged (k INT PRIMARY KEY) WITH (shard_count = 1)");
        writer.execute("INSERT INTO damaged VALUES (1)");
        String key = group.listKeys().stream()
                .filter(each -> each.endsWith("/manifest"))
                .findFirst()
                .orElseThrow();
        writer.execute("CREATE TABLE intact (k INT PRIMARY KEY) WITH (shard_count = 1)");
        node.stopGracefully(Duration.ofSeconds(10));
        node.close();
        return key;
    }

    @Test
    void truncatesTableWithDamagedManifestAndDeletesItsTenant() throws Exception {
        try (TestGroup group = new TestGroup(directory)) {
            StorageNode first = group.startNode("a");
            String token = group.createTenant("shop");
            String key = createTableAndStop(group, first, token);
            group.store.put(key, ByteBuffer.allocate(100)).join();
            StorageNode node = group.startNode("b");
            MergepoolClient admin = group.connect(node, group.secrets.adminToken());

            group.connect(node, token).execute("TRUNCATE damaged");
            admin.callAdmin(
                    AdminServiceGrpc.getDeleteTenantMethod(),
                    TenantDeletion.newBuilder()
                            .setTenantName("shop")
                            .setPolicyVersion(Long.MAX_VALUE)
                            .build());

            assertThat(admin.callAdmin(AdminServiceGrpc.getListTenantsMethod(), Empty.getDefaultInstance())
                            .getTenantsList())
                    .isEmpty();
        }
    }

    @Test
    void dropsTableWhileAnotherDropWaitsForItsManifest() throws Exception {
        try (TestGroup group = new TestGroup(directory)) {
            StorageNode first = group.startNode("a");
            String token = group.createTenant("shop");
            String key = createTableAndStop(group, first, token);
            MergepoolClient client = group.connect(group.startNode("b"), token);
            StoreGate reads = group.holdRequests("get", key);
            CompletableFuture<?> firstDrop =
                    CompletableFuture.runAsync(() -> client.execute("DROP TABLE damaged"), Thread::startVirtualThread);
            reads.arrival().join();

            client.execute("DROP TABLE intact");

            assertThat(firstDrop).isNotDone();
            reads.release().complete(null);
            firstDrop.join();
        }
    }

    @Test
    void appliesPartitionDropOnceShardCanBeOpened() throws Exception {
        try (TestGroup group = new TestGroup(directory)) {
            StorageNode first = group.startNode("a");
            String token = group.createTenant("shop");
            MergepoolClient writer = group.connect(first, token);
            writer.execute("CREATE TABLE t (p INT, PRIMARY KEY (p)) PARTITION BY (p) WITH (shard_count = 1)");
            writer.execute("INSERT INTO t VALUES (1), (2), (3)");
            // The drop flushes the other rows to a delta file.
            writer.execute("ALTER TABLE t DROP PARTITION (p = 2)");
            while (group.listKeys().stream().noneMatch(key -> key.endsWith(".delta"))) {
                Thread.sleep(10);
            }
            first.stopGracefully(Duration.ofSeconds(10));
            first.close();
            Map<String, byte[]> deltasByKey = Maps.toMap(
                    group.listKeys().stream()
                            .filter(key -> key.endsWith(".delta"))
                            .toList(),
                    key -> group.store.get(key).join().orElseThrow().body());
            group.deleteKeys(deltasByKey::containsKey);
            MergepoolClient client = group.connect(group.startNode("b"), token);

            TestGroup.assertFails(ErrorCode.CORRUPT_DATA, () -> client.queryRows("SELECT * FROM t"));
            client.execute("ALTER TABLE t DROP PARTITION (p = 1)");
            deltasByKey.forEach(
                    (key, body) -> group.store.put(key, ByteBuffer.wrap(body)).join());

            while (catchThrowable(() -> client.queryRows("SELECT * FROM t")) != null) {
                Thread.sleep(100);
            }
            assertThat(client.queryRows("SELECT * FROM t")).containsExactly(List.of(3));
        }
    }
}
