package io.mergepool.shard.wal;

import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.LogEntry;
import io.mergepool.protocol.PartitionRange;
import io.mergepool.protocol.ShardId;
import io.mergepool.protocol.TenantTable;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Adds a change of a whole table to the open slot, as one entry for each of its shards. An entry needs neither credit nor an
 * owner: the log keeps it until an owner of the shard has applied and flushed it. In place of credit, a table's edits are paced
 * while its owners are behind. No merge is planned or installed until an edit is flushed, so a burst of edits is also followed by a pause for those.
 * Leader loop only.
 */
final class TableEditLogger {
    record TableEdit(long tableId, int shardCount, LogEntry entry) {
        /** A shard that already has as many columns as the stored schema of {@code table} ignores it. */
        static TableEdit createSchemaExtension(TenantTable table) {
            return new TableEdit(
                    table.getTableId(),
                    table.getShardCount(),
                    LogEntry.newBuilder()
                            .setKind(LogEntry.Kind.EXTEND_SCHEMA)
                            .setSchema(table.getSchema())
                            .build());
        }

        /** @param range the default instance for all rows */
        static TableEdit createPartitionDrop(TenantTable table, PartitionRange range) {
            return new TableEdit(
                    table.getTableId(),
                    table.getShardCount(),
                    LogEntry.newBuilder()
                            .setKind(LogEntry.Kind.DROP_PARTITIONS)
                            .setPartitions(range)
                            .build());
        }

        /** A shard with another entry in the slot gets its own copy of the edit. */
        boolean needsOwnSlot() {
            return (long) shardCount * entry.getSerializedSize() > MAX_COPIED_BYTES;
        }
    }

    /** The edits of one table since its owners last had flushed all edits, and ended the merges that follow them. */
    private static final class RecentEdits {
        final int shardCount;
        /** Of the edits that are not committed, or that an owner which fetches has not flushed. */
        final Deque<Long> slots = new ArrayDeque<>();

        long lastEditNanos;
        /** A burst is a sequence of edits without a gap of MAX_DELAY. */
        long burstStartNanos;

        int burstEditCount;
        boolean isBurstComplete;

        RecentEdits(int shardCount) {
            this.shardCount = shardCount;
        }
    }

    private static final long MAX_COPIED_BYTES = 1L << 20;
    private static final int MAX_UNFLUSHED_ENTRY_COUNT = 1024;
    /** An edit costs each owner a pass over the shard's rows in memory, and a copy of its bitmaps. */
    private static final int MAX_UNFLUSHED_EDIT_COUNT = 16;
    /** The cost of an edit grows with the partition tombstones that no merge has removed. */
    private static final int MAX_BURST_EDIT_COUNT = 64;

    // In leader timeouts. A flush may be impossible, as on a full store, and the next edit be what frees space.
    private static final double MAX_DELAY = 10;
    private static final double MAX_BURST_DURATION = 10;
    private static final double OWNER_TIMEOUT = 10;

    private final LeaderTerm term;
    private final Map<ShardId, StreamShard> shards;
    private final SlotPipeline pipeline;
    private final Map<Long, RecentEdits> editsByTableId = new HashMap<>();

    TableEditLogger(LeaderTerm term, Map<ShardId, StreamShard> shards, SlotPipeline pipeline) {
        this.term = term;
        this.shards = shards;
        this.pipeline = pipeline;
    }

    /** Returns a shard for which {@link StreamShard#isOwnerBeyond} the open slot holds. The edit must then be refused. */
    Optional<StreamShard> findShardBeyondLog(long tableId, int shardCount) {
        return listKnownShards(tableId, shardCount)
                .filter(shard -> shard.isOwnerBeyond(pipeline.getOpenSlot()))
                .findFirst();
    }

    boolean isDelayed(TableEdit edit) {
        RecentEdits edits = editsByTableId.get(edit.tableId());
        if (edits == null || term.hasElapsed(edits.lastEditNanos, MAX_DELAY)) {
            return false;
        }
        boolean areOwnersBehind = edits.slots.size() >= MAX_UNFLUSHED_EDIT_COUNT
                || edits.slots.size() * edits.shardCount >= MAX_UNFLUSHED_ENTRY_COUNT;
        return (areOwnersBehind && SafetyRule.TABLE_EDIT_WAITS_FOR_EARLIER_ONES.isEnforced())
                || (edits.isBurstComplete && SafetyRule.TABLE_EDITS_PAUSE_FOR_MERGES.isEnforced());
    }

    /** Call {@link SlotPipeline#runAfterCommit} afterwards, in the same task. */
    void logEdit(TableEdit edit) {
        List<ShardId> ids = listShardIds(edit.tableId(), edit.shardCount()).toList();
        long nowNanos = term.loop.getNanoTime();
        ids.forEach(id -> StreamShard.recordEntry(shards, id, edit.entry(), pipeline.getOpenSlot(), nowNanos));
        pipeline.addTableEdit(ids, edit.entry());
        RecentEdits edits = editsByTableId.computeIfAbsent(edit.tableId(), _ -> new RecentEdits(edit.shardCount()));
        if (edits.burstEditCount == 0 || term.hasElapsed(edits.lastEditNanos, MAX_DELAY)) {
            edits.burstStartNanos = term.loop.getNanoTime();
            edits.burstEditCount = 0;
        }
        edits.burstEditCount++;
        edits.isBurstComplete = edits.burstEditCount >= MAX_BURST_EDIT_COUNT
                || term.hasElapsed(edits.burstStartNanos, MAX_BURST_DURATION);
        edits.slots.add(pipeline.getOpenSlot());
        edits.lastEditNanos = term.loop.getNanoTime();
    }

    void removeFlushedEdits() {
        editsByTableId.entrySet().removeIf(table -> {
            RecentEdits edits = table.getValue();
            List<StreamShard> ownedShards = listKnownShards(table.getKey(), edits.shardCount)
                    .filter(shard -> shard.attachment != 0 && !term.hasElapsed(shard.lastFetchNanos, OWNER_TIMEOUT))
                    .toList();
            long flushedEndSlot = ownedShards.stream()
                    .filter(StreamShard::needsSlots)
                    .mapToLong(shard -> shard.neededSlot)
                    .reduce(pipeline.getCommittedEndSlot(), Math::min);
            edits.slots.removeIf(slot -> slot < flushedEndSlot);
            return edits.slots.isEmpty()
                    && (term.hasElapsed(edits.lastEditNanos, MAX_DELAY)
                            || ownedShards.stream().noneMatch(shard -> shard.hasInterruptedMerges));
        });
    }

    private Stream<StreamShard> listKnownShards(long tableId, int shardCount) {
        return listShardIds(tableId, shardCount).flatMap(id -> Stream.ofNullable(shards.get(id)));
    }

    private static Stream<ShardId> listShardIds(long tableId, int shardCount) {
        return IntStream.range(0, shardCount)
                .mapToObj(shardIndex -> ShardId.newBuilder()
                        .setTableId(tableId)
                        .setShardIndex(shardIndex)
                        .build());
    }
}
