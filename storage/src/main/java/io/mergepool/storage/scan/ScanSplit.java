package io.mergepool.storage.scan;

import java.util.Iterator;

/** A part of an unordered scan that one thread reads. Immutable. */
public interface ScanSplit {
    /** Returns an upper bound. */
    int getRowCount();

    /** Returns windows, possibly empty ones, each of which invalidates the previous one. */
    Iterator<RowWindow> readWindows(ScanContext context);
}
