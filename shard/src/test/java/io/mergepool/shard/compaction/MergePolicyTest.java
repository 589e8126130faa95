package io.mergepool.shard.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.mergepool.protocol.FileKind;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.Manifest;
import io.mergepool.testsupport.SlowTest;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@SlowTest
class MergePolicyTest {
    private final MergePolicy policy = new MergePolicy(MergePolicyConfiguration.DEFAULT, true);

    private static FileMetadata.Builder createBaseFile(long runId, String minKey, String maxKey, long rowCount) {
        return FileMetadata.newBuilder()
                .setName(runId + minKey)
                .setKind(FileKind.BASE)
                .setRunId(runId)
                .setMinKey(ByteString.copyFromUtf8(minKey))
                .setMaxKey(ByteString.copyFromUtf8(maxKey))
                .setMinSequence(10 * runId)
                .setMaxSequence(10 * runId + 9)
                .setRowCount(rowCount)
                .setSizeBytes(100 * rowCount)
                .setIsSinglePartition(true);
    }

    private List<MergePolicy.Plan> selectRunMerges(List<FileMetadata> files, boolean isIdle, long fullTargetSequence) {
        return policy.selectRunMerges(new MergePolicy.ShardState(
                files, Set.of(), _ -> 0, _ -> 0, 0, _ -> false, false, isIdle, false, 0, fullTargetSequence));
    }

    @ParameterizedTest
    @EnumSource
    void boundsAmplificationAndJobSize(MergePolicyModel.Workload workload) {
        MergePolicyModel model = new MergePolicyModel(workload, MergePolicyConfiguration.DEFAULT);
        MergePolicyModel.Result result = model.runWorkload();

        boolean isFullSize = workload.name().startsWith(MergePolicyModel.Workload.FULL_SHARD.name());
        assertThat(result.writeAmplification()).isLessThanOrEqualTo(isFullSize ? 5 : 4);
        assertThat(result.peakSpaceAmplification()).isLessThan(2);
        // A growing shard first separates into ranges in the merge of a whole tier.
        int maxJobRangeCount = workload == MergePolicyModel.Workload.FULL_SHARD_LOAD ? 6 : 3;
        assertThat(result.maxJobBytes()).isLessThan(maxJobRangeCount * model.getRangeBytes());
        assertThat(model.compactFully()).isZero();
    }

    @Test
    void keepsTombstonesOnlyAboveOverlappingOutsideFiles() {
        FileMetadata input = createBaseFile(5, "m", "p", 10).build();
        FileMetadata olderDisjoint = createBaseFile(1, "a", "l", 10).build();
        FileMetadata olderTouching = createBaseFile(2, "p", "z", 10).build();
        FileMetadata delta = FileMetadata.newBuilder()
                .setName("delta")
                .setKind(FileKind.DELTA)
                .setMinSequence(30)
                .build();

        assertThat(KeyRanges.computeTombstoneLimit(List.of(input, olderDisjoint), List.of(input)))
                .isEqualTo(Long.MAX_VALUE);
        assertThat(KeyRanges.computeTombstoneLimit(List.of(input, olderTouching), List.of(input)))
                .isEqualTo(20);
        assertThat(KeyRanges.computeTombstoneLimit(List.of(input, delta), List.of(input)))
                .isEqualTo(30);
        assertThat(KeyRanges.computeTombstoneLimit(List.of(delta, olderDisjoint), List.of(delta)))
                .isEqualTo(10);
    }

    @Test
    void leavesLargeFileThatOverlapsNothing() {
        List<FileMetadata> overlapping = List.of(
                createBaseFile(2, "m", "p", 10).build(),
                createBaseFile(3, "n", "z", 10).build());
        List<FileMetadata> files = new ArrayList<>(overlapping);
        files.add(createBaseFile(1, "a", "l", 1_000_000).build());

        assertThat(selectRunMerges(files, false, 100))
                .containsExactly(new MergePolicy.Plan(MergePolicy.Trigger.REQUESTED, overlapping));
    }

    @Test
    void rewritesSingleRunThatSpansPartitionsOnRequest() {
        List<FileMetadata> files = List.of(
                createBaseFile(1, "a", "z", 10).setIsSinglePartition(false).build());

        assertThat(policy.isCompacted(files, 100, false)).isTrue();
        assertThat(policy.isCompacted(files, 100, true)).isFalse();
        assertThat(policy.createSpecification(
                                Manifest.newBuilder().addAllFiles(files).build(), MergePolicy.Trigger.REQUESTED, files)
                        .getSplitByPartition())
                .isTrue();
    }

    @Test
    void mergesTinyRunsOfDifferentSizesAsOneTier() {
        List<FileMetadata> tinyRuns = IntStream.range(0, 6)
                .mapToObj(index ->
                        createBaseFile(2 + index, "b", "y", 1L << (2 * index)).build())
                .toList();
        List<FileMetadata> files = new ArrayList<>(tinyRuns);
        files.add(createBaseFile(1, "a", "z", 100_000).build());

        assertThat(selectRunMerges(files, false, 0))
                .containsExactly(new MergePolicy.Plan(MergePolicy.Trigger.SIZE_TIER, tinyRuns));
    }

