package io.mergepool.format.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BitPackingTest {
    @Test
    void packsLeastSignificantBitFirstAndUnpacksAnyRange() {
        Random random = new Random(1);
        for (int width = 1; width <= Long.SIZE; width++) {
            for (int count : new int[] {1, 7, 8, 9, 64, 131, 256, 24, 40, 1_000}) {
                long base = random.nextLong();
                long[] values = new long[count];
                BitSet expectedBits = new BitSet();
                for (int index = 0; index < count; index++) {
                    long value = (index % 5 == 0 ? -1 : random.nextLong()) >>> (Long.SIZE - width);
                    values[index] = base + value;
                    for (int bit = 0; bit < width; bit++) {
                        expectedBits.set(index * width + bit, ((value >>> bit) & 1) != 0);
                    }
                }
                ByteOutput output = new ByteOutput(0);

                BitPacking.pack(values, 0, count, base, width, output);
                int first = random.nextInt(count);
                long[] unpacked = new long[count - first];
                BitPacking.unpack(output.toByteArray(), 0, width, first, base, unpacked, 0, unpacked.length);

                assertThat(output.toByteArray())
                        .as("width %d, count %d", width, count)
                        .isEqualTo(Arrays.copyOf(expectedBits.toByteArray(), Math.ceilDiv(count * width, 8)));
                if (count % 8 == 0) {
                    long[] paddedValues = Arrays.copyOf(values, count + BitPacking.PADDING_VALUE_COUNT);
                    ByteOutput packedInPlace = new ByteOutput(0);
                    BitPacking.packInPlace(paddedValues, count, base, width, packedInPlace);
                    assertThat(packedInPlace.toByteArray()).isEqualTo(output.toByteArray());
                }
                assertThat(unpacked).isEqualTo(Arrays.copyOfRange(values, first, count));
            }
        }
    }

    @Test
    void sumsAnyRangeAtEveryWidth() {
        Random random = new Random(1);
        for (int bitWidth = 0; bitWidth <= Long.SIZE; bitWidth++) {
            long maxValue = bitWidth == 0 ? 0 : -1L >>> -bitWidth;
            for (int round = 0; round < 40; round++) {
                // The highest values are those that could overflow a lane.
                long[] values = (round % 2 == 0
                                ? random.longs(600)
                                : LongStream.generate(() -> -1).limit(600))
                        .map(value -> value & maxValue)
                        .toArray();
                ByteOutput output = new ByteOutput(0);
                output.writeByte(-1);
                BitPacking.pack(values, 0, values.length, 0, bitWidth, output);
                int start = random.nextInt(values.length);
                int end = round < 10 ? values.length : random.nextInt(start, values.length);

                assertThat(BitPacking.sumValues(output.toByteArray(), 1, bitWidth, start, end - start))
                        .as("bitWidth=%d, start=%d, end=%d", bitWidth, start, end)
                        .isEqualTo(Arrays.stream(values, start, end).sum());
            }
        }
    }
}
