package io.mergepool.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.query.TableDefinition;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every row of table t starts with v = 0, and each scan of t is followed by a write that increments v in all of them. */
class QuerySnapshotTest {
    @AutoClose
    private final SqlServerFixture server = new SqlServerFixture();

    QuerySnapshotTest() throws Exception {}

    @BeforeEach
    void createTables() throws SQLException {
        for (String name : List.of("t", "u")) {
            server.executeUpdate("CREATE TABLE " + name + " (k BIGINT, v BIGINT, PRIMARY KEY (k))");
            server.executeUpdate("INSERT INTO " + name + " VALUES (1, 0), (2, 0)");
        }
        TableDefinition table = server.warehouse.findTable("acme", "t").orElseThrow();
        AtomicLong version = new AtomicLong();
        server.warehouse.afterScan = scannedTable -> {
            if (scannedTable.tableId() != table.tableId()) {
                return;
            }
            RowBatchBuilder rows = new RowBatchBuilder(table.schema().getColumnTypes());
            rows.appendValues(List.of(1L, version.incrementAndGet()), false);
            rows.appendValues(List.of(2L, version.get()), false);
            server.warehouse.write(table, rows.build(), null).join();
        };
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            SELECT count(*) FROM t a JOIN t b ON a.k = b.k AND a.v = b.v => 2
            SELECT v FROM t UNION SELECT v FROM t => 0
            SELECT count(*) FROM t WHERE v = (SELECT max(v) FROM t) => 2
            WITH w AS (SELECT v FROM t) SELECT count(*) FROM (SELECT * FROM w EXCEPT SELECT * FROM w) => 0
            SELECT (SELECT v FROM t WHERE t.k = x.k) FROM (VALUES (1), (2)) x (k) => 0;0
            SELECT (SELECT max(v) FROM t WHERE t.k <> x.k) FROM (VALUES (1), (2)) x (k) => 0;0
            """)
    void readsOneSnapshotForAllScansOfATable(String sql, String expectedRows) throws Exception {
        assertThat(server.queryText(sql)).isEqualTo(expectedRows);
        assertThat(server.warehouse.readCount).hasValue(1);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            INSERT INTO u SELECT a.k, a.v + b.v + 7 FROM t a JOIN t b ON a.k = b.k => 7;7
            INSERT INTO u VALUES (1, (SELECT min(v) FROM t) + 7), (2, (SELECT max(v) FROM t) + 7) => 7;7
            UPDATE u SET v = (SELECT min(v) FROM t) + (SELECT max(v) FROM t) + 7 => 7;7
            """)
    void readsOneSnapshotForTheSourceOfAWrite(String sql, String expectedRows) throws Exception {
        server.executeUpdate(sql);

        assertThat(server.queryText("SELECT v FROM u")).isEqualTo(expectedRows);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            t u | DELETE FROM u WHERE v NOT IN (SELECT k FROM t)
            t u | DELETE FROM u WHERE NOT EXISTS (SELECT 1 FROM t WHERE t.k = u.v)
            t u | DELETE FROM u USING t WHERE t.k = u.k
            t u | UPDATE u SET v = v + 1 WHERE v NOT IN (SELECT k FROM t)
            t u | UPDATE u SET v = (SELECT max(v) FROM t WHERE t.k <> u.k)
            t u | UPDATE u SET v = t.v FROM t WHERE t.k = u.k AND u.k = 1
            u   | DELETE FROM u WHERE v NOT IN (SELECT k FROM u)
            u   | DELETE FROM u WHERE k = 1 AND v IN (SELECT v FROM u WHERE k = 1)
            """)
    void selectingQueryTakesOneSnapshotOfEachTable(String expectedTableNames, String sql) throws Exception {
        server.executeUpdate("DROP TABLE u");
        server.executeUpdate("CREATE TABLE u (k BIGINT PRIMARY KEY, v BIGINT) WITH (shard_count = 4)");
        List<String> tableNames = new ArrayList<>();
        server.warehouse.afterScan = table -> tableNames.add(table.name());

        server.executeUpdate(sql);

        assertThat(String.join(" ", tableNames.stream().sorted().toList())).isEqualTo(expectedTableNames);
    }
}
