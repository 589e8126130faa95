package io.mergepool.merge;

import io.mergepool.format.encoding.Prefetcher;
import io.mergepool.format.vector.ColumnBuffer;

/** Consecutive rows of one input, read one column at a time in any order. The columns are those of a base file. */
interface RowSlice {
    int getRowCount();

    /** Returns whether the slice starts with dictionary codes in this byte string column. */
    boolean hasDictionary(int columnIndex);

    /** Returns about the largest size that adjacent rows have on average, or an upper bound, without reading the rows. */
    long estimateMaxRowBytes();

    void readColumnInto(int columnIndex, ColumnBuffer buffer);

    /** May load what {@link #readColumnInto} reads first into the CPU's cache. */
    default void prefetchColumn(int columnIndex, Prefetcher prefetcher) {}
}
