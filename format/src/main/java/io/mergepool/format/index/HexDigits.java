package io.mergepool.format.index;

/**
 * Replaces hexadecimal digits among the 8 bytes of a word with their values, which keeps the order of words.
 *
 * <p>A byte of <em>letterOffsets</em> is 0 at a position that is left as it is. Otherwise it is the distance from the
 * character after '9' to 'a' or to 'A'.
 */
final class HexDigits {
    private static final long LOW_BITS = 0x0101_0101_0101_0101L;
    private static final long LOW_NIBBLES = 0x0F * LOW_BITS;
    private static final long LOWER_CASE_OFFSET = 'a' - '9' - 1;
    private static final long UPPER_CASE_OFFSET = 'A' - '9' - 1;

    private HexDigits() {}

    /** Returns the letterOffsets of the positions at which all of {@code words[0, count)} have a digit of one case. */
    static long findLetterOffsets(long[] words, int count) {
        long lowerCaseMismatches = 0;
        long upperCaseMismatches = 0;
        for (int index = 0; index < count; index++) {
            long values = computeValues(words[index]);
            long letterBits = findLetters(values);
            long upperCaseMismatch = (values + '0' * LOW_BITS + (letterBits << 3) - letterBits) ^ words[index];
            upperCaseMismatches |= upperCaseMismatch;
            lowerCaseMismatches |= upperCaseMismatch ^ (letterBits << 5);
        }
        long letterOffsets = 0;
        for (int shift = 0; shift < Long.SIZE; shift += Byte.SIZE) {
            if ((byte) (lowerCaseMismatches >>> shift) == 0) {
                letterOffsets |= LOWER_CASE_OFFSET << shift;
            } else if ((byte) (upperCaseMismatches >>> shift) == 0) {
                letterOffsets |= UPPER_CASE_OFFSET << shift;
            }
        }
        return letterOffsets;
    }

    /** {@link #decodeWord} restores {@code word} only if it has digits at the positions of letterOffsets. */
    static long encodeWord(long word, long letterOffsets) {
        long digitMask = (letterOffsets & LOW_BITS) * 0xFF;
        return (word & ~digitMask) | (computeValues(word) & digitMask);
    }

    static long decodeWord(long encodedWord, long letterOffsets) {
        long digitBits = letterOffsets & LOW_BITS;
        return encodedWord + '0' * digitBits + ((findLetters(encodedWord & LOW_NIBBLES) * 0xFF) & letterOffsets);
    }

    /** A letter has bit 6 set, and its value is its low nibble plus 9. */
    private static long computeValues(long word) {
        long letterBits = (word >>> 6) & LOW_BITS;
        return ((word & LOW_NIBBLES) + (letterBits << 3) + letterBits) & LOW_NIBBLES;
    }

    /** Returns 1 in each byte whose value, at most 15, is at least 10. */
    private static long findLetters(long values) {
        return ((values + 6 * LOW_BITS) >>> 4) & LOW_BITS;
    }
}
