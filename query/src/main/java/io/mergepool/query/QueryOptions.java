package io.mergepool.query;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The owner and the limits of one query.
 *
 * @param sql is only shown to operators
 * @param memoryLimitBytes applies on each node
 * @param timeout excludes the time that the result waits to be read
 * @param statement the change of which the query is a part, if any
 * @param reads receives the position and the scans of the query, if they are needed
 */
public record QueryOptions(
        QueryCaller caller,
        String sql,
        long memoryLimitBytes,
        Duration timeout,
        @Nullable RunningStatement statement,
        @Nullable ReadTracker reads) {
    public QueryOptions(String tenantName, String sql, long memoryLimitBytes, Duration timeout) {
        this(QueryCaller.createInternal(tenantName), sql, memoryLimitBytes, timeout);
    }

    public QueryOptions(QueryCaller caller, String sql, long memoryLimitBytes, Duration timeout) {
        this(caller, sql, memoryLimitBytes, timeout, null, null);
    }

    public String tenantName() {
        return caller.tenantName();
    }
}
