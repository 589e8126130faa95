package io.mergepool.shard.compaction;

import static io.mergepool.shard.compaction.MergePlanner.computeDeltaThreshold;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class MergePlannerTest {
    @Test
    void tinyDeltasTakeNoSlotNearTheBoundUnlessTheirTenantIsRefused() {
        double thresholdNearBound = computeDeltaThreshold(0.9, 0.09, 1);

        assertThat(thresholdNearBound).isPositive().isLessThan(computeDeltaThreshold(0, 0.9, 1));
        assertThat(computeDeltaThreshold(0.9, 0.01, 1)).isPositive().isLessThan(thresholdNearBound);
        assertThat(computeDeltaThreshold(0.9, 0, 1)).isZero();
    }
}
