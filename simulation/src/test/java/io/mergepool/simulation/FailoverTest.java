package io.mergepool.simulation;

import static io.mergepool.simulation.ScriptedCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.common.SafetyRule;
import io.mergepool.memory.MemoryUse;
import io.mergepool.simulation.SimulatedBucket.Fault;
import io.mergepool.simulation.SimulatedBucket.Operation;
import io.mergepool.storage.ShardRead;
import io.mergepool.storage.ShardSnapshot;
import io.mergepool.testsupport.DetectsRemoval;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Early revocation and prefetching, in virtual time. */
class FailoverTest {
    private static final Duration PREFETCH_DELAY = Duration.ofMinutes(1);

    private final ScriptedCluster script = new ScriptedCluster();
    private final Simulator simulator = script.simulator;
    private final SimulatedNode successor = script.startNode("successor");
    private final String ownerId = script.owner.host.getNodeId();

    private void prefetchShard() {
        successor.suspectOtherNodes(SHARD);
        simulator.waitForResult(successor.host.prefetchShard(SHARD, true));
    }

    private void waitForRevocation(boolean isStopped) {
        while (!script.cluster.bucketChecker.isRevoked(ownerId)) {
            simulator.waitForResult(successor.host.checkLease(ownerId, isStopped));
            simulator.advanceTime(Duration.ofMillis(50));
        }
    }

    private void assertSuccessorServesAllRows() {
        simulator.waitForResult(successor.acquireShard(SHARD));
        assertThat(TestTable.readRows(simulator, successor.host.acquireSnapshot(SHARD)))
                .isEqualTo(script.expectedRows);
        successor.checkBitmaps(SHARD);
    }

    @ParameterizedTest
    @CsvSource({"true, 1500, 3300", "false, 4100, 5900"})
    void revokesLeaseEarlierOnlyIfHolderHasStopped(boolean isStopped, long minMillis, long maxMillis) {
        script.owner.process.pause(false);
        long startNanos = simulator.loop.getNanoTime();

        waitForRevocation(isStopped);

        assertThat(Duration.ofNanos(simulator.loop.getNanoTime() - startNanos).toMillis())
                .isBetween(minMillis, maxMillis);
        assertThat(script.owner.host.isLeaseValid()).isFalse();
    }

    private void shortenLease() {
        script.owner.host.setShortLease(true);
        // The owner's calls to its leader have promised the longer timeout.
        simulator.advanceTime(Duration.ofSeconds(3));
    }

    @Test
    void revokesShortLeaseOfStoppedHolderAfterAboutOneSecond() {
        script.upsertRows(1, 1);
        shortenLease();
        script.owner.process.pause(false);
        long startNanos = simulator.loop.getNanoTime();

        waitForRevocation(true);

        assertThat(Duration.ofNanos(simulator.loop.getNanoTime() - startNanos).toMillis())
                .isBetween(700L, 1300L);
        assertThat(script.owner.host.isLeaseValid()).isFalse();
    }

    @Test
    void answersQueriesWhileOnlyTheShortLeaseIsOverdue() {
        script.upsertRows(1, 1);
        shortenLease();
        script.cluster.bucket.setFaultScript(request ->
                request.operation() == Operation.PUT && request.key().endsWith(ownerId) ? Fault.HOLD : Fault.NONE);
        simulator.advanceTime(Duration.ofMillis(1500));
        assertThat(script.owner.host.isLeaseValid()).isFalse();

        try (ShardRead read = script.owner.host.beginRead(List.of(SHARD))) {
            assertThat(simulator.waitForResult(read.acquireLatestSnapshots())).hasSize(1);
        }
    }

    @Test
    void keepsLeaseAndLogOfLiveNodeThatIsSuspected() {
        for (int round = 0; round < 50; round++) {
            prefetchShard();
            script.upsertRows(round, 1, round);
            simulator.advanceTime(Duration.ofMillis(400));
        }

        assertThat(script.owner.host.getTermination()).isNotDone();
        script.owner.process.kill();
        waitForRevocation(true);
        assertSuccessorServesAllRows();
    }

    @Test
    void takesOverRowsLoggedAfterPrefetch() {
        script.upsertRows(1, 1, 2, 3);
        script.beginDeltaMerge().installResult();
        simulator.advanceTime(Duration.ofSeconds(3));
        script.upsertRows(2, 1);

        prefetchShard();

        script.deleteRows(2);
        script.owner.process.kill();
        waitForRevocation(true);

        assertSuccessorServesAllRows();
    }

