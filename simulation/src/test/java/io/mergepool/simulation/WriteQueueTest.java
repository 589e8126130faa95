package io.mergepool.simulation;

import static io.mergepool.simulation.ScriptedCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.ErrorReason;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.RequestId;
import io.mergepool.testsupport.DetectsRemoval;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Positions in the leader's queue, and the end of what a sender has abandoned. All durations are in virtual time. */
class WriteQueueTest extends BulkScenario {
    /** Gives a priority of two minutes. */
    private static final Duration LONG_EVALUATION = Duration.ofMinutes(1);

    /** Returns a statement that reads the shard, and sets the row {@code id} to {@code value}. */
    private SimulatedStatement createStatement(SimulatedNode node, RequestId requestId, long value, long id) {
        script.createTable();
        return new SimulatedStatement(
                script.cluster,
                node,
                List.of(SHARD),
                true,
                requestId,
                (_, _, _) -> SimulatedStatement.createEvaluation(
                        List.of(SHARD), Map.of(SHARD, script.createUpserts(value, id))));
    }

    private SimulatedStatement createStatement(SimulatedNode node, long value) {
        return createStatement(node, node.writer.createRequestId(), value, 1);
    }

    private SimulatedStatement createStatement(long value) {
        return createStatement(script.owner, value);
    }

    private CommitRequest evaluateStatement(SimulatedStatement statement, Duration evaluationTime) {
        CompletableFuture<CommitRequest> request = statement.evaluateStatement(evaluationTime);
        simulator.advanceTime(evaluationTime);
        return simulator.waitForResult(request);
    }

    private SimulatedStatement acquirePriority(SimulatedStatement statement) {
        CommitRequest request = evaluateStatement(statement, LONG_EVALUATION);
        script.upsertRows(0, 1);
        assertConflict(() -> simulator.waitForResult(statement.commitRequest(request)));
        return statement;
    }

    private static MergepoolException getError(CompletableFuture<?> call) {
        return GrpcErrors.toMergepoolException(call.exceptionNow());
    }

    /** The node keeps its lease, and does not replace the leader. */
    private void isolateNode(SimulatedNode node) {
        node.host.setIsolated(true);
        script.cluster.network.blockLink(node.process.getName(), script.owner.process.getName());
    }

    private static void cancelRequest() {
        throw new MergepoolException(ErrorCode.UNAVAILABLE, "The client cancelled the request");
    }

    @DetectsRemoval(SafetyRule.REQUEST_KEEPS_ITS_QUEUE_POSITION)
    void repeatedAttemptPrecedesRequestsThatArrivedAfterItsFirstAttempt() {
        SimulatedStatement first = acquirePriority(createStatement(1));
        RequestId requestId = script.owner.writer.createRequestId();
        SimulatedStatement abandoned = createStatement(script.owner, requestId, 2, 1);
        CompletableFuture<?> abandonedCall = abandoned.executeStatement(Duration.ZERO);
        simulator.advanceTime(Duration.ofSeconds(1));
        CompletableFuture<?> laterCall = createStatement(3).executeStatement(Duration.ZERO);
        abandoned.setCancellationCheck(WriteQueueTest::cancelRequest);
        simulator.advanceTime(Duration.ofSeconds(20));
        assertThat(abandonedCall).isCompletedExceptionally();

        var _ = createStatement(script.owner, requestId, 2, 1).executeStatement(Duration.ZERO);
        simulator.advanceTime(Duration.ofSeconds(1));
        simulator.waitForResult(first.executeStatement(Duration.ZERO));
        simulator.waitForResult(laterCall);
        simulator.advanceTime(Duration.ofSeconds(1));

        assertThat(readRows().get(1L).value()).isEqualTo(3);
    }

    @Test
    void attemptWaitsForNoOtherAttemptOfItsRequest() {
        RequestId requestId = script.owner.writer.createRequestId();
        acquirePriority(createStatement(script.owner, requestId, 1, 1));

        CompletableFuture<?> repeat =
                createStatement(script.owner, requestId, 1, 1).executeStatement(Duration.ZERO);
        simulator.advanceTime(Duration.ofSeconds(2));

        assertThat(repeat).isCompleted();
    }

    @DetectsRemoval(SafetyRule.QUEUED_RECORD_ENDS_AT_ITS_DEADLINE)
    void queuedStatementEndsAtItsDeadline() {
        acquirePriority(createStatement(1));

        CompletableFuture<?> call =
                createStatement(2).setTimeout(Duration.ofSeconds(5)).executeStatement(Duration.ZERO);
        simulator.advanceTime(Duration.ofSeconds(4));
        assertThat(call).isNotDone();
        simulator.advanceTime(Duration.ofSeconds(3));

        assertThat(call).isCompletedExceptionally();
        assertThat(getError(call).getCode()).isEqualTo(ErrorCode.RETRY_LATER);
    }

    @DetectsRemoval(SafetyRule.PRIORITY_OF_SILENT_SENDER_ENDS)
    void priorityEndsWhenItsSenderIsCutOff() {
        SimulatedNode sender = script.startNode("sender");
        acquirePriority(createStatement(sender, 1));
        CompletableFuture<?> call = createStatement(2).executeStatement(Duration.ZERO);
        simulator.advanceTime(Duration.ofSeconds(20));
        assertThat(call).isNotDone();

        isolateNode(sender);
        simulator.advanceTime(Duration.ofSeconds(6));

        assertThat(call).isCompleted();
    }

