package io.mergepool.shard.wal;

import com.google.common.collect.Multimaps;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.mergepool.protocol.KeyAccess;
import io.mergepool.protocol.ShardBatch;
import io.mergepool.protocol.TableRead;
import io.mergepool.protocol.TableWrite;
import java.nio.ByteOrder;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A superset of the keys of one table that a record reads or writes. Immutable.
 *
 * @param shardIndexes null for all shards
 * @param keyHashes null for all keys of the shards
 */
@SuppressWarnings("ArrayRecordComponent")
record TableKeys(long tableId, @Nullable BitSet shardIndexes, long @Nullable [] keyHashes) {
    private static final int OVERHEAD_BYTES = 160;
    private static final int MESSAGE_OVERHEAD_BYTES = 24;

    static TableKeys selectTable(long tableId) {
        return new TableKeys(tableId, null, null);
    }

    /** Returns at most two elements for each table: one for its reads by key, and one for those of whole shards. */
    static Stream<TableKeys> mergeReadKeys(List<TableRead> reads) {
        record ReadKind(long tableId, boolean isByKey) {}
        return Multimaps.index(reads, read -> new ReadKind(read.getTableId(), read.getKeyHashesCount() > 0))
                .asMap()
                .entrySet()
                .stream()
                .map(group -> selectReadKeys(group.getKey().tableId(), group.getValue()));
    }

    private static TableKeys selectReadKeys(long tableId, Collection<TableRead> reads) {
        BitSet shardIndexes = new BitSet();
        boolean hasAllShards = false;
        long[] keyHashes =
                new long[reads.stream().mapToInt(TableRead::getKeyHashesCount).sum()];
        int offset = 0;
        for (TableRead read : reads) {
            read.getShardIndexesList().forEach(shardIndexes::set);
            hasAllShards |= read.getShardIndexesCount() == 0;
            for (int index = 0; index < read.getKeyHashesCount(); index++) {
                keyHashes[offset++] = read.getKeyHashes(index);
            }
        }
        return new TableKeys(tableId, hasAllShards ? null : shardIndexes, offset == 0 ? null : keyHashes);
    }

    static TableKeys selectWrittenKeys(TableWrite write) {
        return write.getBatchesList().stream().anyMatch(ShardBatch::hasBulk)
                ? selectTable(write.getTableId())
                : selectRows(write, _ -> 0, ShardBatch::getRowCount);
    }

    static TableKeys selectDeletedKeys(TableWrite write) {
        return selectRows(write, _ -> 0, ShardBatch::getTombstoneCount);
    }

    static TableKeys selectUpsertedKeys(TableWrite write) {
        return selectRows(write, ShardBatch::getTombstoneCount, ShardBatch::getRowCount);
    }

    /** Selects a range of each batch's {@code key_hashes}. */
    private static TableKeys selectRows(
            TableWrite write, ToIntFunction<ShardBatch> getStartIndex, ToIntFunction<ShardBatch> getEndIndex) {
        BitSet shardIndexes = new BitSet();
        int totalCount = 0;
        boolean hasHashes = true;
        for (ShardBatch batch : write.getBatchesList()) {
            int count = getEndIndex.applyAsInt(batch) - getStartIndex.applyAsInt(batch);
            shardIndexes.set(batch.getShardIndex(), count > 0);
            totalCount += count;
            hasHashes &= batch.getKeyHashes().size() == (long) Long.BYTES * batch.getRowCount();
        }
        if (!hasHashes) {
            return new TableKeys(write.getTableId(), shardIndexes, null);
        }

        long[] keyHashes = new long[totalCount];
        int offset = 0;
        for (ShardBatch batch : write.getBatchesList()) {
            int startIndex = getStartIndex.applyAsInt(batch);
            int count = getEndIndex.applyAsInt(batch) - startIndex;
            if (count > 0) {
                batch.getKeyHashes()
                        .asReadOnlyByteBuffer()
                        .order(ByteOrder.LITTLE_ENDIAN)
                        .asLongBuffer()
                        .get(startIndex, keyHashes, offset, count);
                offset += count;
            }
        }
        return new TableKeys(write.getTableId(), shardIndexes, keyHashes);
    }

    static TableKeys fromMessage(long tableId, KeyAccess access) {
        return new TableKeys(
                tableId,
                access.getShardBits().isEmpty()
                        ? null
                        : BitSet.valueOf(access.getShardBits().asReadOnlyByteBuffer()),
                access.getKeyHashesCount() == 0 ? null : Longs.toArray(access.getKeyHashesList()));
    }

    /** The keys must not be empty. */
    KeyAccess toMessage(long slot) {
        KeyAccess.Builder access = KeyAccess.newBuilder().setSlot(slot);
        if (shardIndexes != null) {
            access.setShardBits(ByteString.copyFrom(shardIndexes.toByteArray()));
        }
        if (keyHashes != null) {
            access.addAllKeyHashes(Longs.asList(keyHashes));
        }
        return access.build();
    }

    /** Returns at least what {@link #toMessage} adds to a serialized list. */
    long computeMessageBytes() {
        return computeSizeBytes() - OVERHEAD_BYTES + MESSAGE_OVERHEAD_BYTES;
    }

    boolean isEmpty() {
        return shardIndexes != null && shardIndexes.isEmpty();
    }

    boolean sharesShard(TableKeys other) {
        return tableId == other.tableId
                && !isEmpty()
                && !other.isEmpty()
                && (shardIndexes == null || other.shardIndexes == null || shardIndexes.intersects(other.shardIndexes));
    }

    long computeSizeBytes() {
        return OVERHEAD_BYTES
                + (shardIndexes == null ? 0L : shardIndexes.size() / Byte.SIZE)
                + (keyHashes == null ? 0 : (long) Long.BYTES * keyHashes.length);
    }
}
