package io.mergepool.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.Maps;
import io.mergepool.client.MergepoolClient;
import io.mergepool.common.ErrorCode;
import io.mergepool.testsupport.SlowTest;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
@SlowTest
class UnreadableShardTest {
    @TempDir
    private Path directory;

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
