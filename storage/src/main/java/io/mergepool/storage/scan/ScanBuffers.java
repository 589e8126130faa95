package io.mergepool.storage.scan;

import java.util.function.LongConsumer;

/** The arrays of a vector that is rewritten for every batch. Each getter returns at least {@code length} elements. */
public final class ScanBuffers {
    private static final long[] NO_LONGS = new long[0];
    private static final int[] NO_INTS = new int[0];
    private static final boolean[] NO_BOOLEANS = new boolean[0];

    /** Smaller arrays are no larger than the objects that hold them. */
    private static final int MIN_RESERVED_BYTES = 256;

    private final LongConsumer reserveBytes;
    private int[] selection = NO_INTS;
    private long[] values = NO_LONGS;
    private int[] codes = NO_INTS;
    private boolean[] nulls = NO_BOOLEANS;

    public ScanBuffers() {
        this(_ -> {});
    }

    /** @param reserveBytes is called before an array grows, and may throw */
    public ScanBuffers(LongConsumer reserveBytes) {
        this.reserveBytes = reserveBytes;
    }

    /** Rounds up to a power of two, so that batches of rising sizes cause few allocations. */
    private int reserveCapacity(int length, int previousCapacity, int elementBytes) {
        int capacity = Math.max(length, Integer.highestOneBit(length - 1) << 1);
        long addedBytes = (long) (capacity - previousCapacity) * elementBytes;
        if (addedBytes >= MIN_RESERVED_BYTES) {
            reserveBytes.accept(addedBytes);
        }
        return capacity;
    }

    public int[] getSelection(int length) {
        if (selection.length < length) {
            selection = new int[reserveCapacity(length, selection.length, Integer.BYTES)];
        }
        return selection;
    }

    public long[] getValues(int length) {
        if (values.length < length) {
            values = new long[reserveCapacity(length, values.length, Long.BYTES)];
        }
        return values;
    }

    public int[] getCodes(int length) {
        if (codes.length < length) {
            codes = new int[reserveCapacity(length, codes.length, Integer.BYTES)];
        }
        return codes;
    }

    public boolean[] getNulls(int length) {
        if (nulls.length < length) {
            nulls = new boolean[reserveCapacity(length, nulls.length, 1)];
        }
        return nulls;
    }
}
