package io.mergepool.shard.wal;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Iterables;
import com.google.common.collect.Table;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.ReadSet;
import io.mergepool.protocol.SenderLease;
import io.mergepool.shard.bulk.BulkCommit;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Each tenant's queue of the statements that have met a conflict. A record waits for the earlier ones that it would conflict with,
 * so the first one's next evaluation succeeds. It only prevents starvation: no result depends on it. Leader loop only.
 */
final class StatementPriorities {
    private static final class Priority {
        final ReadSet readSet;
        final SenderLease senderLease;
        final StatementKeys keys;
        final long sizeBytes;
        long expiryNanos;
        boolean isExpirySuspended;
        /** Blind writes that arrived earlier do not wait, so that none waits for one statement after another. */
        long firstDelayedDemandId = Long.MAX_VALUE;
        /** Only a logged drop causes this, so a drop waits for no statement that has begun after the previous drop. */
        boolean delaysDrops;

        Priority(PendingCommit commit, StatementKeys keys) {
            this.readSet = commit.readSet.toBuilder().clearTables().build();
            this.senderLease = commit.request.getSenderLease();
            this.keys = keys;
            this.sizeBytes = keys.computeSizeBytes();
        }
    }

    private final LeaderTerm term;
    private final long maxBytes;
    /** By tenant name and statement id, in insertion order. */
    private final Table<String, Long, Priority> priorities = HashBasedTable.create();

    private long sizeBytes;

    StatementPriorities(LeaderTerm term, long maxBytes) {
        this.term = term;
        this.maxBytes = maxBytes;
    }

    /** Returns whether {@code commit} must wait for another statement. */
    boolean isDelayed(PendingCommit commit) {
        if (!priorities.containsRow(commit.record.getTenantName())) {
            return false;
        }
        for (Priority priority : priorities.row(commit.record.getTenantName()).values()) {
            if (priority.readSet.getStatementId() == commit.readSet.getStatementId()) {
                return false;
            }
            if (commit.statementKeys == null
                    ? delaysBlindWrite(priority, commit) || delaysDrop(priority, commit)
                    : priority.keys.conflictsWithStatement(commit.statementKeys)) {
                return true;
            }
        }
        return false;
    }

    private static boolean delaysBlindWrite(Priority priority, PendingCommit commit) {

        return commit.demandId >= priority.firstDelayedDemandId
                && Iterables.any(
                        commit.request.getCommit().getWritesList(),
                        write -> priority.keys.writesKeys(TableKeys.selectWrittenKeys(write)));
    }

    private static boolean delaysDrop(Priority priority, PendingCommit commit) {
        return priority.delaysDrops
                && commit.findPartitionDropTableId().stream().anyMatch(priority.keys::usesTable)
                && SafetyRule.DROP_WAITS_FOR_REFUSED_STATEMENT.isEnforced();
    }

    /** Appends the statement to the queue, or renews its priority at the same index. Does nothing beyond {@code maxBytes}. */
    void addPriority(PendingCommit commit, StatementKeys keys) {
        Priority priority = new Priority(commit, keys.predictNextEvaluation());
        if (commit.readSet.getPriorityMillis() > 0 && sizeBytes + priority.sizeBytes <= maxBytes) {
            Priority previous =
                    priorities.put(commit.record.getTenantName(), commit.readSet.getStatementId(), priority);
            sizeBytes += priority.sizeBytes - (previous == null ? 0 : previous.sizeBytes);
            priority.delaysDrops = previous != null && previous.delaysDrops;
            renewPriority(commit);
        }
    }

    /** Keeps the statement's priority until {@link #renewPriority}. */
    void suspendExpiry(PendingCommit commit) {
        Priority priority = findPriority(commit);
        if (priority != null) {
            priority.isExpirySuspended = true;
        }
    }

    void renewPriority(PendingCommit commit) {
        Priority priority = findPriority(commit);
        if (priority != null) {
            priority.isExpirySuspended = false;
            priority.expiryNanos =
                    term.loop.getNanoTime() + TimeUnit.MILLISECONDS.toNanos(priority.readSet.getPriorityMillis());
        }
    }

    /** Extends the priority, if any, of a statement whose begin record is logged. Blind writes no longer conflict with it. */
    void recordBulkProgress(String tenantName, long statementId) {
        Priority priority = priorities.get(tenantName, statementId);
        if (priority != null) {
            priority.firstDelayedDemandId = Long.MAX_VALUE;
            priority.expiryNanos = term.loop.getNanoTime() + BulkCommit.PRIORITY_WITHOUT_PROGRESS.toNanos();
        }
    }

    /** Makes the blind writes from {@code firstDemandId} on wait for the statement, if its read set asks for that. */
    void delayBlindWrites(PendingCommit commit, long firstDemandId) {
        Priority priority = findPriority(commit);
        if (priority != null && priority.readSet.getDelaysBlindWrites()) {
            priority.firstDelayedDemandId = firstDemandId;
        }
    }

    /** Makes the partition drops of the statement's tables wait for it. */
    void delayDrops(PendingCommit commit) {
        Priority priority = findPriority(commit);
        if (priority != null) {
            priority.delaysDrops = true;
        }
    }

    boolean hasPriority(String tenantName, long statementId) {
        return priorities.contains(tenantName, statementId);
    }

    private @Nullable Priority findPriority(PendingCommit commit) {
        return priorities.get(commit.record.getTenantName(), commit.readSet.getStatementId());
    }

    /** Returns whether the statement had a priority. */
    boolean removePriority(PendingCommit commit) {
        Priority priority = priorities.remove(commit.record.getTenantName(), commit.readSet.getStatementId());
        if (priority != null) {
            sizeBytes -= priority.sizeBytes;
        }
        return priority != null;
    }

    void removeExpiredPriorities() {
        priorities
                .values()
                .removeIf(priority -> term.senderFence.isRevoked(priority.senderLease)
                        || (!priority.isExpirySuspended && term.loop.getNanoTime() - priority.expiryNanos >= 0));
        sizeBytes = priorities.values().stream()
                .mapToLong(priority -> priority.sizeBytes)
                .sum();
    }

    long getSizeBytes() {
        return sizeBytes;
    }
}
