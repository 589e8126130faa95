package io.mergepool.shard.wal;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.protobuf.UnsafeByteOperations;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.ErrorReason;
import io.mergepool.common.GrpcServers;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.EncodedBatch;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.format.key.Keys;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.protocol.CommitRefusal;
import io.mergepool.protocol.ShardBatch;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Creates and reads the parts of a commit call. */
public final class CommitMessages {
    /** Bounds what key hashes add to a call, and the time for which the leader compares them. */
    private static final int MAX_HASHED_ROW_COUNT = 1 << 19;

    private CommitMessages() {}

    /** Returns the batches of one table, with key hashes unless they are too large. */
    public static List<ShardBatch> createBatches(TableSchema schema, Map<Integer, byte[]> rowsByShard) {
        List<ShardBatch> batches = new ArrayList<>(rowsByShard.size());
        rowsByShard.forEach((shardIndex, rows) -> batches.add(createBatch(shardIndex, rows)));
        if (batches.stream().mapToLong(ShardBatch::getRowCount).sum() <= MAX_HASHED_ROW_COUNT
                && batches.stream().mapToLong(batch -> batch.getRows().size()).sum()
                        <= GrpcServers.MAX_MESSAGE_BYTES / 2) {
            KeyCodec codec = new KeyCodec(schema);
            batches.replaceAll(batch ->
                    addKeyHashes(batch, requireNonNull(rowsByShard.get(batch.getShardIndex())), schema, codec));
        }
        return batches;
    }

    private static ShardBatch addKeyHashes(ShardBatch batch, byte[] encodedRows, TableSchema schema, KeyCodec codec) {
        EncodedBatch rows = new EncodedBatch(encodedRows, 0, encodedRows.length);
        List<ColumnVector> keyColumns = List.copyOf(Lists.transform(schema.keyColumnIndexes(), rows::decodeVector));
        BytesVector keys = codec.encodeKeyColumns(keyColumns, rows.getRowCount());
        ByteBuffer output = ByteBuffer.allocate(Long.BYTES * rows.getRowCount()).order(ByteOrder.LITTLE_ENDIAN);
        int tombstoneIndex = 0;
        int upsertIndex = batch.getTombstoneCount();
        for (int rowIndex = 0; rowIndex < rows.getRowCount(); rowIndex++) {
            output.putLong(
                    Long.BYTES * (rows.isTombstone(rowIndex) ? tombstoneIndex++ : upsertIndex++),
                    Keys.computeFingerprint(keys.data(), keys.getStart(rowIndex), keys.getEnd(rowIndex)));
        }
        return batch.toBuilder()
                .setKeyHashes(UnsafeByteOperations.unsafeWrap(output.array()))
                .build();
    }

    /** @param encodedRows valid rows of the shard's schema, from the batch codec. The result shares the array */
    public static ShardBatch createBatch(int shardIndex, byte[] encodedRows) {
        EncodedBatch batch = new EncodedBatch(encodedRows, 0, encodedRows.length);
        int tombstoneCount = 0;
        for (int rowIndex = 0; rowIndex < batch.getRowCount(); rowIndex++) {
            tombstoneCount += batch.isTombstone(rowIndex) ? 1 : 0;
        }
        return ShardBatch.newBuilder()
                .setShardIndex(shardIndex)
                .setRowCount(batch.getRowCount())
                .setTombstoneCount(tombstoneCount)
                .setRows(UnsafeByteOperations.unsafeWrap(encodedRows))
                .setExpandedBytes(batch.getExpandedBytes())
                .build();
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
                || refusal.getErrorReason().equals(ErrorReason.CONFLICT.name());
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
