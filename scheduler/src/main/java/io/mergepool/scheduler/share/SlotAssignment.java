package io.mergepool.scheduler.share;

import io.mergepool.protocol.JobDescriptor;
import io.mergepool.scheduler.session.ExecutorSession;

/** An occupied slot, or part of one. It outlives its job if the node withdraws the job or disconnects. */
public final class SlotAssignment {
    public final long id;
    public final ExecutorSession executor;
    /** It runs beside the jobs in its executor's slots. */
    public final boolean isOverlapped;
    /** What it counts as in the shares: 1 unless it is overlapped. */
    public final double slotFraction;

    final long startedAtNanos;

    GroupQueue queue;
    public JobDescriptor descriptor;
    /** Its slot is already available to a successor. */
    boolean isEnding;

    boolean isPreempted;
    long preemptedAtNanos;

    /** It was preempted, and has been told to stop without a checkpoint. */
    public boolean isAborted;

    /** An earlier assignment of its job was aborted. */
    boolean followsAbort;

    SlotAssignment(
            long id,
            ExecutorSession executor,
            GroupQueue queue,
            JobDescriptor descriptor,
            boolean isOverlapped,
            long startedAtNanos) {
        this.isOverlapped = isOverlapped;
        this.slotFraction = isOverlapped ? queue.getShortJobSlots() : 1;
        this.id = id;
        this.executor = executor;
        this.queue = queue;
        this.descriptor = descriptor;
        this.startedAtNanos = startedAtNanos;
    }
}
