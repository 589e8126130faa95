package io.mergepool.shard.compaction;

import com.google.common.collect.Sets;
import io.mergepool.common.SafetyRule;
import io.mergepool.format.key.PartitionRanges;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.JobStatus;
import io.mergepool.protocol.PartitionTombstone;
import io.mergepool.shard.ownership.OwnedShard;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What a table edit does to a shard's jobs. A merge that has work to lose outlives a partition drop: all its rows precede the drop, so
 * the drop's tombstone applies to its outputs as it does to its inputs. See journal/merges-across-drops.md.
 */
public final class JobTableEdits {
    private final OwnedShard shard;
    private final ShardJobs jobs;
    private final ResultInstaller installer;

    JobTableEdits(OwnedShard shard, ShardJobs jobs, ResultInstaller installer) {
        this.shard = shard;
        this.jobs = jobs;
        this.installer = installer;
    }

    /**
     * Fences the merges of live files that cannot outlive the edits of one slot. Returns the task that commits the queued installs to
     * the table, which must precede the edits. It need not wait for their swaps, because an install changes no answer.
     */
    public Runnable fenceJobs(boolean hasOnlyPartitionDrops) {
        jobs.getPlanner().recordTableEdit();
        List<Runnable> commits = new ArrayList<>();
        for (MergeJob job : List.copyOf(jobs.getJobs())) {
            if (job.commitInstall != null) {
                commits.add(job.commitInstall);
            } else if (hasOnlyPartitionDrops
                    && hasWorkToLose(job)
                    && SafetyRule.STARTED_MERGE_OUTLIVES_DROP.isEnforced()) {
                job.survivedEditCount++;
            } else if (!job.isBulkSort() && SafetyRule.TABLE_EDIT_FENCES_JOBS.isEnforced()) {
                removeJob(job);
            }
        }
        return SafetyRule.QUEUED_INSTALL_PRECEDES_TABLE_EDIT.isEnforced()
                ? () -> commits.forEach(Runnable::run)
                : () -> {};
    }

    private static boolean hasWorkToLose(MergeJob job) {
        return isActive(job) || (job.state == JobStatus.State.QUEUED && job.checkpoint.getInputRowCount() > 0);
    }

    private static boolean isActive(MergeJob job) {
        return job.state == JobStatus.State.RUNNING || job.state == JobStatus.State.INSTALLING;
    }

    /** Call it in the task in which the manifest gets {@code tombstones} and loses {@code removedFiles}. */
    public void recordFlushedDrops(List<PartitionTombstone> tombstones, List<FileMetadata> removedFiles) {
        Set<String> removedNames = KeyRanges.getNames(removedFiles);
        for (MergeJob job : List.copyOf(jobs.getJobs())) {
            if (job.survivedEditCount == 0 || job.commitInstall != null || job.isBulkSort()) {
                continue;
            }
            Set<String> inputNames = KeyRanges.getNames(job.inputs);
            boolean hasRemovedInput = job.removedInputNames.addAll(Sets.intersection(inputNames, removedNames));
            Set<PartitionTombstone> inputTombstones = shard.getManifest().getFilesList().stream()
                    .filter(file -> inputNames.contains(file.getName()))
                    .flatMap(file -> file.getDroppedPartitionsList().stream())
                    .collect(Collectors.toSet());
            // A tombstone that no input needs is left out, which bounds the list as the manifest is bounded.
            for (PartitionTombstone tombstone : tombstones) {
                if (hasRemovedInput || inputTombstones.contains(tombstone)) {
                    job.laterDrops.removeIf(earlier ->
                            PartitionRanges.containsRange(tombstone.getPartitions(), earlier.getPartitions()));
                    job.laterDrops.add(tombstone);
                }
            }
            if (job.listLiveInputs().isEmpty()) {
                removeJob(job);
            }
        }
    }

    /** Call it when the table and the manifest have the same edits again. */
    public void resumeInstalls() {
        for (MergeJob job : List.copyOf(jobs.getJobs())) {
            if (job.isAwaitingFlush) {
                installer.prepareOutputs(job);
            }
        }
    }

    /** A job pins the inputs that a drop has removed. That must not last while it waits for the pool, or for space in the store. */
    void removeWaitingJobsWithDroppedInputs() {
        jobs.getJobs().stream()
                .filter(job -> !job.removedInputNames.isEmpty() && !isActive(job))
                .toList()
                .forEach(this::removeJob);
    }

    private void removeJob(MergeJob job) {
        jobs.removeJob(job);
        shard.getCollector().requestSweep();
    }
}
