package io.mergepool.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class StoreLatencyTest {
    @ParameterizedTest
    @CsvSource({"'30,90', 30, 90", "'70,200', 70, 200", "20, 20, 20", "0, 0, 0"})
    void drawsDelaysWithGivenPercentiles(String text, double expectedP50Millis, double expectedP99Millis) {
        StoreLatency latency = new StoreLatency.Converter().convert(text);
        RandomGenerator random = new SplittableRandom(1);

        long[] nanos = LongStream.generate(() -> latency.drawNanos(random))
                .limit(100_000)
                .sorted()
                .toArray();

        assertThat(nanos[50_000] / 1e6).isCloseTo(expectedP50Millis, withinPercentage(2));
        assertThat(nanos[99_000] / 1e6).isCloseTo(expectedP99Millis, withinPercentage(2));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "90,30", "0,30", "-1", "1,2,3", "1,60001", "slow"})
    void rejectsInvalidPercentiles(String text) {
        assertThatThrownBy(() -> new StoreLatency.Converter().convert(text)).hasMessageContaining("P50");
    }
}