    @ParameterizedTest
    @CsvSource({"400000, 3000000, true", "300000, 3000000, false", "400000, 1000000, false"})
    void mergesLargeRangeWithAMostlyDeadFileAfterEnoughWrites(long deadRowCount, long maxSequence, boolean isMerged) {
        FileMetadata hotFile = createBaseFile(1, "x", "z", 500_000).build();
        List<FileMetadata> files = List.of(
                createBaseFile(1, "a", "w", 1_500_000).build(),
                createBaseFile(2, "b", "z", deadRowCount)
                        .setMaxSequence(maxSequence)
                        .build(),
                hotFile);
        ToLongFunction<String> deadRowCounts = name -> name.equals(hotFile.getName()) ? deadRowCount : 0;

        assertThat(policy.selectRunMerges(new MergePolicy.ShardState(
                        files, Set.of(), deadRowCounts, _ -> 0, 0, _ -> false, false, false, false, 0, 0)))
                .isEqualTo(
                        isMerged
                                ? List.of(new MergePolicy.Plan(MergePolicy.Trigger.HOT_SPOT, files, true))
                                : List.of());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reclaimsFewRowsThatHoldMostBytes(boolean isSpanning) {
        FileMetadata large =
                createBaseFile(1, "a", "z", 10_000).addSizeSampleRows(7).build();
        FileMetadata tombstones = createBaseFile(2, "b", "y", 100)
                .setTombstoneCount(100)
                .setSpansRanges(isSpanning)
                .build();
        List<FileMetadata> files = List.of(large, tombstones);
        for (double deadFraction : new double[] {0.01, 0.9}) {
            MergePolicy.Plan expectedPlan =
                    new MergePolicy.Plan(MergePolicy.Trigger.DEAD_ROWS, isSpanning ? List.of(tombstones) : files);
            assertThat(policy.selectRunMerges(new MergePolicy.ShardState(
                            files, Set.of(), _ -> 100, _ -> deadFraction, 0, _ -> false, false, false, false, 0, 0)))
                    .isEqualTo(deadFraction < 0.5 ? List.of() : List.of(expectedPlan));
        }
    }

    @Test
    void rewritesOnlyTheFilesThatOverlapAnUnindexedOne() {
        List<FileMetadata> files = List.of(
                createBaseFile(1, "a", "l", 1_000_000).build(),
                createBaseFile(1, "m", "z", 1_000_000).build(),
                createBaseFile(2, "n", "p", 10).build());
        MergePolicy.ShardState state =
                new MergePolicy.ShardState(files, Set.of(), _ -> 0, _ -> 0, 0, _ -> false, false, false, false, 0, 0);
        assertThat(policy.selectRewrites(state, MergePolicy.Trigger.MISSING_INDEX, Set.of("1m")))
                .containsExactly(new MergePolicy.Plan(MergePolicy.Trigger.MISSING_INDEX, files.subList(1, 3)));
    }

    @Test
    void mergesIdleShardOnlyIfThatGainsEnough() {
        FileMetadata large = createBaseFile(1, "a", "z", 1000).build();
        List<FileMetadata> files =
                List.of(large, createBaseFile(2, "b", "y", 100).build());

        assertThat(selectRunMerges(files, false, 0)).isEmpty();
        assertThat(selectRunMerges(files, true, 0))
                .containsExactly(new MergePolicy.Plan(MergePolicy.Trigger.IDLE, files));
        assertThat(selectRunMerges(List.of(large, createBaseFile(2, "b", "y", 1).build()), true, 0))
                .isEmpty();
    }

    @Test
    void fullCompactionRewritesRetainedTombstonesThatMayHaveValues() {
        MergePolicy policy = new MergePolicy(MergePolicyConfiguration.DEFAULT, false, 1);
        FileMetadata file = FileMetadata.newBuilder()
                .setName("base")
                .setKind(FileKind.BASE)
                .setRowCount(10)
                .setTombstoneCount(1)
                .setMinSequence(1)
                .setMaxSequence(10)
                .build();

        assertThat(policy.isCompacted(List.of(file), 10, true)).isFalse();
        assertThat(policy.isCompacted(
                        List.of(file.toBuilder().setAreTombstonesCleared(true).build()), 10, true))
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource({"1, 2", "1024, 1"})
    void addsOnlySmallBaseFilesToDeltaMerge(long baseMebibytes, int expectedInputCount) {
        List<FileMetadata> files = List.of(
                createBaseFile(1, "a", "z", 1000)
                        .setSizeBytes(baseMebibytes << 20)
                        .build(),
                FileMetadata.newBuilder()
                        .setName("delta")
                        .setKind(FileKind.DELTA)
                        .setRowCount(2000)
                        .setSizeBytes(20_000)
                        .build());
        MergePolicy.ShardState state =
                new MergePolicy.ShardState(files, Set.of(), _ -> 0, _ -> 0, 0, _ -> true, false, false, false, 0, 0);

        assertThat(policy.selectDeltaMerge(state).orElseThrow().inputs()).hasSize(expectedInputCount);
    }
}
