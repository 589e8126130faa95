package io.mergepool.node.routing;

import io.grpc.Context;
import io.mergepool.common.Backoff;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.node.catalog.Catalog;
import io.mergepool.node.catalog.CatalogSnapshot;
import io.mergepool.node.rpc.Futures;
import io.mergepool.node.rpc.ShardErrors;
import io.mergepool.protocol.BatchPiece;
import io.mergepool.protocol.DirectAppend;
import io.mergepool.protocol.LogResponse;
import io.mergepool.protocol.ProducerState;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.ShardOperation;
import io.mergepool.query.ShardOutcome;
import io.mergepool.query.TableDefinition;
import io.mergepool.shard.ShardHost;
import io.mergepool.shard.ledger.LedgerStates;
import io.mergepool.shard.wal.GroupLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Sends a batch to the leaders of its shards' log streams, and the pieces that a leader declines to their owners. Sending
 * a piece again, either way, is safe because it has a request id. Thread-safe.
 */
public final class BatchRouter {
    /** A piece that waits for its owner is offered to the leader again, because the owner may have failed. */
    private static final Backoff OWNER_WAIT = Backoff.ofMillis(300, 5_000);

    private static final Backoff LEADER_BACKOFF = Backoff.ofMillis(20, 100);
    /** After this time without a reachable leader the owners are asked, whose router knows when to give up. */
    private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(2);

    /** In place of a stream index. The leader would decline such a piece, but answer only once the others are stored. */
    private static final int THROUGH_OWNER = -1;

    /** A larger batch rarely has credit, and the leader would receive it only to decline it. */
    private static final long MAX_DIRECT_BYTES = 8L << 20;

    /** For each tenant. At a write latency of 60 ms, this allows 68,000 pieces a second. */
    private static final int MAX_RUNNING_PIECE_COUNT = 4096;

    /** For each tenant. Owners and the leader hold several copies of a batch in flight, without reserving them. */
    private static final int MAX_RUNNING_LARGE_BATCH_BYTES = 48 << 20;

    private final Catalog catalog;
    private final ShardHost host;
    private final ShardRouter ownerRouter;
    private final OperationWindows pieceWindows;
    private final OperationWindows byteWindows;
    /**
     * By table id, the stream of each shard: at first that of its owner, and then what the owner has last reported. A
     * shard keeps its stream for a while after its owner changes.
     */
    private final Map<Long, AtomicIntegerArray> streamIndexesByTable = new ConcurrentHashMap<>();

    public BatchRouter(Catalog catalog, ShardHost host, ShardRouter ownerRouter, Executor executor) {
        this.byteWindows = new OperationWindows(MAX_RUNNING_LARGE_BATCH_BYTES, executor);
        this.pieceWindows = new OperationWindows(MAX_RUNNING_PIECE_COUNT, executor);
        this.catalog = catalog;
        this.host = host;
        this.ownerRouter = ownerRouter;
        catalog.addChangeListener(snapshot -> streamIndexesByTable
                .keySet()
                .removeIf(tableId -> snapshot.findTable(tableId).isEmpty()));
    }

    /** Completes when all pieces are stored. If any fails, the future fails, but only after every piece has ended. */
    CompletableFuture<Void> writeBatch(
            TableDefinition table, SortedMap<Integer, byte[]> rowsByShard, RequestId requestId) {
        int sizeBytes = 0;
        for (byte[] rows : rowsByShard.values()) {
            sizeBytes += rows.length;
        }
        return sizeBytes > MAX_DIRECT_BYTES
                ? byteWindows.runRequest(
                        table.tenantName(), sizeBytes, () -> sendBatch(table, rowsByShard, requestId, true))
                : pieceWindows.runRequest(
                        table.tenantName(), rowsByShard.size(), () -> sendBatch(table, rowsByShard, requestId, false));
    }

