package io.mergepool.storage.scan;

/** Assigns consecutive numbers to the distinct pairs of a group and the code of a further group column. */
final class GroupPairs {
    private static final int MAX_TABLE_LENGTH = 1 << 16;

    private final LongIndex pairs = new LongIndex(0);

    /** Element {@code group << codeBitCount | code} is the pair's number + 1, or 0. It saves hashing small pairs. */
    private int[] table = new int[0];

    private int codeBitCount;

    int getSize() {
        return pairs.getSize();
    }

    /** Returns the group in the upper 32 bits and the code in the lower 32 bits. */
    long getPair(int number) {
        return pairs.getValue(number);
    }

    /** Excludes the table, whose size is bounded. */
    long getMemoryBytes() {
        return pairs.getMemoryBytes();
    }

    /** Replaces {@code groups[i]} with the number of its pair with {@code codes[i]}, which is below codeCount. */
    void encodePairs(int[] groups, int[] codes, int count, int codeCount) {
        int bitCount = Integer.SIZE - Integer.numberOfLeadingZeros(codeCount);
        if (bitCount != codeBitCount && count > 0) {
            codeBitCount = bitCount;
            table = new int[(int) Math.min(MAX_TABLE_LENGTH, 256L << bitCount)];
        }
        int[] numbers = table;
        for (int index = 0; index < count; index++) {
            long slot = (long) groups[index] << bitCount | codes[index];
            int number = slot < numbers.length ? numbers[(int) slot] - 1 : -1;
            if (number < 0) {
                number = pairs.addValue((long) groups[index] << Integer.SIZE | codes[index]);
                if (slot < numbers.length) {
                    numbers[(int) slot] = number + 1;
                }
            }
            groups[index] = number;
        }
    }
}
