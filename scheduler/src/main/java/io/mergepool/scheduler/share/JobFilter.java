package io.mergepool.scheduler.share;

/** Selects the queued jobs that compete for one kind of capacity, and what they would occupy. */
public enum JobFilter {
    /** Short jobs, which overlap with the other jobs of an executor. */
    SHORT,
    /** The other jobs, for a whole slot. */
    LONG,
    /** Any job, for a whole slot. Short ones take one only while no executor has memory left to overlap them. */
    ALL
}
