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
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * An executor's state machine: it runs one attempt for each assignment, and drains on request. Attempts continue while
 * no scheduler is reachable. The public methods are thread-safe.
 */
public final class ExecutorWorker {
    /** Small merges finish within this time, which is cheaper than splitting their output. */
    private static final Duration DRAIN_GRACE_PERIOD = Duration.ofMillis(500);

    /** No checkpoint preserves the sort of delta rows, so such merges get time to finish. */
    private static final Duration DELTA_MERGE_GRACE_PERIOD = Duration.ofSeconds(20);

    /** Leaves time for the reports before the process's drain timeout. */
    private static final Duration DRAIN_ABORT_DELAY = Duration.ofSeconds(24);

    /** A successor counts against its tenant's share and usage while it waits for the last upload of another job. */
    private static final Duration MAX_SUCCESSOR_WAIT = Duration.ofSeconds(2);

    private final EventLoop loop;
    private final String executorName;
    private final int slotCount;
    private final int maxOverlappedJobCount;
    private final Function<String, JobOwner> ownerResolver;
    private final MergeRunner runner;
    private final ExecutorLink link;
    private final Map<Long, Attempt> attempts = new LinkedHashMap<>();
    /** The successors of attempts that have announced their end. */
    private final Deque<Attempt> waitingAttempts = new ArrayDeque<>();

    /** Ended assignments whose merges still hold a thread and memory. */
    private final List<Assignment> hungAssignments = new ArrayList<>();

    private final CompletableFuture<Void> drainStart = new CompletableFuture<>();
    private final CompletableFuture<Void> termination = new CompletableFuture<>();
    private final AtomicInteger busySlotCount = new AtomicInteger();
    private final AtomicInteger overlappedJobCount = new AtomicInteger();
    private boolean isDraining;

    /** The assignment that merges alone, or waits to. */
    private @Nullable Assignment exclusiveAssignment;

    /** Not null while that assignment waits for the other merges to stop. */
    private @Nullable Runnable exclusiveMergeStarter;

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
        this.maxOverlappedJobCount = maxOverlappedJobCount;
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
        loop.schedule(DRAIN_ABORT_DELAY, () -> List.copyOf(attempts.values()).forEach(Attempt::abort));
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

    private void returnIfWaiting(long assignmentId) {
        Attempt attempt = attempts.get(assignmentId);
        if (attempt != null && waitingAttempts.remove(attempt)) {
            attempts.remove(assignmentId);
            link.endAssignment(AssignmentEnd.newBuilder()
                    .setAssignmentId(assignmentId)
                    .setReason(AssignmentEnd.Reason.SLOT_BUSY)
                    .build());
        }
    }

    private void startExclusiveMergeIfAlone() {
        Runnable mergeStarter = exclusiveMergeStarter;
        if (mergeStarter != null && attempts.values().stream().noneMatch(Attempt::isMerging)) {
            exclusiveMergeStarter = null;
            mergeStarter.run();
        }
    }

    /** Returns why another executor must run {@code assignment}, or nothing if this one can. */
    private Optional<String> findRefusalCause(Assignment assignment) {
        if (exclusiveAssignment != null) {
            return Optional.of("Job %s merges alone, because its earlier attempts were lost"
                    .formatted(exclusiveAssignment.getJob().getJobId()));
        }
        long hungCount = hungAssignments.stream()
                .filter(hung -> hung.getIsOverlapped() == assignment.getIsOverlapped())
                .count();
        int freeCount = assignment.getIsOverlapped()
                ? maxOverlappedJobCount - overlappedJobCount.get()
                : slotCount - busySlotCount.get() - waitingAttempts.size();
        // A job that hung here again would collect failures for a fault of this executor.
        boolean hasHungJob = hungAssignments.stream()
                .anyMatch(hung ->
                        hung.getJob().getJobId().equals(assignment.getJob().getJobId()));
        return hasHungJob || (hungCount > 0 && hungCount >= freeCount)
                ? Optional.of("Fenced merges have not stopped: hungMergeCount=" + hungAssignments.size())
                : Optional.empty();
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
            Optional<String> refusalCause = findRefusalCause(assignment);
            if (refusalCause.isPresent()) {
                link.endAssignment(AssignmentEnd.newBuilder()
                        .setAssignmentId(assignmentId)
                        .setReason(AssignmentEnd.Reason.UNREACHABLE)
                        .setFailureCause(refusalCause.get())
                        .build());
                return;
            }
            Attempt attempt = new Attempt(
                    loop, assignment, ownerResolver.apply(assignment.getNodeAddress()), runner, new Attempt.Listener() {
                        @Override
                        public void acquireExclusiveUse(Runnable mergeStarter) {
                            exclusiveAssignment = assignment;
                            exclusiveMergeStarter = mergeStarter;
                            // An attempt that has not started its merge ends without it, so none else becomes
                            // exclusive.
                            Attempt exclusiveAttempt = attempts.get(assignmentId);
                            attempts.values().stream()
                                    .filter(other -> !other.equals(exclusiveAttempt))
                                    .toList()
                                    .forEach(Attempt::preempt);
                            startExclusiveMergeIfAlone();
                        }

                        @Override
                        public void releaseExclusiveUse() {
                            if (assignment.equals(exclusiveAssignment)) {
                                exclusiveAssignment = null;
                                exclusiveMergeStarter = null;
                            }
                        }

                        @Override
                        public void handleHungMerge(CompletableFuture<?> computationEnd) {
                            hungAssignments.add(assignment);
                            var _ = computationEnd.thenRunAsync(() -> hungAssignments.remove(assignment), loop);
                        }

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
                            releaseExclusiveUse();
                            startExclusiveMergeIfAlone();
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
                if (!waitingAttempts.isEmpty()) {
                    loop.schedule(MAX_SUCCESSOR_WAIT, () -> returnIfWaiting(assignmentId));
                }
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
        public void abortAssignment(long assignmentId) {
            Optional.ofNullable(attempts.get(assignmentId)).ifPresent(Attempt::abort);
        }

        @Override
        public void startDrain() {
            beginDrain();
        }
    }
}
