package io.mergepool.scheduler.share;

import com.google.common.collect.Sets;
import io.mergepool.common.Backoff;
import io.mergepool.common.EventLoop;
import io.mergepool.protocol.AssignmentEnd;
import io.mergepool.protocol.DeferredDemand;
import io.mergepool.protocol.JobDescriptor;
import io.mergepool.protocol.TenantPolicy;
import io.mergepool.scheduler.session.ExecutorSession;
import io.mergepool.scheduler.session.NodeSession;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Tenants, jobs and assignments, with admission control and every state transition of a job. */
public final class JobRegistry {
    /** Bounds the scheduler's memory over all tenants, at about 1 KiB a job. */
    private static final int MAX_QUEUED_JOB_COUNT = 1_000_000;

    /** How long a job that is known to be running waits for its executor to register it again. */
    private static final Duration RECOVERY_HOLD = Duration.ofSeconds(10);

    /** The owner withdraws or resubmits a finished job well within this time. If it does neither, the job runs again. */
    private static final Duration FINISHED_HOLD = Duration.ofSeconds(15);

    /** Lets an executor whose stream broke reconnect before its jobs are assigned again, which would fence them. */
    private static final Duration RECONNECTION_HOLD = Duration.ofMillis(300);

    private static final Backoff UNREACHABLE_BACKOFF = Backoff.ofMillis(250, 4_000);

    private final EventLoop loop;
    private final int defaultMaxQueuedJobCount;
    private final Consumer<NodeSession> refusalListener;

    private final Map<TenantKey, Tenant> tenants = new LinkedHashMap<>();
    private final Set<Tenant> tenantsWithQueuedJobs = new LinkedHashSet<>();
    private final Set<Tenant> tenantsWithDeferredJobs = new LinkedHashSet<>();
    private final Map<String, Job> jobs = new HashMap<>();
    private final HeldJobs heldJobs = new HeldJobs();
    private final Map<String, SlotAssignment> latestAssignmentsByJobId = new HashMap<>();
    private long nextSequence;
    private int queuedJobCount;
    private long refusalCount;
    private int failingJobCount;
    private String failureCause = "";

    private record TenantKey(String tenantName, String groupName) {}

    /** @param refusalListener called after a job id is added to a node's refusedJobIds */
    public JobRegistry(EventLoop loop, int defaultMaxQueuedJobCount, Consumer<NodeSession> refusalListener) {
        this.loop = loop;
        this.defaultMaxQueuedJobCount = defaultMaxQueuedJobCount;
        this.refusalListener = refusalListener;
    }

    public Collection<Tenant> getTenants() {
        return tenants.values();
    }

    public Collection<Tenant> getTenantsWithQueuedJobs() {
        return tenantsWithQueuedJobs;
    }

    public Collection<Tenant> getTenantsWithDeferredJobs() {
        return tenantsWithDeferredJobs;
    }

    public long getRefusalCount() {
        return refusalCount;
    }

    public int getFailingJobCount() {
        return failingJobCount;
    }

    public String getFailureCause() {
        return failingJobCount > 0 ? failureCause : "";
    }

    /**
     * Applies the highest version that a connected node has sent. Ignores a policy whose weight is not a positive number.
     */
    public void updatePolicy(NodeSession node, TenantPolicy policy) {
        Tenant tenant = getTenant(policy.getTenantName(), node.groupLabel);
        TenantPolicy previous = node.policies.get(tenant);
        if (policy.getWeight() > 0
                && Double.isFinite(policy.getWeight())
                && (previous == null || policy.getVersion() > previous.getVersion())) {
            node.policies.put(tenant, policy);
            tenant.policyNodes.add(node);
            if (tenant.policyNodes.size() == 1 || policy.getVersion() > tenant.policy.getVersion()) {
                tenant.policy = policy;
            }
        }
    }

    /** A restored catalog has lower versions, so a version must not outlive the nodes that have sent it. */
    private static void removePolicies(NodeSession node) {
        for (Tenant tenant : node.policies.keySet()) {
            tenant.policyNodes.remove(node);
            tenant.policy = tenant.policyNodes.stream()
                    .map(other -> Objects.requireNonNull(other.policies.get(tenant)))
                    .max(Comparator.comparingLong(TenantPolicy::getVersion))
                    .orElse(tenant.policy);
        }
    }

    public void updateDeferredDemand(NodeSession node, DeferredDemand demand) {
        Tenant tenant = getTenant(demand.getTenantName(), node.groupLabel);
        DeferredDemand previous = Objects.requireNonNullElse(
                node.deferredDemands.put(tenant, demand), DeferredDemand.getDefaultInstance());
        tenant.deferredJobCount += demand.getJobCount() - previous.getJobCount();
        tenant.deferredWorkSeconds += demand.getWorkSeconds() - previous.getWorkSeconds();
        if (tenant.deferredJobCount > 0) {
            tenantsWithDeferredJobs.add(tenant);
        } else {
            tenantsWithDeferredJobs.remove(tenant);
            tenant.deferredWorkSeconds = 0;
        }
    }

