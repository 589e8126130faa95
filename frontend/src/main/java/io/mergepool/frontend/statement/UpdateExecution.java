package io.mergepool.frontend.statement;

import static java.util.Objects.requireNonNull;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.StatementRecord;
import io.mergepool.query.Session;
import io.mergepool.query.ShardOutcome;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.value.ColumnNames;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One attempt of a statement that changes a table; docs/protocol.md has the rules. It evaluates the statement, which changes
 * nothing, commits that evaluation with a {@link StatementDecision}, and applies the committed one. Only what an evaluation has
 * certainly not changed is evaluated again.
 */
public final class UpdateExecution {
    /** A plan is made again if one of its tables turns out to be dropped or altered, since the name may have a new table. */
    static final int MAX_PLAN_COUNT = 3;

    /** Later evaluations change the rows that they can, so that constant writes to some rows cannot starve the others. */
    private static final int MAX_ATOMIC_EVALUATION_COUNT = 3;

    private static final int MAX_EVALUATION_COUNT = 100;
    private static final Duration CONFLICT_RETRY_AFTER = Duration.ofMillis(200);

    private static final String NOT_REPEATABLE_MESSAGE = "it cannot evaluate them again";

    private final Session session;
    private final UpdateServices services;
    private final @Nullable RequestId requestId;
    private final Function<Instant, PlannedUpdate> planner;
    private final Supplier<CompletableFuture<Void>> cancellationReader;
    private final StatementDecision decision;
    private final RecordEvaluator evaluator;
    private final @Nullable ProducerNumbers producerNumbers;
    private final long startNanos = System.nanoTime();

    private boolean isBatchNumberWritten;
    /** The plan and the attempt_id of this attempt's latest proposal. */
    private @Nullable PlannedUpdate proposedUpdate;

    private String proposedAttemptId = "";
    private int conflictCount;

    /**
     * @param requestId has the statement's fingerprint
     * @param attemptNumber higher for each attempt that the client sends later
     * @param cancellationReader completes when {@code session} shows any cancellation that the client has sent before the call
     * @param planner takes the value of now()
     */
    public UpdateExecution(
            Session session,
            UpdateServices services,
            @Nullable RequestId requestId,
            OptionalLong attemptNumber,
            Supplier<CompletableFuture<Void>> cancellationReader,
            Function<Instant, PlannedUpdate> planner) {
        this.session = session;
        this.services = services;
        this.requestId = requestId;
        this.cancellationReader = cancellationReader;
        this.planner = planner;
        this.decision = new StatementDecision(services.store(), session.tenantName(), requestId, attemptNumber);
        this.evaluator = new RecordEvaluator(session, services.store(), requestId, decision);
        this.producerNumbers = requestId == null
                ? null
                : services.store().readProducerNumbers(session.tenantName(), requestId.getProducerId());
    }

    /** Blocks until the changes are durable, and returns the number of changed rows. */
    public long executeUpdate() {
        return completeUpdate(decideStatement());
    }

    /** Like {@link #executeUpdate}, but the result is empty unless an earlier attempt has committed a record. */
    public OptionalLong resumeUpdate() {
        StatementRecord record = decision.findCommitted();
        return record == null
                ? OptionalLong.empty()
                : OptionalLong.of(completeUpdate(decision.checkNotAborted(record)));
    }

    private long completeUpdate(StatementRecord committedRecord) {
        StatementRecord record = committedRecord;
        // An earlier release may have committed the record without storing its batch number.
        writeBatchNumber(record);
        while (!record.hasCompletedRowCount() && !record.hasFailure()) {
            StatementRecord applied = record;
            record = applyRecord(applied);
            services.store().deleteParts(applied.getChanges());
        }
        if (record.hasFailure()) {
            throw StatementDecision.decodeError(record.getFailure());
        }
        return record.getCompletedRowCount();
    }

