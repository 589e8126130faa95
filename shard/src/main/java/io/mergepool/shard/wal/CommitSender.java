package io.mergepool.shard.wal;

import io.mergepool.common.Backoff;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.ErrorReason;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.CommitRefusal;
import io.mergepool.protocol.LogRequest;
import io.mergepool.protocol.LogResponse;
import io.mergepool.protocol.ReadSet;
import io.mergepool.protocol.ReservationRequest;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.HostContext;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Sends one commit record to its stream's leader until it is durable or refused. Repeating a call with an unknown outcome is safe
 * because of the record's request identity. A record that exceeds this node's window first gets a reservation from the leader. Any
 * other may first go to an assembler. The calls
 * run one after another, on any thread. An IndexQuery is sent likewise.
 */
public final class CommitSender {
    /** Decides whether a record is sent again. It runs on the event loop, and must not block. */
    public interface RetryCheck {
        /**
         * Throws a MergepoolException to end the attempts with it.
         *
         * @param unavailableShard a shard for whose owner the leader has waited in vain
         */
        void checkRetry(Optional<ShardId> unavailableShard);

        /**
         * Precedes each call, on any thread. Completes with the time on the event loop's clock by which the record must be logged, or
         * fails to end the attempts.
         *
         * @param withdrawal makes the leader return the record instead of keeping it waiting. Thread-safe
         */
        default CompletableFuture<OptionalLong> startAttempt(Runnable withdrawal) {
            return CompletableFuture.completedFuture(OptionalLong.empty());
        }

        /** Precedes a failure after which no leader has logged the record or ever will. On any thread. */
        default void recordRefusal() {}
    }

    private static final Backoff BACKOFF = Backoff.ofMillis(20, 100);
    /** Limits the repeats of a large record to 100 MB a second. */
    private static final Duration DELAY_PER_BYTE = Duration.ofNanos(10);

    private static final Duration WITHDRAWAL_INTERVAL = Duration.ofMillis(200);
    private static final Duration MIN_QUEUED_WAIT = Duration.ofMillis(500);
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final Duration OVERLOAD_RETRY_AFTER = Duration.ofSeconds(1);

    private final HostContext context;
    private final LeaderConnection connection;
    private final LogRequest request;
    private final RetryCheck retryCheck;
    private final Supplier<CompletableFuture<?>> repeatConfirmation;

    private final long creationNanos;
    private final CompletableFuture<LogResponse> result = new CompletableFuture<>();
    /** The time of the first call, or of the last answer that the record is queued behind a statement. */
    private long startNanos;

    /** The time of the first request for the reservation that the record waits for. */
    private OptionalLong reservationStartNanos = OptionalLong.empty();

    private int retryIndex;
    private boolean hasSentRecord;
    private boolean hasFailedCall;
    private boolean hasUnknownOutcome;

    CommitSender(HostContext context, LeaderConnection connection, LogRequest request, RetryCheck retryCheck) {
        this(context, connection, request, retryCheck, () -> CompletableFuture.completedFuture(null));
    }

    /** @param repeatConfirmation fails if the outcome of an earlier record does not answer this one */
    CommitSender(
            HostContext context,
            LeaderConnection connection,
            LogRequest request,
            RetryCheck retryCheck,
            Supplier<CompletableFuture<?>> repeatConfirmation) {
        this.repeatConfirmation = repeatConfirmation;
        this.context = context;
        this.connection = connection;
        this.request = request;
        this.retryCheck = retryCheck;
        this.creationNanos = context.loop.getNanoTime();
        this.startNanos = creationNanos;
    }

    CompletableFuture<LogResponse> sendRequest() {
        sendRecord();
        return result;
    }

    private void sendRecord() {
        if (!request.hasCommit()) {
            startAttempt(request.toBuilder(), () -> {});
            return;
        }
        long sizeBytes = OutboundRecords.computeRecordBytes(request.getCommit());
        LogRequest.Builder operation = request.toBuilder().setRecordBytes(sizeBytes);
        connection
                .getWindow()
                .tryAcquireBytes(request.getCommit(), sizeBytes)
                .ifPresentOrElse(release -> startAttempt(operation, release), () -> requestReservation(operation));
    }

