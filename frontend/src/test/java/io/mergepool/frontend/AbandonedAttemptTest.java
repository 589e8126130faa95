package io.mergepool.frontend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class AbandonedAttemptTest {
    private static long sendAttempt(SqlServerFixture server, String attemptNumber) {
        return server.sqlClient.executeUpdate(
                "UPDATE t SET n = 10 / n",
                SqlServerFixture.createHeaders(
                        "acme", "producer_id", "p", "batch_number", "1", "attempt_number", attemptNumber));
    }

    @Test
    void finalErrorAlsoEndsTheEarlierAttemptsThatArriveAfterIt() throws Exception {
        try (SqlServerFixture server = new SqlServerFixture()) {
            server.executeUpdate("CREATE TABLE t (k INT PRIMARY KEY, n INT)");
            server.executeUpdate("INSERT INTO t VALUES (1, 0)");
            assertThatThrownBy(() -> sendAttempt(server, "2")).hasMessageContaining("by zero");
            assertThatThrownBy(() -> sendAttempt(server, "4")).hasMessageContaining("by zero");
            server.executeUpdate("UPDATE t SET n = 2");

            assertThatThrownBy(() -> sendAttempt(server, "1")).hasMessageContaining("attempt_number=1 is below 4");
            assertThatThrownBy(() -> sendAttempt(server, "3")).hasMessageContaining("attempt_number=3 is below 4");
            assertThatThrownBy(() -> sendAttempt(server, "x")).hasMessageContaining("attempt_number=x");
            assertThat(server.queryText("SELECT n FROM t")).isEqualTo("2");

            assertThat(sendAttempt(server, "5")).isOne();
            assertThat(server.queryText("SELECT n FROM t")).isEqualTo("5");
        }
    }
}
