package io.mergepool.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class AlignedIntervalTest {
    private final AtomicLong epochNanos = new AtomicLong(1_003);
    private final AlignedInterval interval = new AlignedInterval(epochNanos::get, Duration.ofNanos(10));

    @Test
    void delaysTheSecondEventOfAnIntervalUntilTheNextOne() {
        assertThat(interval.getDelay()).isZero();
        interval.recordEvent();
        assertThat(interval.getDelay()).hasNanos(7);
        epochNanos.set(1_010);
        assertThat(interval.getDelay()).isZero();
    }

    @Test
    void doesNotWaitForAClockThatSteppedBack() {
        interval.recordEvent();
        epochNanos.set(3);
        assertThat(interval.getDelay()).isZero();
    }
}
