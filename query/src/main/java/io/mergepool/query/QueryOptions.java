package io.mergepool.query;

import java.time.Duration;

/**
 * The owner and the limits of one query.
 *
 * @param sql is only shown to operators
 * @param memoryLimitBytes applies on each node
 * @param timeout excludes the time that the result waits to be read
 */
public record QueryOptions(String tenantName, String sql, long memoryLimitBytes, Duration timeout) {}
