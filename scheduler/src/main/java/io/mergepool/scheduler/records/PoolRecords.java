package io.mergepool.scheduler.records;

import io.grpc.stub.StreamObserver;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.EventLoop;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.Empty;
import io.mergepool.protocol.PoolRecordServiceGrpc;
import io.mergepool.protocol.PoolReservation;
import io.mergepool.protocol.PoolReservations;
import io.mergepool.protocol.PoolUsage;
import io.mergepool.protocol.ReservationReference;
import io.mergepool.protocol.UsageQuery;
import io.mergepool.scheduler.session.NodeRoster;
import io.mergepool.store.ObjectStore;
import io.mergepool.store.RetryingStore;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the operator's calls, gives the active term its reservations, and stores its usage and nodes. See journal/pool-records.md. */
public final class PoolRecords extends PoolRecordServiceGrpc.PoolRecordServiceImplBase implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(PoolRecords.class);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);
    private static final Duration DAMAGED_POLL_INTERVAL = Duration.ofSeconds(30);
    private static final Duration FLUSH_INTERVAL = Duration.ofSeconds(10);

    /** After either timeout a call fails with UNAVAILABLE, and its client tries another scheduler. */
    static final Duration READ_RETRY_TIMEOUT = Duration.ofSeconds(3);

    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

    /** One term of the active scheduler. Called on the event loop. */
    public interface Term {
        void setReservations(List<PoolReservation> reservations);

        /** Returns the usage since the previous call. */
        PoolUsage takeUsage();

        NodeRoster getRoster();
    }

    private final EventLoop loop;
    private final RetryingStore store;
    private final ReservationStore reservations;
    private final UsageStore usage;
    private @Nullable Term term;

    public PoolRecords(ObjectStore objectStore, EventLoop loop, int maxExecutorCount) {
        this.loop = loop;
        this.store = new RetryingStore(objectStore, loop, new SplittableRandom());
        this.reservations = new ReservationStore(store, loop, maxExecutorCount);
        this.usage = new UsageStore(store);
    }

    public void start() {
        loop.execute(this::flushPeriodically);
    }

    /** Call it on the event loop when a term starts, and with an empty value when it ends. */
    public void setTerm(Optional<Term> newTerm) {
        collectUsage();
        term = newTerm.orElse(null);
        newTerm.ifPresent(started -> {
            pollReservations(started);
            new RosterStore(store, loop, started.getRoster(), () -> started.equals(term)).start();
        });
    }

    /** Completes when the usage so far is durable. Thread-safe. */
    public CompletableFuture<Void> flushUsage() {
        return callOnLoop(() -> {
            collectUsage();
            return usage.flushUsage();
        });
    }

    private void collectUsage() {
        if (term != null) {
            usage.addUsage(term.takeUsage());
        }
    }

    private void flushPeriodically() {
        var _ = flushUsage().thenRun(() -> loop.schedule(FLUSH_INTERVAL, this::flushPeriodically));
    }

    private void pollReservations(Term polledTerm) {
        if (polledTerm.equals(term)) {
            var _ = reservations.listReservations().whenComplete((list, error) -> {
                if (error == null) {
                    polledTerm.setReservations(list.getReservationsList());
                } else {
                    LOGGER.error(
                            "Cannot read the pool's reservations: {}",
                            GrpcErrors.toMergepoolException(error).getMessage());
                }
                boolean isDamaged = error != null && MergepoolException.hasCode(error, ErrorCode.CORRUPT_DATA);
                loop.schedule(isDamaged ? DAMAGED_POLL_INTERVAL : POLL_INTERVAL, () -> pollReservations(polledTerm));
            });
        }
    }

    @Override
    public void setReservation(PoolReservation request, StreamObserver<Empty> response) {
        answerCall(
                response,
                hasEnded -> reservations.setReservation(request, hasEnded).thenApply(_ -> Empty.getDefaultInstance()));
    }

    @Override
    public void deleteReservation(ReservationReference request, StreamObserver<Empty> response) {
        answerCall(
                response,
                hasEnded ->
                        reservations.deleteReservation(request, hasEnded).thenApply(_ -> Empty.getDefaultInstance()));
    }

    @Override
    public void listReservations(Empty request, StreamObserver<PoolReservations> response) {
        answerCall(response, _ -> reservations.listReservations());
    }

    @Override
    public void getUsage(UsageQuery request, StreamObserver<PoolUsage> response) {
        answerCall(response, _ -> usage.readUsage(request));
    }

    @Override
    public void close() {
        store.close();
    }

    private <T> CompletableFuture<T> callOnLoop(Supplier<CompletableFuture<T>> action) {
        return CompletableFuture.supplyAsync(action, loop).thenCompose(result -> result);
    }

    /** @param action its argument returns whether the call has timed out */
    private <T> void answerCall(StreamObserver<T> response, Function<BooleanSupplier, CompletableFuture<T>> action) {
        GrpcErrors.sendResult(response, callOnLoop(() -> {
            CompletableFuture<T> timeout = new CompletableFuture<>();
            CompletableFuture<T> result = action.apply(timeout::isDone);
            EventLoop.Timer timer = loop.schedule(
                    CALL_TIMEOUT,
                    () -> timeout.completeExceptionally(new MergepoolException(
                            ErrorCode.UNAVAILABLE,
                            "The scheduler's store has not answered within %d s".formatted(CALL_TIMEOUT.toSeconds()))));
            return result.applyToEither(timeout, Function.identity()).whenComplete((_, _) -> timer.cancel());
        }));
    }
}
