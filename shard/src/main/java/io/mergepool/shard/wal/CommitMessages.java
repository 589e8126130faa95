package io.mergepool.shard.wal;

import com.google.protobuf.UnsafeByteOperations;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.ErrorReason;
import io.mergepool.common.GrpcServers;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.EncodedBatch;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.encoding.Bytes;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.format.key.Keys;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.protocol.CommitRefusal;
import io.mergepool.protocol.LogEntry;
import io.mergepool.protocol.ShardBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Creates and reads the parts of a commit call. */
public final class CommitMessages {
    /** Bounds what key hashes add to a call, and the time for which the leader compares them. */
    private static final int MAX_HASHED_ROW_COUNT = 1 << 19;

    private CommitMessages() {}

    /** Returns a batch for each shard that has any of {@code rows}, with key hashes unless the batches are too large. */
    public static List<ShardBatch> createBatches(RowBatch rows, KeyCodec keyCodec, int shardCount) {
        BytesVector keys = rows.rowCount() <= MAX_HASHED_ROW_COUNT ? keyCodec.encodeKeys(rows) : null;
        int[] shardIndexes = keys == null
                ? keyCodec.computeShardIndexes(rows, shardCount)
                : keyCodec.computeShardIndexes(rows, keys, shardCount);
        List<ShardBatch.Builder> batches = new ArrayList<>();
        long sizeBytes = 0;
        for (Map.Entry<Integer, byte[]> shardRows :
                BatchCodec.encodeByShard(rows, shardIndexes, shardCount).entrySet()) {
            batches.add(describeRows(shardRows.getKey(), shardRows.getValue()));
            sizeBytes += shardRows.getValue().length;
        }
        if (keys != null && sizeBytes <= GrpcServers.MAX_MESSAGE_BYTES / 2) {
            addKeyHashes(batches, rows, keys, shardIndexes, shardCount);
        }
        List<ShardBatch> builtBatches = new ArrayList<>(batches.size());
        for (ShardBatch.Builder batch : batches) {
            builtBatches.add(batch.build());
        }
        return builtBatches;
    }

    /** Gives each batch its part of one array, with the hashes of its tombstones before those of its upserts. */
    private static void addKeyHashes(
            List<ShardBatch.Builder> batches, RowBatch rows, BytesVector keys, int[] shardIndexes, int shardCount) {
        // For each shard, the index of the next tombstone's hash and that of the next upsert's.
        int[] nextIndexes = new int[2 * shardCount];
        int startIndex = 0;
        for (ShardBatch.Builder batch : batches) {
            nextIndexes[2 * batch.getShardIndex()] = startIndex;
            nextIndexes[2 * batch.getShardIndex() + 1] = startIndex + batch.getTombstoneCount();
            startIndex += batch.getRowCount();
        }
        byte[] hashes = new byte[Long.BYTES * rows.rowCount()];
        int[] offsets = keys.offsets();
        for (int rowIndex = 0; rowIndex < shardIndexes.length; rowIndex++) {
            Bytes.setLong(
                    hashes,
                    Long.BYTES * nextIndexes[2 * shardIndexes[rowIndex] + (rows.isTombstone(rowIndex) ? 0 : 1)]++,
                    Keys.computeFingerprint(keys.data(), offsets[rowIndex], offsets[rowIndex + 1]));
        }
        int offset = 0;
        for (ShardBatch.Builder batch : batches) {
            batch.setKeyHashes(UnsafeByteOperations.unsafeWrap(hashes, offset, Long.BYTES * batch.getRowCount()));
            offset += Long.BYTES * batch.getRowCount();
        }
    }

    /** @param encodedRows valid rows of the shard's schema, from the batch codec. The result shares the array */
    public static ShardBatch createBatch(int shardIndex, byte[] encodedRows) {
        return describeRows(shardIndex, encodedRows).build();
    }

    private static ShardBatch.Builder describeRows(int shardIndex, byte[] encodedRows) {
        EncodedBatch batch = new EncodedBatch(encodedRows, 0, encodedRows.length);
        return ShardBatch.newBuilder()
                .setShardIndex(shardIndex)
                .setRowCount(batch.getRowCount())
                .setTombstoneCount(batch.countTombstones())
                .setRows(UnsafeByteOperations.unsafeWrap(encodedRows))
                .setExpandedBytes(batch.getExpandedBytes());
    }

    /** Returns the entry that holds the rows of {@code batch}. */
    static LogEntry.Builder createEntry(ShardBatch batch) {
        return LogEntry.newBuilder()
                .setRowCount(batch.getRowCount())
                .setRows(batch.getRows())
                .setExpandedBytes(batch.getExpandedBytes());
    }

    public static CommitRefusal createRefusal(MergepoolException error) {
        return CommitRefusal.newBuilder()
                .setErrorCode(error.getCode().name())
                .setErrorReason(error.getReason().name())
                .setMessage(String.valueOf(error.getMessage()))
                .setRetryAfterMillis(error.getRetryAfter().toMillis())
                .build();
    }

    /** Returns whether the sender goes on with the same statement. */
    static boolean isRepeatedAfter(CommitRefusal refusal) {
        return refusal.getErrorCode().equals(ErrorCode.NOT_OWNER.name())
                || refusal.getErrorReason().equals(ErrorReason.CONFLICT.name())
                || refusal.getErrorReason().equals(ErrorReason.BULK_COMMIT_NOT_READY.name());
    }

    public static MergepoolException createError(CommitRefusal refusal) {
        return new MergepoolException(
                ErrorCode.valueOf(refusal.getErrorCode()),
                ErrorReason.valueOf(refusal.getErrorReason()),
                refusal.getMessage(),
                null,
                Duration.ofMillis(refusal.getRetryAfterMillis()));
    }
}
