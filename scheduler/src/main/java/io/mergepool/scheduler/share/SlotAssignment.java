package io.mergepool.scheduler.share;

import io.mergepool.protocol.JobDescriptor;
import io.mergepool.scheduler.session.ExecutorSession;

/** An occupied slot. It outlives its job if the node withdraws the job or disconnects. */
public final class SlotAssignment {
    public final long id;
    public final ExecutorSession executor;
    final long startedAtNanos;

    GroupQueue queue;
    public JobDescriptor descriptor;
    /** Its slot is already available to a successor. */
    boolean isEnding;

    boolean isPreempted;
    long preemptedAtNanos;

    SlotAssignment(long id, ExecutorSession executor, GroupQueue queue, JobDescriptor descriptor, long startedAtNanos) {
        this.id = id;
        this.executor = executor;
        this.queue = queue;
        this.descriptor = descriptor;
        this.startedAtNanos = startedAtNanos;
    }
}
