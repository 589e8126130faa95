package io.mergepool.simulation;

import static io.mergepool.simulation.ScriptedCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.ErrorReason;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.ShardId;
import io.mergepool.protocol.TableRead;
import io.mergepool.shard.write.BacklogBound;
import io.mergepool.testsupport.DetectsRemoval;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The leader's work for waiting records, and the order in which they go on. */
class LeaderFairnessTest {
    private static final ShardId QUIET_SHARD =
            ShardId.newBuilder().setTableId(2).build();
    private static final Duration LONG_PRIORITY = Duration.ofMinutes(1);

    private ScriptedCluster script = new ScriptedCluster();

    /** Returns a statement that reads the rows {@code readIds} by key, and writes the rows {@code writtenIds}. */
    private SimulatedStatement createStatement(long[] readIds, long... writtenIds) {
        List<TableRead> reads = LongStream.of(readIds)
                .mapToObj(id -> SimulatedStatement.createRead(SHARD).toBuilder()
                        .addKeyHashes(script.cluster.table.computeKeyHash(id))
                        .build())
                .toList();
        script.createTable();
        return new SimulatedStatement(
                script.cluster,
                script.owner,
                List.of(SHARD),
                false,
                script.owner.writer.createRequestId(),
                (_, _, _) -> {
                    SimulatedStatement.Evaluation evaluation = SimulatedStatement.createEvaluation(
                            List.of(SHARD), Map.of(SHARD, script.createUpserts(1, writtenIds)));
                    return new SimulatedStatement.Evaluation(evaluation.changes(), evaluation.outcome(), reads);
                });
    }

    private SimulatedStatement createUpdate(long id) {
        return createStatement(new long[] {id}, id);
    }

    private CommitRequest evaluateStatement(SimulatedStatement statement) {
        return script.simulator.waitForResult(statement.evaluateStatement(Duration.ofMillis(100)));
    }

    private CompletableFuture<?> sendRecord(CommitRequest request) {
        return script.owner.host.commitRecord(0, request, _ -> {});
    }

    /** Gives {@code statement} a priority for {@link #LONG_PRIORITY}, through a conflict on the row {@code id}. */
    private void acquirePriority(SimulatedStatement statement, long id) {
        CommitRequest.Builder request = evaluateStatement(statement).toBuilder();
        request.getReadSetBuilder().setPriorityMillis(LONG_PRIORITY.toMillis()).setDelaysBlindWrites(false);
        script.upsertRows(0, id);
        CompletableFuture<?> call = statement.commitRequest(request.build());
        script.waitUntil(call::isDone);
        assertThat(call.exceptionNow()).matches(SimulatedStatement::isConflict);
    }

    private void waitForAll(List<? extends CompletableFuture<?>> calls) {
        calls.forEach(script.simulator::waitForResult);
    }

    private long getRetryCount() {
        return (long)
                script.owner.metrics.counter("mergepool.wal.commit.retries").count();
    }

    @Test
    void endOfPriorityRetriesNoRecordThatWaitsForAnother() {
        int statementCount = 100;
        List<SimulatedStatement> others = LongStream.rangeClosed(1, statementCount)
                .mapToObj(this::createUpdate)
                .toList();
        for (int index = 0; index < statementCount; index++) {
            acquirePriority(others.get(index), index + 1);
        }
        acquirePriority(createUpdate(0), 0);
        List<? extends CompletableFuture<?>> waitingCalls = Stream.generate(
                        () -> createUpdate(0).executeStatement(Duration.ZERO))
                .limit(statementCount)
                .toList();
        script.simulator.advanceTime(Duration.ofSeconds(1));
        long startRetryCount = getRetryCount();
        long startNanos = script.simulator.loop.getNanoTime();

        waitForAll(others.stream()
                .map(statement -> statement.executeStatement(Duration.ZERO))
                .toList());

        long tickCount = Duration.ofNanos(script.simulator.loop.getNanoTime() - startNanos)
                        .dividedBy(Duration.ofMillis(100))
                + 1;
        assertThat(waitingCalls).noneMatch(CompletableFuture::isDone);
        assertThat(tickCount).isLessThan(statementCount / 10);
        assertThat(getRetryCount() - startRetryCount).isLessThanOrEqualTo((tickCount + 1) * statementCount);
    }

