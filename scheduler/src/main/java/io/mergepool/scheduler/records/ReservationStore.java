package io.mergepool.scheduler.records;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.EventLoop;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.PoolReservation;
import io.mergepool.protocol.PoolReservations;
import io.mergepool.store.ObjectStore.StoredObject;
import io.mergepool.store.RetryingStore;
import io.mergepool.store.StoredMessages;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The object that holds the pool's reservations. Any scheduler may change it. Event loop only. */
final class ReservationStore {
    private static final String KEY = "scheduler/reservations";
    private static final int MAX_RESERVATION_COUNT = 1000;
    private static final Pattern NAME_PATTERN = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.:-]{0,62}");

    private final RetryingStore store;
    private final EventLoop loop;
    private final int maxExecutorCount;

    ReservationStore(RetryingStore store, EventLoop loop, int maxExecutorCount) {
        this.store = store;
        this.loop = loop;
        this.maxExecutorCount = maxExecutorCount;
    }

    /** Returns the reservations that have not ended, by start time. Fails with CORRUPT_DATA if the object is damaged. */
    CompletableFuture<List<PoolReservation>> listReservations() {
        return store.get(KEY).thenApply(this::decodeReservations);
    }

    CompletableFuture<Void> setReservation(PoolReservation reservation) {
        if (!NAME_PATTERN.matcher(reservation.getName()).matches()) {
            throw createInvalidArgument(
                    "Expected a name that matches %s: name=%s".formatted(NAME_PATTERN, reservation.getName()));
        }
        if (reservation.getExecutorCount() < 1 || reservation.getExecutorCount() > maxExecutorCount) {
            throw createInvalidArgument(
                    "Expected 1 <= executor_count <= %d, the scheduler's --max-executors: executor_count=%d"
                            .formatted(maxExecutorCount, reservation.getExecutorCount()));
        }
        if (reservation.getEndEpochMillis() <= Math.max(reservation.getStartEpochMillis(), loop.getEpochMillis())) {
            throw createInvalidArgument("Expected an end after the start and after the current time: start=%s, end=%s"
                    .formatted(
                            Instant.ofEpochMilli(reservation.getStartEpochMillis()),
                            Instant.ofEpochMilli(reservation.getEndEpochMillis())));
        }
        return replaceReservation(reservation.getName(), Optional.of(reservation));
    }

    CompletableFuture<Void> deleteReservation(String name) {
        return replaceReservation(name, Optional.empty());
    }

    private CompletableFuture<Void> replaceReservation(String name, Optional<PoolReservation> replacement) {
        return store.get(KEY).thenCompose(object -> {
            List<PoolReservation> previous = decodeReservations(object);
            List<PoolReservation> reservations = Stream.concat(
                            previous.stream().filter(other -> !other.getName().equals(name)), replacement.stream())
                    .sorted(Comparator.comparingLong(PoolReservation::getStartEpochMillis)
                            .thenComparing(PoolReservation::getName))
                    .toList();
            if (reservations.size() > MAX_RESERVATION_COUNT) {
                throw createInvalidArgument("The pool already has %d reservations".formatted(MAX_RESERVATION_COUNT));
            }
            if (reservations.equals(previous)) {
                return CompletableFuture.completedFuture(null);
            }
            byte[] body = StoredMessages.encodeMessage(
                    KEY,
                    PoolReservations.newBuilder()
                            .addAllReservations(reservations)
                            .build());
            return store.writeConditionally(
                            KEY, body, object.map(StoredObject::etag).orElse(null))
                    .thenCompose(result -> result.isApplied()
                            ? CompletableFuture.completedFuture(null)
                            : replaceReservation(name, replacement));
        });
    }

    private List<PoolReservation> decodeReservations(Optional<StoredObject> object) {
        return object.stream()
                .map(stored -> StoredMessages.decodeMessage(KEY, stored.body(), PoolReservations.parser()))
                .flatMap(message -> message.getReservationsList().stream())
                .filter(reservation -> reservation.getEndEpochMillis() > loop.getEpochMillis())
                .toList();
    }

    private static MergepoolException createInvalidArgument(String message) {
        return new MergepoolException(ErrorCode.INVALID_ARGUMENT, message);
    }
}
