package io.mergepool.shard.wal;

import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.LogEntry;
import io.mergepool.protocol.ShardId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Makes merges keep the new tombstones of the tables into which a statement inserts as of its snapshot. The owner then finds the
 * keys that a feed has deleted since, so those deletes neither wait nor conflict. See journal/statement-conflicts.md. Leader loop
 * only.
 */
final class TombstoneHolds {
    private record Holder(String tenantName, long statementId) {}

    /** For the holds of earlier terms, whose statements can no longer commit. */
    private static final Holder NO_HOLDER = new Holder("", 0);

    private final Map<ShardId, StreamShard> shards;
    private final SlotPipeline pipeline;
    private final StatementPriorities priorities;
    private final OpenBulkCommits bulkCommits;
    private final Map<StreamShard, Holder> holdersByShard = new LinkedHashMap<>();

    TombstoneHolds(
            Map<ShardId, StreamShard> shards,
            SlotPipeline pipeline,
            StatementPriorities priorities,
            OpenBulkCommits bulkCommits) {
        this.shards = shards;
        this.pipeline = pipeline;
        this.priorities = priorities;
        this.bulkCommits = bulkCommits;
        shards.values().stream()
                .filter(shard -> shard.tombstoneHoldSlot.isPresent())
                .forEach(shard -> holdersByShard.put(shard, NO_HOLDER));
    }

    /**
     * Adds a hold for each shard of the tables that {@code commit} writes, or continues an unused one. Call
     * {@link SlotPipeline#runAfterCommit} afterwards.
     */
    void addHolds(PendingCommit commit) {
        Set<Long> tableIds =
                commit.batches.stream().map(batch -> batch.shardId.getTableId()).collect(Collectors.toSet());
        Holder holder = new Holder(commit.record.getTenantName(), commit.readSet.getStatementId());
        for (StreamShard shard : shards.values()) {
            if (!tableIds.contains(shard.id.getTableId())) {
                continue;
            }
            if (shard.tombstoneHoldSlot.isPresent()) {
                holdersByShard.computeIfPresent(shard, (_, previous) -> hasPriority(previous) ? previous : holder);
            } else if (shard.attachment != 0
                    && !shard.isPositionUnknown
                    && !shard.isOwnerBeyond(pipeline.getOpenSlot())) {
                addEntry(shard, LogEntry.Kind.RETAIN_TOMBSTONES);
                holdersByShard.put(shard, holder);
            }
        }
    }

    private boolean hasPriority(Holder holder) {
        return priorities.hasPriority(holder.tenantName(), holder.statementId());
    }

    /** Returns whether every shard that {@code commit} writes has kept its tombstones since the record's snapshot. */
    boolean coversSnapshot(PendingCommit commit) {
        return commit.batches.stream().allMatch(batch -> {
            StreamShard shard = shards.get(batch.shardId);
            return shard != null
                    && shard.tombstoneHoldSlot.isPresent()
                    && (shard.tombstoneHoldSlot.getAsLong() < commit.readSet.getPosition()
                            || SafetyRule.TOMBSTONE_HOLD_PRECEDES_SNAPSHOT.isRemoved());
        });
    }

    /** Ends the holds of statements without a priority. The owner of a shard with a begin record may have yet to filter its rows. */
    void releaseUnusedHolds() {
        for (Map.Entry<StreamShard, Holder> entry : List.copyOf(holdersByShard.entrySet())) {
            StreamShard shard = entry.getKey();
            if (!shard.equals(shards.get(shard.id))) {
                holdersByShard.remove(shard);
            } else if (!hasPriority(entry.getValue())
                    && (!bulkCommits.hasBegin(shard.id)
                            || SafetyRule.TOMBSTONE_HOLD_OUTLASTS_BEGIN_RECORD.isRemoved())) {
                holdersByShard.remove(shard);
                addEntry(shard, LogEntry.Kind.RELEASE_TOMBSTONES);
                pipeline.runAfterCommit(() -> {});
            }
        }
    }

    private void addEntry(StreamShard shard, LogEntry.Kind kind) {
        LogEntry entry = LogEntry.newBuilder().setKind(kind).build();
        shard.recordEntry(entry, pipeline.getOpenSlot());
        pipeline.addEntry(shard.id, entry);
    }
}
