package io.mergepool.shard.wal;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.ErrorReason;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.ReadSet;
import io.mergepool.protocol.ShardId;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The part of {@link CommitAdmission} that orders records against statements; see "Conflicts" in docs/internals/commit-log.md. Leader loop only. */
final class StatementAdmission {
    /** The commit calls of the term. */
    interface Calls {
        /** Returns an id above those of all calls so far, and below those of later ones. */
        long createDemandId();

        /** Returns false if it has refused {@code commit} instead. */
        boolean tryWait(PendingCommit commit, List<WaitCondition> conditions, boolean needsCapacity);

        void stopWaiting(PendingCommit commit);

        void refuseCommit(PendingCommit commit, MergepoolException error);

        /** Returns a refusal after which the sender repeats its record. */
        MergepoolException createRepeatError(String cause);
    }

    /** In leader timeouts. */
    private static final double MAX_WAIT_FOR_PREDECESSOR = 1;

    private static final long MIN_CONFLICT_BYTES = 16L << 10;
    private static final long MAX_CONFLICT_BYTES = 32L << 20;

    final StatementPriorities priorities;
    final StatementReservations reservations;
    final ConflictDetector conflicts;
    final OpenBulkCommits bulkCommits;

    private final LeaderTerm term;
    private final SlotPipeline pipeline;
    private final Calls calls;
    private final TombstoneHolds tombstoneHolds;
    private final RecordChains chains;

    StatementAdmission(
            LeaderTerm term,
            Map<ShardId, StreamShard> shards,
            SlotPipeline pipeline,
            CommitRetries retries,
            Calls calls) {
        this.term = term;
        this.pipeline = pipeline;
        this.calls = calls;
        long conflictBytes = Math.clamp(
                term.host.configuration.backlogBound().maxBytes() / 16, MIN_CONFLICT_BYTES, MAX_CONFLICT_BYTES);
        this.conflicts = new ConflictDetector(pipeline.getOpenSlot(), term.loop.getNanoTime(), conflictBytes);
        this.chains = new RecordChains(retries::signalCondition);
        this.priorities = new StatementPriorities(term, conflictBytes);
        priorities.addChangeListener(retries::signalCondition);
        this.bulkCommits = new OpenBulkCommits(term, shards, priorities, retries::signalCondition);
        this.reservations = new StatementReservations(term, priorities);
        this.tombstoneHolds = new TombstoneHolds(shards, pipeline, priorities, bulkCommits);
    }

    /** Returns true if {@code commit} only reports that a request goes on, and is not logged. */
    boolean handleArrival(PendingCommit commit) {
        if (commit.readSet.getRenewsPriority()) {
            priorities.recordEvaluation(commit);
            return true;
        }
        return bulkCommits.handleArrival(commit);
    }

    /** Returns false if {@code commit} waits for another request, or is refused. */
    boolean checkConflicts(PendingCommit commit) {
        StatementKeys keys = commit.statementKeys;
        if (commit.isWaitingForPriority()) {
            return false;
        }
        Optional<WaitCondition> bulkDelay = keys != null && commit.isBeginRecord()
                ? priorities.findDelayOfBeginRecord(commit, keys).or(() -> bulkCommits.findDelay(commit))
                : Optional.empty();
        // A chain has the priority of its first record.
        Optional<WaitCondition> delay =
                bulkDelay.isEmpty() && commit.readSet.getChainIndex() == 0 ? priorities.findDelay(commit) : bulkDelay;
        commit.isDelayedByStatement = delay.isPresent() && !hasFinalConflict(commit);
        if (commit.isDelayedByStatement) {
            waitForPriority(commit, delay.orElseThrow(), bulkDelay.isPresent());
            return false;
        }
        if (keys == null) {
            return true;
        }
        if (commit.readSet.getPosition() > pipeline.getOpenSlot()) {
            calls.refuseCommit(commit, calls.createRepeatError("its snapshot is of a later term"));
            return false;
        }
        if (delay.isPresent() || hasConflict(commit, keys)) {
            refuseConflict(commit, keys);
            return false;
        }
        return checkPredecessor(commit, keys);
    }

    private boolean hasConflict(PendingCommit commit, StatementKeys keys) {
        return conflicts.hasConflict(commit, keys, pipeline.getOpenSlot(), tombstoneHolds.coversSnapshot(commit));
    }

    /** Returns whether no evaluation follows a refusal of {@code commit}, which then has nothing to wait for. */
    private boolean hasFinalConflict(PendingCommit commit) {
        return commit.statementKeys != null
                && commit.readSet.getEndsAtKeyConflict()
                && (SafetyRule.ONLY_COMMON_KEY_ENDS_TRANSACTION.isEnforced()
                        ? conflicts.hasKeyConflict(commit, commit.statementKeys)
                        : hasConflict(commit, commit.statementKeys));
    }

