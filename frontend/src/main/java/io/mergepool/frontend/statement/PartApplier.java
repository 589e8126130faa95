package io.mergepool.frontend.statement;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.protocol.RequestId;
import io.mergepool.query.Session;
import io.mergepool.query.ShardOutcome;
import io.mergepool.query.TableDefinition;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies the parts of one request to a table, in order and each exactly once. A request that is larger than the backlog
 * bound meets backpressure by design, so after its first part the applier waits it out. For one thread; methods block.
 */
final class PartApplier implements AutoCloseable {
    /** How long a request that its client can repeat waits without progress. */
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(30);

    private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(200);

    private final Session session;
    private final TableDefinition table;
    private final ProducerPool producers;
    private final boolean hasClientId;
    private final RequestId requestId;
    private long lastProgressNanos;
    private boolean isWaitingEnabled;
    private int partCount;

    PartApplier(Session session, TableDefinition table, ProducerPool producers, @Nullable RequestId clientRequestId) {
        this.session = session;
        this.table = table;
        this.producers = producers;
        this.hasClientId = clientRequestId != null;
        this.requestId = clientRequestId != null ? clientRequestId : producers.acquireRequestId();
    }

    /** For a statement that is not idempotent. Without a request id only this node can complete it, so it always waits. */
    PartApplier requireCompletion() {
        if (!hasClientId) {
            recordProgress();
        }
        return this;
    }

    /** Writes the rows that {@code source} returns as the next part, and returns false if it returns none. */
    boolean writePart(Supplier<Optional<RowBatch>> source) {
        RequestId partId = Fingerprints.identifyPart(requestId, partCount++);
        while (true) {
            try {
                Optional<RowBatch> rows = source.get();
                rows.ifPresent(batch -> session.writeRows(table, batch, partId).join());
                recordProgress();
                return rows.isPresent();
            } catch (RuntimeException error) {
                awaitRetry(error);
            }
        }
    }

    /** Applies an UPDATE or DELETE, one part per shard at a time, and returns the number of changed rows. */
    long applyMutation(List<Integer> shardIndexes, ByteString encodedMutation, boolean isChecked) {
        Set<Integer> remainingIndexes = new LinkedHashSet<>(shardIndexes);
        Map<Integer, Long> rowCountsByShard = new HashMap<>();
        while (!remainingIndexes.isEmpty()) {
            try {
                checkNotCancelled();
                Map<Integer, ShardOutcome> outcomes = session.warehouse()
                        .mutateShards(table, List.copyOf(remainingIndexes), encodedMutation, isChecked, requestId)
                        .join();
                outcomes.forEach((shardIndex, outcome) -> {
                    if (outcome.changedRowCount() > 0) {
                        rowCountsByShard.put(shardIndex, outcome.changedRowCount());
                    }
                    if (outcome.isComplete()) {
                        remainingIndexes.remove(shardIndex);
                    }
                    if (outcome.error() == null && (isWaitingEnabled || !outcome.isComplete())) {
                        recordProgress();
                    }
                });
                ShardOutcome.checkOutcomes(outcomes.values(), !rowCountsByShard.isEmpty());
            } catch (RuntimeException error) {
                awaitRetry(error);
            }
        }
        return rowCountsByShard.values().stream().mapToLong(Long::longValue).sum();
    }

    private void recordProgress() {
        isWaitingEnabled = true;
        lastProgressNanos = System.nanoTime();
    }

    private void checkNotCancelled() {
        if (session.cancellationCheck().getAsBoolean()) {
            throw new MergepoolException(ErrorCode.UNAVAILABLE, "The client cancelled the request");
        }
    }

    /** Sleeps until the next attempt, or throws the error for the client. */
    private void awaitRetry(RuntimeException cause) {
        MergepoolException error = GrpcErrors.toMergepoolException(cause);
        if (!isWaitingEnabled) {
            throw error;
        }
        if (!error.getCode().isRetriable()) {
            throw ShardOutcome.requireRepeat(error);
        }
        Duration timeout = hasClientId
                ? Comparators.min(STALL_TIMEOUT, session.limits().queryTimeout())
                : session.limits().queryTimeout();
        if (System.nanoTime() - lastProgressNanos > timeout.toNanos()) {
            throw hasClientId
                    ? error
                    : new MergepoolException(
                            ErrorCode.UNAVAILABLE,
                            "The request made no progress for %d s and may be partly applied; only one with a producer_id can be resumed: %s"
                                    .formatted(timeout.toSeconds(), error.getMessage()),
                            error);
        }
        Uninterruptibles.sleepUninterruptibly(Comparators.max(MIN_RETRY_DELAY, error.getRetryAfter()));
        checkNotCancelled();
    }

    @Override
    public void close() {
        if (!hasClientId) {
            producers.releaseRequestId(requestId);
        }
    }
}
