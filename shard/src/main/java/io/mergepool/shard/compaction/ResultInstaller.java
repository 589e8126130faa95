package io.mergepool.shard.compaction;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.Checkpoint;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.JobStatus;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.ReportAttemptResponse;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.bulk.BulkManifests;
import io.mergepool.shard.ownership.OwnedShard;
import io.mergepool.storage.PreparedInstall;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes a completed attempt through its checks, preparation, the manifest swap and publication. */
final class ResultInstaller {
    private static final Logger LOGGER = LoggerFactory.getLogger(ResultInstaller.class);
    private static final Duration PREPARATION_RETRY_DELAY = Duration.ofSeconds(1);

    private final HostContext context;
    private final OwnedShard shard;
    private final ShardJobs jobs;
    private long lastRunId;

    ResultInstaller(HostContext context, OwnedShard shard, ShardJobs jobs) {
        this.context = context;
        this.shard = shard;
        this.jobs = jobs;
        this.lastRunId = shard.getManifest().getLastRunId();
    }

    /** The caller has checked the attempt's token and checkpoint. The answer does not wait for the swap. */
    CompletableFuture<ReportAttemptResponse> installResult(MergeJob job, Checkpoint result) {
        long inputRowCount = KeyRanges.sumRows(job.inputs);
        if (!result.getIsComplete() || result.getInputRowCount() != inputRowCount) {
            jobs.discardResult(
                    job, "the result covers %d of %d input rows".formatted(result.getInputRowCount(), inputRowCount));
            return JobDirectory.rejectReport(job.failureCause);
        }
        Optional<String> conflict = job.isBulkSort() ? Optional.empty() : findManifestConflict(job, result);
        if (conflict.isPresent()) {
            LOGGER.warn("Rejected {}: {}", jobs.describeJob(job), conflict.get());
            jobs.removeJob(job);
            shard.getCollector().requestSweep();
            jobs.getPlanner().planMerges();
            return JobDirectory.rejectReport(conflict.get());
        }
        job.checkpoint = result;
        job.state = JobStatus.State.INSTALLING;
        context.environment.jobQueue().withdrawJob(job.id);
        job.times.reportNanos = context.loop.getNanoTime();
        return context.continueOnLoop(findDamagedOutput(result)).thenCompose(problem -> {
            if (!jobs.hasJob(job)) {
                return JobDirectory.rejectReport("the shard has left this node");
            }
            if (problem.isPresent() && SafetyRule.OUTPUTS_EXIST_WITH_THEIR_CHECKSUMS.isEnforced()) {
                jobs.discardResult(job, problem.get());
                return JobDirectory.rejectReport(problem.get());
            }
            job.times.checkEndNanos = context.loop.getNanoTime();
            prepareOutputs(job);
            return JobDirectory.acceptReport();
        });
    }

    /** Until the swap, other edits only add newer rows, rewrite other files or drop partitions, so this check stays true. */
    private Optional<String> findManifestConflict(MergeJob job, Checkpoint result) {
        List<FileMetadata> liveFiles = shard.getManifest().getFilesList();
        if (!KeyRanges.getNames(liveFiles).containsAll(KeyRanges.getNames(job.listLiveInputs()))
                && SafetyRule.JOBS_INSTALL_DISJOINT_LIVE_INPUTS.isEnforced()) {
            return Optional.of("an input is no longer live");
        }
        if (result.getDroppedTombstoneCount() > 0
                && KeyRanges.computeTombstoneLimit(liveFiles, job.inputs)
                        < requireNonNull(job.specification).getDropTombstonesBelowSequence()) {
            return Optional.of("a file outside the job may hold a row that a dropped tombstone hides");
        }
        return Optional.empty();
    }

    private CompletableFuture<Optional<String>> findDamagedOutput(Checkpoint result) {
        List<CompletableFuture<Optional<String>>> checks = result.getOutputsList().stream()
                .map(output -> context.store
                        .getAttributes(output.getName())
                        .thenApply(attributes -> attributes.isPresent()
                                        && attributes.get().sizeBytes() == output.getSizeBytes()
                                        && attributes.get().checksum() == output.getChecksum()
                                ? Optional.<String>empty()
                                : Optional.of("output " + output.getName() + " is missing or differs from the report")))
                .toList();
        return HostContext.combineFutures(checks)
                .thenApply(_ ->
                        checks.stream().flatMap(check -> check.join().stream()).findFirst());
    }