    @Test
    void manyReadsOfTransactionEvictNoAccess() {
        script = new ScriptedCluster(new BacklogBound(1_000_000, 2 << 20, 10_000));
        CommitRequest concurrentUpdate = evaluateStatement(createUpdate(1000));

        script.simulator.waitForResult(
                createStatement(LongStream.range(0, 500).toArray(), 0).executeStatement(Duration.ZERO));

        script.simulator.waitForResult(sendRecord(concurrentUpdate));
    }

    @Test
    void abandonedRecordKeepsNoPriorityForAnEvaluation() {
        SimulatedStatement first = createUpdate(0);
        acquirePriority(first, 0);
        CommitRequest.Builder request = evaluateStatement(createUpdate(0)).toBuilder();
        request.getReadSetBuilder().setPriorityMillis(LONG_PRIORITY.toMillis());
        CompletableFuture<?> abandonedCall = script.owner.host.commitRecord(0, request.build(), _ -> {
            throw new MergepoolException(ErrorCode.UNAVAILABLE, "The client has cancelled the call");
        });
        script.waitUntil(abandonedCall::isDone);
        script.simulator.waitForResult(first.executeStatement(Duration.ZERO));

        CompletableFuture<?> update = createUpdate(0).executeStatement(Duration.ZERO);

        assertThat(script.simulator.runUntil(update::isDone, Duration.ofSeconds(2)))
                .isTrue();
    }

    private void repeatUpdate(long id) {
        var _ = createUpdate(id).executeStatement(Duration.ofMillis(20)).thenRun(() -> repeatUpdate(id));
    }

    private CommitRequest evaluateTransaction(SimulatedStatement statement) {
        return evaluateStatement(statement.useTransactionPolicy());
    }

    private static boolean isKeyConflict(Throwable error) {
        return GrpcErrors.toMergepoolException(error).getReason() == ErrorReason.KEY_CONFLICT;
    }

    @Test
    void transactionWaitsForNoLaterStatement() {
        for (int index = 0; index < 5; index++) {
            repeatUpdate(0);
        }
        script.simulator.advanceTime(Duration.ofSeconds(1));

        CompletableFuture<?> commit = sendRecord(evaluateTransaction(createUpdate(0)));

        assertThat(script.simulator.runUntil(commit::isDone, Duration.ofSeconds(5)))
                .isTrue();
        assertThat(commit.exceptionNow()).matches(LeaderFairnessTest::isKeyConflict);
    }

    /** Returns a statement whose record fills the budget for large records of {@link #restartWithSmallCapacity}. */
    private SimulatedStatement createLargeStatement() {
        return createStatement(new long[0], LongStream.range(0, 300).toArray());
    }

    private void restartWithSmallCapacity() {
        script.leaderCapacityBytes = 64 << 10;
        script.restartOwner();
    }

    @DetectsRemoval(SafetyRule.QUEUED_STATEMENT_HOLDS_NO_BUDGET)
    void queuedStatementsLeaveTheBudgetToEarlierOneAndToFeed() {
        restartWithSmallCapacity();
        SimulatedStatement first = createLargeStatement();
        acquirePriority(first, 0);
        List<? extends CompletableFuture<?>> laterCalls = Stream.generate(
                        () -> createLargeStatement().executeStatement(Duration.ZERO))
                .limit(5)
                .toList();
        script.simulator.advanceTime(Duration.ofMillis(300));
        CompletableFuture<?> write = script.commitRows(
                script.createUpserts(1, LongStream.range(300, 600).toArray()));
        script.simulator.advanceTime(Duration.ofMillis(300));
        assertThat(write).isCompleted();
        script.simulator.advanceTime(Duration.ofSeconds(41));
        assertThat(laterCalls).noneMatch(CompletableFuture::isDone);

        CompletableFuture<?> calls = script.commitRows(
                        script.createUpserts(1, LongStream.range(300, 600).toArray()))
                .thenCompose(_ -> first.executeStatement(Duration.ZERO));

        assertThat(script.simulator.runUntil(calls::isDone, Duration.ofSeconds(3)))
                .isTrue();
        assertThat(calls).isCompleted();
        waitForAll(laterCalls);
        assertThat(script.simulator.getEventCounts()).containsEntry("statement conflict", 1L + laterCalls.size());
    }

