package io.mergepool.format.parquet;

import io.airlift.compress.v3.xxhash.XxHash64JavaHasher;
import io.mergepool.format.ColumnType;
import io.mergepool.format.encoding.Bytes;
import io.mergepool.format.encoding.FastHash;
import io.mergepool.format.encoding.Prefetcher;
import io.mergepool.format.encoding.VectorKernels;
import io.mergepool.format.encoding.VectorSupport;
import io.mergepool.format.vector.ColumnBuffer;
import io.mergepool.protocol.ScalarValue;
import io.mergepool.protocol.TypeKind;
import java.util.Arrays;
import java.util.List;

/**
 * Parquet's split block Bloom filter over whole keys. A single-column key has Parquet's hash, so that other readers can
 * use the filter. Any other key has the cheaper {@link FastHash} of each column in turn.
 */
final class KeyBloomFilter {
    private static final int BLOCK_BYTES = 32;
    private static final int MIN_BITS_PER_KEY = 8;
    private static final int[] SALTS = {
        0x47b6137b, 0x44974d91, 0x8824ad5b, 0xa2b7289d, 0x705495c7, 0x2df1424b, 0x9efc4947, 0x5c6bfb31
    };

    private static final long SEED = 0x2545F4914F6CDD1DL;

    private final ColumnType[] keyTypes;
    private final boolean isStandard;
    private long[] hashes = new long[0];
    private int hashCount;

    KeyBloomFilter(BaseFileLayout layout) {
        keyTypes = layout.keyColumnIndexes().stream().map(layout::getType).toArray(ColumnType[]::new);
        isStandard = keyTypes.length == 1 && keyTypes[0].kind() != TypeKind.BOOLEAN;
    }

    /** Returns whether other Parquet readers can use the filter for the key column. */
    boolean isStandard() {
        return isStandard;
    }

    /** Adds the keys at {@code selection[start, start + count)}. */
    void addKeys(List<ColumnBuffer> keyColumns, int[] selection, int start, int count) {
        if (hashCount + count > hashes.length) {
            hashes = Arrays.copyOf(hashes, Math.max(hashCount + count, Math.min(2 * hashes.length, 1 << 20)));
        }
        Arrays.fill(hashes, hashCount, hashCount + count, SEED);
        for (int keyIndex = 0; keyIndex < keyTypes.length; keyIndex++) {
            if (keyTypes[keyIndex].isBytes()) {
                long[] slices = new long[Prefetcher.BATCH_SIZE];
                for (int offset = 0; offset < count; offset += slices.length) {
                    int batchCount = Math.min(slices.length, count - offset);
                    keyColumns.get(keyIndex).gatherSlices(selection, start + offset, batchCount, slices);
                    hashStrings(keyColumns.get(keyIndex).getData(), slices, batchCount, hashCount + offset);
                }
            } else {
                hashLongs(keyColumns.get(keyIndex).getValues(), selection, start, count);
            }
        }
        hashCount += count;
    }

    private void hashStrings(byte[] data, long[] slices, int count, int firstHash) {
        long previousSlice = -1;
        long previousSeed = 0;
        long hash = 0;
        for (int index = 0; index < count; index++) {
            long slice = slices[index];
            long seed = hashes[firstHash + index];
            // A leading key column repeats one dictionary entry for many rows.
            if (slice != previousSlice || seed != previousSeed) {
                hash = hashBytes(data, ColumnBuffer.getSliceStart(slice), ColumnBuffer.getSliceLength(slice), seed);
                previousSlice = slice;
                previousSeed = seed;
            }
            hashes[firstHash + index] = hash;
        }
    }

    private void hashLongs(long[] values, int[] selection, int start, int count) {
        if (isStandard && !BaseFileLayout.isInt32(keyTypes[0])) {
            long[] target = hashes;
            int first = hashCount;
            for (int index = 0; index < count; index++) {
                target[first + index] = values[selection[start + index]];
            }
            // A loop of its own, so that the JIT compiler vectorizes it.
            for (int index = first; index < first + count; index++) {
                target[index] = XxHash64JavaHasher.hash(target[index], 0);
            }
            return;
        }
        for (int index = 0; index < count; index++) {
            hashes[hashCount + index] = hashLong(values[selection[start + index]], hashes[hashCount + index]);
        }
    }

