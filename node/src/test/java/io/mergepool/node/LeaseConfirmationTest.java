package io.mergepool.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.client.MergepoolClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node that takes no calls confirms a catalog in its lease, and only after the changes that this catalog refuses. */
class LeaseConfirmationTest {
    @Test
    void renameWaitsForTruncateOnStoppingNode(@TempDir Path directory) throws Exception {
        try (TestGroup group = new TestGroup(directory)) {
            StorageNode stoppingNode = group.startNode("a");
            String token = group.createTenant("shop");
            MergepoolClient first = group.connect(stoppingNode, token);
            first.execute("CREATE TABLE staging (k INT PRIMARY KEY) WITH (shard_count = 1)");
            // Opens the shard. Without rows to flush, only the TRUNCATE writes its manifest afterwards.
            first.queryRows("SELECT * FROM staging");
            MergepoolClient second = group.connect(group.startNode("b"), token).withRetryTimeout(Duration.ofMinutes(1));
            StoreGate gate = group.holdRequests("putIfMatch", "manifest");
            var _ = startStatement(first, "TRUNCATE staging");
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
            second.execute("INSERT INTO live VALUES (2)");
            assertThat(second.queryRows("SELECT k FROM live")).containsExactly(List.of(2));
        }
    }

    private static CompletableFuture<Void> startStatement(MergepoolClient client, String sql) {
        return CompletableFuture.runAsync(() -> client.execute(sql), Thread::startVirtualThread);
    }
}
