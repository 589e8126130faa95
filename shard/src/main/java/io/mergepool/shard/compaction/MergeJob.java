package io.mergepool.shard.compaction;

import com.google.common.collect.EvictingQueue;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.AttemptToken;
import io.mergepool.protocol.Checkpoint;
import io.mergepool.protocol.FileKind;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.JobDescriptor;
import io.mergepool.protocol.JobStatus;
import io.mergepool.protocol.MergeSpecification;
import io.mergepool.protocol.PartitionTombstone;
import io.mergepool.shard.BucketLayout;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The owner's record of one job. Transitions: QUEUED and RUNNING to each other, RUNNING to INSTALLING, RUNNING or
 * INSTALLING to BACKOFF or QUARANTINED, and those two to QUEUED. The job pins its inputs and its checkpoint's outputs.
 */
public final class MergeJob {
    /** One executor's term of a job. It pins {@code inputNames} and {@code outputPrefix} until it has stopped. */
    static final class Attempt {
        final AttemptToken token;
        final String outputPrefix;
        final Set<String> inputNames;
        final Checkpoint initialCheckpoint;
        long renewalNanos;
        long progressNanos;
        /** The grant, or the latest renewal that advanced the checkpoint. */
        long checkpointNanos;

        long progressCounter;
        boolean isMerging;

        Attempt(AttemptToken token, Set<String> inputNames, Checkpoint initialCheckpoint, long startNanos) {
            this.token = token;
            this.outputPrefix = BucketLayout.getEpochPrefix(token.getShard(), token.getEpoch()) + token.getJobId() + "/"
                    + token.getAttemptNumber() + "/";
            this.inputNames = inputNames;
            this.initialCheckpoint = initialCheckpoint;
            this.renewalNanos = startNanos;
            this.progressNanos = startNanos;
            this.checkpointNanos = startNanos;
        }

        /** Returns why {@code checkpoint} cannot come from this attempt, or nothing if it can. */
        Optional<String> findCheckpointProblem(Checkpoint checkpoint) {
            Set<String> names = new HashSet<>();
            for (FileMetadata output : checkpoint.getOutputsList()) {
                boolean isOwnFile = output.getName().startsWith(outputPrefix)
                        || initialCheckpoint.getOutputsList().contains(output);
                if (!isOwnFile || !names.add(output.getName()) || output.getKind() != FileKind.BASE) {
                    return Optional.of("output " + output.getName() + " is repeated or is not a base file of this job");
                }
            }
            long outputRowCount = KeyRanges.sumRows(checkpoint.getOutputsList());
            if (checkpoint.getInputRowCount()
                            != outputRowCount
                                    + checkpoint.getSupersededRowCount()
                                    + checkpoint.getDroppedTombstoneCount()
                    && SafetyRule.MERGE_ROW_COUNTS_ADD_UP.isEnforced()) {
                return Optional.of("%d input rows are not %d output rows + %d superseded rows + %d dropped tombstones"
                        .formatted(
                                checkpoint.getInputRowCount(),
                                outputRowCount,
                                checkpoint.getSupersededRowCount(),
                                checkpoint.getDroppedTombstoneCount()));
            }
            return Optional.empty();
        }
    }

    private static final int MAX_FAILED_EXECUTOR_COUNT = 8;

    final String id;
    final MergePolicy.Trigger trigger;
    final boolean isDeferrable;
    final long creationNanos;
    final RowTracer.JobTimes times = new RowTracer.JobTimes();

    List<FileMetadata> inputs;
    /** Null until the first attempt fixes the inputs. */
    @Nullable
    MergeSpecification specification;

    Checkpoint checkpoint = Checkpoint.getDefaultInstance();
    JobStatus.State state = JobStatus.State.QUEUED;
    /** Not null exactly while the job is RUNNING. */
    @Nullable
    Attempt runningAttempt;

    /** Set once the install's manifest edit is queued. Makes the table use the outputs, once; for the serial executor. */
    @Nullable
    Runnable commitInstall;

