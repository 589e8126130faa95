package io.mergepool.node.query;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Context;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.node.catalog.Catalog;
import io.mergepool.node.rpc.Futures;
import io.mergepool.query.QueryCaller;
import io.mergepool.query.QueryOptions;
import io.mergepool.query.QueryRunner;
import io.mergepool.query.RunningStatement;
import io.mergepool.query.StartedQuery;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.execution.QueryEngine;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.query.plan.TableStatistics;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/**
 * Runs queries on the group. While a shard is moving or its owner is unreachable, it reads the placement again and
 * repeats a query that has returned no row, within a {@link QueryRetryWindow}.
 */
public final class GroupQueryRunner implements QueryRunner {
    /** Queries that resume together would hold up the writes. */
    private static final Duration RESUME_INTERVAL = Duration.ofMillis(1);

    private static final int MAX_RESUME_INTERVAL_COUNT = 200;

    private static final int MAX_CACHED_TABLE_COUNT = 1000;

    /** Statistics last a millisecond for this many rows, so a small table's growth is noticed at once. */
    private static final int ROWS_PER_CACHED_MILLISECOND = 200;

    private static final int MAX_CACHED_MILLIS = 60_000;
    private static final Duration MAX_STATISTICS_AGE = Duration.ofMinutes(10);

    private final QueryEngine engine;
    private final Catalog catalog;
    private final Consumer<String> tenantRefresher;

    /** @param localRowCount the rows of this node's shards at the time */
    private record CachedStatistics(TableStatistics statistics, long localRowCount, long expiryNanos) {}

    private final Cache<Long, CachedStatistics> statisticsByTableId = Caffeine.newBuilder()
            .maximumSize(MAX_CACHED_TABLE_COUNT)
            .expireAfterWrite(MAX_STATISTICS_AGE)
            .executor(Runnable::run)
            .build();

    /** @param tenantRefresher starts to read the catalog of the tenant whose name it is given */
    public GroupQueryRunner(QueryEngine engine, Catalog catalog, Consumer<String> tenantRefresher) {
        this.tenantRefresher = tenantRefresher;
        this.engine = engine;
        this.catalog = catalog;
    }

    @Override
    public BatchIterator executeQuery(PlanNode plan, QueryOptions options) {
        return runOnOwners(options, (listed, usedTime) -> engine.executeQuery(plan, listed, usedTime));
    }

    @Override
    public CompletableFuture<StartedQuery> startQuery(PlanNode plan, QueryOptions options) {
        return engine.startQuery(plan, options)
                .thenApply(query -> query.withCompletion(() -> {
                    Iterator<StartedQuery> firstAttempt = List.of(query).iterator();
                    return runOnOwners(
                            options,
                            (listed, usedTime) -> firstAttempt.hasNext()
                                    ? firstAttempt.next().awaitResult()
                                    : engine.executeQuery(plan, listed, usedTime));
                }));
    }

    @Override
    public RunningStatement registerStatement(QueryCaller caller, String sql) {
        return engine.registerStatement(caller, sql);
    }

    @Override
    public TableStatistics getStatistics(QueryCaller caller, TableDefinition table) {
        CachedStatistics cached = statisticsByTableId.getIfPresent(table.tableId());
        if (cached != null && System.nanoTime() - cached.expiryNanos < 0) {
            return cached.statistics;
        }
        // The local shards are a sample that shows without a round trip that the size has changed by less than a tenth.
        long localRowCount = engine.countLocalRows(table);
        if (cached != null && 10 * Math.abs(localRowCount - cached.localRowCount) < cached.localRowCount) {
            return cached.statistics;
        }
        TableStatistics statistics = runOnOwners(
                new QueryOptions(
                        caller, "(statistics of " + table.name() + ")", Long.MAX_VALUE, Futures.REQUEST_TIMEOUT),
                (listed, _) -> engine.readStatistics(table, listed));
        Duration lifetime = Duration.ofMillis(
                Math.clamp(statistics.rowCount() / ROWS_PER_CACHED_MILLISECOND, 2000, MAX_CACHED_MILLIS));
        statisticsByTableId.put(
                table.tableId(),
                new CachedStatistics(statistics, localRowCount, System.nanoTime() + lifetime.toNanos()));
        return statistics;
    }

    /**
     * Lists the query under one id during and between its attempts.
     *
     * @param attempt receives options with a statement, and the part of the timeout that earlier attempts have used
     */
    private <T> T runOnOwners(QueryOptions options, BiFunction<QueryOptions, Duration, T> attempt) {
        if (options.statement() != null) {
            return repeatAttempts(options, options.statement(), attempt);
        }
        try (RunningStatement query = engine.registerStatement(options.queryId(), options.caller(), options.sql())) {
            return repeatAttempts(options.withStatement(query), query, attempt);
        }
    }

    private <T> T repeatAttempts(
            QueryOptions options, RunningStatement statement, BiFunction<QueryOptions, Duration, T> attempt) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        QueryRetryWindow window = new QueryRetryWindow(options.timeout());
        boolean hasWaitedInFull = false;
        for (int retryIndex = 0; ; retryIndex++) {
            Duration startTime = stopwatch.elapsed();
            try {
                T result = attempt.apply(options, window.getUsedTime());
                if (hasWaitedInFull) {
                    catalog.wakeWaiters();
                }
                return result;
            } catch (MergepoolException error) {
                boolean isRetryable = error.getCode() == ErrorCode.NOT_OWNER
                        || (error.getCode() == ErrorCode.UNAVAILABLE
                                && !(error.getCause() instanceof GroupQueryCluster.BrokenLinkException)
                                && !(error.getCause() instanceof QueryEngine.FaultTimeoutException));
                if (!isRetryable || Context.current().isCancelled()) {
                    throw error;
                }
                statement.checkNotCancelled();
                catalog.checkStoreAccess();
                if (!window.allowsRetry(startTime, stopwatch.elapsed(), error)) {
                    throw new MergepoolException(
                            ErrorCode.UNAVAILABLE,
                            "A shard of the query was unavailable for %d s: %s"
                                    .formatted(Futures.REQUEST_TIMEOUT.toSeconds(), error.getMessage()),
                            error);
                }
                // The refresh is not awaited, so the deadline applies even while the store is unreachable.
                var _ = catalog.refreshSnapshot();
                tenantRefresher.accept(options.tenantName());
                int waiterCount = Math.min(MAX_RESUME_INTERVAL_COUNT, catalog.getWaiterCount());
                // Some of the waiting queries are due soon, and the first to succeed wakes the others.
                hasWaitedInFull = !QueryBackoff.awaitAttempt(
                        retryIndex,
                        delay -> catalog.awaitChange(delay).join(),
                        catalog::getWaiterCount,
                        ThreadLocalRandom.current());
                if (!hasWaitedInFull) {
                    Uninterruptibles.sleepUninterruptibly(RESUME_INTERVAL.multipliedBy(
                            ThreadLocalRandom.current().nextInt(waiterCount + 1)));
                }
                statement.checkNotCancelled();
            }
        }
    }
}
