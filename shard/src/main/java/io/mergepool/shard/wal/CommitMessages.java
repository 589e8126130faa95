package io.mergepool.shard.wal;

import com.google.protobuf.UnsafeByteOperations;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.ErrorReason;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.batch.EncodedBatch;
import io.mergepool.protocol.CommitRefusal;
import io.mergepool.protocol.ShardBatch;
import java.time.Duration;

/** Creates and reads the parts of a commit call. */
public final class CommitMessages {
    private CommitMessages() {}

    /** @param encodedRows valid rows of the shard's schema, from the batch codec. The result shares the array */
    public static ShardBatch createBatch(int shardIndex, byte[] encodedRows) {
        EncodedBatch batch = new EncodedBatch(encodedRows, 0, encodedRows.length);
        return ShardBatch.newBuilder()
                .setShardIndex(shardIndex)
                .setRowCount(batch.getRowCount())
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

    public static MergepoolException createError(CommitRefusal refusal) {
        return new MergepoolException(
                ErrorCode.valueOf(refusal.getErrorCode()),
                ErrorReason.valueOf(refusal.getErrorReason()),
                refusal.getMessage(),
                null,
                Duration.ofMillis(refusal.getRetryAfterMillis()));
    }
}
