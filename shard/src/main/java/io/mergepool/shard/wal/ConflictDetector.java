package io.mergepool.shard.wal;

import com.google.common.collect.Iterables;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.AccessHistory;
import io.mergepool.protocol.ReadSet.BlindWriteRule;
import io.mergepool.protocol.TableWrite;
import io.mergepool.protocol.WindowHistory;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * Decides whether a statement's record can still take effect as if it had been logged at its snapshot's position. See
 * journal/statement-conflicts.md. Leader loop only.
 */
final class ConflictDetector {
    /** A snapshot lasts one to two periods, so no later tombstone reaches the minimum retention of a day before the commit. */
    private static final Duration SNAPSHOT_PERIOD = Duration.ofHours(10);

    /** A larger slot would lengthen the pause of all writes at a change of leader. */
    private static final long MAX_HISTORY_BYTES = 2L << 20;

    private final long firstSlot;
    private final long maxBytes;
    // Separate, so that a feed's upserts evict nothing that a long statement needs.
    private final AccessWindow statementReads;
    private final AccessWindow statementWrites;
    private final AccessWindow blindUpserts;
    private final AccessWindow blindDeletes;
    /** They change the sequences of their tables, so no statement commits as of an earlier snapshot. */
    private final AccessWindow blindBulkWrites;
    /** A subset of statementWrites, which tells the cause of a refusal, and alone conflicts with blind rows. */
    private final AccessWindow tableChanges;

    /** The windows cover the slots from this one on. */
    private long firstPosition;

    private long periodStartNanos;
    private long periodStartSlot;
    private long previousPeriodStartSlot;

    /** @param firstSlot the first slot of the term */
    ConflictDetector(long firstSlot, long nowNanos, long maxBytes) {
        this.periodStartNanos = nowNanos;
        this.firstSlot = firstSlot;
        this.firstPosition = firstSlot;
        this.maxBytes = maxBytes;
        this.statementReads = new AccessWindow(maxBytes / 8);
        this.statementWrites = new AccessWindow(maxBytes / 8);
        this.blindUpserts = new AccessWindow(maxBytes / 2);
        this.blindDeletes = new AccessWindow(maxBytes / 4);
        this.blindBulkWrites = new AccessWindow(maxBytes / 16);
        this.tableChanges = new AccessWindow(maxBytes / 8);
    }

    /** {@link AccessHistory} stores them in this order. Those that are likely to be large are last. */
    private List<AccessWindow> listWindows() {
        return List.of(tableChanges, blindBulkWrites, statementReads, statementWrites, blindDeletes, blindUpserts);
    }

    /** Returns what the next term needs, unless this one logs further records. */
    AccessHistory createHistory(long nowNanos) {
        AccessHistory.Builder history = AccessHistory.newBuilder()
                .setFirstPosition(firstPosition)
                .setPeriodStartSlot(periodStartSlot)
                .setPreviousPeriodStartSlot(previousPeriodStartSlot)
                .setPeriodAgeNanos(nowNanos - periodStartNanos);
        List<AccessWindow> windows = listWindows();
        long freeBytes = Math.min(maxBytes / 4, MAX_HISTORY_BYTES);
        for (AccessWindow window : windows) {
            WindowHistory accesses = window.toMessage(freeBytes / (windows.size() - history.getWindowsCount()));
            history.addWindows(accesses);
            freeBytes = Math.max(0, freeBytes - accesses.getSerializedSize());
        }
        return history.build();
    }

    /** Call it before any other method. {@code history} must cover every slot of the earlier terms. */
    void restoreHistory(AccessHistory history) {
        firstPosition = Math.min(history.getFirstPosition(), firstSlot);
        periodStartSlot = Math.min(history.getPeriodStartSlot(), firstSlot);
        previousPeriodStartSlot = Math.min(history.getPreviousPeriodStartSlot(), firstSlot);
        periodStartNanos -= history.getPeriodAgeNanos();
        List<AccessWindow> windows = listWindows();
        for (int index = 0; index < windows.size(); index++) {
            windows.get(index).restoreHistory(history.getWindows(index), firstSlot);
        }
    }

    void recordCommit(PendingCommit commit, long slot) {
        StatementKeys statement = commit.statementKeys;
        if (statement != null && commit.readSet.getIsBlind()) {
            statement.writes().forEach(write -> blindBulkWrites.addAccess(slot, write.keys, 0));
            return;
        }
        if (statement != null) {
            statement.reads().forEach(read -> statementReads.addAccess(slot, read.keys, commit.readSet.getChainId()));
            statement
                    .writes()
                    .forEach(write -> statementWrites.addAccess(slot, write.keys, commit.readSet.getChainId()));
            return;
        }
        for (TableWrite write : commit.request.getCommit().getWritesList()) {
            blindUpserts.addAccess(slot, TableKeys.selectUpsertedKeys(write), 0);
            blindDeletes.addAccess(slot, TableKeys.selectDeletedKeys(write), 0);
        }
    }

