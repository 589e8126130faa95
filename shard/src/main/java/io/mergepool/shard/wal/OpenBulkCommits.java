package io.mergepool.shard.wal;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.ErrorReason;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.BulkStep;
import io.mergepool.protocol.CommitOutcome;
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
    private record Begin(String bulkId, long statementId, long slot) {}

    private final Map<ShardId, StreamShard> shards;
    private final Map<ShardId, Begin> beginsByShard = new HashMap<>();

    OpenBulkCommits(Map<ShardId, StreamShard> shards) {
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
            commit.batches.forEach(batch -> beginsByShard.put(
                    batch.shardId, new Begin(step.getBegin().getBulkId(), step.getStatementId(), slot)));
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
                .map(Begin::statementId);
    }
}
