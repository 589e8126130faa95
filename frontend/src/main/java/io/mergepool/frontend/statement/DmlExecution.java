package io.mergepool.frontend.statement;

import com.google.common.base.Stopwatch;
import io.grpc.Context;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.ErrorReason;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.frontend.migration.LegacyRequest;
import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.RequestId;
import io.mergepool.query.ChangeSet;
import io.mergepool.query.ConflictPolicy;
import io.mergepool.query.LedgerOutcomes;
import io.mergepool.query.ReadTracker;
import io.mergepool.query.RunningStatement;
import io.mergepool.query.Session;
import io.mergepool.sql.plan.StatementPlan;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt of a statement that changes rows or the catalog, in one commit record. An INSERT, UPDATE or DELETE is a query at one
 * position, which is repeated while the leader reports a conflict. See docs/internals/commit-log.md.
 */
final class DmlExecution {
    private static final Logger LOGGER = LoggerFactory.getLogger(DmlExecution.class);

    private final Session session;
    private final Stopwatch stopwatch = Stopwatch.createStarted();
    private final String sql;
    private final @Nullable WriteAttempt attempt;
    private final Function<RequestCatalog, StatementPlan> planner;
    private final RowQueues rowQueues;
    private SourceSnapshots sourceSnapshots = new SourceSnapshots();
    private final RequestCatalog catalog;
    /** Shared by all plans of the statement, as is its priority. Null before the first evaluation. */
    private @Nullable ConflictPolicy conflictPolicy;

    /**
     * @param attempt null if the client sent no request id
     * @param planner returns the plan for the current catalog and time
     */
    DmlExecution(
            Session session,
            RowQueues rowQueues,
            String sql,
            @Nullable WriteAttempt attempt,
            Function<RequestCatalog, StatementPlan> planner) {
        this.session = session;
        this.rowQueues = rowQueues;
        this.sql = sql;
        this.attempt = attempt;
        this.planner = planner;
        this.catalog = new RequestCatalog(session);
    }

    /** Blocks until the changes are durable, and returns the number of changed rows. */
    long commitStatement() {
        try (RunningStatement statement = session.queries().registerStatement(session.caller(), sql)) {
            return statement.runChange(() -> commitAttempt(statement)).getRowCount();
        }
    }

    private CommitOutcome commitAttempt(RunningStatement statement) {
        try {
            return catalog.runRequest(() -> {
                StatementPlan plan = planner.apply(catalog);
                return plan instanceof StatementPlan.RowChanges changes
                        ? commitPlan(statement, changes)
                        : commitEdit(statement, plan);
            });
        } catch (RuntimeException cause) {
            if (conflictPolicy != null) {
                releasePriority(session, conflictPolicy);
            }
            return commitFailure(GrpcErrors.toMergepoolException(cause));
        }
    }

    private CommitOutcome commitEdit(RunningStatement statement, StatementPlan plan) {
        CommitRequest.Builder request = CommitRequest.newBuilder().setCatalogEdit(CatalogEdits.createEdit(plan));
        request.getRecordBuilder()
                .setTenantName(session.tenantName())
                .getOutcomeBuilder()
                .setRowCount(0);
        if (plan instanceof StatementPlan.DropPartitions drop) {
            // The plan has resolved the name of the partition column.
            request.getReadSetBuilder()
                    .addTablesBuilder()
                    .setTableId(drop.table().tableId())
                    .setTableVersion(drop.table().version());
        }
        try (ChangeSet changes = session.createChangeSet(statement::checkNotCancelled)) {
            return commitChanges(statement, request.getCatalogEdit().getTableId(), changes, request.build());
        }
    }

    private CommitOutcome commitPlan(RunningStatement statement, StatementPlan.RowChanges plan) {
        LegacyRequest legacy = attempt == null
                ? LegacyRequest.fromStatement(plan, RequestId.getDefaultInstance(), LedgerOutcomes.NONE)
                : LegacyRequest.fromStatement(
                        plan,
                        attempt.requestId(),
                        session.warehouse()
                                .findLedgerOutcomes(plan.table(), attempt.requestId())
                                .join());
        OptionalLong legacyRowCount = legacy.findCompletedRowCount();
        if (legacyRowCount.isPresent()) {
            try (ChangeSet changes = session.createChangeSet(statement::checkNotCancelled)) {
                return commitChanges(
                        statement,
                        plan.table().tableId(),
                        changes,
                        createRequest(legacyRowCount.getAsLong()).build());
            }
        }
        // Those of an earlier plan have outdated definitions.
        sourceSnapshots = new SourceSnapshots();
        if (conflictPolicy == null) {
            conflictPolicy = new ConflictPolicy(
                    attempt == null
                            ? statement.getStatementId()
                            : ConflictPolicy.computeStatementId(attempt.requestId()),
                    plan instanceof StatementPlan.Insert);
        }
        ConflictPolicy policy = conflictPolicy;
        try (RowQueues.Entry queueEntry = rowQueues.tryAddStatement(plan)) {
            while (true) {
                try {
                    return commitEvaluation(statement, plan, legacy, policy, queueEntry);
                } catch (RuntimeException cause) {
                    MergepoolException error = GrpcErrors.toMergepoolException(cause);
                    boolean isConflict = error.getReason() == ErrorReason.CONFLICT;
                    if (isConflict) {
                        policy.recordConflict();
                    } else if (error.getReason() == ErrorReason.STALE_CATALOG) {
                        policy.recordOutdatedPlan();
                    }
                    if (!isConflict || hasTimedOut()) {
                        throw error;
                    }
                }
            }
        }
    }

    private boolean hasTimedOut() {
        return stopwatch.elapsed().compareTo(session.limits().queryTimeout()) >= 0;
    }

