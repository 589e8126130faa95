package io.mergepool.storage.column;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.format.vector.LongVector;
import io.mergepool.storage.scan.ScanBuffers;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

final class PackedColumnTest {
    private static final int ROW_COUNT = 200;

    static IntStream listBitCounts() {
        return IntStream.rangeClosed(0, Long.SIZE);
    }

    /** Returns values that span exactly {@code bitCount} bits. */
    private static long[] createValues(int bitCount, SplittableRandom random) {
        long span = bitCount == 0 ? 0 : -1L >>> -bitCount;
        long min = bitCount >= Long.SIZE - 1 ? Long.MIN_VALUE : -random.nextLong(1000);
        long[] values =
                random.longs(ROW_COUNT).map(value -> min + (value & span)).toArray();
        values[1] = min;
        values[2] = min + span;
        return values;
    }

    @ParameterizedTest
    @MethodSource("listBitCounts")
    void returnsEachValueAndNull(int bitCount) {
        long[] values = createValues(bitCount, new SplittableRandom(bitCount));
        boolean[] nulls = new boolean[ROW_COUNT];
        IntStream.of(0, 63, 64, ROW_COUNT - 1).forEach(rowIndex -> nulls[rowIndex] = true);
        PackedColumn column = new PackedColumn(values, nulls, ROW_COUNT, null);

        LongVector gathered =
                (LongVector) column.gatherRows(IntStream.range(0, ROW_COUNT).toArray(), ROW_COUNT, new ScanBuffers());

        for (int rowIndex = 0; rowIndex < ROW_COUNT; rowIndex++) {
            assertThat(gathered.isNull(rowIndex)).isEqualTo(nulls[rowIndex]);
            if (!nulls[rowIndex]) {
                assertThat(gathered.values()[rowIndex]).isEqualTo(values[rowIndex]);
            }
        }
    }

    @ParameterizedTest
    @MethodSource("listBitCounts")
    void filtersLikeAComparisonOfEachRow(int bitCount) {
        SplittableRandom random = new SplittableRandom(bitCount);
        long[] values = createValues(bitCount, random);
        PackedColumn column = new PackedColumn(values, null, ROW_COUNT, null);
        long[] bounds = LongStream.of(Long.MIN_VALUE, Long.MAX_VALUE, values[1], values[2], values[3], values[4])
                .flatMap(bound -> LongStream.of(bound - 1, bound, bound + 1))
                .toArray();
        for (long low : bounds) {
            for (long high : bounds) {
                for (boolean isNegated : List.of(false, true)) {
                    long[] rowBits =
                            random.longs(Math.ceilDiv(ROW_COUNT, Long.SIZE)).toArray();
                    rowBits[rowBits.length - 1] &= -1L >>> -ROW_COUNT;
                    int[] expectedRows = BitSet.valueOf(rowBits).stream()
                            .filter(rowIndex -> (values[rowIndex] >= low && values[rowIndex] <= high) != isNegated)
                            .toArray();

                    column.filterRange(low, high, isNegated, rowBits);

                    assertThat(BitSet.valueOf(rowBits).stream().toArray())
                            .as("low=%d, high=%d, isNegated=%s", low, high, isNegated)
                            .isEqualTo(expectedRows);
                }
            }
        }
    }
}