    /** The slots with partition drops that this job has outlived. Each voids a preparation of its outputs. */
    int survivedEditCount;

    /** The flushed tombstones of those drops, which its outputs need. */
    final List<PartitionTombstone> laterDrops = new ArrayList<>();

    /** The inputs that those drops have removed from the manifest. */
    final Set<String> removedInputNames = new HashSet<>();

    /** Its result is accepted, and is prepared once the manifest has the table's edits. */
    boolean isAwaitingFlush;

    JobDescriptor descriptor = JobDescriptor.getDefaultInstance();
    long submissionNanos;
    int submissionNumber;
    int attemptNumber;
    int failureCount;
    /** Attempts that vanished during their merge, without a report, since the checkpoint last advanced. */
    int lostAttemptCount;

    long retryNanos;
    String failureCause = "";

    /** The consecutive reports of attempts for which the store had no space. */
    int fullStoreReportCount;

    /** The consecutive attempts that were interrupted by failed reads of the same input. */
    int unreadableInputCount;

    /** The job was reduced to the inputs that it could not read, and does not count toward the shard's limits of jobs. */
    boolean isIsolated;

    /** The executor of each of the latest failures, oldest first. */
    final Queue<String> failedExecutorNames = EvictingQueue.create(MAX_FAILED_EXECUTOR_COUNT);

    String executorName = "";
    double progressFraction;

    MergeJob(String id, MergePolicy.Plan plan, long creationNanos) {
        this.creationNanos = creationNanos;
        this.id = id;
        this.trigger = plan.trigger();
        this.isDeferrable = plan.isDeferrable();
        this.inputs = plan.inputs();
    }

    public int getFullStoreReportCount() {
        return fullStoreReportCount;
    }

    boolean isBulkSort() {
        return trigger == MergePolicy.Trigger.BULK_COMMIT;
    }

    boolean isDeltaMerge() {
        return !isBulkSort() && inputs.getFirst().getKind() == FileKind.DELTA;
    }

    /** Returns whether this is a delta merge whose inputs no attempt has fixed yet. */
    boolean isExtensible() {
        return specification == null && isDeltaMerge();
    }

    List<FileMetadata> listLiveInputs() {
        return inputs.stream()
                .filter(input -> !removedInputNames.contains(input.getName()))
                .toList();
    }

    /** Returns whether any input had one of {@code names}. */
    boolean removeInputs(Set<String> names) {
        int previousCount = inputs.size();
        inputs = inputs.stream().filter(file -> !names.contains(file.getName())).toList();
        return inputs.size() < previousCount;
    }

    List<FileMetadata> findInputsNamedInFailure() {
        return inputs.stream()
                .filter(input -> failureCause.contains(input.getName()))
                .toList();
    }

    /** Records an attempt that a fault of the store, a link or its executor has ended. */
    void recordInterruption(String cause) {
        List<FileMetadata> earlierInputs = findInputsNamedInFailure();
        failureCause = cause;
        unreadableInputCount = findInputsNamedInFailure().equals(earlierInputs) ? unreadableInputCount + 1 : 1;
    }

    /** Stores a valid checkpoint, unless it was overtaken in transit by a later one. */
    void advanceCheckpoint(Checkpoint reported) {
        if (reported.getInputRowCount() > checkpoint.getInputRowCount()) {
            checkpoint = reported;
            lostAttemptCount = 0;
            unreadableInputCount = 0;
        }
    }

    public JobStatus getStatus() {
        return JobStatus.newBuilder()
                .setJob(descriptor)
                .setState(state)
                .setTrigger(trigger.name().toLowerCase(Locale.ROOT))
                .setAttemptNumber(attemptNumber)
                .setFailureCount(failureCount)
                .setFailureCause(failureCause)
                .setExecutorName(executorName)
                .setProgressFraction(progressFraction)
                .build();
    }
}
