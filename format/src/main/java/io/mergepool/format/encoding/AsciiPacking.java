package io.mergepool.format.encoding;

/** Stores ASCII text in 7 bits a character, least significant bit first. */
public final class AsciiPacking {
    private static final int PACKED_WORD_BYTES = 7;

    private AsciiPacking() {}

    public static int getPackedLength(int characterCount) {
        return (int) BitPacking.getPackedLength(characterCount, PACKED_WORD_BYTES);
    }

    public static boolean isAscii(byte[] data, int start, int end) {
        int wordsEnd = end - (end - start) % Long.BYTES;
        long combinedBits = Bytes.getPaddedLong(data, wordsEnd, end - wordsEnd);
        for (int position = start; position < wordsEnd; position += Long.BYTES) {
            combinedBits |= Bytes.getLong(data, position);
        }
        return (combinedBits & 0x8080808080808080L) == 0;
    }

    /** Packs the bytes of {@code output} from {@code start} on, in place. Returns false unless all are ASCII. */
    public static boolean packTail(ByteOutput output, int start) {
        byte[] data = output.getData();
        int end = output.getSize();
        Bytes.setLong(data, end, 0);
        if (!isAscii(data, start, end)) {
            return false;
        }
        for (int source = start, target = start; source < end; source += Long.BYTES, target += PACKED_WORD_BYTES) {
            long word = Bytes.getLong(data, source);
            word = (word & 0x007F007F007F007FL) | ((word >>> 1) & 0x3F803F803F803F80L);
            word = (word & 0x00003FFF00003FFFL) | ((word >>> 2) & 0x0FFFC0000FFFC000L);
            Bytes.setLong(data, target, (word & 0xFFFFFFFL) | (word >>> 32 << 28));
        }
        output.setSize(start + getPackedLength(end - start));
        return true;
    }

    /** Stores the {@code count} characters packed at {@code offset} in {@code target} from {@code start} on. */
    public static void unpack(byte[] data, int offset, byte[] target, int start, int count) {
        int wordCount = Math.min(count / Long.BYTES, (data.length - offset - 1) / PACKED_WORD_BYTES);
        int groupCount = 0;
        if (VectorSupport.IS_ENABLED && wordCount > 2 * VectorKernels.LANE_COUNT) {
            // The load of a group also covers a word after it.
            groupCount = (wordCount - 1) / VectorKernels.LANE_COUNT;
            VectorKernels.unpackAsciiGroups(data, offset, target, start, groupCount);
        }
        for (int index = groupCount * VectorKernels.LANE_COUNT; index < wordCount; index++) {
            long word = Bytes.getLong(data, offset + index * PACKED_WORD_BYTES);
            Bytes.setLong(target, start + index * Long.BYTES, expandWord(word));
        }
        for (int index = wordCount * Long.BYTES; index < count; index++) {
            target[start + index] = (byte) BitPacking.getValue(data, offset, PACKED_WORD_BYTES, index);
        }
    }

    private static long expandWord(long packed) {
        long word = (packed & 0xFFFFFFFL) | ((packed << 4) & 0x0FFFFFFF00000000L);
        word = (word & 0x00003FFF00003FFFL) | ((word << 2) & 0x3FFF00003FFF0000L);
        return (word & 0x007F007F007F007FL) | ((word << 1) & 0x7F007F007F007F00L);
    }
}
