package io.mergepool.common;

import io.mergepool.protocol.JobStatus;
import io.mergepool.protocol.NodeStatus;
import io.mergepool.protocol.TenantBacklog;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;

/**
 * One tenant's backlog over the nodes of one group, and why it is not merged yet.
 *
 * @param refusingNodeCount the nodes that refuse the tenant's writes
 * @param failureCause empty unless {@code cause} is FAILING or QUARANTINED
 */
public record TenantBacklogSummary(
        String tenantName,
        String groupName,
        long rowCount,
        long bytes,
        long fileCount,
        int refusingNodeCount,
        Cause cause,
        String failureCause) {

    /** In rising order of precedence. */
    public enum Cause {
        BELOW_THRESHOLDS("below the merge thresholds"),
        MERGING("being merged"),
        QUEUED("waiting for the pool"),
        FAILING("merges fail"),
        QUARANTINED("a job is quarantined"),
        PAUSED("compaction is paused");

        private final String description;

        Cause(String description) {
            this.description = description;
        }

        public String getDescription() {
            return description;
        }
    }

    /**
     * Returns the summaries, with the most rows first.
     *
     * @param isPaused takes a tenant's name and a group's name
     */
    public static List<TenantBacklogSummary> summarizeNodes(
            List<NodeStatus> nodes, BiPredicate<String, String> isPaused) {
        Map<List<String>, TenantBacklogSummary> summaries = new LinkedHashMap<>();
        for (NodeStatus node : nodes) {
            for (TenantBacklog backlog : node.getTenantBacklogsList()) {
                summaries.merge(
                        List.of(backlog.getTenantName(), node.getGroupName()),
                        summarizeNode(node, backlog, isPaused.test(backlog.getTenantName(), node.getGroupName())),
                        TenantBacklogSummary::addSummary);
            }
        }
        return summaries.values().stream()
                .sorted(Comparator.comparingLong(TenantBacklogSummary::rowCount).reversed())
                .toList();
    }

    public String describeCause() {
        return failureCause.isEmpty() ? cause.description : cause.description + ": " + failureCause;
    }

    private static TenantBacklogSummary summarizeNode(NodeStatus node, TenantBacklog backlog, boolean isPaused) {
        Cause cause = isPaused ? Cause.PAUSED : Cause.BELOW_THRESHOLDS;
        String failureCause = "";
        for (JobStatus job : node.getJobsList()) {
            if (job.getJob().getTenantName().equals(backlog.getTenantName())
                    && classifyJob(job).compareTo(cause) > 0) {
                cause = classifyJob(job);
                failureCause = job.getFailureCause();
            }
        }
        return new TenantBacklogSummary(
                backlog.getTenantName(),
                node.getGroupName(),
                backlog.getRowCount(),
                backlog.getBytes(),
                backlog.getFileCount(),
                backlog.getIsRefusingWrites() ? 1 : 0,
                cause,
                failureCause);
    }

    /** Returns whether the owner withholds {@code job} from the pool, because its attempts have failed. */
    public static boolean hasJobFailed(JobStatus job) {
        return job.getState() == JobStatus.State.QUARANTINED || job.getState() == JobStatus.State.BACKOFF;
    }

    public static Cause classifyJob(JobStatus job) {
        if (job.getState() == JobStatus.State.QUARANTINED) {
            return Cause.QUARANTINED;
        }
        if (!job.getFailureCause().isEmpty()) {
            return Cause.FAILING;
        }
        return job.getState() == JobStatus.State.QUEUED ? Cause.QUEUED : Cause.MERGING;
    }

    private TenantBacklogSummary addSummary(TenantBacklogSummary other) {
        TenantBacklogSummary worst = other.cause.compareTo(cause) > 0 ? other : this;
        return new TenantBacklogSummary(
                tenantName,
                groupName,
                rowCount + other.rowCount,
                bytes + other.bytes,
                fileCount + other.fileCount,
                refusingNodeCount + other.refusingNodeCount,
                worst.cause,
                worst.failureCause);
    }
}
