package io.mergepool.shard.wal;

import com.google.common.collect.Lists;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.SenderLease;
import io.mergepool.protocol.TableWrite;
import io.mergepool.shard.bulk.BulkCommit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The queue of the statements that have met a conflict. A record waits for the earlier ones that it would conflict with, so the first
 * one's next evaluation succeeds. It only prevents starvation: no result depends on it. Leader loop only.
 */
final class StatementPriorities {
    private record StatementId(String tenantName, long statementId) {}

    /** What the next evaluation of a statement may access. */
    private record Prediction(List<TableKeys> reads, List<TableKeys> writes) {
        static Prediction selectKeys(StatementKeys keys) {
            return new Prediction(
                    List.copyOf(Lists.transform(keys.reads(), read -> read.keys)),
                    List.copyOf(Lists.transform(keys.writes(), write -> write.keys)));
        }

        Prediction selectTables() {
            return new Prediction(selectTables(reads.stream()), selectTables(writes.stream()));
        }

        List<TableKeys> listUsedTables() {
            return selectTables(Stream.concat(reads.stream(), writes.stream()));
        }

        private static List<TableKeys> selectTables(Stream<TableKeys> tables) {
            return tables.map(TableKeys::tableId)
                    .distinct()
                    .map(TableKeys::selectTable)
                    .toList();
        }

        /** The writes are also among the delayed keys of blind writes. */
        long computeSizeBytes() {
            return KeyQueues.computeEntryBytes(reads)
                    + 2 * KeyQueues.computeEntryBytes(writes)
                    + Stream.concat(reads.stream(), writes.stream())
                            .mapToLong(TableKeys::computeSizeBytes)
                            .sum();
        }
    }

    private static final class Priority {
        final StatementId id;
        final long order;
        final long demandId;
        final long durationNanos;
        final SenderLease senderLease;
        final Prediction keys;
        final long sizeBytes;
        long expiryNanos;
        boolean isExpirySuspended;
        /** Blind writes that arrived earlier do not wait, so that none waits for one statement after another. */
        OptionalLong firstDelayedDemandId = OptionalLong.empty();
        /** Only a logged drop causes this, so a drop waits for no statement that has begun after the previous drop. */
        boolean delaysDrops;

        Priority(PendingCommit commit, Prediction keys) {
            this.id = getStatementId(commit);
            this.order = commit.queueOrder;
            this.demandId = commit.demandId;
            this.durationNanos = TimeUnit.MILLISECONDS.toNanos(commit.readSet.getPriorityMillis());
            this.senderLease = commit.request.getSenderLease();
            this.keys = keys;
            this.sizeBytes = keys.computeSizeBytes();
        }
    }

    /** A statement whose keys would take more than this part of the memory gets a priority for their tables. */
    private static final int MAX_KEY_BYTES_DIVISOR = 16;

    private static final Duration MAX_QUEUED_DURATION = Duration.ofSeconds(1);

    private final LeaderTerm term;
    private final long maxBytes;
    private final List<Consumer<WaitCondition>> changeListeners = new ArrayList<>();
    private final Map<StatementId, Priority> prioritiesById = new LinkedHashMap<>();
    private final KeyQueues<Priority> readers = new KeyQueues<>();
    private final KeyQueues<Priority> writers = new KeyQueues<>();
    /** Ordered by {@link Priority#firstDelayedDemandId}. */
    private final KeyQueues<Priority> blindWriteDelays = new KeyQueues<>();

    private final KeyQueues<Priority> dropDelays = new KeyQueues<>();
    private final Map<String, Long> bytesByTenant = new HashMap<>();
    private long sizeBytes;
    private long lastOrder;

    StatementPriorities(LeaderTerm term, long maxBytes) {
        this.term = term;
        this.maxBytes = maxBytes;
    }

    void addChangeListener(Consumer<WaitCondition> listener) {
        changeListeners.add(listener);
    }

    private void signalChange(Priority priority, boolean isForBlindWrite) {
        WaitCondition change = new WaitCondition.PriorityChange(priority.order, isForBlindWrite);
        changeListeners.forEach(listener -> listener.accept(change));
    }

    private static StatementId getStatementId(PendingCommit commit) {
        return new StatementId(commit.record.getTenantName(), commit.readSet.getStatementId());
    }

    /**
     * Returns a change that {@code commit} must wait for. It is that of the last conflicting priority, so the end of a priority concerns
     * only its direct successors.
     */
    Optional<WaitCondition> findDelay(PendingCommit commit) {
        if (prioritiesById.isEmpty()) {
            return Optional.empty();
        }
        StatementKeys keys = commit.statementKeys;
        return Optional.ofNullable(keys == null ? findDelayOfBlindRecord(commit) : findDelayOfStatement(commit, keys))
                .map(entry -> new WaitCondition.PriorityChange(
                        entry.getValue().order, keys == null && !commit.batches.isEmpty()));
    }

