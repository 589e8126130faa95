package io.mergepool.format.encoding;

/** A 64-bit multiply-and-fold hash. Stored key filters depend on its values. */
public final class FastHash {
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    private FastHash() {}

    public static long hashLong(long value, long seed) {
        long word = value ^ seed;
        return (word * MULTIPLIER) ^ Math.multiplyHigh(word, MULTIPLIER);
    }

    public static long hashBytes(byte[] data, int start, int length, long seed) {
        long hash = hashLong(length, seed);
        if (length <= Long.BYTES) {
            return hashLong(Bytes.getPaddedLong(data, start, length), hash);
        }
        int lastWordStart = start + length - Long.BYTES;
        for (int position = start; position < lastWordStart; position += Long.BYTES) {
            hash = hashLong(Bytes.getLong(data, position), hash);
        }
        return hashLong(Bytes.getLong(data, lastWordStart), hash);
    }
}
