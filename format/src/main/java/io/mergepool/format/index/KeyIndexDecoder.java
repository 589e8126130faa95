package io.mergepool.format.index;

import static io.mergepool.format.index.KeyIndexPage.HEADER_BYTES_PER_WORD;
import static io.mergepool.format.index.KeyIndexPage.HEADER_WORDS_OFFSET;
import static io.mergepool.format.index.KeyIndexPage.MAX_BLOCK_SHIFT;
import static io.mergepool.format.index.KeyIndexPage.MAX_KEY_WORD_COUNT;

import io.mergepool.format.RandomAccessSource;
import io.mergepool.format.encoding.BitPacking;
import io.mergepool.format.encoding.ByteInput;
import io.mergepool.format.encoding.ByteOutput;
import io.mergepool.format.encoding.Bytes;
import io.mergepool.format.key.Keys;
import java.util.Arrays;

/**
 * Searches one page of the key index at a time, in the form that {@link KeyIndexEncoder} describes. It reads the header
 * and single blocks, and fails with CORRUPT_DATA if one is damaged. Rows are numbered within the page. For one thread.
 */
public final class KeyIndexDecoder {
    private static final int MAX_FIELD_COUNT = MAX_KEY_WORD_COUNT + 1;
    private static final RandomAccessSource NO_SOURCE = RandomAccessSource.wrap(new byte[0]);
    private static final KeyIndexPage NO_PAGE = new KeyIndexPage(0, 0, 0, 0, 0);

    /** Takes a range of the source. */
    public interface RangeConsumer {
        void acceptRange(long offset, int length);
    }

    private final ByteOutput header = new ByteOutput(0);
    private final ByteOutput block = new ByteOutput(0);
    /** The fields of the key that is being searched or decoded. */
    private final long[] code = new long[MAX_FIELD_COUNT + 1];

    private final long[] heads = new long[1 << MAX_BLOCK_SHIFT];
    private final long[] fieldBases = new long[MAX_FIELD_COUNT];
    private final int[] fieldOffsets = new int[MAX_FIELD_COUNT];
    private final int[] fieldBitWidths = new int[MAX_FIELD_COUNT];
    /** The start and the end in block of each row's suffix. */
    private final int[] suffixBounds = new int[2 << MAX_BLOCK_SHIFT];

    private RandomAccessSource source = NO_SOURCE;
    private KeyIndexPage page = NO_PAGE;
    private int blockShift;
    private int fenceShift;
    private boolean hasSuffixes;
    private int prefixLength;
    private int packedLength;
    private int codeBitCount;
    private int blockCount;
    private int fencesOffset;
    private int blockEndsOffset;
    private int prefixOffset;
    private int loadedBlockIndex;

    /** Reads the header of {@code newPage}. After a failure, no page is open. */
    public void openPage(RandomAccessSource newSource, KeyIndexPage newPage) {
        source = newSource;
        page = newPage;
        loadedBlockIndex = -1;
        byte[] data = readSection(page.getHeaderOffset(), page.headerLength(), header);
        int wordCount = data[0];
        blockShift = data[1];
        fenceShift = data[2];
        hasSuffixes = data[3] != 0;
        prefixLength = Bytes.getInt(data, Integer.BYTES);
        packedLength = prefixLength + Long.BYTES * (wordCount - 1);
        blockCount = ((page.rowCount() - 1) >>> blockShift) + 1;
        fencesOffset = HEADER_WORDS_OFFSET + HEADER_BYTES_PER_WORD * wordCount;
        blockEndsOffset = fencesOffset + Integer.BYTES * blockCount;
        prefixOffset = blockEndsOffset + Integer.BYTES * blockCount;
        codeBitCount = 0;
        for (int offset = HEADER_WORDS_OFFSET; offset < fencesOffset; offset += HEADER_BYTES_PER_WORD) {
            codeBitCount += Long.bitCount(Bytes.getLong(data, offset + Long.BYTES));
        }
    }

    private byte[] readSection(long position, int length, ByteOutput buffer) {
        byte[] data = buffer.reserve(length);
        source.read(position, data, 0, length);
        ChecksummedSection.verifyChecksum(data, 0, length, page);
        return data;
    }

    /** Returns the row that has the whole normalized key {@code key[start, end)}, or -1. */
    public int findRow(byte[] key, int start, int end) {
        long fence = computeFence(key, start, end);
        if (fence < 0) {
            return -1;
        }
        int suffixStart = Math.min(end, start + packedLength);
        // A block whose fence equals the key's may start on either side of the key.
        int lastBlock = findLastBlockBelow(fence + 1);
        int firstBlock = getFence(lastBlock) < fence ? lastBlock : findLastBlockBelow(fence);
        while (firstBlock < lastBlock) {
            int middle = (firstBlock + lastBlock + 1) >>> 1;
            loadBlock(middle);
            if (compareRow(0, key, suffixStart, end) <= 0) {
                firstBlock = middle;
            } else {
                lastBlock = middle - 1;
            }
        }
        loadBlock(firstBlock);
        int rowCount = getBlockRowCount(firstBlock);
        for (int index = countHeadsBelow(code[0], rowCount); index < rowCount; index++) {
            int order = compareRow(index, key, suffixStart, end);
            if (order >= 0) {
                return order == 0 ? (firstBlock << blockShift) + index : -1;
            }
        }
        return -1;
    }

