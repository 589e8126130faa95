package io.mergepool.format.index;

import io.mergepool.format.RandomAccessSource;
import io.mergepool.format.encoding.ByteOutput;
import io.mergepool.format.encoding.Bytes;
import io.mergepool.format.encoding.FastHash;
import java.util.Arrays;

/**
 * A split block Bloom filter of one page's keys. A block has seven 32-bit words, in each of which a key sets one bit, and
 * its own checksum, so that a test reads and verifies only 32 bytes.
 */
public final class KeyBloomFilter {
    public static final int BLOCK_BYTES = 32;

    /** 8 bits a key, for about 3% false positives. */
    private static final int KEYS_PER_BLOCK = 28;

    /** The low bits of a hash select the bits of the words, and the others select the block. */
    private static final int BIT_SELECTOR_BITS = 7 * 5;

    private static final long SEED = 0x2545F4914F6CDD1DL;

    private KeyBloomFilter() {}

    /** Returns the hash of the normalized key {@code key[start, end)}. Stored data depends on this function. */
    public static long hashKey(byte[] key, int start, int end) {
        return finishHash(FastHash.hashBytes(key, start, end - start, SEED));
    }

    /** With {@link #addWord} and {@link #finishHash}, computes {@link #hashKey} for a key of whole big-endian words. */
    static long startHash(int wordCount) {
        return FastHash.hashLong((long) wordCount * Long.BYTES, SEED);
    }

    static long addWord(long hash, long word) {
        return FastHash.hashLong(Long.reverseBytes(word), hash);
    }

    static long finishHash(long hash) {
        return FastHash.hashLong(hash, SEED);
    }

    /** Appends the filter of {@code hashes[0, count)} and returns its block count. */
    static int writeFilter(long[] hashes, int count, long pageOffset, ByteOutput output) {
        int blockCount = Math.ceilDiv(count, KEYS_PER_BLOCK);
        int start = output.getSize();
        int end = start + blockCount * BLOCK_BYTES;
        byte[] data = output.reserve(end - start);
        Arrays.fill(data, start, end, (byte) 0);
        for (int index = 0; index < count; index++) {
            long hash = hashes[index];
            int offset = start + getBlockOffset(hash, blockCount);
            Bytes.setLong(data, offset, Bytes.getLong(data, offset) | getWordPairBits(hash));
            Bytes.setLong(data, offset + 8, Bytes.getLong(data, offset + 8) | getWordPairBits(hash >>> 10));
            Bytes.setLong(data, offset + 16, Bytes.getLong(data, offset + 16) | getWordPairBits(hash >>> 20));
            Bytes.setInt(data, offset + 24, Bytes.getInt(data, offset + 24) | (1 << (int) (hash >>> 30)));
        }
        for (int offset = start; offset < end; offset += BLOCK_BYTES) {
            ChecksummedSection.setChecksum(data, offset, BLOCK_BYTES, pageOffset);
        }
        output.setSize(end);
        return blockCount;
    }

    /**
     * Returns false only if the page has no key with {@code hash}. Overwrites {@code buffer}.
     *
     * @throws io.mergepool.common.MergepoolException CORRUPT_DATA if the block is damaged
     */
    public static boolean mightContain(RandomAccessSource source, KeyIndexPage page, long hash, ByteOutput buffer) {
        if (page.filterBlockCount() == 0) {
            return true;
        }
        long position = page.offset() + getBlockOffset(hash, page.filterBlockCount());
        return testBlock(ChecksummedSection.readSection(source, page, position, BLOCK_BYTES, buffer), 0, hash) != 0;
    }

    /** Returns 1 if the block at {@code data[offset]} has all bits of hash, and otherwise 0. */
    static int testBlock(byte[] data, int offset, long hash) {
        long missingBits = (getWordPairBits(hash) & ~Bytes.getLong(data, offset))
                | (getWordPairBits(hash >>> 10) & ~Bytes.getLong(data, offset + 8))
                | (getWordPairBits(hash >>> 20) & ~Bytes.getLong(data, offset + 16))
                | ((1 << (int) (hash >>> 30)) & ~Bytes.getInt(data, offset + 24));
        return Long.numberOfTrailingZeros(missingBits) >>> 6;
    }

    static int getBlockOffset(long hash, int blockCount) {
        return (int) (((hash >>> BIT_SELECTOR_BITS) * blockCount) >>> (Long.SIZE - BIT_SELECTOR_BITS)) * BLOCK_BYTES;
    }

    private static long getWordPairBits(long selectors) {
        return (1L << (selectors & 31)) | (1L << ((selectors >>> 5) | 32));
    }
}
