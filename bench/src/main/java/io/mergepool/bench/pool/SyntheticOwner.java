package io.mergepool.bench.pool;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.EventLoop;
import io.mergepool.common.MergepoolException;
import io.mergepool.executor.JobOwner;
import io.mergepool.poolclient.PoolJobQueue;
import io.mergepool.protocol.AttemptGrant;
import io.mergepool.protocol.AttemptToken;
import io.mergepool.protocol.BeginAttemptRequest;
import io.mergepool.protocol.JobDescriptor;
import io.mergepool.protocol.JobStatus;
import io.mergepool.protocol.NodeStatus;
import io.mergepool.protocol.RenewAttemptRequest;
import io.mergepool.protocol.RenewAttemptResponse;
import io.mergepool.protocol.ReportAttemptRequest;
import io.mergepool.protocol.ReportAttemptResponse;
import io.mergepool.store.StoredMessages;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for the shard owners of many storage nodes. It grants attempts under the rules of JobService, keeps the
 * work of interrupted attempts, and logs demand and service. Thread-safe.
 */
final class SyntheticOwner implements JobOwner {
    private static final Duration LEASE_DURATION = Duration.ofSeconds(60);

    /** What a job's attempts do. */
    interface Work {
        double getEstimatedSeconds();

        /** Adds the remaining work to {@code grant}. */
        void describeRemainingWork(AttemptGrant.Builder grant);

        /** Keeps the progress in {@code report} and returns the seconds of slot time that it preserves. */
        double acceptReport(ReportAttemptRequest report);
    }

    /** Receives a job's first grant. */
    interface DispatchListener {
        void recordDispatch(TenantLog tenant, String executorName, double submissionSeconds, double grantSeconds);
    }

    /** The jobs of one storage node. */
    final class Node {
        private final String name;
        private final Set<Job> runningJobs = new LinkedHashSet<>();
        private final Set<TenantLog> knownTenants = new HashSet<>();
        private final PoolJobQueue queue;

        private Node(String name, Function<Supplier<NodeStatus>, PoolJobQueue> queueFactory) {
            this.name = name;
            this.queue = queueFactory.apply(this::getStatus);
        }

        void submitJob(TenantLog tenant, Work work) {
            synchronized (SyntheticOwner.this) {
                if (knownTenants.add(tenant)) {
                    queue.updateTenantPolicy(tenant.policy);
                }
                JobDescriptor descriptor = JobDescriptor.newBuilder()
                        .setJobId(name + "-job-" + nextJobNumber++)
                        .setTenantName(tenant.getName())
                        .setTableName("synthetic")
                        .setEstimatedWorkSeconds(work.getEstimatedSeconds())
                        .build();
                Job job = new Job(this, tenant, descriptor, work, getElapsedSeconds());
                tenant.firstSubmissionSeconds = Math.min(tenant.firstSubmissionSeconds, job.submissionSeconds);
                jobs.put(descriptor.getJobId(), job);
                queue.submitJob(descriptor);
            }
        }

        private NodeStatus getStatus() {
            NodeStatus.Builder status = NodeStatus.newBuilder().setNodeName(name);
            synchronized (SyntheticOwner.this) {
                for (Job job : runningJobs) {
                    status.addJobs(JobStatus.newBuilder().setJob(job.descriptor).setState(JobStatus.State.RUNNING));
                }
            }
            return status.build();
        }
    }

    private static final class Job {
        private final Node node;
        private final TenantLog tenant;
        private final JobDescriptor descriptor;
        private final Work work;
        private final double submissionSeconds;
        private int attemptNumber;
        private double grantSeconds;

        Job(Node node, TenantLog tenant, JobDescriptor descriptor, Work work, double submissionSeconds) {
            this.node = node;
            this.tenant = tenant;
            this.descriptor = descriptor;
            this.work = work;
            this.submissionSeconds = submissionSeconds;
        }
    }

    /**
     * @param fencedAttemptCount attempts that a later attempt replaced before they reported
     * @param maxInterruptedLossSeconds the most slot time that one interrupted attempt did not preserve
     */
    record Totals(
            long completedJobCount,
            int unfinishedJobCount,
            long interruptedAttemptCount,
            long fencedAttemptCount,
            double maxInterruptedLossSeconds,
            List<String> failureCauses) {}

    private final EventLoop clock;
    private final long startNanos;
    private final long startEpochSecond;
    private final DispatchListener dispatchListener;
    private final List<Node> nodes = new ArrayList<>();
    private final Map<String, Job> jobs = new LinkedHashMap<>();
    private final Set<String> failureCauses = new LinkedHashSet<>();
    private boolean isFinished;
    private long nextJobNumber;
    private long completedJobCount;
    private long interruptedAttemptCount;
    private long fencedAttemptCount;
    private double maxInterruptedLossSeconds;

    SyntheticOwner(EventLoop clock, DispatchListener dispatchListener) {
        this.clock = clock;
        // Elapsed time starts at a whole second of the wall clock, so that the logs of several processes line up.
        long epochMillis = clock.getEpochMillis();
        this.startNanos = clock.getNanoTime() - epochMillis % 1000 * 1_000_000;
        this.startEpochSecond = epochMillis / 1000;
        this.dispatchListener = dispatchListener;
    }

