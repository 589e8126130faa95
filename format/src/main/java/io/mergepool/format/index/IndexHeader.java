package io.mergepool.format.index;

import static io.mergepool.format.index.PageLayout.HEADER_BYTES_PER_WORD;
import static io.mergepool.format.index.PageLayout.HEADER_WORDS_OFFSET;

import io.mergepool.format.encoding.ByteOutput;
import io.mergepool.format.encoding.Bytes;
import java.util.Arrays;

/** A view of the verified header of a key index page, which converts between keys and codes, and finds their groups. */
final class IndexHeader {
    final KeyIndexPage page;
    /** A leaf has {@code 1 << leafShift} rows. */
    final int leafShift;

    final int fieldCount;
    /** See {@link PageLayout#getHeadStep}. */
    final int headStep;

    final boolean hasSuffixes;
    /** The bytes of a key from this length on are its suffix. */
    final int packedLength;

    final int leafCount;
    final int nodeLength;

    private final byte[] data;
    private final int wordsOffset;
    private final int fencesOffset;
    private final int prefixOffset;
    private final int prefixLength;
    private final int codeBitCount;
    private final int groupCount;
    private final int fenceShift;
    private final long firstHead;
    private final long nodesPosition;

    IndexHeader(KeyIndexPage page, byte[] data, int start) {
        this.page = page;
        this.data = data;
        int wordCount = data[start];
        leafShift = data[start + 1];
        fenceShift = data[start + 2];
        hasSuffixes = data[start + 3] != 0;
        prefixLength = Bytes.getInt(data, start + Integer.BYTES);
        firstHead = Bytes.getLong(data, start + 2 * Integer.BYTES);
        packedLength = prefixLength + Long.BYTES * (wordCount - 1);
        wordsOffset = start + HEADER_WORDS_OFFSET;
        fencesOffset = wordsOffset + HEADER_BYTES_PER_WORD * wordCount;
        int bitCount = 0;
        for (int offset = wordsOffset; offset < fencesOffset; offset += HEADER_BYTES_PER_WORD) {
            bitCount += Long.bitCount(Bytes.getLong(data, offset + Long.BYTES));
        }
        codeBitCount = bitCount;
        fieldCount = PageLayout.countFields(bitCount);
        headStep = PageLayout.getHeadStep(bitCount, hasSuffixes);
        leafCount = ((page.rowCount() - 1) >>> leafShift) + 1;
        groupCount = ((leafCount - 1) >>> PageLayout.GROUP_SHIFT) + 1;
        prefixOffset = fencesOffset + Integer.BYTES * groupCount;
        nodeLength = PageLayout.getNodeLength(fieldCount);
        nodesPosition = page.getHeaderOffset() + page.headerLength();
    }

    long getNodePosition(int groupIndex) {
        return nodesPosition + (long) groupIndex * nodeLength;
    }

    /** Returns the length of a field of one leaf. */
    int getFieldLength(int bitWidth) {
        return bitWidth << (leafShift - PageLayout.MIN_LEAF_SHIFT);
    }

    /** Compares the key's first bytes with the prefix of the page's keys. */
    int comparePrefix(byte[] key, int start, int end) {
        return prefixLength == 0
                ? 0
                : Arrays.compareUnsigned(
                        key,
                        start,
                        Math.min(end, start + prefixLength),
                        data,
                        prefixOffset,
                        prefixOffset + prefixLength);
    }

    /** Sets the fields from {@code code[codeStart]} on, and returns false if the key's bytes after the prefix differ from those of all of the page's keys. */
    boolean encodeKey(byte[] key, int start, int end, long[] code, int codeStart) {
        int position = start + prefixLength;
        int packedEnd = start + packedLength;
        long mismatches = 0;
        long field = 0;
        int fieldBitCount = 0;
        int fieldIndex = codeStart;
        for (int offset = wordsOffset; offset < fencesOffset; offset += HEADER_BYTES_PER_WORD) {
            long word = position < packedEnd
                    ? KeyIndexEncoder.readWord(key, position, end)
                    : Math.min(end - start, packedLength);
            position += Long.BYTES;
            long letterOffsets = Bytes.getLong(data, offset + 2 * Long.BYTES);
            if (letterOffsets != 0) {
                long encodedWord = HexDigits.encodeWord(word, letterOffsets);
                mismatches |= HexDigits.decodeWord(encodedWord, letterOffsets) ^ word;
                word = encodedWord;
            }
            long varyingBits = Bytes.getLong(data, offset + Long.BYTES);
            mismatches |= (word & ~varyingBits) ^ Bytes.getLong(data, offset);
            long bits = Long.compress(word, varyingBits);
            int bitCount = Long.bitCount(varyingBits);
            int overflowCount = fieldBitCount + bitCount - Long.SIZE;
            if (overflowCount < 0) {
                field = field << bitCount | bits;
                fieldBitCount += bitCount;
            } else {
                code[fieldIndex++] = field << -fieldBitCount | bits >>> overflowCount;
                field = bits & ((1L << overflowCount) - 1);
                fieldBitCount = overflowCount;
            }
        }
        code[fieldIndex] = field;
        return mismatches == 0 && (hasSuffixes || end <= packedEnd);
    }

    /** Replaces the content of {@code key} with all but the suffix. Overwrites code, which has two more elements. */
    void decodeKey(long[] code, ByteOutput key) {
        // The last field is shifted so that its first bits are its highest, as in the others.
        code[fieldCount - 1] <<= -codeBitCount;
        key.setSize(0);
        key.writeBytes(data, prefixOffset, prefixLength);
        long word = 0;
        int bitCount = 0;
        for (int offset = wordsOffset; offset < fencesOffset; offset += HEADER_BYTES_PER_WORD) {
            long varyingBits = Bytes.getLong(data, offset + Long.BYTES);
            long nextBits =
                    (code[bitCount / Long.SIZE] << bitCount) | (code[bitCount / Long.SIZE + 1] >>> 1 >>> ~bitCount);
            word = HexDigits.decodeWord(
                    Bytes.getLong(data, offset) | Long.expand(nextBits >>> -Long.bitCount(varyingBits), varyingBits),
                    Bytes.getLong(data, offset + 2 * Long.BYTES));
            key.writeLong(Long.reverseBytes(word));
            bitCount += Long.bitCount(varyingBits);
        }
        // The last word is the length of the key without its suffix.
        key.setSize((int) word);
    }

    /** Returns the leading bits of {@code head}, in the form of the groups' fences. */
    long computeFence(long head) {
        long distance = Long.compareUnsigned(head, firstHead) < 0 ? 0 : (head - firstHead) >>> fenceShift;
        return distance >>> (Integer.SIZE - 1) == 0 ? distance : Integer.MAX_VALUE;
    }

    int getFence(int groupIndex) {
        return Bytes.getInt(data, fencesOffset + Integer.BYTES * groupIndex);
    }

    /** Returns the last group whose fence is below {@code fence}, or 0. */
    int findLastGroupBelow(long fence) {
        int groupIndex = 0;
        for (int length = groupCount; length > 1; length -= length >>> 1) {
            groupIndex += (length >>> 1) & (int) ((getFence(groupIndex + (length >>> 1)) - fence) >> 63);
        }
        return groupIndex;
    }
}
