package io.mergepool.store;

import io.mergepool.common.Backoff;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.EventLoop;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The store's retry layer: repeats and hedges the attempts of requests, and reports their failures to {@link
 * StoreHealth}. No request passes through two instances. Thread-safe. See journal/store-retries.md.
 */
final class StoreRetries implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(StoreRetries.class);
    private static final Duration WARNING_INTERVAL = Duration.ofSeconds(5);
    private static final int FAILURES_BEFORE_WARNING = 3;
    // A store that replaces a server refuses requests quickly, and a long backoff would then outlast the failover.
    private static final Duration FAILOVER_DURATION = Duration.ofSeconds(2);
    private static final Backoff FAILOVER_BACKOFF = Backoff.ofMillis(10, 100);

    private final EventLoop loop;
    private final Executor completionExecutor;
    private final RandomGenerator random;
    private final StoreHealth health;
    private final @Nullable Duration timeout;
    // This object's monitor guards random, these fields and those of each request.
    private final Set<Request<?>> failingRequests = new LinkedHashSet<>();
    private long nextWarningNanos;
    private boolean isClosed;

    /**
     * @param completionExecutor completes the futures
     * @param timeout after which no attempt starts; if null, requests never fail, and refused ones are repeated too
     */
    StoreRetries(
            EventLoop loop,
            Executor completionExecutor,
            RandomGenerator random,
            StoreHealth health,
            @Nullable Duration timeout) {
        this.loop = loop;
        this.completionExecutor = completionExecutor;
        this.random = random;
        this.health = health;
        this.timeout = timeout;
        this.nextWarningNanos = loop.getNanoTime();
    }

    /** @param attempt sends the request once; must not block */
    <T> Request<T> createRequest(Supplier<CompletableFuture<T>> attempt) {
        return new Request<>(_ -> attempt.get());
    }

    /** @param attempt as above. Its argument returns whether the request still lacks a result, and is thread-safe */
    <T> Request<T> createRequest(Function<BooleanSupplier, CompletableFuture<T>> attempt) {
        return new Request<>(attempt);
    }

    /** Fails the requests that are being repeated, and all later ones, with UNAVAILABLE. */
    @Override
    public void close() {
        List<Request<?>> requests;
        synchronized (this) {
            isClosed = true;
            requests = List.copyOf(failingRequests);
            requests.forEach(Request::markDone);
        }
        requests.forEach(request -> completionExecutor.execute(request::failAsClosed));
    }

    final class Request<T> {
        private final Function<BooleanSupplier, CompletableFuture<T>> attempt;
        private final CompletableFuture<T> result = new CompletableFuture<>();
        private final long startNanos = loop.getNanoTime();
        private final List<EventLoop.Timer> hedgeTimers = new ArrayList<>(2);
        private @Nullable HedgingPolicy hedging;
        private long transferBytes;
        private boolean isWrite;
        private boolean isUrgent;
        private int inFlightCount;
        private int failureCount;
        private boolean mayBeApplied;
        private boolean isDone;

        private Request(Function<BooleanSupplier, CompletableFuture<T>> attempt) {
            this.attempt = attempt;
        }

        /** A refusal after an attempt with an unknown outcome is then reported as UNAVAILABLE. */
        Request<T> markAsWrite() {
            isWrite = true;
            return this;
        }

        /** An urgent request keeps its short backoff while the store throttles, for which all others make room. */
        Request<T> setUrgent(boolean value) {
            isUrgent = value;
            return this;
        }

        /** An attempt may then still be in flight after the request has succeeded. */
        Request<T> setHedging(HedgingPolicy policy, long expectedBytes) {
            hedging = policy;
            transferBytes = expectedBytes;
            return this;
        }

        CompletableFuture<T> sendRequest() {
            if (hedging != null) {
                synchronized (StoreRetries.this) {
                    hedging.planHedges(transferBytes)
                            .forEach(hedge -> hedgeTimers.add(loop.schedule(hedge.delay(), () -> sendHedge(hedge))));
                }
            }
            sendAttempt();
            return result;
        }

        private void sendHedge(HedgingPolicy.Hedge hedge) {
            synchronized (StoreRetries.this) {
                if (isDone
                        || inFlightCount == 0
                        || health.isThrottled(loop.getNanoTime())
                        || !hedge.permits().tryAcquire()) {
                    return;
                }
            }
            var _ = result.whenComplete((_, _) -> hedge.permits().release());
            health.recordRepeatedAttempt();
            sendAttempt();
        }

        private void sendAttempt() {
            boolean canSend;
            synchronized (StoreRetries.this) {
                if (isDone) {
                    return;
                }
                canSend = !isClosed;
                inFlightCount++;
            }
            if (!canSend) {
                failAsClosed();
                return;
            }
            var _ = attempt.apply(() -> !result.isDone())
                    .whenComplete((value, error) -> completionExecutor.execute(() -> {
                        if (error != null) {
                            handleFailure(GrpcErrors.toMergepoolException(error))
                                    .ifPresent(result::completeExceptionally);
                        } else if (markDone()) {
                            result.complete(value);
                        }
                    }));
        }

        /** Returns the final error, or schedules the next attempt unless another one is in flight. */
        private Optional<MergepoolException> handleFailure(MergepoolException error) {
            FailureKind kind = FailureKind.classifyError(error);
            long nowNanos = loop.getNanoTime();
            synchronized (StoreRetries.this) {
                inFlightCount--;
                if (isDone) {
                    return Optional.empty();
                }
                mayBeApplied |= isWrite && error.getCode() == ErrorCode.UNAVAILABLE;
                if (isClosed
                        || (timeout != null
                                && (kind.isRefusal()
                                        || (failureCount > 0 && nowNanos - startNanos > timeout.toNanos())))) {
                    markDone();
                    return Optional.of(
                            (mayBeApplied || isClosed) && error.getCode() != ErrorCode.UNAVAILABLE
                                    ? new MergepoolException(
                                            ErrorCode.UNAVAILABLE, String.valueOf(error.getMessage()), error)
                                    : error);
                }
                failingRequests.add(this);
                health.recordFailure(this, startNanos, error, nowNanos);
                if (inFlightCount == 0) {
                    Backoff backoff =
                            (isUrgent && kind == FailureKind.THROTTLED ? FailureKind.TRANSIENT : kind).getBackoff();
                    health.recordRepeatedAttempt();
                    boolean mayBeFailover =
                            kind == FailureKind.TRANSIENT && nowNanos - startNanos < FAILOVER_DURATION.toNanos();
                    loop.schedule(
                            (mayBeFailover ? FAILOVER_BACKOFF : backoff).computeDelay(failureCount, random),
                            this::sendAttempt);
                }
                if ((++failureCount >= FAILURES_BEFORE_WARNING || kind.isRefusal())
                        && nowNanos - nextWarningNanos >= 0) {
                    nextWarningNanos = nowNanos + WARNING_INTERVAL.toNanos();
                    LOGGER.warn(
                            "Repeating {} store requests, one after {} failures: {}",
                            failingRequests.size(),
                            failureCount,
                            error.getMessage());
                }
                return Optional.empty();
            }
        }

        /** Returns whether this call ended the request. */
        private boolean markDone() {
            synchronized (StoreRetries.this) {
                if (isDone) {
                    return false;
                }
                isDone = true;
                hedgeTimers.forEach(EventLoop.Timer::cancel);
                if (failingRequests.remove(this)) {
                    health.removeRequest(this);
                } else if (hedging != null) {
                    hedging.recordLatency(loop.getNanoTime() - startNanos);
                }
                return true;
            }
        }

        private void failAsClosed() {
            markDone();
            result.completeExceptionally(
                    new MergepoolException(ErrorCode.UNAVAILABLE, "The object store client is closed"));
        }
    }
}
