package io.mergepool.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.protocol.ScanRequest;
import java.time.LocalDate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the shards are asked to do for typical queries. */
class PushdownTest {
    private static final LocalDate DAY = LocalDate.of(2026, 11, 2);
    private static SqlServerFixture server;

    @BeforeAll
    static void createTable() throws Exception {
        server = new SqlServerFixture();
        server.service.warmUp();
        server.executeUpdate(
                "CREATE TABLE t (d DATE, k BIGINT, s VARCHAR, i INT, n DECIMAL(12, 2), b BOOLEAN, PRIMARY KEY (d, k))");
        server.executeUpdate("""
                INSERT INTO t VALUES ('2026-11-01', 1, 'a', 1, 1.5, TRUE), ('2026-11-02', 1, 'a', 2, 2.5, FALSE),
                  ('2026-11-02', 2, 'b', 3, NULL, TRUE), ('2026-11-03', 1, NULL, 4, 4, NULL)""");
    }

    @AfterAll
    static void stopServer() throws Exception {
        server.close();
    }

    private static ScanRequest runQuery(String expectedRows, String sql, Object... parameters) throws Exception {
        server.warehouse.scanRequests.clear();
        assertThat(server.queryText(sql, parameters)).isEqualTo(expectedRows);
        assertThat(server.warehouse.scanRequests).hasSize(1);
        return server.warehouse.scanRequests.getFirst();
    }

    @Test
    void looksUpWholeKeys() throws Exception {
        ScanRequest request = runQuery("b", "SELECT s FROM t WHERE d = ? AND k = ?", DAY, 2L);
        assertThat(request.getKeysCount()).isEqualTo(1);
        assertThat(request.getFiltersList()).isEmpty();
        assertThat(request.getColumnIndexesList()).containsExactly(2);
        assertThat(runQuery("2;3", "SELECT i FROM t WHERE d = '2026-11-02' AND k IN (2, 1, 2, 1.5, 9) ORDER BY k")
                        .getKeysCount())
                .isEqualTo(3);
        assertThat(runQuery("3", "SELECT i FROM t WHERE (d, k) IN ((?, ?), (?, ?))", DAY, 2L, DAY, 3L)
                        .getKeysCount())
                .isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(d, k) >= (?, ?)",
                "d > ? OR (d = DATE '2026-11-02' AND k >= ?)",
                "d >= DATE '2026-11-02' AND (d > ? OR k >= ?)"
            })
    void scansOneOrderedRangeWithLimit(String predicate) throws Exception {
        ScanRequest request =
                runQuery("3;4", "SELECT i FROM t WHERE " + predicate + " ORDER BY d, k LIMIT ?", DAY, 2L, 2L);
        assertThat(request.getKeyRangesCount()).isEqualTo(1);
        assertThat(request.getFiltersList()).isEmpty();
        assertThat(request.getIsOrdered()).isTrue();
        assertThat(request.getRowLimit()).isEqualTo(2);
    }

    @Test
    void aggregatesOnShards() throws Exception {
        ScanRequest request = runQuery(
                "1|2.50|2.0|2",
                "SELECT count(*), sum(n), avg(i), sum(i) FROM t WHERE d = ? AND s = ? AND NOT b",
                DAY,
                "a");
        assertThat(request.getIsAggregation()).isTrue();
        assertThat(request.getKeyRangesCount()).isEqualTo(1);
        assertThat(request.getFiltersCount()).isEqualTo(2);
        request = runQuery(
                "a|2;b|3", "SELECT s, max(i) FROM t WHERE n IS NULL OR n IS NULL AND b OR i < 3 GROUP BY s ORDER BY s");
        assertThat(request.getIsAggregation()).isFalse();
        request = runQuery(
                "a|2", "SELECT s, count(*) FROM t WHERE i < 3.5 AND b IS NOT NULL GROUP BY s HAVING count(*) > 1");
        assertThat(request.getIsAggregation()).isTrue();
        assertThat(request.getColumnIndexesList()).containsExactly(2);
    }

    @Test
    void keepsLimitFromShardsWhenPredicateStaysBehind() throws Exception {
        ScanRequest request = runQuery("3", "SELECT i FROM t WHERE s LIKE 'b%' AND i > 1 ORDER BY d, k LIMIT 1");
        assertThat(request.getRowLimit()).isZero();
        assertThat(request.getFiltersCount()).isEqualTo(1);
    }

    @Test
    void skipsScanThatCannotMatch() throws Exception {
        server.warehouse.scanRequests.clear();
        assertThat(server.queryText("SELECT count(*), sum(n) FROM t WHERE d = ? AND k = 1", (Object) null))
                .isEqualTo("0|null");
        assertThat(server.queryText("SELECT * FROM t WHERE i = ?", 1L << 40)).isEmpty();
        assertThat(server.warehouse.scanRequests).isEmpty();
    }

    @Test
    void readsCorrelatedTableOnce() throws Exception {
        server.warehouse.scanRequests.clear();
        assertThat(server.queryText("SELECT i FROM t WHERE i = (SELECT max(i) FROM t AS u WHERE u.s = t.s) ORDER BY i"))
                .isEqualTo("2;3");
        assertThat(server.warehouse.scanRequests).hasSize(2);
    }

    @Test
    void looksUpKeyForUpdate() throws Exception {
        assertThat(runQuery("1", "UPDATE t SET i = i WHERE d = ? AND k = ?", DAY, 2L)
                        .getKeysCount())
                .isEqualTo(1);
    }
}
