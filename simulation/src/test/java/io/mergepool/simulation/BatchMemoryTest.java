package io.mergepool.simulation;

import static io.mergepool.simulation.ScriptedCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.EncodedBatch;
import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryUse;
import io.mergepool.storage.PreparedBatch;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BatchMemoryTest {
    @Test
    void reservesMemoryWhileBatchIsApplied() {
        ScriptedCluster script = new ScriptedCluster();
        MemoryManager memory = new MemoryManager(64 << 20, 64 << 20, Runnable::run);
        script.cluster.memoryFactory = () -> memory;
        script.restartOwner();
        // The manager resizes its caches after each change of a 64th of its capacity.
        LongAccumulator peakBytes = new LongAccumulator(Math::max, 0);
        memory.registerCache(
                "observer", 0.1, () -> 0, _ -> peakBytes.accumulate(memory.getReservedBytes(MemoryUse.LOG)));
        byte[] batch = BatchCodec.encode(
                script.createUpserts(1, LongStream.range(0, 50_000).toArray()));
        long expectedBytes = PreparedBatch.estimatePublicationBytes(new EncodedBatch(batch, 0, batch.length));

        script.simulator.waitForResult(script.owner.writer.writeRows(SHARD, batch, null));

        assertThat(peakBytes.get()).isGreaterThanOrEqualTo(expectedBytes);
        assertThat(memory.getReservedBytes(MemoryUse.LOG)).isLessThan(expectedBytes);
    }
}
