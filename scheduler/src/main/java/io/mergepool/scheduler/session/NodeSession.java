package io.mergepool.scheduler.session;

import io.grpc.stub.StreamObserver;
import io.mergepool.common.TenantBacklogSummary;
import io.mergepool.protocol.DeferredDemand;
import io.mergepool.protocol.JobDescriptor;
import io.mergepool.protocol.JobStatus;
import io.mergepool.protocol.NodeDirective;
import io.mergepool.protocol.NodeStatus;
import io.mergepool.protocol.TenantPolicy;
import io.mergepool.scheduler.share.GroupQueue;
import io.mergepool.scheduler.share.Job;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** A connected storage node. */
public final class NodeSession extends PeerSession<NodeDirective> {
    private static final int RETRY_AFTER_MILLIS = 500;
    private static final int HEARTBEAT_INTERVAL_TICKS = 20;
    private static final int MAX_HEARTBEAT_DELAY_TICKS = 10;

    public final Set<Job> jobs = new LinkedHashSet<>();
    public final Map<GroupQueue, DeferredDemand> deferredDemands = new LinkedHashMap<>();
    public final Map<GroupQueue, TenantPolicy> policies = new LinkedHashMap<>();

    /** The executors on which the node's jobs have ended as UNREACHABLE since one last ended otherwise. */
    public final Set<String> failedExecutorNames = new HashSet<>();

    public final List<String> refusedJobIds = new ArrayList<>();

    /** Empty until the node has registered. */
    public String address = "";

    public long senderId;
    /** 0 for a node of a release that does not number its streams. */
    public long streamNumber;

    public String groupName = "";
    public String groupId = "";
    public String deploymentId = "";
    /** See {@link GroupLabels}. */
    public String groupLabel = "";

    public NodeStatus status = NodeStatus.getDefaultInstance();

    /** See NodeUpdate.failed_job_count. */
    public int failedJobCount;

    public int omittedHeartbeatCount;
    /** Its registration has been answered. */
    public boolean isAdmitted;

    public NodeSession(StreamObserver<NodeDirective> directives) {
        super(directives);
    }

    /** Returns {@code job} with the deployment_id, and the group's label as its group_name. */
    public JobDescriptor labelJob(JobDescriptor job) {
        return groupName.isEmpty()
                ? job
                : job.toBuilder()
                        .setGroupName(groupLabel)
                        .setDeploymentId(deploymentId)
                        .build();
    }

    /** Returns the latest status with the group's label as its group_name. */
    public NodeStatus getLabeledStatus() {
        return groupLabel.equals(groupName)
                ? status
                : status.toBuilder().setGroupName(groupLabel).build();
    }

    /** Returns whether a heartbeat is overdue. Other nodes may then have taken over what the status lists. */
    public boolean isSilent(long tickCount) {
        return tickCount - lastMessageTick
                > (omittedHeartbeatCount + 1L) * HEARTBEAT_INTERVAL_TICKS + MAX_HEARTBEAT_DELAY_TICKS;
    }

    /** Returns the name and cause of a failed job in the status. A quarantined one is listed first. */
    public Optional<String> describeFailedJob() {
        return status.getJobsList().stream()
                .filter(TenantBacklogSummary::hasJobFailed)
                .findFirst()
                .map(job -> "Job %s of tenant %s %s: %s"
                        .formatted(
                                job.getJob().getJobId(),
                                job.getJob().getTenantName(),
                                job.getState() == JobStatus.State.QUARANTINED ? "is quarantined" : "has failed",
                                job.getFailureCause()));
    }

    @Override
    NodeDirective takeDirective() {
        NodeDirective directive = NodeDirective.newBuilder()
                .addAllRefusedJobIds(refusedJobIds)
                .setRetryAfterMillis(RETRY_AFTER_MILLIS)
                .setOmittedHeartbeatCount(omittedHeartbeatCount)
                .build();
        refusedJobIds.clear();
        return directive;
    }
}
