package io.mergepool.simulation;

import com.google.common.base.Throwables;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.executor.AttemptLease;
import io.mergepool.executor.ExecutorWorker;
import io.mergepool.executor.JobOwner;
import io.mergepool.executor.MergeRunner;
import io.mergepool.protocol.AttemptGrant;
import io.mergepool.protocol.BeginAttemptRequest;
import io.mergepool.protocol.Checkpoint;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.RenewAttemptRequest;
import io.mergepool.protocol.RenewAttemptResponse;
import io.mergepool.protocol.ReportAttemptRequest;
import io.mergepool.protocol.ReportAttemptResponse;
import io.mergepool.scheduler.Scheduler;
import io.mergepool.simulation.InvariantViolation.Invariant;
import io.mergepool.store.ObjectStore;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** The production executor state machine. Its merges are real, and their uploads are spread over simulated time. */
final class SimulatedExecutor {
    /** Bugs of an executor that the owner must survive. */
    enum Defect {
        NONE,
        /** Reports a file that it did not upload. */
        SKIP_UPLOAD,
        /** Leaves the last file out of its result. */
        OMIT_OUTPUT,
        /** Keeps renewing without making progress. */
        HANG
    }

    final SimulatedProcess process;
    final ExecutorWorker worker;

    Supplier<Defect> defectSource;

    /** Returns the error of this executor's reads of a file, given its name. */
    Function<String, Optional<ErrorCode>> readFaults = _ -> Optional.empty();

    private final SimulatedCluster cluster;
    private final Simulator simulator;
    private final ObjectStore store;
    private final Set<Merge> runningMerges = new LinkedHashSet<>();

    SimulatedExecutor(SimulatedCluster cluster, String name, int slotCount, int maxOverlappedJobCount) {
        this.cluster = cluster;
        this.simulator = cluster.simulator;
        defectSource = cluster::drawDefect;
        process = new SimulatedProcess(simulator, name);
        store = cluster.bucket.createClient(process);
        worker = new ExecutorWorker(
                process,
                simulator.random,
                List.of(directives -> cluster.connectScheduler(process, directives, Scheduler::connectExecutor)),
                name,
                slotCount,
                maxOverlappedJobCount,
                RemoteOwner::new,
                this::startMerge);
        worker.start();
        var _ = worker.getTermination().thenRun(process::kill);
    }

    boolean isReading(String fileName) {
        return process.isAlive()
                && runningMerges.stream()
                        .anyMatch(merge -> merge.inputNames.contains(fileName) && merge.lease.isValid());
    }

    int getRunningMergeCount() {
        return runningMerges.size();
    }

    private MergeRunner.MergeTask startMerge(AttemptGrant grant, AttemptLease lease) {
        Merge merge = new Merge(grant, lease);
        runningMerges.add(merge);
        var _ = merge.result.whenComplete((_, _) -> runningMerges.remove(merge));
        simulator.recordEvent(
                grant.getCheckpoint().getOutputsCount() > 0 ? "merge resumed" : "merge started",
                grant.getOutputPrefix());
        merge.runStep(merge::readInputs);
        return merge;
    }

    private final class Merge implements MergeRunner.MergeTask {
        private static final Duration WORK_INTERVAL = Duration.ofMillis(500);

        final AttemptLease lease;
        final Set<String> inputNames;
        final CompletableFuture<Checkpoint> result = new CompletableFuture<>();
        private final CompletableFuture<Void> finalUploadStart = new CompletableFuture<>();
        private final AttemptGrant grant;
        private final Defect defect = defectSource.get();
        private final Deque<MergeStep> steps = new ArrayDeque<>();
        private Duration stepDuration = Duration.ZERO;
        private Checkpoint checkpoint;
        private long progressCounter;
        private boolean isInterrupted;
        private boolean isUploading;

        Merge(AttemptGrant grant, AttemptLease lease) {
            this.grant = grant;
            this.lease = lease;
            this.checkpoint = grant.getCheckpoint();
            this.inputNames = grant.getSpecification().getInputsList().stream()
                    .map(FileMetadata::getName)
                    .collect(Collectors.toSet());
        }

        void runStep(Runnable step) {
            if (!lease.isValid()) {
                result.completeExceptionally(new MergepoolException(ErrorCode.FENCED, "The attempt's lease has ended"));
            } else if (isInterrupted || checkpoint.getIsComplete()) {
                result.complete(checkpoint);
            } else {
                step.run();
            }
        }

