package io.mergepool.shard.compaction;

import io.mergepool.common.SafetyRule;
import io.mergepool.format.batch.DeltaFile;
import io.mergepool.protocol.Checkpoint;
import io.mergepool.protocol.FileKind;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.JobStatus;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.MergeSpecification;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.ownership.OwnedShard;
import io.mergepool.shard.write.Backlog;
import io.mergepool.shard.write.ShardFlusher;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/** Gathers the inputs of {@link MergePolicy} for one shard and turns its plans into jobs. */
public final class MergePlanner {
    private static final int MAX_DELTA_JOB_COUNT = 4;
    private static final int MAX_RUN_JOB_COUNT = 2;
    /** On a node without backlog, deltas are merged at this fraction of their shard's equal share of the bound. */
    private static final double DELTA_SHARE_FRACTION = 0.4;
    /** The threshold falls linearly, and would reach zero at this fraction of the bound. */
    private static final double EAGER_BACKLOG_FRACTION = 0.7;
    /** A job takes a slot for several round trips however small it is, so the threshold stays at this fraction of the share. */
    private static final double MIN_DELTA_SHARE_FRACTION = 0.2;
    /** That minimum shrinks once the tenant may add less than this fraction of the bound, and is zero when it is refused. */
    private static final double LOW_HEADROOM_FRACTION = 0.05;
    /** From this fraction of the file bound on, runs are merged whatever that costs. */
    private static final double EAGER_FILE_FRACTION = 0.5;

    /** For each this many shards of a node, the age limit of deltas grows by its configured value. See journal/lightly-written-shards.md. */
    private static final int SHARDS_PER_DELTA_AGE = 50;
    /** Below this size, the cost of a job is that of its requests. */
    private static final long SMALL_JOB_BYTES = 1 << 20;
    /** On a node with many shards, the threshold of such a job is up to this many times as high. */
    private static final int MAX_SMALL_JOB_FACTOR = 4;

    private static final Duration PLANNING_INTERVAL = Duration.ofSeconds(1);
    /** Runs change only at an install, which plans at once. This interval serves the dead-row and idle triggers. */
    private static final Duration RUN_PLANNING_INTERVAL = Duration.ofSeconds(5);

    private static final Duration CANCELLATION_DELAY = Duration.ofSeconds(10);

    private static final Set<MergePolicy.Trigger> THROTTLED_TRIGGERS = Set.of(
            MergePolicy.Trigger.SIZE_TIER,
            MergePolicy.Trigger.DEAD_ROWS,
            MergePolicy.Trigger.STAGGER,
            MergePolicy.Trigger.HOT_SPOT,
            MergePolicy.Trigger.IDLE);
    private static final Duration MAX_THROTTLE_DELAY = Duration.ofSeconds(20);

    private final HostContext context;
    private final MergePolicyConfiguration configuration;
    private final OwnedShard shard;
    private final ShardJobs jobs;
    private final Backlog backlog;
    private final RangeStagger stagger;

    private final Map<String, Long> flushNanosByDeltaName = new HashMap<>();
    /** A moving average. */
    private long deltaMergeRowCount;

    private long deltaTargetSequence;
    private long fullTargetSequence;
    /** The value of fullTargetSequence that the manifest has, or is about to have. */
    private long storedTargetSequence;

    private long lastPlanningNanos;
    private long lastRunPlanningNanos;
    private long resumeNanos;

    /** Since when each planning of runs has left out a merge because of the node's {@link RunMergeThrottle}. */
    private OptionalLong throttleStartNanos = OptionalLong.empty();

    private boolean hasThrottledPlan;

    /** Whether no planning has included runs since the last table edit. */
    private boolean isPlanningAfterEditDue;
    /** The merges of the first such planning. */
    private List<String> jobIdsAfterEdit = List.of();

    MergePlanner(HostContext context, OwnedShard shard, ShardJobs jobs, Backlog backlog, RangeStagger stagger) {
        this.stagger = stagger;
        this.context = context;
        this.configuration = context.configuration.mergePolicy();
        this.shard = shard;
        this.jobs = jobs;
        this.backlog = backlog;
        this.storedTargetSequence = shard.getManifest().getFullMergeTargetSequence();
        this.deltaTargetSequence = storedTargetSequence;
        this.fullTargetSequence = storedTargetSequence;
        this.lastPlanningNanos = context.loop.getNanoTime();
        this.lastRunPlanningNanos = lastPlanningNanos;
        this.resumeNanos = lastPlanningNanos;
    }

