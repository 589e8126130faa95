package io.mergepool.poolclient;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.grpc.ManagedChannel;
import io.mergepool.common.EventLoop;
import io.mergepool.common.JobQueue;
import io.mergepool.common.TenantBacklogSummary;
import io.mergepool.protocol.JobDescriptor;
import io.mergepool.protocol.JobStatus;
import io.mergepool.protocol.NodeDirective;
import io.mergepool.protocol.NodeStatus;
import io.mergepool.protocol.NodeUpdate;
import io.mergepool.protocol.PoolContact;
import io.mergepool.protocol.PoolServiceGrpc;
import io.mergepool.protocol.TenantPolicy;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A storage node's side of the pool. It holds the jobs that the node wants and replicates that set to the active
 * scheduler. Callers only enqueue a task on the event loop. While no scheduler answers, the cost is one small
 * connection attempt a second, and memory is one descriptor per job.
 */
public final class PoolJobQueue implements JobQueue, AutoCloseable {
    private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(2);
    private static final int MAX_JOBS_PER_UPDATE = 2000;
    private static final int MIN_JOBS_PER_RETRY = 32;
    private static final int MAX_JOBS_PER_STATUS = 32;

    /** The delay between retry batches, which double in size, while the scheduler refuses none of them. */
    private static final Duration RETRY_BATCH_INTERVAL = Duration.ofMillis(100);

    private record Answers(long firstNanos, long lastNanos, boolean isConnected) {}

    private final EventLoop loop;
    private final RandomGenerator random;
    private final String nodeAddress;
    private final Supplier<NodeStatus> statusSupplier;
    private final SchedulerLink<NodeUpdate, NodeDirective> link;

    private final Map<String, JobDescriptor> jobs = new LinkedHashMap<>();
    private final Map<String, TenantPolicy> policies = new LinkedHashMap<>();
    private final Map<String, DeferredJobs> deferredJobsByTenant = new LinkedHashMap<>();

    // Changes that the scheduler has not been sent. A new connection replaces them with the whole state.
    private final Set<String> changedJobIds = new LinkedHashSet<>();
    private final Set<String> changedTenantNames = new LinkedHashSet<>();
    private final Set<String> runningJobIds = new HashSet<>();
    private String groupName = "";
    private String groupId = "";
    private String deploymentId = "";
    private boolean isResendingJobs;
    private boolean isFlushScheduled;
    private boolean wasConnected;
    private boolean isStopping;
    private volatile Answers answers;

    /**
     * @param nodeAddress HOST:PORT at which executors reach the node's JobService
     * @param statusSupplier called on {@code loop} every two seconds. Its RUNNING jobs are not assigned again after a
     *     scheduler failover, so it must list them
     */
    public PoolJobQueue(
            EventLoop loop,
            RandomGenerator random,
            List<SchedulerEndpoint<NodeUpdate, NodeDirective>> endpoints,
            String nodeAddress,
            Supplier<NodeStatus> statusSupplier) {
        this.loop = loop;
        this.random = random;
        this.nodeAddress = nodeAddress;
        this.statusSupplier = statusSupplier;
        this.answers = new Answers(loop.getNanoTime(), loop.getNanoTime(), false);
        this.link = new SchedulerLink<>(loop, random, endpoints, HEARTBEAT_INTERVAL, new NodePeer());
    }

    /**
     * Creates and starts a queue that reaches the schedulers over gRPC.
     *
     * @param schedulerChannels one per scheduler, carrying the cluster secret; the caller closes them
     */
    public static PoolJobQueue connect(
            EventLoop loop,
            List<ManagedChannel> schedulerChannels,
            String nodeAddress,
            Supplier<NodeStatus> statusSupplier) {
        PoolJobQueue queue = new PoolJobQueue(
                loop, new SplittableRandom(), createEndpoints(schedulerChannels), nodeAddress, statusSupplier);
        queue.start();
        return queue;
    }

