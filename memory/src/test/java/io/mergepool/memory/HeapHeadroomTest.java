package io.mergepool.memory;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeapHeadroomTest {
    private double usage;
    private long nowNanos;
    private final HeapHeadroom headroom = new HeapHeadroom(1000, () -> usage, () -> nowNanos);

    @Test
    void startsConcurrentStepsOnlyWhileTheyFitTogether() {
        usage = 0.6;
        assertThat(headroom.tryStartStep(100)).isTrue();
        assertThat(headroom.tryStartStep(100)).isTrue();
        assertThat(headroom.tryStartStep(100)).isFalse();
        assertThat(headroom.tryStartStep(10)).isTrue();

        nowNanos += HeapHeadroom.ALLOCATION_DURATION.toNanos();
        assertThat(headroom.tryStartStep(100)).isTrue();
    }

    @Test
    void startsSingleStepOfAnySizeBelowTheSoftLimit() {
        usage = 0.81;
        assertThat(headroom.tryStartStep(1)).isFalse();

        usage = 0.79;
        assertThat(headroom.tryStartStep(500)).isTrue();
        assertThat(headroom.tryStartStep(1)).isFalse();
    }
}