    private MergePolicy createPolicy() {
        return new MergePolicy(
                configuration,
                shard.getSchema().partitionColumnIndex().isPresent(),
                TombstoneRetention.getRetainedSequence(shard.getManifest()));
    }

    public int countExtraRuns(List<FileMetadata> files) {
        return createPolicy().countExtraRuns(files);
    }

    /** Returns the inputs of the jobs that can make progress. */
    public List<FileMetadata> listActiveInputs() {
        return jobs.getJobs().stream()
                .filter(job -> job.state != JobStatus.State.QUARANTINED)
                .flatMap(job -> job.inputs.stream())
                .toList();
    }

    void recordTableEdit() {
        isPlanningAfterEditDue = true;
    }

    /** Returns whether the merges that follow the last table edit are yet to be planned, or to end. */
    public boolean hasInterruptedMerges() {
        return isPlanningAfterEditDue
                || (!jobIdsAfterEdit.isEmpty()
                        && jobs.getJobs().stream()
                                .anyMatch(job -> jobIdsAfterEdit.contains(job.id) && !ShardJobs.isSuspended(job)));
    }

    void handleTick() {
        if (isPlanningAfterEditDue) {
            planMerges();
        } else if (context.hasElapsed(lastPlanningNanos, PLANNING_INTERVAL)) {
            planDueMerges();
        }
    }

    /** Plans merges of delta files, and of runs if those were last planned {@link #RUN_PLANNING_INTERVAL} ago. */
    public void planDueMerges() {
        planMerges(context.hasElapsed(lastRunPlanningNanos, RUN_PLANNING_INTERVAL));
    }

    /** Keeps the policy from selecting a cancelled job's inputs again at once. */
    void suspendPlanning() {
        resumeNanos = context.loop.getNanoTime() + CANCELLATION_DELAY.toNanos();
        deltaTargetSequence = 0;
        fullTargetSequence = 0;
        storeTargetSequence();
    }

    /** Lets the next epoch continue a requested merge, for which no client may be polling. */
    private void storeTargetSequence() {
        long targetSequence = fullTargetSequence;
        if (targetSequence != storedTargetSequence && shard.isServing()) {
            storedTargetSequence = targetSequence;
            shard.getManifestWriter()
                    .editManifest(
                            manifest -> manifest.toBuilder()
                                    .setFullMergeTargetSequence(targetSequence)
                                    .build(),
                            () -> {});
        }
    }

    void planMerges() {
        planMerges(/* includesRuns= */ true);
    }

    private void planMerges(boolean includesRuns) {
        lastPlanningNanos = context.loop.getNanoTime();
        if (!shard.isServing()
                || (shard.getApplier().hasUnflushedEdits()
                        && SafetyRule.NO_MERGE_BEFORE_TABLE_EDIT_IS_FLUSHED.isEnforced())
                || lastPlanningNanos - resumeNanos < 0) {
            return;
        }
        if (shard.getManifest().getFlushedSequence() < deltaTargetSequence) {
            shard.getFlusher().startFlush();
        }
        // A delta merge that has not started takes the newer deltas when it does.
        if (countJobs(true) < MAX_DELTA_JOB_COUNT && jobs.getJobs().stream().noneMatch(MergeJob::isExtensible)) {
            createPolicy().selectDeltaMerge(captureState()).ifPresent(jobs::addJob);
        }
        if (includesRuns && countJobs(false) < MAX_RUN_JOB_COUNT) {
            lastRunPlanningNanos = lastPlanningNanos;
            hasThrottledPlan = false;
            planStaggeredMerge();
            addRunJobs(createPolicy().selectRunMerges(captureState()));
            if (!hasThrottledPlan) {
                throttleStartNanos = OptionalLong.empty();
            }
            Set<String> unindexedNames = shard.getTable().getUnindexedFileNames();
            if (!unindexedNames.isEmpty()) {
                addRunJobs(createPolicy()
                        .selectRewrites(captureState(), MergePolicy.Trigger.MISSING_INDEX, unindexedNames));
            }
            Set<String> partlyDroppedNames = KeyRanges.getNames(shard.getManifest().getFilesList().stream()
                    .filter(file -> file.getDroppedPartitionsCount() > 0)
                    .toList());
            if (!partlyDroppedNames.isEmpty()) {
                addRunJobs(createPolicy()
                        .selectRewrites(captureState(), MergePolicy.Trigger.DROPPED_PARTITION, partlyDroppedNames));
            }
        }
        if (includesRuns && isPlanningAfterEditDue) {
            isPlanningAfterEditDue = false;
            jobIdsAfterEdit = jobs.getJobs().stream()
                    .filter(job -> !job.isBulkSort())
                    .map(job -> job.id)
                    .toList();
        }
        storeTargetSequence();
    }