    public static List<SchedulerEndpoint<NodeUpdate, NodeDirective>> createEndpoints(
            List<ManagedChannel> schedulerChannels) {
        return GrpcEndpoints.createEndpoints(
                schedulerChannels, channel -> PoolServiceGrpc.newStub(channel)::connectNode);
    }

    public void start() {
        loop.execute(link::connect);
    }

    /** Sets the id that all groups of this node's bucket have. Call it before {@link #start}. */
    public void setDeploymentId(String newDeploymentId) {
        loop.execute(() -> deploymentId = newDeploymentId);
    }

    /** Sets the id that tells this node's group from others of the same name. */
    public void setGroupId(String newGroupId) {
        loop.execute(() -> groupId = newGroupId);
    }

    @Override
    public void submitJob(JobDescriptor job) {
        loop.execute(() -> {
            if (job.equals(jobs.put(job.getJobId(), job))) {
                return;
            }
            DeferredJobs deferredJobs = findDeferredJobs(job);
            if (deferredJobs != null) {
                deferredJobs.putJob(job);
            } else {
                markChanged(changedJobIds, job.getJobId());
            }
        });
    }

    @Override
    public void withdrawJob(String jobId) {
        loop.execute(() -> {
            JobDescriptor job = jobs.remove(jobId);
            if (job == null) {
                return;
            }
            DeferredJobs deferredJobs = deferredJobsByTenant.get(job.getTenantName());
            if (deferredJobs != null && deferredJobs.removeJob(jobId)) {
                markChanged(changedTenantNames, job.getTenantName());
            }
            // A lone withdrawal waits for the next message. Most are of finished jobs, which the scheduler holds back.
            if (link.isConnected() && changedJobIds.add(jobId) && changedJobIds.size() > 1) {
                scheduleFlush();
            }
        });
    }

    @Override
    public void updateTenantPolicy(TenantPolicy policy) {
        loop.execute(() -> {
            TenantPolicy previous = policies.get(policy.getTenantName());
            if (previous == null || policy.getVersion() > previous.getVersion()) {
                policies.put(policy.getTenantName(), policy);
                markChanged(changedTenantNames, policy.getTenantName());
            }
        });
    }

    /** Updates the policies of all the group's tenants, and reports those that have none here as deleted. */
    public void setTenantPolicies(List<TenantPolicy> allPolicies) {
        allPolicies.forEach(this::updateTenantPolicy);
        Set<String> tenantNames =
                allPolicies.stream().map(TenantPolicy::getTenantName).collect(Collectors.toSet());
        loop.execute(() -> {
            for (String tenantName : List.copyOf(policies.keySet())) {
                if (!tenantNames.contains(tenantName)) {
                    policies.remove(tenantName);
                    markChanged(changedTenantNames, tenantName);
                }
            }
        });
    }

    /** Thread-safe. */
    public PoolContact getContact() {
        Answers latest = answers;
        return PoolContact.newBuilder()
                .setDurationMillis((latest.lastNanos() - latest.firstNanos()) / 1_000_000)
                .setSilenceMillis((loop.getNanoTime() - latest.lastNanos()) / 1_000_000)
                .setIsConnected(latest.isConnected())
                .build();
    }

    /** Reports the node as draining at once. It may exit before the next heartbeat, and would then count as lost. Completes once that is sent or dropped. */
    @CanIgnoreReturnValue
    public CompletableFuture<Void> announceStop() {
        return CompletableFuture.runAsync(
                () -> {
                    isStopping = true;
                    if (link.isConnected()) {
                        link.send(takeStatusUpdate().build());
                    }
                },
                loop);
    }

    @Override
    public void close() {
        loop.execute(link::close);
    }

    /** Returns the set that holds {@code job}, or null if the job is not deferred. */
    private @Nullable DeferredJobs findDeferredJobs(JobDescriptor job) {
        DeferredJobs deferredJobs = deferredJobsByTenant.get(job.getTenantName());
        return deferredJobs != null && deferredJobs.containsJob(job.getJobId()) ? deferredJobs : null;
    }

    private void markChanged(Set<String> changes, String key) {
        if (link.isConnected()) {
            changes.add(key);
            scheduleFlush();
        }
    }

