package io.mergepool.sql.optimize;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.query.TableDefinition;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.query.plan.TableStatistics;
import io.mergepool.sql.bind.Catalog;
import io.mergepool.sql.bind.StatementPlanner;
import io.mergepool.sql.parse.SqlParser;
import io.mergepool.sql.parse.StatementSyntax;
import io.mergepool.sql.plan.PlanFormatter;
import io.mergepool.sql.plan.StatementPlan;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The shapes of plans on a star schema. Their results are compared with other databases in the cli module. */
class OptimizerTest {
    private static final List<TableDefinition> TABLES = List.of(
            defineTable(
                    6_000_000,
                    "sales (order_id BIGINT, line INT, item_id INT, store_id INT, day DATE, amount DECIMAL(9, 2), PRIMARY KEY (order_id, line))"),
            defineTable(1_500_000, "orders (order_id BIGINT PRIMARY KEY, buyer_id INT, placed_at TIMESTAMP)"),
            defineTable(800_000, "stock (item_id INT, store_id INT, quantity INT, PRIMARY KEY (item_id, store_id))"),
            defineTable(200_000, "items (item_id INT PRIMARY KEY, brand VARCHAR)"),
            defineTable(150_000, "buyers (buyer_id INT PRIMARY KEY, city_id INT)"),
            defineTable(10_000, "stores (store_id INT PRIMARY KEY, city_id INT)"),
            defineTable(25, "cities (city_id INT PRIMARY KEY, name VARCHAR)"));

    private static final Catalog CATALOG = new Catalog() {
        @Override
        public Optional<TableDefinition> findTable(String tableName) {
            return TABLES.stream()
                    .filter(table -> table.name().equals(tableName))
                    .findFirst();
        }

        @Override
        public List<TableDefinition> listTables() {
            return TABLES;
        }

        @Override
        public TableStatistics getStatistics(TableDefinition table) {
            return new TableStatistics(table.tableId(), Map.of());
        }
    };

    /** The table's identifier is its row count. */
    private static TableDefinition defineTable(long rowCount, String definition) {
        StatementSyntax.CreateTable syntax = (StatementSyntax.CreateTable)
                SqlParser.parseStatement("CREATE TABLE " + definition).syntax();
        return new TableDefinition("acme", syntax.tableName(), rowCount, syntax.schema(), 1);
    }

