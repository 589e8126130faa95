package io.mergepool.shard.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.common.VirtualEventLoop;
import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BacklogTest {
    private final VirtualEventLoop loop = new VirtualEventLoop();
    private final Backlog backlog = new Backlog(loop, new SplittableRandom(1), new BacklogBound(100, 1000, 10));

    @ParameterizedTest
    @CsvSource({"100, 0, 0", "0, 1000, 0", "0, 0, 10"})
    void refusesExactlyAtEachLimit(long rowCount, long bytes, long fileCount) {
        backlog.addUsage("large", rowCount, bytes, fileCount);
        assertThat(backlog.findRefusal("large")).isPresent();

        backlog.addUsage("large", -Long.signum(rowCount), -Long.signum(bytes), -Long.signum(fileCount));
        assertThat(backlog.findRefusal("large")).isEmpty();
    }

    @Test
    void givesFreedSpaceToRefusedTenantBelowItsShare() {
        backlog.addUsage("large", 100, 0, 0);
        assertThat(backlog.findRefusal("small")).isPresent();
        backlog.addUsage("large", -20, 0, 0);

        assertThat(backlog.findRefusal("large")).get().asString().contains("reserved for tenants below their share");
        assertThat(backlog.findRefusal("small")).isEmpty();
        assertThat(backlog.findRefusal("large")).isEmpty();
    }

    @Test
    void endsReservationOfTenantThatDoesNotRetry() {
        backlog.addUsage("large", 100, 0, 0);
        assertThat(backlog.findRefusal("small")).isPresent();
        backlog.addUsage("large", -20, 0, 0);
        loop.advanceTime(Duration.ofSeconds(2));

        assertThat(backlog.findRefusal("large")).isEmpty();
    }
}