    /** @param queueEntry null unless the statement changes a single key */
    private CommitOutcome commitEvaluation(
            RunningStatement statement,
            StatementPlan.RowChanges plan,
            LegacyRequest legacy,
            ConflictPolicy policy,
            RowQueues.@Nullable Entry queueEntry) {
        Optional<CommitOutcome> chainedOutcome = queueEntry == null
                ? Optional.empty()
                : tryCommitInChain(statement, (StatementPlan.Mutation) plan, queueEntry);
        if (chainedOutcome.isPresent()) {
            return chainedOutcome.get();
        }
        statement.startEvaluation();
        Duration startTime = stopwatch.elapsed();
        ReadTracker reads = new ReadTracker(policy.isAsOfSnapshot() ? List.of(plan.table()) : List.of());
        try (ChangeSet changes = session.createChangeSet(statement::checkNotCancelled)) {
            ChangeEvaluator evaluator = new ChangeEvaluator(session, statement, reads, changes);
            long rowCount = evaluator.evaluatePlan(plan, sourceSnapshots);
            CommitRequest.Builder request =
                    createRequest(legacy.removeAppliedRows(changes, rowCount, reads.hasReads()));
            if (plan instanceof StatementPlan.Insert insert && insert.isPositional()) {
                request.getCatalogPreconditionBuilder()
                        .addPositionalTableIds(plan.table().tableId());
            }
            if (rowCount == 0) {
                // The statement takes effect at its snapshot, like a query.
                releasePriority(session, policy);
                if (!reads.hasReads()) {
                    catalog.confirmPlan();
                }
                if (attempt == null) {
                    return request.getRecord().getOutcome();
                }
            } else if (reads.hasReads()) {
                request.setReadSet(policy.completeReadSet(
                                reads.toReadSet(),
                                stopwatch.elapsed().minus(startTime),
                                session.limits().queryTimeout().minus(stopwatch.elapsed())))
                        .addAllWrites(reads.listSnapshotSequences());
            }
            if (queueEntry != null && rowCount == 0) {
                queueEntry.close();
            } else if (queueEntry != null) {
                request.setReadSet(queueEntry.addChainId(request.getReadSet()));
                queueEntry.offerChangedRow(evaluator.getLastRows(), request.getReadSet());
            }
            return commitChanges(statement, plan.table().tableId(), changes, request.build());
        }
    }

    /** Evaluates the statement on the uncommitted rows that it receives. Returns nothing once it has to read the row itself. */
    private Optional<CommitOutcome> tryCommitInChain(
            RunningStatement statement, StatementPlan.Mutation plan, RowQueues.Entry queueEntry) {
        for (Optional<RowQueues.ChainedRow> input = queueEntry.awaitRow();
                input.isPresent();
                input = queueEntry.awaitRow()) {
            RowQueues.ChainedRow row = input.get();
            try (ChangeSet changes = session.createChangeSet(statement::checkNotCancelled)) {
                ChangeEvaluator evaluator =
                        new ChangeEvaluator(session, statement, new ReadTracker(List.of()), changes);
                if (!tryChangeRow(statement, evaluator, plan, row.row())) {
                    queueEntry.offerRow(row);
                    continue;
                }
                queueEntry.offerChangedRow(evaluator.getLastRows(), row.readSet());
                return Optional.of(commitChanges(
                        statement,
                        plan.table().tableId(),
                        changes,
                        createRequest(1).setReadSet(row.readSet()).build()));
            } catch (RuntimeException error) {
                if (GrpcErrors.toMergepoolException(error).getReason() != ErrorReason.CONFLICT || hasTimedOut()) {
                    throw error;
                }
            }
        }
        return Optional.empty();
    }

    /** The {@code row} may never be committed, so neither an error nor a row count of 0 is the statement's result. */
    private boolean tryChangeRow(
            RunningStatement statement, ChangeEvaluator evaluator, StatementPlan.Mutation plan, RowBatch row) {
        try {
            session.checkNotCancelled();
            statement.startEvaluation();
            return evaluator.evaluateOnRow(plan, row) > 0;
        } catch (MergepoolException _) {
            return false;
        }
    }

    private static CommitRequest.Builder createRequest(long rowCount) {
        CommitRequest.Builder request = CommitRequest.newBuilder();
        request.getRecordBuilder().getOutcomeBuilder().setRowCount(rowCount);
        return request;
    }

    private CommitOutcome commitChanges(
            RunningStatement statement, long tableId, ChangeSet changes, CommitRequest request) {
        session.checkNotCancelled();
        return statement
                .callCommit(() -> attempt == null
                        ? changes.commitChanges(null, request)
                        : attempt.commitStatement(tableId, changes, request))
                .join();
    }

    /** The result is not awaited, because the priority expires anyway. */
    static void releasePriority(Session session, ConflictPolicy policy) {
        policy.createRelease()
                .ifPresent(release -> Context.ROOT.run(() -> {
                    try {
                        var _ = session.warehouse()
                                .commitRecord(
                                        List.of(),
                                        null,
                                        createRequest(0).setReadSet(release).build());
                    } catch (MergepoolException error) {
                        // It must not replace the statement's own error or result.
                        LOGGER.debug("Cannot release the priority of a statement", error);
                    }
                }));
    }

    /** Throws {@code error}, unless another attempt was committed. */
    private CommitOutcome commitFailure(MergepoolException error) {
        if (attempt == null || !WriteAttempt.endsOtherAttempts(error)) {
            throw error;
        }
        if (error.getCode() == ErrorCode.INTERNAL) {
            LOGGER.error("A statement failed", error);
        }
        CommitOutcome outcome = attempt.commitStatementFailure().join();
        if (outcome.hasFailedAttempts()) {
            throw error;
        }
        return outcome;
    }
}