    /** A record in a budget is returned, and its sender then waits in {@link StatementReservations}. */
    private void waitForPriority(PendingCommit commit, WaitCondition change, boolean isWaitingForBulkCommit) {
        commit.blockedBatches.clear();
        if (commit.statementKeys != null) {
            priorities.addPriority(commit, commit.statementKeys, isWaitingForBulkCommit);
        }
        if (commit.isQueued()
                && term.memory.records.isInBudget(commit.result)
                && SafetyRule.QUEUED_STATEMENT_HOLDS_NO_BUDGET.isEnforced()) {
            priorities.extendPriority(
                    commit.record.getTenantName(), commit.readSet.getStatementId(), commit.request.getRecordBytes());
            calls.refuseCommit(commit, calls.createRepeatError("a conflicting request is still running"));
        } else {
            calls.tryWait(commit, List.of(change), false);
        }
    }

    /** Returns false if {@code commit} waits for the record whose row it has read, or is refused because that is not logged. */
    private boolean checkPredecessor(PendingCommit commit, StatementKeys keys) {
        List<WaitCondition> conditions = chains.listWaitConditions(commit.readSet);
        boolean isWaiting = !conditions.isEmpty();
        if (isWaiting && term.hasElapsed(commit.arrivalNanos, MAX_WAIT_FOR_PREDECESSOR)) {
            chains.endChain(commit.readSet);
        }
        if (chains.hasEnded(commit.readSet)) {
            refuseConflict(commit, keys);
            return false;
        }
        if (isWaiting) {
            commit.isDelayedByStatement = true;
            commit.blockedBatches.clear();
            calls.tryWait(commit, conditions, false);
        }
        return !isWaiting;
    }

    /** Answers once the conflicting record is committed, so that the next evaluation reads it. */
    private void refuseConflict(PendingCommit commit, StatementKeys keys) {
        term.host.metrics.mutationConflicts.increment();
        calls.stopWaiting(commit);
        bulkCommits.recordConflict(commit);
        if (hasFinalConflict(commit)) {
            priorities.removeRequest(commit);
            refuseAfterCommit(commit, createConflictError(commit, ErrorReason.KEY_CONFLICT));
            return;
        }
        priorities.addPriority(commit, keys, /* isWaitingForBulkCommit= */ false);
        priorities.delayBlindWrites(commit, calls.createDemandId());
        if (conflicts.hasTableChange(commit, keys)) {
            priorities.delayDrops(commit);
        }
        if (commit.readSet.getBlindWriteRule() == ReadSet.BlindWriteRule.SKIP_UPSERTED_KEYS) {
            tombstoneHolds.addHolds(commit);
        }
        refuseAfterCommit(commit, createConflictError(commit, ErrorReason.CONFLICT));
    }

    private static MergepoolException createConflictError(PendingCommit commit, ErrorReason reason) {
        return new MergepoolException(
                ErrorCode.RETRY_LATER,
                reason,
                "A concurrent write conflicts with the statement: position=" + commit.readSet.getPosition());
    }

    /** Like {@link #refuseConflict}, for a statement that needs a new plan. Returns false unless a partition drop has caused that. */
    boolean tryRefuseOutdatedPlan(PendingCommit commit, MergepoolException error) {
        StatementKeys keys = commit.statementKeys;
        if (keys == null || !conflicts.hasTableChange(commit, keys)) {
            return false;
        }
        commit.keepsPriority = true;
        bulkCommits.recordConflict(commit);
        priorities.addPriority(commit, keys, /* isWaitingForBulkCommit= */ false);
        priorities.delayDrops(commit);
        refuseAfterCommit(commit, error);
        return true;
    }

    private void refuseAfterCommit(PendingCommit commit, MergepoolException error) {
        priorities.suspendExpiry(commit);
        pipeline.runAfterCommit(() -> {
            priorities.renewPriority(commit);
            calls.refuseCommit(commit, error);
        });
    }

    /** Call it when the open slot gets the rows of {@code commit}. */
    void recordCommit(PendingCommit commit) {
        conflicts.recordCommit(commit, pipeline.getOpenSlot());
        priorities.removeRequest(commit);
        chains.extendChain(commit.readSet);
    }

    /** Call it when the open slot gets a change of the table's rows that is not a record's batch. */
    void recordTableChange(long tableId) {
        conflicts.recordTableChange(tableId, pipeline.getOpenSlot());
    }

    /** Does nothing if {@code commit} was logged. */
    void endChain(PendingCommit commit) {
        chains.endChain(commit.readSet);
    }

    long getMemoryBytes() {
        return conflicts.getSizeBytes() + priorities.getSizeBytes() + chains.getSizeBytes();
    }

    void handleTick() {
        conflicts.expireSnapshots(pipeline.getOpenSlot(), term.loop.getNanoTime());
        priorities.removeExpiredPriorities();
        if (term.findRefusal().isEmpty()) {
            tombstoneHolds.releaseUnusedHolds();
        }
    }
}