    private void planStaggeredMerge() {
        MergePolicy policy = createPolicy();
        MergePolicy.ShardState state = captureState();
        List<RangeStagger.RangeSpace> ranges = policy.measureLargeRanges(state);
        stagger.setRanges(shard.getTenantName(), shard.getId(), ranges);
        if (!ranges.isEmpty() && fullTargetSequence == 0) {
            double dueFraction = stagger.computeDueFraction(shard.getTenantName(), configuration.maxDeadRowRatio());
            policy.selectStaggeredMerge(state, dueFraction).ifPresent(plan -> {
                addRunJobs(List.of(plan));
                stagger.setRanges(shard.getTenantName(), shard.getId(), policy.measureLargeRanges(captureState()));
            });
        }
    }

    private void addRunJobs(List<MergePolicy.Plan> plans) {
        for (MergePolicy.Plan plan : plans) {
            if (countJobs(false) < MAX_RUN_JOB_COUNT
                    && (!plan.isDeferrable() || jobs.sumTenantDeferredBytes() < configuration.rangeBytes())
                    && !isThrottled(plan)) {
                jobs.addJob(plan);
            }
        }
    }

    /** Each further run slows the shard's key searches, so their number ends the delay of a tier too. */
    private boolean isThrottled(MergePolicy.Plan plan) {
        if (!THROTTLED_TRIGGERS.contains(plan.trigger()) || isPlanningAfterEditDue || !jobs.isRunMergeLimitReached()) {
            return false;
        }
        Set<String> busyNames = jobs.getJobFileNames();
        List<FileMetadata> freeFiles = shard.getManifest().getFilesList().stream()
                .filter(file -> !busyNames.contains(file.getName()))
                .toList();
        if (plan.trigger() == MergePolicy.Trigger.SIZE_TIER
                && countExtraRuns(freeFiles) > configuration.maxRunCount() + configuration.tierRunCount()) {
            return false;
        }
        throttleStartNanos = OptionalLong.of(throttleStartNanos.orElse(context.loop.getNanoTime()));
        hasThrottledPlan = !context.hasElapsed(throttleStartNanos.getAsLong(), MAX_THROTTLE_DELAY);
        return hasThrottledPlan;
    }

    private long countJobs(boolean isDeltaMerge) {
        return jobs.getJobs().stream()
                .filter(job -> !job.isBulkSort()
                        && job.isDeltaMerge() == isDeltaMerge
                        && !job.isIsolated
                        && job.state != JobStatus.State.QUARANTINED)
                .count();
    }

    /** Lets {@code job} grow one last time and returns its specification. */
    MergeSpecification fixInputs(MergeJob job, boolean mustStayShort) {
        if (job.isDeltaMerge()) {
            List<FileMetadata> extendedInputs = createPolicy().extendDeltaMerge(captureState(), job.inputs);
            job.inputs = mustStayShort
                    ? ShortJobLimit.truncateExtension(
                            job.inputs,
                            extendedInputs,
                            shard.getSchema().columns().size())
                    : extendedInputs;
            long rowCount = KeyRanges.sumRows(KeyRanges.selectFiles(job.inputs, FileKind.DELTA));
            deltaMergeRowCount = deltaMergeRowCount == 0 ? rowCount : (3 * deltaMergeRowCount + rowCount) / 4;
        }
        return createPolicy().createSpecification(shard.getManifest(), job.trigger, job.inputs);
    }

    /** Reduces a job that keeps failing to the inputs that its failure names, if any, so that the others keep merging. */
    void releaseHealthyInputs(MergeJob job) {
        List<FileMetadata> damagedInputs = job.findInputsNamedInFailure();
        if (!job.isBulkSort() && !damagedInputs.isEmpty() && damagedInputs.size() < job.inputs.size()) {
            job.inputs = damagedInputs;
            job.isIsolated = true;
            job.checkpoint = Checkpoint.getDefaultInstance();
            job.specification = createPolicy().createSpecification(shard.getManifest(), job.trigger, damagedInputs);
            shard.getCollector().requestSweep();
        }
    }

    private Optional<MergeJob> findQuarantinedJob(boolean includesRuns, long maxSequence) {
        return jobs.getJobs().stream()
                .filter(job -> job.state == JobStatus.State.QUARANTINED
                        && (includesRuns || job.isDeltaMerge())
                        && job.inputs.stream().anyMatch(input -> input.getMinSequence() <= maxSequence))
                .findFirst();
    }