    void expireSnapshots(long openSlot, long nowNanos) {
        if (nowNanos - periodStartNanos >= SNAPSHOT_PERIOD.toNanos()) {
            previousPeriodStartSlot = periodStartSlot;
            periodStartSlot = openSlot;
            periodStartNanos = nowNanos;
        }
    }

    /** Records a change of any rows of a table, which conflicts with every statement that uses the table. */
    void recordTableChange(long tableId, long slot) {
        statementWrites.addAccess(slot, TableKeys.selectTable(tableId), 0);
        tableChanges.addAccess(slot, TableKeys.selectTable(tableId), 0);
    }

    /** Returns whether {@link #recordTableChange} may have been called for a table of the statement since its snapshot. */
    boolean hasTableChange(PendingCommit commit, StatementKeys keys) {
        return hasAccess(tableChanges, keys.reads(), commit) || hasAccess(tableChanges, keys.writes(), commit);
    }

    /**
     * Once the open slot is committed, a true result holds for every copy of the record, also in later terms.
     *
     * @param areTombstonesHeld see {@link TombstoneHolds#coversSnapshot}. Once it is false for a record, it stays false
     */
    boolean hasConflict(PendingCommit commit, StatementKeys keys, long openSlot, boolean areTombstonesHeld) {
        if (commit.readSet.getIsBlind() && commit.isBeginRecord()) {
            return false;
        }
        if (commit.readSet.getIsBlind() && SafetyRule.BLIND_BULK_COMMIT_IGNORES_STATEMENTS.isEnforced()) {
            return hasTableChange(commit, keys);
        }
        BlindWriteRule rule = commit.readSet.getBlindWriteRule();
        boolean skipsDeletedKeys = rule == BlindWriteRule.SKIP_READ_KEYS
                || (rule == BlindWriteRule.SKIP_UPSERTED_KEYS && areTombstonesHeld);
        boolean hasConflict =
                (commit.readSet.getPosition() < firstPosition && SafetyRule.SNAPSHOT_BEFORE_TERM_CONFLICTS.isEnforced())
                        // No history tells which chains have ended.
                        || (commit.readSet.getPosition() < firstSlot
                                && commit.readSet.getChainId() != 0
                                && SafetyRule.CHAIN_ENDS_WITH_ITS_TERM.isEnforced())
                        || (commit.readSet.getPosition() < previousPeriodStartSlot
                                && SafetyRule.EXPIRED_SNAPSHOT_CONFLICTS.isEnforced())
                        || (hasAccess(statementWrites, keys.reads(), commit)
                                && SafetyRule.STATEMENT_WRITE_CONFLICTS_WITH_READ.isEnforced())
                        || (hasAccess(statementWrites, keys.writes(), commit)
                                && SafetyRule.STATEMENT_WRITE_CONFLICTS_WITH_WRITE.isEnforced())
                        || (hasAccess(statementReads, keys.writes(), commit)
                                && SafetyRule.STATEMENT_READ_CONFLICTS_WITH_WRITE.isEnforced())
                        || (hasAccess(blindBulkWrites, keys.writes(), commit)
                                && SafetyRule.BLIND_BULK_COMMIT_CONFLICTS_WITH_WRITE.isEnforced())
                        || (!skipsDeletedKeys
                                && hasAccess(blindDeletes, keys.writes(), commit)
                                && SafetyRule.BLIND_DELETE_CONFLICTS_WITH_WRITE.isEnforced())
                        || (rule == BlindWriteRule.REFUSE
                                && hasAccess(blindUpserts, keys.writes(), commit)
                                && SafetyRule.BLIND_UPSERT_CONFLICTS_WITH_WRITE.isEnforced());
        // The hold may end while the record waits.
        if (!hasConflict && !areTombstonesHeld) {
            commit.firstUncheckedSlot = openSlot;
        }
        return hasConflict;
    }

    /** Returns whether a record with the rule REFUSE has a conflict that a common key hash proves. */
    boolean hasKeyConflict(PendingCommit commit, StatementKeys keys) {
        return hasKeyAccess(statementWrites, keys.reads(), commit)
                || Stream.of(statementWrites, statementReads, blindUpserts, blindDeletes)
                        .anyMatch(window -> hasKeyAccess(window, keys.writes(), commit));
    }

    private static boolean hasKeyAccess(AccessWindow window, List<KeyMatcher> keys, PendingCommit commit) {
        return Iterables.any(keys, matcher -> window.hasKeyAccess(matcher, commit.firstUncheckedSlot));
    }

    private static boolean hasAccess(AccessWindow window, List<KeyMatcher> keys, PendingCommit commit) {
        return Iterables.any(keys, matcher -> window.hasAccess(matcher, commit.readSet, commit.firstUncheckedSlot));
    }

    long getSizeBytes() {
        return listWindows().stream().mapToLong(AccessWindow::getSizeBytes).sum();
    }
}
