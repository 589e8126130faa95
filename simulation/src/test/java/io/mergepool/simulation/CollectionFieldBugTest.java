package io.mergepool.simulation;

import static io.mergepool.simulation.ScriptedCluster.COLLECTION_DURATION;
import static io.mergepool.simulation.ScriptedCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.protocol.Checkpoint;
import io.mergepool.protocol.ReportAttemptRequest.Outcome;
import io.mergepool.shard.BucketLayout;
import io.mergepool.simulation.ScriptedCluster.Attempt;
import io.mergepool.simulation.SimulatedBucket.Fault;
import io.mergepool.simulation.SimulatedBucket.Operation;
import io.mergepool.storage.ShardSnapshot;
import io.mergepool.testsupport.DetectsRemoval;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Publicly reported bugs of other systems in fencing and cleanup; journal/field-bugs.md numbers them. */
class CollectionFieldBugTest {
    private final ScriptedCluster script = new ScriptedCluster();
    private final Simulator simulator = script.simulator;

    @AfterEach
    void compareWithReference() {
        script.verifyRows();
    }

    @Test
    void removesStubThatAppearsAfterInstall() {
        script.upsertRows(1, 1);
        Attempt killed = script.beginDeltaMerge();
        script.beginAttempt(killed.getJobId()).installResult();
        simulator.advanceTime(COLLECTION_DURATION);
        script.putObject(killed.getOutputNames().getFirst(), new byte[3]);
        simulator.advanceTime(COLLECTION_DURATION);

        assertThat(script.listStoredFiles()).isEqualTo(script.getLiveNames());
    }

    @DetectsRemoval(SafetyRule.FENCES_ARE_NEVER_DELETED)
    void neverAcknowledgesOnOwnerThatWakesAfterItsLogWasCollected() {
        script.upsertRows(1, 1);
        SimulatedNode deposed = script.owner;
        deposed.process.pause(true);
        // The lease would end the old owner too, so only the fence may be reachable for it.
        script.cluster.bucket.setFaultScript(request ->
                request.processName().equals("first") && !request.key().contains("/slots/") ? Fault.FAIL : Fault.NONE);
        script.acquireOnNewNode("second");
        script.upsertRows(2, 1);
        script.compactFully();
        simulator.advanceTime(COLLECTION_DURATION);
        assertThat(script.cluster.bucket.listKeys(
                        BucketLayout.getStreamPrefix(SimulatedCluster.GROUP_NAME, 0) + "slots/0000000000000001-"))
                .hasSize(1);

        deposed.process.resume();
        assertThat(deposed.findSnapshot(SHARD)).isEmpty();
        CompletableFuture<Void> write =
                deposed.writer.writeRows(SHARD, BatchCodec.encode(script.createUpserts(3, 1)), null);
        simulator.advanceTime(COLLECTION_DURATION);
        script.cluster.bucket.releaseHeldRequests();
        assertThatThrownBy(() -> simulator.waitForResult(write))
                .matches(error -> MergepoolException.hasCode(error, ErrorCode.UNAVAILABLE));
        assertThat(simulator.waitForResult(deposed.host.getTermination())).isTrue();
    }

    @Test
    void neverSwapsManifestOnOwnerThatWakesAfterTakeover() {
        script.upsertRows(1, 1);
        Attempt attempt = script.beginDeltaMerge().uploadOutputs();
        script.injectManifestFault(Fault.HOLD);
        var _ = attempt.sendReport(Outcome.COMPLETED, attempt.getResult());
        script.waitUntil(() -> script.cluster.bucket.getHeldRequestCount() == 1);
        script.owner.process.pause(false);
        script.acquireOnNewNode("second");
        script.cluster.bucket.releaseHeldRequests();
        attempt.owner.process.resume();
        simulator.advanceTime(COLLECTION_DURATION);

        assertThat(script.getLiveNames()).isEqualTo(attempt.getInputNames());
    }

