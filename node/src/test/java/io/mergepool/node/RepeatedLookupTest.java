package io.mergepool.node;

import static io.mergepool.node.TestGroup.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.client.MergepoolClient;
import io.mergepool.common.ErrorCode;
import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** From its second execution on, a lookup or a short scan starts on a network thread. */
@Timeout(120)
@SlowTest
class RepeatedLookupTest {
    private static final String LOOKUP = "SELECT * FROM t WHERE k = ?";
    private static final String SCAN = "SELECT * FROM t WHERE k >= ? ORDER BY k LIMIT 2";

    @AutoClose
    private TestGroup group;

    private final List<MergepoolClient> clients = new ArrayList<>();

    @BeforeEach
    void startGroup(@TempDir Path directory) throws IOException {
        group = new TestGroup(directory);
        List<StorageNode> nodes = List.of(group.startNode("a"), group.startNode("b"));
        String token = group.createTenant("shop");
        nodes.forEach(node -> clients.add(group.connect(node, token)));
        clients.getFirst().execute("CREATE TABLE t (k INT PRIMARY KEY, body VARCHAR) WITH (shard_count = 4)");
        clients.getFirst().execute("INSERT INTO t VALUES (1, 'a'), (2, 'b'), (3, 'c')");
        checkRows(List.of(List.of(1, "a")), LOOKUP, 1);
        checkRows(List.of(List.of(2, "b"), List.of(3, "c")), SCAN, 2);
    }

    private void checkRows(List<List<Object>> expectedRows, String sql, Object parameter) {
        clients.forEach(client -> assertThat(client.queryRows(sql, parameter)).isEqualTo(expectedRows));
    }

    @Test
    void returnsEachAcknowledgedValueOfAnySize() {
        for (int length : List.of(0, 100, 100_000, 1 << 20)) {
            String body = "x".repeat(length);
            for (int key = 1; key <= 3; key++) {
                clients.get(key % 2).execute("INSERT INTO t VALUES (?, ?)", key, body);
                checkRows(List.of(List.of(key, body)), LOOKUP, key);
            }
            checkRows(List.of(List.of(1, body), List.of(2, body)), SCAN, 0);
        }
        checkRows(List.of(), LOOKUP, 4);
        checkRows(List.of(), LOOKUP, 5_000_000_000L);
    }

    @Test
    void followsChangesOfTable() {
        clients.getFirst().execute("ALTER TABLE t DROP COLUMN body");
        checkRows(List.of(List.of(1)), LOOKUP, 1);
        checkRows(List.of(List.of(2), List.of(3)), SCAN, 2);

        clients.getLast().execute("TRUNCATE t");
        checkRows(List.of(), LOOKUP, 1);

        clients.getFirst().execute("DROP TABLE t");
        clients.forEach(client -> assertFails(ErrorCode.NOT_FOUND, () -> client.queryRows(LOOKUP, 1)));
    }

    @Test
    void refusesParameterOfWrongType() {
        clients.forEach(client -> assertFails(ErrorCode.INVALID_ARGUMENT, () -> client.queryRows(LOOKUP, true)));
    }
}
