package io.mergepool.node.rpc;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.ShardResult;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Carries the error of one shard's operation inside a response that covers several shards. */
public final class ShardErrors {
    private ShardErrors() {}

    public static ShardResult createResult(Throwable error) {
        MergepoolException exception = GrpcErrors.toMergepoolException(error);
        return ShardResult.newBuilder()
                .setErrorCode(exception.getCode().name())
                .setErrorMessage(String.valueOf(exception.getMessage()))
                .setRetryAfterMillis(exception.getRetryAfter().toMillis())
                .build();
    }

    public static @Nullable MergepoolException getError(@Nullable ShardResult result) {
        if (result == null || result.getErrorCode().isEmpty()) {
            return null;
        }
        return new MergepoolException(
                ErrorCode.valueOf(result.getErrorCode()),
                result.getErrorMessage(),
                null,
                Duration.ofMillis(result.getRetryAfterMillis()));
    }

    public static void checkResult(ShardResult result) {
        MergepoolException error = getError(result);
        if (error != null) {
            throw error;
        }
    }
}
