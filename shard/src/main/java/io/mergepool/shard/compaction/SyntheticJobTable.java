package io.mergepool.shard.compaction;

import static java.util.Objects.requireNonNull;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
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
import io.mergepool.protocol.SyntheticJobs;
import io.mergepool.shard.HostContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Fault injection: jobs that need slot time and change no data. */
public final class SyntheticJobTable {
    private static final class Job {
        final JobStatus.Builder status;
        long remainingMillis;
        long renewalNanos;

        Job(JobDescriptor descriptor, long remainingMillis) {
            this.status = JobStatus.newBuilder().setJob(descriptor).setTrigger("synthetic");
            this.remainingMillis = remainingMillis;
        }
    }

    private static final int MAX_JOB_COUNT = 200_000;
    /** Below every real job, so that a tenant's merges go first. */
    private static final double URGENCY = -1;

    private final HostContext context;
    private final Duration attemptLease;
    private final Map<String, Job> jobs = new LinkedHashMap<>();
    private final Map<String, Job> runningJobs = new LinkedHashMap<>();

    SyntheticJobTable(HostContext context) {
        this.context = context;
        this.attemptLease = context.configuration.jobs().attemptLease();
    }

    public void submitJobs(SyntheticJobs request) {
        if (request.getJobCount() < 0
                || request.getJobCount() > MAX_JOB_COUNT - jobs.size()
                || !(request.getJobSeconds() >= 0)
                || !(request.getDurationSeconds() > 0)) {
            throw new MergepoolException(
                    ErrorCode.INVALID_ARGUMENT,
                    ("Expected 0 <= job_count <= %d, job_seconds >= 0 and duration_seconds > 0: job_count=%d,"
                                    + " job_seconds=%s, duration_seconds=%s")
                            .formatted(
                                    MAX_JOB_COUNT - jobs.size(),
                                    request.getJobCount(),
                                    request.getJobSeconds(),
                                    request.getDurationSeconds()));
        }
        List<String> jobIds = new ArrayList<>();
        for (int jobIndex = 0; jobIndex < request.getJobCount(); jobIndex++) {
            JobDescriptor descriptor = JobDescriptor.newBuilder()
                    .setJobId(context.createUniqueName())
                    .setTenantName(request.getTenantName())
                    .setSubmissionNumber(1)
                    .setUrgency(URGENCY)
                    .setEstimatedWorkSeconds(request.getJobSeconds())
                    .build();
            jobs.put(descriptor.getJobId(), new Job(descriptor, Math.round(request.getJobSeconds() * 1000)));
            jobIds.add(descriptor.getJobId());
            context.environment.jobQueue().submitJob(descriptor);
        }
        context.scheduleTask(
                Duration.ofMillis(Math.round(request.getDurationSeconds() * 1000)),
                () -> jobIds.forEach(this::removeJob));
    }

    public boolean hasJob(String jobId) {
        return jobs.containsKey(jobId);
    }

    public void removeJob(String jobId) {
        runningJobs.remove(jobId);
        if (jobs.remove(jobId) != null) {
            context.environment.jobQueue().withdrawJob(jobId);
        }
    }

    public void removeAllJobs() {
        List.copyOf(jobs.keySet()).forEach(this::removeJob);
    }

    AttemptGrant beginAttempt(BeginAttemptRequest request) {
        Job job = requireNonNull(jobs.get(request.getJobId()));
        job.status
                .setState(JobStatus.State.RUNNING)
                .setAttemptNumber(job.status.getAttemptNumber() + 1)
                .setExecutorName(request.getExecutorName());
        job.renewalNanos = context.loop.getNanoTime();
        runningJobs.put(request.getJobId(), job);
        return AttemptGrant.newBuilder()
                .setToken(AttemptToken.newBuilder()
                        .setJobId(request.getJobId())
                        .setAttemptNumber(job.status.getAttemptNumber()))
                .setLeaseMillis(attemptLease.toMillis())
                .setMinimumDurationMillis(job.remainingMillis)
                .build();
    }

    private Optional<Job> findRunningJob(AttemptToken token) {
        return Optional.ofNullable(runningJobs.get(token.getJobId()))
                .filter(job -> job.status.getAttemptNumber() == token.getAttemptNumber());
    }

    RenewAttemptResponse renewAttempt(RenewAttemptRequest request) {
        Job job = findRunningJob(request.getToken())
                .orElseThrow(() -> JobDirectory.createFencedError(request.getToken()));
        job.renewalNanos = context.loop.getNanoTime();
        job.status.setProgressFraction(request.getProgressFraction());
        return RenewAttemptResponse.newBuilder()
                .setLeaseMillis(attemptLease.toMillis())
                .build();
    }

    CompletableFuture<ReportAttemptResponse> reportAttempt(ReportAttemptRequest request) {
        Optional<Job> job = findRunningJob(request.getToken());
        if (job.isEmpty()) {
            return JobDirectory.rejectReport(
                    JobDirectory.createFencedError(request.getToken()).getMessage());
        }
        runningJobs.remove(request.getToken().getJobId());
        switch (request.getOutcome()) {
            case COMPLETED -> removeJob(request.getToken().getJobId());
            case INTERRUPTED ->
                job.get().remainingMillis = Math.max(0, job.get().remainingMillis - request.getWorkMillis());
            default -> resubmitJob(job.get());
        }
        return JobDirectory.acceptReport();
    }

    public void expireAttempts() {
        for (Job job : List.copyOf(runningJobs.values())) {
            if (context.hasElapsed(job.renewalNanos, attemptLease)) {
                runningJobs.remove(job.status.getJob().getJobId());
                resubmitJob(job);
            }
        }
    }

    private void resubmitJob(Job job) {
        JobDescriptor descriptor = job.status.getJob();
        job.status.setJob(descriptor.toBuilder().setSubmissionNumber(descriptor.getSubmissionNumber() + 1));
        context.environment.jobQueue().submitJob(job.status.getJob());
    }

    /** Lists only running jobs: a burst queues thousands. */
    public void fillStatus(NodeStatus.Builder status) {
        runningJobs.values().forEach(job -> status.addJobs(job.status));
    }
}
