package io.mergepool.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.ReportAttemptRequest;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.compaction.JobConfiguration;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class DamagedFileTest {
    private final ScriptedCluster script = new ScriptedCluster();

    /** Returns the name of the shard's only file. */
    private String createBaseFile() {
        script.upsertRows(1, 1, 3);
        script.compactFully();
        return Iterables.getOnlyElement(script.getLiveNames());
    }

    @Test
    void namesTheDamagedFileAndClaimsRarelyUntilItIsRestored() {
        String name = createBaseFile();
        script.simulator.waitForResult(script.owner.host.releaseShard(ScriptedCluster.SHARD));
        byte[] content = script.cluster.bucket.readObject(name).orElseThrow();
        script.putObject(name, new byte[content.length]);
        long epoch = script.getManifest().getEpoch();

        acquireShardRepeatedly();

        assertThat(script.getManifest().getEpoch() - epoch).isBetween(2L, 5L);
        assertThatThrownBy(script::queryRows)
                .hasMessageContaining(name)
                .matches(error -> MergepoolException.hasCode(error, ErrorCode.CORRUPT_DATA));
        script.putObject(name, content);
        acquireShardRepeatedly();
        script.verifyRows();
    }

    @Test
    void keepsMergingTheHealthyInputsOfAFailedCompaction() {
        String damagedName = createBaseFile();
        script.upsertRows(2, 1, 2, 3);
        script.requestCompaction(true);
        for (int index = 0; index < JobConfiguration.DEFAULT.maxFailureCount(); index++) {
            ScriptedCluster.Attempt attempt = script.beginQueuedJob();
            assertThat(attempt.getInputNames()).hasSize(2).contains(damagedName);
            script.simulator.waitForResult(script.owner.jobOwner.reportAttempt(ReportAttemptRequest.newBuilder()
                    .setToken(attempt.grant.getToken())
                    .setOutcome(ReportAttemptRequest.Outcome.FAILED)
                    .setFailureCause("Input " + damagedName + ": damaged")
                    .build()));
        }
        script.beginQueuedJob().installResult();
        for (int value = 3; value < 8; value++) {
            script.upsertRows(value, 2);
            script.beginDeltaMerge().installResult();
        }
        script.beginQueuedJob().installResult();

        assertThat(script.getLiveNames()).hasSize(2).contains(damagedName);
        script.verifyRows();
    }

    @Test
    void dropsShardWithDamagedManifest() {
        createBaseFile();
        script.simulator.waitForResult(script.owner.host.releaseShard(ScriptedCluster.SHARD));
        String key = BucketLayout.getManifestKey(ScriptedCluster.SHARD);
        byte[] content = script.cluster.bucket.readObject(key).orElseThrow().clone();
        content[content.length / 2] ^= 1;
        script.putObject(key, content);

        assertThatCode(() -> script.simulator.waitForResult(script.owner.host.dropShard(ScriptedCluster.SHARD)))
                .doesNotThrowAnyException();
    }

    /** Asks for the shard for 30 s, as the node's reconciler does. */
    private void acquireShardRepeatedly() {
        for (int index = 0; index < 300; index++) {
            var _ = script.owner.acquireShard(ScriptedCluster.SHARD);
            script.simulator.advanceTime(Duration.ofMillis(100));
        }
    }
}