    private CompletableFuture<Void> sendBatch(
            TableDefinition table, SortedMap<Integer, byte[]> rowsByShard, RequestId requestId, boolean isLarge) {
        AtomicIntegerArray streamIndexes =
                streamIndexesByTable.computeIfAbsent(table.tableId(), _ -> listOwnerStreams(table));
        ProducerState request = LedgerStates.createRequest(requestId);
        Map<Integer, List<BatchPiece>> piecesByStream = new TreeMap<>();
        rowsByShard.forEach((shardIndex, rows) -> piecesByStream
                .computeIfAbsent(isLarge ? THROUGH_OWNER : streamIndexes.get(shardIndex), _ -> new ArrayList<>())
                .add(GroupLog.createPiece(shardIndex, rows)));
        List<CompletableFuture<List<ShardOutcome>>> writes = new ArrayList<>();
        piecesByStream.forEach((streamIndex, pieces) ->
                writes.add(new StreamWrite(table, requestId, request, streamIndex, streamIndexes).sendPieces(pieces)));
        return Futures.collectResults(writes).thenAccept(results -> {
            List<ShardOutcome> outcomes = results.stream().flatMap(List::stream).toList();
            ShardOutcome.checkOutcomes(outcomes, outcomes.stream().anyMatch(ShardOutcome::isComplete));
        });
    }

    private AtomicIntegerArray listOwnerStreams(TableDefinition table) {
        CatalogSnapshot snapshot = catalog.getSnapshot();
        return new AtomicIntegerArray(snapshot.getActiveTable(table).entry().getNodeNamesList().stream()
                .mapToInt(_ -> snapshot.getHomeStream(table.tenantName()))
                .toArray());
    }

    /** The attempts to store one batch's pieces of one stream. They run one after another. */
    @SuppressWarnings("FutureReturnValueIgnored") // thenCompose unwraps the nested future.
    private final class StreamWrite {
        private static final ShardOutcome STORED = new ShardOutcome(0, true, null);

        private final TableDefinition table;
        private final RequestId requestId;
        private final ProducerState request;
        private final int streamIndex;
        private final AtomicIntegerArray streamIndexes;
        private final long startNanos = System.nanoTime();
        private final Context callContext = Context.current();
        private final List<ShardOutcome> outcomes = new ArrayList<>();
        /** By shard index. Each piece is routed by itself, so that a failed owner holds up no other. */
        private final Map<Integer, CompletableFuture<ShardOutcome>> ownerWrites = new HashMap<>();

        private int leaderFailureCount;
        private int ownerWaitCount;

        StreamWrite(
                TableDefinition table,
                RequestId requestId,
                ProducerState request,
                int streamIndex,
                AtomicIntegerArray streamIndexes) {
            this.table = table;
            this.requestId = requestId;
            this.request = request;
            this.streamIndex = streamIndex;
            this.streamIndexes = streamIndexes;
        }

        CompletableFuture<List<ShardOutcome>> sendPieces(List<BatchPiece> pieces) {
            if (streamIndex == THROUGH_OWNER) {
                return sendToOwners(pieces);
            }
            Optional<String> storeRefusal = catalog.findStoreRefusal();
            if (storeRefusal.isPresent()) {
                return failWrite(storeRefusal.get());
            }
            DirectAppend append = DirectAppend.newBuilder()
                    .setTableId(table.tableId())
                    .setTableName(table.name())
                    .addAllColumnNames(table.listColumnNames())
                    .setProducer(request)
                    .addAllPieces(pieces)
                    .build();
            return host.appendDirectly(streamIndex, append)
                    .handle((response, error) ->
                            error == null ? handleResponse(pieces, response) : handleLeaderFailure(pieces))
                    .thenCompose(result -> result);
        }

        private static CompletableFuture<List<ShardOutcome>> failWrite(String message) {
            return CompletableFuture.completedFuture(
                    List.of(new ShardOutcome(0, false, new MergepoolException(ErrorCode.UNAVAILABLE, message))));
        }

