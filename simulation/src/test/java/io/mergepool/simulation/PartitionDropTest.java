package io.mergepool.simulation;

import static io.mergepool.simulation.ScriptedCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.format.key.PartitionRanges;
import io.mergepool.format.vector.Values;
import io.mergepool.protocol.PartitionRange;
import java.time.Duration;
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

    private void expectDrop(Predicate<Long> isDroppedId) {
        script.cluster.bucketChecker.expectPartitionDrop(SHARD, ScriptedCluster.createRequestId("p", 1), isDroppedId);
        script.expectedRows.keySet().removeIf(isDroppedId);
    }

    private void dropPartitions(PartitionRange range) {
        script.simulator.waitForResult(
                script.owner.host.dropPartitions(SHARD, range, ScriptedCluster.createRequestId("p", 1)));
    }
}
