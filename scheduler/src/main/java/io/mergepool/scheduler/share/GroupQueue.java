package io.mergepool.scheduler.share;

import io.mergepool.protocol.TenantPolicy;
import io.mergepool.scheduler.session.NodeSession;
import java.util.LinkedHashSet;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/** The jobs that one node group has for a tenant, and the policy that the group's catalog gives it. */
public final class GroupQueue {
    public final Tenant tenant;
    public final String groupName;
    public final NavigableSet<Job> jobs = new TreeSet<>(Job.QUEUE_ORDER);
    final Set<SlotAssignment> assignments = new LinkedHashSet<>();

    /** The preempted assignments that are expected to free their slots soon. */
    final Set<SlotAssignment> stoppingAssignments = new LinkedHashSet<>();

    /** The connected nodes that have sent a policy. */
    final Set<NodeSession> policyNodes = new LinkedHashSet<>();

    public TenantPolicy policy;
    public double queuedWorkSeconds;
    public int deferredJobCount;
    public double deferredWorkSeconds;
    public double usedSlotSeconds;

    GroupQueue(Tenant tenant, String tenantName, String groupName) {
        this.tenant = tenant;
        this.groupName = groupName;
        this.policy = TenantPolicy.newBuilder()
                .setTenantName(tenantName)
                .setVersion(-1)
                .setWeight(1)
                .build();
    }

    public int getRunningCount() {
        return assignments.size();
    }

    /** Returns the slots that the jobs will hold once the preempted ones have stopped. */
    int getRetainedCount() {
        return assignments.size() - stoppingAssignments.size();
    }

    public int getSlotLimit() {
        if (policy.getIsCompactionPaused()) {
            return 0;
        }
        return policy.getMaxSlotCount() > 0 ? policy.getMaxSlotCount() : Integer.MAX_VALUE;
    }

    /** Returns the number of running, queued and refused jobs, up to the slot limit. */
    public int getDemand() {
        return Math.min(getSlotLimit(), assignments.size() + jobs.size() + deferredJobCount);
    }

    boolean canStartJob() {
        return !jobs.isEmpty() && assignments.size() < getSlotLimit();
    }
}
