package io.mergepool.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SlowStartTest {
    @ParameterizedTest
    @CsvSource({"500, 0, 256", "5000, 0, 0", "5000, 30, 64", "5000, 60, 256"})
    void raisesShareGraduallyAfterLongOutage(long outageMillis, long secondsSinceReturn, long expectedCount) {
        VirtualEventLoop clock = new VirtualEventLoop();
        SlowStart slowStart = new SlowStart(clock::getNanoTime);
        slowStart.recordFailure();
        clock.advanceTime(Duration.ofMillis(outageMillis));
        slowStart.recordSuccess();
        clock.advanceTime(Duration.ofSeconds(secondsSinceReturn));

        assertThat(IntStream.range(0, 256)
                        .filter(index -> slowStart.acceptsRequest(index << 24))
                        .count())
                .isEqualTo(expectedCount);
    }
}
