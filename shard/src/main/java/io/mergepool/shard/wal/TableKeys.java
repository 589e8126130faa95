package io.mergepool.shard.wal;

import com.google.common.primitives.Longs;
import io.mergepool.protocol.ShardBatch;
import io.mergepool.protocol.TableRead;
import io.mergepool.protocol.TableWrite;
import java.nio.ByteOrder;
import java.util.BitSet;
import java.util.function.ToIntFunction;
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

    static TableKeys selectTable(long tableId) {
        return new TableKeys(tableId, null, null);
    }

    static TableKeys selectReadKeys(TableRead read) {
        BitSet shardIndexes = new BitSet();
        read.getShardIndexesList().forEach(shardIndexes::set);
        return new TableKeys(
                read.getTableId(),
                shardIndexes.isEmpty() ? null : shardIndexes,
                read.getKeyHashesCount() == 0 ? null : Longs.toArray(read.getKeyHashesList()));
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
