package io.mergepool.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class SparseIntArrayTest {
    @Test
    void equalsAnArrayInDenseSparseAndUnassignedPages() {
        int length = 16 * SparseIntArray.PAGE_LENGTH;
        int[] expectedValues = IntStream.range(0, length).map(index -> -index).toArray();
        SparseIntArray array = new SparseIntArray(index -> -index);
        SplittableRandom random = new SplittableRandom(1);

        for (int count = 0; count < 20_000; count++) {
            int index = Math.max(0, length - 1 - (int) (random.nextExponential() * SparseIntArray.PAGE_LENGTH));
            expectedValues[index] = random.nextInt();
            array.setValue(index, expectedValues[index]);
        }

        assertThat(IntStream.range(0, length).map(array::getValue).toArray()).isEqualTo(expectedValues);
    }
}
