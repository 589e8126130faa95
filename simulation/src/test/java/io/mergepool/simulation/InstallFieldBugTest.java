package io.mergepool.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.format.EncodedFile;
import io.mergepool.protocol.Checkpoint;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.JobStatus;
import io.mergepool.protocol.ReportAttemptRequest.Outcome;
import io.mergepool.shard.compaction.JobConfiguration;
import io.mergepool.simulation.ScriptedCluster.Attempt;
import io.mergepool.simulation.SimulatedBucket.Fault;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Publicly reported bugs of other systems in merging and installing; journal/field-bugs.md numbers them. */
class InstallFieldBugTest {
    private final ScriptedCluster script = new ScriptedCluster();

    @AfterEach
    void compareWithReference() {
        script.verifyRows();
    }

    private void createLargeBaseFile() {
        script.upsertRows(1, LongStream.range(0, 100).toArray());
        script.compactFully();
    }

    @Test
    void preservesDeleteAcknowledgedDuringMerge() {
        script.upsertRows(1, 1, 2, 3);
        Attempt attempt = script.beginDeltaMerge();
        script.deleteRows(2);
        attempt.installResult();

        assertThat(script.queryRows()).containsOnlyKeys(1L, 3L);
    }

    @Test
    void accountsForEveryChangeSinceInputsWereFixed() {
        script.upsertRows(1, LongStream.range(0, 100).toArray());
        Attempt attempt = script.beginDeltaMerge();
        script.deleteRows(10);
        script.requestCompaction(false);
        script.upsertRows(2, 20);
        attempt.installResult();

        assertThat(script.queryRows()).hasSize(99).containsEntry(20L, new TestTable.Row(2, 0));
    }

