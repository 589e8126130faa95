package io.mergepool.storage.column;

/** The SQL order of fixed-width values. */
public final class ValueOrder {
    private static final long NAN_BITS = Double.doubleToLongBits(Double.NaN);

    private ValueOrder() {}

    /** Returns the bits of a DOUBLE with -0.0 replaced by 0.0 and every NaN by one NaN. */
    public static long normalizeDouble(long bits) {
        double value = Double.longBitsToDouble(bits);
        return Double.isNaN(value) ? NAN_BITS : value == 0 ? 0 : bits;
    }

    /** Returns a long whose signed order is that of the values; NaN is the largest DOUBLE. */
    public static long toSortKey(long value, boolean isDouble) {
        if (!isDouble) {
            return value;
        }
        long bits = normalizeDouble(value);
        return bits ^ ((bits >> 63) >>> 1);
    }

    /** Returns the value, normalized if it is a DOUBLE, whose sort key is {@code key}. */
    public static long fromSortKey(long key, boolean isDouble) {
        return isDouble ? key ^ ((key >> 63) >>> 1) : key;
    }
}
