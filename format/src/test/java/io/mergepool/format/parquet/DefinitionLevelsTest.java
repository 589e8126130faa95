package io.mergepool.format.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.format.encoding.ByteInput;
import io.mergepool.format.encoding.ByteOutput;
import io.mergepool.format.encoding.Presence;
import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class DefinitionLevelsTest {
    private static byte[] encodeLevels(BitSet presentRows, int rowCount) {
        ByteOutput output = new ByteOutput(0);
        boolean isSparse = DefinitionLevels.isSparse(presentRows.cardinality(), rowCount);
        DefinitionLevels.encode(Arrays.copyOf(presentRows.toByteArray(), rowCount), 0, rowCount, isSparse, output);
        return output.toByteArray();
    }

    @Test
    void decodesEveryRowAtAnyDensity() {
        SplittableRandom random = new SplittableRandom(1);
        ByteOutput buffer = new ByteOutput(0);
        for (int trial = 0; trial < 2000; trial++) {
            int rowCount = 2 + random.nextInt(1 << random.nextInt(13));
            BitSet presentRows = new BitSet();
            random.ints(1 + (rowCount >> random.nextInt(1, 10)), 0, rowCount).forEach(presentRows::set);
            byte[] levels = encodeLevels(presentRows, rowCount);

            Presence presence = DefinitionLevels.decode(new ByteInput(levels, 0, levels.length), rowCount, buffer);

            assertThat(IntStream.range(0, rowCount)
                            .filter(row -> presence.getBits(row, 1) != 0)
                            .toArray())
                    .isEqualTo(presentRows.stream().toArray());
        }
    }

    @Test
    void storesFewValuesInAFewBytesEach() {
        BitSet presentRows = new BitSet();
        IntStream.of(7, 900, 3000).forEach(presentRows::set);

        assertThat(encodeLevels(presentRows, 4096)).hasSizeLessThan(20);
    }
}
