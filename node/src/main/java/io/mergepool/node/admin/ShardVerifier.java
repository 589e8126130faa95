package io.mergepool.node.admin;

import com.google.common.util.concurrent.MoreExecutors;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.ShardId;
import io.mergepool.protocol.VerificationResult;
import io.mergepool.shard.ShardHost;
import io.mergepool.storage.ShardSnapshot;
import io.mergepool.storage.visibility.VisibilityVerifier;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** The owner's part of {@link DerivedDataVerifier}. It verifies one shard at a time. Thread-safe. */
public final class ShardVerifier {
    private final ShardHost host;
    private final Executor executor;

    public ShardVerifier(ShardHost host, Executor blockingExecutor) {
        this.host = host;
        this.executor = MoreExecutors.newSequentialExecutor(blockingExecutor);
    }

    public CompletableFuture<VerificationResult> verifyShard(ShardId shard) {
        return host.awaitAcknowledgedWrites(List.of(shard))
                .handleAsync(
                        // acquireSnapshot reports a shard that this node does not serve.
                        (_, _) -> {
                            try (ShardSnapshot snapshot = host.acquireSnapshot(shard)) {
                                VisibilityVerifier.verifySnapshot(snapshot);
                                return VerificationResult.getDefaultInstance();
                            } catch (MergepoolException error) {
                                if (error.getCode() != ErrorCode.CORRUPT_DATA) {
                                    throw new MergepoolException(
                                            ErrorCode.UNAVAILABLE,
                                            "Cannot verify shard " + shard.getShardIndex() + ": " + error.getMessage(),
                                            error);
                                }
                                return VerificationResult.newBuilder()
                                        .addProblems("Shard " + shard.getShardIndex() + ": " + error.getMessage())
                                        .build();
                            }
                        },
                        executor);
    }
}
