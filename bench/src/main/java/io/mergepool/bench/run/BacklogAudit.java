package io.mergepool.bench.run;

import io.mergepool.client.MergepoolClient;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.AdminServiceGrpc;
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
    private final BacklogComparison comparison;
    private final AtomicInteger auditCount = new AtomicInteger();

    BacklogAudit(BenchCluster cluster, List<TableReference> tables, long preloadedRowCount, Failures failures) {
        this.cluster = cluster;
        this.tables = tables;
        this.preloadedRowCount = preloadedRowCount;
        this.failures = failures;
        this.comparison = new BacklogComparison(preloadedRowCount);
    }

    int getAuditCount() {
        return auditCount.get();
    }

    /** Runs a {@link BacklogComparison}, unless a node is unreachable or a shard changes its owner meanwhile. */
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
            for (String defect : comparison.findDefects(acknowledgedCount, earlierManifests, nodes, manifests)) {
                failures.addFailure(Failures.Kind.BACKLOG_AUDIT, "load", "at %.1f s %s".formatted(seconds, defect));
            }
        } catch (MergepoolException _) {
            // A fault is in progress. getAuditCount shows how many audits completed.
        }
    }

    /** After a drain, requires the manifests to cover each acknowledged operation exactly once. */
    void auditAfterDrain(long acknowledgedCount) {
        auditCount.incrementAndGet();
        long coveredCount = BacklogComparison.countCoveredOperations(fetchManifests(cluster.getAdminClient()));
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
}
