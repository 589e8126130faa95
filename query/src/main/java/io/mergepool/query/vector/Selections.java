package io.mergepool.query.vector;

import org.jspecify.annotations.Nullable;

/** Operations on arrays of row indexes. A target may be the same array as {@code rows}. */
public final class Selections {
    private Selections() {}

    /** Stores {@code selection[rows[i]]} in {@code target[i]}, and returns target. */
    public static int[] composeRows(int[] selection, int[] rows, int count, int[] target) {
        for (int index = 0; index < count; index++) {
            target[index] = selection[rows[index]];
        }
        return target;
    }

    /** Keeps {@code rows[i]} where {@code flags[i] == keptValue}, and returns their number. Absent flags are false. */
    public static int selectByFlags(
            boolean @Nullable [] flags, boolean keptValue, int[] rows, int count, int[] target) {
        if (flags == null) {
            System.arraycopy(rows, 0, target, 0, count);
            return keptValue ? 0 : count;
        }
        int keptCount = 0;
        for (int index = 0; index < count; index++) {
            target[keptCount] = rows[index];
            keptCount += flags[index] == keptValue ? 1 : 0;
        }
        return keptCount;
    }

    /** Returns 1 if {@code left < right} as unsigned numbers, and otherwise 0, without a branch. */
    public static int isBelow(long left, long right) {
        return (int) (((~left & right) | (~(left ^ right) & (left - right))) >>> 63);
    }
}
