package io.mergepool.simulation;

import static io.mergepool.simulation.ScriptedCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.TenantTable;
import io.mergepool.storage.ShardSnapshot;
import io.mergepool.testsupport.DetectsRemoval;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PartitionDropTest {
    private static final OptionalLong FIRST_DAY = OptionalLong.of(0);

    private final ScriptedCluster script = new ScriptedCluster();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void runningMergeBringsNoRowBack(boolean isTruncation) {
        script.upsertRows(1, 1, 2, 17, 18);
        script.compactFully();
        script.upsertRows(2, 2, 3, 18, 19);
        ScriptedCluster.Attempt attempt = script.beginDeltaMerge().uploadOutputs();
        script.upsertRows(3, 4, 20);
        OptionalLong day = isTruncation ? OptionalLong.empty() : FIRST_DAY;
        RequestId requestId = ScriptedCluster.createRequestId("p", 1);
        script.createTable();
        script.expectedRows.keySet().removeIf(id -> TestTable.isInDay(id, day));

        script.simulator.waitForResult(script.commitPartitionDrop(day, requestId));
        script.upsertRows(4, 2);
        script.simulator.waitForResult(script.commitPartitionDrop(day, requestId));

        assertThat(attempt.reportResult().getIsAccepted()).isEqualTo(!isTruncation);
        script.verifyRows();
    }

    @DetectsRemoval(SafetyRule.PREPARED_INSTALL_PINS_ITS_OUTPUTS)
    void keepsOutputsOfFencedJobUntilTheirPreparationHasEnded() {
        script.createTable();
        script.upsertRows(1, 1, 2);
        ScriptedCluster.Attempt attempt = script.beginDeltaMerge().uploadOutputs();
        script.owner.backgroundDelay = () -> Duration.ofSeconds(20);
        assertThat(attempt.reportResult().getIsAccepted()).isTrue();
        script.owner.backgroundDelay = () -> Duration.ZERO;

        script.dropPartitions(OptionalLong.empty());

        script.waitUntil(() -> script.listStoredFiles().isEmpty());
        script.simulator.advanceTime(Duration.ofSeconds(20));
        script.verifyRows();
    }

    private TenantTable setRetention(int retentionDays) {
        SimulatedNode node = script.owner;
        script.simulator.waitForResult(node.editor.commitRequest(
                SHARD, node.editor.createRetentionChange(SHARD, retentionDays, node.writer.createRequestId())));
        script.simulator.waitForResult(node.host.getCatalogs().readCatalog(0));
        return node.editor.findTable(SHARD).orElseThrow();
    }

    private void dropExpiredDay(TenantTable table) {
        SimulatedNode node = script.owner;
        script.simulator.waitForResult(node.editor.commitRequest(
                SHARD, node.editor.createRetentionDrop(SHARD, table, 0, node.writer.createRequestId())));
        script.simulator.waitForResult(node.host.awaitAcknowledgedWrites(List.of(SHARD)));
    }

    @DetectsRemoval(SafetyRule.RETENTION_DROP_CHECKS_ITS_SETTING)
    void retentionDropSparesRowsWrittenAfterItsSettingWasRemoved() {
        script.createTable();
        TenantTable outdatedTable = setRetention(1);
        setRetention(0);
        script.upsertRows(1, 1, 17);

        dropExpiredDay(outdatedTable);
        assertThat(script.queryRows()).containsOnlyKeys(1L, 17L);

        dropExpiredDay(setRetention(1));
        assertThat(script.queryRows()).containsOnlyKeys(17L);
    }

    @Test
    void removesACoveredFileWithoutAMerge() {
        script.upsertRows(1, 1, 2);
        script.compactFully();

        script.dropPartitions(FIRST_DAY);

        script.waitUntil(() -> script.getLiveNames().isEmpty());
        script.verifyRows();
    }

    @Test
    void keepsTheTombstoneOfADeltaFileThroughAPoolOutage() {
        script.upsertRows(1, 1, 17);
        script.dropPartitions(FIRST_DAY);

        for (long id = 2; id < 14; id++) {
            script.upsertRows(2, id);
            script.simulator.advanceTime(Duration.ofSeconds(4));
        }

        script.verifyRows();
    }

    @Test
    void deletesDeltaFilesOfOnlyDroppedRowsWithoutAMerge() {
        script.upsertRows(1, 1, 2);
        script.requestCompaction(false);
        script.upsertRows(1, 3, 17);
        script.requestCompaction(false);
        String mixedName = script.getLiveNames().getLast();
        script.upsertRows(2, 3, 4);

        script.dropPartitions(FIRST_DAY);

        script.simulator.advanceTime(ScriptedCluster.COLLECTION_DURATION);
        assertThat(script.listStoredFiles()).containsExactly(mixedName);
        assertThat(script.owner.getStatus().getBacklogRowCount()).isEqualTo(2);
        script.upsertRows(3, 4);
        script.verifyRows();
    }

    @Test
    void deletesFilesWhileTruncationsRepeat() {
        ShardSnapshot snapshot = null;
        List<String> pinnedNames = List.of();
        for (int number = 0; number < 30; number++) {
            script.upsertRows(number, 1);
            if (number == 3) {
                script.compactFully();
                pinnedNames = script.getLiveNames();
                snapshot = script.owner.host.acquireSnapshot(SHARD);
            }
            script.dropPartitions(OptionalLong.empty());
            script.simulator.advanceTime(Duration.ofSeconds(2));
        }

        assertThat(script.listStoredFiles()).containsAll(pinnedNames).hasSizeLessThan(6);
        assertThat(TestTable.readRows(script.simulator, snapshot)).containsOnlyKeys(1L);
        script.verifyRows();
    }

    @Test
    void keepsInputsOfAttemptThroughTruncation() {
        script.simulator.advanceTime(ScriptedCluster.COLLECTION_DURATION.plusSeconds(5));
        script.upsertRows(1, 1);
        ScriptedCluster.Attempt attempt = script.beginDeltaMerge();

        script.dropPartitions(OptionalLong.empty());

        script.simulator.advanceTime(Duration.ofSeconds(7));
        assertThat(script.listStoredFiles()).containsAll(attempt.getInputNames());
        script.simulator.advanceTime(Duration.ofSeconds(10));
        assertThat(script.listStoredFiles()).isEmpty();
    }

    @Test
    void readsNoDeltaFileForADrop() {
        script.upsertRows(1, 1, 17);
        List<String> readNames = new ArrayList<>();
        script.owner.fileCache.setDerivedDataFaults(name -> {
            readNames.add(name);
            return BucketFileCache.DerivedDataFault.NONE;
        });

        script.dropPartitions(FIRST_DAY);

        assertThat(readNames).isEmpty();
        script.verifyRows();
    }
}
