package io.mergepool.node.routing;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.EventLoop;
import io.mergepool.common.MergepoolException;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Limits the rate of the writes that this node sends to the log while they saturate its CPUs and queries are running. Each tenant has a
 * leaky bucket, and the non-empty ones drain at equal parts of the limit. See docs/backpressure.md and journal/write-throttle.md. Thread-safe.
 */
public final class WriteThrottle {
    private record Waiter(long cost, long arrivalNanos, CompletableFuture<Void> admission) {}

    private static final class Bucket {
        final Queue<Waiter> waiters = new ArrayDeque<>();
        /** The cost of the admitted writes that has not drained yet. */
        double level;
    }

    // Costs are in narrow rows.
    private static final long REQUEST_COST = 32;
    private static final long BYTES_PER_COST = 256;

    /** About a fifth of what a core can ingest. Fewer writes are not the cause of a delay. */
    private static final double MIN_RATE_PER_PROCESSOR = 25_000;

    private static final Duration TICK_INTERVAL = Duration.ofMillis(5);

    /** Limits the burst after a pause of the process. */
    private static final Duration MAX_TICK_GAP = Duration.ofMillis(50);

    /** A write waits while its tenant's bucket holds what the whole limit drains in this time. */
    private static final Duration BURST_DURATION = Duration.ofMillis(10);

    /** Well below MAX_WAIT, so that one large write does not make the next time out. */
    private static final Duration MAX_DRAIN_DURATION = Duration.ofSeconds(1);

    /** Also bounds the time for which the queues outlast an overload. */
    private static final Duration MAX_WAIT = Duration.ofSeconds(5);

    private static final Duration RETRY_AFTER = Duration.ofSeconds(1);

    /** Writes yield for this long after a query has started. */
    private static final Duration QUERY_PROTECTION_DURATION = Duration.ofSeconds(1);

    private static final CompletableFuture<Void> ADMITTED = CompletableFuture.completedFuture(null);

    private final EventLoop loop;
    private final DelayProbe probe;
    private final LongSupplier getQueryCount;
    private final Counter throttledWrites;
    private final Timer threadDelay;
    private final double minRate;

    // Guarded by this.
    private final WriteRateLimit limit;
    private final Map<String, Bucket> bucketsByTenant = new HashMap<>();
    private long lastTickNanos;
    private long intervalStartNanos;
    private long intervalCost;
    private boolean hasWaitedInInterval;
    private long queryCount;
    private long queryProtectionEndNanos;
    /** No timer runs on a node with few writes. */
    private boolean isTicking;

    /**
     * @param queryExecutors those through which a short query passes, in order
     * @param getQueryCount the queries in which this node has started to take part so far
     */
    public WriteThrottle(
            EventLoop loop,
            List<Executor> queryExecutors,
            LongSupplier getQueryCount,
            int processorCount,
            MeterRegistry registry) {
        this.loop = loop;
        this.probe = new DelayProbe(queryExecutors, loop::getNanoTime);
        this.getQueryCount = getQueryCount;
        this.throttledWrites = registry.counter("mergepool.throttled.writes");
        this.threadDelay = registry.timer("mergepool.thread.delay");
        this.minRate = MIN_RATE_PER_PROCESSOR * processorCount;
        this.limit = new WriteRateLimit(minRate);
        this.intervalStartNanos = loop.getNanoTime();
        this.queryProtectionEndNanos = intervalStartNanos;
    }

    /** The result completes when the write may be sent, on the loop's thread unless it is complete already. */
    synchronized CompletableFuture<Void> admitWrite(String tenantName, long rowCount, long sizeBytes) {
        long cost = REQUEST_COST + rowCount + sizeBytes / BYTES_PER_COST;
        if (!isTicking && isIntervalOver()) {
            finishInterval();
        }
        if (!limit.isLimiting()) {
            intervalCost += cost;
            return ADMITTED;
        }
        Bucket bucket = bucketsByTenant.computeIfAbsent(tenantName, _ -> new Bucket());
        if (bucket.waiters.isEmpty() && hasRoom(bucket)) {
            addCost(bucket, cost);
            return ADMITTED;
        }
        Waiter waiter = new Waiter(cost, loop.getNanoTime(), new CompletableFuture<>());
        bucket.waiters.add(waiter);
        hasWaitedInInterval = true;
        throttledWrites.increment();
        return waiter.admission();
    }

