package io.mergepool.node;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.mergepool.client.MergepoolClient;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.ListenerOptions;
import io.mergepool.format.ColumnType;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.query.Session;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.TableRows;
import io.mergepool.query.value.Batches;
import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The SQLSTATE of each way in which a commit fails, for each way in which a client starts one. */
@Timeout(120)
@SlowTest
final class PostgresCommitErrorTest {
    private static final int MAX_BACKLOG_ROW_COUNT = 2000;
    private static final String INSERT = "INSERT INTO t SELECT k + 1000000 FROM t";

    /** In autocommit mode, at COMMIT, and at the end of an implicit transaction. */
    private static final List<String> COMMITS = List.of(INSERT, "BEGIN; " + INSERT + "; COMMIT", INSERT + "; SELECT 1");

    private TestGroup group;
    private StorageNode node;
    private String token;
    private MergepoolClient client;

    @BeforeEach
    void startGroup(@TempDir Path directory) throws IOException {
        group = new TestGroup(directory);
        node = group.startNode("a", new ListenerOptions(), MAX_BACKLOG_ROW_COUNT);
        token = group.createTenant("shop");
        client = group.connect(node, token);
        client.execute("CREATE TABLE t (k BIGINT PRIMARY KEY) WITH (shard_count = 1)");
        client.execute("INSERT INTO t VALUES (0)");
    }

    @AfterEach
    void stopGroup() throws Exception {
        group.close();
    }

    private SQLException catchError(String timeout, String sql) {
        String url = "jdbc:postgresql://127.0.0.1:%d/mergepool".formatted(node.getPostgresPort());
        return catchThrowableOfType(SQLException.class, () -> {
            try (Connection connection = DriverManager.getConnection(url, "any", token);
                    Statement statement = connection.createStatement()) {
                statement.execute("SET statement_timeout = '%s'".formatted(timeout));
                statement.execute(sql);
            }
        });
    }

    private void assertNothingIsCommitted(String timeout, String expectedState) {
        for (String sql : COMMITS) {
            SQLException error = catchError(timeout, sql);
            assertThat(error.getSQLState()).as("%s: %s", sql, error).isEqualTo(expectedState);
        }
        assertThat(client.queryRows("SELECT k FROM t WHERE k >= 1000000")).isEmpty();
    }

    @Test
    void reportsTimeoutOfRecordThatWaitsAtLeader() {
        // All statements of the table wait for the next evaluation of this one, whose snapshot is outdated.
        TableDefinition table =
                node.getCatalogLog().readTenant("shop").listTables().getFirst().definition();
        CommitRequest.Builder header = CommitRequest.newBuilder();
        header.getReadSetBuilder()
                .setStatementId(1)
                .setPriorityMillis(Duration.ofMinutes(10).toMillis())
                .addTablesBuilder()
                .setTableId(table.tableId())
                .setTableVersion(table.version());
        RowBatch rows = new RowBatch(1, List.of(Batches.computeColumn(ColumnType.BIGINT, 1, _ -> 0L)), null);
        Session session = node.getSqlServices()
                .createSession(node.getWarehouse().authenticateTenant(token), _ -> {}, () -> false);
        assertThatThrownBy(() -> session.commitRecord(List.of(new TableRows(table, rows)), null, header.build())
                        .join())
                .hasMessageContaining("conflicts");

        assertNothingIsCommitted("500ms", "57014");
    }

    @Test
    void reportsBackpressure() {
        TestGroup.assertFails(ErrorCode.RETRY_LATER, () -> {
            for (int start = 0; start < 2 * MAX_BACKLOG_ROW_COUNT; start += 100) {
                client.execute(IntStream.range(start, start + 100)
                        .mapToObj("(%d)"::formatted)
                        .collect(joining(", ", "INSERT INTO t VALUES ", "")));
            }
        });

        assertNothingIsCommitted("0", "53000");
    }

    @Test
    void reportsUnknownOutcomeOnlyForRecordThatWasSentToFullStore() {
        group.isStoreFull = true;

        // The leader ends its term without an answer, and the next one refuses the repeat.
        SQLException error = catchError("0", "BEGIN; INSERT INTO t VALUES (1); COMMIT");

        assertThat(error.getSQLState()).as(error.getMessage()).isEqualTo("40003");
        assertNothingIsCommitted("0", "58000");
    }
}
