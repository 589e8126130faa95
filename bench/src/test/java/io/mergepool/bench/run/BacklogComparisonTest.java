package io.mergepool.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.protocol.FileKind;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.ManifestSummary;
import io.mergepool.protocol.NodeStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

final class BacklogComparisonTest {
    /** Merges cover 900 operations, and the delta file of the node "first" has 100. */
    private static final List<ManifestSummary> MANIFESTS = List.of(ManifestSummary.newBuilder()
            .setOwnerName("first")
            .setFlushedSequence(1000)
            .addFiles(FileMetadata.newBuilder()
                    .setName("a")
                    .setKind(FileKind.DELTA)
                    .setRowCount(100))
            .build());

    private final BacklogComparison comparison = new BacklogComparison(0);

    private static NodeStatus createStatus(String name, long rowCount, boolean isStale, long maxUnfetchedRowCount) {
        return NodeStatus.newBuilder()
                .setNodeName(name)
                .setBacklogRowCount(rowCount)
                .setIsBacklogStale(isStale)
                .setMaxUnfetchedRowCount(maxUnfetchedRowCount)
                .build();
    }

    private List<String> findDefects(long acknowledgedCount, NodeStatus... nodes) {
        return comparison.findDefects(acknowledgedCount, MANIFESTS, List.of(nodes), MANIFESTS);
    }

    @Test
    void allowsCurrentNodeNoRange() {
        assertThat(findDefects(1050, createStatus("first", 150, false, 0))).isEmpty();
        assertThat(findDefects(1050, createStatus("first", 149, false, 5000))).hasSize(1);
    }

    @Test
    void allowsStaleNodeOnlyRowsSinceItsLastCurrentStatus() {
        assertThat(findDefects(1050, createStatus("first", 150, false, 0))).isEmpty();

        assertThat(findDefects(1080, createStatus("first", 150, true, 5000))).isEmpty();
        assertThat(findDefects(1080, createStatus("first", 149, true, 5000))).hasSize(1);
        assertThat(findDefects(1080, createStatus("first", 150, true, 29))).hasSize(1);
    }

    @Test
    void rangeOfStaleNodeCoversNoDeltaFileOfAnotherNode() {
        assertThat(findDefects(1050, createStatus("first", 99, false, 0), createStatus("second", 0, true, 5000)))
                .containsExactly("node first reported a backlog of 99 rows, but its delta files have 100");
    }
}
