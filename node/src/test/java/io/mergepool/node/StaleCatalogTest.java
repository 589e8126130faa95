package io.mergepool.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.mergepool.client.MergepoolClient;
import io.mergepool.client.TenantChanges;
import io.mergepool.common.ErrorCode;
import io.mergepool.testsupport.SlowTest;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void dropWaitsForNodeThatHasNotReadIt(boolean isDrained, @TempDir Path directory) throws Exception {
        try (TestGroup group = new TestGroup(directory)) {
            StorageNode owner = group.startNode("a");
            String token = group.createTenant("shop");
            MergepoolClient client = group.connect(owner, token);
            client.execute("CREATE TABLE t (id INT PRIMARY KEY) WITH (shard_count = 1)");
            MergepoolClient staleClient = group.connect(group.startNode("b"), token);
            if (isDrained) {
                group.drainNode("b");
            }

            StoreGate gate = group.holdRequests("b"::equals, "get", "/catalog");
            CompletableFuture<Void> drop =
                    CompletableFuture.runAsync(() -> client.execute("DROP TABLE t"), Thread::startVirtualThread);
            try {
                assertThatThrownBy(() -> drop.get(3, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
            } finally {
                gate.release().complete(null);
            }
            drop.join();
            client.execute("CREATE TABLE t (id BIGINT PRIMARY KEY, amount INT)");
            client.execute("INSERT INTO t VALUES (5000000000, 7)");

            assertThat(staleClient.queryRows("SELECT count(amount) FROM t WHERE id = 5000000000"))
                    .containsExactly(List.of(1L));
        }
    }

    @ParameterizedTest
    @CsvSource({
        "ALTER TABLE t DROP legacy, ALTER TABLE t DROP IF EXISTS legacy, INVALID_ARGUMENT",
        "DROP TABLE t, ALTER TABLE IF EXISTS t DROP legacy, NOT_FOUND"
    })
    @Timeout(120)
    void alterationOfMissingNameWaitsForStaleNode(
            String firstSql, String secondSql, ErrorCode expectedCode, @TempDir Path directory) throws Exception {
        try (TestGroup group = new TestGroup(directory)) {
            StorageNode owner = group.startNode("a");
            String token = group.createTenant("shop");
            MergepoolClient client = group.connect(owner, token);
            client.execute("CREATE TABLE t (id INT PRIMARY KEY, legacy INT) WITH (shard_count = 1)");
            MergepoolClient staleClient = group.connect(group.startNode("b"), token);

            StoreGate gate = group.holdRequests("b"::equals, "get", "/catalog");
            CompletableFuture<Void> first =
                    CompletableFuture.runAsync(() -> client.execute(firstSql), Thread::startVirtualThread);
            CompletableFuture<Void> second;
            try {
                waitUntilQueryFails(client, "SELECT legacy FROM t");
                second = CompletableFuture.runAsync(() -> client.execute(secondSql), Thread::startVirtualThread);
                assertThatThrownBy(() -> second.get(3, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
            } finally {
                gate.release().complete(null);
            }
            second.join();

            TestGroup.assertFails(expectedCode, () -> staleClient.queryRows("SELECT legacy FROM t"));
            first.join();
        }
    }

    private static void waitUntilQueryFails(MergepoolClient client, String sql) throws InterruptedException {
        while (catchThrowable(() -> client.queryRows(sql)) == null) {
            Thread.sleep(20);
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
