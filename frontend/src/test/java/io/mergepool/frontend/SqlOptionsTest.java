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
                        "--query-memory-bytes=1", "--query-timeout-seconds=3", "--stream-idle-timeout-seconds=4"))
                .isEqualTo(new SqlLimits(1, Duration.ofSeconds(3), Duration.ofSeconds(4)));
    }

    @Test
    void refusesInconsistentLimits() {
        assertThatThrownBy(() -> parseLimits("--query-memory-bytes=0")).hasMessageContaining("queryMemoryBytes=0");
        assertThatThrownBy(() -> parseLimits("--query-timeout-seconds=0")).hasMessageContaining("queryTimeout=PT0S");
    }
}
