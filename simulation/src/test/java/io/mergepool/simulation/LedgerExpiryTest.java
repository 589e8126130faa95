package io.mergepool.simulation;

import static io.mergepool.simulation.ScriptedCluster.SHARD;
import static io.mergepool.simulation.ScriptedCluster.createRequestId;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.LedgerOutcome;
import io.mergepool.protocol.ProducerState;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.ledger.LedgerStates;
import io.mergepool.shard.ledger.RequestConfiguration;
import io.mergepool.shard.write.BacklogBound;
import io.mergepool.store.StoredMessages;
import io.mergepool.testsupport.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The request ids of a stream and a shard without other writes. */
class LedgerExpiryTest {
    private static final Duration RETENTION = Duration.ofSeconds(250);

    private final ScriptedCluster script = new ScriptedCluster(
            new BacklogBound(1000, 1L << 30, 10_000),
            TestTable.createTable(TestTable.Layout.PARTITIONED_BY_FIRST_KEY),
            new RequestConfiguration(RETENTION, 2048, 4, 4096));
    private final Simulator simulator = script.simulator;

    @Test
    void recognizesARepeatDuringItsRetentionOnlyAlsoAcrossRestarts() {
        writeRow("weekly", 1);
        script.deleteRows(1);
        for (int index = 0; index < 4; index++) {
            simulator.advanceTime(Duration.ofSeconds(50));
            script.restartOwner();
            writeRow("weekly", 1);
            assertThat(script.queryRows()).isEmpty();
        }

        simulator.advanceTime(Duration.ofSeconds(130));
        writeRow("weekly", 1);
        assertThat(script.queryRows()).containsOnlyKeys(1L);
    }

    @Test
    void replayAfterTheExpiryAppliesNoDroppedDuplicate() {
        recordInShardLedger("weekly");
        script.restartOwner();
        simulator.advanceTime(Duration.ofSeconds(20));
        Version4Slots.logRowAndKillOwner(script, 1, createRequestId("weekly", 1));
        script.acquireOnNewNode("second");
        simulator.advanceTime(RETENTION.multipliedBy(2));
        script.restartOwner();

        assertThat(script.getManifest().getLedger().getRequests().getKeysList()).isEmpty();
        assertThat(script.queryRows()).isEmpty();
    }

    private void storeVersion1Producer(String producerId, long batchNumber) {
        simulator.waitForResult(script.owner.host.releaseShard(SHARD));
        script.putObject(
                BucketLayout.getManifestKey(SHARD),
                StoredMessages.encodeVersion4Message(script.getManifest().toBuilder()
                        .addProducers(ProducerState.newBuilder()
                                .setProducerHash(LedgerStates.hashProducerId(producerId))
                                .setBatchNumber(batchNumber))
                        .build()));
        simulator.waitForResult(script.owner.acquireShard(SHARD));
    }

    @Test
    @ExpectedFailure(
            "Format version 1 stored only the last number, so a repeat cannot be told from a restarted producer")
    void acknowledgesRepeatOfEarlierBatchOfFormatVersion1() {
        storeVersion1Producer("nightly", 2);

        assertThatCode(() -> assertThat(findState("nightly")).isEqualTo(LedgerOutcome.State.APPLIED))
                .doesNotThrowAnyException();
    }

    @Test
    void endsTheRetentionOfAProducerOfFormatVersion1() {
        storeVersion1Producer("nightly", 1);

        simulator.advanceTime(RETENTION.minusSeconds(10));
        assertThat(findState("nightly")).isEqualTo(LedgerOutcome.State.APPLIED);
        simulator.advanceTime(Duration.ofSeconds(30));
        assertThat(findState("nightly")).isEqualTo(LedgerOutcome.State.ABSENT);
    }

    private LedgerOutcome.State findState(String producerId) {
        return simulator
                .waitForResult(script.owner.host.findLedgerOutcome(SHARD, createRequestId(producerId, 1)))
                .getState();
    }

    @Test
    void namesADamagedRunUntilItIsRestored() {
        for (int index = 0; index < 5; index++) {
            recordInShardLedger("producer-" + index);
        }
        script.upsertRows(1, 1);
        script.requestCompaction(false);
        script.restartOwner();
        String name = script.getManifest().getLedger().getProducerRuns(0).getName();
        byte[] content = script.cluster.bucket.readObject(name).orElseThrow();
        script.putObject(name, new byte[content.length]);

        assertThatThrownBy(() -> findState("new")).hasMessageContaining(name);
        Version4Slots.logRowAndKillOwner(script, 2, createRequestId("new", 1));
        script.owner = script.startNode("second");
        acquireShardRepeatedly();
        assertThatThrownBy(script::queryRows)
                .hasMessageContaining(name)
                .matches(error -> MergepoolException.hasCode(error, ErrorCode.CORRUPT_DATA));

        script.putObject(name, content);
        acquireShardRepeatedly();
        assertThat(script.queryRows()).containsOnlyKeys(1L, 2L);
    }

    @Test
    void statementWithExpiredIdStoresTheRowsThatItReports() {
        script.createTable();
        assertThat(insertRows(1)).isOne();
        simulator.advanceTime(RETENTION.dividedBy(2));
        assertThat(insertRows(1, 2)).isOne();
        assertThat(script.queryRows()).containsOnlyKeys(1L);

        simulator.advanceTime(RETENTION.multipliedBy(2));
        script.restartOwner();

        assertThat(insertRows(1, 2, 3)).isEqualTo(3);
        assertThat(script.queryRows()).containsOnlyKeys(1L, 2L, 3L);
    }

    /** Runs an INSERT that reads the table, always with the same request id, and returns its row count. */
    private long insertRows(long... rowIds) {
        Map<ShardId, RowBatch> changes = Map.of(SHARD, script.createUpserts(1, rowIds));
        CommitOutcome outcome = simulator.waitForResult(new SimulatedStatement(
                        script.cluster,
                        script.owner,
                        List.of(SHARD),
                        /* mayInsertKeys= */ true,
                        createRequestId("weekly", 1),
                        (_, _, _) -> SimulatedStatement.createEvaluation(List.of(SHARD), changes))
                .executeStatement(Duration.ZERO));
        simulator.waitForResult(script.owner.host.awaitAcknowledgedWrites(List.of(SHARD)));
        return outcome.getRowCount();
    }

    /** Asks for the shard for 40 s, as the node's reconciler does. */
    private void acquireShardRepeatedly() {
        for (int index = 0; index < 40; index++) {
            var _ = script.owner.acquireShard(SHARD);
            simulator.advanceTime(Duration.ofSeconds(1));
        }
    }

    private void recordInShardLedger(String producerId) {
        script.storeLegacyRequests(List.of(createRequestId(producerId, 1)));
    }

    private void writeRow(String producerId, long rowId) {
        simulator.waitForResult(script.owner.writer.writeRows(
                SHARD, BatchCodec.encode(script.createUpserts(1, rowId)), createRequestId(producerId, 1)));
    }
}
