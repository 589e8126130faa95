package io.mergepool.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class BackoffTest {
    @ParameterizedTest
    @CsvSource({"0, 0, 10", "3, 0, 80", "6, 0, 500", "2147483647, 0, 500", "0, 100, 100", "9, 2000, 2000"})
    void drawsDelayFromUpperHalfOfLimit(int retryIndex, long minLimitMillis, long expectedLimitMillis) {
        Backoff backoff = Backoff.ofMillis(10, 500).withMinLimit(Duration.ofMillis(minLimitMillis));
        Duration expectedLimit = Duration.ofMillis(expectedLimitMillis);
        RandomGenerator random = new SplittableRandom(1);

        assertThat(backoff.computeLimit(retryIndex)).isEqualTo(expectedLimit);
        assertThat(Stream.generate(() -> backoff.computeDelay(retryIndex, random))
                        .limit(100))
                .doesNotHaveDuplicates()
                .allSatisfy(delay -> assertThat(delay).isBetween(expectedLimit.dividedBy(2), expectedLimit));
    }
}
