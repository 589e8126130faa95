package io.mergepool.simulation;

import static io.mergepool.simulation.ScriptedCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.common.SafetyRule;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.write.BacklogBound;
import io.mergepool.testsupport.DetectsRemoval;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Statements whose snapshot precedes a change of leader. The owner leads the stream, and another node sends them. */
class AccessHistoryTest {
    private static final ShardId OTHER_SHARD =
            ShardId.newBuilder().setTableId(2).build();

    /** The leader keeps 256 KiB of blind upserts, of which it hands over 128 KiB. */
    private final ScriptedCluster script = new ScriptedCluster(new BacklogBound(1_000_000, 8 << 20, 10_000));

    private final SimulatedNode coordinator = script.startNode("coordinator");

    /** A statement that has read {@code SHARD}, and writes one key. */
    private final class Evaluation {
        final SimulatedStatement statement;
        final CommitRequest.Builder request;

        Evaluation(long id) {
            statement = new SimulatedStatement(
                    script.cluster, coordinator, List.of(SHARD), true, _ -> Map.of(SHARD, script.createUpserts(7, id)));
            request = script.simulator.waitForResult(statement.evaluateStatement(Duration.ofSeconds(1))).toBuilder();
            // A refusal then delays no other statement.
            request.getReadSetBuilder().clearPriorityMillis();
        }

        void commitRecord() {
            script.simulator.waitForResult(statement.commitRequest(request.build()));
        }

        void assertConflict() {
            assertThatThrownBy(this::commitRecord).matches(SimulatedStatement::isConflict);
        }
    }

    private void stopLeader() {
        script.simulator.waitForResult(script.owner.host.stop());
        script.acquireOnNewNode(script.owner.process.getName());
    }

    @DetectsRemoval(SafetyRule.RESIGNING_LEADER_LOGS_ACCESS_HISTORY)
    void findsExactlyTheConflictsOfEarlierTerms() {
        Evaluation overwritten = new Evaluation(1);
        Evaluation deleted = new Evaluation(2);
        Evaluation unchanged = new Evaluation(3);
        Evaluation reader = new Evaluation(4);
        script.upsertRows(0, 1);
        stopLeader();
        script.deleteRows(2);
        stopLeader();

        overwritten.assertConflict();
        deleted.assertConflict();
        unchanged.commitRecord();
        stopLeader();
        reader.assertConflict();
    }

    @Test
    void ignoresHistoryThatLacksTermOfKilledLeader() {
        Evaluation evaluation = new Evaluation(1);
        stopLeader();
        script.upsertRows(0, 1);
        script.restartOwner();

        evaluation.assertConflict();
    }

    @DetectsRemoval(SafetyRule.CHAIN_ENDS_WITH_ITS_TERM)
    void refusesChainOfEarlierTerm() {
        Evaluation evaluation = new Evaluation(1);
        evaluation.request.getReadSetBuilder().setChainId(1);
        stopLeader();

        evaluation.assertConflict();
    }

    private void runFeed(ShardId shard, long rowCount) {
        for (long start = 10; start < rowCount; start += 1000) {
            script.simulator.waitForResult(script.owner.writer.commitRows(
                    Map.of(
                            shard,
                            BatchCodec.encode(script.createUpserts(
                                    0, LongStream.range(start, start + 1000).toArray()))),
                    null));
        }
    }

    @DetectsRemoval(SafetyRule.ACCESS_OMITTED_FROM_HISTORY_CONFLICTS)
    void refusesSnapshotBeforeOmittedAccess() {
        Evaluation evaluation = new Evaluation(1);
        script.upsertRows(0, 1);
        runFeed(SHARD, 20_000);
        stopLeader();

        evaluation.assertConflict();
    }

    @DetectsRemoval(SafetyRule.FEED_EVICTS_NO_ACCESS_OF_QUIET_TABLE)
    void keepsAccessesOfTableBesideFeedOfAnother() {
        script.createShard(OTHER_SHARD, "other");
        Evaluation evaluation = new Evaluation(1);
        script.upsertRows(0, 2);
        runFeed(OTHER_SHARD, 40_000);
        stopLeader();

        evaluation.commitRecord();
    }
}
