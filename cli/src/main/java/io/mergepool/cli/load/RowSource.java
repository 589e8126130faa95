package io.mergepool.cli.load;

import java.io.Closeable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The rows of an input file. Methods throw InvalidInputException for a defect at {@link #getPosition}. */
interface RowSource extends Closeable {
    /**
     * Stores the next row in {@code values}, which arrives filled with null and is indexed as {@link ColumnMatcher#matchColumn} says. A value is
     * a String to parse, or a typed Java object. Returns false at the end.
     */
    boolean readRow(@Nullable Object[] values) throws IOException;

    /** Returns the number of the line or row being read. */
    long getPosition();

    /** Returns text such as "line 7". Thread-safe. */
    default String describePosition(long position) {
        return "line " + position;
    }

    /** Returns the fraction of the file that has been read. */
    double getProgress();

    /** Returns whether the file's layout is one that locales with a decimal comma write. */
    default boolean suggestsDecimalComma() {
        return false;
    }
}
