package io.mergepool.simulation;

import static io.mergepool.simulation.ScriptedCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.JobStatus;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.write.BacklogBound;
import io.mergepool.shard.write.TakeoverReserve;
import io.mergepool.testsupport.DetectsRemoval;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backlog that the pool does not merge stops neither other tenants nor a takeover. */
class BacklogIsolationTest {
    private static final ShardId OTHER_SHARD =
            ShardId.newBuilder().setTableId(2).build();

    private static void writeOtherShard(ScriptedCluster script, int rowCount) {
        byte[] rows = BatchCodec.encode(
                script.createUpserts(1, LongStream.range(0, rowCount).toArray()));
        script.simulator.waitForResult(script.owner.writer.writeRows(OTHER_SHARD, rows, null));
    }

    private static void assertRefused(Runnable request, String expectedText) {
        assertThatThrownBy(request::run)
                .hasMessageContaining(expectedText)
                .matches(error -> MergepoolException.hasCode(error, ErrorCode.RETRY_LATER));
    }

    @Test
    void admitsWritesOfNeighborWhileTenantIsAtItsBound() {
        ScriptedCluster script = new ScriptedCluster(new BacklogBound(10_000, 1L << 30, 10_000));
        script.createShard(OTHER_SHARD, "neighbor");
        assertRefused(
                () -> LongStream.range(0, 100)
                        .forEach(value -> script.upsertRows(
                                value, LongStream.range(0, 100).toArray())),
                "at its bound");
        for (int index = 0; index < 400; index++) {
            writeOtherShard(script, 1);
        }
    }

    @Test
    void submitsMergeForWriteThatWouldFillTakeoverReserve() {
        ScriptedCluster script = new ScriptedCluster(new BacklogBound(20_000, 1L << 30, 10_000));
        script.owner.host.setTakeoverReserve(TakeoverReserve.HALF);
        long[] oversizedKeys = LongStream.range(0, 9500).toArray();
        script.upsertRows(1, LongStream.range(0, 1000).toArray());

        assertRefused(() -> script.upsertRows(2, oversizedKeys), "at its bound");

        script.simulator.advanceTime(Duration.ofSeconds(3));
        assertThat(script.owner.getStatus().getJobsList()).hasSize(1);
        script.upsertRows(3, LongStream.range(0, 1000).toArray());
        script.beginQueuedJob().installResult();
        script.upsertRows(2, oversizedKeys);
        script.verifyRows();
    }

    /** The backlog counts each added column for every row of the open chunk, to which the next write would add it. */
    @Test
    void admitsIdleTenantAfterAddedColumnsExceedBound() {
        ScriptedCluster script = new ScriptedCluster(new BacklogBound(1_000_000, 1 << 20, 10_000));
        script.createShard(OTHER_SHARD, "neighbor");
        ShardId idleShard = ShardId.newBuilder().setTableId(3).build();
        script.createShard(idleShard, "idle");
        script.createTable();
        writeOtherShard(script, 2000);
        script.upsertRows(1, LongStream.range(0, 2000).toArray());
        TableEditor editor = script.owner.editor;
        for (int index = 0; index < 80; index++) {
            CommitRequest.Builder request = editor.createColumnAddition(
                    SHARD, script.cluster.table.addColumn(), script.owner.writer.createRequestId());
            request.getCatalogEditBuilder()
                    .getAddColumnBuilder()
                    .getColumnBuilder()
                    .setName("added_" + index);
            script.simulator.waitForResult(editor.commitRequest(SHARD, request));
        }
        script.simulator.advanceTime(Duration.ofSeconds(2));
        assertThat(script.owner.getStatus().getBacklogBytes()).isGreaterThan(1 << 20);

        script.simulator.waitForResult(
                script.owner.writer.writeRows(idleShard, BatchCodec.encode(script.createUpserts(1, 1)), null));
    }