        private CompletableFuture<List<ShardOutcome>> handleResponse(List<BatchPiece> pieces, LogResponse response) {
            if (!response.getStoreRefusal().isEmpty()) {
                return failWrite(response.getStoreRefusal());
            }
            Set<Integer> declinedIndexes = Set.copyOf(response.getDeclinedShardIndexesList());
            if (declinedIndexes.size() < pieces.size()) {
                outcomes.add(STORED);
            }
            return declinedIndexes.isEmpty()
                    ? CompletableFuture.completedFuture(outcomes)
                    : sendToOwners(pieces.stream()
                            .filter(piece -> declinedIndexes.contains(piece.getShardIndex()))
                            .toList());
        }

        private CompletableFuture<List<ShardOutcome>> handleLeaderFailure(List<BatchPiece> pieces) {
            if (System.nanoTime() - startNanos > Futures.REQUEST_TIMEOUT.toNanos()) {
                String message = "The log of table %s was unavailable for %d s"
                        .formatted(table.name(), Futures.REQUEST_TIMEOUT.toSeconds());
                return failWrite(message);
            }
            Duration delay = LEADER_BACKOFF.computeDelay(leaderFailureCount++, ThreadLocalRandom.current());
            return System.nanoTime() - startNanos > LEADER_TIMEOUT.toNanos()
                    ? sendToOwners(pieces)
                    : new CompletableFuture<Boolean>()
                            .completeOnTimeout(true, delay.toNanos(), TimeUnit.NANOSECONDS)
                            .thenCompose(_ -> sendPieces(pieces));
        }

        private CompletableFuture<List<ShardOutcome>> sendToOwners(List<BatchPiece> pieces) {
            Duration timeout = OWNER_WAIT.computeDelay(ownerWaitCount++, ThreadLocalRandom.current());
            return Futures.collectResults(
                            pieces.stream().map(this::getOwnerWrite).toList())
                    .completeOnTimeout(List.of(), timeout.toNanos(), TimeUnit.NANOSECONDS)
                    .thenCompose(_ -> {
                        List<BatchPiece> remainingPieces = new ArrayList<>();
                        for (BatchPiece piece : pieces) {
                            if (getOwnerWrite(piece).isDone()) {
                                outcomes.add(accountForLeaderFailures(
                                        getOwnerWrite(piece).join()));
                            } else {
                                remainingPieces.add(piece);
                            }
                        }
                        return remainingPieces.isEmpty()
                                ? CompletableFuture.completedFuture(outcomes)
                                : sendPieces(remainingPieces);
                    });
        }

        private CompletableFuture<ShardOutcome> getOwnerWrite(BatchPiece piece) {
            return ownerWrites.computeIfAbsent(
                    piece.getShardIndex(),
                    shardIndex -> CompletableFuture.completedFuture(ShardOperation.newBuilder()
                                    .setShardIndex(shardIndex)
                                    .setRows(piece.getRows())
                                    .build())
                            .thenComposeAsync(
                                    operation -> ownerRouter.collectResults(table, List.of(operation), requestId),
                                    callContext.fixedContextExecutor(Runnable::run))
                            .thenApply(results -> results.firstEntry().getValue())
                            .exceptionally(ShardErrors::createResult)
                            .thenApply(result -> {
                                if (result.getErrorCode().isEmpty()) {
                                    streamIndexes.set(
                                            shardIndex,
                                            result.hasStreamIndex() ? result.getStreamIndex() : THROUGH_OWNER);
                                }
                                return ShardErrors.getOutcome(result);
                            }));
        }

        /** A refusal promises that nothing was applied, which a call to the leader with an unknown outcome may have. */
        private ShardOutcome accountForLeaderFailures(ShardOutcome outcome) {
            MergepoolException error = outcome.error();
            return error == null || leaderFailureCount == 0 || error.getCode() == ErrorCode.NOT_FOUND
                    ? outcome
                    : new ShardOutcome(
                            0,
                            false,
                            new MergepoolException(ErrorCode.UNAVAILABLE, String.valueOf(error.getMessage()), error));
        }
    }
}
