package io.mergepool.frontend.statement;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.protocol.MutationMessage;
import io.mergepool.protocol.RequestId;
import io.mergepool.query.Session;
import io.mergepool.query.ShardOutcome;
import io.mergepool.query.TableDefinition;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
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

    /** For a statement. Without a request id only this node can complete it, so it always waits. */
    PartApplier requireCompletion() {
        if (!hasClientId) {
            recordProgress();
        }
        return this;
    }

    /** Returns the id under which the shards know the part with {@code partIndex}. */
    RequestId identifyPart(int partIndex) {
        return Fingerprints.identifyPart(requestId, partIndex);
    }

    void writePart(RowBatch rows) {
        RequestId partId = identifyPart(partCount++);
        callWithRetries(() -> session.writeRows(table, rows, partId).join());
        recordProgress();
    }

    /** Repeats {@code step} as a part would be repeated. */
    <T extends @Nullable Object> T callWithRetries(Supplier<T> step) {
        while (true) {
            try {
                return step.get();
            } catch (RuntimeException error) {
                awaitRetry(error);
            }
        }
    }

    /**
     * Applies a MutationMessage that the shards have checked as the next part, which a shard may divide further, and returns the
     * number of changed rows.
     *
     * @param isAtomic whether a shard changes no row if it has to skip one
     */
    long applyMutation(ByteString encodedMutation, boolean isAtomic, SkippedRows skippedRows) {
        RequestId partId = identifyPart(partCount++);
        Map<Integer, ByteString> remainingMutations = new TreeMap<>(MutationCodec.splitByShard(
                table, MutationCodec.parseMessage(MutationMessage.parser(), encodedMutation)));
        Map<Integer, Long> rowCountsByShard = new HashMap<>();
        while (!remainingMutations.isEmpty()) {
            try {
                session.checkNotCancelled();
                Map<Integer, ShardOutcome> outcomes = session.warehouse()
                        .mutateShards(table, remainingMutations, !isAtomic, partId)
                        .join();
                outcomes.forEach((shardIndex, outcome) -> {
                    if (outcome.changedRowCount() > 0) {
                        rowCountsByShard.put(shardIndex, outcome.changedRowCount());
                    }
                    skippedRows.addKeys(outcome.skippedKeys());
                    if (outcome.isComplete()) {
                        skippedRows.addRowCount(outcome.skippedRowCount());
                        remainingMutations.remove(shardIndex);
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

    /** From now on, refusals are waited out. */
    void recordProgress() {
        isWaitingEnabled = true;
        lastProgressNanos = System.nanoTime();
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
        session.checkNotCancelled();
    }

    @Override
    public void close() {
        if (!hasClientId) {
            producers.releaseRequestId(requestId);
        }
    }
}