    void prepareOutputs(MergeJob job) {
        job.isAwaitingFlush = !job.isBulkSort()
                && shard.getApplier().hasUnflushedEdits()
                && SafetyRule.INSTALL_WAITS_FOR_FLUSH_OF_DROP.isEnforced();
        if (!jobs.hasJob(job) || job.isAwaitingFlush) {
            return;
        }
        int survivedEditCount = job.survivedEditCount;
        BooleanSupplier isCurrent = () -> jobs.hasJob(job)
                && (job.survivedEditCount == survivedEditCount || SafetyRule.DROP_VOIDS_PREPARED_INSTALL.isRemoved());
        long runId = ++lastRunId;
        boolean isSinglePartition = requireNonNull(job.specification).getSplitByPartition();
        List<FileMetadata> inputs = job.listLiveInputs();
        List<FileMetadata> outputs = job.checkpoint.getOutputsList().stream()
                .map(output -> output.toBuilder()
                        .setRunId(runId)
                        .setIsSinglePartition(isSinglePartition)
                        .addAllDroppedPartitions(
                                SafetyRule.OUTPUTS_INHERIT_LATER_DROPS.isEnforced() ? job.laterDrops : List.of())
                        .build())
                .toList();
        if (job.isBulkSort()) {
            shard.getManifestWriter()
                    .editManifest(manifest -> BulkManifests.recordSortedFiles(manifest, outputs), () -> {
                        jobs.removeJob(job);
                        shard.getCollector().requestSweep();
                    });
            return;
        }
        if (!shard.isLoaded()) {
            // The table holds none of the files. The next open computes their visibility.
            job.commitInstall = () -> {};
            shard.getManifestWriter().editManifest(manifest -> replaceFiles(manifest, inputs, outputs, runId), () -> {
                countInstall(job);
                finishInstall(job);
            });
            return;
        }
        // A table edit or a release may remove the job while its outputs are being read or are open.
        CompletableFuture<Void> preparationEnd = new CompletableFuture<>();
        if (SafetyRule.PREPARED_INSTALL_PINS_ITS_OUTPUTS.isEnforced()) {
            shard.getCollector().pinFiles(KeyRanges.getNames(outputs), preparationEnd);
        }
        context.handleResult(
                context.computeInBackground(() -> shard.getTable().prepareInstall(inputs, outputs)),
                prepared -> shard.getBulkPreparer().runAfterPrefetch(() -> {
                    preparationEnd.complete(null);
                    if (isCurrent.getAsBoolean()) {
                        job.times.prepareEndNanos = context.loop.getNanoTime();
                        job.commitInstall = () -> {
                            if (!prepared.isFinished()) {
                                shard.getTable().commitInstall(prepared);
                            }
                        };
                        shard.getManifestWriter()
                                .editManifest(
                                        manifest -> replaceFiles(manifest, inputs, prepared.listOutputs(), runId),
                                        () -> publishOutputs(job, prepared));
                    } else {
                        prepared.close();
                        prepareOutputs(job);
                    }
                }),
                error -> {
                    preparationEnd.complete(null);
                    if (!isCurrent.getAsBoolean()) {
                        prepareOutputs(job);
                        return;
                    }
                    LOGGER.warn("Cannot prepare the outputs of {}", jobs.describeJob(job), error);
                    if (MergepoolException.hasCode(error, ErrorCode.UNAVAILABLE)) {
                        // A store outage says nothing about the result, which may have taken minutes to compute.
                        context.scheduleTask(PREPARATION_RETRY_DELAY, () -> prepareOutputs(job));
                    } else {
                        jobs.discardResult(job, "the outputs cannot be prepared for reading: " + error);
                    }
                });
    }

    private static Manifest replaceFiles(
            Manifest manifest, List<FileMetadata> inputs, List<FileMetadata> outputs, long runId) {
        Set<String> inputNames = KeyRanges.getNames(inputs);
        List<FileMetadata> otherFiles = manifest.getFilesList().stream()
                .filter(file -> !inputNames.contains(file.getName()))
                .toList();
        checkState(
                otherFiles.size() + inputs.size() == manifest.getFilesCount()
                        || SafetyRule.JOBS_INSTALL_DISJOINT_LIVE_INPUTS.isRemoved(),
                "Inputs %s are not all live",
                inputNames);
        return manifest.toBuilder()
                .clearFiles()
                .addAllFiles(otherFiles)
                .addAllFiles(outputs)
                .setLastRunId(Math.max(runId, manifest.getLastRunId()))
                .build();
    }

    private void countInstall(MergeJob job) {
        shard.getBacklog().recordMergeInstall();
        context.metrics.installedJobs.increment();
        context.metrics.mergeInputRows.increment((double) job.checkpoint.getInputRowCount());
        context.metrics.mergeOutputRows.increment((double) KeyRanges.sumRows(job.checkpoint.getOutputsList()));
    }

    private void finishInstall(MergeJob job) {
        context.metrics.installDuration.record(
                context.loop.getNanoTime() - job.times.reportNanos, TimeUnit.NANOSECONDS);
        jobs.recordInstall(job);
        LOGGER.debug("Installed {}", jobs.describeJob(job));
        jobs.removeJob(job);
        shard.getCollector().addCandidates(KeyRanges.getNames(job.inputs));
        // An attempt's pins can delay the deletion, but only open snapshots still read the cached copies.
        context.environment.fileCache().discardFiles(KeyRanges.getNames(job.inputs));
        jobs.getPlanner().planMerges();
    }

    private void publishOutputs(MergeJob job, PreparedInstall prepared) {
        job.times.swapEndNanos = context.loop.getNanoTime();
        countInstall(job);
        CompletableFuture<Void> publication = CompletableFuture.runAsync(
                        () -> shard.getTable().catchUpInstall(prepared), context.environment.background())
                // The commit repeats the work, and reports a lasting error.
                .exceptionally(_ -> null)
                .thenRunAsync(requireNonNull(job.commitInstall), shard::executeSerially);
        // The next epoch on this node may replace the outputs before the catch-up has ended.
        shard.getCollector().pinFiles(KeyRanges.getNames(job.checkpoint.getOutputsList()), publication);
        context.handleResult(
                publication,
                _ -> {
                    jobs.getRowTracer().recordInstall(job);
                    finishInstall(job);
                },
                error -> {
                    prepared.close();
                    // Otherwise the shard's release may have closed the table meanwhile.
                    if (jobs.hasJob(job)) {
                        shard.handleTableError(error);
                    }
                });
    }
}