    /** Returns the committed record, or throws an error after which the statement has changed nothing. */
    private StatementRecord decideStatement() {
        for (int planCount = 1; ; planCount++) {
            Instant time = services.store().readCurrentTime();
            PlannedUpdate update;
            StatementRecord.Builder proposal;
            try {
                update = planner.apply(time);
                if (requestId != null && update instanceof PlannedUpdate.Insert insert) {
                    // This reads the catalog while the record is being read.
                    evaluator.confirmTable(insert.table());
                }
                if (decision.findCommitted() != null) {
                    break;
                }
                proposal = evaluator.evaluateUpdate(
                        update,
                        conflictCount < MAX_ATOMIC_EVALUATION_COUNT
                                || (update instanceof PlannedUpdate.Mutation mutation && mutation.readsOwnTable()),
                        conflictCount);
            } catch (RuntimeException cause) {
                MergepoolException error = GrpcErrors.toMergepoolException(cause);
                if (error.getCode() == ErrorCode.NOT_FOUND && planCount < MAX_PLAN_COUNT) {
                    continue;
                }
                if (error.getCode().isRetriable()) {
                    throw error;
                }
                return decision.abortStatement(error);
            }
            if (requestId != null || !proposal.hasCompletedRowCount()) {
                prepareCommit(proposal);
            }
            if (update instanceof PlannedUpdate.Mutation) {
                proposal.getChangesBuilder().setTimeMicros(ChronoUnit.MICROS.between(Instant.EPOCH, time));
            }
            return commitProposal(update, proposal);
        }
        return decision.checkNotAborted(requireNonNull(decision.findCommitted()));
    }

    /**
     * Stores the batch number first, so that a producer that resumes above its last number never adopts {@code proposal}. An
     * attempt that its client has abandoned must not replace the abort of a later one, nor follow a repeat without a request id.
     */
    private void prepareCommit(StatementRecord.Builder proposal) {
        try {
            if (SafetyRule.BATCH_NUMBER_IS_STORED_BEFORE_RECORD.isEnforced()) {
                writeBatchNumber(proposal.build());
            }
            if (requestId == null || decision.mayBeAborted()) {
                cancellationReader.get().join();
            }
            session.checkNotCancelled();
        } catch (RuntimeException error) {
            services.store().deleteParts(proposal.getChanges());
            throw GrpcErrors.toMergepoolException(error);
        }
    }

    private StatementRecord commitProposal(PlannedUpdate update, StatementRecord.Builder proposal) {
        proposedUpdate = update;
        proposedAttemptId = proposal.getAttemptId();
        return decision.commitRecord(proposal);
    }

    /** Returns the record that succeeds {@code record}. */
    private StatementRecord applyRecord(StatementRecord record) {
        SkippedRows skippedRows = new SkippedRows();
        RequestId evaluationId =
                requestId == null ? null : Fingerprints.identifyPart(requestId, record.getFingerprintOffset());
        long rowCount;
        try {
            rowCount = new RecordApplier(session, services, evaluationId, skippedRows).applyRecord(record);
        } catch (RuntimeException cause) {
            MergepoolException error = GrpcErrors.toMergepoolException(cause);
            // Another attempt may have applied some of the record before its table was renamed or a part was lost.
            MergepoolException failure = ShardOutcome.requireRepeat(error);
            long earlierRowCount = record.getChanges().getEarlierRowCount();
            boolean hasChangedRows = earlierRowCount > 0 && failure.getCode() != ErrorCode.NOT_FOUND;
            if (hasChangedRows) {
                // Any other code would mean that the statement has changed nothing, or that its table is dropped.
                failure = new MergepoolException(
                        failure.getCode() == ErrorCode.PARTLY_APPLIED
                                ? ErrorCode.PARTLY_APPLIED
                                : ErrorCode.UNAVAILABLE,
                        "The statement changed at least %d rows: %s".formatted(earlierRowCount, failure.getMessage()),
                        failure);
            }
            if (requestId == null || failure.getCode() != ErrorCode.PARTLY_APPLIED) {
                throw hasChangedRows ? failure : cause;
            }
            decision.releaseRecord();
            return decision.commitRecord(evaluator
                    .createRecord(record.getTableName(), record.getTableId())
                    .setFailure(
                            StatementDecision.encodeError(failure.getCode(), String.valueOf(failure.getMessage()))));
        }
        if (skippedRows.getRowCount() == 0) {
            return decision.completeRecord(record, rowCount);
        }
        conflictCount++;
        decision.releaseRecord();
        if (rowCount > 0) {
            return decideSkippedRows(record, rowCount, skippedRows);
        }
        if (hasReachedConflictLimit()) {
            throw new MergepoolException(
                    ErrorCode.RETRY_LATER,
                    "The statement changed nothing, because other writes changed its rows during each of its %d evaluations"
                            .formatted(conflictCount),
                    null,
                    CONFLICT_RETRY_AFTER);
        }
        return decideStatement();
    }

    private boolean hasReachedConflictLimit() {
        return conflictCount >= MAX_EVALUATION_COUNT
                || System.nanoTime() - startNanos
                        > session.limits().queryTimeout().toNanos();
    }

