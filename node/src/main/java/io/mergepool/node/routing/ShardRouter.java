package io.mergepool.node.routing;

import io.grpc.Context;
import io.mergepool.common.Backoff;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.node.catalog.Catalog;
import io.mergepool.node.catalog.CatalogSnapshot;
import io.mergepool.node.rpc.Futures;
import io.mergepool.node.rpc.ShardErrors;
import io.mergepool.protocol.GroupMember;
import io.mergepool.protocol.ShardOperation;
import io.mergepool.protocol.ShardOperations;
import io.mergepool.protocol.ShardResult;
import io.mergepool.query.TableDefinition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ToIntFunction;

/**
 * Sends requests to the owners of shards. While a shard is moving or its owner is unreachable, it reads the placement
 * again and repeats the request, for up to {@link Futures#REQUEST_TIMEOUT}. Thread-safe.
 */
public final class ShardRouter {
    private static final Backoff BACKOFF = Backoff.ofMillis(5, 200);
    /** Limits the node's repeated attempts to about 500 a second, however many requests wait for an owner. */
    private static final long BACKOFF_MILLIS_PER_WAITING_REQUEST = 3;

    private static final long MAX_CONGESTED_BACKOFF_MILLIS = 2_000;

    /** For each tenant. An operation through its owner costs several times as much as a piece of a direct append. */
    private static final int MAX_RUNNING_OPERATION_COUNT = 1024;

    private static final Duration MAX_WINDOW_WAIT = Duration.ofMinutes(10);

    private final Catalog catalog;
    private final Peers peers;
    private final String nodeId;
    private final ShardOwner localOwner;
    private final Executor executor;
    private final OperationWindows operationWindows;
    private final AtomicInteger waitingRequestCount = new AtomicInteger();

    public ShardRouter(Catalog catalog, Peers peers, String nodeId, ShardOwner localOwner, Executor executor) {
        this.executor = executor;
        this.operationWindows = new OperationWindows(MAX_RUNNING_OPERATION_COUNT, MAX_WINDOW_WAIT, executor);
        this.catalog = catalog;
        this.peers = peers;
        this.nodeId = nodeId;
        this.localOwner = localOwner;
    }

    /**
     * Executes at most one operation per shard and returns the results by shard index. If any fails, the future fails,
     * but only after every operation has ended.
     */
    public CompletableFuture<NavigableMap<Integer, ShardResult>> executeOperations(
            TableDefinition table, List<ShardOperation> operations) {
        return tryExecuteOperations(table, operations).thenApply(results -> {
            results.values().forEach(ShardErrors::checkResult);
            return results;
        });
    }

    /** Like {@link #executeOperations}, but the result of a shard has the error that no retry can end. */
    public CompletableFuture<NavigableMap<Integer, ShardResult>> tryExecuteOperations(
            TableDefinition table, List<ShardOperation> operations) {
        ShardOperations template =
                ShardOperations.newBuilder().setTableId(table.tableId()).build();
        return operationWindows.runRequest(
                table.tenantName(),
                operations.size(),
                _ -> sendOperations(table, template, operations, new Retry(table)));
    }

    private static NavigableMap<Integer, ShardResult> combineResults(List<NavigableMap<Integer, ShardResult>> parts) {
        NavigableMap<Integer, ShardResult> results = new TreeMap<>();
        parts.forEach(results::putAll);
        return results;
    }

    private CompletableFuture<NavigableMap<Integer, ShardResult>> sendOperations(
            TableDefinition table, ShardOperations template, List<ShardOperation> operations, Retry retry) {
        List<CompletableFuture<NavigableMap<Integer, ShardResult>>> calls = new ArrayList<>();
        groupByOwner(table, operations, ShardOperation::getShardIndex).forEach((owner, ownerOperations) -> {
            ShardOperations request =
                    template.toBuilder().addAllOperations(ownerOperations).build();
            calls.add(owner.executeOperations(request).handle((response, error) -> {
                NavigableMap<Integer, ShardResult> results = new TreeMap<>();
                for (int index = 0; index < ownerOperations.size(); index++) {
                    results.put(
                            ownerOperations.get(index).getShardIndex(),
                            error == null ? response.getResults(index) : ShardErrors.createResult(error));
                }
                return results;
            }));
        });
        return Futures.collectResults(calls).thenCompose(ownerResults -> {
            NavigableMap<Integer, ShardResult> results = combineResults(ownerResults);
            List<ShardOperation> remaining = new ArrayList<>();
            MergepoolException cause = null;
            for (ShardOperation operation : operations) {
                MergepoolException error = ShardErrors.getError(results.get(operation.getShardIndex()));
                if (error != null && isRetryable(error)) {
                    remaining.add(operation);
                    cause = error;
                }
            }
            if (cause == null) {
                return CompletableFuture.completedFuture(results);
            }
            return retry.prepareAttempt(cause)
                    .thenCompose(_ -> sendOperations(table, template, remaining, retry))
                    .thenApply(retried -> {
                        results.putAll(retried);
                        return results;
                    });
        });
    }

