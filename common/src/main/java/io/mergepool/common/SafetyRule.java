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
    OWNER_ENTRIES_ARE_LOGGED_IN_ORDER(SEED),
    OWNER_ENTRY_IS_LOGGED_ONCE(SEED),
    LATER_ATTACHMENT_FENCES_EARLIER_ONES(SEED),
    CLOSED_SHARD_GETS_NO_BLIND_WRITE(SEED),
    OVERCOMMIT_FITS_IN_ROOM(SEED),
    NEW_LEADER_RESTORES_OVERCOMMIT(TEST),
    NO_ENTRY_BELOW_OWNER_POSITION(TEST),

    // Repeats
    OWNER_APPLIES_REQUEST_ONCE(SEED),
    REPEAT_AT_OWNER_WAITS_FOR_ORIGINAL(SEED),
    FLUSH_STORES_REQUEST_IDS(SEED),
    TAKEOVER_RECOVERS_REQUEST_IDS(SEED),
    OWNER_DROPS_BATCH_LOGGED_TWICE(SEED),
    REQUEST_ID_INCLUDES_CONTENT(SEED),
    LEDGER_SEARCHES_REQUEST_RUNS(SEED),
    LEDGER_SEARCHES_PRODUCER_RUNS(SEED),

    // Reads
    READ_WAITS_FOR_LATER_FETCH(SEED),
    READ_WAITS_FOR_PUBLICATION(SEED),
    LEADER_CONFIRMS_READS_UNDER_LEASE(SEED),
    LATE_RENEWAL_CONFIRMS_ONLY_EARLIER_READS(SEED),
    NEW_LEADER_WAITS_FOR_PREVIOUS_LEASE(SEED),

    // Statements
    STATEMENT_WAITS_FOR_CLOSE(SEED),
    STATEMENT_RESUMES_AFTER_LAST_PART(SEED),
    STATEMENT_CHANGES_ONLY_LATEST_ROWS(SEED),
    STATEMENT_COUNTS_WRITES_IN_FLIGHT(SEED),

    // Log slots, recovery and trimming
    SLOTS_COMMIT_IN_ORDER(SEED),
    SLOT_COMMITS_AFTER_ITS_COPY(SEED),
    SLOT_COUNTS_IF_EITHER_OBJECT_ARRIVED(SEED),
    START_SLOT_IS_STORED_BEFORE_TRIMMING(SEED),
    ONLY_FLUSHED_SLOTS_ARE_TRIMMED(SEED),
    TRIMMING_WAITS_FOR_CHECKPOINT(SEED),
    NEW_LEADER_FENCES_LOG(SEED),
    SLOT_BEFORE_FENCE_IS_READ(SEED),
    LATER_SLOT_PROVES_GAP_COMMITTED(SEED),
    STREAM_RECORD_PROVES_GAP_COMMITTED(SEED),
    IN_FLIGHT_LIMIT_PROVES_GAP_COMMITTED(TEST),
    OUTDATED_STREAM_RECORD_IS_REFUSED(SEED),
    OWNER_STOPS_AT_UNREADABLE_SLOT(SEED),
    ONLY_CURRENT_LEADER_REPORTS_DAMAGE(SEED),
    FENCES_ARE_NEVER_DELETED(SEED),
    NEW_LEADER_REPLAYS_AFTER_CHECKPOINT(SEED),
    REPLAY_STARTS_AT_FLUSHED_POSITION(SEED),
    SHARD_IS_FLUSHED_BEFORE_STREAM_CHANGE(SEED),
    SLOT_HOLDS_ITS_OWN_SECTIONS(TEST),
    STREAM_WITHOUT_FLUSHED_SHARD_IS_REFUSED(TEST),
    NODE_CHECKS_STREAM_RECORDS_AT_START(TEST),
    LEADER_RECORDS_MANIFEST_VERSION(TEST),
    REFUSED_SLOT_ENDS_TERM(TEST),
    SHARD_STAYS_CLOSED_WHILE_STORE_IS_FULL(TEST),
    SLOTS_STAY_SMALL_WHILE_STORE_IS_FULL(TEST),
    OWNER_RESENDS_ONE_APPEND_AT_A_TIME(TEST),
    SLOW_STREAM_WRITES_CHECKPOINTS(TEST),
    DISCARDED_BATCHES_COUNT_AS_UNFLUSHED(TEST),
    FAILED_SLOT_READ_IS_NOT_DAMAGE(TEST),
    UNREADABLE_SLOT_BLOCKS_NO_OTHER_REPLAY(TEST),
    RELEASE_REPORTS_FINAL_POSITION(TEST),

    // Leases
    LEASE_COUNTS_WALL_CLOCK(SEED),
    LEASE_COUNTS_MONOTONIC_CLOCK(SEED),
    OVERDUE_LEASE_RESTARTS_SILENCE_TIMEOUT(TEST),

    // Ownership and manifests
    OWNER_SERVES_AFTER_REPLAY(SEED),
    CALL_FOR_OTHER_INCARNATION_IS_REFUSED(SEED),
    SENDER_WITHOUT_LEASE_IS_REFUSED(SEED),

    // Merge jobs

    // Deletion of files

    // Visibility and partition drops
    READ_RESOLVES_PAGE_FIRST(SEED),
    SHORT_READ_CHECKS_UNSEARCHED_WRITES(SEED),
    STORED_BITMAP_COVERS_ONLY_ITS_SEQUENCE(SEED),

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
