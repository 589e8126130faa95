package io.mergepool.common;

import static io.mergepool.common.SafetyRule.Detector.SEED;
import static io.mergepool.common.SafetyRule.Detector.TEST;

import org.jspecify.annotations.Nullable;

/**
 * The rules of docs/protocol.md whose removal a test must detect. The code of each rule has one condition on its
 * constant. Only the simulation and tests remove a rule: the product enforces all of them, always.
 */
public enum SafetyRule {
    // Admission at the leader

    // Repeats

    // Reads

    // Statements

    // Log slots, recovery and trimming

    // Leases
    LEASE_COUNTS_WALL_CLOCK(SEED),
    LEASE_COUNTS_MONOTONIC_CLOCK(SEED),
    OVERDUE_LEASE_RESTARTS_SILENCE_TIMEOUT(TEST),

// Ownership and manifests

// Merge jobs

// Deletion of files

// Visibility and partition drops

// Catalog
;

    /** What must fail without a rule. */
    public enum Detector {
        /** A seed of the random simulation. */
        SEED,
        /** A test that names the rule in {@code @DetectsRemoval}. */
        TEST
    }

    /** Not volatile, so that the compiler may hoist the read out of loops. */
    private static @Nullable SafetyRule removedRule;

    private final Detector detector;

    SafetyRule(Detector detector) {
        this.detector = detector;
    }

    /**
     * Removes {@code rule} in this JVM and enforces all others. Production code must not call this. Other threads see
     * the change in the tasks that they are given afterwards.
     */
    public static void setRemovedRule(@Nullable SafetyRule rule) {
        removedRule = rule;
    }

    public boolean isEnforced() {
        return this != removedRule;
    }

    public boolean isRemoved() {
        return this == removedRule;
    }

    public Detector getDetector() {
        return detector;
    }
}