    /** A failure of this call leaves no outcome unknown, because it carries no record. */
    private void requestReservation(LogRequest.Builder operation) {
        long nowNanos = context.loop.getNanoTime();
        reservationStartNanos = OptionalLong.of(reservationStartNanos.orElse(nowNanos));
        ReservationRequest.Builder reservation = ReservationRequest.newBuilder()
                .setTenantName(request.getCommit().getRecord().getTenantName())
                .setSizeBytes(operation.getRecordBytes())
                .setHasRows(OutboundRecords.hasRows(request.getCommit()))
                .setStatementId(request.getCommit().getReadSet().getStatementId())
                .setWaitedNanos(nowNanos - reservationStartNanos.orElseThrow());
        var _ = connection
                .callLeader(LogRequest.newBuilder().setReservationRequest(reservation))
                .whenComplete((response, error) -> {
                    if (error == null && response.hasReservationId()) {
                        startAttempt(operation.setReservationId(response.getReservationId()), () -> {});
                        return;
                    }
                    hasFailedCall |= error != null;
                    if (error == null && !tryStayQueued(response.getRefusal())) {
                        return;
                    }
                    scheduleRetry(
                            error == null
                                    ? CommitMessages.createError(response.getRefusal())
                                    : GrpcErrors.toMergepoolException(error),
                            Optional.empty());
                });
    }

    /** @param windowRelease runs when the attempt has ended */
    private void startAttempt(LogRequest.Builder operation, Runnable windowRelease) {
        reservationStartNanos = OptionalLong.empty();
        var _ = retryCheck
                .startAttempt(() -> context.executeOnLoop(this::withdrawRecord))
                .whenComplete((deadlineNanos, error) -> {
                    if (error == null) {
                        callLeader(operation, deadlineNanos, windowRelease);
                        return;
                    }
                    windowRelease.run();
                    if (operation.hasReservationId()) {
                        var _ = connection.callLeader(
                                LogRequest.newBuilder().setCancelledReservationId(operation.getReservationId()));
                    }
                    failCommit(GrpcErrors.toMergepoolException(error));
                });
    }

    /** Repeats itself, because it may overtake the record. */
    private void withdrawRecord() {
        if (!result.isDone()) {
            var _ = connection.callLeader(LogRequest.newBuilder()
                    .setCommitWithdrawal(request.getCommit().getRecord().getRequest()));
            context.scheduleTask(WITHDRAWAL_INTERVAL, this::withdrawRecord);
        }
    }

    private void callLeader(LogRequest.Builder operation, OptionalLong deadlineNanos, Runnable windowRelease) {
        boolean mayUseAssembler = !hasSentRecord && request.hasCommit() && !operation.hasReservationId();
        hasSentRecord = true;
        var _ = connection.callLeader(operation, deadlineNanos, mayUseAssembler).whenComplete((response, error) -> {
            windowRelease.run();
            if (error != null
                    && request.hasCatalogFetch()
                    && MergepoolException.hasCode(error, ErrorCode.CORRUPT_DATA)) {
                result.completeExceptionally(error);
            } else if (error != null) {
                hasFailedCall = true;
                hasUnknownOutcome = true;
                scheduleRetry(GrpcErrors.toMergepoolException(error), Optional.empty());
            } else if (response.hasRefusal()) {
                handleRefusal(response.getRefusal());
            } else if (response.getIsRepeat()) {
                confirmRepeat(response);
            } else {
                result.complete(response);
            }
        });
    }

    /** After a call with an unknown outcome, the earlier record may be this one, which {@link #failCommit} takes into account. */
    private void confirmRepeat(LogResponse response) {
        var _ = repeatConfirmation.get().whenComplete((_, error) -> {
            if (error == null) {
                result.complete(response);
            } else {
                failCommit(GrpcErrors.toMergepoolException(error));
            }
        });
    }

