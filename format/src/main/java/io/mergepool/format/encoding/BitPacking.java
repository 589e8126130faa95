package io.mergepool.format.encoding;

import java.util.Arrays;

/** Fixed-width bit packing, least significant bit first, as in Parquet. */
public final class BitPacking {
    /** The widest value that one unaligned 64-bit load or store holds at any bit offset. */
    private static final int MAX_SINGLE_WORD_WIDTH = 56;

    /** How many elements {@link #packInPlace} may read after the last value. */
    public static final int PADDING_VALUE_COUNT = 16;

    /** Shorter ranges are not worth loading the tables of {@link VectorKernels}. */
    private static final int MIN_VECTORIZED_COUNT = 24;

    private BitPacking() {}

    public static int getBitWidth(long unsignedValue) {
        return Long.SIZE - Long.numberOfLeadingZeros(unsignedValue);
    }

    public static long getPackedLength(long count, int bitWidth) {
        return (count * bitWidth + 7) >>> 3;
    }

    /** Appends {@code values[i] - base} for {@code count} values from {@code start}. Each must fit in bitWidth bits. */
    public static void pack(long[] values, int start, int count, long base, int bitWidth, ByteOutput output) {
        if (bitWidth == 0) {
            return;
        }
        int length = Math.toIntExact(getPackedLength(count, bitWidth));
        byte[] target = output.reserve(length);
        int position = output.getSize();
        output.setSize(position + length);
        if (bitWidth == Long.SIZE) {
            for (int index = 0; index < count; index++) {
                Bytes.setLong(target, position + index * Long.BYTES, values[start + index] - base);
            }
            return;
        }
        // Whole groups of 8 values end on a byte boundary.
        int groupedCount = bitWidth <= MAX_SINGLE_WORD_WIDTH ? count & ~7 : 0;
        if (bitWidth <= MAX_SINGLE_WORD_WIDTH / 4) {
            packFours(values, start, groupedCount, base, bitWidth, target, position);
        } else if (bitWidth <= MAX_SINGLE_WORD_WIDTH / 2) {
            packPairs(values, start, groupedCount, base, bitWidth, target, position);
        } else {
            groupedCount = 0;
        }
        packSingles(
                values,
                start + groupedCount,
                count - groupedCount,
                base,
                bitWidth,
                target,
                position + groupedCount / 8 * bitWidth);
    }

    /** Like {@link #pack} from index 0, for a count that is a multiple of 8. May overwrite {@code values}. */
    public static void packInPlace(long[] values, int count, long base, int bitWidth, ByteOutput output) {
        if (!VectorSupport.IS_ENABLED || bitWidth == 0) {
            pack(values, 0, count, base, bitWidth, output);
            return;
        }
        int joinedCount = count;
        int joinedWidth = bitWidth;
        long remainingBase = base;
        for (; joinedWidth <= Integer.SIZE; joinedWidth *= 2) {
            VectorKernels.joinPairs(values, joinedCount, remainingBase, joinedWidth);
            joinedCount = Math.ceilDiv(joinedCount, 2);
            remainingBase = 0;
        }
        int length = count / Byte.SIZE * bitWidth;
        VectorKernels.packWideValues(
                values, joinedCount, remainingBase, joinedWidth, output.reserve(length), output.getSize());
        output.setSize(output.getSize() + length);
    }

    private static void packFours(
            long[] values, int start, int count, long base, int width, byte[] target, int offset) {
        int position = offset;
        int firstBytes = width >>> 1;
        int sharedBits = (width & 1) << 2;
        for (int index = start; index < start + count; index += 8) {
            long first = joinFour(values, index, base, width);
            long second = joinFour(values, index + 4, base, width);
            Bytes.setLong(target, position, first);
            Bytes.setLong(target, position + firstBytes, (first >>> (firstBytes << 3)) | (second << sharedBits));
            position += width;
        }
    }

    private static long joinFour(long[] values, int index, long base, int width) {
        long joined = values[index + 3] - base;
        joined = (joined << width) | (values[index + 2] - base);
        joined = (joined << width) | (values[index + 1] - base);
        return (joined << width) | (values[index] - base);
    }

    private static void packPairs(
            long[] values, int start, int count, long base, int width, byte[] target, int offset) {
        int position = offset;
        long word = 0;
        int usedBits = 0;
        for (int index = start; index < start + count; index += 2) {
            word |= ((values[index] - base) | ((values[index + 1] - base) << width)) << usedBits;
            Bytes.setLong(target, position, word);
            usedBits += 2 * width;
            position += usedBits >>> 3;
            word >>>= usedBits & ~7;
            usedBits &= 7;
        }
    }

