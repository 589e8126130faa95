package io.mergepool.frontend.statement;

import io.grpc.Context;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.CommitRecord;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.FailedAttempts;
import io.mergepool.protocol.RequestId;
import io.mergepool.query.ChangeSet;
import io.mergepool.query.Session;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * One attempt of an ingest or statement with a client's request id. Each attempt ends in the log, with its rows or with its final error,
 * so the leader can stop the attempts that such an error has ended; see docs/internals/commit-log.md.
 *
 * @param requestId has the fingerprint of a statement, and none for an ingest
 * @param tableName as the request spells it
 * @param attemptNumber higher for each attempt that the client sends later
 * @param endsEarlierAttempts whether the success of an ingest ends the attempts with a lower number, as a final error does
 * @param cancellationReader completes when {@code session} shows any cancellation that the client has sent before the call
 */
public record WriteAttempt(
        Session session,
        RequestId requestId,
        String tableName,
        OptionalLong attemptNumber,
        boolean endsEarlierAttempts,
        Supplier<CompletableFuture<Void>> cancellationReader) {
    /** Returns whether {@code error} must be logged before the client receives it. The log may be what is damaged. */
    public static boolean endsOtherAttempts(MergepoolException error) {
        return !error.getCode().isRetriable()
                && error.getCode() != ErrorCode.CORRUPT_DATA
                && SafetyRule.FINAL_ERROR_OF_BLIND_WRITE_IS_LOGGED.isEnforced();
    }

    /** @param contentId {@link #requestId} with the fingerprint of the rows in {@code changes} */
    CompletableFuture<CommitOutcome> commitIngest(ChangeSet changes, CommitRecord header, RequestId contentId) {
        CompletableFuture<CommitOutcome> commit = commitUnlessEnded(
                createHeader().mergeFrom(header),
                record -> changes.commitChanges(
                        contentId, CommitRequest.newBuilder().setRecord(record).build()));
        return endsEarlierAttempts
                ? commit.thenComposeAsync(
                        this::endEarlierAttempts, Context.current().fixedContextExecutor(Thread::startVirtualThread))
                : commit;
    }

    /** An ingest is a repeat only on its own table, so a late attempt would be new to a later table of that name. */
    private CompletableFuture<CommitOutcome> endEarlierAttempts(CommitOutcome outcome) {
        return CompletableFuture.completedFuture(outcome)
                .thenCompose(_ -> commitIngestFailure())
                .handle((_, error) -> {
                    if (error != null) {
                        throw new MergepoolException(
                                ErrorCode.UNAVAILABLE,
                                "The rows are committed, but the earlier attempts of batch_number=%d are not ended"
                                        .formatted(requestId.getBatchNumber()),
                                error);
                    }
                    return outcome;
                });
    }

    /**
     * Returns the outcome of the first attempt that was committed.
     *
     * @param request has this attempt's outcome and read set
     */
    CompletableFuture<CommitOutcome> commitStatement(long tableId, ChangeSet changes, CommitRequest request) {
        return commitUnlessEnded(
                createHeader().mergeFrom(request.getRecord()).setTableId(tableId),
                record -> changes.commitChanges(
                        requestId, request.toBuilder().setRecord(record).build()));
    }

    private CompletableFuture<CommitOutcome> commitUnlessEnded(
            CommitRecord.Builder header, Function<CommitRecord, CompletableFuture<CommitOutcome>> sender) {
        // A large batch must not be encoded on the connection's thread.
        Executor resendExecutor = Context.current().fixedContextExecutor(Thread::startVirtualThread);
        session.checkNotCancelled();
        return sender.apply(header.build()).thenCompose(outcome -> {
            if (!outcome.hasFailedAttempts()) {
                return CompletableFuture.completedFuture(outcome);
            }
            checkAttemptNumber(outcome.getFailedAttempts());
            header.setCheckedFailureCount(outcome.getFailedAttempts().getFailureCount());
            return cancellationReader.get().thenComposeAsync(_ -> commitUnlessEnded(header, sender), resendExecutor);
        });
    }

    private void checkAttemptNumber(FailedAttempts failures) {
        if (attemptNumber.isPresent() && attemptNumber.getAsLong() < failures.getAttemptNumber()) {
            throw new MergepoolException(
                    ErrorCode.INVALID_ARGUMENT,
                    "attempt_number=%d is below %d, with which batch_number=%d has received a final error or ended its earlier attempts"
                            .formatted(
                                    attemptNumber.getAsLong(),
                                    failures.getAttemptNumber(),
                                    requestId.getBatchNumber()));
        }
    }

    public CompletableFuture<Void> commitIngestFailure() {
        CommitRecord.Builder header = createFailureHeader();
        // No table has this id.
        header.getRequestBuilder().setTableId(0);
        return commitHeader(header).thenRun(() -> {});
    }

    /** Returns the failures, or the outcome of an attempt that was committed. */
    CompletableFuture<CommitOutcome> commitStatementFailure() {
        return commitHeader(createFailureHeader());
    }

    private CompletableFuture<CommitOutcome> commitHeader(CommitRecord.Builder header) {
        return session.warehouse()
                .commitRecord(
                        List.of(),
                        requestId,
                        CommitRequest.newBuilder().setRecord(header).build());
    }

    private CommitRecord.Builder createFailureHeader() {
        return createHeader()
                .setOutcome(CommitOutcome.newBuilder()
                        .setFailedAttempts(FailedAttempts.newBuilder().setAttemptNumber(attemptNumber.orElse(0))));
    }

    private CommitRecord.Builder createHeader() {
        return CommitRecord.newBuilder().setTableName(tableName);
    }
}
