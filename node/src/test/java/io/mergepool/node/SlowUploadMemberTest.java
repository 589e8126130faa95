package io.mergepool.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.client.MergepoolClient;
import io.mergepool.common.ListenerOptions;
import io.mergepool.protocol.AdminServiceGrpc;
import io.mergepool.protocol.Empty;
import io.mergepool.protocol.NodeStatus;
import io.mergepool.testsupport.SlowTest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
@SlowTest
class SlowUploadMemberTest {
    @Test
    void nodeWhoseFlushStallsHasNoShardsUntilItsUploadsWork(@TempDir Path directory) throws Exception {
        try (TestGroup group = new TestGroup(directory)) {
            StorageNode healthyNode = group.startNode("a");
            // This bound makes the node flush its rows at once.
            StorageNode slowNode = group.startNode("b", new ListenerOptions(), 2000);
            MergepoolClient admin = group.connect(slowNode, group.secrets.adminToken());
            MergepoolClient client =
                    group.connect(healthyNode, group.createTenant("shop")).withRetryTimeout(Duration.ofMinutes(1));
            client.execute("CREATE TABLE items (id BIGINT PRIMARY KEY) WITH (shard_count = 2)");
            waitForStatus(admin, status -> status.getOwnedShardCount() == 1);
            StoreGate gate = group.holdRequests("b"::equals, "put", "");

            client.execute(IntStream.range(0, 1200)
                    .mapToObj(id -> "(" + id + ")")
                    .collect(Collectors.joining(", ", "INSERT INTO items VALUES ", "")));

            waitForStatus(admin, status -> status.getHasSlowUploads() && status.getOwnedShardCount() == 0);
            assertThat(client.queryRows("SELECT count(*) FROM items")).containsExactly(List.of(1200L));

            gate.release().complete(null);

            waitForStatus(admin, status -> !status.getHasSlowUploads() && status.getOwnedShardCount() == 1);
            assertThat(client.queryRows("SELECT count(*) FROM items")).containsExactly(List.of(1200L));
        }
    }

    private static void waitForStatus(MergepoolClient admin, Predicate<NodeStatus> condition)
            throws InterruptedException {
        while (!condition.test(
                admin.callAdmin(AdminServiceGrpc.getGetNodeStatusMethod(), Empty.getDefaultInstance()))) {
            Thread.sleep(100);
        }
    }
}