    /** Like {@link #findDelay(PendingCommit)}, for the next evaluation of a statement. Returns nothing unless that has a priority. */
    Optional<WaitCondition> findDelay(String tenantName, long statementId) {
        return findPriority(tenantName, statementId)
                .map(priority -> findLastConflict(priority.keys, priority.order))
                .map(entry -> new WaitCondition.PriorityChange(entry.getKey(), /* isForBlindWrite= */ false));
    }

    private Map.@Nullable Entry<Long, Priority> findLastConflict(Prediction keys, long endOrder) {
        Map.Entry<Long, Priority> last = null;
        for (TableKeys read : keys.reads) {
            last = writers.findLastEntry(read, endOrder, last);
        }
        for (TableKeys write : keys.writes) {
            last = writers.findLastEntry(write, endOrder, readers.findLastEntry(write, endOrder, last));
        }
        return last;
    }

    private Map.@Nullable Entry<Long, Priority> findDelayOfStatement(PendingCommit commit, StatementKeys keys) {
        Map.Entry<Long, Priority> last = findLastConflict(Prediction.selectKeys(keys), getOrder(commit));
        if (last != null) {
            // A transaction gets no priority, but does not wait for later statements either.
            assignOrder(commit);
        }
        return last;
    }

    private Map.@Nullable Entry<Long, Priority> findDelayOfBlindRecord(PendingCommit commit) {
        OptionalLong droppedTableId = commit.findPartitionDropTableId();
        if (droppedTableId.isPresent() && SafetyRule.DROP_WAITS_FOR_REFUSED_STATEMENT.isEnforced()) {
            return dropDelays.findLastEntry(TableKeys.selectTable(droppedTableId.getAsLong()), Long.MAX_VALUE, null);
        }
        Map.Entry<Long, Priority> last = null;
        for (TableWrite write : commit.request.getCommit().getWritesList()) {
            if (blindWriteDelays.hasTable(write.getTableId())) {
                last = blindWriteDelays.findLastEntry(TableKeys.selectWrittenKeys(write), commit.demandId + 1, last);
            }
        }
        return last;
    }

    private long getOrder(PendingCommit commit) {
        Priority priority = findPriority(commit);
        return priority == null ? commit.queueOrder : priority.order;
    }

    private void assignOrder(PendingCommit commit) {
        long order = getOrder(commit);
        commit.queueOrder = order == PendingCommit.NOT_QUEUED ? ++lastOrder : order;
    }

    /**
     * Appends the statement to the queue, or renews its priority with the same order. Does nothing if its tenant holds twice as much as
     * is left of {@code maxBytes}.
     */
    void addPriority(PendingCommit commit, StatementKeys keys) {
        Priority previous = findPriority(commit);
        if (commit.readSet.getPriorityMillis() > 0 && (previous == null || previous.demandId != commit.demandId)) {
            assignOrder(commit);
            Priority priority = new Priority(commit, predictNextEvaluation(keys));
            long addedBytes = priority.sizeBytes - (previous == null ? 0 : previous.sizeBytes);
            if (addedBytes > 0
                    && bytesByTenant.getOrDefault(priority.id.tenantName(), 0L)
                            > RecordBudget.SHARE_TO_FREE_RATIO * (maxBytes - sizeBytes - addedBytes)) {
                return;
            }
            removePriority(commit);
            priority.expiryNanos = term.loop.getNanoTime();
            insertPriority(priority);
            if (previous != null && previous.delaysDrops) {
                delayDrops(commit);
            }
        }
        keepQueuedPriority(commit);
    }

    /** Returns the same keys if all reads are by key, and otherwise the whole tables. */
    private Prediction predictNextEvaluation(StatementKeys keys) {
        Prediction sameKeys = Prediction.selectKeys(keys);
        return sameKeys.reads.stream().allMatch(read -> read.keyHashes() != null)
                        && sameKeys.computeSizeBytes() <= maxBytes / MAX_KEY_BYTES_DIVISOR
                ? sameKeys
                : sameKeys.selectTables();
    }

    private void insertPriority(Priority priority) {
        prioritiesById.put(priority.id, priority);
        readers.addEntry(priority.order, priority.keys.reads, priority);
        writers.addEntry(priority.order, priority.keys.writes, priority);
        addBytes(priority, priority.sizeBytes);
    }

    private void addBytes(Priority priority, long changeBytes) {
        sizeBytes += changeBytes;
        bytesByTenant.merge(priority.id.tenantName(), changeBytes, Long::sum);
        bytesByTenant.remove(priority.id.tenantName(), 0L);
    }

    /** Keeps the statement's priority until {@link #renewPriority}. */
    void suspendExpiry(PendingCommit commit) {
        Priority priority = findPriority(commit);
        if (priority != null) {
            priority.isExpirySuspended = true;
        }
    }

