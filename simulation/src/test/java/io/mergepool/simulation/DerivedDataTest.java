package io.mergepool.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.mergepool.format.EncodedFile;
import io.mergepool.format.TableSchema;
import io.mergepool.format.parquet.BaseFiles;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.ReportAttemptRequest;
import io.mergepool.protocol.VisibilityCheckpoint;
import io.mergepool.simulation.BucketFileCache.DerivedDataFault;
import io.mergepool.store.StoredMessages;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Key indexes and visibility checkpoints that are stale, missing or damaged cost time and change no answer. */
final class DerivedDataTest {
    /** More writes than the scripted configuration leaves between two checkpoints. */
    private static final int ROW_COUNT = 2500;

    private final ScriptedCluster script = new ScriptedCluster();

    /** Leaves two runs, of which the newer supersedes and deletes rows of the older, and their checkpoint. */
    private FileMetadata createCheckpoint() {
        script.upsertRows(1, LongStream.range(0, ROW_COUNT).toArray());
        script.beginDeltaMerge().installResult();
        script.upsertRows(2, 1, 2, 3);
        script.deleteRows(4, 5);
        script.beginDeltaMerge().installResult();
        script.waitUntil(() -> script.getManifest().hasVisibility());
        return script.getManifest().getVisibility();
    }

    private void moveShard(DerivedDataFault checkpointFault) {
        script.simulator.waitForResult(script.owner.host.releaseShard(ScriptedCluster.SHARD));
        script.owner = script.startNode("second");
        script.owner.fileCache.setDerivedDataFaults(
                name -> name.endsWith(".visibility") ? checkpointFault : DerivedDataFault.NONE);
        script.simulator.waitForResult(script.owner.acquireShard(ScriptedCluster.SHARD));
    }

    @Test
    void resolvesTheWritesAndMergesThatFollowAStaleCheckpoint() {
        FileMetadata checkpoint = createCheckpoint();
        script.upsertRows(3, 2, 4, 6);
        script.deleteRows(3, 7);
        script.beginDeltaMerge().installResult();
        script.upsertRows(4, 7, 8);
        script.deleteRows(1, 9);

        assertThat(script.getManifest().getVisibility()).isEqualTo(checkpoint);
        script.verifyRows();
    }

    @ParameterizedTest
    @EnumSource(names = {"MISSING", "CORRUPT"})
    void recomputesAndReplacesAnUnreadableCheckpoint(DerivedDataFault fault) {
        FileMetadata checkpoint = createCheckpoint();

        moveShard(fault);

        assertThat(script.queryRows()).isEqualTo(script.expectedRows);
        script.simulator.advanceTime(ScriptedCluster.COLLECTION_DURATION);
        assertThat(script.listStoredFiles())
                .contains(script.getManifest().getVisibility().getName())
                .doesNotContain(checkpoint.getName());
        script.verifyRows();
    }

    @Test
    void replacesAnUnreadableCheckpointOfAShardWithOneRun() {
        createCheckpoint();
        script.compactFully();
        FileMetadata checkpoint = script.getManifest().getVisibility();

        moveShard(DerivedDataFault.MISSING);
        script.simulator.advanceTime(ScriptedCluster.COLLECTION_DURATION);

        assertThat(script.getManifest().getVisibility().getName()).isNotEqualTo(checkpoint.getName());
        script.verifyRows();
    }

    @Test
    void verificationFindsACheckpointWithTheWrongBits() {
        String name = createCheckpoint().getName();
        script.deleteRows(10);
        script.beginDeltaMerge().installResult();
        VisibilityCheckpoint checkpoint = StoredMessages.decodeMessage(
                name, script.cluster.bucket.readObject(name).orElseThrow(), VisibilityCheckpoint.parser());
        script.putObject(
                name,
                StoredMessages.encodeMessage(
                        name,
                        checkpoint.toBuilder()
                                .setSequence(script.getManifest().getFlushedSequence())
                                .build()));

        moveShard(DerivedDataFault.NONE);

        assertThatThrownBy(() -> script.owner.host.verifyVisibility(ScriptedCluster.SHARD))
                .hasMessageContaining("Wrong visibility");
    }

    @Test
    void installsAMergeWhoseInputsHaveDeferredWrites() {
        createCheckpoint();
        script.owner.fileCache.setDerivedDataFaults(_ -> DerivedDataFault.MISSING);
        script.requestCompaction(true);
        ScriptedCluster.Attempt merge = script.beginQueuedJob().uploadOutputs();
        script.deleteRows(1, 10);
        script.injectManifestFault(SimulatedBucket.Fault.HOLD);
        assertThat(merge.reportResult().getIsAccepted()).isTrue();
        script.simulator.advanceTime(Duration.ofMillis(500));
        script.deleteRows(2, 11);
        script.cluster.bucket.releaseHeldRequests();
        merge.waitForInstall();

        script.verifyRows();
    }

    @Test
    void searchesTheKeyColumnsUntilThePoolHasReplacedADamagedIndex() {
        script.upsertRows(1, 1, 3);
        script.compactFully();
        FileMetadata file = Iterables.getOnlyElement(script.getManifest().getFilesList());
        byte[] content =
                script.cluster.bucket.readObject(file.getName()).orElseThrow().clone();
        content[(int) file.getKeyIndexOffset()] ^= 1;
        script.putObject(file.getName(), content);

        verifyFileIsUsableAndRewritten(file);
    }

    @Test
    void searchesTheKeyColumnsUntilThePoolHasAddedAMissingIndex() {
        script.upsertRows(1, 1, 3);
        ScriptedCluster.Attempt merge = script.beginDeltaMerge().uploadOutputs();
        String name = Iterables.getOnlyElement(merge.getOutputNames());
        TableSchema schema = script.cluster.table.schema();
        BaseFiles.Content content =
                BaseFiles.read(script.cluster.bucket.readObject(name).orElseThrow(), schema);
        EncodedFile file = BaseFiles.write(name, schema, content.rows(), content.sequences(), /* isTemporary= */ true);
        script.putObject(name, file.data());
        var _ = merge.sendReport(
                ReportAttemptRequest.Outcome.COMPLETED,
                merge.getResult().toBuilder().setOutputs(0, file.metadata()).build());
        merge.waitForInstall();

        verifyFileIsUsableAndRewritten(file.metadata());
    }

    private void verifyFileIsUsableAndRewritten(FileMetadata file) {
        script.deleteRows(3);
        assertThat(script.queryRows()).isEqualTo(script.expectedRows);
        script.simulator.advanceTime(Duration.ofSeconds(6));
        while (script.getLiveNames().contains(file.getName())) {
            script.beginQueuedJob().installResult();
        }
        script.verifyRows();
    }
}