    private void handleRefusal(CommitRefusal refusal) {
        MergepoolException error = CommitMessages.createError(refusal);
        if (error.getCode() == ErrorCode.NOT_OWNER) {
            if (!tryStayQueued(refusal)) {
                return;
            }
            scheduleRetry(error, Optional.of(refusal.getUnavailableShard()).filter(_ -> refusal.hasUnavailableShard()));
        } else if ((error.getReason() == ErrorReason.CONFLICT
                        || error.getReason() == ErrorReason.KEY_CONFLICT
                        || error.getReason() == ErrorReason.STALE_CATALOG)
                && (request.getCommit().getRecord().hasRequest() || isBeginRecord())
                && !request.getCommit().hasCatalogEdit()) {
            // The record changes no row or is no repeat, and a call that is still in flight meets the same refusal.
            retryCheck.recordRefusal();
            result.completeExceptionally(error);
        } else {
            failCommit(error);
        }
    }

    /** Returns false if it has failed the record, which is still queued at its request's deadline. */
    private boolean tryStayQueued(CommitRefusal refusal) {
        if (!refusal.getIsQueued()) {
            return true;
        }
        ReadSet readSet = request.getCommit().getReadSet();
        if (readSet.hasTimeoutMillis()
                && context.hasElapsed(creationNanos, Duration.ofMillis(readSet.getTimeoutMillis()))
                && SafetyRule.QUEUED_RECORD_ENDS_AT_ITS_DEADLINE.isEnforced()) {
            failCommit(
                    new MergepoolException(
                            ErrorCode.RETRY_LATER,
                            ErrorReason.CONFLICT,
                            "No row was changed, because an earlier conflicting request was still running at the query timeout"));
            return false;
        }
        // Later records wait while this one is not at the leader, which has not returned it at once.
        retryIndex = context.hasElapsed(startNanos, MIN_QUEUED_WAIT) ? 0 : retryIndex;
        startNanos = context.loop.getNanoTime();
        return true;
    }

    private boolean isBeginRecord() {
        return request.getCommit().getWritesList().stream()
                .flatMap(write -> write.getBatchesList().stream())
                .anyMatch(batch -> batch.getBulk().hasBegin());
    }

    private void scheduleRetry(MergepoolException cause, Optional<ShardId> unavailableShard) {
        long sentBytes = reservationStartNanos.isPresent() ? 0 : request.getSerializedSize();
        // The random generator belongs to the event loop.
        context.loop.execute(() -> context.loop.schedule(
                BACKOFF.computeDelay(retryIndex++, context.environment.random())
                        .plus(DELAY_PER_BYTE.multipliedBy(sentBytes)),
                () -> retryCommit(cause, unavailableShard)));
    }

    private void retryCommit(MergepoolException cause, Optional<ShardId> unavailableShard) {
        try {
            context.checkActive();
            retryCheck.checkRetry(unavailableShard);
        } catch (MergepoolException error) {
            failCommit(error);
            return;
        }
        boolean hasTimedOut = context.hasElapsed(startNanos, TIMEOUT);
        if (hasTimedOut && cause.getReason() == ErrorReason.LEADER_MEMORY_FULL) {
            failCommit(new MergepoolException(
                    ErrorCode.RETRY_LATER,
                    "The write has waited %d s: %s. Retry after %d ms"
                            .formatted(TIMEOUT.toSeconds(), cause.getMessage(), OVERLOAD_RETRY_AFTER.toMillis()),
                    null,
                    OVERLOAD_RETRY_AFTER));
        } else if (hasTimedOut) {
            failCommit(new MergepoolException(
                    ErrorCode.UNAVAILABLE,
                    "The log was unavailable for %d s: %s".formatted(TIMEOUT.toSeconds(), cause.getMessage()),
                    cause));
        } else {
            if (hasFailedCall && request.getCommit().getWritesCount() == 0) {
                // The stream may have no shard, and then no owner replaces its leader.
                connection.checkLeader();
            }
            sendRecord();
        }
    }

    /** Any error but UNAVAILABLE promises that nothing was logged, which an earlier call with an unknown outcome may have. */
    private void failCommit(MergepoolException error) {
        if (!hasUnknownOutcome) {
            retryCheck.recordRefusal();
        }
        result.completeExceptionally(
                hasUnknownOutcome && SafetyRule.REFUSAL_AFTER_UNKNOWN_OUTCOME_IS_UNAVAILABLE.isEnforced()
                        ? new MergepoolException(ErrorCode.UNAVAILABLE, String.valueOf(error.getMessage()), error)
                        : error);
    }
}
