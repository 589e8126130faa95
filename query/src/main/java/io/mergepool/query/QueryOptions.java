package io.mergepool.query;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * The owner and the limits of one query.
 *
 * @param sql is only shown to operators
 * @param memoryLimitBytes applies on each node
 * @param timeout excludes the time that the result waits to be read
 * @param queryId by which operators see and cancel all attempts of the query
 * @param statement has that id, and is cancelled with the query
 * @param reads receives the position and the scans of the query, if they are needed. Once it has a position, the query reads there or
 *     fails with a CONFLICT
 * @param heldTables if there are any, the plan is not run, and the result keeps them readable at that position until it is closed
 */
public record QueryOptions(
        QueryCaller caller,
        String sql,
        long memoryLimitBytes,
        Duration timeout,
        long queryId,
        @Nullable RunningStatement statement,
        @Nullable ReadTracker reads,
        List<TableDefinition> heldTables) {
    public QueryOptions(String tenantName, String sql, long memoryLimitBytes, Duration timeout) {
        this(QueryCaller.createInternal(tenantName), sql, memoryLimitBytes, timeout);
    }

    public QueryOptions(QueryCaller caller, String sql, long memoryLimitBytes, Duration timeout) {
        this(caller, sql, memoryLimitBytes, timeout, ThreadLocalRandom.current().nextLong(), null, null, List.of());
    }

    public QueryOptions withStatement(RunningStatement newStatement) {
        return new QueryOptions(
                caller, sql, memoryLimitBytes, timeout, newStatement.getStatementId(), newStatement, reads, heldTables);
    }

    public String tenantName() {
        return caller.tenantName();
    }
}
