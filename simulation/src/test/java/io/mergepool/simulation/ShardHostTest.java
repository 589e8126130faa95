package io.mergepool.simulation;

import static io.mergepool.simulation.ScriptedCluster.COLLECTION_DURATION;
import static io.mergepool.simulation.ScriptedCluster.SHARD;
import static io.mergepool.simulation.ScriptedCluster.createRequestId;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.JobDelay;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.ShardId;
import io.mergepool.protocol.SyntheticJobs;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.write.BacklogBound;
import io.mergepool.simulation.SimulatedBucket.Fault;
import io.mergepool.simulation.SimulatedBucket.Operation;
import io.mergepool.testsupport.DetectsRemoval;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes, ownership and backpressure, in virtual time. */
class ShardHostTest {
    private final ScriptedCluster script = new ScriptedCluster(new BacklogBound(1000, 1L << 30, 10_000));
    private final Simulator simulator = script.simulator;
    private final SimulatedBucket bucket = script.cluster.bucket;

    private static void assertFailsWith(ErrorCode code, Runnable call) {
        assertThatThrownBy(call::run).matches(error -> MergepoolException.hasCode(error, code), "has code " + code);
    }

    @Test
    void delayedRetryRevivesNoRowAfterTakeoverOrMove() {
        RowBatch rows = script.createUpserts(1, 1);
        Runnable retry = () -> simulator.waitForResult(
                script.owner.writer.writeRows(SHARD, BatchCodec.encode(rows), createRequestId("producer", 1)));
        script.writeRows(rows, createRequestId("producer", 1));
        script.deleteRows(1);
        retry.run();
        script.restartOwner();
        retry.run();
        simulator.waitForResult(script.owner.host.releaseShard(SHARD));
        script.acquireOnNewNode("second");
        retry.run();

        assertThat(script.queryRows()).isEmpty();
    }

    @DetectsRemoval(SafetyRule.SLOTS_COMMIT_IN_ORDER)
    void acknowledgesNeitherDuplicateNorLaterSlotBeforeEarlierSlot() {
        List<String> slotKeys = new ArrayList<>();
        bucket.setFaultScript(request -> request.key().contains("/slots/")
                        && slotKeys.add(request.key())
                        && request.key().equals(slotKeys.getFirst())
                ? Fault.HOLD
                : Fault.NONE);
        List<CompletableFuture<Void>> writes = new ArrayList<>();
        for (RequestId id : List.of(createRequestId("a", 1), createRequestId("a", 1), createRequestId("b", 1))) {
            writes.add(script.owner.writer.writeRows(SHARD, BatchCodec.encode(script.createUpserts(1, 1)), id));
            simulator.advanceTime(Duration.ofMillis(300));
        }

        assertThat(writes).noneMatch(CompletableFuture::isDone);
        assertThat(script.queryRows()).isEmpty();
        bucket.releaseHeldRequests();
        writes.forEach(simulator::waitForResult);
    }

    @Test
    void repeatsAnswerOfStatementThatChangedNothingAfterTakeover() {
        script.createTable();
        Supplier<Long> statement = () -> simulator
                .waitForResult(new SimulatedStatement(
                                script.cluster,
                                script.owner,
                                List.of(SHARD),
                                false,
                                createRequestId("producer", 1),
                                (_, _, snapshot) -> SimulatedStatement.createEvaluation(
                                        List.of(SHARD),
                                        Map.of(
                                                SHARD,
                                                script.cluster.table.changeRows(
                                                        snapshot.get(SHARD), id -> id == 1, _ -> Optional.empty()))))
                        .executeStatement(Duration.ZERO))
                .getRowCount();
        assertThat(statement.get()).isZero();
        script.upsertRows(1, 1);
        script.restartOwner();

        assertThat(statement.get()).isZero();
        assertThat(script.queryRows()).containsOnlyKeys(1L);
    }

    @Test
    void appliesEveryConcurrentIncrementOnce() {
        script.upsertRows(1, 1);
        Stream.generate(() -> script.changeRows(
                        SHARD, _ -> true, row -> Optional.of(new TestTable.Row(row.value(), row.counter() + 1))))
                .limit(50)
                .toList()
                .forEach(simulator::waitForResult);

        assertThat(script.queryRows()).containsEntry(1L, new TestTable.Row(1, 50));
    }