    /** @param queueFactory creates the node's queue, not yet started, from its status supplier */
    synchronized Node addNode(String name, Function<Supplier<NodeStatus>, PoolJobQueue> queueFactory) {
        Node node = new Node(name, queueFactory);
        nodes.add(node);
        node.queue.start();
        return node;
    }

    long getStartEpochSecond() {
        return startEpochSecond;
    }

    double getElapsedSeconds() {
        return (clock.getNanoTime() - startNanos) / 1e9;
    }

    synchronized Totals getTotals() {
        return new Totals(
                completedJobCount,
                jobs.size(),
                interruptedAttemptCount,
                fencedAttemptCount,
                maxInterruptedLossSeconds,
                List.copyOf(failureCauses));
    }

    /** Logs the unfinished jobs and attempts up to now, forgets them and disconnects the nodes. */
    synchronized void finishRun() {
        double nowSeconds = getElapsedSeconds();
        for (Job job : jobs.values()) {
            job.tenant.demand.addInterval(job.submissionSeconds, nowSeconds, 1);
            if (job.node.runningJobs.contains(job)) {
                endAttempt(job, nowSeconds - job.grantSeconds);
            }
        }
        jobs.clear();
        isFinished = true;
        nodes.forEach(node -> node.queue.close());
    }

    @Override
    public synchronized CompletableFuture<AttemptGrant> beginAttempt(BeginAttemptRequest request) {
        Job job = jobs.get(request.getJobId());
        if (job == null) {
            return createFencedResult(request.getJobId());
        }
        if (job.node.runningJobs.contains(job)) {
            fencedAttemptCount++;
            endAttempt(job, 0);
        }
        job.grantSeconds = getElapsedSeconds();
        job.node.runningJobs.add(job);
        if (++job.attemptNumber == 1) {
            dispatchListener.recordDispatch(
                    job.tenant, request.getExecutorName(), job.submissionSeconds, job.grantSeconds);
        }
        AttemptGrant.Builder grant = AttemptGrant.newBuilder()
                .setFormatVersion(StoredMessages.MERGE_OUTPUT_FORMAT_VERSION)
                .setToken(AttemptToken.newBuilder().setJobId(request.getJobId()).setAttemptNumber(job.attemptNumber))
                .setLeaseMillis(LEASE_DURATION.toMillis())
                .setOutputPrefix("%s/attempt-%d/".formatted(request.getJobId(), job.attemptNumber));
        job.work.describeRemainingWork(grant);
        return CompletableFuture.completedFuture(grant.build());
    }

    @Override
    public synchronized CompletableFuture<RenewAttemptResponse> renewAttempt(RenewAttemptRequest request) {
        return findRunningJob(request.getToken()) == null
                ? createFencedResult(request.getToken().getJobId())
                : CompletableFuture.completedFuture(RenewAttemptResponse.newBuilder()
                        .setLeaseMillis(LEASE_DURATION.toMillis())
                        .build());
    }

    @Override
    public synchronized CompletableFuture<ReportAttemptResponse> reportAttempt(ReportAttemptRequest report) {
        Job job = findRunningJob(report.getToken());
        if (job != null) {
            double lostSeconds = endAttempt(job, job.work.acceptReport(report));
            switch (report.getOutcome()) {
                case COMPLETED -> completeJob(job);
                case INTERRUPTED -> {
                    interruptedAttemptCount++;
                    maxInterruptedLossSeconds = Math.max(maxInterruptedLossSeconds, lostSeconds);
                }
                default -> failureCauses.add(report.getFailureCause());
            }
        }
        return CompletableFuture.completedFuture(ReportAttemptResponse.newBuilder()
                .setIsAccepted(job != null || isFinished)
                .build());
    }

    private @Nullable Job findRunningJob(AttemptToken token) {
        Job job = jobs.get(token.getJobId());
        return job != null && job.attemptNumber == token.getAttemptNumber() && job.node.runningJobs.contains(job)
                ? job
                : null;
    }

    /** Returns the attempt's discarded seconds, which are logged as its first. */
    private double endAttempt(Job job, double keptSeconds) {
        double nowSeconds = getElapsedSeconds();
        double serviceStartSeconds = Math.max(job.grantSeconds, nowSeconds - keptSeconds);
        job.node.runningJobs.remove(job);
        job.tenant.heldSlots.addInterval(job.grantSeconds, nowSeconds, 1);
        job.tenant.service.addInterval(serviceStartSeconds, nowSeconds, 1);
        return serviceStartSeconds - job.grantSeconds;
    }

    private void completeJob(Job job) {
        jobs.remove(job.descriptor.getJobId());
        job.node.queue.withdrawJob(job.descriptor.getJobId());
        job.tenant.demand.addInterval(job.submissionSeconds, getElapsedSeconds(), 1);
        job.tenant.completedJobCount++;
        completedJobCount++;
    }

    private static <T> CompletableFuture<T> createFencedResult(String jobId) {
        return CompletableFuture.failedFuture(
                new MergepoolException(ErrorCode.FENCED, "No such job or attempt: jobId=" + jobId));
    }
}
