package io.mergepool.simulation;

import static io.mergepool.simulation.ScriptedCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.memory.MemoryManager;
import io.mergepool.protocol.Manifest;
import io.mergepool.shard.BucketLayout;
import io.mergepool.storage.file.BaseFileMemory;
import io.mergepool.store.StoredMessages;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Claims of a shard whose base files were stored before format version 5. */
class FileMetadataLimitTest {
    private final ScriptedCluster script = new ScriptedCluster();

    /** Returns the manifest as this release stores it. Each of its 40 partitions has a file. */
    private Manifest storeFilesWithoutPageCounts() {
        script.upsertRows(
                1,
                LongStream.range(0, 40).map(day -> day * TestTable.IDS_PER_DAY).toArray());
        script.compactFully();
        script.simulator.waitForResult(script.owner.host.releaseShard(SHARD));
        Manifest manifest = script.getManifest();
        Manifest.Builder earlier = manifest.toBuilder();
        earlier.getFilesBuilderList().forEach(file -> file.clearPageCount().clearColumnCount());
        String key = BucketLayout.getManifestKey(SHARD);
        script.putObject(key, StoredMessages.encodeMessage(key, earlier.build()));
        // The checker has seen only the files with page counts.
        script.cluster.bucket.removeListener(script.cluster.bucketChecker);
        return manifest;
    }

    private Manifest readManifest() {
        String key = BucketLayout.getManifestKey(SHARD);
        return StoredMessages.decodeMessage(
                key, script.cluster.bucket.readObject(key).orElseThrow(), Manifest.parser());
    }

    @Test
    void storesPageCountsAtFirstClaim() {
        Manifest expected = storeFilesWithoutPageCounts();

        script.acquireOnNewNode("second");

        assertThat(readManifest().getFilesList()).isEqualTo(expected.getFilesList());
        assertThat(script.queryRows()).isEqualTo(script.expectedRows);
    }

    @Test
    void leavesShardUnloadedUntilItsMetadataIsRemoved() {
        script.createTable();
        long metadataBytes =
                BaseFileMemory.estimateFileBytes(storeFilesWithoutPageCounts().getFilesList());
        script.cluster.memoryFactory = () -> new MemoryManager(metadataBytes, 1 << 20, Runnable::run);

        script.acquireOnNewNode("second");

        assertThatThrownBy(script::queryRows).hasMessageContaining("file metadata does not fit");
        assertThat(script.owner.host.listTables().getFirst().estimateFileMetadataBytes())
                .isZero();
        script.simulator.waitForResult(
                script.commitPartitionDrop(OptionalLong.empty(), script.owner.writer.createRequestId()));
        script.waitUntil(() -> readManifest().getOwnerId().isEmpty());
        script.simulator.waitForResult(script.owner.acquireShard(SHARD));
        assertThat(script.queryRows()).isEmpty();
    }
}
