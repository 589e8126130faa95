package io.mergepool.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.protocol.CommitOutcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A feed and a bulk commit whose preparation is slow must both make progress. All durations are in virtual time. */
class BulkFeedDelayTest extends BulkScenario {

    private static final Duration MAX_WRITE_LATENCY = Duration.ofSeconds(2);
    private static final Duration FEED_INTERVAL = Duration.ofMillis(100);

    /** Returns the commit's outcome 1 s after its sort has ended. Each background task of the owner then takes {@code taskDuration}. */
    private CompletableFuture<CommitOutcome> startPreparation(boolean hasVersionColumn, Duration taskDuration) {
        if (hasVersionColumn) {
            useVersionColumn();
        }
        CompletableFuture<CommitOutcome> outcome =
                new Bulk(script.owner).stageUpserts(10, 2, 3).commitRows();
        ScriptedCluster.Attempt sort = beginBulkJob();
        commitFeed(script.createUpserts(5, 1, 2));
        // After this flush, the first background task is the comparison of versions or the search for the delta keys.
        script.requestCompaction(false);
        expectUpserts(10, 2, 3);
        script.owner.backgroundDelay = () -> taskDuration;
        sort.installResult();
        simulator.advanceTime(Duration.ofSeconds(1));
        return outcome;
    }

    private void assertWriteIsAcknowledgedDuringPreparation(boolean hasVersionColumn) {
        var _ = startPreparation(hasVersionColumn, Duration.ofSeconds(40));
        script.owner.backgroundDelay = () -> Duration.ZERO;

        CompletableFuture<Void> write = script.commitRows(script.createUpserts(5, 1));
        simulator.advanceTime(MAX_WRITE_LATENCY);

        assertThat(write).isCompleted();
    }

    @Test
    void acknowledgesWriteDuringKeySearch() {
        assertWriteIsAcknowledgedDuringPreparation(false);
    }

    @Test
    void acknowledgesWriteDuringVersionComparison() {
        assertWriteIsAcknowledgedDuringPreparation(true);
    }

    /** An overloaded owner fetches late. That must not count toward the sender's 30 s for a shard without an owner. */
    @Test
    void commitsAlthoughOwnerIsOftenSilent() {
        SimulatedNode leader = script.owner;
        simulator.waitForResult(leader.host.releaseShard(ScriptedCluster.SHARD));
        script.acquireOnNewNode("second");
        CompletableFuture<CommitOutcome> outcome =
                new Bulk(leader).stageUpserts(10, 2, 3).commitRows();
        ScriptedCluster.Attempt sort = beginBulkJob();
        commitFeed(script.createUpserts(5, 1, 2));
        script.requestCompaction(false);
        expectUpserts(10, 2, 3);
        script.owner.backgroundDelay = () -> Duration.ofSeconds(40);
        sort.installResult();
        simulator.advanceTime(Duration.ofSeconds(1));
        script.owner.backgroundDelay = () -> Duration.ZERO;
        for (int index = 0; index < 20 && !outcome.isDone(); index++) {
            script.owner.process.pause(false);
            simulator.advanceTime(Duration.ofMillis(700));
            script.owner.process.resume();
            simulator.advanceTime(Duration.ofSeconds(3));
        }

        assertThat(outcome).isCompleted();
        assertThat(readRows()).isEqualTo(script.expectedRows);
    }

    /** A leader that only limits the delay of writes fails this test, because each write restarts the preparation. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void commitsBesideFeedAlthoughPreparationIsSlow(boolean hasVersionColumn) {
        CompletableFuture<CommitOutcome> outcome = startPreparation(hasVersionColumn, Duration.ofSeconds(2));

        List<CompletableFuture<Void>> writes = new ArrayList<>();
        while (writes.size() < 1200 && !outcome.isDone()) {
            writes.add(script.commitRows(script.createUpserts(5, 1)));
            simulator.advanceTime(FEED_INTERVAL);
            int overdueCount = writes.size() - (int) MAX_WRITE_LATENCY.dividedBy(FEED_INTERVAL);
            assertThat(writes.subList(0, Math.max(0, overdueCount))).allMatch(CompletableFuture::isDone);
        }

        assertThat(outcome).isCompleted();
        script.owner.backgroundDelay = () -> Duration.ZERO;
        writes.forEach(simulator::waitForResult);
        assertThat(readRows()).isEqualTo(script.expectedRows);
    }
}