    /**
     * Commits another evaluation for the rows that {@code record} has skipped, or else the statement's failure. That evaluation
     * needs the time and the source tables of the first one, and must not see the {@code rowCount} rows that are changed.
     */
    private StatementRecord decideSkippedRows(StatementRecord record, long rowCount, SkippedRows skippedRows) {
        if (!skippedRows.hasAllKeys() || hasReachedConflictLimit()) {
            return decision.commitRecord(createFailure(record, rowCount, skippedRows, NOT_REPEATABLE_MESSAGE));
        }
        PlannedUpdate.Mutation mutation;
        StatementRecord.Builder proposal;
        try {
            mutation = getPlan(record);
            proposal = evaluateSkippedRows(mutation, record, rowCount, skippedRows);
        } catch (RuntimeException cause) {
            MergepoolException error = GrpcErrors.toMergepoolException(cause);
            if (requestId != null && error.getCode().isRetriable()) {
                // The record stays, so a repeat continues here.
                throw error;
            }
            return decision.commitRecord(
                    createFailure(record, rowCount, skippedRows, String.valueOf(error.getMessage())));
        }
        if (record.getChanges().hasTimeMicros()) {
            proposal.getChangesBuilder().setTimeMicros(record.getChanges().getTimeMicros());
        }
        return commitProposal(mutation, proposal);
    }

    /** Returns the plan of {@code record}, which another attempt may have made, if it can be evaluated for skipped rows. */
    private PlannedUpdate.Mutation getPlan(StatementRecord record) {
        PlannedUpdate update = proposedAttemptId.equals(record.getAttemptId()) ? proposedUpdate : null;
        if (update == null && record.getChanges().hasTimeMicros()) {
            update = planner.apply(Instant.EPOCH.plus(record.getChanges().getTimeMicros(), ChronoUnit.MICROS));
        }
        if (update instanceof PlannedUpdate.Mutation mutation
                && !mutation.readsOwnTable()
                && mutation.table().tableId() == record.getTableId()
                && (proposedAttemptId.equals(record.getAttemptId()) || hasRecordedNames(mutation.table(), record))) {
            return mutation;
        }
        throw new MergepoolException(ErrorCode.PARTLY_APPLIED, NOT_REPEATABLE_MESSAGE);
    }

    /**
     * Returns whether a new plan for {@code table} resolves its names as the plan of {@code record} did. A record may also have names
     * that its statement does not use.
     */
    private boolean hasRecordedNames(TableDefinition table, StatementRecord record) {
        return ColumnNames.containsNames(record.getColumnNamesList(), table.listColumnNames())
                && session.warehouse()
                        .findTable(session.tenantName(), table.name())
                        .filter(current ->
                                ColumnNames.containsNames(current.listColumnNames(), record.getColumnNamesList()))
                        .isPresent();
    }

    /** Waits out retriable errors as the application of a part does. */
    private StatementRecord.Builder evaluateSkippedRows(
            PlannedUpdate.Mutation mutation, StatementRecord record, long rowCount, SkippedRows skippedRows) {
        try (PartApplier retries = new PartApplier(session, mutation.table(), services.producers(), requestId)) {
            retries.recordProgress();
            return retries.callWithRetries(() -> {
                try {
                    return evaluator.evaluateSkippedRows(
                            mutation,
                            conflictCount,
                            rowCount,
                            skippedRows.getKeys(),
                            record.getChanges().getSourceVersionsList());
                } catch (RuntimeException cause) {
                    MergepoolException error = GrpcErrors.toMergepoolException(cause);
                    throw error.getCode().isRetriable()
                            ? error
                            : new MergepoolException(
                                    ErrorCode.PARTLY_APPLIED, String.valueOf(error.getMessage()), error);
                }
            });
        }
    }

    private StatementRecord.Builder createFailure(
            StatementRecord record, long rowCount, SkippedRows skippedRows, String cause) {
        return evaluator
                .createRecord(record.getTableName(), record.getTableId())
                .setFailure(StatementDecision.encodeError(
                        ErrorCode.PARTLY_APPLIED,
                        "The statement changed %d rows, but not %d rows that other writes changed meanwhile: %s"
                                .formatted(rowCount, skippedRows.getRowCount(), cause)));
    }

    private void writeBatchNumber(StatementRecord record) {
        if (requestId != null && producerNumbers != null && !isBatchNumberWritten) {
            StatementStore.awaitResponse(producerNumbers.raiseBatchNumber(
                    record.getTableName(),
                    requestId.getBatchNumber(),
                    record.getExpiryMillis(),
                    StatementStore.classifyRecord(record)));
            isBatchNumberWritten = true;
        }
    }
}
