package io.mergepool.query.task;

/** Work that advances in steps of about one batch each, between which it can be paused or cancelled. */
public interface Task {
    /** Returns false once the task is complete. To wait for another task or node, it calls {@link Worker#suspendTask}. */
    boolean runStep();
}
