package io.mergepool.bench.run;

import io.mergepool.protocol.FileKind;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.ManifestSummary;
import io.mergepool.protocol.NodeStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Compares successive samples of the nodes' backlog with the manifests. A node that is cut off from its log leader may lack the rows
 * acknowledged since its last current status, up to its {@code max_unfetched_row_count}. Not thread-safe.
 */
final class BacklogComparison {
    private final long preloadedRowCount;

    /** The operations acknowledged before each node's last current status. */
    private final Map<String, Long> fetchedCountsByNodeName = new HashMap<>();

    BacklogComparison(long preloadedRowCount) {
        this.preloadedRowCount = preloadedRowCount;
    }

    /** Returns a description of each backlog that is too low. The arguments were read in their order, with constant owners. */
    List<String> findDefects(
            long acknowledgedCount,
            List<ManifestSummary> earlierManifests,
            List<NodeStatus> nodes,
            List<ManifestSummary> manifests) {
        long totalCount = preloadedRowCount + acknowledgedCount;
        Set<String> earlierNames = listDeltaFiles(earlierManifests.stream())
                .map(FileMetadata::getName)
                .collect(Collectors.toSet());
        List<String> defects = new ArrayList<>();
        long reportedCount = 0;
        long maxUnfetchedCount = 0;
        long oldestFetchedCount = totalCount;
        for (NodeStatus node : nodes) {
            reportedCount += node.getBacklogRowCount();
            if (node.getIsBacklogStale()) {
                maxUnfetchedCount += node.getMaxUnfetchedRowCount();
                oldestFetchedCount =
                        Math.min(oldestFetchedCount, fetchedCountsByNodeName.getOrDefault(node.getNodeName(), 0L));
            } else {
                fetchedCountsByNodeName.put(node.getNodeName(), totalCount);
            }
            long flushedCount = listDeltaFiles(manifests.stream()
                            .filter(manifest -> manifest.getOwnerName().equals(node.getNodeName())))
                    .filter(file -> earlierNames.contains(file.getName()))
                    .mapToLong(FileMetadata::getRowCount)
                    .sum();
            if (node.getBacklogRowCount() < flushedCount) {
                defects.add("node %s reported a backlog of %d rows, but its delta files have %d"
                        .formatted(node.getNodeName(), node.getBacklogRowCount(), flushedCount));
            }
        }
        long unfetchedCount = Math.min(maxUnfetchedCount, totalCount - oldestFetchedCount);
        long uncoveredCount = totalCount - countCoveredOperations(manifests);
        if (reportedCount + unfetchedCount < uncoveredCount) {
            defects.add("the nodes reported a backlog of %d rows and may lack %d, but the manifests leave %d uncovered"
                    .formatted(reportedCount, unfetchedCount, uncoveredCount));
        }
        return defects;
    }

    static long countCoveredOperations(List<ManifestSummary> manifests) {
        return manifests.stream().mapToLong(ManifestSummary::getFlushedSequence).sum()
                - listDeltaFiles(manifests.stream())
                        .mapToLong(FileMetadata::getRowCount)
                        .sum();
    }

    private static Stream<FileMetadata> listDeltaFiles(Stream<ManifestSummary> manifests) {
        return manifests
                .flatMap(manifest -> manifest.getFilesList().stream())
                .filter(file -> file.getKind() == FileKind.DELTA);
    }
}
