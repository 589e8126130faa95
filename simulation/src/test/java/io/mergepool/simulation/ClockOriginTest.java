package io.mergepool.simulation;

import static io.mergepool.simulation.ScriptedCluster.COLLECTION_DURATION;
import static io.mergepool.simulation.ScriptedCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.protocol.ShardId;
import java.util.OptionalLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log leader's timeouts do not depend on the sign of its monotonic clock. */
final class ClockOriginTest {
    private final ScriptedCluster script = new ScriptedCluster();
    private final Simulator simulator = script.simulator;

    /** Each process draws the origin of its clock. */
    private void replaceOnlyNode(boolean isClockNegative) {
        while (script.owner.process.getNanoTime() < 0 != isClockNegative) {
            script.restartOwner();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void trimsEditOfDroppedShard(boolean isClockNegative) {
        replaceOnlyNode(isClockNegative);
        script.createTable();
        script.createShard(ShardId.newBuilder().setTableId(2).build(), "tenant");
        simulator.waitForResult(script.owner.host.dropShard(SHARD));
        simulator.advanceTime(COLLECTION_DURATION);

        simulator.waitForResult(
                script.commitPartitionDrop(OptionalLong.empty(), script.owner.writer.createRequestId()));
        simulator.advanceTime(COLLECTION_DURATION);

        assertThat(script.cluster.bucketChecker.listGarbage()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void archivesEditOfShardWithoutOwner(boolean isClockNegative) {
        replaceOnlyNode(isClockNegative);
        ShardId shard = ShardId.newBuilder().setTableId(2).build();
        TableEditor editor = script.owner.editor;
        simulator.waitForResult(script.owner.host.createShard(shard, "tenant", "table", script.cluster.table.schema()));
        simulator.waitForResult(editor.createTable(shard, 1));

        simulator.waitForResult(editor.commitRequest(
                shard, editor.createPartitionDrop(shard, OptionalLong.empty(), script.owner.writer.createRequestId())));
        simulator.advanceTime(COLLECTION_DURATION);

        assertThat(script.cluster.bucketChecker.listGarbage())
                .isNotEmpty()
                .allMatch(key -> key.startsWith(LogDamage.ARCHIVE_PREFIX));
    }
}
