package io.mergepool.storage.visibility;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SparseBitmapTest {
    private static final long FIRST_LOCATION = (5L << 40) - 640;
    private static final int WORD_COUNT = 3000;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 500, 12_400, 400_000})
    void equalsBitSetAndTakesFewBytes(int bitCount) {
        Random random = new Random(bitCount);
        SparseBitmap original = new SparseBitmap();
        BitSet expected = new BitSet();
        random.ints(bitCount, 0, WORD_COUNT * Long.SIZE).forEach(offset -> {
            original.setBit(FIRST_LOCATION + offset);
            expected.set(offset);
        });
        SparseBitmap bitmap = new SparseBitmap(original);
        original.setBit(FIRST_LOCATION + expected.nextClearBit(0));

        for (int trial = 0; trial < 300; trial++) {
            int firstWord = random.nextInt(WORD_COUNT);
            long[] words = new long[random.nextInt(WORD_COUNT)];
            bitmap.addBits(FIRST_LOCATION + (long) firstWord * Long.SIZE, words);
            assertThat(words)
                    .isEqualTo(Arrays.copyOfRange(
                            Arrays.copyOf(expected.toLongArray(), WORD_COUNT), firstWord, firstWord + words.length));
        }
        for (int offset = 0; offset < WORD_COUNT * Long.SIZE; offset++) {
            assertThat(bitmap.hasBit(FIRST_LOCATION + offset)).isEqualTo(expected.get(offset));
        }
        assertThat(bitmap.getMemoryBytes()).isLessThan(1000 + Math.min(4L * bitCount, 4 * 8192));
    }
}
