package io.mergepool.query.execution;

import com.google.common.collect.Iterables;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.TenantSemaphore;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.memory.MemoryManager;
import io.mergepool.protocol.PlanFragment;
import io.mergepool.protocol.QueryMessage;
import io.mergepool.protocol.ShardId;
import io.mergepool.query.QueryOptions;
import io.mergepool.query.ReadTracker;
import io.mergepool.query.RunningStatement;
import io.mergepool.query.StartedQuery;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.query.task.TaskGroup;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One attempt of a query on its coordinator. It has three steps: choose the position, send the fragments, and run the plan.
 * {@link #awaitResult} runs those that a network thread has not. For one thread at a time.
 */
final class QueryAttempt implements StartedQuery {
    /** After this time the attempt takes a request thread, which enforces the timeout and counts toward the node's limit. */
    private static final Duration MAX_THREADLESS_WAIT = Duration.ofMillis(200);

    final Fragment fragment;
    private final PlanNode plan;
    private final QueryOptions options;
    private final QueryCluster cluster;
    private final PlanFragment.Builder message;
    private final List<List<ShardId>> shardsOfNodes;
    private final TaskGroup tasks;
    private final MemoryManager memory;

    /** Null for a query of few rows and cheap expressions. */
    private final @Nullable TenantSemaphore permits;

    /** Completes when this node has its snapshots. Null unless a network thread runs the first two steps. */
    private @Nullable CompletableFuture<?> localRead;

    QueryAttempt(
            PlanNode plan,
            QueryOptions options,
            QueryCluster cluster,
            MemoryManager memory,
            PlanFragment.Builder message,
            Fragment fragment,
            List<List<ShardId>> shardsOfNodes,
            @Nullable TenantSemaphore permits) {
        this.plan = plan;
        this.options = options;
        this.cluster = cluster;
        this.memory = memory;
        this.message = message;
        this.fragment = fragment;
        this.shardsOfNodes = shardsOfNodes;
        this.tasks = fragment.tasks;
        this.permits = permits;
    }

    boolean canStartOnNetworkThread() {
        return permits == null && !hasEmptyScan();
    }

    private boolean hasEmptyScan() {
        return Iterables.any(
                fragment.scanPlans.getScans(),
                scan -> fragment.scanPlans.getPlan(scan).isEmpty());
    }

    private CompletableFuture<Long> readCommitPosition() {
        return cluster.readCommitPosition(
                fragment.scanPlans.getScans().iterator().next().table());
    }

    /**
     * Runs the first two steps on the calling {@code thread}. The result completes there when the third step has
     * work, when the attempt has failed, or after {@link #MAX_THREADLESS_WAIT}.
     */
    CompletableFuture<Void> startOnNetworkThread(ScheduledExecutorService thread) {
        localRead = tasks.callInside(() -> {
            CompletableFuture<?> position = choosePosition();
            return position.isDone()
                    ? sendFragments()
                    : position.thenComposeAsync(_ -> tasks.callInside(this::sendFragments), thread);
        });
        CompletableFuture<?> input = isLookup() || shardsOfNodes.getFirst().isEmpty()
                ? localRead.thenCompose(_ -> fragment.mailboxes.getResponseOfAllNodes())
                : localRead;
        if (input.isDone()) {
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<Void> readiness = new CompletableFuture<>();
        Future<?> timer =
                thread.schedule(() -> readiness.complete(null), MAX_THREADLESS_WAIT.toNanos(), TimeUnit.NANOSECONDS);
        // The input may complete under a lock, such as that of the shards' event loop.
        var _ = CompletableFuture.anyOf(input, tasks.getOutcome())
                .whenCompleteAsync(
                        (_, _) -> {
                            timer.cancel(false);
                            readiness.complete(null);
                        },
                        thread);
        return readiness;
    }

    private boolean isLookup() {
        return message.getSequenceCount() == 0 && !message.getNegotiatesPosition() && fragment.scanPlans.isLookup(plan);
    }

    @Override
    public @Nullable BatchIterator pollResult() {
        if (localRead == null
                || localRead.state() != Future.State.SUCCESS
                || !message.getIsLookup()
                || !fragment.mailboxes.hasAllRowsOfFirstExchange()) {
            return null;
        }
        try {
            return tasks.<@Nullable BatchIterator>callInside(() -> fragment.tryReadLookupRows(plan) ? runPlan() : null);
        } catch (MergepoolException _) {
            // The task group keeps the error for awaitResult.
            return null;
        }
    }

    @Override
    public BatchIterator awaitResult() {
        Supplier<BatchIterator> steps = () -> {
            if (localRead == null) {
                if (hasEmptyScan()) {
                    // No owner checks the table of a scan that reads no shard. Reading a position updates this node's
                    // catalog.
                    CompletableFuture<Long> position = readCommitPosition();
                    tasks.awaitFuture(position);
                    var _ = position.join();
                    var _ = cluster.checkNames(fragment.scanPlans.getScans());
                    options.caller().checkToken();
                }
                tasks.awaitFuture(choosePosition());
                localRead = sendFragments();
            }
            tasks.awaitFuture(localRead);
            return runPlan();
        };
        return tasks.callInside(() -> permits == null
                ? steps.get()
                : permits.callWithPermits(options.tenantName(), 1, tasks::awaitFuture, steps));
    }

    private int countOwners() {
        return shardsOfNodes.size() - (shardsOfNodes.getFirst().isEmpty() ? 1 : 0);
    }

    private @Nullable ReadTracker findReads() {
        return countOwners() == 0 ? null : options.reads();
    }

    /** Does not block. Without the leader's position the owners negotiate one, since they may still reach a leader. */
    private CompletableFuture<?> choosePosition() {
        RunningStatement statement = options.statement();
        if (statement != null) {
            statement.checkNotCancelled();
        }
        if (shardsOfNodes.size() > 1) {
            message.setPlan(PlanEncoder.encodePlan(plan));
        }
        ReadTracker reads = findReads();
        if (message.getNegotiatesPosition() || message.getReadsStatistics() || (reads == null && countOwners() <= 1)) {
            return CompletableFuture.completedFuture(null);
        }
        if (reads != null && reads.hasReads()) {
            return CompletableFuture.completedFuture(message.setCommitPosition(reads.getPosition()));
        }
        return readCommitPosition()
                .handle((position, error) ->
                        error == null ? message.setCommitPosition(position) : message.setNegotiatesPosition(true));
    }

    /** Does not block. Completes when this node can run the plan. */
    private CompletableFuture<?> sendFragments() {
        message.setIsLookup(isLookup());
        try {
            for (int index = 1; index < shardsOfNodes.size(); index++) {
                fragment.mailboxes.sendMessage(
                        index,
                        QueryMessage.newBuilder()
                                .setFragment(message.setNodeIndex(index)
                                        .setFirstSequenceIndex(message.getFirstSequenceIndex()
                                                + shardsOfNodes.get(index - 1).size())
                                        .clearShards()
                                        .addAllShards(shardsOfNodes.get(index))));
            }
        } finally {
            // A node ignores an end that precedes its fragment, so an end during this loop is announced again.
            if (tasks.getOutcome().isDone()) {
                fragment.announceEnd(tasks.getOutcome().join());
            }
        }
        return fragment.read.startRead(message);
    }

    /** Returns a result without rows, which ends the fragments when it is closed. */
    private BatchIterator holdSnapshots() {
        fragment.holdSnapshots();
        return new BatchIterator() {
            @Override
            public @Nullable RowBatch readBatch() {
                return null;
            }

            @Override
            public void close() {
                tasks.finishGroup();
            }
        };
    }

    private BatchIterator runPlan() {
        BatchIterator result = message.getHoldsSnapshots()
                ? holdSnapshots()
                : new ResultBatches(fragment, fragment.exchanges.openResult(fragment.runPlan(plan)), memory);
        ReadTracker reads = findReads();
        if (reads != null) {
            for (PlanNode.Scan scan : plan.listScans()) {
                reads.addScan(scan.table(), fragment.scanPlans.getPlan(scan));
            }
            if (message.getSequenceCount() > 0) {
                reads.setSequences(shardsOfNodes.stream().flatMap(List::stream).toList(), fragment.read.getSequences());
            }
            reads.addPosition(fragment.read.getPosition());
        }
        return result;
    }
}
