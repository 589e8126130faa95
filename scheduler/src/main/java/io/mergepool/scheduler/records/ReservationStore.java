package io.mergepool.scheduler.records;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.EventLoop;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.PoolReservation;
import io.mergepool.protocol.PoolReservations;
import io.mergepool.protocol.ReservationReference;
import io.mergepool.store.ObjectStore.StoredObject;
import io.mergepool.store.RetryingStore;
import io.mergepool.store.StoredMessages;
import io.mergepool.store.TransferClass;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The object that holds the pool's reservations. Any scheduler may change it. Event loop only. */
final class ReservationStore {
    private static final String KEY = "scheduler/reservations";
    private static final int MAX_RESERVATION_COUNT = 1000;
    private static final Pattern NAME_PATTERN = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.:-]{0,62}");

    /** @param hasCallEnded whether the caller has had an answer, after which no write starts */
    private record Change(
            String name, Optional<PoolReservation> replacement, long expectedVersion, BooleanSupplier hasCallEnded) {}

    private final RetryingStore store;
    private final EventLoop loop;
    private final int maxExecutorCount;

    ReservationStore(RetryingStore store, EventLoop loop, int maxExecutorCount) {
        this.store = store;
        this.loop = loop;
        this.maxExecutorCount = maxExecutorCount;
    }

    /** Returns the reservations that have not ended, by start time. Fails with CORRUPT_DATA if the object is damaged. */
    CompletableFuture<PoolReservations> listReservations() {
        return store.get(KEY, PoolRecords.READ_RETRY_TIMEOUT)
                .thenApply(ReservationStore::decodeReservations)
                .thenApply(stored -> stored.toBuilder()
                        .clearReservations()
                        .addAllReservations(selectUnended(stored))
                        .build());
    }

    CompletableFuture<Void> setReservation(PoolReservation reservation, BooleanSupplier hasCallEnded) {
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
        return applyChange(new Change(
                reservation.getName(),
                Optional.of(reservation),
                reservation.hasExpectedVersion() ? reservation.getExpectedVersion() : Long.MAX_VALUE,
                hasCallEnded));
    }

    CompletableFuture<Void> deleteReservation(ReservationReference reference, BooleanSupplier hasCallEnded) {
        return applyChange(new Change(
                reference.getName(),
                Optional.empty(),
                reference.hasExpectedVersion() ? reference.getExpectedVersion() : Long.MAX_VALUE,
                hasCallEnded));
    }

    /** Writes even if no reservation changes, because the new version must fence earlier calls. */
    private CompletableFuture<Void> applyChange(Change change) {
        return store.get(KEY, PoolRecords.READ_RETRY_TIMEOUT).thenCompose(object -> {
            if (change.hasCallEnded().getAsBoolean()) {
                return CompletableFuture.completedFuture(null);
            }
            byte[] body = StoredMessages.encodeMessage(KEY, createNextVersion(decodeReservations(object), change));
            return store.writeUnlessRefused(
                            KEY, body, object.map(StoredObject::etag).orElse(null), TransferClass.CONTROL)
                    .thenApply(result -> result.orElseThrow(() -> new MergepoolException(
                            ErrorCode.UNAVAILABLE, "The store is full or denies the write of " + KEY)))
                    .thenCompose(result ->
                            result.isApplied() ? CompletableFuture.completedFuture(null) : applyChange(change));
        });
    }

    private PoolReservations createNextVersion(PoolReservations previous, Change change) {
        long changeVersion = previous.getReservationsList().stream()
                .filter(reservation -> reservation.getName().equals(change.name()))
                .mapToLong(PoolReservation::getChangeVersion)
                .findAny()
                .orElse(previous.getRemovalVersion());
        if (changeVersion > change.expectedVersion()) {
            throw new MergepoolException(
                    ErrorCode.FENCED,
                    "The reservations were changed after expected_version=%d: name=%s"
                            .formatted(change.expectedVersion(), change.name()));
        }
        // The time keeps the version rising after an operator has deleted the object.
        long version = Math.max(previous.getVersion() + 1, loop.getEpochMillis());
        List<PoolReservation> unended = selectUnended(previous);
        List<PoolReservation> reservations = Stream.concat(
                        unended.stream().filter(other -> !other.getName().equals(change.name())),
                        change.replacement().stream()
                                .map(reservation -> reservation.toBuilder()
                                        .clearExpectedVersion()
                                        .setChangeVersion(version)
                                        .build()))
                .sorted(Comparator.comparingLong(PoolReservation::getStartEpochMillis)
                        .thenComparing(PoolReservation::getName))
                .toList();
        if (reservations.size() > MAX_RESERVATION_COUNT) {
            throw createInvalidArgument("The pool already has %d reservations".formatted(MAX_RESERVATION_COUNT));
        }
        boolean isRemoval = change.replacement().isEmpty() || unended.size() < previous.getReservationsCount();
        return PoolReservations.newBuilder()
                .addAllReservations(reservations)
                .setVersion(version)
                .setRemovalVersion(isRemoval ? version : previous.getRemovalVersion())
                .build();
    }

    private static PoolReservations decodeReservations(Optional<StoredObject> object) {
        return object.map(stored -> StoredMessages.decodeMessage(KEY, stored.body(), PoolReservations.parser()))
                .orElse(PoolReservations.getDefaultInstance());
    }

    private List<PoolReservation> selectUnended(PoolReservations stored) {
        return stored.getReservationsList().stream()
                .filter(reservation -> reservation.getEndEpochMillis() > loop.getEpochMillis())
                .toList();
    }

    private static MergepoolException createInvalidArgument(String message) {
        return new MergepoolException(ErrorCode.INVALID_ARGUMENT, message);
    }
}
