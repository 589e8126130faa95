package io.mergepool.shard.compaction;

import static io.mergepool.shard.compaction.MergePlanner.computeDeltaThreshold;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class MergePlannerTest {
    @Test
    void smallJobsWaitLongerOnlyWhileTheBacklogIsLow() {
        assertThat(computeDeltaThreshold(0.2, 0.8, 4)).isEqualTo(4 * computeDeltaThreshold(0.2, 0.8, 1));
        assertThat(computeDeltaThreshold(0.7, 0.3, 4)).isEqualTo(computeDeltaThreshold(0.7, 0.3, 1));
    }

    @Test
    void tinyDeltasTakeNoSlotNearTheBoundUnlessTheirTenantIsRefused() {
        double thresholdNearBound = computeDeltaThreshold(0.9, 0.09, 1);

        assertThat(thresholdNearBound).isPositive().isLessThan(computeDeltaThreshold(0, 0.9, 1));
        assertThat(computeDeltaThreshold(0.9, 0.01, 1)).isPositive().isLessThan(thresholdNearBound);
        assertThat(computeDeltaThreshold(0.9, 0, 1)).isZero();
    }
}
