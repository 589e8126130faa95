package io.mergepool.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.client.BatchWriter;
import io.mergepool.client.MergepoolClient;
import io.mergepool.common.ListenerOptions;
import io.mergepool.protocol.AdminServiceGrpc;
import io.mergepool.protocol.Empty;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.NodeStatus;
import io.mergepool.store.StoredMessages;
import io.mergepool.testsupport.ExpectedFailure;
import io.mergepool.testsupport.SlowTest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The first node has a backlog of 800 rows in 8 shards. No pool merges them. */
@Timeout(180)
@SlowTest
class BalancingTest {
    private static final long ROW_COUNT = 800;

    private TestGroup group;
    private StorageNode firstNode;
    private String token;

    @BeforeEach
    void writeBacklog(@TempDir Path directory) throws Exception {
        group = new TestGroup(directory);
        firstNode = group.startNode("a");
        token = group.createTenant("shop");
        MergepoolClient client = connect(firstNode);
        client.execute("CREATE TABLE items (id BIGINT PRIMARY KEY) WITH (shard_count = 8)");
        try (BatchWriter writer = new BatchWriter(client, "items")) {
            for (long id = 0; id < ROW_COUNT; id++) {
                writer.upsertRow(id);
            }
        }
    }

    @AfterEach
    void closeGroup() throws Exception {
        group.close();
    }

    @Test
    void takesWholeShareThatFits() throws Exception {
        StorageNode node = startReadyNode(ROW_COUNT);

        assertThat(readStatus(node).getOwnedShardCount()).isEqualTo(4);
    }

    @Test
    void claimsShardsAfterTheirOwnerHasHandedThemOver() throws Exception {
        StoreGate claims = group.holdRequests("b"::equals, "get", "/version");
        StorageNode node = group.startNode("b");
        claims.arrival().get();

        assertThat(group.listKeys().stream().filter(key -> key.endsWith("/manifest")))
                .map(key -> StoredMessages.decodeMessage(
                        key, group.store.get(key).join().orElseThrow().body(), Manifest.parser()))
                .filteredOn(manifest -> manifest.getOwnerId().isEmpty())
                .hasSize(4);
        claims.release().complete(null);
        assertThat(connect(node).queryRows("SELECT count(*) FROM items")).containsExactly(List.of(ROW_COUNT));
    }

    @Test
    void claimsShardsOfLostMemberDuringItsRemoval() throws Exception {
        StorageNode node = startReadyNode(2 * ROW_COUNT);
        StoreGate removal = group.holdRequests("b"::equals, "putIfMatch", "/catalog/default");

        firstNode.close();

        while (readStatus(node).getOwnedShardCount() < 8) {
            Thread.sleep(20);
        }
        removal.release().complete(null);
        assertThat(connect(node).queryRows("SELECT count(*) FROM items")).containsExactly(List.of(ROW_COUNT));
    }

    @Test
    void takesOnlyShardsThatFitWithinItsBound() throws Exception {
        StorageNode node = startReadyNode(250);
        MergepoolClient client = connect(node);
        for (int index = 0; index < 3; index++) {
            client.execute("CREATE TABLE other_%d (id BIGINT PRIMARY KEY) WITH (shard_count = 1)".formatted(index));
        }

        assertThat(client.queryRows("SELECT count(*) FROM items")).containsExactly(List.of(ROW_COUNT));
        assertThat(readStatus(node).getPeakBacklogRowCount()).isBetween(1L, 250L);
    }

    @Test
    void becomesReadyWhileItsShardIsBeingDropped(@TempDir Path otherDirectory) throws Exception {
        StorageNode node = startReadyNode(ROW_COUNT);
        StoreGate gate = group.holdRequests("put", "/dropped/");
        CompletableFuture<?> drop =
                CompletableFuture.runAsync(() -> connect(firstNode).execute("DROP TABLE items"));
        gate.arrival().get();
        node.close();
        group.setCacheDirectory(otherDirectory);

        StorageNode restartedNode = startReadyNode(ROW_COUNT);

        assertThat(restartedNode.isReady()).isTrue();
        gate.release().complete(null);
        drop.get();
    }

    @Test
    @ExpectedFailure("No room is reserved for the backlog of a member with a larger bound")
    void staysWithinItsBoundAfterTakeover() throws Exception {
        StorageNode node = startReadyNode(250);

        firstNode.close();

        assertThat(connect(node).queryRows("SELECT count(*) FROM items")).containsExactly(List.of(ROW_COUNT));
        assertThat(readStatus(node).getPeakBacklogRowCount()).isLessThanOrEqualTo(250);
    }

    private StorageNode startReadyNode(long maxBacklogRowCount) throws Exception {
        StorageNode node = group.startNode("b", new ListenerOptions(), maxBacklogRowCount);
        while (!node.isReady()) {
            Thread.sleep(20);
        }
        return node;
    }

    private MergepoolClient connect(StorageNode node) {
        return group.connect(node, token).withRetryTimeout(Duration.ofMinutes(1));
    }

    private NodeStatus readStatus(StorageNode node) {
        return group.connect(node, group.secrets.adminToken())
                .callAdmin(AdminServiceGrpc.getGetNodeStatusMethod(), Empty.getDefaultInstance());
    }
}
