package io.mergepool.shard.write;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * A node refuses writes while its un-compacted backlog is at any of these limits.
 *
 * @param maxBytes counts the estimated heap size of rows
 * @param maxFileCount counts each shard's delta files and sorted runs, both beyond the first
 */
public record BacklogBound(long maxRowCount, long maxBytes, long maxFileCount) {
    public static final long DEFAULT_MAX_ROW_COUNT = 20_000_000;
    public static final long DEFAULT_MAX_FILE_COUNT = 8192;

    public BacklogBound {
        checkArgument(
                maxRowCount > 0 && maxBytes > 0 && maxFileCount > 0,
                "Expected a positive backlog bound: maxRowCount=%s, maxBytes=%s, maxFileCount=%s",
                maxRowCount,
                maxBytes,
                maxFileCount);
    }
}
