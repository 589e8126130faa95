package io.mergepool.simulation;

/** A source of writes in a {@link RandomScenario}. */
interface Client {
    /** Schedules the next request. Each response schedules a further one, until {@link #stopWriting}. */
    void scheduleRequest();

    void stopWriting();

    /** Returns whether a request is still unanswered. */
    boolean isBusy();
}