    private <T> Map<ShardOwner, List<T>> groupByOwner(
            TableDefinition definition, List<T> items, ToIntFunction<T> getShardIndex) {
        CatalogSnapshot snapshot = catalog.getSnapshot();
        var _ = snapshot.getActiveTable(definition);
        Map<ShardOwner, List<T>> groups = new LinkedHashMap<>();

        for (T item : items) {
            // Without a member to ask, the local owner answers NOT_OWNER and the request is repeated.
            ShardOwner owner = snapshot.findOwner(definition.tableId(), getShardIndex.applyAsInt(item))
                    .filter(member -> !member.getNodeId().equals(nodeId))
                    .<ShardOwner>map(member -> getConnection(snapshot, member))
                    .orElse(localOwner);
            groups.computeIfAbsent(owner, _ -> new ArrayList<>()).add(item);
        }

        return groups;
    }

    /** On an isolated node, a broken link fails the whole request, so that the client tries an owner. Others retry. */
    private ShardOwner getConnection(CatalogSnapshot snapshot, GroupMember owner) {
        if (snapshot.getBrokenLinks().isBroken(nodeId, owner.getNodeId())) {
            MergepoolException error = new MergepoolException(
                    ErrorCode.UNAVAILABLE,
                    "This node's link to the shard's owner is broken; use another node: owner=" + owner.getNodeName());
            if (snapshot.getBrokenLinks().isIsolated(nodeId)) {
                throw error;
            }
            return _ -> CompletableFuture.failedFuture(error);
        }
        return peers.getConnection(owner.getNodeId(), owner.getAddress());
    }

    private static boolean isRetryable(MergepoolException error) {
        return error.getCode() == ErrorCode.NOT_OWNER || error.getCode() == ErrorCode.UNAVAILABLE;
    }

    /** The backoff and deadline of one request. */
    private final class Retry {
        private final TableDefinition table;
        private final long deadlineNanos = System.nanoTime() + Futures.REQUEST_TIMEOUT.toNanos();
        private final Context callContext = Context.current();
        private int retryIndex;

        Retry(TableDefinition table) {
            this.table = table;
        }

        CompletableFuture<Void> prepareAttempt(MergepoolException cause) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new MergepoolException(
                        ErrorCode.UNAVAILABLE,
                        "A shard of table %s was unavailable for %d s: %s"
                                .formatted(table.name(), Futures.REQUEST_TIMEOUT.toSeconds(), cause.getMessage()),
                        cause);
            }
            catalog.checkStoreAccess();
            if (callContext.isCancelled()) {
                // The client has already repeated the request elsewhere, so further attempts would multiply the load.
                throw cause;
            }
            long congestionMillis = waitingRequestCount.getAndIncrement() * BACKOFF_MILLIS_PER_WAITING_REQUEST;
            Duration delay = BACKOFF.withMinLimit(
                            Duration.ofMillis(Math.min(congestionMillis, MAX_CONGESTED_BACKOFF_MILLIS)))
                    .computeDelay(retryIndex++, ThreadLocalRandom.current());
            // The refresh is not awaited, so the deadline applies even while the store is unreachable.
            var _ = catalog.refreshSnapshot();
            return CompletableFuture.runAsync(
                    waitingRequestCount::decrementAndGet,
                    CompletableFuture.delayedExecutor(delay.toNanos(), TimeUnit.NANOSECONDS, executor));
        }
    }
}
