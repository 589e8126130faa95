package io.mergepool.executor;

import static java.util.Objects.requireNonNull;

import io.mergepool.common.EventLoop;
import io.mergepool.poolclient.ExecutorLink;
import io.mergepool.poolclient.SchedulerEndpoint;
import io.mergepool.protocol.Assignment;
import io.mergepool.protocol.AssignmentEnd;
import io.mergepool.protocol.ExecutorDirective;
import io.mergepool.protocol.ExecutorUpdate;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * An executor's state machine: it runs one attempt for each assignment, and drains on request. Attempts continue while
 * no scheduler is reachable. The public methods are thread-safe.
 */
public final class ExecutorWorker {
    /** Small merges finish within this time, which is cheaper than splitting their output. */
    private static final Duration DRAIN_GRACE_PERIOD = Duration.ofMillis(500);

    /** No checkpoint preserves the sort of delta rows, so such merges get time to finish. */
    private static final Duration DELTA_MERGE_GRACE_PERIOD = Duration.ofSeconds(20);

    private final EventLoop loop;
    private final String executorName;
    private final int slotCount;
    private final Function<String, JobOwner> ownerResolver;
    private final MergeRunner runner;
    private final ExecutorLink link;
    private final Map<Long, Attempt> attempts = new LinkedHashMap<>();
    /** The successors of attempts that have announced their end. */
    private final Deque<Attempt> waitingAttempts = new ArrayDeque<>();

    private final CompletableFuture<Void> drainStart = new CompletableFuture<>();
    private final CompletableFuture<Void> termination = new CompletableFuture<>();
    private final AtomicInteger busySlotCount = new AtomicInteger();
    private final AtomicInteger overlappedJobCount = new AtomicInteger();
    private boolean isDraining;

    /**
     * @param maxOverlappedJobCount how many short jobs may run beside those in the slots
     * @param ownerResolver maps a node's address to its JobService, without blocking
     */
    public ExecutorWorker(
            EventLoop loop,
            RandomGenerator random,
            List<SchedulerEndpoint<ExecutorUpdate, ExecutorDirective>> endpoints,
            String executorName,
            int slotCount,
            int maxOverlappedJobCount,
            Function<String, JobOwner> ownerResolver,
            MergeRunner runner) {
        this.loop = loop;
        this.executorName = executorName;
        this.slotCount = slotCount;
        this.ownerResolver = ownerResolver;
        this.runner = runner;
        this.link = new ExecutorLink(
                loop, random, endpoints, executorName, slotCount, maxOverlappedJobCount, new DirectiveListener());
    }

    public void start() {
        loop.execute(link::connect);
    }

    /** Stops taking jobs, checkpoints the running ones and then completes {@link #getTermination}. */
    public void drain() {
        loop.execute(this::beginDrain);
    }

    /** Completes when a drain has finished, whether the scheduler or {@link #drain} requested it. */
    public CompletableFuture<Void> getTermination() {
        return termination;
    }

    /** Completes when a drain has started, whether the scheduler or {@link #drain} requested it. */
    public CompletableFuture<Void> getDrainStart() {
        return drainStart;
    }

    public int getBusySlotCount() {
        return busySlotCount.get();
    }

    public int getOverlappedJobCount() {
        return overlappedJobCount.get();
    }

    private void beginDrain() {
        if (isDraining) {
            return;
        }
        isDraining = true;
        drainStart.complete(null);
        link.announceDrain();
        loop.schedule(DRAIN_GRACE_PERIOD, () -> interruptAttempts(attempt -> !attempt.isMergingDeltas()));
        loop.schedule(DELTA_MERGE_GRACE_PERIOD, () -> interruptAttempts(_ -> true));
        terminateIfDrained();
    }

    private void interruptAttempts(Predicate<Attempt> filter) {
        attempts.values().stream().filter(filter).toList().forEach(Attempt::interrupt);
    }

    private void beginWaitingAttempts() {
        while (busySlotCount.get() < slotCount && !waitingAttempts.isEmpty()) {
            busySlotCount.incrementAndGet();
            waitingAttempts.remove().begin(executorName);
        }
    }

    private void terminateIfDrained() {
        if (isDraining && attempts.isEmpty()) {
            link.close();
            termination.complete(null);
        }
    }

    private final class DirectiveListener implements ExecutorLink.Listener {
        @Override
        public void startAssignment(Assignment assignment) {
            long assignmentId = assignment.getAssignmentId();
            if (isDraining) {
                link.endAssignment(AssignmentEnd.newBuilder()
                        .setAssignmentId(assignmentId)
                        .setReason(AssignmentEnd.Reason.INTERRUPTED)
                        .build());
                return;
            }
            Attempt attempt = new Attempt(
                    loop, assignment, ownerResolver.apply(assignment.getNodeAddress()), runner, new Attempt.Listener() {
                        @Override
                        public void announceEnd() {
                            link.announceEnd(assignmentId);
                        }

                        @Override
                        public void releaseSlot(AssignmentEnd.Reason reason, String failureCause) {
                            (assignment.getIsOverlapped() ? overlappedJobCount : busySlotCount).decrementAndGet();
                            link.endAssignment(requireNonNull(attempts.get(assignmentId))
                                    .measureUsage()
                                    .setAssignmentId(assignmentId)
                                    .setReason(reason)
                                    .setFailureCause(failureCause)
                                    .build());
                            beginWaitingAttempts();
                        }

                        @Override
                        public void handleCompletion() {
                            attempts.remove(assignmentId);
                            terminateIfDrained();
                        }
                    });
            attempts.put(assignmentId, attempt);
            if (assignment.getIsOverlapped()) {
                overlappedJobCount.incrementAndGet();
                attempt.begin(executorName);
            } else {
                waitingAttempts.add(attempt);
                beginWaitingAttempts();
            }
        }

        @Override
        public void preemptAssignment(long assignmentId) {
            Attempt attempt = attempts.get(assignmentId);
            if (attempt != null) {
                attempt.preempt();
            }
        }

        @Override
        public void startDrain() {
            beginDrain();
        }
    }
}