    public ShardCompaction requestCompaction(boolean isFull, long targetSequence) {
        Manifest manifest = shard.getManifest();
        // The files get the tombstone of a partition drop with its flush.
        if (manifest.getFlushedSequence() >= targetSequence
                && !shard.getApplier().hasUnflushedEdits()
                && createPolicy().isCompacted(manifest.getFilesList(), targetSequence, isFull)) {
            return new ShardCompaction(targetSequence, true, "");
        }
        deltaTargetSequence = Math.max(deltaTargetSequence, targetSequence);
        if (isFull) {
            fullTargetSequence = Math.max(fullTargetSequence, targetSequence);
        }
        planMerges();
        String failureCause = findQuarantinedJob(isFull, targetSequence)
                .map(job -> "Job " + job.id + " is quarantined: " + job.failureCause)
                .orElse("");
        return new ShardCompaction(targetSequence, false, failureCause);
    }

    private MergePolicy.ShardState captureState() {
        Manifest manifest = shard.getManifest();
        List<FileMetadata> files = manifest.getFilesList();
        boolean isTargetFlushed = manifest.getFlushedSequence() >= fullTargetSequence;
        // A request that cannot complete would suspend the other merges of its ranges.
        if (fullTargetSequence > 0
                && (findQuarantinedJob(true, fullTargetSequence).isPresent()
                        || (isTargetFlushed && createPolicy().isCompacted(files, fullTargetSequence, true)))) {
            fullTargetSequence = 0;
        }
        Set<String> busyNames = jobs.getJobFileNames();
        if (SafetyRule.JOBS_INSTALL_DISJOINT_LIVE_INPUTS.isRemoved()) {
            jobs.getJobs().stream()
                    .filter(job -> job.runningAttempt != null)
                    .forEach(job -> busyNames.removeAll(KeyRanges.getNames(job.inputs)));
        }
        busyNames.addAll(shard.getFlusher().getReplacedFileNames());
        Set<String> freeDeltaNames = KeyRanges.getNames(KeyRanges.selectFiles(files, FileKind.DELTA));
        freeDeltaNames.removeAll(busyNames);
        flushNanosByDeltaName.keySet().retainAll(freeDeltaNames);
        freeDeltaNames.forEach(name -> flushNanosByDeltaName.putIfAbsent(name, context.loop.getNanoTime()));
        Map<String, Long> deadRowCounts = shard.getTable().getDeadRowCounts();
        Map<String, Double> deadSampleFractions = shard.getTable().getDeadSampleFractions();
        return new MergePolicy.ShardState(
                files,
                busyNames,
                name -> deadRowCounts.getOrDefault(name, 0L),
                name -> deadSampleFractions.getOrDefault(name, 0.0),
                deltaMergeRowCount,
                this::reachesDeltaThreshold,
                flushNanosByDeltaName.values().stream()
                        .anyMatch(nanos -> context.hasElapsed(
                                nanos, configuration.maxDeltaAge().multipliedBy(computeAgeFactor()))),
                context.hasElapsed(shard.getApplier().getLastWriteNanos(), configuration.idleDuration()),
                backlog.getFileFraction() >= EAGER_FILE_FRACTION,
                deltaTargetSequence,
                isTargetFlushed ? fullTargetSequence : 0);
    }

    /** Returns the size at which deltas are merged, as a fraction of their shard's equal share of the bound. */
    static double computeDeltaThreshold(double backlogFraction, double tenantHeadroomFraction, int smallJobFactor) {
        return Math.max(
                smallJobFactor * DELTA_SHARE_FRACTION * (1 - backlogFraction / EAGER_BACKLOG_FRACTION),
                MIN_DELTA_SHARE_FRACTION * Math.min(1, tenantHeadroomFraction / LOW_HEADROOM_FRACTION));
    }

    private int computeAgeFactor() {
        return Math.max(1, shard.getHostShardCount() / SHARDS_PER_DELTA_AGE);
    }

    private boolean reachesDeltaThreshold(List<FileMetadata> deltas) {
        long bytes = DeltaFile.sumExpandedBytes(deltas);
        int factor = bytes < SMALL_JOB_BYTES ? Math.min(computeAgeFactor(), MAX_SMALL_JOB_FACTOR) : 1;
        double threshold =
                computeDeltaThreshold(backlog.getFraction(), shard.getBacklog().getHeadroomFraction(), factor)
                        / shard.getHostShardCount();
        return !shard.isLoaded()
                || shard.getBacklog().isWriteWaitingForMerge()
                || bytes >= ShardFlusher.TARGET_DELTA_BYTES
                || shard.getBacklog().computeFraction(KeyRanges.sumRows(deltas), bytes) >= threshold;
    }
}