        void readInputs() {
            for (FileMetadata input : grant.getSpecification().getInputsList()) {
                Optional<ErrorCode> code = readFaults.apply(input.getName());
                if (code.isPresent()) {
                    process.schedule(
                            WORK_INTERVAL,
                            () -> result.completeExceptionally(new MergepoolException(
                                    code.get(), "Input %s: injected fault".formatted(input.getName()))));
                    return;
                }
            }
            try {
                steps.addAll(MergeStep.computeSteps(cluster.bucket, grant));
            } catch (RuntimeException error) {
                boolean isMissing = MergepoolException.hasCode(error, ErrorCode.NOT_FOUND);
                if (isMissing && inputNames.stream().anyMatch(SimulatedCluster::isStagedFile)) {
                    result.completeExceptionally(error);
                    return;
                }
                simulator.checkInvariant(
                        false,
                        isMissing ? Invariant.NO_PINNED_FILE_DELETED : Invariant.NO_UNEXPECTED_ERROR,
                        () -> Throwables.getStackTraceAsString(error));
                return;
            }
            stepDuration = cluster.drawMergeDuration().dividedBy(steps.size());
            continueWork(stepDuration);
        }

        private void continueWork(Duration remainingWork) {
            if (defect == Defect.HANG) {
                process.schedule(WORK_INTERVAL, () -> runStep(() -> continueWork(remainingWork)));
            } else if (remainingWork.compareTo(WORK_INTERVAL) > 0) {
                progressCounter++;
                process.schedule(WORK_INTERVAL, () -> runStep(() -> continueWork(remainingWork.minus(WORK_INTERVAL))));
            } else {
                progressCounter++;
                process.schedule(remainingWork, () -> runStep(this::uploadFiles));
            }
        }

        private void uploadFiles() {
            MergeStep step = steps.removeFirst();
            if (steps.isEmpty()) {
                finalUploadStart.complete(null);
            }
            isUploading = true;
            var _ = CompletableFuture.allOf(step.files().stream()
                            .skip(defect == Defect.SKIP_UPLOAD ? 1 : 0)
                            .map(file -> store.put(file.metadata().getName(), ByteBuffer.wrap(file.data())))
                            .toArray(CompletableFuture<?>[]::new))
                    .whenComplete((_, error) -> process.execute(() -> {
                        isUploading = false;
                        if (error == null) {
                            finishStep(step.checkpoint());
                        } else {
                            result.completeExceptionally(error);
                        }
                    }));
        }

        private void finishStep(Checkpoint stored) {
            checkpoint = defect == Defect.OMIT_OUTPUT && stored.getIsComplete() && stored.getOutputsCount() > 0
                    ? stored.toBuilder()
                            .removeOutputs(stored.getOutputsCount() - 1)
                            .build()
                    : stored;
            if (checkpoint.getIsComplete()) {
                // As in production, a finished merge reports even if its lease has ended meanwhile.
                result.complete(checkpoint);
            } else {
                runStep(() -> continueWork(stepDuration));
            }
        }

        @Override
        public MergeRunner.MergeProgress getProgress() {
            return new MergeRunner.MergeProgress(progressCounter, 0, checkpoint, 0);
        }

        @Override
        public boolean isTransferring() {
            return isUploading;
        }

        @Override
        public void interrupt() {
            isInterrupted = true;
        }

        @Override
        public CompletableFuture<Void> getFinalUploadStart() {
            return finalUploadStart;
        }

        @Override
        public CompletableFuture<Checkpoint> getResult() {
            return result;
        }
    }

    private final class RemoteOwner implements JobOwner {
        private final String address;

        RemoteOwner(String address) {
            this.address = address;
        }

        private <T> CompletableFuture<T> callOwner(Function<JobOwner, CompletableFuture<T>> call) {
            SimulatedNode node = cluster.getNode(address);
            return cluster.network.callServer(process, node.process, () -> call.apply(node.jobOwner));
        }

        @Override
        public CompletableFuture<AttemptGrant> beginAttempt(BeginAttemptRequest request) {
            return callOwner(owner -> owner.beginAttempt(request));
        }

        @Override
        public CompletableFuture<RenewAttemptResponse> renewAttempt(RenewAttemptRequest request) {
            return callOwner(owner -> owner.renewAttempt(request));
        }

        @Override
        public CompletableFuture<ReportAttemptResponse> reportAttempt(ReportAttemptRequest request) {
            return callOwner(owner -> owner.reportAttempt(request));
        }
    }
}
