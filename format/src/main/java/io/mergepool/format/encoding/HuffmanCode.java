package io.mergepool.format.encoding;

import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;

/** A prefix code for ASCII characters, in the canonical form of RFC 8878, section 4.2.1. Immutable. */
final class HuffmanCode {
    static final int SYMBOL_COUNT = 128;
    /** An entry holds the code's length in this many low bits, and the code above them. */
    static final int LENGTH_BITS = 4;
    /** The entry of a character without a code. No other entry is negative. */
    static final short ABSENT = Short.MIN_VALUE;

    private static final int MAX_CODE_LENGTH = 11;

    /** By character. */
    final short[] entries = new short[SYMBOL_COUNT];
    /** The Huffman_Tree_Description, with directly stored weights. */
    final byte[] description;

    /** @param counts by character, of which at least two must be positive */
    HuffmanCode(int[] counts) {
        int[] lengths = computeLengths(counts, 1);
        for (int minCount = 2; findMax(lengths) > MAX_CODE_LENGTH; minCount *= 2) {
            lengths = computeLengths(counts, minCount);
        }
        Arrays.fill(entries, ABSENT);
        int maxLength = findMax(lengths);
        int lastSymbol = 0;
        for (int length = maxLength, code = 0; length > 0; length--, code >>>= 1) {
            for (int symbol = 0; symbol < SYMBOL_COUNT; symbol++) {
                if (lengths[symbol] == length) {
                    entries[symbol] = (short) (code++ << LENGTH_BITS | length);
                    lastSymbol = Math.max(lastSymbol, symbol);
                }
            }
        }
        // The last symbol's weight is implied.
        description = new byte[1 + Math.ceilDiv(lastSymbol, 2)];
        description[0] = (byte) (127 + lastSymbol);
        for (int symbol = 0; symbol < lastSymbol; symbol++) {
            int weight = lengths[symbol] == 0 ? 0 : maxLength + 1 - lengths[symbol];
            description[1 + symbol / 2] |= (byte) (symbol % 2 == 0 ? weight << 4 : weight);
        }
    }

    private static int findMax(int[] values) {
        return Arrays.stream(values).max().orElseThrow();
    }

    /** Returns the depths in Huffman's tree. Raising the positive counts to {@code minCount} makes it shallower. */
    private static int[] computeLengths(int[] counts, int minCount) {
        long[] nodeCounts = new long[2 * SYMBOL_COUNT];
        int[] parents = new int[nodeCounts.length];
        PriorityQueue<Integer> roots = new PriorityQueue<>(Comparator.comparingLong(node -> nodeCounts[node]));
        for (int symbol = 0; symbol < SYMBOL_COUNT; symbol++) {
            if (counts[symbol] > 0) {
                nodeCounts[symbol] = Math.max(counts[symbol], minCount);
                roots.add(symbol);
            }
        }
        int nodeCount = SYMBOL_COUNT;
        for (; roots.size() > 1; nodeCount++) {
            int left = roots.remove();
            int right = roots.remove();
            nodeCounts[nodeCount] = nodeCounts[left] + nodeCounts[right];
            parents[left] = nodeCount;
            parents[right] = nodeCount;
            roots.add(nodeCount);
        }
        int[] depths = new int[nodeCount];
        for (int node = nodeCount - 2; node >= 0; node--) {
            depths[node] = parents[node] == 0 ? 0 : depths[parents[node]] + 1;
        }
        return Arrays.copyOf(depths, SYMBOL_COUNT);
    }
}