    /** The tenant's rows are below every threshold, and their age would start a flush only after 3 s. */
    @Test
    void submitsMergeForWriteThatExceedsSmallShare() {
        ScriptedCluster script = new ScriptedCluster(new BacklogBound(10_000, 1L << 30, 10_000));
        script.createShard(OTHER_SHARD, "neighbor");
        writeOtherShard(script, 9000);
        script.simulator.advanceTime(Duration.ofSeconds(5));
        long[] refusedKeys = LongStream.range(0, 800).toArray();
        script.upsertRows(1, LongStream.range(0, 300).toArray());

        assertRefused(() -> script.upsertRows(2, refusedKeys), "at its bound");

        script.simulator.advanceTime(Duration.ofSeconds(2));
        JobStatus job = script.owner.getStatus().getJobsList().stream()
                .filter(status -> status.getJob().getTenantName().equals("tenant"))
                .findFirst()
                .orElseThrow();
        script.beginAttempt(job.getJob().getJobId()).installResult();
        script.upsertRows(2, refusedKeys);
    }

    @ParameterizedTest
    @ValueSource(ints = {8, 10_000})
    void keepsFewDeltaFilesThroughPoolOutage(int maxFileCount) {
        ScriptedCluster script = new ScriptedCluster(new BacklogBound(1_000_000, 1L << 30, maxFileCount));
        for (int index = 0; index < 100; index++) {
            script.upsertRows(index, index, index / 2);
            script.deleteRows(index / 3);
            script.simulator.advanceTime(Duration.ofSeconds(5));
            assertThat(script.getLiveNames()).hasSizeLessThan(16);
        }
        script.verifyRows();
    }

    @Test
    void mergesInheritedShardBeforeLoadingIt() {
        ScriptedCluster script = new ScriptedCluster(new BacklogBound(1_000_000, 1 << 20, 10_000));
        script.upsertRows(1, LongStream.range(0, 1000).toArray());
        script.compactFully();
        script.deleteRows(1, 2, 3);
        int rowCount = 0;
        for (; script.owner.getStatus().getBacklogBytes() < 700_000; rowCount += 1000) {
            script.upsertRows(
                    2, LongStream.range(rowCount + 500, rowCount + 1500).toArray());
            script.simulator.advanceTime(Duration.ofSeconds(8));
        }
        script.simulator.waitForResult(script.owner.host.releaseShard(SHARD));
        script.owner = script.startNode("second");
        script.createShard(OTHER_SHARD, "neighbor");
        writeOtherShard(script, rowCount);

        script.simulator.waitForResult(script.owner.acquireShard(SHARD));
        assertRefused(script::queryRows, "does not fit in the memory");
        assertRefused(() -> script.upsertRows(3, 1), "does not fit in the memory");
        script.simulator.advanceTime(Duration.ofSeconds(1));
        JobStatus job = script.owner.getStatus().getJobsList().stream()
                .filter(status -> status.getJob().getTenantName().equals("tenant"))
                .findFirst()
                .orElseThrow();
        script.beginAttempt(job.getJob().getJobId()).installResult();
        script.waitUntil(() -> script.getManifest().getOwnerId().isEmpty());
        script.simulator.waitForResult(script.owner.acquireShard(SHARD));

        script.upsertRows(3, 1);
        assertThat(script.queryRows()).isEqualTo(script.expectedRows);
    }

    @Test
    void admitsWritesThroughPoolOutageWithMoreShardsThanTheFileBound() {
        ScriptedCluster script = new ScriptedCluster(new BacklogBound(1_000_000, 1L << 30, 16));
        List<ShardId> shards = LongStream.range(2, 22)
                .mapToObj(id -> ShardId.newBuilder().setTableId(id).build())
                .toList();
        shards.forEach(shard -> script.createShard(shard, "tenant"));
        for (int index = 0; index < 12; index++) {
            script.upsertRows(index, index);
            for (ShardId shard : shards) {
                script.simulator.waitForResult(
                        script.owner.writer.writeRows(shard, BatchCodec.encode(script.createUpserts(1, index)), null));
            }
            script.simulator.advanceTime(Duration.ofSeconds(5));
        }
        shards.forEach(shard -> script.simulator.waitForResult(script.owner.host.releaseShard(shard)));
        script.beginQueuedJob().installResult();
        script.verifyRows();
    }

