package io.mergepool.frontend.statement;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.frontend.statement.StatementStore.StoredRecord;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.StatementRecord;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt's view of the record by which all attempts of a statement agree on one evaluation. A statement without a
 * request id has only one attempt, and nothing is stored for it.
 */
final class StatementDecision {
    private static final Logger LOGGER = LoggerFactory.getLogger(StatementDecision.class);

    /** A fingerprint_offset consists of a retention period, the index of an evaluation, and room for that of a part. */
    private static final long PERIOD_OFFSET = 1L << 48;

    private static final long EVALUATION_OFFSET = 1L << 24;

    /**
     * The least offset of a statement that format version 2 never applied without a record. If it has none now, it is new,
     * even if a ledger of that version still has its id.
     */
    static final long ALWAYS_RECORDED_OFFSET = PERIOD_OFFSET / 2;

    private final StatementStore store;
    private final String tenantName;
    private final @Nullable RequestId requestId;
    private final OptionalLong attemptNumber;
    private @Nullable CompletableFuture<Optional<StoredRecord>> read;
    private @Nullable StoredRecord stored;
    /** Whether this attempt may replace {@link #stored} by another evaluation. */
    private boolean isReplaceable;

    /** Starts reading the record. */
    StatementDecision(
            StatementStore store, String tenantName, @Nullable RequestId requestId, OptionalLong attemptNumber) {
        this.store = store;
        this.tenantName = tenantName;
        this.requestId = SafetyRule.ATTEMPTS_APPLY_ONE_EVALUATION.isEnforced() ? requestId : null;
        this.attemptNumber = attemptNumber;
        this.read = this.requestId == null ? null : store.startRead(store.getRecordKey(tenantName, this.requestId));
    }

    /** Returns the record that an earlier attempt committed, the abort of a later attempt, or null. */
    @Nullable
    StatementRecord findCommitted() {
        if (read != null) {
            stored = StatementStore.awaitResponse(read).orElse(null);
            read = null;
            isReplaceable = stored != null
                    && (store.isExpired(stored.record())
                            || (stored.record().hasCompletedRowCount()
                                    && SafetyRule.REPEAT_SPARES_NEW_TABLE_OF_SAME_NAME.isRemoved())
                            || (stored.record().hasAbort() && !isCoveredByFailure(stored.record())));
        }
        return stored == null || isReplaceable ? null : stored.record();
    }

    private boolean isCoveredByFailure(StatementRecord record) {
        return attemptNumber.isPresent()
                && record.hasFailedAttemptNumber()
                && attemptNumber.getAsLong() <= record.getFailedAttemptNumber();
    }

    /** Returns whether a commit would replace an abort that may have ended this attempt too, for all that its number shows. */
    boolean mayBeAborted() {
        return stored != null
                && stored.record().hasAbort()
                && (attemptNumber.isEmpty() || !stored.record().hasFailedAttemptNumber());
    }

    /** Allows another evaluation, because the committed one can change nothing more. */
    void releaseRecord() {
        isReplaceable = true;
    }

    /**
     * Returns the fingerprint_offset with which {@code proposal} would be committed, which is at least its own. A record is
     * deleted only in a later period than it was created in, so no ledger has this offset from another evaluation. The first
     * period has the offset 0, as do the requests of earlier format versions, whose repeats may have no record.
     */
    long computeOffset(StatementRecord.Builder proposal) {
        if (requestId == null) {
            return 0;
        }
        long offset = Math.max(
                proposal.getFingerprintOffset(), PERIOD_OFFSET * store.computePeriod(proposal.getExpiryMillis()));
        StatementRecord previous = stored == null ? null : stored.record();
        return previous == null
                ? offset
                : Math.max(
                        offset,
                        previous.getFingerprintOffset()
                                + (previous.hasAbort() || SafetyRule.REPEAT_SPARES_NEW_TABLE_OF_SAME_NAME.isRemoved()
                                        ? 0
                                        : EVALUATION_OFFSET));
    }

    /** Returns {@code proposal} or the record that another attempt committed first. Throws the error of an abort. */
    StatementRecord commitRecord(StatementRecord.Builder proposal) {
        StatementRecord winner = findCommitted();
        if (winner == null) {
            if (stored != null && stored.record().hasFailedAttemptNumber() && !store.isExpired(stored.record())) {
                proposal.setFailedAttemptNumber(stored.record().getFailedAttemptNumber());
            }
            winner = replaceRecord(addFailedAttempt(proposal.setFingerprintOffset(computeOffset(proposal))));
        }
        if (!winner.getAttemptId().equals(proposal.getAttemptId())) {
            store.deleteParts(proposal.getChanges());
        }
        return checkNotAborted(winner);
    }

    /** Returns {@code record} or a later one, or throws the error of an abort once it covers this attempt. */
    StatementRecord checkNotAborted(StatementRecord record) {
        StatementRecord current = record;
        while (current.hasAbort()) {
            if (attemptNumber.isEmpty() || isCoveredByFailure(current)) {
                throw decodeError(current.getAbort());
            }
            current = replaceRecord(addFailedAttempt(current.toBuilder()));
        }
        return current;
    }

    private StatementRecord addFailedAttempt(StatementRecord.Builder record) {
        if (record.hasAbort() && attemptNumber.isPresent()) {
            record.setFailedAttemptNumber(Math.max(record.getFailedAttemptNumber(), attemptNumber.getAsLong()));
        }
        return record.build();
    }

    /** Throws {@code error} once no running attempt can commit any more, or returns the record that one has committed. */
    StatementRecord abortStatement(MergepoolException error) {
        if (requestId == null) {
            throw error;
        }
        if (error.getCode() == ErrorCode.INTERNAL) {
            LOGGER.error("A statement failed", error);
        }
        return commitRecord(
                store.createRecord().setAbort(encodeError(error.getCode(), String.valueOf(error.getMessage()))));
    }

    static StatementRecord.Abort encodeError(ErrorCode code, String message) {
        return StatementRecord.Abort.newBuilder()
                .setErrorCode(code.name())
                .setErrorMessage(message)
                .build();
    }

    static MergepoolException decodeError(StatementRecord.Abort error) {
        return new MergepoolException(ErrorCode.valueOf(error.getErrorCode()), error.getErrorMessage());
    }

    /** Replaces the applied {@code record} by its result, so that a repeat needs neither its table nor its names. */
    StatementRecord completeRecord(StatementRecord record, long rowCount) {
        StatementRecord completed =
                record.toBuilder().setCompletedRowCount(rowCount).build();
        StatementRecord winner = replaceRecord(completed);
        while (winner.hasAbort()) {
            // The catalog refused another attempt before it accepted this one.
            winner = replaceRecord(completed);
        }
        return winner;
    }

    private StatementRecord replaceRecord(StatementRecord record) {
        if (requestId == null) {
            return record;
        }
        stored = store.replaceRecord(store.getRecordKey(tenantName, requestId), stored, record);
        isReplaceable = false;
        return SafetyRule.LOSING_ATTEMPT_ADOPTS_STORED_RECORD.isEnforced() ? stored.record() : record;
    }
}
