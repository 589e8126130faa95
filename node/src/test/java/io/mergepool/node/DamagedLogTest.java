package io.mergepool.node;

import static io.mergepool.node.TestGroup.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import io.mergepool.client.MergepoolClient;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.AdminServiceGrpc;
import io.mergepool.protocol.Empty;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.ShardId;
import io.mergepool.protocol.TenantDeletion;
import io.mergepool.protocol.TenantReference;
import io.mergepool.protocol.TenantUpdate;
import io.mergepool.shard.BucketLayout;
import io.mergepool.store.StoredMessages;
import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Data can be removed although objects of its log stream are lost. */
@Timeout(120)
@SlowTest
class DamagedLogTest {
    @AutoClose
    private TestGroup group;

    private StorageNode node;
    private String token;
    private MergepoolClient client;

    @BeforeEach
    void startGroup(@TempDir Path directory) throws IOException {
        group = new TestGroup(directory);
        node = group.startNode("a");
        token = group.createTenant("shop");
        client = group.connect(node, token);
        client.execute("CREATE TABLE t (k INT PRIMARY KEY) WITH (shard_count = 1)");
    }

    private List<String> listSlotKeys() {
        return group.listKeys().stream().filter(key -> key.contains("/slots/")).toList();
    }

    @Test
    void dropsTableWhoseRowsAreLost() throws Exception {
        client.execute("CREATE TABLE other (k INT PRIMARY KEY) WITH (shard_count = 1)");
        client.queryRows("SELECT * FROM t UNION ALL SELECT * FROM other");
        List<String> earlierKeys = listSlotKeys();
        client.execute("INSERT INTO t VALUES (1)");
        List<String> lostNames = listSlotKeys().stream()
                .filter(key -> !earlierKeys.contains(key))
                .map(key -> key.substring(key.lastIndexOf('/')))
                .toList();
        // These slots are followed by a checkpoint, so a new leader does not read the lost ones.
        for (int key = 0; key < 300; key++) {
            client.execute("INSERT INTO other VALUES (?)", key);
        }
        node.close();
        group.deleteKeys(key -> lostNames.stream().anyMatch(key::endsWith));
        MergepoolClient laterClient = group.connect(group.startNode("b"), token);
        assertFails(ErrorCode.CORRUPT_DATA, () -> laterClient.queryRows("SELECT * FROM t"));

        laterClient.execute("DROP TABLE t");

        assertThat(laterClient.queryRows("SHOW TABLES")).containsExactly(List.of("other"));
    }

    @Test
    void namesMissingStreamForTokenAndAdminCalls() throws Exception {
        node.stopGracefully(Duration.ofSeconds(10));
        node.close();
        group.deleteKeys(key -> key.contains("/wal/"));
        StorageNode laterNode = group.startNode("b");
        MergepoolClient admin = group.connect(laterNode, group.secrets.adminToken());

        List<ThrowingCallable> calls = List.of(
                () -> group.connect(laterNode, token).queryRows("SELECT * FROM t"),
                () -> admin.callAdmin(
                        AdminServiceGrpc.getRotateTokenMethod(),
                        TenantReference.newBuilder().setTenantName("shop").build()),
                () -> laterNode.getCatalogLog().readTenant("shop"));

        calls.forEach(call -> assertThatThrownBy(call)
                .hasMessageContaining("/wal/0/")
                .matches(error -> MergepoolException.hasCode(error, ErrorCode.CORRUPT_DATA)));
    }

    /** The procedure of "A lost log stream" in docs/recovery.md. */
    @ParameterizedTest
    @ValueSource(strings = {"/slots/ /copies/", "/leader", "/wal/"})
    void replacesTenantWhoseStreamCannotBeRecovered(String keyParts) throws Exception {
        client.execute("INSERT INTO t VALUES (1)");
        ShardId shard = node.getCatalogLog()
                .readTenant("shop")
                .listTables()
                .getFirst()
                .listShards()
                .getFirst();
        node.stopGracefully(Duration.ofSeconds(10));
        node.close();
        group.deleteKeys(key -> Splitter.on(' ').splitToStream(keyParts).anyMatch(key::contains));
        StorageNode laterNode = group.startNode("b");
        assertFails(
                ErrorCode.CORRUPT_DATA, () -> group.connect(laterNode, token).execute("DROP TABLE t"));
        MergepoolClient admin = group.connect(laterNode, group.secrets.adminToken());

        admin.callAdmin(
                AdminServiceGrpc.getDeleteTenantMethod(),
                TenantDeletion.newBuilder()
                        .setTenantName("shop")
                        .setPolicyVersion(Long.MAX_VALUE)
                        .build());

        assertThat(admin.callAdmin(AdminServiceGrpc.getListTenantsMethod(), Empty.getDefaultInstance())
                        .getTenantsList())
                .isEmpty();
        String key = BucketLayout.getManifestKey(shard);
        assertThat(StoredMessages.decodeMessage(
                                key, group.store.get(key).join().orElseThrow().body(), Manifest.parser())
                        .getIsDropped())
                .isTrue();

        laterNode.close();
        group.deleteKeys(streamKey -> streamKey.contains("/wal/"));
        StorageNode newNode = group.startNode("c");
        String newToken = group.connect(newNode, group.secrets.adminToken())
                .callAdmin(
                        AdminServiceGrpc.getCreateTenantMethod(),
                        TenantUpdate.newBuilder().setTenantName("shop").build())
                .getToken();
        MergepoolClient newClient = group.connect(newNode, newToken);
        newClient.execute("CREATE TABLE t (k INT PRIMARY KEY)");
        newClient.execute("INSERT INTO t VALUES (2)");
        assertThat(newClient.queryRows("SELECT k FROM t")).containsExactly(List.of(2));
    }
}