    @DetectsRemoval(SafetyRule.BEGIN_RECORD_OF_SILENT_COORDINATOR_ENDS)
    void beginRecordEndsWhenItsCoordinatorIsCutOff() {
        SimulatedNode sender = script.startNode("sender");
        var _ = new Bulk(sender).stageUpserts(1, 1).commitRows();
        long firstBeginSlot = script.getManifest().getBulk().getBeginSlot();
        CompletableFuture<CommitOutcome> outcome =
                new Bulk(script.owner).stageUpserts(2, 2).commitRows();
        simulator.advanceTime(Duration.ofSeconds(40));
        assertThat(script.getManifest().getBulk().getBeginSlot()).isEqualTo(firstBeginSlot);

        isolateNode(sender);
        expectUpserts(2, 2);
        runJobsUntilDone(outcome);

        assertThat(readRows()).isEqualTo(script.expectedRows);
    }

    /** Its first sort waits 100 s for the pool, and is refused for a small statement. The pool does not start the second one. */
    private void awaitSecondSortOfBulkStatement(SimulatedNode sender) {
        var _ = createStatement(sender, 1).setUsesBulkCommit(true).executeStatement(Duration.ZERO);
        simulator.advanceTime(Duration.ofSeconds(100));
        long firstBeginSlot = script.getManifest().getBulk().getBeginSlot();
        simulator.waitForResult(createStatement(2).executeStatement(Duration.ZERO));
        beginBulkJob().uploadOutputs().reportResult();
        script.waitUntil(() -> script.getManifest().getBulk().getBeginSlot() > firstBeginSlot);
    }

    @Test
    void priorityOfBulkStatementEndsAfterTwiceItsEarlierWait() {
        awaitSecondSortOfBulkStatement(script.owner);

        CompletableFuture<?> call = createStatement(3).executeStatement(Duration.ZERO);
        simulator.advanceTime(Duration.ofSeconds(190));
        assertThat(call).isNotDone();
        simulator.advanceTime(Duration.ofSeconds(20));

        assertThat(call).isCompleted();
    }

    @DetectsRemoval(SafetyRule.PRIORITY_OF_SILENT_SENDER_ENDS)
    void priorityOfBulkStatementEndsWhenItsCoordinatorIsCutOff() {
        SimulatedNode sender = script.startNode("sender");
        awaitSecondSortOfBulkStatement(sender);
        CompletableFuture<?> call = createStatement(3).executeStatement(Duration.ZERO);
        simulator.advanceTime(Duration.ofSeconds(20));
        assertThat(call).isNotDone();

        isolateNode(sender);
        simulator.advanceTime(Duration.ofSeconds(12));

        assertThat(call).isCompleted();
    }

    @DetectsRemoval(SafetyRule.WAIT_FOR_BULK_COMMIT_DELAYS_NO_STATEMENT)
    void statementWaitsForNoBulkCommitWhilePoolIsDown() {
        script.createTable();
        var _ = new Bulk(script.owner).stageUpserts(1, 1).commitRows();
        var _ = createStatement(2).setUsesBulkCommit(true).executeStatement(Duration.ZERO);
        simulator.advanceTime(Duration.ofSeconds(5));

        CompletableFuture<?> call = createStatement(3).executeStatement(Duration.ZERO);
        simulator.advanceTime(Duration.ofSeconds(1));

        assertThat(call).isCompleted();
    }

    @DetectsRemoval(SafetyRule.BLIND_BULK_COMMIT_CONFLICTS_WITH_WRITE)
    void refusesStatementWhoseTableABulkIngestHasWritten() {
        SimulatedStatement statement = createStatement(1);
        CommitRequest request = evaluateStatement(statement, Duration.ZERO);
        expectUpserts(2, 1);
        runJobsUntilDone(new Bulk(script.owner).stageUpserts(2, 1).commitRows());

        assertConflict(() -> simulator.waitForResult(statement.commitRequest(request)));
    }

    @DetectsRemoval(SafetyRule.REPEAT_GETS_NO_BEGIN_RECORD)
    void repeatOfBulkIngestNeedsNoPool() {
        Bulk first = new Bulk(script.owner).stageUpserts(2, 1);
        Bulk repeat = new Bulk(script.owner).stageUpserts(2, 1);
        repeat.header.setRecord(first.header.getRecord());
        CompletableFuture<CommitOutcome> firstOutcome = first.commitRows();
        CompletableFuture<CommitOutcome> repeatOutcome = repeat.commitRows();

        expectUpserts(2, 1);
        beginBulkJob().installResult();

        assertThat(simulator.waitForResult(repeatOutcome)).isEqualTo(simulator.waitForResult(firstOutcome));
    }

    @Test
    void transactionEndsOnlyAtCommonKey() {
        SimulatedStatement sameKey = createStatement(1).useTransactionPolicy();
        SimulatedStatement otherKey = createStatement(script.owner, script.owner.writer.createRequestId(), 1, 2)
                .useTransactionPolicy();
        CompletableFuture<?> sameKeyCall = sameKey.executeStatement(Duration.ofSeconds(1));
        CompletableFuture<?> otherKeyCall = otherKey.executeStatement(Duration.ofSeconds(1));
        simulator.advanceTime(Duration.ofMillis(500));

        simulator.waitForResult(createStatement(2).executeStatement(Duration.ZERO));
        simulator.waitForResult(otherKeyCall);

        assertThat(getError(sameKeyCall).getReason()).isEqualTo(ErrorReason.KEY_CONFLICT);
    }
}
