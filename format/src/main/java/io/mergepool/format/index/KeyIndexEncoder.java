package io.mergepool.format.index;

import static io.mergepool.format.index.PageLayout.MAX_KEY_WORD_COUNT;

import io.mergepool.format.encoding.ByteOutput;
import io.mergepool.format.encoding.Bytes;
import io.mergepool.format.index.PageWriter.KeyBytes;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.format.vector.ColumnBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Encodes pages of the key index, one after another. For one thread.
 *
 * <p>After the prefix that a page's keys share, a key is read as big-endian words. Its <em>code</em> concatenates the
 * bits of those words that vary within the page, so codes have the order of the keys and lose nothing. A code is cut
 * into <em>fields</em> of 64 bits. The first, the <em>head</em>, ascends. The rows are divided into
 * <em>groups</em> of 16 <em>leaves</em>. The header, and then the <em>node</em> of a group, lead a search to one leaf.
 */
public final class KeyIndexEncoder {
    private final boolean hasFilters;
    private final long[] words;
    private final long[] hashes;
    private final int[] keyOffsets;
    private final List<long[]> fields = new ArrayList<>();
    private final ByteOutput normalizedKeys = new ByteOutput(0);
    private final ByteOutput wordParameters = new ByteOutput(0);
    private final PageWriter pageWriter;

    private int rowCount;
    private int codeBitCount;

    /** @param hasFilters false for files in which a search is expected to find its key */
    public KeyIndexEncoder(int maxRowCount, boolean hasFilters) {
        this(maxRowCount, hasFilters, new TreePageWriter());
    }

    public KeyIndexEncoder(int maxRowCount, boolean hasFilters, PageWriter pageWriter) {
        this.pageWriter = pageWriter;
        this.hasFilters = hasFilters;
        this.words = new long[maxRowCount];
        this.hashes = new long[hasFilters ? maxRowCount : 0];
        this.keyOffsets = new int[maxRowCount + 1];
        fields.add(new long[maxRowCount]);
    }

    /** Returns the last page that was encoded. */
    public ByteOutput getPageBytes() {
        return pageWriter.getOutput();
    }

    /**
     * Encodes the strictly ascending keys at {@code selection[start, start + count)}, at least one.
     *
     * @param offset the position within the key index at which the caller stores the page
     */
    public KeyIndexPage encodePage(
            KeyCodec keyCodec, List<ColumnBuffer> keyColumns, int[] selection, int start, int count, long offset) {
        if (keyCodec.getFixedLength() < 0 || keyColumns.size() > MAX_KEY_WORD_COUNT) {
            keyCodec.encodeSelectedKeys(keyColumns, selection, start, count, normalizedKeys, keyOffsets);
            return encodePage(normalizedKeys.getData(), keyOffsets, count, offset);
        }
        beginPage(count);
        int hashCount = hasFilters ? count : 0;
        Arrays.fill(hashes, 0, hashCount, KeyBloomFilter.startHash(keyColumns.size()));
        for (ColumnBuffer column : keyColumns) {
            long[] values = column.getValues();
            for (int index = 0; index < count; index++) {
                words[index] = values[selection[start + index]] ^ Long.MIN_VALUE;
            }
            for (int index = 0; index < hashCount; index++) {
                hashes[index] = KeyBloomFilter.addWord(hashes[index], words[index]);
            }
            appendWords(0);
        }
        for (int index = 0; index < hashCount; index++) {
            hashes[index] = KeyBloomFilter.finishHash(hashes[index]);
        }
        writeWordParameters(keyCodec.getFixedLength(), 0, 0);
        return writePage(KeyBytes.NONE, offset);
    }

