package io.mergepool.scheduler.share;

import io.mergepool.protocol.TenantPolicy;
import io.mergepool.scheduler.session.NodeSession;
import java.util.LinkedHashSet;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;

/** The jobs that one node group has for a tenant, and the policy that the group's catalog gives it. */
public final class GroupQueue {
    /** An executor overlaps at most four short jobs for each slot. */
    private static final double MIN_SHORT_JOB_SLOTS = 0.25;

    /** Multiples of its inverse add up without rounding errors. */
    private static final int SLOT_FRACTION_COUNT = 16;

    private static final double BUSY_FRACTION_SMOOTHING = 0.125;

    public final Tenant tenant;
    public final String groupName;
    /** Empty for a node of a release before 0.4.0. */
    public final String deploymentId;
    /** The union of shortJobs and longJobs. */
    public final NavigableSet<Job> jobs = new TreeSet<>(Job.QUEUE_ORDER);

    final Set<SlotAssignment> assignments = new LinkedHashSet<>();

    /** The preempted assignments that are expected to free their slots soon. */
    final Set<SlotAssignment> stoppingAssignments = new LinkedHashSet<>();

    /** The connected nodes that have sent a policy. */
    final Set<NodeSession> policyNodes = new LinkedHashSet<>();

    private final NavigableSet<Job> shortJobs = new TreeSet<>(Job.QUEUE_ORDER);
    private final NavigableSet<Job> longJobs = new TreeSet<>(Job.QUEUE_ORDER);

    private final BooleanSupplier canPoolOverlapJob;

    public TenantPolicy policy;
    public double queuedWorkSeconds;
    public int deferredJobCount;
    public double deferredWorkSeconds;
    public double usedSlotSeconds;

    private int wholeSlotCount;
    private double overlappedSlots;
    /** A moving average of the fraction of its duration for which an overlapped job did not wait for the store. */
    private double busyFraction;

    GroupQueue(
            Tenant tenant,
            String tenantName,
            String groupName,
            String deploymentId,
            BooleanSupplier canPoolOverlapJob) {
        this.canPoolOverlapJob = canPoolOverlapJob;
        this.tenant = tenant;
        this.groupName = groupName;
        this.deploymentId = deploymentId;
        this.policy = TenantPolicy.newBuilder()
                .setTenantName(tenantName)
                .setVersion(-1)
                .setWeight(1)
                .build();
    }

    void addJob(Job job) {
        jobs.add(job);
        (job.descriptor.getIsShort() ? shortJobs : longJobs).add(job);
    }

    /** Returns whether the job was queued. */
    boolean removeJob(Job job) {
        return jobs.remove(job) && (job.descriptor.getIsShort() ? shortJobs : longJobs).remove(job);
    }

    NavigableSet<Job> getJobs(JobFilter filter) {
        return switch (filter) {
            case SHORT -> shortJobs;
            case LONG -> longJobs;
            case ALL -> jobs;
        };
    }

    void addAssignment(SlotAssignment assignment) {
        assignments.add(assignment);
        updateHeldSlots(assignment, 1);
    }

    /** Returns whether the queue had the assignment. */
    boolean removeAssignment(SlotAssignment assignment) {
        boolean wasPresent = assignments.remove(assignment);
        if (wasPresent) {
            updateHeldSlots(assignment, -1);
        }
        return wasPresent;
    }

    private void updateHeldSlots(SlotAssignment assignment, int sign) {
        if (assignment.isOverlapped) {
            overlappedSlots += sign * assignment.slotFraction;
        } else {
            wholeSlotCount += sign;
        }
    }

    void recordBusyFraction(double fraction) {
        busyFraction += BUSY_FRACTION_SMOOTHING * (Math.clamp(fraction, 0, 1) - busyFraction);
    }

    /** Returns the part of a slot that the next overlapped job counts as: the part of a core that recent ones needed. */
    double getShortJobSlots() {
        return Math.max(MIN_SHORT_JOB_SLOTS, Math.rint(busyFraction * SLOT_FRACTION_COUNT) / SLOT_FRACTION_COUNT);
    }

    /** Returns whether the tenant had a policy here, but has been deleted or lost its last node, and has no job left. */
    boolean isAbandoned() {
        return policy.getVersion() >= 0
                && policyNodes.isEmpty()
                && assignments.isEmpty()
                && jobs.isEmpty()
                && deferredJobCount == 0;
    }

    public int getRunningCount() {
        return assignments.size();
    }

    public double getHeldSlots() {
        return wholeSlotCount + overlappedSlots;
    }

    double getOverlappedSlots() {
        return overlappedSlots;
    }

    /** Returns the slots that the jobs will hold once the preempted ones have stopped. */
    double getRetainedSlots() {
        double slots = getHeldSlots();
        for (SlotAssignment assignment : stoppingAssignments) {
            slots -= assignment.slotFraction;
        }
        return slots;
    }

    /** Returns 1 if the most urgent job is long, may start, and no other holds a whole slot. Short jobs must not starve that one. */
    int countClaimedSlots() {
        return wholeSlotCount == 0
                        && getSlotLimit() > 0
                        && !jobs.isEmpty()
                        && !jobs.first().descriptor.getIsShort()
                ? 1
                : 0;
    }

    public int getSlotLimit() {
        if (policy.getIsCompactionPaused()) {
            return 0;
        }
        return policy.getMaxSlotCount() > 0 ? policy.getMaxSlotCount() : Integer.MAX_VALUE;
    }

    /** Returns the slots that the queued jobs would hold. */
    public double getQueuedSlots() {
        return longJobs.size() + shortJobs.size() * (canPoolOverlapJob.getAsBoolean() ? getShortJobSlots() : 1);
    }

    /** Returns the slots of the running, queued and refused jobs, up to the slot limit. */
    public double getDemand() {
        return Math.min(getSlotLimit(), getHeldSlots() + getQueuedSlots() + deferredJobCount);
    }

    boolean canStartJob(JobFilter filter) {
        return !getJobs(filter).isEmpty()
                && getHeldSlots() + (filter == JobFilter.SHORT ? getShortJobSlots() + countClaimedSlots() : 1)
                        <= getSlotLimit();
    }
}
