package io.mergepool.node.query;

import io.mergepool.common.Backoff;
import java.time.Duration;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * The wait before a query is repeated. Each attempt runs on every owner, so the waiting queries together make only about
 * 50 a second. A query decides again after each short wait, so it does not stay behind when the others have resumed.
 */
final class QueryBackoff {
    private static final Backoff BACKOFF = Backoff.ofMillis(5, 200);
    private static final int ATTEMPTS_PER_WAIT = 8;
    private static final int MAX_WAIT_COUNT = 40;

    private QueryBackoff() {}

    /**
     * Blocks until the next attempt is due, and returns whether {@code awaitChange} ended the wait.
     *
     * @param awaitChange blocks for at most the given time, and returns whether a shard may have become available
     */
    static boolean awaitAttempt(
            int retryIndex, Predicate<Duration> awaitChange, IntSupplier waiterCount, RandomGenerator random) {
        for (int waitIndex = 0; waitIndex < MAX_WAIT_COUNT; waitIndex++) {
            if (awaitChange.test(BACKOFF.computeDelay(waitIndex == 0 ? retryIndex : MAX_WAIT_COUNT, random))) {
                return true;
            }
            if (random.nextInt(waiterCount.getAsInt() + 1) < ATTEMPTS_PER_WAIT) {
                break;
            }
        }
        return false;
    }
}
