package io.mergepool.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import io.mergepool.client.MergepoolClient;
import io.mergepool.common.MergepoolException;
import io.mergepool.testsupport.SlowTest;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.stream.Collectors;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Runs the cases of name resolution, coercion, precedence and conversion in sql-semantics.txt on the cluster. */
@ExtendWith(TestCluster.Shared.class)
@SlowTest
class SqlSemanticsTest {
    private static final String RESULT_PREFIX = "=>";

    @Test
    void returnsRowsOfReferenceDatabases(TestCluster cluster) throws Exception {
        String token = cluster.getLocalCluster().loadTenantToken(cluster.createTenantWithOrders());
        SoftAssertions assertions = new SoftAssertions();
        try (MergepoolClient client = cluster.getLocalCluster().connect(token)) {
            String sql = "";
            for (String line : Resources.readLines(Resources.getResource("sql-semantics.txt"), UTF_8)) {
                if (line.startsWith("CREATE") || line.startsWith("INSERT")) {
                    client.execute(line);
                } else if (line.startsWith(RESULT_PREFIX)) {
                    assertions
                            .assertThat(queryText(client, sql))
                            .as("%s", sql)
                            .isEqualTo(line.substring(RESULT_PREFIX.length()).strip());
                }
                sql = line;
            }
        }
        assertions.assertAll();
    }

    private static String queryText(MergepoolClient client, String sql) {
        try {
            return client.queryRows(sql).stream()
                    .map(row -> row.stream().map(SqlSemanticsTest::formatValue).collect(Collectors.joining("|")))
                    .collect(Collectors.joining(";"));
        } catch (MergepoolException error) {
            return error.toString();
        }
    }

    private static String formatValue(Object value) {
        if (!(value instanceof Number)) {
            return String.valueOf(value);
        }
        BigDecimal number = new BigDecimal(value.toString()).stripTrailingZeros();
        return (number.scale() > 0 ? number.round(new MathContext(12)).stripTrailingZeros() : number).toPlainString();
    }
}
