package io.mergepool.shard.wal;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.ErrorReason;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.BulkStep;
import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.SenderLease;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.bulk.BulkCommit;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * The begin records of one term that may still be committed, at most one for each shard. A begin record of an earlier term is
 * never committed, so this state is not stored. Leader loop only.
 */
final class OpenBulkCommits {
    private static final class Begin {
        final String bulkId;
        final long statementId;
        final long slot;
        final SenderLease sender;

        Begin(BulkStep step, long slot, SenderLease sender) {
            this.bulkId = step.getBegin().getBulkId();
            this.statementId = step.getStatementId();
            this.slot = slot;
            this.sender = sender;
        }
    }

    private final LeaderTerm term;
    private final Map<ShardId, StreamShard> shards;
    private final Map<ShardId, Begin> beginsByShard = new HashMap<>();

    OpenBulkCommits(LeaderTerm term, Map<ShardId, StreamShard> shards) {
        this.term = term;
        this.shards = shards;
    }

    /** Returns the first step of {@code commit}, or nothing if it is no begin, commit or abort record of a bulk commit. */
    static Optional<BulkStep> findStep(PendingCommit commit) {
        return commit.batches.isEmpty() || !commit.batches.getFirst().rows.hasBulk()
                ? Optional.empty()
                : Optional.of(commit.batches.getFirst().rows.getBulk());
    }

    /** Returns the outcome of the open begin record that {@code commit} repeats, or that it is. */
    Optional<CommitOutcome> findBeginOutcome(PendingCommit commit) {
        return findStep(commit)
                .filter(BulkStep::hasBegin)
                .flatMap(step -> findBegin(commit.batches.getFirst())
                        .filter(begin -> begin.bulkId.equals(step.getBegin().getBulkId())))
                .map(begin ->
                        CommitOutcome.newBuilder().setBeginSlot(begin.slot).build());
    }

    boolean hasBegin(ShardId shard) {
        return beginsByShard.containsKey(shard);
    }

    private Optional<Begin> findBegin(PendingCommit.Batch batch) {
        return Optional.ofNullable(beginsByShard.get(batch.shardId));
    }

    /**
     * Ends the begin record that {@code commit} aborts, also if a full store or a dropped shard keeps that out of the log, and those
     * in its way that no node would commit.
     */
    void removeAbandonedBegins(PendingCommit commit) {
        for (PendingCommit.Batch batch : commit.batches) {
            BulkStep step = batch.rows.getBulk();
            if (step.hasAbortedBeginSlot()) {
                removeBegin(step.getAbortedBeginSlot());
                return;
            }
            if (!step.hasBegin()) {
                return;
            }
            findBegin(batch)
                    .filter(begin -> term.senderFence.isRevoked(begin.sender))
                    .ifPresent(begin -> removeBegin(begin.slot));
        }
    }

    Optional<MergepoolException> findRefusal(PendingCommit commit) {
        for (PendingCommit.Batch batch : commit.batches) {
            BulkStep step = batch.rows.getBulk();
            if (step.hasBegin() && findBegin(batch).isPresent()) {
                return Optional.of(new MergepoolException(
                        ErrorCode.RETRY_LATER,
                        ErrorReason.BULK_COMMIT_IN_PROGRESS,
                        "Shard %s has another bulk commit in progress"
                                .formatted(BucketLayout.formatShard(batch.shardId))));
            }
            if (step.hasCommittedBeginSlot()
                    && SafetyRule.BULK_COMMIT_NEEDS_OPEN_BEGIN_RECORD.isEnforced()
                    && findBegin(batch)
                            .filter(begin -> begin.slot == step.getCommittedBeginSlot())
                            .isEmpty()) {
                return Optional.of(BulkCommit.createEndedError(step.getCommittedBeginSlot()));
            }
        }
        return Optional.empty();
    }

    /** Records that {@code commit}, whose first step is {@code step}, is logged in {@code slot}. */
    void recordStep(PendingCommit commit, BulkStep step, long slot) {
        if (step.hasBegin()) {
            // A dropped shard has no owner that would abort its begin record.
            beginsByShard.keySet().retainAll(shards.keySet());
            Begin begin = new Begin(step, slot, commit.request.getSenderLease());
            commit.batches.forEach(batch -> beginsByShard.put(batch.shardId, begin));
        } else {
            removeBegin(step.hasCommittedBeginSlot() ? step.getCommittedBeginSlot() : step.getAbortedBeginSlot());
        }
    }

    /** Ends the begin record of a commit record that has a conflict, so that the next one need not wait for an abort record. */
    void recordConflict(PendingCommit commit) {
        findStep(commit)
                .filter(BulkStep::hasCommittedBeginSlot)
                .ifPresent(step -> removeBegin(step.getCommittedBeginSlot()));
    }

    private void removeBegin(long beginSlot) {
        beginsByShard.values().removeIf(begin -> begin.slot == beginSlot);
    }

    /** Returns the statement id of the open begin record in {@code beginSlot}, which has the first shard of {@code commit}. */
    Optional<Long> findStatementId(PendingCommit commit, long beginSlot) {
        return findBegin(commit.batches.getFirst())
                .filter(begin -> begin.slot == beginSlot)
                .map(begin -> begin.statementId);
    }
}
