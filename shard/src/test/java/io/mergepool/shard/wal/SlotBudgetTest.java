package io.mergepool.shard.wal;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class SlotBudgetTest {
    private long nowNanos;
    private final SlotBudget budget = new SlotBudget(() -> nowNanos, Duration.ofMillis(4), 20);

    /** Starts every slot as early as the budget allows. */
    private int countSlots(int durationSeconds, long bytesPerSecond, boolean isThrottled) {
        int slotCount = 0;
        for (long endNanos = nowNanos + durationSeconds * 1_000_000_000L; nowNanos < endNanos; slotCount++) {
            long delayNanos = budget.getDelay().toNanos();
            nowNanos += delayNanos;
            budget.recordSlot(
                    SlotBudget.computeLoad(bytesPerSecond * delayNanos / 1_000_000_000, 0, 0), 1, Duration.ZERO);
            if (isThrottled) {
                budget.recordThrottling();
            }
        }
        return slotCount;
    }

    @Test
    void keepsBaseRateAfterBurstIsSpent() {
        assertThat(countSlots(1, 1000, false)).isBetween(249, 252);
        countSlots(5, 1000, false);
        assertThat(countSlots(10, 1000, false)).isBetween(199, 202);
    }

    @Test
    void shortensSlotsAsByteRateRises() {
        countSlots(5, 1000, false);
        assertThat(countSlots(1, 10 << 20, false)).isGreaterThan(35);
        countSlots(5, 10 << 20, false);
        assertThat(countSlots(10, 10 << 20, false)).isBetween(1040, 1090);
        countSlots(1, 200 << 20, false);
        assertThat(countSlots(10, 200 << 20, false)).isBetween(2490, 2501);
    }

    @Test
    void lengthensSlotsWhileThrottledAndRecovers() {
        countSlots(1, 200 << 20, true);
        assertThat(countSlots(1, 200 << 20, true)).isBetween(10, 12);
        countSlots(3, 200 << 20, false);
        assertThat(countSlots(1, 200 << 20, false)).isBetween(249, 251);
    }
}
