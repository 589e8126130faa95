package io.mergepool.storage.cache;

import java.util.stream.IntStream;

/** Polynomials over GF(2) modulo the CRC32C generator. The highest bit of an int is the coefficient of x^0. */
final class Crc32cArithmetic {
    private static final int GENERATOR = 0x82f63b78;

    /** Element n is x^(8 * 2^n), by which appending 2^n bytes multiplies a checksum. */
    private static final int[] LENGTH_FACTORS = IntStream.iterate(
                    Integer.MIN_VALUE >>> Byte.SIZE, factor -> multiplyPolynomials(factor, factor))
            .limit(Integer.SIZE)
            .toArray();

    private Crc32cArithmetic() {}

    /** Returns the CRC32C of a prefix followed by a suffix of {@code suffixLength} bytes. */
    static int combineChecksums(int prefixChecksum, int suffixChecksum, int suffixLength) {
        int product = prefixChecksum;
        for (int bits = suffixLength; bits != 0; bits &= bits - 1) {
            product = multiplyPolynomials(product, LENGTH_FACTORS[Integer.numberOfTrailingZeros(bits)]);
        }
        return product ^ suffixChecksum;
    }

    private static int multiplyPolynomials(int left, int right) {
        int product = 0;
        for (int bits = left, term = right; bits != 0; bits <<= 1) {
            product ^= term & (bits >> 31);
            term = (term >>> 1) ^ (GENERATOR & -(term & 1));
        }
        return product;
    }
}
