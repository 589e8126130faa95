package io.mergepool.query.aggregation;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.format.ColumnType;
import io.mergepool.format.vector.LongVector;
import io.mergepool.query.plan.AggregateCall;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PercentileAccumulatorTest {
    @Test
    void boundsMemoryOfLargeGroup() {
        int batchRowCount = 1000;
        // Just above a power of two, where doubling wastes most.
        int valueCount = 4_201_000;
        AtomicLong reservedBytes = new AtomicLong();
        PercentileAccumulator accumulator = new PercentileAccumulator(
                new AggregateCall(
                        AggregateCall.Kind.PERCENTILE_DISC, 0, false, AggregateCall.NO_COLUMN, 0.5, ColumnType.BIGINT),
                ColumnType.BIGINT,
                reservedBytes::addAndGet);
        accumulator.growGroups(1);
        for (long start = 0; start < valueCount; start += batchRowCount) {
            accumulator.addRows(
                    new LongVector(
                            LongStream.range(start, start + batchRowCount).toArray(), null),
                    new int[batchRowCount],
                    batchRowCount);
        }

        LongVector results = (LongVector) accumulator.computeResults(0, 1);

        assertThat(results.values()[0]).isEqualTo(valueCount / 2 - 1);
        assertThat(reservedBytes.get()).isBetween(16L * valueCount, 21L * valueCount);
    }
}
