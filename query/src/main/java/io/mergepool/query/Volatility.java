package io.mergepool.query;

/** What a second evaluation of a statement could produce differently, apart from the rows that it changes. */
public enum Volatility {
    NONE,
    /** The values of columns outside the key, through the current time. */
    VALUES,
    /** The keys too, or anything at all because the statement reads a table. */
    KEYS
}
