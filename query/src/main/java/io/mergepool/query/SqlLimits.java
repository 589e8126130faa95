package io.mergepool.query;

import io.mergepool.common.ValueLimits;
import java.time.Duration;

/**
 * Resource limits of one node's SQL service.
 *
 * @param queryMemoryBytes memory that one statement may hold in joins, sorts, groups and subqueries
 * @param queryTimeout execution time of one statement, not counting the time it waits for the client to read
 * @param idleTimeout time after which a stream that the client neither reads nor writes is ended
 */
public record SqlLimits(long queryMemoryBytes, Duration queryTimeout, Duration idleTimeout) {
    /** The decoded size of one atomic write, and the size of gRPC message that the server must accept. */
    public static final int MAX_WRITE_BYTES = 64 << 20;

    public static final int MAX_VALUE_BYTES = ValueLimits.MAX_VALUE_BYTES;
    public static final int MAX_KEY_VALUE_BYTES = ValueLimits.MAX_KEY_VALUE_BYTES;
    public static final int MAX_RESULT_COLUMN_COUNT = 4096;
    public static final int MAX_SYNTAX_NODE_COUNT = 200_000;
    public static final int MAX_SQL_LENGTH = 4 << 20;
    public static final int MAX_NAME_LENGTH = 128;
    public static final int MAX_PARENTHESIS_DEPTH = 64;
    public static final int MAX_EXPRESSION_DEPTH = 256;

    public SqlLimits {
        if (queryMemoryBytes <= 0) {
            throw new IllegalArgumentException("Expected queryMemoryBytes > 0: queryMemoryBytes=" + queryMemoryBytes);
        }
        if (!queryTimeout.isPositive() || !idleTimeout.isPositive()) {
            throw new IllegalArgumentException(
                    "Expected positive timeouts: queryTimeout=%s, idleTimeout=%s".formatted(queryTimeout, idleTimeout));
        }
    }

    /** Returns the defaults. */
    public static SqlLimits createDefault() {
        return new SqlLimits(Runtime.getRuntime().maxMemory() / 3, Duration.ofMinutes(5), Duration.ofMinutes(10));
    }
}