    /** A star marks a scan with a filter, and the digit of a join is its number of keys. */
    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '~', textBlock = """
            SELECT 1 FROM cities c, sales s, stores t WHERE s.store_id = t.store_id AND t.city_id = c.city_id AND name = 'a' => INNER1(sales INNER1(stores cities*))
            SELECT 1 FROM sales s, items i WHERE (s.item_id = i.item_id AND brand = 'a' AND amount < 5) OR (s.item_id = i.item_id AND brand = 'b' AND amount > 9) => INNER1(sales* items*)
            SELECT 1 FROM sales s, items i WHERE (s.item_id = i.item_id AND brand = 'a') OR (i.item_id = s.item_id AND amount > 9) => INNER1(sales items)
            SELECT 1 FROM sales JOIN stock USING (item_id, store_id) JOIN items USING (item_id) WHERE brand = 'a' => INNER2(sales INNER1(stock items*))
            SELECT 1 FROM orders LEFT JOIN sales USING (order_id) WHERE amount > 0 => INNER1(sales* orders)
            SELECT 1 FROM orders LEFT JOIN sales USING (order_id) WHERE order_id = 7 => LEFT1(orders* sales*)
            SELECT 1 FROM orders o WHERE NOT EXISTS (SELECT 1 FROM sales WHERE order_id = o.order_id AND item_id <> buyer_id) => ANTI1(orders sales)
            SELECT 1 FROM stock WHERE item_id NOT IN (SELECT item_id FROM items) => ANTI1(stock items)
            SELECT 1 FROM sales JOIN orders USING (order_id) WHERE buyer_id IN (SELECT buyer_id FROM buyers WHERE city_id = 1) => INNER1(sales SEMI1(orders buyers*))
            SELECT 1 FROM sales s WHERE amount > (SELECT avg(amount) FROM sales WHERE item_id = s.item_id) => INNER1(sales Aggregate(sales))
            SELECT (SELECT count(*) FROM stores WHERE city_id < c.city_id) FROM cities c => LEFT1(cities Aggregate(INNER0(stores Aggregate(cities))))
            SELECT day, sum(amount) FROM sales GROUP BY ROLLUP (day) => UnionAll(Aggregate(Shared(Aggregate(sales))) Aggregate(Shared(Aggregate(sales))))
            WITH daily AS (SELECT day, sum(amount) AS total FROM sales GROUP BY day) SELECT * FROM daily WHERE day = '2026-11-11' => Aggregate(sales*)
            """)
    void choosesExpectedOperators(String sql, String expectedShape) {
        assertThat(describeShape(planQuery(sql))).isEqualTo(expectedShape);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '~', textBlock = """
            SELECT line FROM (SELECT * FROM sales) WHERE NOT (2.5 <= item_id OR amount = 1) => Scan sales [line] where ((item_id <= 2) AND (amount <> 1.00))
            SELECT line FROM sales WHERE item_id = 1 OR item_id IN ('2', 1.0, 2.5) => Scan sales [line] where in(item_id, 1, 2)
            SELECT line FROM sales WHERE year(day) = 2026 => Scan sales [line] where ((day >= 2026-01-01) AND (day < 2027-01-01))
            SELECT buyer_id FROM orders WHERE placed_at::DATE > current_date - 1 => Scan orders [buyer_id] where (placed_at >= 1970-01-01 00:00:00)
            """)
    void pushesPlainComparisonsAndUsedColumnsIntoScan(String sql, String expectedPlan) {
        assertThat(PlanFormatter.formatPlan(planQuery(sql))).containsExactly(expectedPlan);
    }

    /** Each query needs twice the rows of one subplan that depend on the order of their input. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "WITH t AS (SELECT item_id, avg(amount) AS mean FROM sales GROUP BY 1 HAVING item_id IN (SELECT item_id FROM items)) SELECT * FROM t WHERE mean = (SELECT max(mean) FROM t)",
                "WITH t AS (SELECT * FROM (SELECT * FROM sales LIMIT 9) s WHERE item_id IN (SELECT item_id FROM items)) SELECT 1 FROM t a JOIN t b USING (line)",
                "SELECT * FROM items i, LATERAL (SELECT (SELECT count(*) FROM stock WHERE quantity > mean) FROM (SELECT avg(amount) AS mean FROM sales WHERE item_id = i.item_id) m) t",
                "SELECT (WITH t AS (SELECT line FROM sales WHERE item_id = i.item_id LIMIT 3) SELECT count(*) FROM t a JOIN t b USING (line)) FROM items i",
                "SELECT 1 FROM items WHERE item_id NOT IN (SELECT item_id FROM sales ORDER BY day LIMIT 3)",
                "SELECT item_id > ALL (SELECT item_id FROM sales LIMIT 3) FROM items",
                "SELECT 1 FROM stores s WHERE city_id NOT IN (SELECT item_id FROM sales WHERE store_id = s.store_id LIMIT 3)",
                "SELECT day, avg(amount) FROM (SELECT * FROM sales LIMIT 100) t GROUP BY ROLLUP (day)",
                "SELECT * FROM items i, LATERAL (SELECT day, sum(amount) FROM (SELECT * FROM sales WHERE item_id = i.item_id LIMIT 9) t GROUP BY ROLLUP (day)) t",
                "SELECT CASE (SELECT line FROM sales WHERE item_id = i.item_id LIMIT 1) WHEN 1 THEN 'a' WHEN 2 THEN 'b' END FROM items i",
                "SELECT CASE WHEN brand = '' THEN '' ELSE CASE 1 + (SELECT 9 / line FROM sales LIMIT 1) WHEN 1 THEN 'a' WHEN 2 THEN 'b' END END FROM items",
                "SELECT 1 FROM items i WHERE (SELECT line FROM sales WHERE item_id = i.item_id LIMIT 1) BETWEEN 2 AND 3",
                "SELECT CASE max((SELECT line FROM sales WHERE item_id = i.item_id LIMIT 1)) WHEN 1 THEN 'a' WHEN 2 THEN 'b' END FROM items i",
                "SELECT lag((SELECT line FROM sales WHERE item_id = i.item_id LIMIT 1)) OVER (ORDER BY item_id) BETWEEN 2 AND 3 FROM items i",
                "SELECT coalesce(city_id, nullif((SELECT item_id / line FROM sales WHERE store_id = s.store_id LIMIT 1), 0)) FROM stores s"
            })
    void evaluatesOrderDependentSubplanOnce(String sql) {
        assertThat(countSalesScans(planQuery(sql), new HashSet<>())).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "%s",
                "nullif(%s, 0)",
                "CASE WHEN EXISTS (SELECT 1 FROM stock WHERE store_id = s.store_id) THEN %s END"
            })
    void planOfChainedGuardsGrowsLinearly(String argumentFormat) {
        String lookup = argumentFormat.formatted("(SELECT item_id / line FROM sales WHERE order_id = s.store_id - %d)");
        String arguments = IntStream.range(0, 20).mapToObj(lookup::formatted).collect(Collectors.joining(", "));

        assertThat(countSalesScans(planQuery("SELECT coalesce(" + arguments + ") FROM stores s"), new HashSet<>()))
                .isBetween(20, 100);
    }

    private static int countSalesScans(PlanNode node, Set<Integer> computedSharedIds) {
        if (node instanceof PlanNode.Shared shared && !computedSharedIds.add(shared.sharedId())) {
            return 0;
        }
        return node instanceof PlanNode.Scan scan && scan.table().name().equals("sales")
                ? 1
                : node.getInputs().stream()
                        .mapToInt(input -> countSalesScans(input, computedSharedIds))
                        .sum();
    }

    @Test
    void joinsManyTablesWithoutCrossProduct() {
        String tables = IntStream.range(0, 64)
                .mapToObj(index -> "buyers b" + (index * 27 % 64))
                .collect(Collectors.joining(", "));
        String conditions = IntStream.range(1, 64)
                .mapToObj(index -> "b%d.city_id = b%d.buyer_id".formatted(index - 1, index))
                .collect(Collectors.joining(" AND "));
        assertThat(describeShape(planQuery("SELECT 1 FROM " + tables + " WHERE " + conditions)))
                .contains("INNER1")
                .doesNotContain("INNER0");
    }

    private static PlanNode planQuery(String sql) {
        return ((StatementPlan.Query) StatementPlanner.planStatement(
                        SqlParser.parseStatement(sql), CATALOG, List.<Object[]>of(new Object[0]), Instant.EPOCH))
                .plan();
    }

    private static String describeShape(PlanNode node) {
        String inputs =
                node.getInputs().stream().map(OptimizerTest::describeShape).collect(Collectors.joining(" "));
        return switch (node) {
            case PlanNode.Scan scan -> scan.table().name() + (scan.filter().equals(Expression.TRUE) ? "" : "*");
            case PlanNode.Join join -> join.kind().name() + join.keys().size() + "(" + inputs + ")";
            case PlanNode.Project _ -> inputs;
            default -> node.getClass().getSimpleName() + "(" + inputs + ")";
        };
    }
}
