package io.mergepool.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.testsupport.SlowTest;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Random writes and savepoints against a model. With long payloads, a transaction becomes a bulk commit midway. */
@ExtendWith(TestCluster.Shared.class)
@SlowTest
class SavepointTest {
    private static final List<String> TABLE_NAMES = List.of("a", "b");
    private static final int SOURCE_ROW_COUNT = 8;
    private static final int STEP_COUNT = 80;

    @ParameterizedTest
    @CsvSource({"1, 1", "2, 1", "3, 300", "4, 600000", "5, 600000"})
    void commitsExactlyTheWritesThatWereNotRolledBack(long seed, int payloadLength, TestCluster cluster)
            throws Exception {
        String token = cluster.getLocalCluster().loadTenantToken(cluster.createTenantWithOrders());
        String uri = "jdbc:" + cluster.getLocalCluster().listPostgresUris().getFirst();
        try (Connection connection = DriverManager.getConnection(uri, "user", token);
                Statement statement = connection.createStatement()) {
            for (String name : List.of("a", "b", "source")) {
                statement.execute("CREATE TABLE %s (id INT PRIMARY KEY, step INT, payload TEXT)".formatted(name));
            }
            for (int id = 0; id < SOURCE_ROW_COUNT; id++) {
                statement.execute("INSERT INTO source VALUES (%d, 0, '%s')".formatted(id, "x".repeat(payloadLength)));
            }
            connection.setAutoCommit(false);

            Map<String, Integer> expectedSteps = runRandomSteps(statement, new SplittableRandom(seed));
            connection.commit();

            Map<String, Integer> storedSteps = new HashMap<>();
            for (String name : TABLE_NAMES) {
                try (ResultSet rows = statement.executeQuery("SELECT id, step FROM " + name)) {
                    while (rows.next()) {
                        storedSteps.put(name + rows.getInt(1), rows.getInt(2));
                    }
                }
            }
            assertThat(storedSteps).isNotEmpty().isEqualTo(expectedSteps);
        }
    }

    /** Returns the step that has last written each row, by table name and id. */
    private static Map<String, Integer> runRandomSteps(Statement statement, SplittableRandom random)
            throws SQLException {
        Map<String, Integer> steps = new HashMap<>();
        List<Map<String, Integer>> savepoints = new ArrayList<>();
        for (int step = 0; step < STEP_COUNT; step++) {
            int choice = random.nextInt(10);
            if (choice < 2) {
                statement.execute("SAVEPOINT s" + savepoints.size());
                savepoints.add(Map.copyOf(steps));
            } else if (choice < 4 && !savepoints.isEmpty()) {
                int index = Math.max(0, savepoints.size() - 1 - random.nextInt(2));
                if (choice == 2) {
                    statement.execute("RELEASE s" + index);
                    savepoints.subList(index, savepoints.size()).clear();
                } else {
                    statement.execute("ROLLBACK TO s" + index);
                    steps = new HashMap<>(savepoints.get(index));
                    savepoints.subList(index + 1, savepoints.size()).clear();
                }
            } else {
                String name = TABLE_NAMES.get(random.nextInt(TABLE_NAMES.size()));
                int firstId = random.nextInt(200);
                statement.execute(
                        "INSERT INTO %s SELECT id + %d, %d, payload FROM source".formatted(name, firstId, step));
                for (int id = firstId; id < firstId + SOURCE_ROW_COUNT; id++) {
                    steps.put(name + id, step);
                }
            }
        }
        return steps;
    }
}