    /** Encodes the first {@code count} normalized keys of {@code data}, which ascend strictly. */
    public KeyIndexPage encodePage(byte[] data, int[] offsets, int count, long offset) {
        beginPage(count);
        for (int index = 0; hasFilters && index < count; index++) {
            hashes[index] = KeyBloomFilter.hashKey(data, offsets[index], offsets[index + 1]);
        }
        int prefixLength = count == 1
                ? offsets[1] - offsets[0]
                : Arrays.mismatch(data, offsets[0], offsets[1], data, offsets[count - 1], offsets[count]);
        int packedLength = prefixLength + Long.BYTES * chooseWordCount(offsets, prefixLength);
        for (int position = prefixLength; position < packedLength; position += Long.BYTES) {
            appendKeyBytes(data, offsets, position);
        }
        int suffixBytes = 0;
        for (int index = 0; index < count; index++) {
            int length = offsets[index + 1] - offsets[index];
            words[index] = Math.min(length, packedLength);
            suffixBytes += Math.max(0, length - packedLength);
        }
        appendWords(0);
        return writePage(new KeyBytes(data, offsets, prefixLength, packedLength, suffixBytes), offset);
    }

    private void beginPage(int count) {
        rowCount = count;
        codeBitCount = 0;
        wordParameters.setSize(0);
        Arrays.fill(fields.getFirst(), 0, count, 0);
    }

    /** Every code is as wide as the longest, so the ends of unusually long keys become suffixes. */
    private int chooseWordCount(int[] offsets, int prefixLength) {
        int maxLength = 0;
        for (int index = 0; index < rowCount; index++) {
            maxLength = Math.max(maxLength, offsets[index + 1] - offsets[index]);
        }
        int meanLength = Math.ceilDiv(offsets[rowCount] - offsets[0], rowCount);
        int length = Math.min(maxLength, meanLength + (meanLength - prefixLength) / 4) - prefixLength;
        return Math.min(MAX_KEY_WORD_COUNT, Math.ceilDiv(length, Long.BYTES));
    }

    /** Returns up to 8 bytes of {@code data[start, end)} as a big-endian word that is padded with zeros. */
    static long readWord(byte[] data, int start, int end) {
        return start < end ? Long.reverseBytes(Bytes.getPaddedLong(data, start, end - start)) : 0;
    }

    private void appendKeyBytes(byte[] data, int[] offsets, int position) {
        for (int index = 0; index < rowCount; index++) {
            words[index] = readWord(data, offsets[index] + position, offsets[index + 1]);
        }
        long letterOffsets = HexDigits.findLetterOffsets(words, rowCount);
        for (int index = 0; index < rowCount; index++) {
            words[index] = HexDigits.encodeWord(words[index], letterOffsets);
        }
        appendWords(letterOffsets);
    }

    /** Appends the varying bits of each row's element of words to its code. */
    private void appendWords(long letterOffsets) {
        long firstWord = words[0];
        long varyingBits = 0;
        for (int index = 0; index < rowCount; index++) {
            varyingBits |= words[index] ^ firstWord;
        }
        writeWordParameters(firstWord & ~varyingBits, varyingBits, letterOffsets);
        long overflowingBits = selectOverflowingBits(varyingBits, codeBitCount);
        appendBits(varyingBits & ~overflowingBits);
        appendBits(overflowingBits);
    }

    /** Returns the lowest of {@code varyingBits}, for which the last field of a code of codeBitCount bits has no space. */
    private static long selectOverflowingBits(long varyingBits, int codeBitCount) {
        int overflowCount = Math.max(0, codeBitCount % Long.SIZE + Long.bitCount(varyingBits) - Long.SIZE);
        return Long.expand((1L << overflowCount) - 1, varyingBits);
    }

    private void appendBits(long mask) {
        if (mask == 0) {
            return;
        }
        if (fields.size() == codeBitCount / Long.SIZE) {
            fields.add(new long[words.length]);
        }
        long[] field = fields.get(codeBitCount / Long.SIZE);
        long retainedBits = codeBitCount % Long.SIZE == 0 ? 0 : -1;
        int bitCount = Long.bitCount(mask);
        for (int index = 0; index < rowCount; index++) {
            field[index] = ((field[index] & retainedBits) << bitCount) | Long.compress(words[index], mask);
        }
        codeBitCount += bitCount;
    }

    private void writeWordParameters(long constantBits, long varyingBits, long letterOffsets) {
        wordParameters.writeLong(constantBits);
        wordParameters.writeLong(varyingBits);
        wordParameters.writeLong(letterOffsets);
    }

    private KeyIndexPage writePage(KeyBytes keys, long offset) {
        return pageWriter.writePage(
                new PageWriter.Codes(rowCount, fields, codeBitCount, wordParameters, keys), hashes, offset);
    }
}
