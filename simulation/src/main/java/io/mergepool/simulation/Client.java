package io.mergepool.simulation;

/** A source of writes in a {@link RandomScenario}. */
interface Client {
    /** Schedules the next request. Each response schedules a further one, until {@link #stopWriting}. */
    void scheduleRequest();

    void stopWriting();

    /** Returns whether a request is still unanswered. */
    boolean isBusy();

    /** Runs once the faults have ended and every shard is merged. */
    default void checkFinalState() {}
}
