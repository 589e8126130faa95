package io.mergepool.node;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.client.MergepoolClient;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.testsupport.SlowTest;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
@SlowTest
class UnreadableShardTest {
    @TempDir
    private Path directory;

    @Test
    void reportsUnknownOutcomeOfPartitionDropOnShardThatCannotBeOpened() throws Exception {
        try (TestGroup group = new TestGroup(directory)) {
            StorageNode first = group.startNode("a");
            String token = group.createTenant("shop");
            MergepoolClient writer = group.connect(first, token);
            writer.execute("CREATE TABLE t (p INT, PRIMARY KEY (p)) PARTITION BY (p) WITH (shard_count = 1)");
            writer.execute("INSERT INTO t VALUES (1), (2)");
            // The drop flushes the other row to a delta file.
            writer.execute("ALTER TABLE t DROP PARTITION (p = 2)");
            first.close();
            group.deleteKeys(key -> key.endsWith(".delta"));
            MergepoolClient client = group.connect(group.startNode("b"), token);

            TestGroup.assertFails(ErrorCode.CORRUPT_DATA, () -> client.queryRows("SELECT * FROM t"));
            assertThatThrownBy(() -> client.execute("ALTER TABLE t DROP PARTITION (p = 1)"))
                    .hasMessageContaining(".delta")
                    .matches(error -> MergepoolException.hasCode(error, ErrorCode.UNAVAILABLE));
        }
    }
}
