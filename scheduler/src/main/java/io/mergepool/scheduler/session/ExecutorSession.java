package io.mergepool.scheduler.session;

import io.grpc.stub.StreamObserver;
import io.mergepool.protocol.AssignmentEnd;
import io.mergepool.protocol.ExecutorDirective;
import io.mergepool.protocol.ExecutorStatus;
import io.mergepool.scheduler.share.SlotAssignment;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** A connected executor. */
public final class ExecutorSession extends PeerSession<ExecutorDirective> {
    /** Least loaded first, so that merges spread over the machines' cores and network links. */
    public static final Comparator<ExecutorSession> LOAD_ORDER = (left, right) -> {
        int order = Double.compare(left.heldSlots * right.slotCount, right.heldSlots * left.slotCount);
        if (order == 0) {
            order = Long.compare(left.lastAssignmentSequence, right.lastAssignmentSequence);
        }
        return order != 0 ? order : left.name.compareTo(right.name);
    };

    /** Most consecutive failures first, however old: a pool shrinks when it is idle, and so has no recent attempts. */
    public static final Comparator<ExecutorSession> DRAIN_ORDER = Comparator.comparingInt(
                    (ExecutorSession executor) -> -executor.unreachableCount)
            .thenComparing(LOAD_ORDER);

    private static final int MAX_UNREACHABLE_COUNT = 3;
    private static final long AVOIDANCE_NANOS = Duration.ofSeconds(10).toNanos();

    /** The time within which a job gets another executor's slot. */
    static final long SUSPICION_NANOS = Duration.ofSeconds(30).toNanos();

    public final Map<Long, SlotAssignment> assignments = new LinkedHashMap<>();
    public final ExecutorDirective.Builder directive = ExecutorDirective.newBuilder();

    /** Empty until the executor has registered. */
    public String name = "";

    public int slotCount;
    public int maxOverlappedJobCount;
    public long lastAssignmentId;
    public boolean isDraining;
    /** The assignments that have isEnding. */
    public int endingCount;

    /** Rotates jobs among equally loaded executors, so that a faulty one does not receive every retry. */
    public long lastAssignmentSequence;

    /** The process has ended no assignment yet. Its first ones take up to a second longer, to load the store's client. */
    public boolean isCold;

    private int overlappedJobCount;
    private double heldSlots;

    /** The latest assignments that all ended as UNREACHABLE. */
    private int unreachableCount;

    private long lastEndNanos;
    private boolean isLastFailureOwn;

    /** By tenant name, when a job was last submitted that has failed repeatedly on this executor, and on no other. */
    final Map<String, Long> suspicionNanosByTenant = new HashMap<>();

    /** The groups whose latest assignment ended as UNREACHABLE within AVOIDANCE_NANOS, by label, with the time of that end. */
    final Map<String, Long> failureNanosByGroup = new HashMap<>();

    /** Its free slots are not part of the pool; see {@link ExecutorRegistry#updateSuspensions}. */
    boolean isSuspended;

    public ExecutorSession(StreamObserver<ExecutorDirective> directives) {
        super(directives);
    }

    public void addAssignment(SlotAssignment assignment) {
        assignments.put(assignment.id, assignment);
        heldSlots += assignment.slotFraction;
        overlappedJobCount += assignment.isOverlapped ? 1 : 0;
    }

    public void removeAssignment(SlotAssignment assignment) {
        assignments.remove(assignment.id);
        heldSlots -= assignment.slotFraction;
        overlappedJobCount -= assignment.isOverlapped ? 1 : 0;
    }

    public void addPreemption(SlotAssignment victim) {
        if (victim.isAborted) {
            directive.addAbortedAssignmentIds(victim.id);
        } else {
            directive.addPreemptedAssignmentIds(victim.id);
        }
    }

    private boolean isSuspected() {
        return !suspicionNanosByTenant.isEmpty();
    }

    /** @param isOwnFault whether the assignment failed, and its node's jobs do not fail on other executors */
    public void recordEnd(String groupLabel, AssignmentEnd.Reason reason, boolean isOwnFault, long nowNanos) {
        isCold = false;
        isLastFailureOwn = isOwnFault;
        unreachableCount = reason == AssignmentEnd.Reason.UNREACHABLE ? unreachableCount + 1 : 0;
        lastEndNanos = nowNanos;
        if (reason == AssignmentEnd.Reason.UNREACHABLE) {
            failureNanosByGroup.put(groupLabel, nowNanos);
        } else {
            failureNanosByGroup.remove(groupLabel);
        }
    }

    void removeExpiredFailures(long nowNanos) {
        failureNanosByGroup.values().removeIf(failureNanos -> nowNanos - failureNanos >= AVOIDANCE_NANOS);
        suspicionNanosByTenant.values().removeIf(suspicionNanos -> nowNanos - suspicionNanos >= SUSPICION_NANOS);
    }

    /** Unlike {@link #isFailing}, this does not expire. */
    public boolean hasFailedRepeatedly() {
        return unreachableCount >= MAX_UNREACHABLE_COUNT;
    }

    /** An executor that fails every attempt at once is always the least loaded, and would receive every job first. */
    public boolean isFailing(long nowNanos) {
        return (hasFailedRepeatedly() && nowNanos - lastEndNanos < AVOIDANCE_NANOS) || isSuspected();
    }

    boolean isFaulty(long nowNanos) {
        return (isLastFailureOwn && isFailing(nowNanos)) || isSuspected();
    }

    int countActiveSlots() {
        return isSuspended ? Math.min(slotCount, assignments.size()) : slotCount;
    }

    int countFreeSlots() {
        return isDraining || isSuspended
                ? 0
                : Math.max(0, slotCount - assignments.size() + overlappedJobCount + endingCount);
    }

    boolean canOverlapJob() {
        return !isDraining && !isSuspended && overlappedJobCount < maxOverlappedJobCount;
    }

    public ExecutorStatus getStatus() {
        return ExecutorStatus.newBuilder()
                .setExecutorName(name)
                .setSlotCount(slotCount)
                .setIsDraining(isDraining)
                .addAllRunningJobs(assignments.values().stream()
                        .map(assignment -> assignment.descriptor)
                        .toList())
                .build();
    }

    @Override
    ExecutorDirective takeDirective() {
        ExecutorDirective accumulated = directive.build();
        directive.clear();
        return accumulated;
    }
}
