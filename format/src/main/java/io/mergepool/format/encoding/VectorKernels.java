package io.mergepool.format.encoding;

import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;

import java.util.function.IntBinaryOperator;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * The codec's inner loops on 512-bit vectors, for use only if {@link VectorSupport#IS_ENABLED}. Eight values of any bit
 * width fill whole bytes, so every loop takes eight at a time. No method takes or returns a vector: one that the JIT
 * compiler did not inline would allocate it.
 */
public final class VectorKernels {
    static final int LANE_COUNT = 8;
    public static final int VECTOR_BYTES = 64;

    private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_512;
    private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_512;

    /** By bit width and value: the word that holds the value's first bit, and that bit's index in it. */
    private static final long[] FIRST_WORDS = createTable((width, lane) -> lane * width / Long.SIZE);

    private static final long[] FIRST_WORD_BITS = createTable((width, lane) -> lane * width % Long.SIZE);
    /** By bit width and word: the value that holds the word's first bit, and that bit's index in it. */
    private static final long[] FIRST_VALUES = createTable((width, lane) -> lane * Long.SIZE / width);

    private static final long[] FIRST_VALUE_BITS = createTable((width, lane) -> lane * Long.SIZE % width);
    private static final long[] LANE_INDEXES = {0, 1, 2, 3, 4, 5, 6, 7};

    private VectorKernels() {}

    static boolean hasWideVectors() {
        return LongVector.SPECIES_PREFERRED.length() >= LANE_COUNT;
    }

    private static long[] createTable(IntBinaryOperator computeElement) {
        long[] table = new long[(Long.SIZE + 1) * LANE_COUNT];
        for (int index = LANE_COUNT; index < table.length; index++) {
            table[index] = computeElement.applyAsInt(index / LANE_COUNT, index % LANE_COUNT);
        }
        return table;
    }

    /** Unpacks groups of eight values, reading {@link #VECTOR_BYTES} from the start of each group. */
    static void unpackGroups(byte[] data, int offset, int width, long base, long[] target, int start, int groupCount) {
        LongVector lowWords = LongVector.fromArray(LONGS, FIRST_WORDS, width * LANE_COUNT);
        LongVector highWords = lowWords.add(1);
        LongVector lowShifts = LongVector.fromArray(LONGS, FIRST_WORD_BITS, width * LANE_COUNT);
        LongVector highShifts = lowShifts.not();
        long mask = -1L >>> (Long.SIZE - width);
        for (int group = 0; group < groupCount; group++) {
            LongVector words =
                    ByteVector.fromArray(BYTES, data, offset + group * width).reinterpretAsLongs();
            LongVector high = highWords.selectFrom(words);
            lowWords.selectFrom(words)
                    .lanewise(LSHR, lowShifts)
                    .or(high.add(high).lanewise(LSHL, highShifts))
                    .and(mask)
                    .add(base)
                    .intoArray(target, start + group * LANE_COUNT);
        }
    }

    /** Expands groups of 64 characters of 7 bits to bytes, reading {@link #VECTOR_BYTES} from the start of each group. */
    static void unpackAsciiGroups(byte[] data, int offset, byte[] target, int start, int groupCount) {
        LongVector lanes = LongVector.fromArray(LONGS, LANE_INDEXES, 0);
        LongVector previousLanes = lanes.sub(1);
        LongVector shifts = lanes.lanewise(LSHL, 3);
        LongVector previousShifts = shifts.not();
        for (int group = 0; group < groupCount; group++) {
            LongVector words = ByteVector.fromArray(BYTES, data, offset + group * (VECTOR_BYTES - LANE_COUNT))
                    .reinterpretAsLongs();
            LongVector previous = previousLanes.selectFrom(words).lanewise(LSHR, 1);
            words = words.lanewise(LSHL, shifts).or(previous.lanewise(LSHR, previousShifts));
            words = words.and(0xFFFFFFFL).or(words.lanewise(LSHL, 4).and(0x0FFFFFFF00000000L));
            words = words.and(0x00003FFF00003FFFL).or(words.lanewise(LSHL, 2).and(0x3FFF00003FFF0000L));
            words.and(0x007F007F007F007FL)
                    .or(words.lanewise(LSHL, 1).and(0x7F007F007F007F00L))
                    .reinterpretAsBytes()
                    .intoArray(target, start + group * VECTOR_BYTES);
        }
    }

    /** Replaces the values, less base, by half as many of twice the width. Reads up to 15 beyond {@code count}. */
    static void joinPairs(long[] values, int count, long base, int width) {
        LongVector evenLanes = LongVector.fromArray(LONGS, LANE_INDEXES, 0).lanewise(LSHL, 1);
        LongVector oddLanes = evenLanes.add(1);
        for (int index = 0; index < count; index += 2 * LANE_COUNT) {
            LongVector first = LongVector.fromArray(LONGS, values, index).sub(base);
            LongVector second =
                    LongVector.fromArray(LONGS, values, index + LANE_COUNT).sub(base);
            evenLanes
                    .selectFrom(first, second)
                    .or(oddLanes.selectFrom(first, second).lanewise(LSHL, width))
                    .intoArray(values, index >>> 1);
        }
    }

