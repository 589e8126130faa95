package io.mergepool.shard.wal;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.LogFetch;
import io.mergepool.protocol.LogRequest;
import io.mergepool.protocol.LogResponse;
import io.mergepool.shard.HostContext;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Reads one stream's commit position from its leader, for the queries that this node coordinates. One call is in flight at a
 * time, and the queries that begin meanwhile share the next one. Thread-safe.
 */
final class CommitPositionReader {
    private final HostContext context;
    private final LeaderConnection connection;
    private final CatalogReplica catalog;

    // Guarded by this.
    private @Nullable CompletableFuture<Long> sentCall;
    private @Nullable CompletableFuture<Long> nextCall;
    private long sendNanos;

    CommitPositionReader(HostContext context, LeaderConnection connection, CatalogReplica catalog) {
        this.context = context;
        this.connection = connection;
        this.catalog = catalog;
    }

    /** See {@link io.mergepool.shard.ShardHost#readCommitPosition}. */
    CompletableFuture<Long> readPosition() {
        CompletableFuture<Long> result;
        synchronized (this) {
            if (SafetyRule.POSITION_CALL_IS_SENT_AFTER_QUERY_BEGAN.isRemoved() && sentCall != null) {
                return sentCall.copy();
            }
            if (nextCall == null) {
                nextCall = new CompletableFuture<>();
            }
            result = nextCall.copy();
        }
        sendNextCall();
        return result;
    }

    private void sendNextCall() {
        CompletableFuture<Long> call;
        synchronized (this) {
            if (sentCall != null || nextCall == null) {
                return;
            }
            call = nextCall;
            sentCall = call;
            nextCall = null;
            sendNanos = context.loop.getNanoTime();
        }
        LogFetch.Builder fetch =
                LogFetch.newBuilder().setIsForRead(SafetyRule.POSITION_CALL_NEEDS_LEADER_LEASE.isEnforced());
        HostContext.forwardOutcome(
                connection
                        .callLeader(LogRequest.newBuilder().setFetch(fetch))
                        .thenCompose(catalog::awaitVersion)
                        .thenApply(LogResponse::getCommittedEndSlot),
                call);
        // A leader on this node may have answered on this thread, which must not go on to send the calls of other
        // queries.
        Executor executor = call.isDone() ? context.loop : Runnable::run;
        var _ = call.whenComplete((_, _) -> {
            if (finishCall()) {
                executor.execute(this::sendNextCall);
            }
        });
    }

    /** Returns whether another call is due. */
    private synchronized boolean finishCall() {
        sentCall = null;
        return nextCall != null;
    }

    void handleTick() {
        Duration timeout = context.configuration.log().leaderTimeout();
        CompletableFuture<Long> overdueCall;
        synchronized (this) {
            overdueCall = context.hasElapsed(sendNanos, timeout) ? sentCall : null;
        }
        if (overdueCall != null) {
            overdueCall.completeExceptionally(new MergepoolException(
                    ErrorCode.UNAVAILABLE,
                    "The log's leader returned no commit position within %d ms".formatted(timeout.toMillis())));
        }
    }
}
