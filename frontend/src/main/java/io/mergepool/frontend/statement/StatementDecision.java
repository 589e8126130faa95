package io.mergepool.frontend.statement;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.frontend.statement.StatementStore.StoredRecord;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.StatementRecord;
import java.time.Instant;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt's view of the record by which all attempts of a statement agree on one evaluation. A statement without a
 * request id has only one attempt, and nothing is stored for it.
 */
final class StatementDecision {
    private static final Logger LOGGER = LoggerFactory.getLogger(StatementDecision.class);

    private final StatementStore store;
    private final String tenantName;
    private final @Nullable RequestId requestId;
    private @Nullable StoredRecord stored;
    private boolean isRead;
    private boolean isOwnCommit;
    private boolean isObsolete;

    StatementDecision(StatementStore store, String tenantName, @Nullable RequestId requestId) {
        this.store = store;
        this.tenantName = tenantName;
        this.requestId = requestId;
    }

    static StatementRecord.Builder createRecord() {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        return StatementRecord.newBuilder()
                .setAttemptId(new UUID(random.nextLong(), random.nextLong()).toString())
                .setExpiryMillis(Instant.now().plus(StatementStore.RETENTION).toEpochMilli());
    }

    /** Returns the evaluation that an earlier attempt committed, or null. Only the first call reads from the store. */
    @Nullable
    StatementRecord findCommitted() {
        if (!isRead && requestId != null) {
            stored = store.readRecord(store.getRecordKey(tenantName, requestId));
            isRead = true;
        }
        return stored == null || stored.record().hasAbort() || isObsolete ? null : stored.record();
    }

    /**
     * Allows a new evaluation after this attempt has found its table dropped. Returns false if another attempt committed the
     * statement, because a late repeat must not change a new table of the same name.
     */
    boolean tryMarkObsolete() {
        isObsolete = isOwnCommit;
        return isOwnCommit || stored == null || stored.record().hasAbort();
    }

    /** Returns {@code proposal} or the evaluation that another attempt committed first. Throws the error of an abort. */
    StatementRecord commitRecord(StatementRecord proposal) {
        StatementRecord winner = findCommitted();
        if (winner == null) {
            winner = replaceRecord(proposal);
        }
        isOwnCommit = winner.getAttemptId().equals(proposal.getAttemptId());
        if (!isOwnCommit) {
            store.deleteParts(proposal.getInsert());
        }
        if (winner.hasAbort()) {
            throw new MergepoolException(
                    ErrorCode.valueOf(winner.getAbort().getErrorCode()),
                    winner.getAbort().getErrorMessage());
        }
        return winner;
    }

    /** Throws {@code error} once no running attempt can commit any more, or returns the evaluation that one has committed. */
    StatementRecord abortStatement(MergepoolException error) {
        if (error.getCode() == ErrorCode.INTERNAL) {
            LOGGER.error("A statement failed", error);
        }
        return commitRecord(createRecord()
                .setAbort(StatementRecord.Abort.newBuilder()
                        .setErrorCode(error.getCode().name())
                        .setErrorMessage(String.valueOf(error.getMessage())))
                .build());
    }

    /** Deletes the staged rows of the committed {@code record}, all of which are applied. */
    void completeInsert(StatementRecord record) {
        replaceRecord(record.toBuilder()
                .setCompletedRowCount(record.getInsert().getRowCount())
                .build());
        store.deleteParts(record.getInsert());
    }

    /** Ends the committed {@code record}, because the catalog remembers only a table's latest alterations. */
    void completeAlteration(StatementRecord record) {
        replaceRecord(record.toBuilder().setCompletedRowCount(0).build());
    }

    private StatementRecord replaceRecord(StatementRecord record) {
        if (requestId == null) {
            return record;
        }
        stored = store.replaceRecord(store.getRecordKey(tenantName, requestId), stored, record);
        isObsolete = false;
        return stored.record();
    }
}