    /**
     * Registers a job of {@code node}.
     *
     * @param isRunning the owner has granted an attempt that is still current
     */
    public void submitJob(NodeSession node, JobDescriptor descriptor, boolean isRunning) {
        Job existing = jobs.get(descriptor.getJobId());
        if (existing != null) {
            if (existing.node == node
                    && existing.descriptor.getSubmissionNumber() == descriptor.getSubmissionNumber()) {
                updateDescriptor(existing, descriptor);
                return;
            }
            removeJob(existing);
        }
        Tenant tenant = getTenant(descriptor.getTenantName(), descriptor.getGroupName());
        SlotAssignment assignment = latestAssignmentsByJobId.get(descriptor.getJobId());
        if (assignment != null && assignment.descriptor.getSubmissionNumber() == descriptor.getSubmissionNumber()) {
            attachAssignment(addJob(node, tenant, descriptor), assignment);
        } else if (isRunning) {
            holdJob(addJob(node, tenant, descriptor), RECOVERY_HOLD);
        } else if (!isQueueFull(tenant) || displaceLessUrgentJob(tenant, descriptor)) {
            enqueueJob(addJob(node, tenant, descriptor));
        } else {
            refuseJob(node, descriptor);
        }
    }

    public void withdrawJob(NodeSession node, String jobId) {
        Job job = jobs.get(jobId);
        if (job != null && job.node == node) {
            removeJob(job);
        }
    }

    /** Forgets the node's jobs, policies and demand. Its running jobs keep their slots. */
    public void removeNode(NodeSession node) {
        removePolicies(node);
        List.copyOf(node.jobs).forEach(this::removeJob);
        for (DeferredDemand demand : List.copyOf(node.deferredDemands.values())) {
            updateDeferredDemand(
                    node, demand.toBuilder().clearJobCount().clearWorkSeconds().build());
        }
    }

    /** Records that {@code executor} runs {@code descriptor}, whether newly assigned or registered after a failover. */
    public void addAssignment(
            ExecutorSession executor, long assignmentId, JobDescriptor descriptor, long startedAtNanos) {
        Tenant tenant = getTenant(descriptor.getTenantName(), descriptor.getGroupName());
        SlotAssignment assignment = new SlotAssignment(assignmentId, executor, tenant, descriptor, startedAtNanos);
        executor.assignments.put(assignmentId, assignment);
        tenant.assignments.add(assignment);
        Job job = jobs.get(descriptor.getJobId());
        if (job == null) {
            latestAssignmentsByJobId.put(descriptor.getJobId(), assignment);
        } else if (job.assignment == null && job.descriptor.getSubmissionNumber() == descriptor.getSubmissionNumber()) {
            dequeueJob(job);
            heldJobs.removeJob(job);
            attachAssignment(job, assignment);
            latestAssignmentsByJobId.put(descriptor.getJobId(), assignment);
        }
    }

    /** The assignment has another tenant than its job if the group's label has changed since it began. */
    private static void attachAssignment(Job job, SlotAssignment assignment) {
        job.assignment = assignment;
        if (assignment.tenant != job.tenant) {
            if (assignment.tenant.assignments.remove(assignment)) {
                job.tenant.assignments.add(assignment);
            }
            if (assignment.tenant.stoppingAssignments.remove(assignment)) {
                job.tenant.stoppingAssignments.add(assignment);
            }
            assignment.tenant = job.tenant;
            assignment.descriptor = job.descriptor;
        }
    }

    /** Frees the slot of {@code assignment} early, unless a successor could take its tenant past the slot limit. */
    public void markEnding(SlotAssignment assignment) {
        Tenant tenant = assignment.tenant;
        if (!assignment.isEnding && !assignment.isPreempted && tenant.getSlotLimit() == Integer.MAX_VALUE) {
            assignment.isEnding = true;
            assignment.executor.endingCount++;
            tenant.assignments.remove(assignment);
        }
    }

    /** Returns whether the job has failed, and no other executor fails the jobs of its node. */
    public boolean endAssignment(SlotAssignment assignment, AssignmentEnd end) {
        Job job = removeAssignment(assignment);
        if (job == null) {
            return false;
        }
        if (end.getReason() == AssignmentEnd.Reason.UNREACHABLE) {
            job.node.failedExecutorNames.add(assignment.executor.name);
        } else {
            job.node.failedExecutorNames.clear();
        }
        switch (end.getReason()) {
            case FINISHED -> holdJob(job, FINISHED_HOLD);
            case INTERRUPTED -> enqueueJob(job);
            default -> {
                failingJobCount += job.unreachableCount == 0 ? 1 : 0;
                failureCause = assignment.executor.name + ": " + end.getFailureCause();
                job.avoidedExecutorNames = Sets.union(job.avoidedExecutorNames, Set.of(assignment.executor.name))
                        .immutableCopy();
                holdJob(job, UNREACHABLE_BACKOFF.computeLimit(job.unreachableCount++));
            }
        }
        return job.node.failedExecutorNames.size() == 1;
    }