    @Test
    void finishesStatementUnderConstantConflictingWrites() {
        script.upsertRows(1, 1);
        CompletableFuture<Long> statement =
                script.changeRows(SHARD, _ -> true, Optional::of).thenApply(CommitOutcome::getRowCount);
        for (int index = 0; index < 900 && !statement.isDone(); index++) {
            var _ = script.owner.writer.writeRows(SHARD, BatchCodec.encode(script.createUpserts(index, 1)), null);
            simulator.advanceTime(Duration.ofMillis(5));
        }

        assertThat(statement).isCompletedWithValue(1L);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 60})
    void keepsShardsThroughStoreOutage(int outageSeconds) {
        script.upsertRows(1, 1);
        script.startNode("second");
        simulator.advanceTime(Duration.ofSeconds(2));
        // The lease outlasts an outage of 2 s only if that starts within 0.4 s of a renewal.
        String leaseKey = BucketLayout.getLeasePrefix(SimulatedCluster.GROUP_NAME) + script.owner.host.getNodeId();
        byte[] earlierLease = bucket.readObject(leaseKey).orElseThrow();
        script.waitUntil(
                () -> !Arrays.equals(earlierLease, bucket.readObject(leaseKey).orElseThrow()));
        bucket.setFaultScript(_ -> Fault.FAIL);
        simulator.advanceTime(Duration.ofSeconds(outageSeconds));
        assertThat(script.owner
                        .findSnapshot(SHARD)
                        .map(snapshot -> TestTable.readRows(simulator, snapshot))
                        .isPresent())
                .isEqualTo(outageSeconds == 2);
        bucket.releaseHeldRequests();
        simulator.advanceTime(Duration.ofSeconds(10));

        assertThat(script.queryRows()).isEqualTo(script.expectedRows);
    }

    @Test
    void sharesLogReadsAmongShardsOfDeadNode() {
        List<ShardId> shards = IntStream.range(1, 17)
                .mapToObj(index -> SHARD.toBuilder().setShardIndex(index).build())
                .toList();
        shards.forEach(shard -> script.createShard(shard, "tenant"));
        SimulatedNode successor = script.startNode("successor");
        shards.forEach(shard -> simulator.waitForResult(
                script.owner.writer.writeRows(shard, BatchCodec.encode(script.createUpserts(1, 1)), null)));
        assertFailsWith(ErrorCode.NOT_OWNER, () -> simulator.waitForResult(successor.acquireShard(SHARD)));
        script.owner.process.kill();
        List<String> readKeys = new ArrayList<>();
        bucket.setFaultScript(request -> {
            if (request.operation() == Operation.GET && request.key().contains("/slots/")) {
                readKeys.add(request.key());
            }
            return Fault.NONE;
        });
        simulator.waitUntil(
                () -> successor.host.getLiveNodes().size() == 1, Duration.ofSeconds(8), () -> "the lease is revoked");
        shards.stream().map(successor::acquireShard).toList().forEach(simulator::waitForResult);

        // The new leader reads the slots after the last checkpoint a second time.
        assertThat(readKeys).isNotEmpty().allMatch(key -> Collections.frequency(readKeys, key) <= 2);
        assertThat(shards)
                .allMatch(shard -> TestTable.readRows(simulator, successor.host.acquireSnapshot(shard))
                        .containsKey(1L));
    }

    @Test
    void restartsTakeoverWhoseManifestWasReadBeforeOwnersLastFlush() {
        script.upsertRows(1, 1);
        SimulatedNode successor = script.startNode("successor");
        String leaseKey = BucketLayout.getLeasePrefix(SimulatedCluster.GROUP_NAME) + script.owner.host.getNodeId();
        bucket.setFaultScript(request ->
                request.processName().equals("successor") && request.key().equals(leaseKey) ? Fault.HOLD : Fault.NONE);
        CompletableFuture<Void> acquisition = successor.acquireShard(SHARD);
        script.startNode("observer");
        simulator.advanceTime(Duration.ofSeconds(10));
        script.upsertRows(2, 2);
        script.owner.process.kill();
        script.waitUntil(() -> script.cluster.bucketChecker.isRevoked(script.owner.host.getNodeId()));
        bucket.releaseHeldRequests();
        simulator.waitForResult(acquisition);

        assertThat(TestTable.readRows(simulator, successor.host.acquireSnapshot(SHARD)))
                .isEqualTo(script.expectedRows);
    }

    @Test
    void endsNodeWhoseLeaseIsRevokedBeforeItsFirstWriteIsAnswered() {
        bucket.setFaultScript(request -> request.processName().equals("second") && request.operation() == Operation.PUT
                ? Fault.LOSE_RESPONSE
                : Fault.NONE);
        SimulatedNode node = script.cluster.startNode("second");
        simulator.advanceTime(Duration.ofSeconds(1));
        simulator.waitForResult(script.owner.host.refreshLiveNodes());
        script.waitUntil(() -> script.cluster.bucketChecker.isRevoked(node.host.getNodeId()));
        bucket.releaseHeldRequests();

        assertThat(simulator.waitForResult(node.host.getTermination())).isTrue();
        assertThat(node.host.isLeaseValid()).isFalse();
    }

    @Test
    void releasesShardThatCannotBeOpenedAndStillDropsIt() {
        script.upsertRows(1, 1);
        simulator.waitForResult(script.owner.host.releaseShard(SHARD));
        script.putObject(script.getLiveNames().getFirst(), new byte[40]);

        assertFailsWith(ErrorCode.CORRUPT_DATA, () -> simulator.waitForResult(script.owner.acquireShard(SHARD)));
        assertThat(script.getManifest().getOwnerId()).isEmpty();
        simulator.waitForResult(script.owner.host.dropShard(SHARD));
        assertFailsWith(ErrorCode.NOT_FOUND, () -> simulator.waitForResult(script.owner.acquireShard(SHARD)));
    }

    @Test
    void collectsDroppedShardAfterDroppingNodeCrashes() {
        script.upsertRows(1, 1);
        script.compactFully();
        script.upsertRows(1, 2);
        simulator.waitForResult(script.owner.host.dropShard(SHARD));
        script.owner.process.kill();
        script.startNode("second");
        simulator.advanceTime(COLLECTION_DURATION.multipliedBy(2));

        assertThat(script.listStoredFiles()).isEmpty();
        assertThat(script.cluster.bucketChecker.listGarbage()).isEmpty();
    }

    @Test
    void refusesWritesAtBoundAlsoAfterRestartUntilMergeInstalls() {
        script.upsertRows(1, LongStream.range(0, 940).toArray());
        script.upsertRows(2, 1);
        assertThatThrownBy(() -> script.upsertRows(3, 1)).isInstanceOfSatisfying(MergepoolException.class, error -> {
            assertThat(error.getCode()).isEqualTo(ErrorCode.RETRY_LATER);
            assertThat(error.getRetryAfter()).isPositive();
            assertThat(error).hasMessageContaining("941 rows, with 941 of the node's 1000 in use");
        });
        script.restartOwner();
        assertFailsWith(ErrorCode.RETRY_LATER, () -> script.upsertRows(3, 1));

        script.beginQueuedJob().installResult();
        script.upsertRows(3, 1);
        assertThat(script.queryRows()).isEqualTo(script.expectedRows);
    }

    @Test
    void sendsNoRequestForIdleShardBetweenSweeps() {
        script.upsertRows(1, 1);
        script.compactFully();
        simulator.advanceTime(COLLECTION_DURATION);
        Set<Operation> operations = EnumSet.noneOf(Operation.class);
        bucket.setFaultScript(request -> {
            if (!request.key().contains("/groups/")) {
                operations.add(request.operation());
            }
            return Fault.NONE;
        });
        simulator.advanceTime(COLLECTION_DURATION);

        assertThat(operations).containsOnly(Operation.LIST);
    }

    @Test
    void givesSecondTenantSlotWhileLongJobsHoldAll() {
        script.cluster.startScheduler();
        script.cluster.startExecutor("executor", 4);
        simulator.waitForResult(script.owner.host.submitSyntheticJobs(SyntheticJobs.newBuilder()
                .setTenantName("burst")
                .setJobCount(10_000)
                .setJobSeconds(180)
                .setDurationSeconds(600)
                .build()));
        simulator.advanceTime(Duration.ofSeconds(5));
        script.upsertRows(1, 1);

        assertThat(simulator.runUntil(
                        () -> script.cluster.bucketChecker.getInstallCount() == 1, Duration.ofSeconds(30)))
                .isTrue();
    }

    @Test
    void runsSyntheticAndDelayedJobsThroughPool() {
        script.cluster.startScheduler();
        SimulatedExecutor executor = script.cluster.startExecutor("executor", 2);
        simulator.waitForResult(script.owner.host.submitSyntheticJobs(SyntheticJobs.newBuilder()
                .setTenantName("tenant")
                .setJobCount(1000)
                .setJobSeconds(2)
                .setDurationSeconds(20)
                .build()));
        simulator.advanceTime(Duration.ofSeconds(25));
        assertThat(simulator.getEventCounts().get("report COMPLETED accepted")).isBetween(10L, 22L);
        assertThat(executor.worker.getBusySlotCount()).isZero();

        simulator.waitForResult(script.owner.host.delayJobs(
                JobDelay.newBuilder().setJobCount(1).setJobSeconds(30).build()));
        script.upsertRows(1, 1);
        simulator.advanceTime(Duration.ofSeconds(28));
        assertThat(script.cluster.bucketChecker.getInstallCount()).isZero();
        script.waitUntil(() -> script.cluster.bucketChecker.getInstallCount() == 1);
    }

    @Test
    void continuesRequestedFullMergeAfterRestart() {
        ScriptedCluster merging = new ScriptedCluster();
        merging.upsertRows(1, 1, 2, 3);
        merging.compactFully();
        merging.upsertRows(2, 1);
        merging.beginDeltaMerge().installResult();
        merging.requestCompaction(true);

        merging.restartOwner();

        merging.beginQueuedJob().installResult();
        assertThat(merging.getLiveNames()).hasSize(1);
        merging.waitUntil(() -> merging.getManifest().getFullMergeTargetSequence() == 0);
    }
}