    @Test
    void withdrawsJobWhoseInputsAFlushIsReplacing() {
        ScriptedCluster script = new ScriptedCluster(new BacklogBound(1_000_000, 1L << 30, 2));
        for (int index = 0; index < 2; index++) {
            script.upsertRows(1, index);
            script.simulator.advanceTime(Duration.ofSeconds(5));
        }
        String jobId = script.waitForJob(JobStatus.State.QUEUED).getJob().getJobId();
        script.injectManifestFault(SimulatedBucket.Fault.HOLD);
        script.upsertRows(1, 2);
        script.waitUntil(() -> script.cluster.bucket.getHeldRequestCount() > 0);

        assertThatThrownBy(() -> script.beginAttempt(jobId)).hasMessageContaining("A flush is replacing the inputs");

        script.cluster.bucket.releaseHeldRequests();
        script.beginQueuedJob().installResult();
        script.verifyRows();
    }

    @Test
    void refusesLargeRowsWhileShardCanStillBeLoaded() {
        ScriptedCluster script = new ScriptedCluster(new BacklogBound(1_000_000, 1L << 40, 10_000));
        RowBatchBuilder rows = new RowBatchBuilder(script.cluster.table.schema().getColumnTypes());
        String name = "x".repeat(1 << 20);
        LongStream.range(0, 50).forEach(_ -> rows.appendUpsert(0L, 1L, name, 1L, 0L));
        RowBatch batch = rows.build();

        assertRefused(
                () -> LongStream.range(0, 20).forEach(_ -> {
                    script.writeRows(batch, null);
                    script.simulator.advanceTime(Duration.ofSeconds(1));
                }),
                "bytes in rows of at least");

        script.restartOwner();
        assertThat(script.queryRows()).isEqualTo(script.expectedRows);
    }

    private static CompletableFuture<?> commitRows(ScriptedCluster script, ShardId shard, int rowCount) {
        RowBatch rows = script.createUpserts(1, LongStream.range(0, rowCount).toArray());
        return script.owner.writer.commitRows(Map.of(shard, BatchCodec.encode(rows)), null);
    }

    /** A node with an admission limit of 3,000 rows inherits 2,250 of one tenant while a second tenant sends it as many. */
    @DetectsRemoval(SafetyRule.ROWS_OF_STALE_ROOM_COUNT_AS_INHERITED)
    void admitsQuietTenantAfterTakeoverDuringLargeIngest() {
        assertQuietTenantWritesAfterTakeover(2250);
    }

    /** The inherited rows alone exceed the limit, so the cap is below its maximum when the ingest arrives. */
    @Test
    void admitsQuietTenantAfterTakeoverAboveLimitDuringLargeIngest() {
        assertQuietTenantWritesAfterTakeover(3200);
    }

    private static void assertQuietTenantWritesAfterTakeover(int inheritedRowCount) {
        ScriptedCluster script = new ScriptedCluster(new BacklogBound(6000, 1L << 30, 10_000));
        Simulator simulator = script.simulator;
        SimulatedNode successor = script.startNode("second");
        successor.host.setTakeoverReserve(TakeoverReserve.HALF);
        ShardId quietShard = ShardId.newBuilder().setTableId(3).build();
        script.createShard(OTHER_SHARD, "busy");
        script.createShard(quietShard, "quiet");
        for (ShardId shard : List.of(OTHER_SHARD, quietShard)) {
            simulator.waitForResult(script.owner.host.releaseShard(shard));
            simulator.waitForResult(successor.acquireShard(shard));
        }
        simulator.waitForResult(commitRows(script, quietShard, 10));
        simulator.waitForResult(commitRows(script, SHARD, inheritedRowCount));
        simulator.waitForResult(script.owner.host.releaseShard(SHARD));
        simulator.advanceTime(Duration.ofSeconds(1));

        CompletableFuture<?> takeover = successor.acquireShard(SHARD);
        simulator.waitForResult(commitRows(script, OTHER_SHARD, 2250));
        simulator.waitForResult(takeover);
        simulator.advanceTime(Duration.ofSeconds(10));

        assertThatCode(() -> simulator.waitForResult(commitRows(script, quietShard, 1)))
                .doesNotThrowAnyException();
    }
}
