package io.mergepool.scheduler.share;

import io.mergepool.protocol.JobDescriptor;
import io.mergepool.scheduler.session.NodeSession;
import java.util.Comparator;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One submission of a job. It is in exactly one of three states: queued (in its {@link #queue}), assigned (it has an
 * assignment) or held (it is queued when {@link #holdEndNanos} passes).
 */
public final class Job {
    /** Most urgent first, then in order of submission, which puts a preempted job ahead of those not yet started. */
    public static final Comparator<Job> QUEUE_ORDER = (left, right) -> {
        int urgencyOrder = Double.compare(right.descriptor.getUrgency(), left.descriptor.getUrgency());
        return urgencyOrder != 0 ? urgencyOrder : Long.compare(left.sequence, right.sequence);
    };

    public final NodeSession node;
    final GroupQueue queue;
    final long sequence;

    /** Must not change while the job is in a queue. */
    public JobDescriptor descriptor;

    @Nullable
    SlotAssignment assignment;

    public long queuedAtNanos;
    long holdEndNanos;
    int unreachableCount;

    /** An executor has found that the job is not short, whatever its owner's descriptors say. */
    boolean needsSlot;

    /** An attempt of the job was aborted, so it needs a slot for longer than a preemption leaves it. */
    boolean wasAborted;

    /** The executors on which the job has failed, or that could not reach its owner or store. The next assignment prefers any other. */
    public Set<String> avoidedExecutorNames;

    Job(NodeSession node, GroupQueue queue, long sequence, JobDescriptor descriptor) {
        this.node = node;
        this.queue = queue;
        this.sequence = sequence;
        this.descriptor = descriptor;
        this.avoidedExecutorNames = Set.copyOf(descriptor.getFailedExecutorNamesList());
    }
}
