package io.mergepool.simulation;

import static io.mergepool.simulation.ScriptedCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.JobStatus;
import io.mergepool.protocol.ReportAttemptRequest;
import io.mergepool.shard.write.BacklogBound;
import io.mergepool.simulation.SimulatedBucket.Fault;
import io.mergepool.simulation.SimulatedBucket.Operation;
import io.mergepool.storage.ShardSnapshot;
import io.mergepool.storage.visibility.VisibilityVerifier;
import io.mergepool.testsupport.DetectsRemoval;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A partition is dropped between the start of a merge and its install. Day n has the ids from 16 n on. */
final class MergeAcrossDropTest {
    private static final Duration FLUSH_DURATION = Duration.ofSeconds(2);
    private static final int DAY_COUNT = 6;

    private ScriptedCluster script = new ScriptedCluster();

    @DetectsRemoval(SafetyRule.INSTALL_WAITS_FOR_FLUSH_OF_DROP)
    void installsResultThatIsReportedBeforeFlushOfDrop() {
        script.createTable();
        script.upsertRows(1, 1, 2, 17);
        ScriptedCluster.Attempt attempt = script.beginDeltaMerge().uploadOutputs();
        script.cluster.bucket.setFaultScript(request ->
                request.operation() == Operation.PUT && request.key().endsWith("/manifest") ? Fault.HOLD : Fault.NONE);
        dropDay(0);
        script.waitUntil(() -> script.cluster.bucket.getHeldRequestCount() > 0);

        assertThat(attempt.reportResult().getIsAccepted()).isTrue();
        script.simulator.advanceTime(FLUSH_DURATION);
        script.cluster.bucket.releaseHeldRequests();

        attempt.waitForInstall();
        script.verifyRows();
    }

    @DetectsRemoval(SafetyRule.DROP_VOIDS_PREPARED_INSTALL)
    void preparesOutputsAgainAfterDropDuringPreparation() {
        script.createTable();
        script.upsertRows(1, 1, 2, 17);
        ScriptedCluster.Attempt attempt = script.beginDeltaMerge().uploadOutputs();
        script.owner.backgroundDelay = () -> Duration.ofSeconds(3);
        assertThat(attempt.reportResult().getIsAccepted()).isTrue();
        script.owner.backgroundDelay = () -> Duration.ZERO;

        dropDay(0);

        attempt.waitForInstall();
        assertThat(script.getLiveNames()).containsAll(attempt.getOutputNames());
        script.verifyRows();
    }

    @Test
    void installsMergeOfWhichDropRemovesOneInput() {
        ScriptedCluster.Attempt attempt = beginMergeOfTwoDays();

        dropDay(0);
        attempt.workFor(FLUSH_DURATION);
        script.upsertRows(2, 2);

        assertThat(script.getLiveNames()).doesNotContain(attempt.getInputNames().getFirst());
        attempt.installResult();
        script.verifyRows();
    }

    @Test
    void freesRemovedInputOnceJobWaitsForPool() {
        ScriptedCluster.Attempt attempt = beginMergeOfTwoDays();
        dropDay(0);
        attempt.workFor(FLUSH_DURATION);

        attempt.reportOutcome(ReportAttemptRequest.Outcome.INTERRUPTED);
        script.simulator.advanceTime(Duration.ofSeconds(5));

        assertThat(script.listStoredFiles())
                .doesNotContain(attempt.getInputNames().getFirst());
        script.verifyRows();
    }

    @Test
    void endsMergeWhoseInputsAreAllRemoved() {
        ScriptedCluster.Attempt attempt = beginMergeOfTwoDays().uploadOutputs();

        dropDay(0);
        dropDay(1);
        script.simulator.advanceTime(FLUSH_DURATION);

        assertThat(attempt.reportResult().getIsAccepted()).isFalse();
        script.verifyRows();
    }

    @Test
    void givesOutputsNoTombstoneOfUnrelatedDrop() {
        ScriptedCluster.Attempt attempt = beginMergeOfTwoDays();

        dropDay(5);
        attempt.installResult();

        assertThat(script.getManifest().getFilesList())
                .isNotEmpty()
                .allMatch(file -> file.getDroppedPartitionsCount() == 0);
    }

    static IntStream listSeeds() {
        return IntStream.range(0, 32);
    }

    /** Drops and writes fall between a job's grant, its report and its install. Half of the seeds have a version column. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void equalsModelThroughDropsDuringMerges(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<TestTable> tables = List.of(TestTable.Layout.values()).stream()
                .map(TestTable::createTable)
                .filter(table -> table.schema().partitionColumnIndex().isPresent())
                .toList();
        TestTable table = tables.get(seed % tables.size());
        boolean hasVersions = seed % 4 >= 2;
        script = new ScriptedCluster(
                new BacklogBound(1_000_000, 1L << 30, 10_000),
                hasVersions ? table.addVersioning(Duration.ofDays(1)) : table);
        script.createTable();
        int installCount = 0;
        for (int round = 0; round < 20; round++) {
            long value = 10L * round;
            changeTable(random, value, hasVersions);
            script.upsertRows(
                    value + 1,
                    random.longs(3, 0, DAY_COUNT * TestTable.IDS_PER_DAY)
                            .distinct()
                            .toArray());
            script.requestCompaction(random.nextBoolean());
            JobStatus job = script.waitForJob(JobStatus.State.QUEUED);
            ScriptedCluster.Attempt attempt =
                    script.beginAttempt(job.getJob().getJobId()).uploadOutputs();
            changeTable(random, value + 2, hasVersions);
            changeTable(random, value + 3, hasVersions);
            installCount += attempt.reportResult().getIsAccepted() ? 1 : 0;
            changeTable(random, value + 4, hasVersions);
            script.simulator.advanceTime(Duration.ofMillis(random.nextInt(3000)));
            assertThat(script.queryRows()).isEqualTo(script.expectedRows);
            try (ShardSnapshot snapshot = script.owner.host.acquireSnapshot(SHARD)) {
                assertThat(VisibilityVerifier.verifySnapshot(snapshot)).isEqualTo(script.expectedRows.size());
            }
            if (random.nextInt(5) == 0) {
                script.restartOwner();
            }
        }
        assertThat(installCount).isGreaterThan(10);
        script.simulator.advanceTime(Duration.ofSeconds(10));
        script.verifyRows();
    }

    private void changeTable(SplittableRandom random, long value, boolean hasVersions) {
        int day = random.nextInt(DAY_COUNT);
        long[] ids = random.longs(4, 0, TestTable.IDS_PER_DAY)
                .distinct()
                .map(id -> id + (long) day * TestTable.IDS_PER_DAY)
                .toArray();
        switch (random.nextInt(hasVersions ? 4 : 5)) {
            case 0, 1 -> dropDay(day);
            case 4 -> script.deleteRows(ids);
            default -> script.upsertRows(value, ids);
        }
        script.simulator.advanceTime(Duration.ofMillis(random.nextInt(2) * random.nextInt(300)));
    }

    /** Each input is a delta file of one day. */
    private ScriptedCluster.Attempt beginMergeOfTwoDays() {
        script.createTable();
        script.upsertRows(1, 1, 2);
        script.requestCompaction(false);
        script.upsertRows(1, 17, 18);
        ScriptedCluster.Attempt attempt = script.beginDeltaMerge();
        assertThat(attempt.getInputNames()).hasSize(2);
        return attempt;
    }

    private void dropDay(long day) {
        script.dropPartitions(OptionalLong.of(day));
    }
}
