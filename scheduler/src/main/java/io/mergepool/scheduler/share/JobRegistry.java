package io.mergepool.scheduler.share;

import com.google.common.collect.Sets;
import io.mergepool.common.Backoff;
import io.mergepool.common.EventLoop;
import io.mergepool.protocol.Assignment;
import io.mergepool.protocol.AssignmentEnd;
import io.mergepool.protocol.DeferredDemand;
import io.mergepool.protocol.JobDescriptor;
import io.mergepool.protocol.TenantPolicy;
import io.mergepool.scheduler.session.ExecutorRegistry;
import io.mergepool.scheduler.session.ExecutorSession;
import io.mergepool.scheduler.session.NodeSession;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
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
    private final ExecutorRegistry executors;

    private final Map<TenantKey, Tenant> tenants = new LinkedHashMap<>();
    private final Map<QueueKey, GroupQueue> queues = new LinkedHashMap<>();
    private final Set<Tenant> tenantsWithQueuedJobs = new LinkedHashSet<>();
    private final Set<Tenant> tenantsWithDeferredJobs = new LinkedHashSet<>();
    private final Map<String, Job> jobs = new HashMap<>();
    private final HeldJobs heldJobs = new HeldJobs();
    private final Map<String, SlotAssignment> latestAssignmentsByJobId = new HashMap<>();
    private long nextSequence;
    private int queuedJobCount;
    private double overlappedSlots;
    private long refusalCount;
    private int failingJobCount;
    private String failureCause = "";

    private record TenantKey(String tenantName, String deploymentId) {}

    private record QueueKey(TenantKey tenant, String groupName) {}

    /** @param refusalListener called after a job id is added to a node's refusedJobIds */
    public JobRegistry(
            EventLoop loop,
            int defaultMaxQueuedJobCount,
            Consumer<NodeSession> refusalListener,
            ExecutorRegistry executors) {
        this.executors = executors;
        this.loop = loop;
        this.defaultMaxQueuedJobCount = defaultMaxQueuedJobCount;
        this.refusalListener = refusalListener;
    }

    public Collection<Tenant> getTenants() {
        return tenants.values();
    }

    /** Returns one queue for each tenant name and group label. Of two deployments that have used a label, the active one counts. */
    public Collection<GroupQueue> listQueues() {
        Map<List<String>, GroupQueue> queuesByNames = new LinkedHashMap<>();
        for (GroupQueue queue : queues.values()) {
            queuesByNames.merge(
                    List.of(queue.policy.getTenantName(), queue.groupName),
                    queue,
                    (earlier, later) -> earlier.policyNodes.isEmpty() ? later : earlier);
        }
        queuesByNames.values().removeIf(GroupQueue::isAbandoned);
        return queuesByNames.values();
    }

    /** Returns the first {@code maxJobsPerTenant} jobs of each tenant's queue. */
    public List<JobDescriptor> listQueuedJobs(int maxJobsPerTenant) {
        return tenantsWithQueuedJobs.stream()
                .flatMap(tenant -> tenant.queues.stream()
                        .flatMap(queue -> queue.jobs.stream().limit(maxJobsPerTenant))
                        .sorted(Job.QUEUE_ORDER)
                        .limit(maxJobsPerTenant))
                .map(job -> job.descriptor)
                .toList();
    }

    public Collection<Tenant> getTenantsWithQueuedJobs() {
        return tenantsWithQueuedJobs;
    }

    public Collection<Tenant> getTenantsWithDeferredJobs() {
        return tenantsWithDeferredJobs;
    }

    /** Returns the slots that all overlapped jobs count as. */
    public double getOverlappedSlots() {
        return overlappedSlots;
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
        GroupQueue queue = getQueue(policy.getTenantName(), node.groupLabel, node.deploymentId);
        TenantPolicy previous = node.policies.get(queue);
        if (policy.getWeight() > 0
                && Double.isFinite(policy.getWeight())
                && (previous == null || policy.getVersion() > previous.getVersion())) {
            node.policies.put(queue, policy);
            queue.policyNodes.add(node);
            if (queue.policyNodes.size() == 1 || policy.getVersion() > queue.policy.getVersion()) {
                queue.policy = policy;
            }
        }
    }

    /** Drops the policy that {@code node} has sent for a tenant, if any. */
    public void removePolicy(NodeSession node, String tenantName) {
        GroupQueue queue = queues.get(createQueueKey(tenantName, node.groupLabel, node.deploymentId));
        if (queue != null && node.policies.remove(queue) != null) {
            removePolicyNode(queue, node);
        }
    }

    /** A restored catalog has lower versions, so a version must not outlive the nodes that have sent it. */
    private static void removePolicyNode(GroupQueue queue, NodeSession node) {
        queue.policyNodes.remove(node);
        queue.policy = queue.policyNodes.stream()
                .map(other -> Objects.requireNonNull(other.policies.get(queue)))
                .max(Comparator.comparingLong(TenantPolicy::getVersion))
                .orElse(queue.policy);
    }

    public void updateDeferredDemand(NodeSession node, DeferredDemand demand) {
        GroupQueue queue = getQueue(demand.getTenantName(), node.groupLabel, node.deploymentId);
        DeferredDemand previous = Objects.requireNonNullElse(
                node.deferredDemands.put(queue, demand), DeferredDemand.getDefaultInstance());
        queue.deferredJobCount += demand.getJobCount() - previous.getJobCount();
        queue.deferredWorkSeconds += demand.getWorkSeconds() - previous.getWorkSeconds();
        if (queue.deferredJobCount == 0) {
            queue.deferredWorkSeconds = 0;
        }
        if (queue.tenant.getDeferredCount() > 0) {
            tenantsWithDeferredJobs.add(queue.tenant);
        } else {
            tenantsWithDeferredJobs.remove(queue.tenant);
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
        GroupQueue queue = getQueue(descriptor);
        SlotAssignment assignment = latestAssignmentsByJobId.get(descriptor.getJobId());
        if (assignment != null && assignment.descriptor.getSubmissionNumber() == descriptor.getSubmissionNumber()) {
            attachAssignment(addJob(node, queue, descriptor), assignment);
        } else if (isRunning) {
            holdJob(addJob(node, queue, descriptor), RECOVERY_HOLD);
        } else if (!isQueueFull(queue.tenant) || displaceJob(queue, descriptor)) {
            enqueueJob(addJob(node, queue, descriptor));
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
        node.policies.keySet().forEach(queue -> removePolicyNode(queue, node));
        List.copyOf(node.jobs).forEach(this::removeJob);
        for (DeferredDemand demand : List.copyOf(node.deferredDemands.values())) {
            updateDeferredDemand(
                    node, demand.toBuilder().clearJobCount().clearWorkSeconds().build());
        }
    }

    /** Records that {@code executor} runs {@code message}, whether newly assigned or registered after a failover. */
    public void addAssignment(ExecutorSession executor, Assignment message, long startedAtNanos) {
        JobDescriptor descriptor = message.getJob();
        GroupQueue queue = getQueue(descriptor);
        SlotAssignment assignment = new SlotAssignment(
                message.getAssignmentId(), executor, queue, descriptor, message.getIsOverlapped(), startedAtNanos);
        executor.addAssignment(assignment);
        queue.addAssignment(assignment);
        overlappedSlots += assignment.isOverlapped ? assignment.slotFraction : 0;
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

    /** The assignment has another queue than its job if the group's label has changed since it began. */
    private static void attachAssignment(Job job, SlotAssignment assignment) {
        job.assignment = assignment;
        assignment.followsAbort = job.wasAborted;
        if (assignment.queue != job.queue) {
            if (assignment.queue.removeAssignment(assignment)) {
                job.queue.addAssignment(assignment);
            }
            if (assignment.queue.stoppingAssignments.remove(assignment)) {
                job.queue.stoppingAssignments.add(assignment);
            }
            assignment.queue = job.queue;
            assignment.descriptor = job.descriptor;
        }
    }

    /** Frees the slot of {@code assignment} early, unless a successor could take its group past the slot limit. */
    public void markEnding(SlotAssignment assignment) {
        GroupQueue queue = assignment.queue;
        if (!assignment.isOverlapped
                && !assignment.isEnding
                && !assignment.isPreempted
                && queue.getSlotLimit() == Integer.MAX_VALUE) {
            assignment.isEnding = true;
            assignment.executor.endingCount++;
            queue.removeAssignment(assignment);
        }
    }

    private static void unmarkOldestEnding(ExecutorSession executor) {
        executor.assignments.values().stream()
                .filter(assignment -> assignment.isEnding)
                .findFirst()
                .ifPresent(assignment -> {
                    assignment.isEnding = false;
                    executor.endingCount--;
                    assignment.queue.addAssignment(assignment);
                });
    }

    /** Returns whether the job has failed, and no other executor fails the jobs of its node. */
    public boolean endAssignment(SlotAssignment assignment, AssignmentEnd end) {
        if (assignment.isOverlapped && end.getBusyFraction() > 0) {
            assignment.queue.recordBusyFraction(end.getBusyFraction());
        }
        Job job = removeAssignment(assignment);
        if (end.getReason() == AssignmentEnd.Reason.SLOT_BUSY) {
            unmarkOldestEnding(assignment.executor);
        }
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
            case INTERRUPTED, SLOT_BUSY -> enqueueJob(job);
            case NEEDS_SLOT -> {
                job.needsSlot = true;
                updateDescriptor(job, job.descriptor);
                enqueueJob(job);
            }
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
            if (job != null && assignment.isOverlapped && !executor.isPeerAlive) {
                // Repeating it takes less time than the hold would.
                enqueueJob(job);
            } else if (job != null) {
                holdJob(job, executor.isPeerAlive ? RECOVERY_HOLD : RECONNECTION_HOLD);
            }
        }
    }

    public void releaseExpiredHolds() {
        heldJobs.removeExpiredJobs(loop.getNanoTime(), this::enqueueJob);
    }

    public GroupQueue getQueue(JobDescriptor job) {
        return getQueue(job.getTenantName(), job.getGroupName(), job.getDeploymentId());
    }

    private static QueueKey createQueueKey(String tenantName, String groupName, String deploymentId) {
        // A node of an earlier release sends no deploymentId, so its group counts as a deployment of its own.
        return new QueueKey(new TenantKey(tenantName, deploymentId.isEmpty() ? groupName : deploymentId), groupName);
    }

    private GroupQueue getQueue(String tenantName, String groupName, String deploymentId) {
        return queues.computeIfAbsent(createQueueKey(tenantName, groupName, deploymentId), key -> {
            Tenant tenant = tenants.computeIfAbsent(key.tenant(), _ -> new Tenant(loop.getNanoTime()));
            GroupQueue queue = new GroupQueue(tenant, tenantName, groupName, deploymentId, executors::canOverlapJob);
            tenant.queues.add(queue);
            return queue;
        });
    }

    private Job addJob(NodeSession node, GroupQueue queue, JobDescriptor descriptor) {
        Job job = new Job(node, queue, nextSequence++, descriptor);
        jobs.put(descriptor.getJobId(), job);
        node.jobs.add(job);
        executors.recordFailures(descriptor, loop.getNanoTime());
        return job;
    }

    /** Returns the highest limit among the tenant's groups with queued or refused jobs, and at least 1. */
    public int getQueueLimit(Tenant tenant) {
        int limit = 1;
        for (GroupQueue queue : tenant.queues) {
            int policyLimit = queue.policy.getMaxQueuedJobCount();
            if (!queue.jobs.isEmpty() || queue.deferredJobCount > 0) {
                limit = Math.max(limit, policyLimit > 0 ? policyLimit : defaultMaxQueuedJobCount);
            }
        }
        return limit;
    }

    private boolean isQueueFull(Tenant tenant) {
        int jobCount = tenant.getQueuedCount();
        return jobCount >= getQueueLimit(tenant) || (queuedJobCount >= MAX_QUEUED_JOB_COUNT && jobCount > 0);
    }

    /**
     * Returns whether {@code descriptor} may join {@code queue} at its tenant's limit. It displaces the last job of a
     * longer queue, or a less urgent one of its own. Each group may queue one job, so that a paused one blocks no other.
     */
    private boolean displaceJob(GroupQueue queue, JobDescriptor descriptor) {
        GroupQueue longest = Collections.max(queue.tenant.queues, Comparator.comparingInt(each -> each.jobs.size()));
        Job lastJob;
        if (longest.jobs.size() > queue.jobs.size() + 1) {
            lastJob = longest.jobs.last();
        } else if (!queue.jobs.isEmpty()
                && descriptor.getUrgency() > queue.jobs.last().descriptor.getUrgency()) {
            lastJob = queue.jobs.last();
        } else {
            return queue.jobs.isEmpty();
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
        job.descriptor = job.needsSlot ? descriptor.toBuilder().clearIsShort().build() : descriptor;
        if (isQueued) {
            insertIntoQueue(job);
        } else if (job.assignment != null) {
            job.assignment.descriptor = job.descriptor;
        }
    }

    /** Returns the job that {@code assignment} was running, or null if that job has been replaced or removed. */
    private @Nullable Job removeAssignment(SlotAssignment assignment) {
        assignment.executor.removeAssignment(assignment);
        overlappedSlots -= assignment.isOverlapped ? assignment.slotFraction : 0;
        assignment.executor.endingCount -= assignment.isEnding ? 1 : 0;
        assignment.queue.removeAssignment(assignment);
        assignment.queue.stoppingAssignments.remove(assignment);
        latestAssignmentsByJobId.remove(assignment.descriptor.getJobId(), assignment);
        Job job = jobs.get(assignment.descriptor.getJobId());
        if (job == null || job.assignment != assignment) {
            return null;
        }
        job.assignment = null;
        job.wasAborted |= assignment.isAborted;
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
        job.queue.addJob(job);
        job.queue.queuedWorkSeconds += job.descriptor.getEstimatedWorkSeconds();
        tenantsWithQueuedJobs.add(job.queue.tenant);
        queuedJobCount++;
    }

    /** Returns whether the job was queued. */
    private boolean dequeueJob(Job job) {
        if (!job.queue.removeJob(job)) {
            return false;
        }
        queuedJobCount--;
        job.queue.queuedWorkSeconds -= job.descriptor.getEstimatedWorkSeconds();
        if (job.queue.jobs.isEmpty()) {
            job.queue.queuedWorkSeconds = 0;
        }
        if (job.queue.tenant.getQueuedCount() == 0) {
            tenantsWithQueuedJobs.remove(job.queue.tenant);
        }
        return true;
    }
}
