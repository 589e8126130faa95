package io.mergepool.node.routing;

import io.grpc.Context;
import io.grpc.Deadline;
import io.mergepool.common.ClientProbe;
import io.mergepool.common.SafetyRule;
import io.mergepool.query.Session;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Computes the time by which the leader must log each attempt of a write without a request id. No leader recognizes the
 * client's repeat of such a write, so an attempt must not outlive the client's call. See journal/node-fencing.md. For the
 * request that is current at construction, and one attempt at a time.
 */
final class ClientDeadlines {
    private static final Duration MIN_VALIDITY = Duration.ofMillis(250);
    private static final Duration VALIDITY_PER_BYTE = Duration.ofNanos(20);
    private static final Duration MAX_PROBE_AGE = Duration.ofMillis(100);

    private final Context callContext = Context.current();
    private final long minValidityNanos;
    private OptionalLong previousStartNanos = OptionalLong.empty();

    ClientDeadlines(long sizeBytes) {
        minValidityNanos =
                MIN_VALIDITY.plus(VALIDITY_PER_BYTE.multipliedBy(sizeBytes)).toNanos();
    }

    /** Returns the next attempt's deadline in {@link System#nanoTime}. Fails with UNAVAILABLE if the client has cancelled its call. */
    CompletableFuture<OptionalLong> startAttempt() {
        ClientProbe probe = ClientProbe.CONTEXT_KEY.get(callContext);
        if (probe == null || SafetyRule.WRITE_WITHOUT_ID_FOLLOWS_PING.isRemoved()) {
            return CompletableFuture.completedFuture(OptionalLong.empty());
        }
        long startNanos = System.nanoTime();
        // A distant client or a slow leader needs more time than the previous attempt had.
        long validityNanos = minValidityNanos + 2 * (startNanos - previousStartNanos.orElse(startNanos));
        previousStartNanos = OptionalLong.of(startNanos);
        return probe.probeClient(MAX_PROBE_AGE).thenApply(probeNanos -> {
            if (callContext.isCancelled()) {
                throw Session.createCancellationError();
            }
            long nowNanos = System.nanoTime();
            Deadline deadline = callContext.getDeadline();
            long timeoutNanos = deadline == null ? Long.MAX_VALUE : deadline.timeRemaining(TimeUnit.NANOSECONDS);
            return OptionalLong.of(nowNanos + Math.min(timeoutNanos, probeNanos + validityNanos - nowNanos));
        });
    }
}
