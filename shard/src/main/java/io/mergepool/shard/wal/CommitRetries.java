package io.mergepool.shard.wal;

import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides when each waiting record is checked again. An event visits only the records that wait for it. Tenants get equal parts of
 * the checks and of the log's capacity, and a task of the loop makes a bounded number of checks. See journal/leader-fairness.md.
 * Leader loop only.
 */
final class CommitRetries {
    /** In batches, like {@link #MAX_TASK_COST}. */
    private static final int RECORD_COST = 8;
    /** Under a millisecond. */
    private static final int MAX_TASK_COST = 2048;

    private final LeaderTerm term;
    private final SlotPipeline pipeline;
    private final Consumer<PendingCommit> retryHandler;
    private final SetMultimap<WaitCondition, PendingCommit> commitsByCondition =
            MultimapBuilder.hashKeys().linkedHashSetValues(1).build();
    private final FairQueue<PendingCommit> dueCommits =
            new FairQueue<>(commit -> commit.record.getTenantName(), CommitRetries::computeCost);
    /** The records that lack only capacity in the log. */
    private final FairQueue<PendingCommit> capacityQueue =
            new FairQueue<>(commit -> commit.record.getTenantName(), commit -> commit.request.getSerializedSize());

    /** The record that has left {@link #capacityQueue}, during its check. */
    private @Nullable PendingCommit dequeuedCommit;

    private boolean isTaskScheduled;
    private boolean isWaitingForStore;

    /** @param retryHandler logs or refuses the record, or calls {@link #setConditions} unless they are unchanged */
    CommitRetries(LeaderTerm term, SlotPipeline pipeline, Consumer<PendingCommit> retryHandler) {
        this.term = term;
        this.pipeline = pipeline;
        this.retryHandler = retryHandler;
    }

    private static long computeCost(PendingCommit commit) {
        return RECORD_COST + commit.batches.size();
    }

    /** Returns whether the log may take the rows of {@code commit}, which passes no record that waits for capacity. */
    boolean hasCapacity(PendingCommit commit) {
        return !pipeline.isFull() && (capacityQueue.isEmpty() || commit.equals(dequeuedCommit));
    }

    /** Replaces what {@code commit} waits for. It keeps its position in each queue that it stays in. */
    void setConditions(PendingCommit commit, List<WaitCondition> conditions, boolean needsCapacity) {
        replaceConditions(commit, conditions);
        if (needsCapacity) {
            capacityQueue.addElement(commit);
            scheduleRetries();
        } else {
            capacityQueue.removeElement(commit);
        }
    }

    private void replaceConditions(PendingCommit commit, List<WaitCondition> conditions) {
        if (!conditions.equals(commit.waitConditions)) {
            commit.waitConditions.forEach(condition -> commitsByCondition.remove(condition, commit));
            commit.waitConditions = conditions;
            conditions.forEach(condition -> commitsByCondition.put(condition, commit));
        }
    }

    void removeCommit(PendingCommit commit) {
        setConditions(commit, List.of(), false);
        dueCommits.removeElement(commit);
    }

    /** Queues the records that wait for {@code condition} behind those of earlier signals. Returns whether there is one. */
    boolean signalCondition(WaitCondition condition) {
        if (commitsByCondition.isEmpty() || !commitsByCondition.containsKey(condition)) {
            return false;
        }
        for (PendingCommit commit : commitsByCondition.removeAll(condition)) {
            replaceConditions(commit, List.of());
            dueCommits.removeElement(commit);
            dueCommits.addElement(commit);
        }
        scheduleRetries();
        return true;
    }

    /** Call {@link #runRetries} afterwards. */
    void requestRetry(PendingCommit commit) {
        dueCommits.addElement(commit);
    }

    private void scheduleRetries() {
        if (!isTaskScheduled && (!dueCommits.isEmpty() || isCapacityRetryDue())) {
            isTaskScheduled = true;
            term.scheduleTask(Duration.ZERO, () -> {
                isTaskScheduled = false;
                runRetries();
            });
        }
        if (!isWaitingForStore && !capacityQueue.isEmpty() && pipeline.isFull()) {
            isWaitingForStore = true;
            pipeline.runAfterNextCommit(() -> term.scheduleTask(Duration.ZERO, () -> {
                isWaitingForStore = false;
                runRetries();
            }));
        }
    }

    private boolean isCapacityRetryDue() {
        return !capacityQueue.isEmpty() && !pipeline.isFull();
    }

    /** Checks the first records of both queues, and leaves the others to a later task. */
    void runRetries() {
        for (long cost = 0; cost < MAX_TASK_COST && !dueCommits.isEmpty(); ) {
            cost += retryCommit(dueCommits.removeFirst());
        }
        for (long cost = 0; cost < MAX_TASK_COST && isCapacityRetryDue(); ) {
            dequeuedCommit = capacityQueue.removeFirst();
            cost += retryCommit(dequeuedCommit);
            dequeuedCommit = null;
        }
        scheduleRetries();
    }

    private long retryCommit(PendingCommit commit) {
        term.host.metrics.commitRetries.increment();
        retryHandler.accept(commit);
        return computeCost(commit);
    }
}
