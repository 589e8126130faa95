package io.mergepool.simulation;

import static io.mergepool.simulation.ScriptedCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableMap;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.write.BacklogBound;
import io.mergepool.shard.write.TakeoverReserve;
import io.mergepool.testsupport.DetectsRemoval;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Records with rows in two tables. The first node leads the stream and owns one shard, and the second owns the other. */
class AtomicAdmissionTest {
    private static final ShardId OTHER_SHARD =
            ShardId.newBuilder().setTableId(2).build();

    private final ScriptedCluster script = new ScriptedCluster(new BacklogBound(1000, 1L << 30, 10_000));
    private final Simulator simulator = script.simulator;
    private final SimulatedNode first = script.owner;
    private final SimulatedNode second = script.startNode("second");
    private long nextId;

    @BeforeEach
    void createOtherShard() {
        createShard(OTHER_SHARD);
        simulator.waitForResult(second.acquireShard(OTHER_SHARD));
        simulator.advanceTime(Duration.ofSeconds(1));
    }

    private ShardId createShard(ShardId shard) {
        simulator.waitForResult(first.host.createShard(shard, "tenant", "table", script.cluster.table.schema()));
        return shard;
    }

    private ShardId createUnownedShard() {
        return createShard(ShardId.newBuilder().setTableId(3).build());
    }

    private byte[] createRows(int rowCount) {
        nextId += rowCount;
        return BatchCodec.encode(script.createUpserts(
                1, LongStream.range(nextId - rowCount, nextId).toArray()));
    }

    private CompletableFuture<CommitOutcome> commitRows(int rowCount, int otherRowCount) {
        return first.writer.commitRows(
                ImmutableMap.of(SHARD, createRows(rowCount), OTHER_SHARD, createRows(otherRowCount)), null);
    }

    private int countRows(SimulatedNode owner, ShardId shard) {
        simulator.waitForResult(owner.host.awaitAcknowledgedWrites(List.of(shard)));
        return TestTable.readRows(simulator, owner.host.acquireSnapshot(shard)).size();
    }

    private void assertRowCounts(int expectedCount, int expectedOtherCount) {
        simulator.advanceTime(Duration.ofSeconds(2));
        assertThat(List.of(countRows(first, SHARD), countRows(second, OTHER_SHARD)))
                .containsExactly(expectedCount, expectedOtherCount);
    }

    private void assertFails(CompletableFuture<?> commit, ErrorCode expectedCode) {
        assertThatThrownBy(() -> simulator.waitForResult(commit))
                .matches(error -> MergepoolException.hasCode(error, expectedCode));
    }

    private Duration measureLatency(CompletableFuture<?> commit) {
        long startNanos = simulator.loop.getNanoTime();
        simulator.waitForResult(commit);
        return Duration.ofNanos(simulator.loop.getNanoTime() - startNanos);
    }

    @DetectsRemoval(SafetyRule.RECORD_IS_LOGGED_WHOLE)
    void fullOwnerRefusesWholeRecord() {
        simulator.waitForResult(commitRows(1, 900));

        assertFails(commitRows(10, 100), ErrorCode.RETRY_LATER);

        assertRowCounts(1, 900);
    }

    /** A leader that cannot read its record may have been replaced, and then does not know which requests are committed. */
    @DetectsRemoval(SafetyRule.OWNER_REFUSAL_NEEDS_LEADER_LEASE)
    void holdsRefusalOfOwnerUntilLeaseIsConfirmed() {
        simulator.waitForResult(commitRows(1, 900));
        script.cluster.bucket.setFaultScript(request ->
                LogDamage.isRecordKey(request.key()) ? SimulatedBucket.Fault.HOLD : SimulatedBucket.Fault.NONE);
        simulator.advanceTime(Duration.ofMillis(1700));

        CompletableFuture<CommitOutcome> commit = commitRows(10, 100);
        simulator.advanceTime(Duration.ofMillis(300));

        assertThat(commit).isNotDone();
        script.cluster.bucket.releaseHeldRequests();
        assertFails(commit, ErrorCode.RETRY_LATER);
    }

