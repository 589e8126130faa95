package io.mergepool.frontend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.query.SqlLimits;
import java.time.Duration;
import java.util.Collections;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A call has many arguments of 1 MB, which a short statement computes or takes from one stored value. */
class RepeatedArgumentMemoryTest {
    private static final String LARGE_TEXT =
            "replace(replace('%1$s', 'x', '%1$s'), 'x', '%1$s')".formatted("x".repeat(100));

    private SqlServerFixture server;

    @BeforeEach
    void createTable() throws Exception {
        server = new SqlServerFixture(
                new InMemoryWarehouse(), new SqlLimits(100 << 20, Duration.ofMinutes(5), Duration.ofMinutes(5)));
        server.executeUpdate("CREATE TABLE t (k INT PRIMARY KEY, s VARCHAR) WITH (shard_count = 1)");
        server.executeUpdate("INSERT INTO t VALUES (1, %s)".formatted(LARGE_TEXT));
    }

    @AfterEach
    void closeServer() throws Exception {
        server.close();
    }

    private static String repeatArgument(String template, String argument, int count) {
        return template.formatted(String.join(", ", Collections.nCopies(count, argument)));
    }

    @Test
    void reservesDecodedArguments() throws Exception {
        String template = "SELECT length(greatest(%s)) FROM t";

        assertThat(server.queryText(repeatArgument(template, "s", 20))).isEqualTo("1000000");
        assertThatThrownBy(() -> server.queryText(repeatArgument(template, "s", 100)))
                .hasMessageContaining("exceeded its memory limit");
    }

    @Test
    void reservesCopiesOfRowKey() throws Exception {
        String template = "SELECT count(DISTINCT (%s)) FROM t";

        assertThat(server.queryText(repeatArgument(template, "s", 4))).isEqualTo("1");
        assertThatThrownBy(() -> server.queryText(repeatArgument(template, "s", 14)))
                .hasMessageContaining("exceeded its memory limit");
    }

    @Test
    void limitsTextThatPlanningComputesAtOnce() throws Exception {
        String template = "INSERT INTO t VALUES (2, greatest(%s))";

        server.executeUpdate(repeatArgument(template, LARGE_TEXT, 20));
        assertThatThrownBy(() -> server.executeUpdate(repeatArgument(template, LARGE_TEXT, 70)))
                .hasMessageContaining("limit of 67108864 characters");
    }
}