    private double computeLimitCost(long durationNanos) {
        return limit.getRate() * (double) durationNanos / 1e9;
    }

    private boolean hasRoom(Bucket bucket) {
        return bucket.level < computeLimitCost(BURST_DURATION.toNanos());
    }

    private void addCost(Bucket bucket, long cost) {
        intervalCost += cost;
        bucket.level += Math.min((double) cost, computeLimitCost(MAX_DRAIN_DURATION.toNanos()));
    }

    private boolean isIntervalOver() {
        return loop.getNanoTime() - intervalStartNanos >= WriteRateLimit.UPDATE_INTERVAL.toNanos();
    }

    private void finishInterval() {
        long nowNanos = loop.getNanoTime();
        long previousQueryCount = queryCount;
        queryCount = getQueryCount.getAsLong();
        if (queryCount != previousQueryCount) {
            queryProtectionEndNanos = nowNanos + QUERY_PROTECTION_DURATION.toNanos();
        }
        boolean hasQueries = nowNanos - queryProtectionEndNanos < 0;
        double admittedRate = 1e9 * intervalCost / (nowNanos - intervalStartNanos);
        double delayNanos = probe.takeMeanDelayNanos();
        if (delayNanos > 0) {
            threadDelay.record((long) delayNanos, TimeUnit.NANOSECONDS);
        }
        limit.updateRate(hasQueries ? delayNanos : 0, admittedRate, hasWaitedInInterval);
        intervalStartNanos = nowNanos;
        intervalCost = 0;
        hasWaitedInInterval = false;
        boolean wasTicking = isTicking;
        isTicking = limit.isLimiting() || (hasQueries && admittedRate > minRate);
        if (isTicking && !wasTicking) {
            lastTickNanos = nowNanos;
            loop.schedule(TICK_INTERVAL, this::handleTick);
        }
    }

    private void handleTick() {
        List<Waiter> admittedWaiters = new ArrayList<>();
        List<Waiter> expiredWaiters = new ArrayList<>();
        synchronized (this) {
            if (isIntervalOver()) {
                finishInterval();
            }
            long nowNanos = loop.getNanoTime();
            drainBuckets(
                    computeLimitCost(Math.clamp(nowNanos - lastTickNanos, 1, MAX_TICK_GAP.toNanos())), admittedWaiters);
            lastTickNanos = nowNanos;
            for (Bucket bucket : bucketsByTenant.values()) {
                hasWaitedInInterval |= !bucket.waiters.isEmpty();
                while (!bucket.waiters.isEmpty()
                        && nowNanos - bucket.waiters.element().arrivalNanos() >= MAX_WAIT.toNanos()) {
                    expiredWaiters.add(bucket.waiters.remove());
                }
            }
            if (isTicking) {
                loop.schedule(TICK_INTERVAL, this::handleTick);
                probe.startProbe();
            }
        }
        admittedWaiters.forEach(waiter -> waiter.admission().complete(null));
        expiredWaiters.forEach(waiter -> waiter.admission().completeExceptionally(createRefusal()));
    }

    /** Divides {@code totalCost} among the buckets by max-min fairness, and removes those that become empty. */
    private void drainBuckets(double totalCost, List<Waiter> admittedWaiters) {
        double unusedCost = totalCost;
        while (unusedCost > 0 && !bucketsByTenant.isEmpty()) {
            double share = unusedCost / bucketsByTenant.size();
            unusedCost = 0;
            for (Iterator<Bucket> buckets = bucketsByTenant.values().iterator(); buckets.hasNext(); ) {
                Bucket bucket = buckets.next();
                bucket.level -= share;
                while (!bucket.waiters.isEmpty() && hasRoom(bucket)) {
                    Waiter waiter = bucket.waiters.remove();
                    addCost(bucket, waiter.cost());
                    admittedWaiters.add(waiter);
                }
                if (bucket.level <= 0) {
                    unusedCost -= bucket.level;
                    buckets.remove();
                }
            }
        }
    }

    private static MergepoolException createRefusal() {
        return new MergepoolException(
                ErrorCode.RETRY_LATER,
                "The storage node's CPUs are overloaded, and the write has waited %d s behind its tenant's others. Retry after %d ms"
                        .formatted(MAX_WAIT.toSeconds(), RETRY_AFTER.toMillis()),
                null,
                RETRY_AFTER);
    }
}
