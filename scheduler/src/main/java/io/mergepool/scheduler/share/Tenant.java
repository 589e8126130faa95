package io.mergepool.scheduler.share;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** A tenant's share and service history in the region. It has a queue in each of its node groups. */
public final class Tenant {
    public final List<GroupQueue> queues = new ArrayList<>();

    /** Entitled slot time minus received slot time, bounded and decaying. */
    double lagSlotSeconds;

    /** Recent time below the floor of the share. At most the preemption delay. */
    double shortfallSeconds;

    /** The last time at which the tenant held the floor of its share. */
    public long floorMetAtNanos;

    /** The last time at which the tenant held its whole share. */
    long shareMetAtNanos;

    Tenant(long nowNanos) {
        this.floorMetAtNanos = nowNanos;
        this.shareMetAtNanos = nowNanos;
    }

    /** Returns the highest weight among the groups with demand, or 1 if there is none. */
    double getWeight() {
        double weight = 0;
        for (GroupQueue queue : queues) {
            weight = queue.getDemand() > 0 ? Math.max(weight, queue.policy.getWeight()) : weight;
        }
        return weight > 0 ? weight : 1;
    }

    public int getRunningCount() {
        return sumCounts(GroupQueue::getRunningCount);
    }

    public double getHeldSlots() {
        return sumSlots(GroupQueue::getHeldSlots);
    }

    double getOverlappedSlots() {
        return sumSlots(GroupQueue::getOverlappedSlots);
    }

    /** Returns the slots that the tenant will hold once its preempted jobs have stopped. */
    double getRetainedSlots() {
        return sumSlots(GroupQueue::getRetainedSlots);
    }

    /** See {@link GroupQueue#countClaimedSlots}. */
    int countClaimedSlots() {
        return Math.min(1, sumCounts(GroupQueue::countClaimedSlots));
    }

    int countQueuedJobs(JobFilter filter) {
        return sumCounts(queue -> queue.getJobs(filter).size());
    }

    public int getQueuedCount() {
        return sumCounts(queue -> queue.jobs.size());
    }

    public int getDeferredCount() {
        return sumCounts(queue -> queue.deferredJobCount);
    }

    /** Returns the slots that the tenant could use. */
    public double getDemand() {
        return sumSlots(GroupQueue::getDemand);
    }

    public boolean canStartJob(JobFilter filter) {
        return findNextJob(filter) != null;
    }

    /** Returns the most urgent job of the groups that are below their slot limit. Requires {@link #canStartJob}. */
    public Job getNextJob(JobFilter filter) {
        return Objects.requireNonNull(findNextJob(filter));
    }

    private @Nullable Job findNextJob(JobFilter filter) {
        Job next = null;
        for (GroupQueue queue : queues) {
            if (queue.canStartJob(filter)) {
                Job job = queue.getJobs(filter).first();
                next = next == null || Job.QUEUE_ORDER.compare(job, next) < 0 ? job : next;
            }
        }
        return next;
    }

    private double sumSlots(ToDoubleFunction<GroupQueue> getSlots) {
        double slots = 0;
        for (GroupQueue queue : queues) {
            slots += getSlots.applyAsDouble(queue);
        }
        return slots;
    }

    private int sumCounts(ToIntFunction<GroupQueue> getCount) {
        int count = 0;
        for (GroupQueue queue : queues) {
            count += getCount.applyAsInt(queue);
        }
        return count;
    }
}