    @Test
    void keepsTombstoneWhenOlderFileIsNotAnInput() {
        createLargeBaseFile();
        script.deleteRows(5);
        Attempt attempt = script.beginDeltaMerge();
        attempt.installResult();

        assertThat(attempt.getInputNames()).hasSize(1);
        assertThat(attempt.getResult().getOutputs(0).getTombstoneCount()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsSequencesWhenMergingAroundAnotherDelta(boolean isDelete) {
        script.upsertRows(1, 1, 2);
        script.beginDeltaMerge().installResult();
        if (isDelete) {
            script.deleteRows(1);
        } else {
            script.upsertRows(2, 1);
        }
        Attempt middle = script.beginDeltaMerge();
        script.upsertRows(1, 3, 4);
        Attempt outer = script.beginDeltaMerge();
        outer.installResult();

        assertThat(outer.getInputNames()).hasSize(2).doesNotContainAnyElementsOf(middle.getInputNames());
        assertThat(script.queryRows()).isEqualTo(script.expectedRows);
    }

    @Test
    void removesOnlyItsInputsFromManifest() {
        script.upsertRows(1, 1);
        Attempt attempt = script.beginDeltaMerge();
        script.upsertRows(1, 2);
        script.requestCompaction(false);
        String newDeltaName = script.getLiveNames().getLast();
        attempt.installResult();

        assertThat(script.getLiveNames()).contains(newDeltaName).containsAll(attempt.getOutputNames());
    }

    @Test
    void installsEmptyResult() {
        script.upsertRows(1, 1);
        script.deleteRows(1);
        Attempt attempt = script.beginDeltaMerge();
        attempt.installResult();

        assertThat(attempt.getOutputNames()).isEmpty();
        assertThat(script.getLiveNames()).isEmpty();
    }

    @Test
    void rejectsResultThatNamesFileOutsideItsPrefix() {
        createLargeBaseFile();
        FileMetadata liveFile = script.getManifest().getFiles(0);
        script.upsertRows(2, LongStream.range(0, liveFile.getRowCount()).toArray());
        Attempt attempt = script.beginDeltaMerge();
        Checkpoint result = attempt.getResult().toBuilder()
                .clearOutputs()
                .addOutputs(liveFile)
                .build();

        assertThat(script.simulator
                        .waitForResult(attempt.sendReport(Outcome.COMPLETED, result))
                        .getRejectionCause())
                .contains("is not a base file of this job");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rejectsResultWithMissingOrDamagedOutput(boolean isMissing) {
        script.upsertRows(1, 1, 20, 40);
        Attempt attempt = script.beginDeltaMerge().uploadOutputs();
        EncodedFile lastFile = attempt.steps.getLast().files().getLast();
        if (isMissing) {
            script.cluster
                    .bucket
                    .getContents()
                    .delete(List.of(lastFile.metadata().getName()))
                    .join();
        } else {
            script.putObject(lastFile.metadata().getName(), new byte[lastFile.data().length]);
        }

        assertThat(attempt.reportResult().getRejectionCause()).contains("is missing or differs");
        assertThat(script.getLiveNames()).isEqualTo(attempt.getInputNames());
    }

    @Test
    void hidesRowsUpdatedDuringMergeWithoutAnyCachedFile() {
        createLargeBaseFile();
        script.upsertRows(2, LongStream.range(0, 100).toArray());
        Attempt attempt = script.beginDeltaMerge();
        script.upsertRows(3, 1, 50, 99);
        attempt.installResult();

        assertThat(script.queryRows()).hasSize(100).containsEntry(50L, new TestTable.Row(3, 0));
    }

    @Test
    void givesConcurrentJobsDisjointInputs() {
        script.upsertRows(1, 1);
        Attempt first = script.beginDeltaMerge();
        script.upsertRows(2, 1);
        Attempt second = script.beginDeltaMerge();

        assertThat(second.getInputNames()).doesNotContainAnyElementsOf(first.getInputNames());
        second.installResult();
        first.installResult();
    }

    @Test
    void rejectsPreviousOwnersResultForInputsThatWereMergedAgain() {
        script.upsertRows(1, 1);
        Attempt stale = script.beginDeltaMerge().uploadOutputs();
        script.simulator.waitForResult(script.owner.host.releaseShard(ScriptedCluster.SHARD));
        script.simulator.waitForResult(script.owner.acquireShard(ScriptedCluster.SHARD));
        script.upsertRows(2, 1);
        Attempt current = script.beginDeltaMerge();
        current.installResult();

        assertThat(current.getInputNames()).containsAll(stale.getInputNames()).hasSize(2);
        assertThat(stale.reportResult().getIsAccepted()).isFalse();
    }

    @Test
    void recoversSameFilesThatInstallLeft() {
        createLargeBaseFile();
        script.deleteRows(3);
        script.compactFully();
        List<String> expectedNames = script.getLiveNames();
        script.restartOwner();

        assertThat(script.getLiveNames()).isEqualTo(expectedNames);
    }

    @Test
    void keepsAttemptOutputsSeparateAndFencesOlderAttempt() {
        script.upsertRows(1, 1);
        Attempt first = script.beginDeltaMerge().uploadOutputs();
        Attempt second = script.beginAttempt(first.getJobId());

        assertThat(second.getOutputNames()).doesNotContainAnyElementsOf(first.getOutputNames());
        assertThat(first.reportResult().getIsAccepted()).isFalse();
        second.installResult();
    }

    @ParameterizedTest
    @EnumSource(names = {"LOSE_RESPONSE", "RETRY_SILENTLY", "CONFLICT"})
    void recognizesOwnSwapAfterMisleadingResponse(Fault fault) {
        script.upsertRows(1, 1);
        Attempt attempt = script.beginDeltaMerge();
        long version = script.getManifest().getVersion();
        script.injectManifestFault(fault);
        attempt.installResult();

        assertThat(script.getManifest().getVersion()).isEqualTo(version + 1);
        assertThat(script.getLiveNames()).isEqualTo(attempt.getOutputNames());
        assertThat(attempt.reportResult().getIsAccepted()).isTrue();
    }

    @Test
    void keepsOutputsWhileSwapMayStillLand() {
        script.upsertRows(1, 1);
        Attempt attempt = script.beginDeltaMerge().uploadOutputs();
        script.cluster.bucket.setFaultScript(request -> request.operation() == SimulatedBucket.Operation.PUT
                        && request.key().endsWith("/manifest")
                ? Fault.FAIL_AND_HOLD
                : Fault.NONE);
        assertThat(attempt.reportResult().getIsAccepted()).isTrue();
        script.simulator.advanceTime(ScriptedCluster.COLLECTION_DURATION);

        assertThat(script.getLiveNames()).isEqualTo(attempt.getInputNames());
        assertThat(script.listStoredFiles()).containsAll(attempt.getOutputNames());
        script.cluster.bucket.releaseHeldRequests();
        attempt.waitForInstall();
    }

    @Test
    void rejectsExpiredAttemptWhetherOrNotRetryHasBegun() {
        script.upsertRows(1, 1, 2);
        Attempt first = script.beginDeltaMerge().uploadOutputs();
        script.simulator.advanceTime(Duration.ofSeconds(7));
        assertThat(first.reportResult().getIsAccepted()).isFalse();
        Attempt second = script.beginAttempt(first.getJobId()).uploadOutputs();
        script.simulator.advanceTime(Duration.ofSeconds(7));
        script.deleteRows(1);
        Attempt third = script.beginAttempt(first.getJobId());

        assertThat(second.reportResult().getIsAccepted()).isFalse();
        third.installResult();
    }

    @Test
    void fencesAttemptThatRenewsWithoutProgress() {
        script.upsertRows(1, 1);
        Attempt attempt = script.beginDeltaMerge();

        assertThatThrownBy(() -> {
                    for (int second = 0; second < 70; second++) {
                        script.simulator.advanceTime(Duration.ofSeconds(1));
                        attempt.renewLease(1, Checkpoint.getDefaultInstance());
                    }
                })
                .hasMessageContaining("has expired");
        assertThat(script.waitForJob(JobStatus.State.QUEUED).getFailureCause()).contains("no progress");
    }

    @Test
    void keepsHealthyAttemptWithoutAnyScheduler() {
        script.upsertRows(1, 1);
        Attempt attempt = script.beginDeltaMerge();
        attempt.workFor(Duration.ofMinutes(5));
        attempt.installResult();

        assertThat(script.getLiveNames()).isEqualTo(attempt.getOutputNames());
    }

    @Test
    void backsOffThenQuarantinesHopelessJobWhileOtherJobsInstall() {
        script.upsertRows(1, 1);
        script.requestCompaction(false);
        List<Long> startNanos = new ArrayList<>();
        for (int index = 0; index < JobConfiguration.DEFAULT.maxFailureCount(); index++) {
            Attempt attempt = script.beginQueuedJob();
            startNanos.add(script.simulator.loop.getNanoTime());
            attempt.reportOutcome(Outcome.FAILED);
        }
        JobStatus job = script.waitForJob(JobStatus.State.QUARANTINED);

        assertThat(startNanos.get(4) - startNanos.get(3)).isGreaterThan(2 * (startNanos.get(1) - startNanos.get(0)));
        assertThat(job.getFailureCause()).isEqualTo("scripted failure");
        assertThat(script.simulator
                        .waitForResult(
                                script.owner.host.requestCompaction(ScriptedCluster.SHARD, false, OptionalLong.empty()))
                        .failureCause())
                .contains(job.getJob().getJobId());
        script.upsertRows(1, 2);
        script.beginDeltaMerge().installResult();
        script.simulator.waitForResult(script.owner.host.retryJob(job.getJob().getJobId()));
        script.beginQueuedJob().installResult();
    }

    @Test
    void doesNotCountInterruptionsAsFailures() {
        script.upsertRows(1, 1);
        script.requestCompaction(false);
        for (int index = 0; index < 4 * JobConfiguration.DEFAULT.maxFailureCount(); index++) {
            script.beginQueuedJob().reportOutcome(Outcome.INTERRUPTED);
        }

        assertThat(script.waitForJob(JobStatus.State.QUEUED).getFailureCount()).isZero();
    }

    @Test
    void resumesAfterLastAcceptedCheckpoint() {
        script.upsertRows(1, 1, 20, 40);
        Attempt first = script.beginDeltaMerge().uploadOutputs();
        Checkpoint accepted = first.steps.getFirst().checkpoint();
        first.renewLease(1, accepted);
        script.simulator.advanceTime(ScriptedCluster.COLLECTION_DURATION);
        assertThatThrownBy(() -> first.renewLease(2, first.getResult())).hasMessageContaining("has expired");
        Attempt second = script.beginAttempt(first.getJobId());
        second.installResult();

        assertThat(second.grant.getCheckpoint()).isEqualTo(accepted);
        assertThat(script.getLiveNames())
                .hasSize(3)
                .contains(accepted.getOutputs(0).getName());
    }
}
