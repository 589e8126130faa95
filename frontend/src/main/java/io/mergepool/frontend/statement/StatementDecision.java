package io.mergepool.frontend.statement;

import static java.util.Objects.requireNonNull;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.frontend.statement.StatementStore.StoredRecord;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.StatementRecord;
import java.time.Instant;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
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
    private @Nullable CompletableFuture<Optional<StoredRecord>> read;
    private boolean isRead;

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

    boolean isStored() {
        return requestId != null;
    }

    /** Only the first call reads from the store. */
    void startRead() {
        if (read == null && requestId != null) {
            read = store.startRead(store.getRecordKey(tenantName, requestId));
        }
    }

    boolean hasStartedRead() {
        return read != null;
    }

    /** Waits for {@code step} or the started read, and returns whether that has found a committed evaluation. */
    boolean isCommittedBefore(CompletableFuture<?> step) {
        if (read != null) {
            CompletableFuture.anyOf(step, read).exceptionally(_ -> false).join();
        }
        return read != null && read.isDone() && findCommitted() != null;
    }

    /** Returns the evaluation that an earlier attempt committed, or null. */
    @Nullable
    StatementRecord findCommitted() {
        startRead();
        if (!isRead && read != null) {
            stored = StatementStore.awaitResponse(read).orElse(null);
            isRead = true;
        }
        return stored == null || stored.record().hasAbort() ? null : stored.record();
    }

    /** Returns whether this attempt knows of a stored evaluation, which is never replaced by another. */
    boolean hasSeenCommit() {
        return stored != null && !stored.record().hasAbort();
    }

    /** Returns {@code proposal} or the evaluation that another attempt committed first. Throws the error of an abort. */
    StatementRecord commitRecord(StatementRecord proposal) {
        startRead();
        StatementRecord winner = tryCreateRecord(proposal) ? proposal : findCommitted();
        if (winner == null) {
            winner = replaceRecord(proposal);
        }
        if (!winner.getAttemptId().equals(proposal.getAttemptId())) {
            store.deleteParts(proposal.getChanges());
        }
        if (winner.hasAbort()) {
            throw new MergepoolException(
                    ErrorCode.valueOf(winner.getAbort().getErrorCode()),
                    winner.getAbort().getErrorMessage());
        }
        return winner;
    }

    /** Stores the first record of the statement without waiting for the read, which most likely finds none. */
    private boolean tryCreateRecord(StatementRecord proposal) {
        StoredRecord created =
                requestId == null || isRead || requireNonNull(read).isDone()
                        ? null
                        : store.tryCreateRecord(store.getRecordKey(tenantName, requestId), proposal);
        if (created != null) {
            stored = created;
            isRead = true;
        }
        return created != null;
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

    /** Deletes the staged parts of the committed {@code record}, all of which are applied. */
    void completeChanges(StatementRecord record, long rowCount) {
        replaceRecord(record.toBuilder().setCompletedRowCount(rowCount).build());
        store.deleteParts(record.getChanges());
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

        return stored.record();
    }
}
