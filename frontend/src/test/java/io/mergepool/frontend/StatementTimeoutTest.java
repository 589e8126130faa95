package io.mergepool.frontend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.query.SqlLimits;
import io.mergepool.query.TableDefinition;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Statements whose work outside the query engine takes many times their timeout. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StatementTimeoutTest {
    private static final String LONG_TEXT = "a".repeat(1_000_000);
    private static final String TIMEOUT_MESSAGE = "The statement exceeded its timeout of 500 ms";

    @AutoClose
    private SqlServerFixture server;

    @BeforeEach
    void createTable() throws Exception {
        server = new SqlServerFixture(
                new InMemoryWarehouse(), new SqlLimits(1 << 28, Duration.ofMillis(500), Duration.ofMinutes(5)));
        server.executeUpdate("CREATE TABLE notes (id INT PRIMARY KEY, body VARCHAR)");
        TableDefinition table = server.warehouse.findTable("acme", "notes").orElseThrow();
        RowBatchBuilder rows = new RowBatchBuilder(table.schema().getColumnTypes());
        rows.appendUpsert(1, LONG_TEXT);
        server.warehouse.write(table, rows.build(), null).join();
    }

    /** Returns an expression that replaces each character of {@code text} 2,000 times. */
    private static String createSlowLength(String text) {
        String replacement = "replace(".repeat(50) + text + ", 'a', 'a')".repeat(50);
        return String.join(" + ", Collections.nCopies(40, "length(" + replacement + ")"));
    }

    @Test
    void endsConstantFolding() {
        Object[] parameters = Collections.nCopies(40, LONG_TEXT).toArray();
        for (String sql : List.of("SELECT %s", "INSERT INTO notes (id) VALUES (%s)")) {
            assertThatThrownBy(() -> server.queryRows(sql.formatted(createSlowLength("?")), parameters))
                    .hasMessageContaining(TIMEOUT_MESSAGE);
        }
    }

    @Test
    void endsFoldingOfOptimizer() {
        String sql = "SELECT " + createSlowLength("CASE WHEN TRUE THEN ? ELSE body END") + " FROM notes";

        assertThatThrownBy(() ->
                        server.queryRows(sql, Collections.nCopies(40, LONG_TEXT).toArray()))
                .hasMessageContaining(TIMEOUT_MESSAGE);
    }

    @Test
    void endsUpdateOfOneKeyAndChangesNothing() {
        // A short condition has an evaluator of its own.
        for (int patternCount : List.of(200, 400)) {
            String condition = IntStream.range(0, patternCount)
                    .mapToObj(index -> "body LIKE '%" + "a_".repeat(100) + index + "%'")
                    .collect(Collectors.joining(" OR "));

            assertThatThrownBy(() ->
                            server.queryRows("UPDATE notes SET body = NULL WHERE id = 1 AND NOT (" + condition + ")"))
                    .hasMessageContaining(TIMEOUT_MESSAGE);
        }
        TableDefinition table = server.warehouse.findTable("acme", "notes").orElseThrow();
        assertThat(server.warehouse.readRows(table).columns().getLast().isNull(0))
                .isFalse();
    }
}