    /** Keeps the priority of a waiting record until its sender can have repeated it. No evaluation follows, so that takes no longer. */
    void keepQueuedPriority(PendingCommit commit) {
        Priority priority = findPriority(commit);
        if (priority != null) {
            delayExpiry(priority, Math.min(priority.durationNanos, MAX_QUEUED_DURATION.toNanos()));
        }
    }

    private void delayExpiry(Priority priority, long minRemainingNanos) {
        long nowNanos = term.loop.getNanoTime();
        priority.expiryNanos = nowNanos + Math.max(minRemainingNanos, priority.expiryNanos - nowNanos);
    }

    /** Keeps the statement's priority for its next evaluation. */
    void renewPriority(PendingCommit commit) {
        Priority priority = findPriority(commit);
        if (priority != null) {
            priority.isExpirySuspended = false;
            priority.expiryNanos = term.loop.getNanoTime() + priority.durationNanos;
        }
    }

    /** Extends the priority, if any, of a statement whose begin record is logged. Blind writes no longer conflict with it. */
    void recordBulkProgress(String tenantName, long statementId) {
        findPriority(tenantName, statementId).ifPresent(priority -> {
            endBlindWriteDelay(priority);
            priority.expiryNanos = term.loop.getNanoTime() + BulkCommit.PRIORITY_WITHOUT_PROGRESS.toNanos();
        });
    }

    /** Keeps the statement's priority for one request for {@code recordBytes} and their transfer, unless it delays blind writes. */
    void extendPriority(String tenantName, long statementId, long recordBytes) {
        Duration timeout = InboundRecords.QUEUE_TIMEOUT.plus(InboundRecords.computeArrivalTimeout(recordBytes));
        findPriority(tenantName, statementId)
                .filter(priority -> priority.firstDelayedDemandId.isEmpty())
                .ifPresent(priority -> delayExpiry(priority, timeout.toNanos()));
    }

    /**
     * Makes the blind writes from {@code firstDemandId} on wait for the statement, if its read set asks for that.
     *
     * @param firstDemandId differs from that of every other call
     */
    void delayBlindWrites(PendingCommit commit, long firstDemandId) {
        Priority priority = findPriority(commit);
        if (priority != null && commit.readSet.getDelaysBlindWrites()) {
            endBlindWriteDelay(priority);
            priority.firstDelayedDemandId = OptionalLong.of(firstDemandId);
            blindWriteDelays.addEntry(firstDemandId, priority.keys.writes, priority);
        }
    }

    void endBlindWriteDelay(String tenantName, long statementId) {
        findPriority(tenantName, statementId).ifPresent(this::endBlindWriteDelay);
    }

    private void endBlindWriteDelay(Priority priority) {
        if (priority.firstDelayedDemandId.isPresent()) {
            blindWriteDelays.removeEntry(priority.firstDelayedDemandId.getAsLong(), priority.keys.writes);
            priority.firstDelayedDemandId = OptionalLong.empty();
            signalChange(priority, /* isForBlindWrite= */ true);
        }
    }

    /** Makes the partition drops of the statement's tables wait for it. */
    void delayDrops(PendingCommit commit) {
        Priority priority = findPriority(commit);
        if (priority != null) {
            priority.delaysDrops = true;
            dropDelays.addEntry(priority.order, priority.keys.listUsedTables(), priority);
        }
    }

    boolean hasPriority(String tenantName, long statementId) {
        return findPriority(tenantName, statementId).isPresent();
    }

    private Optional<Priority> findPriority(String tenantName, long statementId) {
        return Optional.ofNullable(prioritiesById.get(new StatementId(tenantName, statementId)));
    }

    private @Nullable Priority findPriority(PendingCommit commit) {
        return prioritiesById.isEmpty() ? null : prioritiesById.get(getStatementId(commit));
    }

    void removePriority(PendingCommit commit) {
        Priority priority = findPriority(commit);
        if (priority != null) {
            removePriority(priority);
        }
    }

    /** Blind writes are signalled first, so that the next statement's evaluation reads them. */
    private void removePriority(Priority priority) {
        prioritiesById.remove(priority.id);
        readers.removeEntry(priority.order, priority.keys.reads);
        writers.removeEntry(priority.order, priority.keys.writes);
        if (priority.delaysDrops) {
            dropDelays.removeEntry(priority.order, priority.keys.listUsedTables());
        }
        addBytes(priority, -priority.sizeBytes);
        endBlindWriteDelay(priority);
        signalChange(priority, /* isForBlindWrite= */ false);
    }

    void removeExpiredPriorities() {
        long nowNanos = term.loop.getNanoTime();
        prioritiesById.values().stream()
                .filter(priority -> term.senderFence.isRevoked(priority.senderLease)
                        || (!priority.isExpirySuspended && nowNanos - priority.expiryNanos >= 0))
                .toList()
                .forEach(this::removePriority);
    }

    long getSizeBytes() {
        return sizeBytes;
    }
}
