package io.mergepool.storage.scan;

/** The arrays that one scan reuses for every window. Each getter returns at least {@code length} elements. */
public final class ScanBuffers {
    private static final long[] NO_LONGS = new long[0];
    private static final int[] NO_INTS = new int[0];
    private static final boolean[] NO_BOOLEANS = new boolean[0];

    private int[] selection = NO_INTS;
    private long[] values = NO_LONGS;
    private int[] codes = NO_INTS;
    private boolean[] nulls = NO_BOOLEANS;

    /** Rounds up to a power of two, so that windows of rising sizes cause few allocations. */
    private static int computeCapacity(int length) {
        return Math.max(length, Integer.highestOneBit(length - 1) << 1);
    }

    int[] getSelection(int length) {
        if (selection.length < length) {
            selection = new int[computeCapacity(length)];
        }
        return selection;
    }

    public long[] getValues(int length) {
        if (values.length < length) {
            values = new long[computeCapacity(length)];
        }
        return values;
    }

    public int[] getCodes(int length) {
        if (codes.length < length) {
            codes = new int[computeCapacity(length)];
        }
        return codes;
    }

    public boolean[] getNulls(int length) {
        if (nulls.length < length) {
            nulls = new boolean[computeCapacity(length)];
        }
        return nulls;
    }
}
