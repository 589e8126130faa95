package io.mergepool.shard.wal;

import com.google.common.collect.Lists;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.SenderLease;
import io.mergepool.protocol.TableWrite;
import io.mergepool.shard.bulk.BulkCommit;
import io.mergepool.shard.wal.QueuePositions.Position;
import io.mergepool.shard.wal.QueuePositions.RequestKey;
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
 * The one queue of statements, transactions and bulk commits. A request that has waited or met a conflict has a {@link Position}, and
 * for a limited time a priority, which states what its next record needs. A record waits only for the priorities of earlier positions,
 * so no waits form a cycle, and the first request succeeds. It only prevents starvation: no result depends on it. Leader loop only.
 */
final class StatementPriorities {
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
        final RequestKey id;
        final Position position;
        final long order;
        final long demandId;
        final long durationNanos;
        final SenderLease senderLease;
        final Prediction keys;
        final long sizeBytes;
        /** False for blind rows, and while the request waits for another bulk commit, which may wait for the pool. */
        final boolean delaysStatements;

        final boolean delaysBeginRecords;
        long expiryNanos;
        /** The time up to which the sender may renew the priority. */
        long evaluationEndNanos;

        boolean isExpirySuspended;
        /** Blind writes that arrived earlier do not wait, so that none waits for one statement after another. */
        OptionalLong firstDelayedDemandId = OptionalLong.empty();
        /** Only a logged drop causes this, so a drop waits for no statement that has begun after the previous drop. */
        boolean delaysDrops;

