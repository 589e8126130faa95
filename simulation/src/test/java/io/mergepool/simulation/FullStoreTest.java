package io.mergepool.simulation;

import static io.mergepool.simulation.ScriptedCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.protocol.PartitionRange;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.write.BacklogBound;
import io.mergepool.simulation.SimulatedBucket.Fault;
import io.mergepool.simulation.SimulatedBucket.Operation;
import io.mergepool.storage.scan.RowMutation;
import io.mergepool.store.TransferClass;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FullStoreTest {
    private final ScriptedCluster script = new ScriptedCluster(new BacklogBound(1000, 1L << 30, 10_000));

    @Test
    void dropsShardWhoseFlushCannotBeStored() {
        script.upsertRows(1, 1);
        script.cluster.bucket.setFaultScript(request -> request.key().endsWith(".delta") ? Fault.FAIL : Fault.NONE);

        script.simulator.waitForResult(script.owner.host.dropShard(SHARD));

        assertThat(script.getManifest().getIsDropped()).isTrue();
    }

    @Test
    void refusesSmallWriteAndNeedsOnlyControlObjectsForTakeoverAndDrop() {
        script.upsertRows(1, 1);
        acceptOnlyControlObjects();

        CompletableFuture<Void> write =
                script.owner.host.write(SHARD, BatchCodec.encode(script.createUpserts(1, 1)), null);
        script.simulator.advanceTime(Duration.ofSeconds(20));

        assertThat(write.state()).isNotEqualTo(Future.State.SUCCESS);
        assertThat(script.cluster.bucket.listKeys("")).noneMatch(key -> key.endsWith(".delta"));
        assertThat(script.queryRows()).isEqualTo(script.expectedRows);
        script.owner.process.kill();
        script.acquireOnNewNode("second");
        assertThat(script.queryRows()).isEqualTo(script.expectedRows);
        script.simulator.waitForResult(script.owner.host.dropShard(SHARD));
        assertThat(script.getManifest().getIsDropped()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stopsLoggingForStatementsThatChangeNoRow(boolean isInvalid) {
        script.upsertRows(1, 1);
        script.compactFully();
        RowMutation mutation = script.cluster.table.createMutation(_ -> isInvalid, _ -> {
            throw new MergepoolException(ErrorCode.INVALID_ARGUMENT, "The value overflows");
        });
        acceptOnlyControlObjects();
        repeatMutation(mutation);
        List<String> earlierSlotKeys = listSlotKeys();

        repeatMutation(mutation);

        assertThat(listSlotKeys()).isSubsetOf(earlierSlotKeys);
        assertThat(script.queryRows()).isEqualTo(script.expectedRows);
        script.cluster.bucket.releaseHeldRequests();
        script.waitUntil(() -> script.owner.host.findOpenStream(SHARD).isPresent());
        script.upsertRows(2, 2);
        script.verifyRows();
    }

    @Test
    void learnsRefusalFromLeaderOnAnotherNodeAndStillTruncates() {
        script.upsertRows(1, 1);
        script.compactFully();
        script.createShard(SHARD.toBuilder().setTableId(2).build(), "tenant");
        script.simulator.waitForResult(script.owner.host.releaseShard(SHARD));
        script.acquireOnNewNode("second");
        RowMutation mutation = script.cluster.table.createMutation(_ -> false, Optional::of);
        acceptOnlyControlObjects();
        repeatMutation(mutation);
        script.simulator.waitForResult(script.owner.host.releaseShard(SHARD));
        script.acquireOnNewNode("third");
        repeatMutation(mutation);
        List<String> earlierSlotKeys = listSlotKeys();

        repeatMutation(mutation);

        assertThat(listSlotKeys()).isSubsetOf(earlierSlotKeys);
        assertThatThrownBy(() -> script.simulator.waitForResult(script.owner.host.mutate(SHARD, mutation, false, null)))
                .hasMessageContaining("The object store refuses writes");
        script.cluster.bucket.removeListener(script.cluster.bucketChecker);
        assertThat(tryTruncate()).isNull();
        assertThat(script.queryRows()).isEmpty();
    }

    @Test
    void refusesTruncationAndKeepsServing() {
        script.upsertRows(1, 1);
        script.compactFully();
        script.upsertRows(2, 2);
        refuseDeltaFiles();

        assertThat(tryTruncate()).hasMessageContaining("does not serve");
        script.simulator.advanceTime(Duration.ofSeconds(1));
        long epoch = script.getManifest().getEpoch();
        assertThat(tryTruncate()).hasMessageContaining("the object store refuses writes");

        assertThat(script.getManifest().getEpoch()).isEqualTo(epoch);
        assertThat(script.queryRows()).isEqualTo(script.expectedRows);
        script.simulator.waitForResult(script.owner.host.dropShard(SHARD));
    }

    @Test
    void servesAgainAfterTruncationThatWaitsForUnstorableWrite() {
        script.upsertRows(1, 1);
        script.cluster.bucket.setFaultScript(request ->
                request.operation() == Operation.PUT && request.key().contains("/slots/") ? Fault.HOLD : Fault.NONE);
        CompletableFuture<Void> write =
                script.owner.host.write(SHARD, BatchCodec.encode(script.createUpserts(1, 1)), null);
        CompletableFuture<Void> truncation = script.owner.host.dropPartitions(
                SHARD, PartitionRange.getDefaultInstance(), ScriptedCluster.createRequestId("p", 1));

        script.waitUntil(write::isCompletedExceptionally);
        script.cluster.bucket.releaseHeldRequests();

        script.waitUntil(truncation::isCompletedExceptionally);
        assertThat(script.queryRows()).isEqualTo(script.expectedRows);
    }

    @Test
    void movesShardWithItsUnflushedRowsInTheLog() {
        script.upsertRows(1, 1, 2);
        refuseDeltaFiles();

        script.simulator.waitForResult(script.owner.host.releaseShard(SHARD));
        script.simulator.advanceTime(ScriptedCluster.COLLECTION_DURATION);
        script.acquireOnNewNode("second");

        assertThat(script.getManifest().getFlushedSequence()).isZero();
        script.cluster.bucket.releaseHeldRequests();
        script.verifyRows();
    }

    @Test
    void servesAndDropsShardWithoutVersionRecordAndLeavesReserveUnused() {
        String key = stopOwnerAndDeleteVersionRecord();
        refuseObjectsOutsideReserve();

        script.acquireOnNewNode("second");
        assertThat(script.queryRows()).isEqualTo(script.expectedRows);
        script.simulator.waitForResult(script.owner.host.dropShard(SHARD));

        assertThat(script.getManifest().getIsDropped()).isTrue();
        assertThat(script.cluster.bucket.readObject(key)).isEmpty();
    }

    @Test
    void createsVersionRecordOnceStoreHasSpace() {
        String key = stopOwnerAndDeleteVersionRecord();
        refuseObjectsOutsideReserve();
        script.acquireOnNewNode("second");
        assertThat(script.cluster.bucket.readObject(key)).isEmpty();

        script.cluster.bucket.releaseHeldRequests();
        script.upsertRows(1, 2);
        script.requestCompaction(false);

        assertThat(script.cluster.bucket.readObject(key)).isPresent();
        script.verifyRows();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsRollbackOfFlushOrTruncationInFullStore(boolean isTruncation) {
        String manifestKey = BucketLayout.getManifestKey(SHARD);
        stopOwnerAndDeleteVersionRecord();
        refuseObjectsOutsideReserve();
        script.acquireOnNewNode("second");
        byte[] earlierManifest = script.cluster.bucket.readObject(manifestKey).orElseThrow();
        if (isTruncation) {
            script.cluster.bucket.removeListener(script.cluster.bucketChecker);
            assertThat(tryTruncate()).isNull();
        } else {
            script.upsertRows(1, 2);
            script.requestCompaction(false);
        }
        script.owner.process.kill();
        script.putObject(manifestKey, earlierManifest);

        SimulatedNode node = script.startNode("third");

        assertThatThrownBy(() -> script.simulator.waitForResult(node.host.acquireShard(SHARD)))
                .hasMessageContaining(manifestKey + " has been rolled back");
    }

    /** Leaves the shard as format version 2 stored it, and returns the record's key. */
    private String stopOwnerAndDeleteVersionRecord() {
        String key = BucketLayout.getManifestVersionKey(SHARD);
        script.upsertRows(1, 1);
        script.simulator.waitForResult(script.owner.host.stop());
        script.cluster.bucket.getContents().delete(List.of(key)).join();
        return key;
    }

    private void refuseObjectsOutsideReserve() {
        script.cluster.bucket.setFaultScript(
                request -> request.newObjectBytes() > TransferClass.MAX_CONTROL_BYTES ? Fault.REFUSE : Fault.NONE);
    }

    private void acceptOnlyControlObjects() {
        script.cluster.bucket.setFaultScript(
                request -> request.smallUploadClass() == TransferClass.CONTROL ? Fault.NONE : Fault.REFUSE);
    }

    private List<String> listSlotKeys() {
        return script.cluster.bucket.listKeys("").stream()
                .filter(key -> key.contains("/slots/"))
                .toList();
    }

    /** The interval exceeds the delay after which a shard is reopened. */
    private void repeatMutation(RowMutation mutation) {
        for (int index = 0; index < 30; index++) {
            script.waitUntil(script.owner.host.mutate(SHARD, mutation, false, null)::isDone);
            script.simulator.advanceTime(Duration.ofSeconds(1));
        }
    }

    private void refuseDeltaFiles() {
        script.cluster.bucket.setFaultScript(request -> request.key().endsWith(".delta") ? Fault.REFUSE : Fault.NONE);
    }

    private Throwable tryTruncate() {
        return script.simulator.waitForResult(script.owner
                .host
                .dropPartitions(SHARD, PartitionRange.getDefaultInstance(), ScriptedCluster.createRequestId("p", 1))
                .handle((_, error) -> error));
    }
}