    /** Passes on the block that {@link #findRow} will probably read for the same key, if it will read any. */
    public void locateBlock(byte[] key, int start, int end, RangeConsumer consumer) {
        long fence = computeFence(key, start, end);
        if (fence >= 0) {
            int blockIndex = findLastBlockBelow(fence + 1);
            consumer.acceptRange(getBlockOffset(blockIndex), getBlockLength(blockIndex));
        }
    }

    /** Sets code and returns the leading bits of its head, or returns -1 if the page cannot have the key. */
    private long computeFence(byte[] key, int start, int end) {
        if (!encodeKey(key, start, end)) {
            return -1;
        }
        long firstHead = Bytes.getLong(header.getData(), 2 * Integer.BYTES);
        long fence = (code[0] - firstHead) >>> fenceShift;
        return Long.compareUnsigned(code[0], firstHead) < 0 || fence > Integer.MAX_VALUE ? -1 : Math.max(-1, fence);
    }

    /** {@code blockIndex} may be the block count. */
    private long getBlockOffset(int blockIndex) {
        return page.getHeaderOffset()
                + page.headerLength()
                + (blockIndex == 0
                        ? 0
                        : Bytes.getInt(header.getData(), blockEndsOffset + Integer.BYTES * (blockIndex - 1)));
    }

    private int getBlockLength(int blockIndex) {
        return (int) (getBlockOffset(blockIndex + 1) - getBlockOffset(blockIndex));
    }

    /** Sets code, or returns false if the key has none because it differs from all of the page's keys. */
    private boolean encodeKey(byte[] key, int start, int end) {
        byte[] data = header.getData();
        int position = start + prefixLength;
        if (position > end || !Arrays.equals(key, start, position, data, prefixOffset, prefixOffset + prefixLength)) {
            return false;
        }
        long mismatches = 0;
        int bitCount = 0;
        code[0] = 0;
        for (int offset = HEADER_WORDS_OFFSET; offset < fencesOffset; offset += HEADER_BYTES_PER_WORD) {
            long word = position < start + packedLength
                    ? KeyIndexEncoder.readWord(key, position, end)
                    : Math.min(end - start, packedLength);
            long varyingBits = Bytes.getLong(data, offset + Long.BYTES);
            long letterOffsets = Bytes.getLong(data, offset + 2 * Long.BYTES);
            long encodedWord = HexDigits.encodeWord(word, letterOffsets);
            mismatches |= (HexDigits.decodeWord(encodedWord, letterOffsets) ^ word)
                    | ((encodedWord & ~varyingBits) ^ Bytes.getLong(data, offset));
            long overflowingBits = KeyIndexEncoder.selectOverflowingBits(varyingBits, bitCount);
            long fittingBits = varyingBits & ~overflowingBits;
            int fieldIndex = bitCount / Long.SIZE;
            code[fieldIndex] =
                    (code[fieldIndex] << Long.bitCount(fittingBits)) | Long.compress(encodedWord, fittingBits);
            code[fieldIndex + 1] = Long.compress(encodedWord, overflowingBits);
            bitCount += Long.bitCount(varyingBits);
            position += Long.BYTES;
        }
        return mismatches == 0 && (hasSuffixes || end - start <= packedLength);
    }

    private int getFence(int blockIndex) {
        return Bytes.getInt(header.getData(), fencesOffset + Integer.BYTES * blockIndex);
    }

    /** Returns the last block whose fence is below {@code fence}, or 0. */
    private int findLastBlockBelow(long fence) {
        int blockIndex = 0;
        for (int length = blockCount; length > 1; length -= length / 2) {
            blockIndex += (length / 2) & (int) ((getFence(blockIndex + length / 2) - fence) >> 63);
        }
        return blockIndex;
    }

    private int countHeadsBelow(long head, int rowCount) {
        int count = 0;
        while (count < rowCount && Long.compareUnsigned(heads[count], head) < 0) {
            count++;
        }
        return count;
    }

    private int getBlockRowCount(int blockIndex) {
        return Math.min(1 << blockShift, page.rowCount() - (blockIndex << blockShift));
    }