    @Test
    void retainsNoPrefetchedTableAfterItsDrop() {
        script.upsertRows(1, 1, 2, 3);
        simulator.waitForResult(script.owner.host.releaseShard(SHARD));
        prefetchShard();
        simulator.waitForResult(successor.acquireShard(SHARD));
        WeakReference<?> table = new WeakReference<>(successor.host.listTables().getFirst());

        simulator.waitForResult(successor.host.dropShard(SHARD));
        simulator.advanceTime(Duration.ofSeconds(1));
        System.gc();

        assertThat(table.get()).isNull();
    }

    /** The simulated node fails the test if it reads a deleted file of a shard that it serves. */
    @Test
    void readsNoFileForReplacedPrefetch() {
        script.upsertRows(1, 1, 2, 3);
        script.requestCompaction(false);
        startDelayedPrefetch();
        script.compactFully();
        simulator.advanceTime(Duration.ofSeconds(3));
        simulator.waitForResult(script.owner.host.releaseShard(SHARD));
        prefetchShard();

        assertSuccessorServesAllRows();
        simulator.advanceTime(PREFETCH_DELAY);

        simulator.waitForResult(successor.host.releaseShard(SHARD));
        assertThat(successor.memory.getReservedBytes(MemoryUse.MEMTABLE)).isZero();
    }

    /** The simulated node fails the test if it deletes a file that it has open. */
    @Test
    void closesPrefetchedTableWhoseReplacementIsReplaced() {
        script.upsertRows(1, 1, 2, 3);
        script.compactFully();
        prefetchShard();
        startDelayedPrefetch();
        simulator.waitForResult(script.owner.host.releaseShard(SHARD));
        prefetchShard();
        assertSuccessorServesAllRows();
        script.owner = successor;

        script.upsertRows(2, 1, 2, 3);
        script.compactFully();
        simulator.advanceTime(PREFETCH_DELAY);

        assertThat(script.cluster.bucketChecker.listGarbage()).isEmpty();
    }

    private void startDelayedPrefetch() {
        successor.backgroundDelay = () -> PREFETCH_DELAY;
        var _ = successor.host.prefetchShard(SHARD, true);
        simulator.advanceTime(Duration.ofMillis(100));
        successor.backgroundDelay = () -> Duration.ofMillis(1);
    }

    @DetectsRemoval(SafetyRule.PREFETCH_REQUIRES_SAME_COLUMNS)
    void opensShardAgainIfColumnWasAddedAfterPrefetch() {
        script.createTable();
        script.upsertRows(1, 1, 2, 3);
        script.compactFully();
        prefetchShard();
        TestTable extendedTable = script.cluster.table.addColumn();
        TableEditor editor = script.owner.editor;
        simulator.waitForResult(editor.commitRequest(
                SHARD, editor.createColumnAddition(SHARD, extendedTable, script.owner.writer.createRequestId())));
        simulator.waitForResult(script.owner.host.awaitAcknowledgedWrites(List.of(SHARD)));
        simulator.waitForResult(script.owner.host.releaseShard(SHARD));

        assertSuccessorServesAllRows();
        try (ShardSnapshot snapshot = successor.host.acquireSnapshot(SHARD)) {
            assertThat(snapshot.schema).isEqualTo(extendedTable.schema());
        }
    }

    @DetectsRemoval(SafetyRule.PREFETCH_REQUIRES_LIVE_FILES)
    void takesOverRowsMergedAfterPrefetch() {
        script.upsertRows(1, 1, 2, 3);
        prefetchShard();
        script.upsertRows(2, 4);
        script.compactFully();
        simulator.waitForResult(script.owner.host.releaseShard(SHARD));

        assertSuccessorServesAllRows();
    }

    @Test
    void opensShardAgainIfMergeWasInstalledAfterPrefetch() {
        script.upsertRows(1, 1, 2, 3);
        ScriptedCluster.Attempt attempt = script.beginDeltaMerge();
        prefetchShard();
        script.deleteRows(2);
        attempt.installResult();
        simulator.waitForResult(script.owner.host.releaseShard(SHARD));

        assertSuccessorServesAllRows();
        script.owner = successor;
        script.beginDeltaMerge().installResult();
        assertSuccessorServesAllRows();
    }
}
