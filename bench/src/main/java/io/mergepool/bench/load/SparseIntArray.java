package io.mergepool.bench.load;

import io.netty.util.collection.IntObjectHashMap;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * An unbounded int array whose memory follows the number of assigned elements, so that the generator can model hundreds
 * of millions of preloaded keys. A page is a hash table until many of its elements are assigned. Not thread-safe.
 */
final class SparseIntArray {
    private static final int PAGE_BITS = 14;
    static final int PAGE_LENGTH = 1 << PAGE_BITS;

    /** With more entries, a hash table is about as large as an array. */
    private static final int MAX_SPARSE_ENTRY_COUNT = PAGE_LENGTH / 16;

    private final IntUnaryOperator getInitialValue;
    private final IntObjectHashMap<IntObjectHashMap<Integer>> sparsePages = new IntObjectHashMap<>();
    private int[] @Nullable [] densePages = new int[0][];

    /** @param getInitialValue gives the value at an index that was never assigned */
    SparseIntArray(IntUnaryOperator getInitialValue) {
        this.getInitialValue = getInitialValue;
    }

    private int @Nullable [] findDensePage(int index) {
        return index >>> PAGE_BITS < densePages.length ? densePages[index >>> PAGE_BITS] : null;
    }

    int getValue(int index) {
        int[] densePage = findDensePage(index);
        if (densePage != null) {
            return densePage[index & (PAGE_LENGTH - 1)];
        }
        IntObjectHashMap<Integer> sparsePage = sparsePages.get(index >>> PAGE_BITS);
        Integer value = sparsePage == null ? null : sparsePage.get(scatterIndex(index));
        return value == null ? getInitialValue.applyAsInt(index) : value;
    }

    void setValue(int index, int value) {
        int[] densePage = findDensePage(index);
        if (densePage != null) {
            densePage[index & (PAGE_LENGTH - 1)] = value;
            return;
        }
        int pageIndex = index >>> PAGE_BITS;
        IntObjectHashMap<Integer> sparsePage = sparsePages.computeIfAbsent(pageIndex, _ -> new IntObjectHashMap<>());
        sparsePage.put(scatterIndex(index), (Integer) value);
        if (sparsePage.size() > MAX_SPARSE_ENTRY_COUNT) {
            int[] values = new int[PAGE_LENGTH];
            Arrays.setAll(values, offset -> getValue(pageIndex * PAGE_LENGTH + offset));
            densePages = Arrays.copyOf(densePages, Math.max(densePages.length, pageIndex + 1));
            densePages[pageIndex] = values;
            sparsePages.remove(pageIndex);
        }
    }

    /** A bijection. The hash table does not mix its keys, and consecutive ones would form long probe sequences. */
    private static int scatterIndex(int index) {
        return Integer.rotateLeft(index * 0x9E3779B9, Integer.SIZE / 2);
    }
}
