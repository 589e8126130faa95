package io.mergepool.common;

/** What nodes and clients share about an ingest that stores nothing, and reports how many of its rows are a repeat. */
public final class RepeatSearches {
    /** The ingest option that selects a search, with the value {@code true}. */
    public static final String OPTION_NAME = "find_repeat";

    /** Besides all batches of the call, each prefix of up to this many batches is looked up. */
    public static final int MAX_PREFIX_BATCH_COUNT = 256;

    private RepeatSearches() {}
}