    @Test
    void transactionBeyondTheWindowEndsAtItsFirstConflict() {
        restartWithSmallCapacity();
        for (int index = 0; index < 5; index++) {
            repeatUpdate(0);
        }
        script.simulator.advanceTime(Duration.ofSeconds(1));

        CompletableFuture<?> commit = sendRecord(evaluateTransaction(createLargeStatement()));

        assertThat(script.simulator.runUntil(commit::isDone, Duration.ofSeconds(5)))
                .isTrue();
        assertThat(commit.exceptionNow()).matches(LeaderFairnessTest::isKeyConflict);
    }

    private CompletableFuture<?> commitRow(SimulatedNode sender, ShardId shard, int nameLength) {
        RowBatch row = new RowBatchBuilder(script.cluster.table.schema().getColumnTypes())
                .appendUpsert(0L, 1L, "n".repeat(nameLength), 1L, 0L)
                .build();
        return sender.writer.commitRows(Map.of(shard, BatchCodec.encode(row)), null);
    }

    private boolean hasRow(ShardId shard) {
        return !TestTable.readRows(script.simulator, script.owner.host.acquireSnapshot(shard))
                .isEmpty();
    }

    @Test
    void fetchDeliversSmallSectionBeforeAllSectionsOfOtherTenant() {
        SimulatedNode leader = script.owner;
        script.owner = script.startNode("second");
        List<ShardId> busyShards = IntStream.range(0, 32)
                .mapToObj(index -> ShardId.newBuilder().setTableId(10 + index).build())
                .toList();
        busyShards.forEach(shard -> script.createShard(shard, "busy"));
        script.createShard(QUIET_SHARD, "quiet");
        script.cluster.network.setLatency(Duration.ofMillis(200));
        script.simulator.advanceTime(Duration.ofSeconds(1));
        waitForAll(busyShards.stream()
                .map(shard -> commitRow(leader, shard, 1 << 20))
                .toList());

        script.simulator.waitForResult(commitRow(leader, QUIET_SHARD, 1));
        script.waitUntil(() -> hasRow(QUIET_SHARD));

        assertThat(busyShards.stream().filter(this::hasRow)).hasSizeLessThanOrEqualTo(busyShards.size() / 2);
    }

    /** No owner may decode the rows. */
    private CompletableFuture<?> commitOpaqueRows(SimulatedNode sender, ShardId shard, int sizeBytes) {
        CommitRequest.Builder request =
                sender
                        .writer
                        .createRequest(Map.of(shard, BatchCodec.encode(script.createUpserts(1, 1))), null)
                        .toBuilder();
        request.getWritesBuilder(0).getBatchesBuilder(0).setRows(ByteString.copyFrom(new byte[sizeBytes]));
        return sender.host.commitRecord(0, request.build(), _ -> {});
    }

    @Test
    void smallRecordPassesOtherTenantsRecordsThatWaitForTheStore() {
        SimulatedNode leader = script.owner;
        script.createShard(QUIET_SHARD, "quiet");
        script.simulator.waitForResult(leader.host.releaseShard(SHARD));
        script.simulator.waitForResult(leader.host.releaseShard(QUIET_SHARD));
        script.acquireOnNewNode("second");
        script.simulator.waitForResult(script.owner.acquireShard(QUIET_SHARD));
        script.simulator.advanceTime(Duration.ofSeconds(1));
        script.owner.process.kill();
        script.cluster.bucket.setResponseDelay(
                leader.process.getName(), Duration.ofMillis(200), key -> key.contains("/slots/"));
        var _ = commitOpaqueRows(leader, SHARD, 64 << 20);
        script.simulator.advanceTime(Duration.ofMillis(20));
        List<? extends CompletableFuture<?>> busyWrites = Stream.generate(
                        () -> commitOpaqueRows(leader, SHARD, 32 << 20))
                .limit(3)
                .toList();
        script.simulator.advanceTime(Duration.ofMillis(20));

        script.simulator.waitForResult(commitOpaqueRows(leader, QUIET_SHARD, 100));

        assertThat(busyWrites.getLast()).isNotDone();
    }
}
