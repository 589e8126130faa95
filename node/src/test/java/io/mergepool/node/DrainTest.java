package io.mergepool.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.client.MergepoolClient;
import io.mergepool.common.ListenerOptions;
import io.mergepool.protocol.AdminServiceGrpc;
import io.mergepool.protocol.Empty;
import io.mergepool.protocol.NodeStatus;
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
import picocli.CommandLine;

@Timeout(120)
@SlowTest
class DrainTest {
    private TestGroup group;
    private StorageNode firstNode;
    private MergepoolClient client;

    @BeforeEach
    void startFirstNode(@TempDir Path directory) throws Exception {
        group = new TestGroup(directory);
        firstNode = group.startNode("a");
        client = group.connect(firstNode, group.createTenant("shop")).withRetryTimeout(Duration.ofMinutes(1));
        client.execute("CREATE TABLE items (id BIGINT PRIMARY KEY) WITH (shard_count = 1)");
        client.execute("INSERT INTO items VALUES (1), (2), (3)");
    }

    @AfterEach
    void closeGroup() throws Exception {
        group.close();
    }

    @Test
    void refusesDrainThatAnotherDrainHasMadeTheLast() throws Exception {
        // The first drain waits, because the backlog does not fit into this bound.
        group.startNode("b", new ListenerOptions(), 2);
        CompletableFuture<Void> firstDrain = CompletableFuture.runAsync(() -> group.drainNode("a"));
        while (!readStatus(firstNode).getIsDraining()) {
            Thread.sleep(10);
        }

        group.drainNode("b");

        assertThatThrownBy(firstDrain::join).hasMessageContaining("only member");
        assertThat(readStatus(firstNode).getIsDraining()).isFalse();
        assertThat(client.queryRows("SELECT count(*) FROM items")).containsExactly(List.of(3L));
    }

    @Test
    void startsIncarnationOfDrainedNodeOutsideMemberList() throws Exception {
        StorageNode node = group.createNode("b", new ListenerOptions(), 1000);

        node.start(true);

        assertThat(node.isDrained()).isTrue();
        assertThat(readStatus(node).getIsDraining()).isTrue();
        assertThatThrownBy(() -> group.drainNode("a")).hasMessageContaining("only member");
    }

    @Test
    void isolatesDrainedNodeThatCannotReachMember(@TempDir Path otherDirectory) throws Exception {
        try (TestGroup otherGroup = new TestGroup(otherDirectory)) {
            StorageNode member = otherGroup.createNode(
                    "a", CommandLine.populateCommand(new ListenerOptions(), "--advertised-host=127.0.0.2"), 1000);
            member.start(false);
            StorageNode drainedNode = otherGroup.createNode("b", new ListenerOptions(), 1000);
            drainedNode.start(true);
            while (!drainedNode.isReady()) {
                Thread.sleep(10);
            }

            while (drainedNode.isReady()) {
                Thread.sleep(10);
            }

            assertThat(drainedNode.getTermination()).isNotDone();
            assertThat(member.isReady()).isTrue();
        }
    }

    @Test
    void drainsEveryProcessWithTheName(@TempDir Path otherDirectory) throws Exception {
        StorageNode olderNode = group.startNode("b");
        group.setCacheDirectory(otherDirectory);
        StorageNode newerNode = group.startNode("b");

        group.drainNode("b");

        assertThat(List.of(olderNode, newerNode)).allMatch(StorageNode::isDrained);
    }

    private NodeStatus readStatus(StorageNode node) {
        return group.connect(node, group.secrets.adminToken())
                .callAdmin(AdminServiceGrpc.getGetNodeStatusMethod(), Empty.getDefaultInstance());
    }
}
