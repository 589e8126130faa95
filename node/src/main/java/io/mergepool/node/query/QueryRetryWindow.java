package io.mergepool.node.query;

import io.mergepool.common.ErrorReason;
import io.mergepool.common.MergepoolException;
import io.mergepool.node.rpc.Futures;
import java.time.Duration;

/** Decides for how long a query that has returned no row is repeated. All times count from its first attempt. For one thread. */
final class QueryRetryWindow {

    /** An attempt of this duration was running or queued, so its time is not that of an unavailable shard. */
    private static final Duration MIN_LONG_ATTEMPT = Duration.ofSeconds(10);

    private final Duration queryTimeout;
    private Duration endTime = Futures.REQUEST_TIMEOUT;
    private Duration usedTime = Duration.ZERO;

    QueryRetryWindow(Duration queryTimeout) {
        this.queryTimeout = queryTimeout;
    }

    /** Returns the total duration of the failed attempts that were running or queued, which counts toward the timeout. */
    Duration getUsedTime() {
        return usedTime;
    }

    /** Returns whether another attempt follows the one that started at {@code startTime} and failed with {@code error}. */
    boolean allowsRetry(Duration startTime, Duration failureTime, MergepoolException error) {
        Duration attemptDuration = failureTime.minus(startTime);
        if (attemptDuration.compareTo(MIN_LONG_ATTEMPT) >= 0 && error.getReason() != ErrorReason.LOG_TIMEOUT) {
            usedTime = usedTime.plus(attemptDuration);
            if (failureTime.compareTo(queryTimeout) < 0) {
                endTime = failureTime.plus(Futures.REQUEST_TIMEOUT);
            }
        }
        return failureTime.compareTo(endTime) <= 0;
    }
}
