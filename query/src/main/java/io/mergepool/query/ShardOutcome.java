package io.mergepool.query;

import com.google.protobuf.ByteString;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The result of one attempt to change a shard.
 *
 * @param changedRowCount counts the earlier parts of the request too; 0 if the attempt failed
 * @param isComplete false if the attempt failed or a further part remains
 * @param skippedRowCount the rows that an UPDATE or DELETE could not change, also in its earlier parts
 * @param skippedKeys the normalized keys of some of those
 */
public record ShardOutcome(
        long changedRowCount,
        boolean isComplete,
        @Nullable MergepoolException error,
        int skippedRowCount,
        List<ByteString> skippedKeys) {
    public ShardOutcome(long changedRowCount, boolean isComplete, @Nullable MergepoolException error) {
        this(changedRowCount, isComplete, error, 0, List.of());
    }

    /**
     * Throws the error of a request whose shards have these {@code outcomes}, if any failed. It is final only if the
     * request has changed nothing and cannot do so later, or if its table is dropped.
     */
    public static void checkOutcomes(Collection<ShardOutcome> outcomes, boolean hasChangedRows) {
        MergepoolException error = outcomes.stream()
                .map(ShardOutcome::error)
                .filter(Objects::nonNull)
                .min(Comparator.comparingInt(ShardOutcome::getPrecedence))
                .orElse(null);
        if (error != null) {
            throw hasChangedRows ? requireRepeat(error) : error;
        }
    }

    /** Returns the error for a request that failed with {@code error} after some of it may have been applied. */
    public static MergepoolException requireRepeat(MergepoolException error) {
        if (error.getCause() instanceof StaleNameException) {
            return new MergepoolException(
                    ErrorCode.PARTLY_APPLIED,
                    error.getMessage() + " before the request was complete. The rows that it had changed stay changed",
                    error);
        }
        return error.getCode().isRetriable()
                        || error.getCode() == ErrorCode.NOT_FOUND
                        || error.getCode() == ErrorCode.PARTLY_APPLIED
                ? error
                : new MergepoolException(
                        ErrorCode.UNAVAILABLE, "The request may be partly applied: " + error.getMessage(), error);
    }

    private static int getPrecedence(MergepoolException error) {
        return switch (error.getCode()) {
            case NOT_FOUND -> 0;
            case UNAVAILABLE, NOT_OWNER -> 1;
            case RETRY_LATER -> 2;
            default -> 3;
        };
    }
}
