package io.mergepool.simulation;

import static io.mergepool.simulation.ScriptedCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.format.key.PartitionRanges;
import io.mergepool.format.vector.Values;
import io.mergepool.protocol.PartitionRange;
import io.mergepool.protocol.RequestId;
import io.mergepool.storage.ShardSnapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PartitionDropTest {
    private final ScriptedCluster script = new ScriptedCluster();
    private final PartitionRange firstDay =
            new PartitionRanges(script.cluster.table.schema()).selectValue(Values.createScalar(0));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void runningMergeBringsNoRowBack(boolean isTruncation) {
        script.upsertRows(1, 1, 2, 17, 18);
        script.compactFully();
        script.upsertRows(2, 2, 3, 18, 19);
        ScriptedCluster.Attempt attempt = script.beginDeltaMerge().uploadOutputs();
        script.upsertRows(3, 4, 20);
        PartitionRange range = isTruncation ? PartitionRange.getDefaultInstance() : firstDay;
        expectDrop(id -> isTruncation || id < TestTable.IDS_PER_DAY);

        dropPartitions(range);
        script.upsertRows(4, 2);
        dropPartitions(range);

        assertThat(attempt.reportResult().getIsAccepted()).isFalse();
        script.verifyRows();
    }

    @Test
    void removesACoveredFileWithoutAMerge() {
        script.upsertRows(1, 1, 2);
        script.compactFully();
        expectDrop(_ -> true);

        dropPartitions(firstDay);

        assertThat(script.getLiveNames()).isEmpty();
        script.verifyRows();
    }

    @Test
    void keepsTheTombstoneOfADeltaFileThroughAPoolOutage() {
        script.upsertRows(1, 1, 17);
        expectDrop(id -> id == 1);
        dropPartitions(firstDay);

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
        expectDrop(id -> id < TestTable.IDS_PER_DAY);

        dropPartitions(firstDay);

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
            truncateShard(number);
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

        truncateShard(1);

        script.simulator.advanceTime(Duration.ofSeconds(7));
        assertThat(script.listStoredFiles()).containsAll(attempt.getInputNames());
        script.simulator.advanceTime(Duration.ofSeconds(10));
        assertThat(script.listStoredFiles()).isEmpty();
    }

    @Test
    void readsNoDeltaFileForADrop() {
        script.upsertRows(1, 1, 17);
        expectDrop(id -> id == 1);
        List<String> readNames = new ArrayList<>();
        script.owner.fileCache.setDerivedDataFaults(name -> {
            readNames.add(name);
            return BucketFileCache.DerivedDataFault.NONE;
        });

        dropPartitions(firstDay);

        assertThat(readNames).isEmpty();
        script.verifyRows();
    }

    private void truncateShard(long batchNumber) {
        RequestId requestId = ScriptedCluster.createRequestId("p", batchNumber);
        script.cluster.bucketChecker.expectPartitionDrop(SHARD, requestId, _ -> true);
        script.expectedRows.clear();
        script.simulator.waitForResult(
                script.owner.host.dropPartitions(SHARD, PartitionRange.getDefaultInstance(), requestId));
    }

    private void expectDrop(Predicate<Long> isDroppedId) {
        script.cluster.bucketChecker.expectPartitionDrop(SHARD, ScriptedCluster.createRequestId("p", 1), isDroppedId);
        script.expectedRows.keySet().removeIf(isDroppedId);
    }

    private void dropPartitions(PartitionRange range) {
        script.simulator.waitForResult(
                script.owner.host.dropPartitions(SHARD, range, ScriptedCluster.createRequestId("p", 1)));
    }
}
