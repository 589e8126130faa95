package io.mergepool.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class StoreHealthTest {
    @Test
    void reportsFailedReadFor20SecondsAndRefusesNoWrite() {
        StoreHealth health = new StoreHealth();

        health.recordFailedRead(0, "cause", Duration.ofSeconds(10).toNanos());

        assertThat(health.findProblem(Duration.ofSeconds(29).toNanos())).contains("cause");
        assertThat(health.findProblem(Duration.ofSeconds(30).toNanos())).isEmpty();
        assertThat(health.findRefusal()).isEmpty();
    }
}
