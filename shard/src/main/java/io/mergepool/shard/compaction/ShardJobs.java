package io.mergepool.shard.compaction;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Collections2;
import io.mergepool.common.Backoff;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.AttemptGrant;
import io.mergepool.protocol.AttemptToken;
import io.mergepool.protocol.BeginAttemptRequest;
import io.mergepool.protocol.Checkpoint;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.JobDescriptor;
import io.mergepool.protocol.JobStatus;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.MergeSpecification;
import io.mergepool.protocol.RenewAttemptRequest;
import io.mergepool.protocol.RenewAttemptResponse;
import io.mergepool.protocol.ReportAttemptRequest;
import io.mergepool.protocol.ReportAttemptResponse;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.ownership.OwnedShard;
import io.mergepool.shard.ownership.StoredManifest;
import io.mergepool.shard.write.Backlog;
import io.mergepool.store.StoredMessages;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The authority over one shard's jobs: it grants, renews and fences attempts, and decides on their results. */
public final class ShardJobs {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardJobs.class);
    /**
     * Executors die for reasons of their own, and of their other jobs. After this many losses without progress the job's attempts
     * are exclusive, and only the losses of those count as its failures.
     */
    private static final int MAX_LOST_ATTEMPT_COUNT = 3;

    /** A store need not say that an object is damaged. After this many failed reads of one input, the others merge without it. */
    private static final int MAX_UNREADABLE_INPUT_COUNT = 3;

    private static final int MAX_BACKOFF_FACTOR = 128;
    private static final Duration DESCRIPTOR_UPDATE_INTERVAL = Duration.ofSeconds(1);
    private static final Duration MAX_DEFERRAL = Duration.ofMinutes(2);
    private static final Duration MAX_RUN_MERGE_WAIT = Duration.ofSeconds(20);
    private static final double OVERTAKING_URGENCY = 0.05;
    private static final double JOB_OVERHEAD_SECONDS = 0.08;
    private static final double MERGED_BYTES_PER_SECOND = 100e6;
    private static final double DECODED_BYTES_PER_SECOND = 1e9;

    private final HostContext context;
    private final JobConfiguration configuration;
    private final OwnedShard shard;
    private final JobDirectory directory;
    private final Backlog backlog;
    private final MergePlanner planner;
    private final ResultInstaller installer;
    private final JobTableEdits tableEdits;
    private final RowTracer rowTracer;
    private final Map<String, MergeJob> jobs = new LinkedHashMap<>();
    /** Running attempts, and fenced ones that may still be reading or uploading. */
    private final List<MergeJob.Attempt> pinningAttempts = new ArrayList<>();

    public ShardJobs(HostContext context, OwnedShard shard, JobDirectory directory, Backlog backlog) {
        this.context = context;
        this.configuration = context.configuration.jobs();
        this.shard = shard;
        this.directory = directory;
        this.backlog = backlog;
        this.planner = new MergePlanner(context, shard, this, backlog, directory.stagger);
        this.installer = new ResultInstaller(context, shard, this);
        this.tableEdits = new JobTableEdits(shard, this, installer);
        this.rowTracer = new RowTracer(context.metrics.installLatency, context.loop::getNanoTime);
    }

    public RowTracer getRowTracer() {
        return rowTracer;
    }

    public JobTableEdits getTableEdits() {
        return tableEdits;
    }

    public MergePlanner getPlanner() {
        return planner;
    }

    public Collection<MergeJob> getJobs() {
        return jobs.values();
    }

    /** Returns the inputs and finished outputs of all jobs. */
    public Set<String> getJobFileNames() {
        return getFileNames(jobs.values());
    }

    /** Like {@link #getJobFileNames}, without the delta merges that have had no attempt. */
    public Set<String> getFixedFileNames() {
        return getFileNames(Collections2.filter(jobs.values(), job -> !job.isExtensible()));
    }

    /** Gives a delta merge the file into which a flush has copied some of its inputs. */
    public void replaceInputs(Set<String> replacedNames, FileMetadata replacement) {
        for (MergeJob job : jobs.values()) {
            if (job.removeInputs(replacedNames)) {
                job.inputs = Stream.concat(Stream.of(replacement), job.inputs.stream())
                        .toList();
            }
        }
    }

    private static Set<String> getFileNames(Collection<MergeJob> selectedJobs) {
        Set<String> names = new HashSet<>();
        for (MergeJob job : selectedJobs) {
            names.addAll(KeyRanges.getNames(job.inputs));
            names.addAll(KeyRanges.getNames(job.checkpoint.getOutputsList()));
        }
        return names;
    }

    /** Returns a test for the names of the files that the current attempts pin. */
    public Predicate<String> captureAttemptPins() {
        List<MergeJob.Attempt> attempts = List.copyOf(pinningAttempts);
        return name -> attempts.stream()
                .anyMatch(attempt ->
                        (attempt.inputNames.contains(name) && SafetyRule.FENCED_ATTEMPT_KEEPS_ITS_PINS.isEnforced())
                                || (name.startsWith(attempt.outputPrefix)
                                        && SafetyRule.SWEEP_SKIPS_LIVE_ATTEMPTS.isEnforced()));
    }

    /** Returns the input size of this tenant's deferred jobs on this node that can make progress. */
    long sumTenantDeferredBytes() {
        return directory
                .streamJobOwners()
                .filter(owner -> owner.shard.getTenantName().equals(shard.getTenantName()))
                .flatMap(owner -> owner.getJobs().stream())
                .filter(job -> isDeferred(job) && !isSuspended(job))
                .mapToLong(job -> KeyRanges.sumBytes(job.inputs))
                .sum();
    }

    void recordInstall(MergeJob job) {
        if (job.isDeltaMerge() && shard.isLoaded()) {
            directory.runMergeThrottle.recordDeltaMerge(
                    job.times.uploadWaitNanos + job.times.swapEndNanos - job.times.prepareEndNanos,
                    context.loop.getNanoTime());
        }
    }

    /** Returns whether the node has as many merges of runs as its {@link RunMergeThrottle} allows. */
    boolean isRunMergeLimitReached() {
        int jobLimit = directory.runMergeThrottle.computeJobLimit(backlog.getFraction());
        return jobLimit < Integer.MAX_VALUE
                && directory
                                .streamJobOwners()
                                .flatMap(owner -> owner.getJobs().stream())
                                .filter(job -> !job.isDeltaMerge() && !job.isBulkSort() && !isSuspended(job))
                                .limit(jobLimit)
                                .count()
                        == jobLimit;
    }

    /** A deferred job has no urgency, so the pool preempts it for its tenant's delta merges. */
    private boolean isDeferred(MergeJob job) {
        return job.isDeferrable && !context.hasElapsed(job.creationNanos, MAX_DEFERRAL);
    }

    void addJob(MergePolicy.Plan plan) {
        addJob(new MergeJob(context.createUniqueName(), plan, context.loop.getNanoTime()));
    }

    private void addJob(MergeJob job) {
        jobs.put(job.id, job);
        directory.addJob(job.id, this);
        queueJob(job);
    }

    /** Adds the job that sorts the rows of the manifest's reservation. */
    public void addBulkJob(List<FileMetadata> deltaFiles) {
        addJob(new MergePolicy.Plan(MergePolicy.Trigger.BULK_COMMIT, deltaFiles));
    }

    public Optional<MergeJob> findBulkJob() {
        return jobs.values().stream().filter(MergeJob::isBulkSort).findFirst();
    }

    public void removeBulkJob() {
        findBulkJob().ifPresent(this::removeJob);
    }

    private void queueJob(MergeJob job) {
        job.state = JobStatus.State.QUEUED;
        job.runningAttempt = null;
        job.submissionNumber++;
        submitDescriptor(job);
    }

    /**
     * Only delta merges relieve the row and byte bounds. A merge of runs that has waited goes just ahead of them, because
     * a saturated pool would otherwise let the runs, and the cost of each key lookup, grow up to the file bound.
     */
    private double computeUrgency(MergeJob job) {
        double deltaUrgency = backlog.getFraction();
        if (job.isDeltaMerge() || job.isBulkSort()) {
            return deltaUrgency;
        }
        double runUrgency = context.hasElapsed(job.creationNanos, MAX_RUN_MERGE_WAIT)
                ? deltaUrgency + OVERTAKING_URGENCY
                : deltaUrgency / 2;
        return Math.max(isDeferred(job) ? 0 : runUrgency, backlog.getFileFraction());
    }

    private void submitDescriptor(MergeJob job) {
        long inputBytes = KeyRanges.sumBytes(job.inputs);
        long logicalBytes =
                job.inputs.stream().mapToLong(FileMetadata::getLogicalBytes).sum();
        JobDescriptor descriptor = JobDescriptor.newBuilder()
                .setJobId(job.id)
                .setTenantName(shard.getTenantName())
                .setTableName(shard.getManifest().getTableName())
                .setShardIndex(shard.getId().getShardIndex())
                .setSubmissionNumber(job.submissionNumber)
                // Hundredths keep small changes from causing updates.
                .setUrgency(Math.ceil(computeUrgency(job) * 100) / 100)
                .setInputRowCount(KeyRanges.sumRows(job.inputs))
                .setInputBytes(inputBytes)
                .setEstimatedWorkSeconds(JOB_OVERHEAD_SECONDS
                        + Math.max(inputBytes / MERGED_BYTES_PER_SECOND, logicalBytes / DECODED_BYTES_PER_SECOND))
                .setIsShort(isShort(job))
                .addAllFailedExecutorNames(job.failedExecutorNames)
                .build();
        job.submissionNanos = context.loop.getNanoTime();
        if (!descriptor.equals(job.descriptor)) {
            job.descriptor = descriptor;
            context.environment.jobQueue().submitJob(descriptor);
        }
    }

    /** A job that fault injection may prolong is not short. */
    private boolean isShort(MergeJob job) {
        return !directory.hasDelayedJobs()
                && ShortJobLimit.areWithinLimit(
                        job.inputs, shard.getSchema().columns().size());
    }

    AttemptGrant beginAttempt(BeginAttemptRequest request) {
        MergeJob job = requireNonNull(jobs.get(request.getJobId()));
        if (job.runningAttempt != null) {
            recordLostAttempt(job, "another executor was assigned the job");
        }
        if (job.state != JobStatus.State.QUEUED
                && (SafetyRule.INSTALLING_JOB_ADMITS_NO_ATTEMPT.isEnforced() || isSuspended(job))) {
            throw new MergepoolException(ErrorCode.FENCED, "Job %s is %s".formatted(job.id, job.state));
        }
        if (job.removeInputs(shard.getFlusher().getReplacedFileNames())
                && (job.inputs.isEmpty() || !job.isDeltaMerge())) {
            // The planner submits the flush's file instead.
            removeJob(job);
            throw new MergepoolException(ErrorCode.FENCED, "A flush is replacing the inputs of job " + job.id);
        }
        if (request.getIsOverlapped() && !isShort(job)) {
            queueJob(job);
            throw new MergepoolException(ErrorCode.FENCED, "Job %s is no longer short".formatted(job.id));
        }
        AttemptGrant.Builder grant =
                AttemptGrant.newBuilder().setFormatVersion(StoredMessages.MERGE_OUTPUT_FORMAT_VERSION);
        if (job.specification == null) {
            job.specification = planner.fixInputs(job, request.getIsOverlapped());
            grant.setMinimumDurationMillis(directory.takeDelayMillis());
        }
        AttemptToken token = AttemptToken.newBuilder()
                .setShard(shard.getId())
                .setEpoch(shard.getManifest().getEpoch())
                .setJobId(job.id)
                .setAttemptNumber(++job.attemptNumber)
                .build();
        MergeJob.Attempt attempt =
                new MergeJob.Attempt(token, KeyRanges.getNames(job.inputs), job.checkpoint, context.loop.getNanoTime());
        pinningAttempts.add(attempt);
        job.runningAttempt = attempt;
        job.times.grantNanos = context.loop.getNanoTime();
        job.state = JobStatus.State.RUNNING;
        job.executorName = request.getExecutorName();
        LOGGER.debug("Began {} on executor {}", describeJob(job), job.executorName);
        return grant.setToken(token)
                .setLeaseMillis(configuration.attemptLease().toMillis())
                .setStore(context.configuration.storeLocation())
                .setSpecification(job.specification)
                .setCheckpoint(job.checkpoint)
                .setIsExclusive(job.lostAttemptCount >= MAX_LOST_ATTEMPT_COUNT
                        && SafetyRule.REPEATEDLY_LOST_JOB_MERGES_ALONE.isEnforced())
                .setOutputPrefix(attempt.outputPrefix)
                .build();
    }

    /** Returns the job if {@code token} is its latest attempt and has not expired. */
    private Optional<MergeJob> findRunningJob(AttemptToken token) {
        MergeJob job = jobs.get(token.getJobId());
        if (job == null) {
            return Optional.empty();
        }
        expireAttempt(job);
        return job.runningAttempt != null
                        && (job.runningAttempt.token.equals(token)
                                || SafetyRule.NEW_ATTEMPT_FENCES_EARLIER_ONES.isRemoved())
                ? Optional.of(job)
                : Optional.empty();
    }

    RenewAttemptResponse renewAttempt(RenewAttemptRequest request) {
        MergeJob job = findRunningJob(request.getToken())
                .orElseThrow(() -> JobDirectory.createFencedError(request.getToken()));
        MergeJob.Attempt attempt = requireNonNull(job.runningAttempt);
        if (request.getCheckpoint().getInputRowCount() > job.checkpoint.getInputRowCount()) {
            attempt.checkpointNanos = context.loop.getNanoTime();
        }
        if (!acceptCheckpoint(job, attempt, request.getCheckpoint())) {
            throw JobDirectory.createFencedError(request.getToken());
        }
        attempt.renewalNanos = context.loop.getNanoTime();
        attempt.isMerging |= request.getIsMerging();
        if (request.getProgressCounter() > attempt.progressCounter) {
            attempt.progressCounter = request.getProgressCounter();
            attempt.progressNanos = attempt.renewalNanos;
            job.progressFraction = request.getProgressFraction();
        }
        return RenewAttemptResponse.newBuilder()
                .setLeaseMillis(configuration.attemptLease().toMillis())
                .build();
    }

    private boolean acceptCheckpoint(MergeJob job, MergeJob.Attempt attempt, Checkpoint checkpoint) {
        Optional<String> problem = attempt.findCheckpointProblem(checkpoint);
        problem.ifPresentOrElse(cause -> discardResult(job, cause), () -> job.advanceCheckpoint(checkpoint));
        return problem.isEmpty();
    }

    CompletableFuture<ReportAttemptResponse> reportAttempt(ReportAttemptRequest request) {
        Optional<MergeJob> runningJob = findRunningJob(request.getToken());
        pinningAttempts.removeIf(attempt -> attempt.token.equals(request.getToken()));
        if (runningJob.isEmpty() || request.getOutcome() != ReportAttemptRequest.Outcome.COMPLETED) {
            shard.getCollector().requestSweep();
        }
        if (runningJob.isEmpty()) {
            // The executor has survived, so a slow link or a pause lost the attempt.
            Optional.ofNullable(jobs.get(request.getToken().getJobId())).ifPresent(job -> job.lostAttemptCount = 0);
            return JobDirectory.rejectReport(
                    JobDirectory.createFencedError(request.getToken()).getMessage());
        }
        MergeJob job = runningJob.get();
        if (!acceptCheckpoint(job, requireNonNull(job.runningAttempt), request.getCheckpoint())) {
            return JobDirectory.rejectReport(job.failureCause);
        }
        job.runningAttempt = null;
        job.fullStoreReportCount = request.getIsStoreFull() ? job.fullStoreReportCount + 1 : 0;
        switch (request.getOutcome()) {
            case COMPLETED -> {
                job.times.downloadWaitNanos = request.getDownloadWaitNanos();
                job.times.uploadWaitNanos = request.getUploadWaitNanos();
                return installer.installResult(job, request.getCheckpoint());
            }
            // The pool assigns an interrupted job again by itself.
            case INTERRUPTED -> {
                job.state = JobStatus.State.QUEUED;
                if (!request.getFailureCause().isEmpty()) {
                    job.recordInterruption(request.getFailureCause());
                    if (job.unreadableInputCount >= MAX_UNREADABLE_INPUT_COUNT
                            && SafetyRule.UNREADABLE_INPUT_IS_ISOLATED.isEnforced()) {
                        planner.releaseHealthyInputs(job);
                    }
                }
            }
            default -> failJob(job, request.getFailureCause());
        }
        return JobDirectory.acceptReport();
    }

    public void handleTick() {
        tableEdits.removeWaitingJobsWithDroppedInputs();
        for (MergeJob job : List.copyOf(jobs.values())) {
            expireAttempt(job);
            if (isSuspended(job) && context.loop.getNanoTime() - job.retryNanos >= 0) {
                queueJob(job);
            } else if (job.state == JobStatus.State.QUEUED
                    && context.hasElapsed(job.submissionNanos, DESCRIPTOR_UPDATE_INTERVAL)) {
                submitDescriptor(job);
            }
        }
        if (pinningAttempts.removeIf(
                attempt -> context.hasElapsed(attempt.renewalNanos, configuration.getPinDuration()))) {
            shard.getCollector().requestSweep();
        }
        planner.handleTick();
    }

    static boolean isSuspended(MergeJob job) {
        return job.state == JobStatus.State.BACKOFF || job.state == JobStatus.State.QUARANTINED;
    }

    private void expireAttempt(MergeJob job) {
        MergeJob.Attempt attempt = job.runningAttempt;
        if (attempt == null) {
            return;
        }
        if (context.hasElapsed(attempt.renewalNanos, configuration.attemptLease())
                && SafetyRule.ATTEMPT_EXPIRES_WITH_ITS_LEASE.isEnforced()) {
            recordLostAttempt(job, "its lease expired");
            if (job.state == JobStatus.State.QUEUED) {
                queueJob(job);
            }
        } else if (context.hasElapsed(attempt.progressNanos, configuration.progressTimeout())
                && SafetyRule.ATTEMPT_WITHOUT_PROGRESS_IS_FENCED.isEnforced()) {
            failJob(
                    job,
                    "the attempt made no progress for "
                            + configuration.progressTimeout().toSeconds() + " s");
        }
    }

    private void recordLostAttempt(MergeJob job, String cause) {
        MergeJob.Attempt attempt = requireNonNull(job.runningAttempt);
        long lostMillis = (context.loop.getNanoTime() - attempt.checkpointNanos) / 1_000_000;
        LOGGER.info(
                "Fenced {} on executor {}, lostMillis={}: {}", describeJob(job), job.executorName, lostMillis, cause);
        job.runningAttempt = null;
        job.state = JobStatus.State.QUEUED;
        if ((attempt.isMerging || SafetyRule.ONLY_LOST_MERGE_COUNTS_AGAINST_JOB.isRemoved())
                && ++job.lostAttemptCount > MAX_LOST_ATTEMPT_COUNT) {
            failJob(job, job.lostAttemptCount + " attempts in a row ended without a report; in the last, " + cause);
        }
    }

    /** Fails the job and makes its next attempt start from the beginning. */
    void discardResult(MergeJob job, String cause) {
        job.checkpoint = Checkpoint.getDefaultInstance();
        shard.getCollector().requestSweep();
        failJob(job, cause);
    }

    private void failJob(MergeJob job, String cause) {
        context.metrics.failedAttempts.increment();
        context.environment.jobQueue().withdrawJob(job.id);
        job.runningAttempt = null;
        job.failureCause = cause;
        if (SafetyRule.FAILED_JOB_MOVES_TO_ANOTHER_EXECUTOR.isEnforced()) {
            job.failedExecutorNames.add(job.executorName);
        }
        boolean isQuarantined = ++job.failureCount >= configuration.maxFailureCount();
        job.state = isQuarantined ? JobStatus.State.QUARANTINED : JobStatus.State.BACKOFF;
        // Backoff.computeDelay returns at least half of its limit.
        Duration delay = isQuarantined
                ? configuration.quarantineDuration()
                : new Backoff(
                                configuration.initialBackoff().multipliedBy(2),
                                configuration.initialBackoff().multipliedBy(MAX_BACKOFF_FACTOR))
                        .computeDelay(job.failureCount - 1, context.environment.random());
        job.retryNanos = context.loop.getNanoTime() + delay.toNanos();
        if (isQuarantined) {
            planner.releaseHealthyInputs(job);
        }
        LOGGER.warn("Failure {} puts {} in {}: {}", job.failureCount, describeJob(job), job.state, cause);
    }

    public void retryJob(String jobId) {
        MergeJob job = requireNonNull(jobs.get(jobId));
        if (isSuspended(job)) {
            job.failureCount = 0;
            job.lostAttemptCount = 0;
            job.failedExecutorNames.clear();
            queueJob(job);
        }
    }

    public void cancelJob(String jobId) {
        MergeJob job = requireNonNull(jobs.get(jobId));
        if (job.state == JobStatus.State.INSTALLING) {
            throw new MergepoolException(
                    ErrorCode.INVALID_ARGUMENT, "Job " + jobId + " is already installing and cannot be cancelled");
        }
        LOGGER.info("Cancelled {}", describeJob(job));
        planner.suspendPlanning();
        removeJob(job);
        shard.getCollector().requestSweep();
    }

    void removeJob(MergeJob job) {
        jobs.remove(job.id);
        directory.removeJob(job.id);
        context.environment.jobQueue().withdrawJob(job.id);
    }

    boolean hasJob(MergeJob job) {
        return jobs.containsKey(job.id);
    }

    /**
     * Queues the merges that an earlier epoch on this node has interrupted, each from its checkpoint. Call it in the task in which
     * the shard starts to serve, because no sweep keeps their outputs before.
     */
    public void resumeJobs(List<MergeJob> interruptedJobs) {
        Manifest manifest = shard.getManifest();
        for (MergeJob interrupted : interruptedJobs) {
            MergeSpecification specification = requireNonNull(interrupted.specification);
            if ((!shard.getApplier().hasUnflushedEdits()
                            && specification.getSchema().equals(manifest.getSchema())
                            && Set.copyOf(manifest.getFilesList()).containsAll(interrupted.inputs))
                    || SafetyRule.RESUMED_JOB_HAS_UNCHANGED_INPUTS.isRemoved()) {
                MergeJob job = new MergeJob(
                        context.createUniqueName(),
                        new MergePolicy.Plan(interrupted.trigger, interrupted.inputs, interrupted.isDeferrable),
                        interrupted.creationNanos);
                job.specification = specification;
                job.checkpoint = interrupted.checkpoint;
                addJob(job);
            }
        }
    }

    /** Fences every job. An install whose manifest edit is already queued still completes. */
    public void removeAllJobs() {
        // A flush may replace the inputs of a delta merge, which is short anyway.
        shard.getCollector()
                .addInterruptedJobs(jobs.values().stream()
                        .filter(job -> !job.isBulkSort()
                                && !job.isDeltaMerge()
                                && !isSuspended(job)
                                && job.checkpoint.getInputRowCount() > 0)
                        .toList());
        List.copyOf(jobs.values()).forEach(this::removeJob);
        directory.stagger.setRanges(shard.getTenantName(), shard.getId(), List.of());
    }

    String describeJob(MergeJob job) {
        return "%s job=%s attempt=%d"
                .formatted(StoredManifest.describeShard(shard.getManifest()), job.id, job.attemptNumber);
    }
}
