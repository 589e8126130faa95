package io.mergepool.frontend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.query.SqlLimits;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class SqlOptionsTest {
    private static SqlLimits parseLimits(String... arguments) {
        return CommandLine.populateCommand(new SqlOptions(), arguments).getLimits();
    }

    @Test
    void mapsEveryFlag() {
        assertThat(parseLimits()).isEqualTo(SqlLimits.createDefault());
        assertThat(parseLimits(
                        "--query-memory-bytes=1",
                        "--sql-memory-bytes=2",
                        "--query-timeout-seconds=3",
                        "--stream-idle-timeout-seconds=4"))
                .isEqualTo(new SqlLimits(1, 2, Duration.ofSeconds(3), Duration.ofSeconds(4)));
        assertThat(parseLimits("--sql-memory-bytes=1000").queryMemoryBytes()).isEqualTo(1000);
    }

    @Test
    void refusesInconsistentLimits() {
        assertThatThrownBy(() -> parseLimits("--query-memory-bytes=3", "--sql-memory-bytes=2"))
                .hasMessageContaining("queryMemoryBytes=3, totalMemoryBytes=2");
        assertThatThrownBy(() -> parseLimits("--query-timeout-seconds=0")).hasMessageContaining("queryTimeout=PT0S");
    }
}
