package io.mergepool.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.CommitOutcome;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.write.BacklogBound;
import io.mergepool.storage.memtable.MemtableSize;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first row of an empty shard allocates a chunk of several times its size, and the byte bound holds few such chunks. */
class FirstChunkAdmissionTest {
    private static final long MAX_BACKLOG_BYTES = 32 << 10;
    private static final List<ShardId> SHARDS = IntStream.range(0, 96)
            .mapToObj(index ->
                    ShardId.newBuilder().setTableId(2).setShardIndex(index).build())
            .toList();

    private final ScriptedCluster script = new ScriptedCluster(new BacklogBound(1_000_000, MAX_BACKLOG_BYTES, 10_000));
    private final Simulator simulator = script.simulator;

    private SimulatedNode startOwner() {
        SimulatedNode owner = script.startNode("second");
        for (ShardId shard : SHARDS) {
            simulator.waitForResult(owner.host.createShard(shard, "tenant", "table", script.cluster.table.schema()));
            simulator.waitForResult(owner.acquireShard(shard));
        }
        simulator.advanceTime(Duration.ofSeconds(1));
        return owner;
    }

    private CompletableFuture<CommitOutcome> commitRows(List<ShardId> shards) {
        return script.owner.writer.commitRows(
                Maps.toMap(shards, shard -> BatchCodec.encode(script.createUpserts(1, shard.getShardIndex()))), null);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsFirstWritesWithinByteBound(boolean isOwnerSilent) {
        SimulatedNode owner = startOwner();
        if (isOwnerSilent) {
            owner.process.pause(false);
            simulator.advanceTime(Duration.ofMillis(500));
        }

        List<CompletableFuture<CommitOutcome>> commits =
                Lists.partition(SHARDS, 8).stream().map(this::commitRows).toList();
        simulator.advanceTime(Duration.ofMillis(300));
        if (isOwnerSilent) {
            owner.process.resume();
        }
        simulator.advanceTime(Duration.ofSeconds(2));

        assertThat(commits).anyMatch(commit -> commit.isDone() && !commit.isCompletedExceptionally());
        long chunkBytes =
                MemtableSize.createEstimator(script.cluster.table.schema()).chunkBytes();
        assertThat(owner.getStatus().getBacklogRowCount()).isBetween(8L, MAX_BACKLOG_BYTES / chunkBytes);
    }

    @Test
    void replaysOnlyRowsThatFitIntoTables() {
        SimulatedNode owner = startOwner();
        // Without flushes, the rows stay in the log, and a released shard keeps its table.
        script.cluster.bucket.setFaultScript(request -> request.operation() == SimulatedBucket.Operation.PUT
                        && request.key().contains("files/")
                ? SimulatedBucket.Fault.HOLD
                : SimulatedBucket.Fault.NONE);
        // A low backlog admits one write above the bound.
        simulator.waitForResult(commitRows(SHARDS));
        simulator.advanceTime(Duration.ofMillis(500));
        long ownerBytes = owner.memory.getReservedBytes(MemoryUse.MEMTABLE);
        owner.process.kill();
        SimulatedNode successor = script.startNode("third");
        simulator.advanceTime(Duration.ofSeconds(10));

        SHARDS.forEach(shard -> {
            var _ = successor.acquireShard(shard);
        });
        simulator.advanceTime(Duration.ofMillis(1500));

        assertThat(successor.getStatus().getBacklogRowCount()).isGreaterThan(3L * SHARDS.size() / 4);
        assertThat(successor.memory.getReservedBytes(MemoryUse.MEMTABLE)).isLessThan(3 * ownerBytes / 4);
    }
}
