package io.mergepool.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.query.scan.ScanPlan;
import io.mergepool.sql.plan.PlanFormatter;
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

    private static ScanPlan runQuery(String expectedRows, String sql, Object... parameters) throws Exception {
        assertThat(server.queryText(sql, parameters)).isEqualTo(expectedRows);
        PlanNode.Scan scan = getScan();
        return ScanPlan.create(scan.table().schema(), scan.filter());
    }

    private static PlanNode.Scan getScan() {
        PlanNode node = server.queries.lastPlan;
        while (!node.getInputs().isEmpty()) {
            node = Iterables.getOnlyElement(node.getInputs());
        }
        return (PlanNode.Scan) node;
    }

    @Test
    void looksUpWholeKeys() throws Exception {
        ScanPlan scan = runQuery("b", "SELECT s FROM t WHERE d = ? AND k = ?", DAY, 2L);
        assertThat(scan.request().getKeysCount()).isEqualTo(1);
        assertThat(scan.conjuncts()).isEmpty();
        assertThat(getScan().columnIndexes()).containsExactly(2);
        assertThat(runQuery("2;3", "SELECT i FROM t WHERE d = '2026-11-02' AND k IN (2, 1, 2, 1.5, 9) ORDER BY k")
                        .request()
                        .getKeysCount())
                .isEqualTo(3);
        assertThat(runQuery("3", "SELECT i FROM t WHERE (d, k) IN ((?, ?), (?, ?))", DAY, 2L, DAY, 3L)
                        .request()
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
        ScanPlan scan = runQuery("3;4", "SELECT i FROM t WHERE " + predicate + " ORDER BY d, k LIMIT ?", DAY, 2L, 2L);
        assertThat(scan.request().getKeyRangesCount()).isEqualTo(1);
        assertThat(scan.conjuncts()).isEmpty();
        assertThat(server.queries.lastPlan.getInputs().getFirst()).isInstanceOfSatisfying(PlanNode.Sort.class, sort -> {
            assertThat(sort.input()).isSameAs(getScan());
            assertThat(sort.rowLimit()).isEqualTo(2);
        });
    }

    @Test
    void separatesKeyRangeFromFilters() throws Exception {
        ScanPlan scan = runQuery(
                "1|2.50|2.0|2",
                "SELECT count(*), sum(n), avg(i), sum(i) FROM t WHERE d = ? AND s = ? AND NOT b",
                DAY,
                "a");
        assertThat(scan.request().getKeyRangesCount()).isEqualTo(1);
        assertThat(scan.conjuncts()).hasSize(2);
    }

    @Test
    void appliesFiltersBeforeGroupingAndLimit() throws Exception {
        runQuery(
                "a|2;b|3", "SELECT s, max(i) FROM t WHERE n IS NULL OR n IS NULL AND b OR i < 3 GROUP BY s ORDER BY s");
        assertThat(runQuery(
                                "a|2",
                                "SELECT s, count(*) FROM t WHERE i < 3.5 AND b IS NOT NULL GROUP BY s HAVING count(*) > 1")
                        .conjuncts())
                .hasSize(2);
        assertThat(runQuery("3", "SELECT i FROM t WHERE s LIKE 'b%' AND i > 1 ORDER BY d, k LIMIT 1")
                        .conjuncts())
                .hasSize(2);
    }

    @Test
    void skipsScanThatCannotMatch() throws Exception {
        assertThat(server.queryText("SELECT count(*), sum(n) FROM t WHERE d = ? AND k = 1", (Object) null))
                .isEqualTo("0|null");
        assertThat(server.queries.lastPlan.getInputs()).singleElement().isInstanceOf(PlanNode.Values.class);
        assertThat(server.queryText("SELECT * FROM t WHERE i = ?", 1L << 40)).isEmpty();
        assertThat(server.queries.lastPlan).isInstanceOf(PlanNode.Values.class);
    }

    @Test
    void readsCorrelatedTableOnce() throws Exception {

        assertThat(server.queryText("SELECT i FROM t WHERE i = (SELECT max(i) FROM t AS u WHERE u.s = t.s) ORDER BY i"))
                .isEqualTo("2;3");
        assertThat(PlanFormatter.formatPlan(server.queries.lastPlan))
                .filteredOn(line -> line.contains("Scan t"))
                .hasSize(2);
    }

    @Test
    void looksUpKeyForUpdate() throws Exception {
        assertThat(server.queryText("UPDATE t SET i = i WHERE d = ? AND k = ?", DAY, 2L))
                .isEqualTo("1");
        PlanNode.Scan scan = (PlanNode.Scan) server.queries.lastPlan;
        assertThat(ScanPlan.create(scan.table().schema(), scan.filter())
                        .request()
                        .getKeysCount())
                .isEqualTo(1);
    }
}