    private void loadBlock(int blockIndex) {
        if (blockIndex == loadedBlockIndex) {
            return;
        }
        loadedBlockIndex = -1;
        int length = getBlockLength(blockIndex);
        byte[] data = readSection(getBlockOffset(blockIndex), length, block);
        ByteInput input = new ByteInput(data, 0, length);
        int rowCount = getBlockRowCount(blockIndex);
        for (int fieldIndex = 0; fieldIndex == 0 || fieldIndex * Long.SIZE < codeBitCount; fieldIndex++) {
            fieldBitWidths[fieldIndex] = input.readByte();
            fieldBases[fieldIndex] = input.readVarint();
            fieldOffsets[fieldIndex] = input.consume(BitPacking.getPackedLength(rowCount, fieldBitWidths[fieldIndex]));
        }
        for (int index = 0; hasSuffixes && index < rowCount; index++) {
            suffixBounds[2 * index] = input.consume(input.readVarint());
            suffixBounds[2 * index + 1] = input.getPosition();
        }
        BitPacking.unpack(data, fieldOffsets[0], fieldBitWidths[0], 0, 0, heads, 0, rowCount);
        long minDifference = KeyIndexEncoder.getMinHeadDifference(codeBitCount, hasSuffixes);
        long head = fieldBases[0] - minDifference;
        for (int index = 0; index < rowCount; index++) {
            head += heads[index] + minDifference;
            heads[index] = head;
        }
        loadedBlockIndex = blockIndex;
    }

    /** Returns a field other than the head of a row of the loaded block. */
    private long getField(int fieldIndex, int rowInBlock) {
        int bitWidth = fieldBitWidths[fieldIndex];
        return fieldBases[fieldIndex]
                + (bitWidth == 0
                        ? 0
                        : BitPacking.getValue(block.getData(), fieldOffsets[fieldIndex], bitWidth, rowInBlock));
    }

    /** Compares a row of the loaded block with the key that has code and the suffix {@code key[suffixStart, end)}. */
    private int compareRow(int rowInBlock, byte[] key, int suffixStart, int end) {
        int order = Long.compareUnsigned(heads[rowInBlock], code[0]);
        for (int fieldIndex = 1; order == 0 && fieldIndex * Long.SIZE < codeBitCount; fieldIndex++) {
            order = Long.compareUnsigned(getField(fieldIndex, rowInBlock), code[fieldIndex]);
        }
        return order != 0 || !hasSuffixes
                ? order
                : Keys.compare(
                        block.getData(),
                        suffixBounds[2 * rowInBlock],
                        suffixBounds[2 * rowInBlock + 1],
                        key,
                        suffixStart,
                        end);
    }

    /** Replaces the content of {@code key} with the normalized key of a row. */
    public void readKey(int rowIndex, ByteOutput key) {
        loadBlock(rowIndex >>> blockShift);
        int rowInBlock = rowIndex & ((1 << blockShift) - 1);
        // Each field is shifted so that its next bits are its highest.
        for (int fieldIndex = 0; fieldIndex * Long.SIZE < codeBitCount; fieldIndex++) {
            code[fieldIndex] = (fieldIndex == 0 ? heads[rowInBlock] : getField(fieldIndex, rowInBlock))
                    << Math.max(0, (fieldIndex + 1) * Long.SIZE - codeBitCount);
        }
        byte[] data = header.getData();
        key.setSize(0);
        key.writeBytes(data, prefixOffset, prefixLength);
        long word = 0;
        int bitCount = 0;
        for (int offset = HEADER_WORDS_OFFSET; offset < fencesOffset; offset += HEADER_BYTES_PER_WORD) {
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
        if (hasSuffixes) {
            int start = suffixBounds[2 * rowInBlock];
            key.writeBytes(block.getData(), start, suffixBounds[2 * rowInBlock + 1] - start);
        }
    }

    /** Returns the first row whose key is at least {@code bound}, any byte string, or the row count. Overwrites key. */
    public int findLowerBound(byte[] bound, ByteOutput key) {
        // If bound has a code, the two ends of the block at its fence are probed first, so that one block is read.
        long fence = computeFence(bound, 0, bound.length);
        int likelyStartRow = fence < 0 ? page.rowCount() : findLastBlockBelow(fence + 1) << blockShift;
        int likelyLastRow = likelyStartRow + (1 << blockShift) - 1;
        int low = 0;
        for (int high = page.rowCount(); low < high; ) {
            int likelyRow = low <= likelyStartRow ? likelyStartRow : likelyLastRow;
            int rowIndex = low <= likelyRow && likelyRow < high ? likelyRow : (low + high) >>> 1;
            readKey(rowIndex, key);
            if (Keys.compare(key.getData(), 0, key.getSize(), bound, 0, bound.length) < 0) {
                low = rowIndex + 1;
            } else {
                high = rowIndex;
            }
        }
        return low;
    }
}
