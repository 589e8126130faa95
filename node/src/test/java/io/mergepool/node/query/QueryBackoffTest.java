package io.mergepool.node.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class QueryBackoffTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private long elapsedMillis;

    private boolean advanceTime(Duration delay) {
        elapsedMillis += delay.toMillis();
        return false;
    }

    @Test
    void repeatsSoonAfterTheOtherQueriesHaveResumed() {
        for (int trial = 0; trial < 100; trial++) {
            elapsedMillis = 0;

            QueryBackoff.awaitAttempt(10, this::advanceTime, () -> elapsedMillis < 500 ? 200 : 0, random);

            assertThat(elapsedMillis).isLessThan(700);
        }
    }

    @Test
    void limitsTheAttemptsOfManyWaitingQueries() {
        int waiterCount = 100;
        int attemptCount = 1000;

        for (int attempt = 0; attempt < attemptCount; attempt++) {
            QueryBackoff.awaitAttempt(10, this::advanceTime, () -> waiterCount, random);
        }

        assertThat(1000.0 * waiterCount * attemptCount / elapsedMillis).isBetween(40.0, 70.0);
    }
}
