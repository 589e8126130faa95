package io.mergepool.scheduler.dashboard;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.mergepool.common.InstallStepSummary;
import io.mergepool.common.TenantBacklogSummary;
import io.mergepool.protocol.ExecutorStatus;
import io.mergepool.protocol.JobDescriptor;
import io.mergepool.protocol.JobStatus;
import io.mergepool.protocol.NodeStatus;
import io.mergepool.protocol.PoolSummary;
import io.mergepool.protocol.TenantStatus;
import io.mergepool.scheduler.Scheduler;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** The JSON that the dashboard renders. Each list holds its most significant entries; summary has the totals. */
record DashboardData(
        String schedulerName,
        List<String> warnings,
        List<String> schedulerUrls,
        List<BacklogEntry> backlogs,
        SummaryEntry summary,
        List<HistoryEntry> history,
        List<TenantEntry> tenants,
        List<NodeEntry> nodes,
        List<InstallStepSummary> installSteps,
        List<JobEntry> runningJobs,
        List<JobEntry> queuedJobs,
        List<JobEntry> failedJobs) {
    private static final int MAX_ENTRY_COUNT = 200;
    private static final int MAX_QUEUED_JOBS_PER_TENANT = 5;

    record SummaryEntry(
            int nodeCount,
            int executorCount,
            int desiredExecutorCount,
            int slotCount,
            int runningJobCount,
            int queuedJobCount,
            int deferredJobCount,
            long preemptionCount) {}

    record HistoryEntry(long epochMillis, int slotCount, double heldSlotCount, int waitingJobCount) {}

    record TenantEntry(
            String name,
            String groupName,
            double weight,
            boolean isPaused,
            double heldSlotCount,
            double entitledSlotCount,
            int waitingJobCount) {}

    /** @param backlogFraction the largest of the fractions of the admission limits in rows, bytes and files */
    record NodeEntry(String name, long backlogRowCount, double backlogFraction, String boundName, boolean isSilent) {}

    record BacklogEntry(
            String name, String groupName, long rowCount, long bytes, int refusingNodeCount, String cause) {}

    /** @param cause the merge policy's trigger or, after a failure, its cause */
    record JobEntry(
            String jobId,
            String tenantName,
            String tableName,
            int shardIndex,
            long inputRowCount,
            double urgency,
            String state,
            String executorName,
            double progressFraction,
            String cause) {}

    /** The scheduler's state as immutable messages, so that the conversion runs off the event loop. */
    record Snapshot(
            PoolSummary summary,
            List<PoolMonitor.Sample> history,
            List<TenantStatus> tenants,
            List<NodeStatus> nodes,
            List<NodeStatus> silentNodes,
            List<ExecutorStatus> executors,
            List<JobDescriptor> queuedJobs,
            List<String> lostNodeNames,
            List<String> standbyUrls) {
        static Snapshot takeSnapshot(Scheduler scheduler, PoolMonitor monitor) {
            return new Snapshot(
                    scheduler.getSummary(),
                    monitor.getHistory(),
                    scheduler.listTenants(),
                    scheduler.listNodes(false),
                    scheduler.listNodes(true),
                    scheduler.listExecutors(),
                    scheduler.listQueuedJobs(MAX_QUEUED_JOBS_PER_TENANT),
                    scheduler.getRoster().listLostNames(),
                    scheduler.listStandbyUrls());
        }
    }

    static DashboardData fromSnapshot(String schedulerName, Snapshot snapshot) {
        Map<String, JobStatus> statusesByJobId = new LinkedHashMap<>();
        for (NodeStatus node : snapshot.nodes()) {
            node.getJobsList().forEach(job -> statusesByJobId.put(job.getJob().getJobId(), job));
        }
        List<TenantBacklogSummary> backlogs = summarizeBacklogs(snapshot);
        return new DashboardData(
                schedulerName,
                PoolWarnings.listWarnings(snapshot, backlogs),
                snapshot.standbyUrls(),
                selectTop(
                        backlogs.stream().map(DashboardData::createBacklogEntry),
                        backlog -> backlog.refusingNodeCount() > 0 ? 1 : 0),
                createSummaryEntry(snapshot.summary()),
                snapshot.history().stream()
                        .map(DashboardData::createHistoryEntry)
                        .toList(),
                selectTop(
                        snapshot.tenants().stream().map(DashboardData::createTenantEntry),
                        tenant -> tenant.entitledSlotCount() + tenant.heldSlotCount()),
                selectTop(
                        Stream.concat(
                                snapshot.silentNodes().stream().map(node -> createNodeEntry(node, true)),
                                snapshot.nodes().stream().map(node -> createNodeEntry(node, false))),
                        NodeEntry::backlogFraction),
                InstallStepSummary.summarizeNodes(snapshot.nodes()),
                selectTop(
                        snapshot.executors().stream().flatMap(executor -> listRunningJobs(executor, statusesByJobId)),
                        JobEntry::urgency),
                selectTop(
                        snapshot.queuedJobs().stream()
                                .map(job -> createJobEntry(JobStatus.newBuilder()
                                        .setJob(job)
                                        .setState(JobStatus.State.QUEUED)
                                        .build())),
                        JobEntry::urgency),
                selectTop(
                        statusesByJobId.values().stream()
                                .filter(TenantBacklogSummary::hasJobFailed)
                                .map(DashboardData::createJobEntry),
                        job -> job.state().equals(JobStatus.State.QUARANTINED.name()) ? 1 : 0));
    }

    private static <T> List<T> selectTop(Stream<T> entries, ToDoubleFunction<T> significance) {
        return entries.sorted(Comparator.comparingDouble(significance).reversed())
                .limit(MAX_ENTRY_COUNT)
                .toList();
    }

    private static Stream<JobEntry> listRunningJobs(ExecutorStatus executor, Map<String, JobStatus> statusesByJobId) {
        return executor.getRunningJobsList().stream()
                .map(job -> createJobEntry(
                        statusesByJobId.getOrDefault(job.getJobId(), JobStatus.getDefaultInstance()).toBuilder()
                                .setJob(job)
                                .setState(JobStatus.State.RUNNING)
                                .setExecutorName(executor.getExecutorName())
                                .build()));
    }

    private static SummaryEntry createSummaryEntry(PoolSummary summary) {
        return new SummaryEntry(
                summary.getNodeCount(),
                summary.getExecutorCount(),
                summary.getDesiredExecutorCount(),
                summary.getSlotCount(),
                summary.getRunningJobCount(),
                summary.getQueuedJobCount(),
                summary.getDeferredJobCount(),
                summary.getPreemptionCount());
    }

    private static HistoryEntry createHistoryEntry(PoolMonitor.Sample sample) {
        PoolSummary summary = sample.summary();
        return new HistoryEntry(
                sample.epochMillis(),
                summary.getSlotCount(),
                summary.getHeldSlotCount(),
                summary.getQueuedJobCount() + summary.getDeferredJobCount());
    }

    private static TenantEntry createTenantEntry(TenantStatus tenant) {
        return new TenantEntry(
                tenant.getPolicy().getTenantName(),
                tenant.getGroupName(),
                tenant.getPolicy().getWeight(),
                tenant.getPolicy().getIsCompactionPaused(),
                tenant.getHeldSlotCount(),
                tenant.getEntitledSlotCount(),
                tenant.getQueuedJobCount() + tenant.getDeferredJobCount());
    }

    private static List<TenantBacklogSummary> summarizeBacklogs(Snapshot snapshot) {
        SetMultimap<String, String> pausedGroupsByTenant = HashMultimap.create();
        snapshot.tenants().stream()
                .filter(tenant -> tenant.getPolicy().getIsCompactionPaused())
                .forEach(tenant -> pausedGroupsByTenant.put(tenant.getPolicy().getTenantName(), tenant.getGroupName()));
        return TenantBacklogSummary.summarizeNodes(snapshot.nodes(), pausedGroupsByTenant::containsEntry);
    }

    private static BacklogEntry createBacklogEntry(TenantBacklogSummary backlog) {
        return new BacklogEntry(
                backlog.tenantName(),
                backlog.groupName(),
                backlog.rowCount(),
                backlog.bytes(),
                backlog.refusingNodeCount(),
                backlog.describeCause());
    }

    private static NodeEntry createNodeEntry(NodeStatus node, boolean isSilent) {
        Map.Entry<String, Double> nearestBound = Collections.max(
                List.of(
                        Map.entry(
                                "row",
                                computeFraction(
                                        node.getBacklogRowCount(),
                                        node.getAdmissionLimitRowCount(),
                                        node.getMaxBacklogRowCount())),
                        Map.entry(
                                "byte",
                                computeFraction(
                                        node.getBacklogBytes(),
                                        node.getAdmissionLimitBytes(),
                                        node.getMaxBacklogBytes())),
                        Map.entry(
                                "file",
                                computeFraction(
                                        node.getBacklogFileCount(),
                                        node.getAdmissionLimitFileCount(),
                                        node.getMaxBacklogFileCount()))),
                Map.Entry.comparingByValue());
        return new NodeEntry(
                node.getNodeName(),
                node.getBacklogRowCount(),
                nearestBound.getValue(),
                nearestBound.getKey() + (node.getAdmissionLimitRowCount() > 0 ? " limit" : " bound"),
                isSilent);
    }

    /** @param admissionLimit 0 from a node of an earlier release, which admits writes up to {@code bound} */
    private static double computeFraction(long value, long admissionLimit, long bound) {
        long limit = admissionLimit > 0 ? admissionLimit : bound;
        return limit > 0 ? value / (double) limit : 0;
    }

    private static JobEntry createJobEntry(JobStatus status) {
        JobDescriptor job = status.getJob();
        return new JobEntry(
                job.getJobId(),
                job.getTenantName(),
                job.getTableName(),
                job.getShardIndex(),
                job.getInputRowCount(),
                job.getUrgency(),
                status.getState().name(),
                status.getExecutorName(),
                status.getProgressFraction(),
                status.getFailureCause().isEmpty() ? status.getTrigger() : status.getFailureCause());
    }
}
