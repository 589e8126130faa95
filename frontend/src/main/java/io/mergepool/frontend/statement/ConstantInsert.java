package io.mergepool.frontend.statement;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.CommitOutcome;
import io.mergepool.query.Session;
import java.time.Instant;
import java.util.OptionalLong;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One attempt of an INSERT that has a request id and reads no table. Up to the size of one part, it is one commit record. */
public final class ConstantInsert {
    private static final Logger LOGGER = LoggerFactory.getLogger(ConstantInsert.class);

    private final WriteAttempt attempt;
    private final Session session;
    private final StatementStore store;
    private final Function<Instant, PlannedUpdate> planner;

    /** @param planner takes the value of now(), and returns a {@link PlannedUpdate.Insert} */
    public ConstantInsert(WriteAttempt attempt, StatementStore store, Function<Instant, PlannedUpdate> planner) {
        this.attempt = attempt;
        this.session = attempt.session();
        this.store = store;
        this.planner = planner;
    }

    /** Blocks until the rows are durable, and returns their number. The result is empty if an {@link UpdateExecution} has to run. */
    public OptionalLong tryCommitInsert() {
        if (session.warehouse().mayHaveLegacyStatements()
                && new StatementDecision(store, session.tenantName(), attempt.requestId(), attempt.attemptNumber())
                                .findCommitted()
                        != null) {
            return OptionalLong.empty();
        }
        CommitOutcome outcome = commitAttempt();
        return outcome.hasRowCount() ? OptionalLong.of(outcome.getRowCount()) : OptionalLong.empty();
    }

    private CommitOutcome commitAttempt() {
        for (int planCount = 1; ; planCount++) {
            try {
                return commitPlan((PlannedUpdate.Insert) planner.apply(store.readCurrentTime()));
            } catch (RuntimeException cause) {
                MergepoolException error = GrpcErrors.toMergepoolException(cause);
                if (error.getCode() != ErrorCode.NOT_FOUND || planCount == UpdateExecution.MAX_PLAN_COUNT) {
                    return commitFailure(error);
                }
            }
        }
    }

    private CommitOutcome commitPlan(PlannedUpdate.Insert insert) {
        try (MemoryReservation memory = session.memory().createReservation(session.tenantName(), MemoryUse.STATEMENT)) {
            RowBatch rows =
                    RowStager.readSinglePart(insert.rows().get(), insert.table().schema(), memory);
            return (rows == null ? attempt.commitUseOfStatementRecord() : attempt.commitStatement(insert.table(), rows))
                    .join();
        }
    }

    /** Throws {@code error}, unless another attempt was committed. */
    private CommitOutcome commitFailure(MergepoolException error) {
        if (!WriteAttempt.endsOtherAttempts(error)) {
            throw error;
        }
        if (error.getCode() == ErrorCode.INTERNAL) {
            LOGGER.error("An INSERT failed", error);
        }
        CommitOutcome outcome = attempt.commitStatementFailure().join();
        if (outcome.hasFailedAttempts()) {
            throw error;
        }
        return outcome;
    }
}
