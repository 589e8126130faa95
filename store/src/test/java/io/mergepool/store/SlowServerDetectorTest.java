package io.mergepool.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlowServerDetectorTest {
    private static final int WRITES_PER_SECOND = 100;

    private final SplittableRandom random = new SplittableRandom(1);
    private long nowNanos;

    /** Returns each server's fraction of the writes. Durations vary by 30% around {@code meanMillis}. */
    private double[] sendWrites(SlowServerDetector detector, int seconds, long... meanMillis) {
        double[] fractions = new double[meanMillis.length];
        for (int writeIndex = 0; writeIndex < seconds * WRITES_PER_SECOND; writeIndex++) {
            nowNanos += Duration.ofSeconds(1).toNanos() / WRITES_PER_SECOND;
            int serverIndex = random.ints(0, meanMillis.length)
                    .filter(index -> !detector.isAvoided(index))
                    .findFirst()
                    .orElseThrow();
            detector.recordWrite(serverIndex, (long) (meanMillis[serverIndex] * 1e6 * random.nextDouble(0.7, 1.3)));
            fractions[serverIndex] += 1.0 / (seconds * WRITES_PER_SECOND);
        }
        return fractions;
    }

    @Test
    void avoidsSlowServerUntilItRecovers() {
        SlowServerDetector detector = new SlowServerDetector(3, () -> nowNanos);
        sendWrites(detector, 60, 40, 40, 40);

        assertThat(sendWrites(detector, 300, 40, 90, 40)[1]).isLessThan(0.01);
        sendWrites(detector, 80, 40, 40, 40);
        assertThat(sendWrites(detector, 60, 40, 40, 40)[1]).isGreaterThan(0.3);
    }

    @Test
    void avoidsSeveralSlowServersButNoMoreThanThird() {
        SlowServerDetector detector = new SlowServerDetector(7, () -> nowNanos);
        sendWrites(detector, 60, 40, 40, 40, 40, 40, 40, 40);

        double[] fractions = sendWrites(detector, 300, 40, 90, 40, 90, 40, 40, 40);
        assertThat(fractions[1] + fractions[3]).isLessThan(0.02);

        sendWrites(detector, 100, 40, 400, 40, 200, 100, 40, 40);
        assertThat(IntStream.range(0, 7).filter(detector::isAvoided)).hasSizeLessThanOrEqualTo(2);
    }

    @Test
    void keepsUsingServersThatSlowDownTogether() {
        SlowServerDetector detector = new SlowServerDetector(3, () -> nowNanos);
        sendWrites(detector, 60, 35, 40, 40);
        sendWrites(detector, 20, 200, 200, 200);

        for (double fraction : sendWrites(detector, 60, 200, 200, 200)) {
            assertThat(fraction).isGreaterThan(0.3);
        }
    }

    @Test
    void neverAvoidsOnlyServer() {
        SlowServerDetector detector = new SlowServerDetector(1, () -> nowNanos);
        detector.recordWrite(0, Duration.ofSeconds(10).toNanos());

        assertThat(detector.isAvoided(0)).isFalse();
    }
}
