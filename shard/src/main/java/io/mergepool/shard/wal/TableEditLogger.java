package io.mergepool.shard.wal;

import io.mergepool.protocol.LogEntry;
import io.mergepool.protocol.PartitionRange;
import io.mergepool.protocol.SchemaMessage;
import io.mergepool.protocol.ShardId;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Adds a change of a whole table to the open slot, as one entry for each of its shards. An entry needs neither credit nor an
 * owner: the log keeps it until an owner of the shard has applied and flushed it. Call {@link SlotPipeline#runAfterCommit}
 * afterwards, in the same task. Leader loop only.
 */
final class TableEditLogger {
    private final Map<ShardId, StreamShard> shards;
    private final SlotPipeline pipeline;

    TableEditLogger(Map<ShardId, StreamShard> shards, SlotPipeline pipeline) {
        this.shards = shards;
        this.pipeline = pipeline;
    }

    /** Returns a shard for which {@link StreamShard#isOwnerBeyond} the open slot holds. The edit must then be refused. */
    Optional<StreamShard> findShardBeyondLog(long tableId, int shardCount) {
        return listShardIds(tableId, shardCount)
                .flatMap(id -> Stream.ofNullable(shards.get(id)))
                .filter(shard -> shard.isOwnerBeyond(pipeline.getOpenSlot()))
                .findFirst();
    }

    /** @param schema the stored schema with all its columns. A shard that already has as many columns ignores it. */
    void logSchemaExtension(long tableId, int shardCount, SchemaMessage schema) {
        addEntries(
                tableId,
                shardCount,
                LogEntry.newBuilder()
                        .setKind(LogEntry.Kind.EXTEND_SCHEMA)
                        .setSchema(schema)
                        .build());
    }

    /** @param range the default instance for all rows */
    void logPartitionDrop(long tableId, int shardCount, PartitionRange range) {
        addEntries(
                tableId,
                shardCount,
                LogEntry.newBuilder()
                        .setKind(LogEntry.Kind.DROP_PARTITIONS)
                        .setPartitions(range)
                        .build());
    }

    private void addEntries(long tableId, int shardCount, LogEntry entry) {
        listShardIds(tableId, shardCount).forEach(id -> {
            StreamShard.recordEntry(shards, id, entry, pipeline.getOpenSlot());
            pipeline.addEntry(id, entry);
        });
    }

    private static Stream<ShardId> listShardIds(long tableId, int shardCount) {
        return IntStream.range(0, shardCount)
                .mapToObj(shardIndex -> ShardId.newBuilder()
                        .setTableId(tableId)
                        .setShardIndex(shardIndex)
                        .build());
    }
}
