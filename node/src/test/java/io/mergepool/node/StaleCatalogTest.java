package io.mergepool.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.client.MergepoolClient;
import io.mergepool.client.TenantChanges;
import io.mergepool.common.ErrorCode;
import io.mergepool.testsupport.SlowTest;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@SlowTest
class StaleCatalogTest {
    @Test
    void failsWaitingQueryBeforeItsTimeoutWhenStoreDeniesAccess(@TempDir Path directory) throws Exception {
        try (TestGroup group = new TestGroup(directory)) {
            MergepoolClient client = group.connect(group.startNode("a"), group.createTenant("shop"));
            client.execute("CREATE TABLE items (id BIGINT PRIMARY KEY)");

            group.deniedNodeNames.add("a");

            // The queries succeed until the lease of the log's leader ends, which is before that of the node.
            assertThatThrownBy(() -> {
                        while (true) {
                            client.queryRows("SELECT * FROM items");
                        }
                    })
                    .hasMessageContaining("AccessDenied")
                    .hasMessageNotContaining("30 s");
        }
    }

    @Test
    void drainedNodeRefusesRotatedToken(@TempDir Path directory) throws Exception {
        try (TestGroup group = new TestGroup(directory)) {
            group.startNode("a");
            StorageNode drainedNode = group.startNode("b");
            group.drainNode("b");
            String token = group.createTenant("shop");
            // The node's poll of the catalog could hide a missing notification once.
            for (int index = 0; index < 5; index++) {
                MergepoolClient client = group.connect(drainedNode, token);
                assertThat(client.queryRows("SELECT 1")).hasSize(1);

                token = new TenantChanges(group.getAdmin()).rotateToken("shop");

                TestGroup.assertFails(ErrorCode.UNAUTHENTICATED, () -> client.queryRows("SELECT 1"));
            }
        }
    }

    @Test
    void refusesRequestsOnNodeThatMissedRenameWithoutStore(@TempDir Path directory) throws Exception {
        try (TestGroup group = new TestGroup(directory)) {
            StorageNode owner = group.startNode("a");
            StorageNode staleNode = group.startNode("b");
            group.drainNode("b");
            String token = group.createTenant("shop");
            MergepoolClient client = group.connect(owner, token);
            MergepoolClient staleClient = group.connect(staleNode, token);
            client.execute("CREATE TABLE items (id BIGINT PRIMARY KEY)");
            staleClient.execute("INSERT INTO items VALUES (1)");

            group.disconnectedNodeNames.add("b");
            client.execute("ALTER TABLE items RENAME TO old_items");
            client.execute("CREATE TABLE items (id BIGINT PRIMARY KEY)");

            TestGroup.assertFails(ErrorCode.UNAVAILABLE, () -> staleClient.execute("INSERT INTO items VALUES (2)"));
            TestGroup.assertFails(ErrorCode.UNAVAILABLE, () -> staleClient.queryRows("SELECT * FROM items"));
            assertThat(client.queryRows("SELECT id FROM old_items")).containsExactly(List.of(1L));
        }
    }
}
