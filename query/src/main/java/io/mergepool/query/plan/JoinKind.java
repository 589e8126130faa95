package io.mergepool.query.plan;

/** What a join returns. A RIGHT JOIN is planned as a LEFT one with its inputs exchanged. */
public enum JoinKind {
    /** These three return the left columns, then the right ones. */
    INNER,
    LEFT,
    FULL,
    /** The left rows that have a match. */
    SEMI,
    /** The left rows that have no match. */
    ANTI,
    /** Every left row, then a BOOLEAN, never NULL, that says whether it has a match. */
    MARK
}
