package io.mergepool.scheduler;

import io.mergepool.protocol.PoolSummary;
import io.mergepool.scheduler.session.NodeSession;
import io.mergepool.scheduler.share.JobRegistry;
import io.mergepool.scheduler.share.Tenant;
import java.util.Collection;
import java.util.List;

/** The totals of the pool's jobs. */
final class PoolSummaries {
    private PoolSummaries() {}

    /** An owner withdraws a job that has failed, so only its status has that job, and none counts twice. */
    static PoolSummary.Builder summarizeJobs(JobRegistry jobs, Collection<NodeSession> nodes, long tickCount) {
        Collection<Tenant> tenants = jobs.getTenants();
        List<NodeSession> nodesWithFailedJobs = nodes.stream()
                .filter(node -> node.failedJobCount > 0 && !node.isSilent(tickCount))
                .toList();
        return PoolSummary.newBuilder()
                .setRunningJobCount(
                        tenants.stream().mapToInt(Tenant::getRunningCount).sum())
                .setHeldSlotCount(
                        tenants.stream().mapToDouble(Tenant::getHeldSlots).sum())
                .setQueuedJobCount(
                        tenants.stream().mapToInt(Tenant::getQueuedCount).sum())
                .setDeferredJobCount(
                        tenants.stream().mapToInt(Tenant::getDeferredCount).sum())
                .setRefusalCount(jobs.getRefusalCount())
                .setFailingJobCount(jobs.getFailingJobCount()
                        + nodesWithFailedJobs.stream()
                                .mapToInt(node -> node.failedJobCount)
                                .sum())
                .setFailureCause(
                        jobs.getFailingJobCount() > 0
                                ? jobs.getFailureCause()
                                : nodesWithFailedJobs.stream()
                                        .flatMap(node -> node.describeFailedJob().stream())
                                        .findFirst()
                                        .orElse(""));
    }
}