    public void removeExecutor(ExecutorSession executor) {
        for (SlotAssignment assignment : List.copyOf(executor.assignments.values())) {
            Job job = removeAssignment(assignment);
            if (job != null) {
                holdJob(job, executor.isPeerAlive ? RECOVERY_HOLD : RECONNECTION_HOLD);
            }
        }
    }

    public void releaseExpiredHolds() {
        heldJobs.removeExpiredJobs(loop.getNanoTime(), this::enqueueJob);
    }

    public Tenant getTenant(String name, String groupName) {
        return tenants.computeIfAbsent(
                new TenantKey(name, groupName), _ -> new Tenant(name, groupName, loop.getNanoTime()));
    }

    private Job addJob(NodeSession node, Tenant tenant, JobDescriptor descriptor) {
        Job job = new Job(node, tenant, nextSequence++, descriptor);
        jobs.put(descriptor.getJobId(), job);
        node.jobs.add(job);
        return job;
    }

    public int getQueueLimit(Tenant tenant) {
        int policyLimit = tenant.policy.getMaxQueuedJobCount();
        return policyLimit > 0 ? policyLimit : defaultMaxQueuedJobCount;
    }

    private boolean isQueueFull(Tenant tenant) {
        return tenant.queue.size() >= getQueueLimit(tenant)
                || (queuedJobCount >= MAX_QUEUED_JOB_COUNT && !tenant.queue.isEmpty());
    }

    /** Refuses the last job of a non-empty queue if {@code descriptor} is more urgent, and returns whether it did. */
    private boolean displaceLessUrgentJob(Tenant tenant, JobDescriptor descriptor) {
        Job lastJob = tenant.queue.last();
        if (descriptor.getUrgency() <= lastJob.descriptor.getUrgency()) {
            return false;
        }
        removeJob(lastJob);
        refuseJob(lastJob.node, lastJob.descriptor);
        return true;
    }

    private void refuseJob(NodeSession node, JobDescriptor descriptor) {
        refusalCount++;
        node.refusedJobIds.add(descriptor.getJobId());
        refusalListener.accept(node);
    }

    private void updateDescriptor(Job job, JobDescriptor descriptor) {
        boolean isQueued = dequeueJob(job);
        job.descriptor = descriptor;
        if (isQueued) {
            insertIntoQueue(job);
        } else if (job.assignment != null) {
            job.assignment.descriptor = descriptor;
        }
    }

    /** Returns the job that {@code assignment} was running, or null if that job has been replaced or removed. */
    private @Nullable Job removeAssignment(SlotAssignment assignment) {
        assignment.executor.assignments.remove(assignment.id);
        assignment.executor.endingCount -= assignment.isEnding ? 1 : 0;
        assignment.tenant.assignments.remove(assignment);
        assignment.tenant.stoppingAssignments.remove(assignment);
        latestAssignmentsByJobId.remove(assignment.descriptor.getJobId(), assignment);
        Job job = jobs.get(assignment.descriptor.getJobId());
        if (job == null || job.assignment != assignment) {
            return null;
        }
        job.assignment = null;
        return job;
    }

    private void removeJob(Job job) {
        dequeueJob(job);
        heldJobs.removeJob(job);
        jobs.remove(job.descriptor.getJobId());
        job.node.jobs.remove(job);
        failingJobCount -= job.unreachableCount > 0 ? 1 : 0;
    }

    private void holdJob(Job job, Duration duration) {
        heldJobs.addJob(job, duration, loop.getNanoTime());
    }

    private void enqueueJob(Job job) {
        job.queuedAtNanos = loop.getNanoTime();
        insertIntoQueue(job);
    }

    private void insertIntoQueue(Job job) {
        job.tenant.queue.add(job);
        job.tenant.queuedWorkSeconds += job.descriptor.getEstimatedWorkSeconds();
        tenantsWithQueuedJobs.add(job.tenant);
        queuedJobCount++;
    }

    /** Returns whether the job was queued. */
    private boolean dequeueJob(Job job) {
        if (!job.tenant.queue.remove(job)) {
            return false;
        }
        queuedJobCount--;
        job.tenant.queuedWorkSeconds -= job.descriptor.getEstimatedWorkSeconds();
        if (job.tenant.queue.isEmpty()) {
            job.tenant.queuedWorkSeconds = 0;
            tenantsWithQueuedJobs.remove(job.tenant);
        }
        return true;
    }
}
