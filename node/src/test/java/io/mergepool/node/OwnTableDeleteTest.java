package io.mergepool.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.client.MergepoolClient;
import io.mergepool.testsupport.SlowTest;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A DELETE does not apply the result of a subquery on its own table to a value that was written after its snapshots. */
@Timeout(120)
@SlowTest
class OwnTableDeleteTest {
    @TempDir
    private Path directory;

    /** Rows 1 to 20 have the missing parents 101 to 120. Meanwhile, parent 104 is inserted and row 3 is assigned to it. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "DELETE FROM t WHERE parent NOT IN (SELECT k FROM t)",
                "DELETE FROM t WHERE parent IN (SELECT parent FROM t EXCEPT SELECT k FROM t)"
            })
    void keepsRowAssignedToNewParent(String sql) throws Exception {
        try (TestGroup group = new TestGroup(directory)) {
            MergepoolClient client = group.connect(group.startNode("a"), group.createTenant("shop"));
            client.execute("CREATE TABLE t (k INT PRIMARY KEY, parent INT) WITH (shard_count = 4)");
            client.execute("INSERT INTO t VALUES "
                    + IntStream.rangeClosed(1, 20)
                            .mapToObj(key -> "(%d, %d)".formatted(key, 100 + key))
                            .collect(Collectors.joining(", ")));
            group.runBeforeNextStatementRecord(() -> {
                client.execute("INSERT INTO t VALUES (104, 104)");
                client.execute("INSERT INTO t VALUES (3, 104)");
            });

            assertThat(client.executeWithId("p", 1, sql)).isEqualTo(19);

            assertThat(client.queryRows("SELECT k, parent FROM t ORDER BY k"))
                    .containsExactly(List.of(3, 104), List.of(104, 104));
            assertThat(client.executeWithId("p", 2, sql)).isZero();
        }
    }
}
