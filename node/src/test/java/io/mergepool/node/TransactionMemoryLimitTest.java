package io.mergepool.node;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.mergepool.client.MergepoolClient;
import io.mergepool.query.SqlLimits;
import io.mergepool.testsupport.ExpectedFailure;
import io.mergepool.testsupport.SlowTest;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A transaction may keep 2 MiB of statements. Another statement changes a row that they have scanned, but not selected. */
@Timeout(120)
@SlowTest
final class TransactionMemoryLimitTest {
    private static final long MEMORY_LIMIT_BYTES = 16 << 20;
    private static final int STATEMENT_COUNT = 64;

    private static void assertTransactionCommits(Path directory, int commentLength) throws Exception {
        try (TestGroup group = new TestGroup(directory)) {
            group.sqlLimits = new SqlLimits(MEMORY_LIMIT_BYTES, Duration.ofMinutes(1), Duration.ofMinutes(1));
            StorageNode node = group.startNode("a");
            String token = group.createTenant("shop");
            MergepoolClient client = group.connect(node, token);
            client.execute(
                    "CREATE TABLE items (id BIGINT PRIMARY KEY, day BIGINT, amount BIGINT) WITH (shard_count = 1)");
            client.execute("CREATE TABLE totals (id BIGINT PRIMARY KEY, total BIGINT) WITH (shard_count = 1)");
            client.execute("INSERT INTO items VALUES (1, 1, 10), (2, 2, 20)");
            String url = "jdbc:postgresql://127.0.0.1:%d/mergepool".formatted(node.getPostgresPort());
            try (Connection connection = DriverManager.getConnection(url, "any", token);
                    Statement statement = connection.createStatement()) {
                connection.setAutoCommit(false);
                for (int index = 0; index < STATEMENT_COUNT; index++) {
                    statement.execute("INSERT INTO totals /* %s */ SELECT %d, sum(amount) FROM items WHERE day = 1"
                            .formatted("x".repeat(commentLength), index));
                }
                client.execute("UPDATE items SET amount = 21 WHERE id = 2");

                assertThatCode(connection::commit).doesNotThrowAnyException();
            }
        }
    }

    @Test
    void commitsStatementsWithinEighthOfMemoryLimit(@TempDir Path directory) throws Exception {
        assertTransactionCommits(directory, 10_000);
    }

    @Test
    @ExpectedFailure("Statements beyond an eighth of the memory limit are discarded, so they cannot be evaluated again")
    void commitsStatementsBeyondEighthOfMemoryLimit(@TempDir Path directory) throws Exception {
        assertTransactionCommits(directory, 20_000);
    }
}
