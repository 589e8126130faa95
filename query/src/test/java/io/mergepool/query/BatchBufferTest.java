package io.mergepool.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.format.ColumnType;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.format.vector.LongVector;
import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchBufferTest {
    private static final List<ColumnType> TYPES = List.of(ColumnType.BIGINT, ColumnType.VARCHAR);
    private static final int ROW_COUNT = 20_000;

    @ParameterizedTest
    @CsvSource({"1, 1", "100, 1", "1000, 1", "1000, 2", "1000, 15", "300, 50"})
    void retainsRowsInOrderWithBoundedOverhead(int periodicRowCount, int period) {
        RowBatchBuilder builder = new RowBatchBuilder(TYPES);
        for (long key = 0; key < ROW_COUNT; key++) {
            builder.appendValues(Arrays.asList(key, key % 3 == 0 ? null : "v" + key), key % 7 == 0);
        }
        RowBatch expected = builder.build();
        try (MemoryReservation memory = MemoryManager.createUnlimited().createReservation("acme", MemoryUse.INGEST)) {
            BatchBuffer buffer = new BatchBuffer(memory);
            for (int start = 0, index = 0; start < ROW_COUNT; index++) {
                int rowCount = Math.min(ROW_COUNT - start, index % period == 0 ? periodicRowCount : 1);
                buffer.addBatch(RowBatches.sliceRows(expected, start, rowCount));
                start += rowCount;
            }

            RowBatch actual = RowBatches.concatenate(buffer.getBatches());
            assertThat(RowBatches.toObjects(actual, TYPES)).isEqualTo(RowBatches.toObjects(expected, TYPES));
            assertThat(IntStream.range(0, ROW_COUNT))
                    .allMatch(index -> actual.isTombstone(index) == expected.isTombstone(index));
            assertThat(memory.getUsedBytes())
                    .isBetween(
                            100L * TYPES.size() * buffer.getBatches().size(),
                            RowBatches.estimateSizeBytes(expected) / 5);

            buffer.clearBatches();
            assertThat(memory.getUsedBytes()).isZero();
        }
    }

    @Test
    void dropsArraysOfRemovedRows() {
        try (MemoryReservation memory = MemoryManager.createUnlimited().createReservation("acme", MemoryUse.INGEST)) {
            BatchBuffer buffer = new BatchBuffer(memory);
            buffer.addBatch(new RowBatch(
                    200, List.of(new LongVector(LongStream.range(7, 207).toArray(), null)), null));

            buffer.removeLastRows(199);

            assertThat(((LongVector) buffer.getBatches().getFirst().columns().getFirst()).values())
                    .containsExactly(7);
        }
    }
}
