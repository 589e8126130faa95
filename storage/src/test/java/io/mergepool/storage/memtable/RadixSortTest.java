package io.mergepool.storage.memtable;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RadixSortTest {
    @Test
    void sortsOnlyTheRangeWhateverBitsVary() {
        SplittableRandom random = new SplittableRandom(1);
        for (int trial = 0; trial < 2000; trial++) {
            long varyingBits = random.nextLong() >>> random.nextInt(1, 64);
            long[] values = random.longs(1 + random.nextInt(1 << random.nextInt(14)))
                    .map(value -> value & varyingBits)
                    .toArray();
            int start = random.nextInt(1 + values.length / 4);
            int end = values.length - random.nextInt(1 + values.length / 4);
            long[] expected = values.clone();
            Arrays.sort(expected, start, end);

            RadixSort.sortValues(values, start, end, random.nextInt(17, 64), new long[end - start]);

            assertThat(Arrays.mismatch(values, expected)).as("trial %d", trial).isEqualTo(-1);
        }
    }
}