    @Test
    void keepsInputsWhenMergeFailsDuringMove() {
        script.upsertRows(1, 1);
        Attempt attempt = script.beginDeltaMerge();
        simulator.waitForResult(script.owner.host.releaseShard(SHARD));
        script.acquireOnNewNode("second");
        simulator.waitForResult(attempt.sendReport(Outcome.FAILED, Checkpoint.getDefaultInstance()));
        simulator.advanceTime(COLLECTION_DURATION);

        assertThat(script.listStoredFiles()).isEqualTo(attempt.getInputNames());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsFilesUntilQueryCloses(boolean isShardMoved) {
        script.upsertRows(1, 1);
        script.compactFully();
        List<String> pinnedNames = script.getLiveNames();
        Map<Long, TestTable.Row> expectedRows = script.queryRows();
        ShardSnapshot snapshot = script.owner.host.acquireSnapshot(SHARD);
        if (isShardMoved) {
            simulator.waitForResult(script.owner.host.releaseShard(SHARD));
            script.acquireOnNewNode("second");
        }
        script.upsertRows(2, 1);
        script.compactFully();
        simulator.advanceTime(COLLECTION_DURATION.multipliedBy(3));

        assertThat(script.listStoredFiles()).containsAll(pinnedNames);
        assertThat(TestTable.readRows(simulator, snapshot)).isEqualTo(expectedRows);
        simulator.advanceTime(COLLECTION_DURATION);
        assertThat(script.listStoredFiles()).doesNotContainAnyElementsOf(pinnedNames);
    }

    /** The executor of the first epoch's attempt may still read the inputs that the next epoch has merged. */
    private void assertInputsOutlastAttemptOfPreviousEpoch(Runnable claim) {
        script.upsertRows(1, 1);
        Attempt previous = script.beginDeltaMerge();
        simulator.waitForResult(script.owner.host.releaseShard(SHARD));
        claim.run();
        script.beginQueuedJob().installResult();
        simulator.advanceTime(Duration.ofSeconds(2));
        assertThat(script.listStoredFiles()).containsAll(previous.getInputNames());

        simulator.advanceTime(COLLECTION_DURATION);
        assertThat(script.listStoredFiles()).doesNotContainAnyElementsOf(previous.getInputNames());
    }

    @DetectsRemoval(SafetyRule.NEW_OWNER_WAITS_FOR_INHERITED_ATTEMPTS)
    void keepsInputsOfPreviousOwnersAttempt() {
        assertInputsOutlastAttemptOfPreviousEpoch(() -> script.acquireOnNewNode("second"));
    }

    @DetectsRemoval(SafetyRule.REOPENED_SHARD_KEEPS_ATTEMPT_PINS)
    void keepsInputsOfAttemptAcrossReopening() {
        // Ends the wait for the attempts of earlier owners.
        simulator.advanceTime(COLLECTION_DURATION);
        assertInputsOutlastAttemptOfPreviousEpoch(() -> simulator.waitForResult(script.owner.acquireShard(SHARD)));
    }

    /** The bucket checker fails if a file is deleted while the first epoch's install has it open. */
    @Test
    void keepsOutputsThatInstallOfPreviousEpochStillReads() {
        simulator.advanceTime(COLLECTION_DURATION);
        script.upsertRows(1, 1);
        Attempt attempt = script.beginDeltaMerge().uploadOutputs();
        script.owner.backgroundDelay = () -> Duration.ZERO;
        script.injectManifestFault(Fault.HOLD);
        attempt.reportResult();
        script.waitUntil(() -> script.cluster.bucket.getHeldRequestCount() > 0);
        script.owner.backgroundDelay = () -> Duration.ofSeconds(30);
        script.cluster.bucket.releaseHeldRequests();
        simulator.advanceTime(Duration.ofMillis(200));
        script.owner.backgroundDelay = () -> Duration.ZERO;

        simulator.waitForResult(script.owner.host.releaseShard(SHARD));
        simulator.waitForResult(script.owner.acquireShard(SHARD));
        script.upsertRows(2, 1);
        script.compactFully();
        simulator.advanceTime(COLLECTION_DURATION);

        assertThat(script.listStoredFiles()).doesNotContainAnyElementsOf(attempt.getOutputNames());
    }

    @Test
    void keepsInputsOfQueuedJobRegardlessOfAge() {
        script.upsertRows(1, 1);
        script.requestCompaction(false);
        List<String> inputNames = script.getLiveNames();
        simulator.advanceTime(Duration.ofHours(1));
        Attempt attempt = script.beginQueuedJob();
        attempt.installResult();

        assertThat(attempt.getInputNames()).isEqualTo(inputNames);
    }

    @DetectsRemoval(SafetyRule.SWEEP_SKIPS_LIVE_ATTEMPTS)
    void keepsUploadedOutputsOfRunningAttempt() {
        script.upsertRows(1, 1);
        Attempt attempt = script.beginDeltaMerge().uploadOutputs();
        attempt.workFor(COLLECTION_DURATION);

        assertThat(attempt.reportResult().getIsAccepted()).isTrue();
    }

    @Test
    void keepsInputsOfFencedAttemptUntilItsLeaseHasRunOut() {
        script.upsertRows(1, 1);
        Attempt fenced = script.beginDeltaMerge();
        script.beginAttempt(fenced.getJobId()).installResult();
        simulator.advanceTime(Duration.ofSeconds(3));
        assertThat(script.listStoredFiles()).containsAll(fenced.getInputNames());

        simulator.advanceTime(Duration.ofSeconds(7));
        assertThat(script.listStoredFiles()).doesNotContainAnyElementsOf(fenced.getInputNames());
    }

    @Test
    void deletesNoLogWhileManifestIsUnreadable() {
        script.upsertRows(1, 1);
        String logPrefix = BucketLayout.getLogPrefix(script.owner.host.getNodeId());
        List<String> slotKeys = script.cluster.bucket.listKeys(logPrefix);
        script.owner.process.kill();
        String manifestKey = BucketLayout.getManifestKey(SHARD);
        byte[] manifest = script.cluster.bucket.readObject(manifestKey).orElseThrow();
        script.putObject(manifestKey, new byte[manifest.length]);
        script.startNode("second");
        simulator.advanceTime(COLLECTION_DURATION);

        assertThat(script.cluster.bucket.listKeys(logPrefix)).containsAll(slotKeys);
        script.putObject(manifestKey, manifest);
        script.acquireOnNewNode("third");
    }

    @Test
    void delayedDeleteCannotHitOutputOfRepeatedMerge() {
        script.upsertRows(1, 1);
        Attempt abandoned = script.beginDeltaMerge().uploadOutputs();
        script.restartOwner();
        script.cluster.bucket.setFaultScript(request ->
                request.operation() == Operation.DELETE && request.key().contains("/files/") ? Fault.HOLD : Fault.NONE);
        script.waitUntil(() -> script.cluster.bucket.getHeldRequestCount() > 0);
        Attempt repeated = script.beginDeltaMerge();
        repeated.installResult();
        script.cluster.bucket.releaseHeldRequests();
        simulator.advanceTime(Duration.ofSeconds(1));

        assertThat(script.listStoredFiles())
                .containsAll(repeated.getOutputNames())
                .doesNotContainAnyElementsOf(abandoned.getOutputNames());
    }
}
