package io.mergepool.format.key;

import io.mergepool.format.encoding.Bytes;
import io.mergepool.format.vector.BytesVector;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;

/** Comparison and hashing of normalized keys that are slices of larger arrays. */
public final class Keys {
    /** Random, so that no input can be built to collide. A hash must not leave its process: use a fingerprint. */
    private static final long SEED = ThreadLocalRandom.current().nextLong();

    private static final long FINGERPRINT_SEED = 0x2545F4914F6CDD1DL;

    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    @SuppressWarnings("UnusedVariable")
    private static long loadedSum;

    private Keys() {}

    /** Keeps the compiler from removing the loads of {@code sum}, whose purpose is to prefetch. Almost never writes. */
    public static void keepLoads(long sum) {
        if (sum == SEED) {
            loadedSum = sum;
        }
    }

    /** Compares as unsigned bytes. Faster than {@link Arrays#compareUnsigned} for keys of a few words. */
    public static int compare(byte[] left, int leftStart, int leftEnd, byte[] right, int rightStart, int rightEnd) {
        int commonLength = Math.min(leftEnd - leftStart, rightEnd - rightStart);
        for (int offset = 0; offset < commonLength; offset += Long.BYTES) {
            long leftWord = Bytes.getPaddedLong(left, leftStart + offset, commonLength - offset);
            long rightWord = Bytes.getPaddedLong(right, rightStart + offset, commonLength - offset);
            if (leftWord != rightWord) {
                return Long.compareUnsigned(Long.reverseBytes(leftWord), Long.reverseBytes(rightWord));
            }
        }
        return (leftEnd - leftStart) - (rightEnd - rightStart);
    }

    /** Returns whether {@code data[start, end)} is below the exclusive {@code bound}; an empty bound is unlimited. */
    public static boolean isBelowBound(byte[] data, int start, int end, byte[] bound) {
        return bound.length == 0 || compare(data, start, end, bound, 0, bound.length) < 0;
    }

    public static long[] computeHashes(BytesVector keys, int keyCount) {
        long[] hashes = new long[keyCount];
        for (int index = 0; index < keyCount; index++) {
            hashes[index] = computeHash(keys.data(), keys.offsets()[index], keys.offsets()[index + 1]);
        }
        return hashes;
    }

    public static long computeHash(byte[] data, int start, int end) {
        return computeSeededHash(SEED, data, start, end);
    }

    /** Returns a hash that is equal in every process and release. Input can be built to collide, so it must not index a table. */
    public static long computeFingerprint(byte[] data, int start, int end) {
        return computeSeededHash(FINGERPRINT_SEED, data, start, end);
    }

    private static long computeSeededHash(long seed, byte[] data, int start, int end) {
        long hash = seed;
        int position = start;
        for (; position + Long.BYTES <= end; position += Long.BYTES) {
            hash = mixBits(hash ^ Bytes.getLong(data, position));
        }
        return (position == end ? hash : mixBits(hash ^ Bytes.getPaddedLong(data, position, end - position)))
                * MULTIPLIER;
    }

    public static long computeHash(long value) {
        return mixBits(value ^ SEED) * MULTIPLIER;
    }

    private static long mixBits(long word) {
        return (word * MULTIPLIER) ^ Math.multiplyHigh(word, MULTIPLIER);
    }

    public static int getCommonPrefixLength(byte[] left, byte[] right) {
        int mismatchIndex = Arrays.mismatch(left, right);
        return mismatchIndex < 0 ? left.length : mismatchIndex;
    }
}