    /** The simulator fails if the local owner and the leader exchange the demand and its grant without any delay. */
    @Test
    void repeatsNoDemandOfRecordWhoseRefusalWaitsForStore() {
        long position = simulator.waitForResult(first.host.readCommitPosition(0));
        Function<Integer, CommitRequest> createStatement = rowCount -> {
            CommitRequest.Builder request =
                    first.writer.createRequest(Map.of(SHARD, createRows(rowCount)), null).toBuilder();
            request.getReadSetBuilder()
                    .setPosition(position)
                    .setStatementId(rowCount)
                    .addTables(SimulatedStatement.createRead(SHARD));
            return request.build();
        };

        // The first exceeds the shard's credit, and the second overtakes it.
        CompletableFuture<CommitOutcome> large = first.host.commitRecord(0, createStatement.apply(950), _ -> {});
        CompletableFuture<CommitOutcome> small = first.host.commitRecord(0, createStatement.apply(1), _ -> {});

        simulator.waitForResult(small);
        assertThatThrownBy(() -> simulator.waitForResult(large)).matches(SimulatedStatement::isConflict);
        assertRowCounts(1, 0);
    }

    @Test
    void releasesGrantsOfRefusedRecords() {
        simulator.waitForResult(commitRows(1, 900));
        for (int index = 0; index < 10; index++) {
            assertFails(commitRows(900, 100), ErrorCode.RETRY_LATER);
        }

        simulator.waitForResult(commitRows(900, 1));

        assertRowCounts(901, 901);
    }

    @DetectsRemoval(SafetyRule.GRANT_WAITS_FOR_LOWER_ROOM)
    void concurrentGrantsStayWithinBound() {
        List<CompletableFuture<CommitOutcome>> commits =
                Stream.generate(() -> commitRows(1, 400)).limit(5).toList();

        assertRowCounts(2, 800);
        assertThat(commits)
                .filteredOn(CompletableFuture::isCompletedExceptionally)
                .hasSize(3);
    }

    @Test
    void admitsOneOversizedRecordAcrossShardsOfOneOwner() {
        ShardId thirdShard = createUnownedShard();
        simulator.waitForResult(first.acquireShard(thirdShard));

        simulator.waitForResult(
                first.writer.commitRows(ImmutableMap.of(SHARD, createRows(1500), thirdShard, createRows(1500)), null));

        assertThat(countRows(first, SHARD) + countRows(first, thirdShard)).isEqualTo(3000);
        assertFails(commitRows(1, 1), ErrorCode.RETRY_LATER);
    }

    @Test
    void recordWithoutCreditDoesNotWaitForPeriodicFetch() {
        for (int index = 0; index < 20; index++) {
            simulator.advanceTime(Duration.ofMillis(1013));
            Duration latency = measureLatency(commitRows(1, 900).exceptionally(_ -> null));

            // Each is refused but the first, so it needs only messages, of at most 3 ms each. An idle owner fetches
            // every 100 ms.
            assertThat(latency).isLessThan(Duration.ofMillis(index == 0 ? 150 : 25));
        }
    }

    @Test
    void deadOwnerRefusesNothingWithinItsRoom() {
        second.process.kill();

        simulator.waitForResult(commitRows(5, 600));
        assertFails(commitRows(7, 600), ErrorCode.UNAVAILABLE);

        simulator.waitForResult(first.acquireShard(OTHER_SHARD));
        assertThat(List.of(countRows(first, SHARD), countRows(first, OTHER_SHARD)))
                .containsExactly(5, 600);
    }

    @Test
    void recordWaitsForUnattachedShardAndDelaysNoOther() {
        ShardId newShard = createUnownedShard();
        CompletableFuture<?> waitingCommit =
                first.writer.commitRows(ImmutableMap.of(SHARD, createRows(2), newShard, createRows(3)), null);

        assertThat(measureLatency(commitRows(1, 1))).isLessThan(Duration.ofMillis(100));
        assertRowCounts(1, 1);

        simulator.waitForResult(second.acquireShard(newShard));
        simulator.waitForResult(waitingCommit);
        assertThat(List.of(countRows(first, SHARD), countRows(second, newShard)))
                .containsExactly(3, 3);
    }