    private static void packSingles(
            long[] values, int start, int count, long base, int width, byte[] target, int offset) {
        int position = offset;
        long word = 0;
        int usedBits = 0;
        for (int index = start; index < start + count; index++) {
            long value = values[index] - base;
            word |= value << usedBits;
            usedBits += width;
            if (usedBits >= Long.SIZE) {
                Bytes.setLong(target, position, word);
                position += Long.BYTES;
                usedBits -= Long.SIZE;
                word = value >>> 1 >>> (width - usedBits - 1);
            }
        }
        Bytes.setLong(target, position, word);
    }

    /** Of the values packed at {@code offset}, stores {@code count} from firstIndex on, plus base, at target[start]. */
    public static void unpack(
            byte[] data, int offset, int bitWidth, int firstIndex, long base, long[] target, int start, int count) {
        if (bitWidth == 0) {
            Arrays.fill(target, start, start + count, base);
            return;
        }
        int unpackedCount = 0;
        if (VectorSupport.IS_ENABLED && count >= MIN_VECTORIZED_COUNT) {
            unpackedCount = -firstIndex & 7;
            if (unpackedCount > 0) {
                unpackScalar(data, offset, bitWidth, firstIndex, base, target, start, unpackedCount);
            }
            int position = offset + (firstIndex + unpackedCount) / 8 * bitWidth;
            int groupCount = (count - unpackedCount) / 8;
            int lastLoadOffset = data.length - VectorKernels.VECTOR_BYTES - position;
            if (lastLoadOffset < groupCount * bitWidth) {
                groupCount = lastLoadOffset < 0 ? 0 : lastLoadOffset / bitWidth;
            }
            VectorKernels.unpackGroups(data, position, bitWidth, base, target, start + unpackedCount, groupCount);
            unpackedCount += 8 * groupCount;
        }
        if (unpackedCount < count) {
            unpackScalar(
                    data,
                    offset,
                    bitWidth,
                    firstIndex + unpackedCount,
                    base,
                    target,
                    start + unpackedCount,
                    count - unpackedCount);
        }
    }

    private static void unpackScalar(
            byte[] data, int offset, int bitWidth, int firstIndex, long base, long[] target, int start, int count) {
        int index = 0;
        long firstBit = 8L * offset + (long) firstIndex * bitWidth;
        // The loops load whole words, so the values at the very end of data are read one by one.
        long endByte = (firstBit + (long) count * bitWidth) >>> 3;
        int wordCount = endByte + Long.BYTES <= data.length
                ? count
                : Math.clamp((8L * (data.length - Long.BYTES) - firstBit) / bitWidth, 0, count);
        if (bitWidth <= MAX_SINGLE_WORD_WIDTH / 4) {
            index = wordCount & ~3;
            unpackFours(data, firstBit, bitWidth, base, target, start, start + index);
        } else if (bitWidth <= MAX_SINGLE_WORD_WIDTH / 2) {
            index = wordCount & ~1;
            unpackPairs(data, firstBit, bitWidth, base, target, start, start + index);
        } else if (bitWidth <= MAX_SINGLE_WORD_WIDTH) {
            index = wordCount;
            unpackSingles(data, firstBit, bitWidth, base, target, start, start + index);
        } else if (bitWidth == Long.SIZE) {
            for (; index < count; index++) {
                target[start + index] = base + Bytes.getLong(data, offset + (firstIndex + index) * Long.BYTES);
            }
        }
        for (; index < count; index++) {
            target[start + index] = base + getValue(data, offset, bitWidth, firstIndex + index);
        }
    }

    private static void unpackFours(
            byte[] data, long firstBit, int width, long base, long[] target, int start, int end) {
        long mask = (1L << width) - 1;
        long bit = firstBit;
        for (int index = start; index < end; index += 4, bit += 4L * width) {
            long word = Bytes.getLong(data, (int) (bit >>> 3)) >>> (bit & 7);
            target[index] = base + (word & mask);
            word >>>= width;
            target[index + 1] = base + (word & mask);
            word >>>= width;
            target[index + 2] = base + (word & mask);
            target[index + 3] = base + ((word >>> width) & mask);
        }
    }