    /** Packs values of more than 32 bits, of which at most three share a word. Writes whole vectors. */
    static void packWideValues(long[] values, int count, long base, int width, byte[] target, int offset) {
        LongVector firstValues = LongVector.fromArray(LONGS, FIRST_VALUES, width * LANE_COUNT);
        LongVector secondValues = firstValues.add(1);
        LongVector thirdValues = firstValues.add(2);
        LongVector firstShifts = LongVector.fromArray(LONGS, FIRST_VALUE_BITS, width * LANE_COUNT);
        LongVector secondShifts = firstShifts.neg().add(width);
        LongVector thirdShifts = secondShifts.add(width);
        // All ones where the value starts inside the word.
        LongVector secondMasks = secondShifts.sub(Long.SIZE).lanewise(VectorOperators.ASHR, Long.SIZE - 1);
        LongVector thirdMasks = thirdShifts.sub(Long.SIZE).lanewise(VectorOperators.ASHR, Long.SIZE - 1);
        for (int index = 0, position = offset; index < count; index += LANE_COUNT, position += width) {
            LongVector group = LongVector.fromArray(LONGS, values, index).sub(base);
            firstValues
                    .selectFrom(group)
                    .lanewise(LSHR, firstShifts)
                    .or(secondValues
                            .selectFrom(group)
                            .lanewise(LSHL, secondShifts)
                            .and(secondMasks))
                    .or(thirdValues
                            .selectFrom(group)
                            .lanewise(LSHL, thirdShifts)
                            .and(thirdMasks))
                    .reinterpretAsBytes()
                    .intoArray(target, position);
        }
    }

    /** Replaces groups of eight values by their running sums, which start from {@code initialSum}. */
    static void sumGroups(long[] values, int start, int groupCount, long initialSum) {
        LongVector lanes = LongVector.fromArray(LONGS, LANE_INDEXES, 0);
        LongVector oneBefore = lanes.sub(1);
        LongVector twoBefore = lanes.sub(2);
        LongVector fourBefore = lanes.sub(4);
        LongVector oneMask = oneBefore.not().lanewise(VectorOperators.ASHR, Long.SIZE - 1);
        LongVector twoMask = twoBefore.not().lanewise(VectorOperators.ASHR, Long.SIZE - 1);
        LongVector fourMask = fourBefore.not().lanewise(VectorOperators.ASHR, Long.SIZE - 1);
        LongVector lastLane = LongVector.broadcast(LONGS, LANE_COUNT - 1);
        LongVector carry = LongVector.broadcast(LONGS, initialSum);
        for (int index = start; index < start + groupCount * LANE_COUNT; index += LANE_COUNT) {
            LongVector sums = LongVector.fromArray(LONGS, values, index);
            sums = sums.add(oneBefore.selectFrom(sums).and(oneMask));
            sums = sums.add(twoBefore.selectFrom(sums).and(twoMask));
            sums = sums.add(fourBefore.selectFrom(sums).and(fourMask));
            sums.add(carry).intoArray(values, index);
            carry = carry.add(lastLane.selectFrom(sums));
        }
    }

    /** Stores the differences of groups of eight values from their predecessors, and their least and greatest. */
    static void subtractGroups(long[] values, int start, int groupCount, long[] deltas, long[] range) {
        LongVector min = LongVector.broadcast(LONGS, Long.MAX_VALUE);
        LongVector max = LongVector.broadcast(LONGS, Long.MIN_VALUE);
        for (int index = 0; index < groupCount * LANE_COUNT; index += LANE_COUNT) {
            LongVector differences = LongVector.fromArray(LONGS, values, start + index)
                    .sub(LongVector.fromArray(LONGS, values, start + index - 1));
            differences.intoArray(deltas, index);
            min = min.min(differences);
            max = max.max(differences);
        }
        range[0] = min.reduceLanes(VectorOperators.MIN);
        range[1] = max.reduceLanes(VectorOperators.MAX);
    }

    /**
     * Concatenates slices (start in the upper half, length in the lower) of {@code data}. Copies whole vectors, which
     * spares a short string the unpredictable branches on its length, so both arrays need that much padding.
     */
    public static void copySlices(byte[] data, long[] slices, int count, byte[] target, int offset) {
        long combinedSlices = 0;
        for (int index = 0; index < count; index++) {
            combinedSlices |= slices[index];
        }
        boolean hasLongSlice = (int) combinedSlices >= VECTOR_BYTES;
        int position = offset;
        for (int index = 0; index < count; index++) {
            int start = (int) (slices[index] >>> 32);
            int length = (int) slices[index];
            ByteVector.fromArray(BYTES, data, start).intoArray(target, position);
            if (hasLongSlice) {
                // The second copy ends the string, or repeats the first.
                int lastOffset = Math.max(0, length - VECTOR_BYTES);
                ByteVector.fromArray(BYTES, data, start + lastOffset).intoArray(target, position + lastOffset);
                if (lastOffset > VECTOR_BYTES) {
                    System.arraycopy(data, start, target, position, lastOffset);
                }
            }
            position += length;
        }
    }
}
