package io.mergepool.shard.wal;

import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.BulkStep;
import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.SenderLease;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.bulk.BulkCommit;
import io.mergepool.shard.wal.QueuePositions.Position;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The begin records of one term that may still be committed, at most one for each shard. A begin record of an earlier term is
 * never committed, so this state is not stored. Leader loop only.
 */
final class OpenBulkCommits {
    private static final class Begin {
        final String bulkId;
        final Position position;
        final long slot;
        final SenderLease sender;
        long renewalNanos;
        long progressNanos;
        /** The longest time without progress. */
        long stallNanos;

        Begin(PendingCommit commit, String bulkId, Position position, long slot, long nowNanos) {
            this.bulkId = bulkId;
            this.position = position;
            this.slot = slot;
            this.sender = commit.request.getSenderLease();
            this.renewalNanos = nowNanos;
            this.progressNanos = nowNanos;
        }

        void recordProgress(long nowNanos) {
            stallNanos = Math.max(stallNanos, nowNanos - progressNanos);
            progressNanos = nowNanos;
        }
    }

    /** A begin record that its coordinator has not renewed for this long gives way to another one, and loses its priority. */
    static final Duration COORDINATOR_TIMEOUT = Duration.ofSeconds(10);

    private final LeaderTerm term;
    private final Map<ShardId, StreamShard> shards;
    private final StatementPriorities priorities;
    private final Consumer<WaitCondition> changeListener;
    private final Map<ShardId, Begin> beginsByShard = new HashMap<>();

    OpenBulkCommits(
            LeaderTerm term,
            Map<ShardId, StreamShard> shards,
            StatementPriorities priorities,
            Consumer<WaitCondition> changeListener) {
        this.term = term;
        this.shards = shards;
        this.priorities = priorities;
        this.changeListener = changeListener;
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

    private Optional<Begin> findBegin(PendingCommit commit, long beginSlot) {
        return commit.batches.stream()
                .flatMap(batch -> findBegin(batch).stream())
                .filter(begin -> begin.slot == beginSlot)
                .findFirst();
    }

    private Optional<Begin> findCommittedBegin(PendingCommit commit) {
        return findStep(commit)
                .filter(BulkStep::hasCommittedBeginSlot)
                .flatMap(step -> findBegin(commit, step.getCommittedBeginSlot()));
    }

    /**
     * Applies what takes effect on arrival. An abort record ends its begin record, also if a full store or a dropped shard keeps it out
     * of the log. Returns true if {@code commit} is a report, which is not logged.
     */
    boolean handleArrival(PendingCommit commit) {
        BulkStep step = findStep(commit).orElse(BulkStep.getDefaultInstance());
        switch (step.getKindCase()) {
            case BEGIN ->
                commit.batches.forEach(
                        batch -> findBegin(batch).filter(this::isAbandoned).ifPresent(this::abandonBegin));
            case COMMITTED_BEGIN_SLOT ->
                findCommittedBegin(commit).ifPresent(begin -> commit.position = begin.position);
            case ABORTED_BEGIN_SLOT ->
                findBegin(commit, step.getAbortedBeginSlot()).ifPresent(this::abandonBegin);
            case PROGRESSING_BEGIN_SLOT ->
                findBegin(commit, step.getProgressingBeginSlot()).ifPresent(this::recordProgress);
            case RENEWED_BEGIN_SLOT ->
                findBegin(commit, step.getRenewedBeginSlot()).ifPresent(this::recordRenewal);
            case KIND_NOT_SET -> {}
        }
        return step.hasProgressingBeginSlot() || step.hasRenewedBeginSlot();
    }

    private boolean isAbandoned(Begin begin) {
        return term.senderFence.isRevoked(begin.sender)
                || (term.loop.getNanoTime() - begin.renewalNanos >= COORDINATOR_TIMEOUT.toNanos()
                        && SafetyRule.BEGIN_RECORD_OF_SILENT_COORDINATOR_ENDS.isEnforced());
    }

    /** The request has been first, so its next attempt is last. Attempts that always time out would otherwise block all later ones. */
    private void abandonBegin(Begin begin) {
        removeBegin(begin);
        priorities.removeRequest(begin.position.key);
    }

    private void recordRenewal(Begin begin) {
        begin.renewalNanos = term.loop.getNanoTime();
        priorities.recordBulkRenewal(begin.position);
    }

    private void recordProgress(Begin begin) {
        begin.recordProgress(term.loop.getNanoTime());
        priorities.recordBulkProgress(begin.position);
    }

    /** Call it while the owners prepare the commit record {@code commit}. */
    void recordPreparation(PendingCommit commit) {
        findCommittedBegin(commit).ifPresent(this::recordProgress);
    }

    /** Returns the end of an open begin record in a shard of {@code commit}. */
    Optional<WaitCondition> findDelay(PendingCommit commit) {
        return commit.batches.stream()
                .flatMap(batch -> findBegin(batch).stream())
                .findFirst()
                .map(begin -> new WaitCondition.BeginEnd(begin.slot));
    }

    /** Returns an error if {@code commit} is a commit record whose begin record has ended. */
    Optional<MergepoolException> findRefusal(PendingCommit commit) {
        return findStep(commit)
                .filter(step -> step.hasCommittedBeginSlot()
                        && SafetyRule.BULK_COMMIT_NEEDS_OPEN_BEGIN_RECORD.isEnforced()
                        && commit.batches.stream()
                                .anyMatch(batch -> findBegin(batch)
                                        .filter(begin -> begin.slot == step.getCommittedBeginSlot())
                                        .isEmpty()))
                .map(step -> BulkCommit.createEndedError(step.getCommittedBeginSlot()));
    }

    /** Records that {@code commit}, whose first step is {@code step}, is logged in {@code slot}. */
    void recordStep(PendingCommit commit, BulkStep step, long slot) {
        if (step.hasBegin()) {
            // A dropped shard has no owner that would abort its begin record.
            beginsByShard.keySet().retainAll(shards.keySet());
            Begin begin = new Begin(
                    commit,
                    step.getBegin().getBulkId(),
                    priorities.assignPosition(commit),
                    slot,
                    term.loop.getNanoTime());
            commit.batches.forEach(batch -> beginsByShard.put(batch.shardId, begin));
            priorities.recordBulkProgress(begin.position);
        } else {
            findCommittedBegin(commit).ifPresent(this::removeBegin);
        }
    }

    /** Ends the begin record of a commit record that has a conflict, so that the next one need not wait for an abort record. */
    void recordConflict(PendingCommit commit) {
        findCommittedBegin(commit).ifPresent(begin -> {
            begin.recordProgress(term.loop.getNanoTime());
            begin.position.bulkStall = Duration.ofNanos(begin.stallNanos);
            removeBegin(begin);
        });
    }

    private void removeBegin(Begin begin) {
        beginsByShard.values().removeIf(begin::equals);
        changeListener.accept(new WaitCondition.BeginEnd(begin.slot));
    }
}