    /** The flush runs after the tasks already queued, so a burst of calls becomes one message. */
    private void scheduleFlush() {
        if (!isFlushScheduled) {
            isFlushScheduled = true;
            loop.execute(this::flushChanges);
        }
    }

    private void flushChanges() {
        isFlushScheduled = false;
        while (link.isConnected() && !(changedJobIds.isEmpty() && changedTenantNames.isEmpty())) {
            link.send(takeUpdate());
        }
        changedJobIds.clear();
        changedTenantNames.clear();
        runningJobIds.clear();
        isResendingJobs = false;
    }

    private NodeUpdate takeUpdate() {
        NodeUpdate.Builder update = NodeUpdate.newBuilder()
                .setHasWaited(isResendingJobs)
                .setGroupName(groupName)
                .setGroupId(groupId)
                .setDeploymentId(deploymentId);
        for (String tenantName : changedTenantNames) {
            TenantPolicy policy = policies.get(tenantName);
            if (policy != null) {
                update.addPolicies(policy);
            } else {
                update.addDeletedTenantNames(tenantName);
            }
            DeferredJobs deferredJobs = deferredJobsByTenant.get(tenantName);
            if (deferredJobs != null) {
                update.addDeferredDemands(deferredJobs.getDemand());
            }
        }
        changedTenantNames.clear();
        Iterator<String> jobIds = changedJobIds.iterator();
        for (int jobCount = 0; jobCount < MAX_JOBS_PER_UPDATE && jobIds.hasNext(); jobCount++) {
            String jobId = jobIds.next();
            jobIds.remove();
            JobDescriptor job = jobs.get(jobId);
            if (job == null) {
                update.addWithdrawnJobIds(jobId);
            } else {
                update.addSubmittedJobs(
                        groupName.isEmpty()
                                ? job
                                : job.toBuilder().setGroupName(groupName).build());
                if (runningJobIds.contains(jobId)) {
                    update.addRunningJobIds(jobId);
                }
            }
        }
        return update.build();
    }

    private NodeUpdate.Builder takeStatusUpdate() {
        NodeStatus status = statusSupplier.get();
        long failedJobCount = status.getJobsList().stream()
                .filter(TenantBacklogSummary::hasJobFailed)
                .count();
        NodeUpdate.Builder update =
                takeUpdate().toBuilder().setStatus(truncateStatus(status)).setFailedJobCount((int) failedJobCount);
        if (isStopping) {
            update.getStatusBuilder().setIsDraining(true);
        }
        return update;
    }

    private void deferJobs(NodeDirective directive) {
        Set<String> tenantNames = new LinkedHashSet<>();
        for (String jobId : directive.getRefusedJobIdsList()) {
            JobDescriptor job = jobs.get(jobId);
            if (job != null) {
                deferredJobsByTenant
                        .computeIfAbsent(job.getTenantName(), DeferredJobs::new)
                        .putJob(job);
                tenantNames.add(job.getTenantName());
            }
        }
        long retryAfterMillis = Math.max(RETRY_BATCH_INTERVAL.toMillis(), directive.getRetryAfterMillis());
        for (String tenantName : tenantNames) {
            markChanged(changedTenantNames, tenantName);
            DeferredJobs deferredJobs = requireNonNull(deferredJobsByTenant.get(tenantName));
            // Frequent refusals of new jobs would otherwise postpone the retry of the older ones indefinitely.
            if (!deferredJobs.isBackingOff()) {
                scheduleRetry(
                        tenantName,
                        MIN_JOBS_PER_RETRY,
                        Duration.ofMillis(random.nextLong(retryAfterMillis, retryAfterMillis * 2)));
                deferredJobs.setBackingOff(true);
            }
        }
    }

