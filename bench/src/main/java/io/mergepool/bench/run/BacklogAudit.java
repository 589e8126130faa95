package io.mergepool.bench.run;

import io.mergepool.client.MergepoolClient;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.AdminServiceGrpc;
import io.mergepool.protocol.FileKind;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.ManifestSummary;
import io.mergepool.protocol.NodeStatus;
import io.mergepool.protocol.TableReference;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Checks the backlog that the nodes report against the manifests. Every operation takes one sequence number, so the
 * operations that installed merges cover are a shard's flushed sequence less the rows in its delta files.
 */
final class BacklogAudit {
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(5);

    private final BenchCluster cluster;
    private final List<TableReference> tables;
    private final long preloadedRowCount;
    private final Failures failures;
    private final AtomicInteger auditCount = new AtomicInteger();

    BacklogAudit(BenchCluster cluster, List<TableReference> tables, long preloadedRowCount, Failures failures) {
        this.cluster = cluster;
        this.tables = tables;
        this.preloadedRowCount = preloadedRowCount;
        this.failures = failures;
    }

    int getAuditCount() {
        return auditCount.get();
    }

    /**
     * Under load, requires the reported backlog to be at least the operations acknowledged before the report less those
     * covered after it. A node that is cut off from its log leader reports a range, whose upper end counts. Does nothing if a node is unreachable, or if a shard changes its owner meanwhile.
     */
    void auditUnderLoad(long acknowledgedCount, double seconds) {
        try {
            MergepoolClient client = cluster.getAdminClient().withRetryTimeout(RETRY_TIMEOUT);
            List<ManifestSummary> earlierManifests = fetchManifests(client);
            List<NodeStatus> nodes = cluster.listNodeAddresses().stream()
                    .map(cluster::fetchNodeStatus)
                    .flatMap(Optional::stream)
                    .toList();
            List<ManifestSummary> manifests = fetchManifests(client);
            boolean isOwnershipStable = listOwners(earlierManifests).equals(listOwners(manifests))
                    && nodes.stream().mapToInt(NodeStatus::getOwnedShardCount).sum() == manifests.size();
            if (!isOwnershipStable) {
                return;
            }
            auditCount.incrementAndGet();
            long reportedCount = nodes.stream()
                    .mapToLong(node -> node.getBacklogRowCount() + node.getMaxUnfetchedRowCount())
                    .sum();
            long uncoveredCount = preloadedRowCount + acknowledgedCount - countCoveredOperations(manifests);
            if (reportedCount < uncoveredCount) {
                failures.addFailure(
                        Failures.Kind.BACKLOG_AUDIT,
                        "load",
                        "at %.1f s the nodes reported a backlog of %d rows, but the manifests leave %d uncovered"
                                .formatted(seconds, reportedCount, uncoveredCount));
            }
        } catch (MergepoolException _) {
            // A fault is in progress. getAuditCount shows how many audits completed.
        }
    }

    /** After a drain, requires the manifests to cover each acknowledged operation exactly once. */
    void auditAfterDrain(long acknowledgedCount) {
        auditCount.incrementAndGet();
        long coveredCount = countCoveredOperations(fetchManifests(cluster.getAdminClient()));
        if (coveredCount != preloadedRowCount + acknowledgedCount) {
            failures.addFailure(
                    Failures.Kind.BACKLOG_AUDIT,
                    "drain",
                    "after the drain, installed merges cover %d operations, but %d were acknowledged"
                            .formatted(coveredCount, preloadedRowCount + acknowledgedCount));
        }
    }

    private List<ManifestSummary> fetchManifests(MergepoolClient client) {
        return tables.parallelStream()
                .flatMap(table ->
                        client.callAdmin(AdminServiceGrpc.getGetManifestsMethod(), table).getManifestsList().stream())
                .toList();
    }

    private static List<String> listOwners(List<ManifestSummary> manifests) {
        return manifests.stream()
                .map(manifest -> manifest.getEpoch() + ":" + manifest.getOwnerName())
                .toList();
    }

    private static long countCoveredOperations(List<ManifestSummary> manifests) {
        return manifests.stream()
                .mapToLong(manifest -> manifest.getFlushedSequence()
                        - manifest.getFilesList().stream()
                                .filter(file -> file.getKind() == FileKind.DELTA)
                                .mapToLong(FileMetadata::getRowCount)
                                .sum())
                .sum();
    }
}