    @DetectsRemoval(SafetyRule.REFUSED_RECORD_IS_NEVER_LOGGED)
    void refusedRecordStaysOutWhenItsCauseEnds() {
        second.host.setTakeoverReserve(TakeoverReserve.HALF);
        simulator.waitForResult(commitRows(1, 450));
        assertFails(commitRows(1, 300), ErrorCode.RETRY_LATER);

        second.host.setTakeoverReserve(TakeoverReserve.NONE);
        simulator.advanceTime(Duration.ofMillis(300));
        second.process.pause(false);
        simulator.advanceTime(Duration.ofMillis(450));
        second.process.resume();

        assertRowCounts(1, 450);
    }

    @DetectsRemoval(SafetyRule.REFUSAL_AFTER_UNKNOWN_OUTCOME_IS_UNAVAILABLE)
    void refusalAfterLostCallIsUnavailable() {
        simulator.waitForResult(commitRows(900, 1));
        script.cluster.network.blockLink("second", "first");
        CompletableFuture<?> commit = second.writer.commitRows(Map.of(SHARD, createRows(100)), null);
        script.cluster.network.unblockAllLinks();

        assertFails(commit, ErrorCode.UNAVAILABLE);
        assertThat(commit.exceptionNow()).hasMessageContaining("at its bound");
    }

    @DetectsRemoval(SafetyRule.WAITING_RECORD_OF_REVOKED_SENDER_IS_REFUSED)
    void waitingRecordEndsWithItsSendersLease() {
        ShardId newShard = createUnownedShard();
        var _ = second.writer.commitRows(Map.of(newShard, createRows(1)), null);
        simulator.waitForResult(second.host.stop());
        simulator.waitForResult(first.host.refreshLiveNodes());

        simulator.waitForResult(first.acquireShard(newShard));
        simulator.advanceTime(Duration.ofSeconds(2));

        assertThat(countRows(first, newShard)).isZero();
    }

    @Test
    void statementsOnManyShardsAndWideRecordsDoNotStarveEachOther() {
        ScriptedCluster large = new ScriptedCluster();
        large.owner.backgroundDelay = () -> Duration.ofMillis(1);
        Map<ShardId, byte[]> rowsByShard = new LinkedHashMap<>();
        long[] statementCounts = new long[12];
        for (int index = 0; index < statementCounts.length; index++) {
            ShardId shard = OTHER_SHARD.toBuilder().setShardIndex(index).build();
            large.createShard(shard, "tenant");
            large.simulator.waitForResult(
                    large.owner.writer.writeRows(shard, BatchCodec.encode(large.createUpserts(0, 1, 2, 3)), null));
            rowsByShard.put(shard, BatchCodec.encode(large.createUpserts(0, 0)));
            LongStream.of(1, 2, 3).forEach(id -> repeatUpdate(large, shard, id, statementCounts));
        }
        Arrays.fill(statementCounts, 0);

        for (int index = 0; index < 20; index++) {
            CompletableFuture<?> commit = large.owner.writer.commitRows(rowsByShard, null);
            large.simulator.advanceTime(Duration.ofSeconds(1));
            assertThat(commit).isCompleted();
        }
        assertThat(LongStream.of(statementCounts).min().orElseThrow()).isGreaterThan(20);
    }

    private static void repeatUpdate(ScriptedCluster target, ShardId shard, long id, long[] statementCounts) {
        var _ = target.changeRows(shard, rowId -> rowId == id, row -> Optional.of(row.incrementValue()))
                .thenRun(() -> {
                    statementCounts[shard.getShardIndex()]++;
                    repeatUpdate(target, shard, id, statementCounts);
                });
    }
}
