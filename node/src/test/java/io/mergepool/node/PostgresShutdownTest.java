package io.mergepool.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.testsupport.SlowTest;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@SlowTest
@Timeout(180)
class PostgresShutdownTest {
    private static final int CONNECTION_COUNT = 200;

    @Test
    void acknowledgesEveryCommittedWriteOfStoppingNode(@TempDir Path directory) throws Exception {
        try (TestGroup group = new TestGroup(directory);
                ExecutorService threads = Executors.newCachedThreadPool()) {
            StorageNode survivor = group.startNode("a");
            StorageNode node = group.startNode("b");
            String token = group.createTenant("shop");
            group.connect(survivor, token).execute("CREATE TABLE t (client INT, n INT, PRIMARY KEY (client, n))");
            String uri = "jdbc:postgresql://127.0.0.1:%d/mergepool".formatted(node.getPostgresPort());
            CountDownLatch firstWrites = new CountDownLatch(CONNECTION_COUNT);
            List<Future<Integer>> acknowledgedCounts = new ArrayList<>();
            for (int index = 0; index < CONNECTION_COUNT; index++) {
                int clientIndex = index;
                Connection connection = DriverManager.getConnection(uri, "user", token);
                acknowledgedCounts.add(threads.submit(() -> insertUntilClosed(connection, clientIndex, firstWrites)));
            }
            firstWrites.await();

            node.stopGracefully(Duration.ofMinutes(1));

            long acknowledgedCount = 0;
            for (Future<Integer> count : acknowledgedCounts) {
                acknowledgedCount += count.get();
            }
            assertThat(group.connect(survivor, token).queryRows("SELECT count(*) FROM t"))
                    .containsExactly(List.of(acknowledgedCount));
        }
    }

    @Test
    void commitsOpenTransactionAndStartsNoOther(@TempDir Path directory) throws Exception {
        try (TestGroup group = new TestGroup(directory);
                ExecutorService threads = Executors.newCachedThreadPool()) {
            StorageNode survivor = group.startNode("a");
            StorageNode node = group.startNode("b");
            String token = group.createTenant("shop");
            String uri =
                    "jdbc:postgresql://127.0.0.1:%d/mergepool?preferQueryMode=simple".formatted(node.getPostgresPort());
            try (Connection connection = DriverManager.getConnection(uri, "user", token);
                    Connection idleConnection = DriverManager.getConnection(uri, "user", token);
                    Statement statement = connection.createStatement()) {
                statement.execute("CREATE TABLE t (k INT PRIMARY KEY)");
                statement.execute("BEGIN; INSERT INTO t VALUES (1)");
                Future<?> stop = threads.submit(() -> {
                    node.stopGracefully(Duration.ofMinutes(1));
                    return null;
                });
                while (idleConnection.isValid(0)) {
                    Thread.sleep(10);
                }

                // The driver sends both requests at once.
                statement.addBatch("COMMIT");
                statement.addBatch("BEGIN");

                assertThatThrownBy(statement::executeBatch).isInstanceOf(SQLException.class);
                stop.get();
            }
            assertThat(group.connect(survivor, token).queryRows("SELECT k FROM t"))
                    .hasSize(1);
        }
    }

    private static int insertUntilClosed(Connection connection, int clientIndex, CountDownLatch firstWrites) {
        int acknowledgedCount = 0;
        try (connection;
                Statement statement = connection.createStatement()) {
            while (true) {
                statement.execute("INSERT INTO t VALUES (%d, %d)".formatted(clientIndex, acknowledgedCount));
                if (++acknowledgedCount == 1) {
                    firstWrites.countDown();
                }
            }
        } catch (SQLException _) {
            return acknowledgedCount;
        }
    }
}