    private long hashBytes(byte[] data, int start, int length, long seed) {
        return isStandard
                ? XxHash64JavaHasher.hash(data, start, length, 0)
                : FastHash.hashLong(FastHash.hashBytes(data, start, length, seed), SEED);
    }

    private long hashLong(long value, long seed) {
        if (!isStandard) {
            return FastHash.hashLong(FastHash.hashLong(value, seed), SEED);
        }
        if (!BaseFileLayout.isInt32(keyTypes[0])) {
            return XxHash64JavaHasher.hash(value, 0);
        }
        byte[] plainValue = new byte[Integer.BYTES];
        Bytes.setInt(plainValue, 0, (int) value);
        return hashBytes(plainValue, 0, plainValue.length, seed);
    }

    /** Returns the hash of the normalized key at {@code data[start]}, whose columns are all longs. Thread-safe. */
    long hashNormalizedKey(byte[] data, int start) {
        long hash = SEED;
        for (int keyIndex = 0; keyIndex < keyTypes.length; keyIndex++) {
            hash = hashLong(Bytes.getBigEndianLong(data, start + keyIndex * Long.BYTES) ^ Long.MIN_VALUE, hash);
        }
        return hash;
    }

    /** Thread-safe. */
    long hashKey(List<ScalarValue> values) {
        long hash = SEED;
        for (int keyIndex = 0; keyIndex < keyTypes.length; keyIndex++) {
            byte[] bytes = values.get(keyIndex).getBytesValue().toByteArray();
            hash = keyTypes[keyIndex].isBytes()
                    ? hashBytes(bytes, 0, bytes.length, hash)
                    : hashLong(values.get(keyIndex).getLongValue(), hash);
        }
        return hash;
    }

    /**
     * Returns the bit set of the keys added since the last call. Its length is a power of two, as Arrow requires, or 0
     * if that would exceed {@code maxLength}.
     */
    byte[] finishBitSet(long maxLength) {
        int minLength = Math.max(BLOCK_BYTES, hashCount * MIN_BITS_PER_KEY / Byte.SIZE);
        int length = Integer.highestOneBit(minLength - 1) << 1;
        byte[] bitSet = new byte[length > maxLength ? 0 : length];
        if (bitSet.length > 0) {
            insertHashes(bitSet);
        }
        hashCount = 0;
        return bitSet;
    }

    private void insertHashes(byte[] bitSet) {
        if (VectorSupport.IS_ENABLED) {
            VectorKernels.insertHashes(hashes, hashCount, SALTS, bitSet);
            return;
        }
        for (int index = 0; index < hashCount; index++) {
            long hash = hashes[index];
            int offset = getBlockOffset(bitSet, hash);
            for (int wordIndex = 0; wordIndex < SALTS.length; wordIndex += 2) {
                int position = offset + wordIndex * Integer.BYTES;
                Bytes.setLong(bitSet, position, Bytes.getLong(bitSet, position) | getWordPairMask(hash, wordIndex));
            }
        }
    }

    static boolean mightContain(byte[] bitSet, long hash) {
        int offset = getBlockOffset(bitSet, hash);
        long missingBits = 0;
        for (int wordIndex = 0; wordIndex < SALTS.length; wordIndex += 2) {
            missingBits |=
                    getWordPairMask(hash, wordIndex) & ~Bytes.getLong(bitSet, offset + wordIndex * Integer.BYTES);
        }
        return missingBits == 0;
    }

    private static int getBlockOffset(byte[] bitSet, long hash) {
        return (int) (((hash >>> 32) * (bitSet.length / BLOCK_BYTES)) >>> 32) * BLOCK_BYTES;
    }

    private static long getWordPairMask(long hash, int wordIndex) {
        return (1L << (((int) hash * SALTS[wordIndex]) >>> 27))
                | (1L << 32 << (((int) hash * SALTS[wordIndex + 1]) >>> 27));
    }
}