    private static void unpackPairs(
            byte[] data, long firstBit, int width, long base, long[] target, int start, int end) {
        long mask = (1L << width) - 1;
        long bit = firstBit;
        for (int index = start; index < end; index += 2, bit += 2L * width) {
            long word = Bytes.getLong(data, (int) (bit >>> 3)) >>> (bit & 7);
            target[index] = base + (word & mask);
            target[index + 1] = base + ((word >>> width) & mask);
        }
    }

    private static void unpackSingles(
            byte[] data, long firstBit, int width, long base, long[] target, int start, int end) {
        long mask = (1L << width) - 1;
        long bit = firstBit;
        for (int index = start; index < end; index++, bit += width) {
            target[index] = base + ((Bytes.getLong(data, (int) (bit >>> 3)) >>> (bit & 7)) & mask);
        }
    }

    /** Returns the wrapping sum of {@code count} values from firstIndex on, of those packed at {@code offset}. */
    public static long sumValues(byte[] data, int offset, int bitWidth, int firstIndex, int count) {
        if (bitWidth == 0) {
            return 0;
        }
        long sum = 0;
        int index = 0;
        int laneBits = 2 * bitWidth;
        int laneCount = MAX_SINGLE_WORD_WIDTH / laneBits;
        if (laneCount > 0) {
            // Each lane of a word adds up pairs of values, and has room for 2^(bitWidth - 1) pairs.
            long mask = 0;
            for (int lane = 0; lane < laneCount; lane++) {
                mask |= ((1L << bitWidth) - 1) << (lane * laneBits);
            }
            int stepBits = laneCount * laneBits;
            long bit = 8L * offset + (long) firstIndex * bitWidth;
            int remainingWordCount =
                    Math.clamp((8L * (data.length - Long.BYTES) - bit) / stepBits, 0, count / (2 * laneCount));
            index = 2 * laneCount * remainingWordCount;
            while (remainingWordCount > 0) {
                int wordCount = Math.min(remainingWordCount, 1 << (bitWidth - 1));
                remainingWordCount -= wordCount;
                long lanes = 0;
                for (int wordIndex = 0; wordIndex < wordCount; wordIndex++, bit += stepBits) {
                    long word = Bytes.getLong(data, (int) (bit >>> 3)) >>> (bit & 7);
                    lanes += (word & mask) + ((word >>> bitWidth) & mask);
                }
                for (; lanes != 0; lanes >>>= laneBits) {
                    sum += lanes & ((1L << laneBits) - 1);
                }
            }
        } else if (bitWidth <= MAX_SINGLE_WORD_WIDTH) {
            long bit = 8L * offset + (long) firstIndex * bitWidth;
            int wordCount = Math.clamp((8L * (data.length - Long.BYTES) - bit) / bitWidth, 0, count);
            for (; index < wordCount; index++, bit += bitWidth) {
                sum += (Bytes.getLong(data, (int) (bit >>> 3)) >>> (bit & 7)) & ((1L << bitWidth) - 1);
            }
        }
        for (; index < count; index++) {
            sum += getValue(data, offset, bitWidth, firstIndex + index);
        }
        return sum;
    }

    /** Returns value number {@code index} of those packed at {@code offset}. bitWidth must be positive. */
    public static long getValue(byte[] data, int offset, int bitWidth, int index) {
        long bitOffset = (long) index * bitWidth;
        int position = offset + (int) (bitOffset >>> 3);
        int shift = (int) (bitOffset & 7);
        long word = Bytes.getPaddedLong(data, position, Math.min(Long.BYTES, data.length - position)) >>> shift;
        if (shift + bitWidth > Long.SIZE) {
            word |= (data[position + Long.BYTES] & 0xFFL) << (Long.SIZE - shift);
        }
        return word & (-1L >>> (Long.SIZE - bitWidth));
    }

    public static void packFlags(boolean[] flags, int start, int count, ByteOutput output) {
        int length = (count + 7) >>> 3;
        byte[] target = output.reserve(length);
        int position = output.getSize();
        for (int index = 0; index < count; index += 8) {
            int bits = 0;
            int bitCount = Math.min(8, count - index);
            for (int bitIndex = 0; bitIndex < bitCount; bitIndex++) {
                bits |= (flags[start + index + bitIndex] ? 1 : 0) << bitIndex;
            }
            target[position++] = (byte) bits;
        }
        output.setSize(position);
    }
}