    private void scheduleRetry(String tenantName, int jobCount, Duration delay) {
        DeferredJobs deferredJobs = deferredJobsByTenant.get(tenantName);
        if (deferredJobs == null || deferredJobs.isEmpty()) {
            return;
        }
        deferredJobs.setRetryTimer(loop.schedule(delay, () -> {
            deferredJobs.setBackingOff(false);
            if (!link.isConnected()) {
                return;
            }
            for (JobDescriptor job : deferredJobs.removeMostUrgentJobs(jobCount)) {
                markChanged(changedJobIds, job.getJobId());
            }
            markChanged(changedTenantNames, tenantName);
            scheduleRetry(tenantName, Math.min(2 * jobCount, MAX_JOBS_PER_UPDATE), RETRY_BATCH_INTERVAL);
        }));
    }

    /** Keeps one queued job of each tenant and, if the list is too long, the jobs that best explain a backlog. */
    private static NodeStatus truncateStatus(NodeStatus status) {
        if (status.getJobsCount() == 0) {
            return status;
        }
        Set<String> waitingTenantNames = new HashSet<>();
        List<JobStatus> listedJobs = status.getJobsList().stream()
                .sorted(Comparator.comparing(TenantBacklogSummary::classifyJob).reversed())
                .filter(job -> job.getState() != JobStatus.State.QUEUED
                        || waitingTenantNames.add(job.getJob().getTenantName()))
                .limit(MAX_JOBS_PER_STATUS)
                .toList();
        return status.toBuilder().clearJobs().addAllJobs(listedJobs).build();
    }

    private final class NodePeer implements SchedulerLink.Peer<NodeUpdate, NodeDirective> {
        private final long senderId = random.nextLong();
        private long streamCount;
        private int maxOmittedHeartbeatCount;
        private int omittedHeartbeatCount;

        @Override
        public NodeUpdate createRegistration() {
            // Before its first attempt, the node has not waited for an answer.
            long lastNanos = streamCount == 0 ? loop.getNanoTime() : answers.lastNanos();
            answers = new Answers(lastNanos, lastNanos, false);
            return NodeUpdate.newBuilder()
                    .setIsHeartbeat(true)
                    .setNodeAddress(nodeAddress)
                    .setSenderId(senderId)
                    .setStreamNumber(++streamCount)
                    .build();
        }

        @Override
        public NodeUpdate createHeartbeat() {
            return (link.isConnected() ? takeStatusUpdate() : NodeUpdate.newBuilder())
                    .setIsHeartbeat(true)
                    .build();
        }

        @Override
        public boolean canOmitHeartbeat() {
            omittedHeartbeatCount = omittedHeartbeatCount < maxOmittedHeartbeatCount ? omittedHeartbeatCount + 1 : 0;
            return omittedHeartbeatCount > 0;
        }

        @Override
        public void handleConnection() {
            answers = new Answers(loop.getNanoTime(), loop.getNanoTime(), true);
            changedJobIds.clear();
            NodeStatus status = statusSupplier.get();
            groupName = status.getGroupName();
            for (JobStatus job : status.getJobsList()) {
                if (job.getState() == JobStatus.State.RUNNING) {
                    runningJobIds.add(job.getJob().getJobId());
                }
            }
            changedTenantNames.addAll(policies.keySet());
            // Refused jobs stay deferred, because the new scheduler would refuse them too.
            for (JobDescriptor job : jobs.values()) {
                if (findDeferredJobs(job) == null) {
                    changedJobIds.add(job.getJobId());
                }
            }
            deferredJobsByTenant.forEach((tenantName, deferredJobs) -> {
                if (!deferredJobs.isEmpty()) {
                    changedTenantNames.add(tenantName);
                    scheduleRetry(tenantName, MIN_JOBS_PER_RETRY, RETRY_BATCH_INTERVAL);
                }
            });
            isResendingJobs = wasConnected;
            wasConnected = true;
            scheduleFlush();
        }

        @Override
        public void handleDirective(NodeDirective directive) {
            answers = new Answers(answers.firstNanos(), loop.getNanoTime(), true);
            maxOmittedHeartbeatCount = directive.getOmittedHeartbeatCount();
            if (directive.getRefusedJobIdsCount() > 0) {
                deferJobs(directive);
            }
        }
    }
}
