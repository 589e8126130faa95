package io.mergepool.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.client.MergepoolClient;
import io.mergepool.testsupport.SlowTest;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@SlowTest
class DistributedTableTest {
    @Test
    void writesAndReadsAgreeOnTheShardOfAKey(@TempDir Path directory) throws Exception {
        try (TestGroup group = new TestGroup(directory)) {
            StorageNode node = group.startNode("a");
            group.startNode("b");
            MergepoolClient client = group.connect(node, group.createTenant("shop"));
            client.execute("CREATE TABLE lines (o VARCHAR, n INT, v INT, PRIMARY KEY (o, n)) DISTRIBUTED BY (o)");
            client.execute("CREATE TABLE orders (o VARCHAR PRIMARY KEY)");
            client.execute("INSERT INTO lines VALUES "
                    + IntStream.range(0, 60)
                            .mapToObj(index -> "('o%d', %d, 1)".formatted(index / 5, index % 5))
                            .collect(Collectors.joining(", ")));
            client.execute("INSERT INTO orders SELECT DISTINCT o FROM lines");
            client.execute("ALTER TABLE lines ADD COLUMN w INT");

            for (int index = 0; index < 12; index++) {
                String order = "o" + index;
                assertThat(client.execute("UPDATE lines SET v = 7 WHERE o = ? AND n = 1", order))
                        .isOne();
                assertThat(client.execute("DELETE FROM lines WHERE o = ? AND n > 2", order))
                        .isEqualTo(2);
                client.execute("INSERT INTO lines (o, n, v) VALUES (?, 2, 10)", order);
                assertThat(client.queryRows("SELECT count(*) FROM lines WHERE o = ? AND n IN (0, 1, 4)", order))
                        .containsExactly(List.of(2L));
                assertThat(client.queryRows("SELECT sum(v) FROM lines WHERE o = ?", order))
                        .containsExactly(List.of(18L));
            }
            assertThat(
                            client.queryRows(
                                    "SELECT count(*), count(DISTINCT lines.o), sum(v) FROM orders FULL JOIN lines ON orders.o = lines.o"))
                    .containsExactly(List.of(36L, 12L, 216L));
        }
    }
}
