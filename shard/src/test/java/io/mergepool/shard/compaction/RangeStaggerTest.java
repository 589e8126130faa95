package io.mergepool.shard.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.protocol.ShardId;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RangeStaggerTest {
    private static final double MAX_DEAD_ROW_RATIO = 0.6;
    private static final long LIVE_BYTES = 1_000_000;

    private final RangeStagger stagger = new RangeStagger();

    private void setRange(String tenantName, int shardIndex, double deadRowRatio) {
        stagger.setRanges(
                tenantName,
                ShardId.newBuilder().setShardIndex(shardIndex).build(),
                List.of(new RangeStagger.RangeSpace(
                        (long) (LIVE_BYTES * (1 + deadRowRatio)), deadRowRatio / (1 + deadRowRatio))));
    }

    /** Each shard has one range, and all are updated evenly for 20 times the dead-row ratio. */
    @ParameterizedTest
    @CsvSource({"1, 0.61", "2, 0.48", "8, 0.36", "32, 0.33"})
    void lowersPeakOfDeadRowsWithFewFurtherMerges(int rangeCount, double maxMeanRatio) {
        double[] ratios = new double[rangeCount];
        int mergeCount = 0;
        for (int step = 0; step < 20 * 600; step++) {
            for (int index = 0; index < rangeCount; index++) {
                ratios[index] += MAX_DEAD_ROW_RATIO / 600;
                setRange("shop", index, ratios[index]);
                if (ratios[index] >= MAX_DEAD_ROW_RATIO
                        || ratios[index] / (1 + ratios[index])
                                >= stagger.computeDueFraction("shop", MAX_DEAD_ROW_RATIO)) {
                    ratios[index] = 0;
                    setRange("shop", index, 0);
                    mergeCount++;
                }
            }
            assertThat(Arrays.stream(ratios).average().orElseThrow()).isLessThan(maxMeanRatio);
        }
        assertThat((double) mergeCount / rangeCount).isBetween(19.0, 22.0);
    }

    @Test
    void ignoresOtherTenantsAndShardsThatHaveLeft() {
        setRange("shop", 0, 0.5);
        setRange("other", 1, 0.5);
        assertThat(stagger.computeDueFraction("shop", MAX_DEAD_ROW_RATIO)).isInfinite();

        setRange("shop", 2, 0.5);
        assertThat(stagger.computeDueFraction("shop", MAX_DEAD_ROW_RATIO)).isLessThan(0.5 / 1.5);

        stagger.setRanges("shop", ShardId.newBuilder().setShardIndex(2).build(), List.of());
        assertThat(stagger.computeDueFraction("shop", MAX_DEAD_ROW_RATIO)).isInfinite();
    }
}
