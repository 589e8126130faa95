package io.mergepool.frontend;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.query.SqlLimits;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A scan lists splits for each of its key ranges in each shard. */
class KeyRangeMemoryTest {
    private static String countRows(int shopCount) {
        return IntStream.range(0, shopCount)
                .mapToObj(shop -> Integer.toString(2 * shop))
                .collect(joining(", ", "SELECT count(*) FROM t WHERE shop IN (", ")"));
    }

    @Test
    void countsSplitsTowardMemoryLimit() throws Exception {
        SqlLimits limits = new SqlLimits(1 << 20, Duration.ofMinutes(5), Duration.ofMinutes(5));
        try (SqlServerFixture server = new SqlServerFixture(new InMemoryWarehouse(), limits)) {
            server.executeUpdate("CREATE TABLE t (shop INT, id INT, PRIMARY KEY (shop, id)) WITH (shard_count = 64)");
            server.executeUpdate(IntStream.range(0, 2000)
                    .mapToObj(shop -> "(%d, 0)".formatted(shop))
                    .collect(joining(", ", "INSERT INTO t VALUES ", "")));
            server.executeUpdate(IntStream.range(1, 16)
                    .mapToObj(id -> "SELECT shop, %d FROM t".formatted(id))
                    .collect(joining(" UNION ALL ", "INSERT INTO t ", "")));

            assertThat(server.queryText(countRows(20))).isEqualTo("320");
            assertThatThrownBy(() -> server.queryText(countRows(900)))
                    .hasMessageContaining("exceeded its memory limit");
        }
    }
}
