package io.mergepool.bench.run;

/** Faults and checks that a benchmark adds to a workload. */
public interface Scenario {
    Scenario NONE = (_, _) -> {};

    /** Runs beside the phases, on a local cluster only. The drain starts after it has returned, with every fault undone. */
    void injectFaults(RunContext context, ProcessFaults processes) throws Exception;

    /** Returns false for a system that has no manifests. */
    default boolean auditsBacklog() {
        return true;
    }

    /** Runs after the final comparison. */
    default void checkCluster(RunContext context) throws Exception {}
}
