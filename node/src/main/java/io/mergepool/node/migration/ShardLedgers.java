package io.mergepool.node.migration;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.mergepool.common.MergepoolException;
import io.mergepool.node.routing.ShardRouter;
import io.mergepool.node.rpc.ShardErrors;
import io.mergepool.protocol.LedgerOutcome;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.ShardOperation;
import io.mergepool.protocol.ShardResult;
import io.mergepool.query.LedgerOutcomes;
import io.mergepool.query.TableDefinition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Searches the ledgers in which shards recorded requests before format version 4. Those ledgers only shrink, so an answer that they
 * lack a request stays true, and is cached. Thread-safe.
 */
public final class ShardLedgers {
    private static final int MAX_CACHED_COUNT = 10_000;

    private record ProducerKey(long tableId, String producerId) {}

    private final ShardRouter router;
    /** The ids of the tables whose ledgers are all empty. */
    private final Cache<Long, Boolean> emptyTableIds = createCache();

    private final Cache<ProducerKey, Long> lastBatchNumbers = createCache();

    public ShardLedgers(ShardRouter router) {
        this.router = router;
    }

    private static <K, V> Cache<K, V> createCache() {
        return Caffeine.newBuilder()
                .maximumSize(MAX_CACHED_COUNT)
                .executor(Runnable::run)
                .build();
    }

    /** Does not block. */
    public CompletableFuture<LedgerOutcomes> findOutcomes(TableDefinition table, RequestId requestId) {
        ProducerKey producer = new ProducerKey(table.tableId(), requestId.getProducerId());
        Long lastBatchNumber = lastBatchNumbers.getIfPresent(producer);
        if (emptyTableIds.getIfPresent(table.tableId()) != null
                || (lastBatchNumber != null && requestId.getBatchNumber() > lastBatchNumber)) {
            return CompletableFuture.completedFuture(LedgerOutcomes.NONE);
        }
        ShardOperation.Builder operation = ShardOperation.newBuilder().setLedgerRequest(requestId);
        List<ShardOperation> operations = IntStream.range(0, table.shardCount())
                .mapToObj(shardIndex -> operation.setShardIndex(shardIndex).build())
                .toList();
        return router.tryExecuteOperations(table, operations)
                .thenApply(results -> combineResults(producer, requestId.getBatchNumber(), results));
    }

    private LedgerOutcomes combineResults(ProducerKey producer, long batchNumber, Map<Integer, ShardResult> results) {
        Map<Integer, LedgerOutcome> outcomes = new HashMap<>();
        Map<Integer, MergepoolException> errors = new HashMap<>();
        results.forEach((shardIndex, result) -> {
            MergepoolException error = ShardErrors.getError(result);
            if (error != null) {
                errors.put(shardIndex, error);
            } else if (result.getLedgerOutcome().getState() != LedgerOutcome.State.ABSENT) {
                outcomes.put(shardIndex, result.getLedgerOutcome());
            }
        });
        if (errors.isEmpty()) {
            cacheAnswers(
                    producer,
                    results.values().stream().map(ShardResult::getLedgerOutcome).toList());
        }
        boolean hasReachedBatchNumber = results.values().stream()
                .anyMatch(result ->
                        result.hasLedgerOutcome() && result.getLedgerOutcome().getLastBatchNumber() >= batchNumber);
        return new LedgerOutcomes(outcomes, hasReachedBatchNumber, errors);
    }

    private void cacheAnswers(ProducerKey producer, List<LedgerOutcome> answers) {
        if (answers.stream().allMatch(LedgerOutcome::getIsLedgerEmpty)) {
            emptyTableIds.put(producer.tableId(), true);
        } else {
            lastBatchNumbers.put(
                    producer,
                    answers.stream()
                            .mapToLong(LedgerOutcome::getLastBatchNumber)
                            .max()
                            .orElseThrow());
        }
    }
}
