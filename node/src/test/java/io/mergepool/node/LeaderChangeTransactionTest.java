package io.mergepool.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.mergepool.client.MergepoolClient;
import io.mergepool.testsupport.ExpectedFailure;
import io.mergepool.testsupport.SlowTest;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Transactions that are open on one node while another one, the log's leader, stops. */
@Timeout(120)
@SlowTest
final class LeaderChangeTransactionTest {
    private final List<Connection> connections = new ArrayList<>();
    private TestGroup group;
    private StorageNode leader;
    private MergepoolClient client;
    private String url;
    private String token;

    @BeforeEach
    void startGroup(@TempDir Path directory) throws Exception {
        group = new TestGroup(directory);
        leader = group.startNode("a");
        token = group.createTenant("shop");
        MergepoolClient leaderClient = group.connect(leader, token);
        leaderClient.execute("CREATE TABLE accounts (id INT PRIMARY KEY, balance BIGINT) WITH (shard_count = 1)");
        leaderClient.execute("CREATE TABLE totals (id INT PRIMARY KEY, total BIGINT) WITH (shard_count = 1)");
        leaderClient.execute("INSERT INTO accounts VALUES (1, 10), (2, 20)");
        StorageNode node = group.startNode("b");
        client = group.connect(node, token).withRetryTimeout(Duration.ofMinutes(1));
        url = "jdbc:postgresql://127.0.0.1:%d/mergepool".formatted(node.getPostgresPort());
    }

    @AfterEach
    void stopGroup() throws Exception {
        for (Connection connection : connections) {
            connection.close();
        }
        group.close();
    }

    private Connection beginTransaction(String sql) throws SQLException {
        Connection connection = DriverManager.getConnection(url, "any", token);
        connections.add(connection);
        connection.setAutoCommit(false);
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
        return connection;
    }

    private static void assertConflict(Connection transaction) {
        assertThat(catchThrowableOfType(SQLException.class, transaction::commit).getSQLState())
                .isEqualTo("40001");
    }

    @Test
    void gracefulStopFailsOnlyTransactionWithConflict() throws Exception {
        Connection summary = beginTransaction("INSERT INTO totals SELECT 1, sum(balance) FROM accounts");
        Connection overwritten = beginTransaction("UPDATE accounts SET balance = 0 WHERE id = 2");
        // A blind write counts as later than the summary, whose query would now return another row.
        client.execute("INSERT INTO accounts VALUES (2, 21)");

        leader.stopGracefully(Duration.ofMinutes(1));

        summary.commit();
        assertConflict(overwritten);
        assertThat(client.queryRows("SELECT total, balance FROM totals, accounts WHERE accounts.id = 2"))
                .containsExactly(List.of(30L, 21L));
    }

    @Test
    void crashFailsOnlyTransactionWhoseInputsHaveChanged() throws Exception {
        Connection unchanged = beginTransaction("UPDATE accounts SET balance = balance + 1 WHERE id = 1");
        Connection overwritten = beginTransaction("UPDATE accounts SET balance = 0 WHERE id = 2");
        client.execute("UPDATE accounts SET balance = balance + 1 WHERE id = 2");

        leader.close();

        unchanged.commit();
        assertConflict(overwritten);
        assertThat(client.queryRows("SELECT balance FROM accounts ORDER BY id"))
                .containsExactly(List.of(11L), List.of(21L));
    }

    @Test
    void crashKeepsTransactionWhoseResultNoFeedHasChanged() throws Exception {
        Connection summary = beginTransaction("INSERT INTO totals SELECT 1, max(balance) FROM accounts");
        client.execute("INSERT INTO accounts VALUES (3, 5)");

        leader.close();

        summary.commit();
        assertThat(client.queryRows("SELECT total FROM totals")).containsExactly(List.of(20L));
    }

    @Test
    @ExpectedFailure("Without the earlier term's accesses, a feed's row cannot be distinguished from a statement's")
    void crashKeepsTransactionWhoseResultOnlyFeedHasChanged() throws Exception {
        Connection summary = beginTransaction("INSERT INTO totals SELECT 1, sum(balance) FROM accounts");
        client.execute("INSERT INTO accounts VALUES (3, 5)");

        leader.close();

        assertThatCode(summary::commit).doesNotThrowAnyException();
    }
}
