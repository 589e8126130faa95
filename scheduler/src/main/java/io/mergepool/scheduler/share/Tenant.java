package io.mergepool.scheduler.share;

import io.mergepool.protocol.TenantPolicy;
import io.mergepool.scheduler.session.NodeSession;
import java.util.LinkedHashSet;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/** A tenant's policy, queue, slots and service history in one node group. */
public final class Tenant {
    public final String groupName;
    public final NavigableSet<Job> queue = new TreeSet<>(Job.QUEUE_ORDER);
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

    /** Entitled slot time minus received slot time, bounded and decaying. */
    double lagSlotSeconds;

    /** Recent time below the floor of the share. At most the preemption delay. */
    double shortfallSeconds;

    /** The last time at which the tenant held the floor of its share. */
    public long floorMetAtNanos;

    /** The last time at which the tenant held its whole share. */
    long shareMetAtNanos;

    Tenant(String name, String groupName, long nowNanos) {
        this.groupName = groupName;
        this.policy = TenantPolicy.newBuilder()
                .setTenantName(name)
                .setVersion(-1)
                .setWeight(1)
                .build();
        this.floorMetAtNanos = nowNanos;
        this.shareMetAtNanos = nowNanos;
    }

    double getWeight() {
        return policy.getWeight();
    }

    public int getRunningCount() {
        return assignments.size();
    }

    /** Returns the slots that the tenant will hold once its preempted jobs have stopped. */
    int getRetainedCount() {
        return assignments.size() - stoppingAssignments.size();
    }

    public int getSlotLimit() {
        if (policy.getIsCompactionPaused()) {
            return 0;
        }
        return policy.getMaxSlotCount() > 0 ? policy.getMaxSlotCount() : Integer.MAX_VALUE;
    }

    /** Returns the slots that the tenant could use: its running, queued and refused jobs, up to its limit. */
    public int getDemand() {
        return Math.min(getSlotLimit(), assignments.size() + queue.size() + deferredJobCount);
    }

    public boolean canStartJob() {
        return !queue.isEmpty() && assignments.size() < getSlotLimit();
    }
}
