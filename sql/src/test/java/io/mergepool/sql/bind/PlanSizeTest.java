package io.mergepool.sql.bind;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.mergepool.query.SqlLimits;
import io.mergepool.query.StatementTimer;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expressions;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.query.plan.TableStatistics;
import io.mergepool.query.scan.ScanPlan;
import io.mergepool.sql.optimize.Optimizer;
import io.mergepool.sql.parse.SqlParser;
import io.mergepool.sql.parse.StatementSyntax;
import io.mergepool.sql.plan.PlanFormatter;
import io.mergepool.sql.plan.StatementPlan;
import io.mergepool.sql.relation.PlanningTimer;
import io.mergepool.sql.relation.Relation;
import io.mergepool.sql.relation.Relations;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements within the limits whose plans could be far larger than their text. */
class PlanSizeTest {
    private static final List<TableDefinition> TABLES = List.of(
            defineTable("notes (id BIGINT PRIMARY KEY, body VARCHAR)"),
            defineTable("links (source VARCHAR, x INT, y INT, PRIMARY KEY (source, x, y))"),
            defineTable(
                    "wide (id BIGINT PRIMARY KEY, changed_at TIMESTAMP, " + joinNumbers("c%d INT", 998, ", ") + ")"));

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
            return new TableStatistics(1, Map.of());
        }
    };

    private static TableDefinition defineTable(String definition) {
        StatementSyntax.CreateTable syntax = (StatementSyntax.CreateTable)
                SqlParser.parseStatement("CREATE TABLE " + definition).syntax();
        return new TableDefinition("acme", syntax.tableName(), definition.length(), syntax.schema(), 1);
    }

    private static String joinNumbers(String format, int count, String separator) {
        return IntStream.range(0, count).mapToObj(format::formatted).collect(Collectors.joining(separator));
    }

    private static StatementPlan planStatement(String sql, List<Object[]> parameterRows) {
        return StatementPlanner.planStatement(SqlParser.parseStatement(sql), CATALOG, parameterRows, Instant.EPOCH);
    }

    private static StatementPlan planStatement(String sql) {
        return planStatement(sql, Collections.singletonList(new Object[0]));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            wide w WHERE w.id = notes.id                                      | false
            wide w WHERE notes.id + 1 = w.id AND c1 > 0                       | false
            links WHERE source = body AND x = 1 AND y = CAST(id AS INT)       | false
            links WHERE source = body AND x = 1                               | true
            links WHERE source = body AND x = y AND y = x + 0                 | true
            wide w WHERE w.id = notes.id OR w.id = 7                          | true
            wide w WHERE w.id = CAST(notes.id AS DOUBLE)                      | true
            wide w WHERE w.id = (SELECT max(u.id) FROM wide u WHERE u.c1 = w.c1) | true
            wide w, links WHERE w.id = notes.id                               | true
            """)
    void joinedUpdateRemovesDuplicatesUnlessItSelectsSourceByKey(String clauses, boolean removesDuplicates) {
        PlanNode plan =
                ((StatementPlan.QueryMutation) planStatement("UPDATE notes SET body = 'x' FROM " + clauses)).rowPlan();

        assertThat(PlanFormatter.formatPlan(plan).stream().anyMatch(line -> line.contains("row_number")))
                .isEqualTo(removesDuplicates);
    }

    @ParameterizedTest
    @ValueSource(strings = {"> ALL", "<= ALL", "< ANY", ">= ANY"})
    void quantifiedComparisonOfUpdateKeepsOnlyExtremeValues(String comparison) {
        PlanNode plan = ((StatementPlan.QueryMutation)
                        planStatement("UPDATE wide SET c1 = 0 WHERE c1 %s (SELECT x FROM links)".formatted(comparison)))
                .rowPlan();

        assertThat(PlanFormatter.formatPlan(plan)).anyMatch(line -> line.contains("max(") || line.contains("min("));
    }

    private static PlanNode planQuery(String sql) {
        return ((StatementPlan.Query) planStatement(sql)).plan();
    }

    private static long countConditionNodes(PlanNode plan) {
        Expression condition = switch (plan) {
            case PlanNode.Scan scan -> scan.filter();
            case PlanNode.Filter filter -> filter.condition();
            default -> Expression.TRUE;
        };
        return Expressions.countNodes(condition)
                + plan.getInputs().stream()
                        .mapToLong(PlanSizeTest::countConditionNodes)
                        .sum();
    }

    static Stream<String> listRepeatedTables() {
        return Stream.of(
                "(" + joinNumbers("SELECT id FROM notes n%d", 100, " UNION ALL ") + ") t",
                "notes t " + joinNumbers("JOIN notes n%1$d ON n%1$d.id = t.id", 100, " "),
                "notes t " + joinNumbers("LEFT JOIN notes n%1$d ON n%1$d.id = t.id", 100, " "));
    }

    @ParameterizedTest(name = "[{index}]")
    @MethodSource("listRepeatedTables")
    void longListIsNotCopiedToEveryBranchOrTable(String tables) {
        String condition = " WHERE t.id IN (" + joinNumbers("%d", 20_000, ", ") + ")";

        assertThat(countConditionNodes(planQuery("SELECT count(*) FROM " + tables + condition)))
                .isBetween(20_000L, 2L * SqlLimits.MAX_SYNTAX_NODE_COUNT);
    }

    @Test
    void refusesToFoldManyCopiesOfLongText() {
        String sql = "SELECT '%s' AS alias FROM notes ORDER BY %s"
                .formatted("x".repeat(1_000_000), joinNumbers("alias || '%d'", 200, ", "));

        assertThatThrownBy(() -> planStatement(sql)).hasMessageContaining("characters of text values");
    }

    @Test
    void productOfKeyListsWithLongValueBecomesRanges() {
        String numbers = joinNumbers("%d", 100, ", ");
        PlanNode.Scan scan =
                (PlanNode.Scan) planQuery("SELECT * FROM links WHERE source = '%s' AND x IN (%s) AND y IN (%2$s)"
                        .formatted("s".repeat(16_000), numbers));

        ScanPlan plan = ScanPlan.create(scan.table().schema(), scan.filter());

        assertThat(plan.request().getSerializedSize()).isBetween(16_000, 8 << 20);
        assertThat(plan.conjuncts()).isEqualTo(Expressions.splitConjuncts(scan.filter()));
    }

    /** Returns the keys of the inserted rows, after checking that no plan has more than {@code maxRowCount}. */
    private static List<Object> collectKeys(StatementPlan.Insert insert, int maxRowCount) {
        List<Object> keys = new ArrayList<>();
        for (PlanNode source : insert.sources()) {
            List<Object[]> rows = ((PlanNode.Values) source).rows();
            assertThat(rows.size()).isLessThanOrEqualTo(maxRowCount);
            rows.forEach(row -> keys.add(row[0]));
        }
        return keys;
    }

    @Test
    void dividesValuesOfWideTable() {
        String sql = "INSERT INTO wide (id, changed_at) VALUES " + joinNumbers("(%d, NULL)", 11_999, ", ");
        StatementPlan.Insert insert = (StatementPlan.Insert) planStatement(sql + ", (11999, now())");

        assertThat(collectKeys(insert, 4096))
                .isEqualTo(LongStream.range(0, 12_000).boxed().toList());
        assertThatThrownBy(() -> planStatement(sql + ", ((SELECT max(id) FROM notes), NULL)"))
                .hasMessageContaining("with a subquery has more than the limit");
    }

    @Test
    void keepsValuesWithSubqueryInOnePlan() {
        String sql =
                "INSERT INTO wide (id) VALUES " + joinNumbers("(%d)", 2500, ", ") + ", ((SELECT max(id) FROM notes))";

        assertThat(Iterables.size(((StatementPlan.Insert) planStatement(sql)).sources()))
                .isEqualTo(1);
    }

    @Test
    void dividesParameterRowsThatComputeLongValues() {
        StatementPlan.Insert insert = (StatementPlan.Insert) planStatement(
                "INSERT INTO notes VALUES (?, '%s' || ?), (?, 'short')".formatted("x".repeat(1_000_000)),
                LongStream.range(0, 100)
                        .mapToObj(index -> new Object[] {2 * index, "y", 2 * index + 1})
                        .toList());

        assertThat(collectKeys(insert, 64))
                .isEqualTo(LongStream.range(0, 200).boxed().toList());
    }

    private static int countPlanLinesOfConditionalSubquery(int joinCount) {
        String joins =
                joinNumbers("LEFT JOIN links l%1$d ON l%1$d.source = l.source AND l%1$d.x * l.y > 0", joinCount, " ");
        return PlanFormatter.formatPlan(planQuery(
                        "SELECT coalesce(o.y, (SELECT count(*) FROM links l %s WHERE l.x = o.x)) FROM (SELECT x, nullif(y, 0) AS y FROM links) o"
                                .formatted(joins)))
                .size();
    }

    @Test
    void timeoutEndsEveryTraversal() {
        Relation rows = Relation.Rows.SINGLE_ROW;
        Relation relation = new Relation.Union(List.of(rows, rows), List.of(List.of(), List.of()), List.of());
        StatementTimer timer = new StatementTimer(Duration.ZERO, () -> false);

        assertThat(List.<Supplier<?>>of(
                        () -> Relations.findOuterColumns(relation),
                        () -> Relations.isDeterministic(relation),
                        () -> Relations.countOperators(relation),
                        () -> Relations.mapInputs(relation, input -> input),
                        () -> Optimizer.createPlan(relation, List.of(), CATALOG::getStatistics)))
                .allSatisfy(traversal -> assertThatThrownBy(() -> PlanningTimer.callWithTimer(timer, traversal))
                        .hasMessageContaining("exceeded its timeout"));
    }

    @Test
    void planOfConditionalSubqueryGrowsAtMostQuadratically() {
        assertThat(countPlanLinesOfConditionalSubquery(6))
                .isLessThanOrEqualTo(4 * countPlanLinesOfConditionalSubquery(3));
    }
}
