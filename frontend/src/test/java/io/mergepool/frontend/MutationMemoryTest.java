package io.mergepool.frontend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.memory.MemoryManager;
import io.mergepool.query.SqlLimits;
import io.mergepool.testsupport.ExpectedFailure;
import io.mergepool.testsupport.SlowTest;
import java.sql.PreparedStatement;
import java.time.Duration;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Short UPDATE and DELETE statements whose evaluation could take far more memory than their rows. */
@SlowTest
class MutationMemoryTest {
    @AutoClose
    private final SqlServerFixture server = new SqlServerFixture(
            new InMemoryWarehouse(),
            new SqlLimits(16 << 20, Duration.ofMinutes(5), Duration.ofMinutes(5)),
            new MemoryManager(96 << 20, 1 << 30, Runnable::run));

    MutationMemoryTest() throws Exception {}

    private static String joinNumbers(String format, int count) {
        return IntStream.range(0, count).mapToObj(format::formatted).collect(Collectors.joining(", "));
    }

    private void createWideTable() throws Exception {
        server.executeUpdate(
                "CREATE TABLE t (id INT PRIMARY KEY, s VARCHAR, %s)".formatted(joinNumbers("c%d VARCHAR", 100)));
        server.executeUpdate("INSERT INTO t (id, s) VALUES (1, '%s')".formatted("x".repeat(1_000_000)));
    }

    @Test
    void conditionCountsTowardMemoryLimit() throws Exception {
        createWideTable();

        assertThatThrownBy(() -> server.executeUpdate(
                        "DELETE FROM t WHERE 'q' = greatest(%s)".formatted(joinNumbers("s || '%d'", 50))))
                .hasMessageContaining("exceeded its memory limit");
    }

    /** For a whole batch, the buffers of the 40 calls would have 1 MB each. */
    @Test
    @ExpectedFailure("The scan of a DELETE evaluates its text calls for a whole batch, as that of a SELECT does")
    void conditionWithManyTextCallsIsEvaluatedInSlices() throws Exception {
        server.executeUpdate("CREATE TABLE t (id BIGINT PRIMARY KEY, n BIGINT, s VARCHAR) WITH (shard_count = 1)");
        server.executeUpdate("INSERT INTO t VALUES " + joinNumbers("(%1$d, 0, 'W%1$d" + "X".repeat(2000) + "')", 500));
        String condition = IntStream.range(0, 40)
                .mapToObj("lower(s) LIKE 'w%d7x%%'"::formatted)
                .collect(Collectors.joining(" OR "));

        try (PreparedStatement statement =
                server.connection.prepareStatement("UPDATE t SET n = n + ? WHERE " + condition)) {
            for (int increment = 1; increment <= 2; increment++) {
                statement.setLong(1, increment);
                statement.addBatch();
            }
            statement.executeBatch();
        }
        assertThat(server.queryText("SELECT count(*), min(id), max(id) FROM t WHERE n = 3 AND id % 10 = 7"))
                .isEqualTo("39|17|397");

        server.executeUpdate("DELETE FROM t WHERE " + condition);
        assertThat(server.queryText("SELECT count(*), max(n) FROM t")).isEqualTo("461|0");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 10, 300})
    void infallibleConjunctsAreEvaluatedFirstForAnyConditionSize(int termCount) throws Exception {
        server.executeUpdate("CREATE TABLE t (id BIGINT PRIMARY KEY, n BIGINT, s VARCHAR) WITH (shard_count = 1)");
        server.executeUpdate("INSERT INTO t VALUES (1, 0, 'X'), (2, 1, '7')");
        String textTerms = IntStream.range(0, termCount)
                .mapToObj(" AND lower(s) NOT LIKE 'w%d%%'"::formatted)
                .collect(Collectors.joining());

        server.executeUpdate("UPDATE t SET n = n + 1 WHERE 10 / n > 1 AND n <> 0" + textTerms);
        server.executeUpdate("UPDATE t SET n = n + 1 WHERE CAST(s AS INT) > 5 AND lower(s) <> 'x'" + textTerms);

        assertThat(server.queryText("SELECT min(n), max(n) FROM t")).isEqualTo("0|3");
    }

    @Test
    void copiesOfColumnAreMeasuredBeforeTheyAreAllocated() throws Exception {
        createWideTable();

        assertThatThrownBy(() -> server.executeUpdate("UPDATE t SET " + joinNumbers("c%d = s", 100)))
                .hasMessageContaining("exceeded its memory limit");
        assertThatThrownBy(() -> server.executeUpdate("UPDATE t SET " + joinNumbers("c%d = s", 50)))
                .hasMessageContaining("exceeded its memory limit");
        server.executeUpdate("UPDATE t SET " + joinNumbers("c%d = s", 3));
        assertThat(server.queryText("SELECT length(c2), c3 FROM t")).isEqualTo("1000000|null");
    }

    /** Each row's last version is in another batch, and those batches have 200 MB in total. */
    @Test
    void batchOfRangeUpdatesReleasesReplacedVersions() throws Exception {
        server.executeUpdate("CREATE TABLE t (id BIGINT PRIMARY KEY, n BIGINT, s VARCHAR)");
        server.executeUpdate("INSERT INTO t VALUES " + joinNumbers("(%d, 0, '" + "x".repeat(10_000) + "')", 200));

        try (PreparedStatement statement = server.connection.prepareStatement("UPDATE t SET n = n + 1 WHERE id >= ?")) {
            for (int id = 1; id < 200; id++) {
                statement.setLong(1, id);
                statement.addBatch();
            }
            statement.executeBatch();
        }

        assertThat(server.queryText("SELECT count(*) FROM t WHERE n = id AND length(s) = 10000"))
                .isEqualTo("200");
    }
}
