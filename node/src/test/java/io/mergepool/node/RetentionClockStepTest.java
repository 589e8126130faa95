package io.mergepool.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.client.MergepoolClient;
import io.mergepool.testsupport.SlowTest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@SlowTest
@Timeout(120)
class RetentionClockStepTest {
    private static final List<String> TABLE_NAMES = List.of("t1", "t2", "t3", "t4");

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void keepsLiveDaysIfNodeJoinsAfterStepOfAllClocks(boolean isRejoin, @TempDir Path directory) throws Exception {
        try (TestGroup group = new TestGroup(directory)) {
            group.retentionClockOffsetMillis = -Duration.ofDays(60).toMillis();
            StorageNode node = group.startNode("a");
            String token = group.createTenant("shop");
            group.retentionClockOffsetMillis = 0;
            if (isRejoin) {
                node.close();
                node = group.rejoinNode("a", node);
            } else {
                group.startNode("b");
            }

            MergepoolClient client = group.connect(node, token).withRetryTimeout(Duration.ofMinutes(1));
            for (String name : TABLE_NAMES) {
                client.execute("CREATE TABLE %s (day DATE PRIMARY KEY) PARTITION BY (day) WITH (shard_count = 1)"
                        .formatted(name));
                client.execute("INSERT INTO %s VALUES (current_date - 100), (current_date - 70)".formatted(name));
                client.execute("ALTER TABLE %s SET (retention_days = 30)".formatted(name));
            }

            for (String name : TABLE_NAMES) {
                while (client.queryRows("SELECT day FROM " + name).size() == 2) {
                    Thread.sleep(50);
                }
                assertThat(client.queryRows("SELECT day FROM " + name)).as(name).hasSize(1);
            }
        }
    }
}