        Priority(PendingCommit commit, Position position, Prediction keys, boolean delaysStatements) {
            this.id = position.key;
            this.position = position;
            this.order = position.order;
            this.delaysStatements = delaysStatements;
            this.delaysBeginRecords = OpenBulkCommits.findStep(commit).isPresent()
                    && SafetyRule.BEGIN_RECORD_WAITS_FOR_EARLIER_REQUESTS.isEnforced();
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

    /** A longer priority ends this long after its sender's last renewal. */
    static final Duration SENDER_TIMEOUT = Duration.ofSeconds(4);

    private final LeaderTerm term;
    private final long maxBytes;
    private final List<Consumer<WaitCondition>> changeListeners = new ArrayList<>();
    private final QueuePositions positions = new QueuePositions();
    private final Map<RequestKey, Priority> prioritiesById = new LinkedHashMap<>();
    private final KeyQueues<Priority> readers = new KeyQueues<>();
    private final KeyQueues<Priority> writers = new KeyQueues<>();
    private final KeyQueues<Priority> bulkWriters = new KeyQueues<>();
    /** Ordered by {@link Priority#firstDelayedDemandId}. */
    private final KeyQueues<Priority> blindWriteDelays = new KeyQueues<>();

    private final KeyQueues<Priority> dropDelays = new KeyQueues<>();
    private final Map<String, Long> bytesByTenant = new HashMap<>();
    private long sizeBytes;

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

    private static RequestKey getRequestKey(PendingCommit commit) {
        return new RequestKey(commit.record.getTenantName(), commit.readSet.getStatementId());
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

    /** Like {@link #findDelay(PendingCommit)}, for the earlier requests that need a begin record in a table of {@code commit}. */
    Optional<WaitCondition> findDelayOfBeginRecord(PendingCommit commit, StatementKeys keys) {
        return createCondition(findLastEntry(bulkWriters, Prediction.selectKeys(keys).writes, getOrder(commit)));
    }

    /**
     * Like {@link #findDelay(PendingCommit)}, for the next record of a request. Returns nothing unless that has a priority over
     * statements. It is never a wait for a begin record, because the next record may be the one that commits it.
     */
    Optional<WaitCondition> findDelay(String tenantName, long statementId) {
        return findPriority(tenantName, statementId)
                .filter(priority -> priority.delaysStatements)
                .flatMap(priority -> createCondition(findLastConflict(priority.keys, priority.order)));
    }

    private static Optional<WaitCondition> createCondition(Map.@Nullable Entry<Long, Priority> delay) {
        return Optional.ofNullable(delay)
                .map(entry -> new WaitCondition.PriorityChange(entry.getKey(), /* isForBlindWrite= */ false));
    }

    private static Map.@Nullable Entry<Long, Priority> findLastEntry(
            KeyQueues<Priority> queues, List<TableKeys> tables, long endOrder) {
        Map.Entry<Long, Priority> last = null;
        for (TableKeys keys : tables) {
            last = queues.findLastEntry(keys, endOrder, last);
        }
        return last;
    }

    private Map.@Nullable Entry<Long, Priority> findLastConflict(Prediction keys, long endOrder) {
        Map.Entry<Long, Priority> last = findLastEntry(writers, keys.reads, endOrder);
        for (TableKeys write : keys.writes) {
            last = writers.findLastEntry(write, endOrder, readers.findLastEntry(write, endOrder, last));
        }
        return last;
    }

    private Map.@Nullable Entry<Long, Priority> findDelayOfStatement(PendingCommit commit, StatementKeys keys) {
        Prediction sameKeys = Prediction.selectKeys(keys);
        if (!commit.readSet.getIsBlind()) {
            return findLastConflict(sameKeys, getOrder(commit));
        }
        // Blind rows conflict with other writes only, and only from their commit record on.
        return commit.isBeginRecord() ? null : findLastEntry(writers, sameKeys.writes, getOrder(commit));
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
        Position position = findPosition(commit);
        return position == null ? Long.MAX_VALUE : position.order;
    }

    private @Nullable Position findPosition(PendingCommit commit) {
        Priority priority = findPriority(commit);
        if (priority != null) {
            return priority.position;
        }
        return commit.position == null ? positions.findPosition(getRequestKey(commit)) : commit.position;
    }

    /** Returns the position of the record's request, which is appended to the queue unless it has one. */
    Position assignPosition(PendingCommit commit) {
        Position position = findPosition(commit);
        commit.position = position == null ? positions.createPosition(getRequestKey(commit)) : position;
        return commit.position;
    }

    /**
     * Gives the request a position, and adds or replaces its priority. It gets none if its tenant holds twice as much as is left of
     * {@code maxBytes}.
     */
    void addPriority(PendingCommit commit, StatementKeys keys, boolean isWaitingForBulkCommit) {
        Position position = assignPosition(commit);
        Priority previous = findPriority(commit);
        boolean delaysStatements = !commit.readSet.getIsBlind()
                && !(isWaitingForBulkCommit && SafetyRule.WAIT_FOR_BULK_COMMIT_DELAYS_NO_STATEMENT.isEnforced());
        if (commit.readSet.getPriorityMillis() > 0
                && (previous == null
                        || previous.demandId != commit.demandId
                        || previous.delaysStatements != delaysStatements)) {
            Priority priority = new Priority(commit, position, predictNextEvaluation(keys), delaysStatements);
            long addedBytes = priority.sizeBytes - (previous == null ? 0 : previous.sizeBytes);
            if (addedBytes > 0
                    && bytesByTenant.getOrDefault(priority.id.tenantName(), 0L)
                            > RecordBudget.SHARE_TO_FREE_RATIO * (maxBytes - sizeBytes - addedBytes)) {
                if (!delaysStatements) {
                    removePriority(commit);
                }
                return;
            }
            removePriority(commit);
            priority.expiryNanos = term.loop.getNanoTime();
            priority.evaluationEndNanos = priority.expiryNanos;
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
        if (priority.delaysStatements) {
            readers.addEntry(priority.order, priority.keys.reads, priority);
            writers.addEntry(priority.order, priority.keys.writes, priority);
        }
        if (priority.delaysBeginRecords) {
            bulkWriters.addEntry(priority.order, priority.keys.writes, priority);
        }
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
            priority.expiryNanos = term.loop.getNanoTime();
            priority.evaluationEndNanos = priority.expiryNanos + priority.durationNanos;
            recordEvaluation(commit);
        }
    }

    /** Records that the sender of the statement of {@code commit} has not abandoned its evaluation. */
    void recordEvaluation(PendingCommit commit) {
        Priority priority = findPriority(commit);
        if (priority != null) {
            recordRenewal(priority, SENDER_TIMEOUT);
        }
    }

    private void recordRenewal(Priority priority, Duration senderTimeout) {
        delayExpiry(
                priority,
                Math.min(
                        priority.evaluationEndNanos - term.loop.getNanoTime(),
                        SafetyRule.PRIORITY_OF_SILENT_SENDER_ENDS.isEnforced()
                                ? senderTimeout.toNanos()
                                : Long.MAX_VALUE));
    }

    /**
     * Extends the priority, if any, of a request whose begin record is logged. Blind writes no longer conflict with it. The priority
     * outlasts a wait for the pool only if such a wait has already cost the request a conflict, and while its coordinator renews it.
     */
    void recordBulkProgress(Position position) {
        Priority priority = prioritiesById.get(position.key);
        if (priority != null) {
            endBlindWriteDelay(priority);
            long nowNanos = term.loop.getNanoTime();
            priority.expiryNanos = nowNanos + BulkCommit.PRIORITY_WITHOUT_PROGRESS.toNanos();
            priority.evaluationEndNanos = nowNanos
                    + (SafetyRule.BULK_PRIORITY_COVERS_EARLIER_STALL.isEnforced()
                            ? 2 * position.bulkStall.toNanos()
                            : 0);
            recordBulkRenewal(position);
        }
    }

    /** Records that the coordinator of the begin record at {@code position} is still waiting to commit it. */
    void recordBulkRenewal(Position position) {
        Priority priority = prioritiesById.get(position.key);
        if (priority != null) {
            recordRenewal(priority, OpenBulkCommits.COORDINATOR_TIMEOUT);
        }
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
        return Optional.ofNullable(prioritiesById.get(new RequestKey(tenantName, statementId)));
    }

    private @Nullable Priority findPriority(PendingCommit commit) {
        return prioritiesById.isEmpty() ? null : prioritiesById.get(getRequestKey(commit));
    }

    /** Call it when the record is logged or has a final conflict. One without rows ends only an attempt, which keeps the position. */
    void removeRequest(PendingCommit commit) {
        if (commit.statementKeys == null) {
            removePriority(commit);
        } else {
            removeRequest(getRequestKey(commit));
        }
    }

    void removeRequest(RequestKey key) {
        Priority priority = prioritiesById.get(key);
        if (priority != null) {
            removePriority(priority);
        }
        positions.removePosition(key);
    }

    /** The request keeps its position for its next attempt. */
    void removePriority(PendingCommit commit) {
        Priority priority = findPriority(commit);
        if (priority != null) {
            removePriority(priority);
        }
    }

    /** Blind writes are signalled first, so that the next statement's evaluation reads them. */
    private void removePriority(Priority priority) {
        prioritiesById.remove(priority.id);
        positions.retainPosition(priority.position);
        if (priority.delaysStatements) {
            readers.removeEntry(priority.order, priority.keys.reads);
            writers.removeEntry(priority.order, priority.keys.writes);
        }
        if (priority.delaysBeginRecords) {
            bulkWriters.removeEntry(priority.order, priority.keys.writes);
        }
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
        return sizeBytes + positions.getSizeBytes();
    }
}
