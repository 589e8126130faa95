package io.mergepool.simulation;

import static io.mergepool.simulation.ScriptedCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.shard.write.BacklogBound;
import io.mergepool.simulation.SimulatedBucket.Fault;
import org.junit.jupiter.api.Test;

class FullStoreTest {
    private final ScriptedCluster script = new ScriptedCluster(new BacklogBound(1000, 1L << 30, 10_000));

    @Test
    void dropsShardWhoseFlushCannotBeStored() {
        script.upsertRows(1, 1);
        script.cluster.bucket.setFaultScript(request -> request.key().endsWith(".delta") ? Fault.FAIL : Fault.NONE);

        script.simulator.waitForResult(script.owner.host.dropShard(SHARD));

        assertThat(script.getManifest().getIsDropped()).isTrue();
    }
}
