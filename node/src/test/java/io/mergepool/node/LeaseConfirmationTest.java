package io.mergepool.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.client.MergepoolClient;
import io.mergepool.common.SafetyRule;
import io.mergepool.testsupport.DetectsRemoval;
import io.mergepool.testsupport.SlowTest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.io.TempDir;

/** A node that takes no calls confirms a catalog in its lease, and only after the changes that this catalog refuses. */
@SlowTest
class LeaseConfirmationTest {
    @DetectsRemoval(SafetyRule.ROUND_WAITS_FOR_LEASE_OF_SILENT_NODE)
    void renameWaitsForInsertOnStoppingNode(@TempDir Path directory) throws Exception {
        try (TestGroup group = new TestGroup(directory)) {
            StorageNode owner = group.startNode("a");
            String token = group.createTenant("shop");
            MergepoolClient second = group.connect(owner, token).withRetryTimeout(Duration.ofMinutes(1));
            second.execute("CREATE TABLE staging (k INT PRIMARY KEY) WITH (shard_count = 1)");
            second.execute("INSERT INTO staging VALUES (1)");
            StorageNode stoppingNode = group.startNode("b");
            MergepoolClient first = group.connect(stoppingNode, token);
            first.execute("INSERT INTO staging VALUES (2)");
            // A direct append is registered only on the node that has received it.
            StoreGate gate = group.holdRequests("putIfAbsent", "/slots/");
            CompletableFuture<Void> insertion = startStatement(first, "INSERT INTO staging VALUES (3)");
            gate.arrival().join();
            FutureTask<Void> stop = new FutureTask<>(() -> {
                stoppingNode.stopGracefully(Duration.ofMinutes(2));
                return null;
            });
            Thread.ofPlatform().start(stop);

            CompletableFuture<Void> rename;
            try {
                while (GracefulStopTest.acceptsConnections(stoppingNode)) {
                    Thread.sleep(10);
                }
                rename = startStatement(second, "ALTER TABLE staging RENAME TO live");
                assertThatThrownBy(() -> rename.get(8, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
            } finally {
                gate.release().complete(null);
            }

            rename.join();
            stop.get();
            insertion.join();
            assertThat(second.queryRows("SELECT count(*) FROM live")).containsExactly(List.of(3L));
        }
    }

    private static CompletableFuture<Void> startStatement(MergepoolClient client, String sql) {
        return CompletableFuture.runAsync(() -> client.execute(sql), Thread::startVirtualThread);
    }
}
