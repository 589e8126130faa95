package io.mergepool.shard.wal;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.ErrorReason;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.protocol.CatalogDelta;
import io.mergepool.protocol.CatalogFetch;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.LogRequest;
import io.mergepool.protocol.LogResponse;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.catalog.CatalogPreconditions;
import io.mergepool.shard.catalog.StreamCatalog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A node's copy of one stream's catalogs, which it updates with deltas from the leader, one call at a time. */
final class CatalogReplica {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    private final HostContext context;
    private final LeaderConnection connection;
    private final Runnable changeListener;
    /** The reads that the next call answers. Event loop only, like the other fields that are not volatile. */
    private final List<CompletableFuture<StreamCatalog>> waitingReads = new ArrayList<>();

    /** The reads that the call in flight answers. */
    private List<CompletableFuture<StreamCatalog>> sentReads = List.of();

    private volatile StreamCatalog catalog = StreamCatalog.EMPTY;
    /** The last version for which the change listener has run. */
    private volatile long publishedVersion;

    private boolean isPolling;
    private boolean isFetching;
    private long lastFetchNanos;

    CatalogReplica(HostContext context, LeaderConnection connection, Runnable changeListener) {
        this.context = context;
        this.connection = connection;
        this.changeListener = changeListener;
    }

    /** Thread-safe. */
    StreamCatalog getCatalog() {
        return catalog;
    }

    /** Thread-safe. Completes with {@code response} once the replica has its catalog_version. */
    CompletableFuture<LogResponse> awaitVersion(LogResponse response) {
        return publishedVersion >= response.getCatalogVersion()
                        || SafetyRule.POSITION_WAITS_FOR_CATALOG_REPLICA.isRemoved()
                ? CompletableFuture.completedFuture(response)
                : readCatalog().thenApply(_ -> response);
    }

    /** Thread-safe. Fails with {@code failure}, the error of {@code request}, once the replica has any edit that has caused it. */
    CompletableFuture<LogResponse> updateAfterRefusal(CommitRequest request, Throwable failure) {
        MergepoolException error = GrpcErrors.toMergepoolException(HostContext.unwrapError(failure));
        boolean isCausedByCatalog = error.getReason() == ErrorReason.STALE_CATALOG
                || error.getCode() == ErrorCode.UNAUTHENTICATED
                || (request.hasCatalogEdit() && !error.getCode().isRetriable());
        CompletableFuture<?> update = isCausedByCatalog ? readCatalog() : CompletableFuture.completedFuture(null);
        return update.handle((_, _) -> {
            throw error;
        });
    }

    /** Thread-safe. Fails unless the current catalog lets the outcome of an earlier record answer {@code request}. */
    CompletableFuture<?> confirmRepeat(CommitRequest request) {
        return CatalogPreconditions.isRepeatChecked(request)
                        && SafetyRule.SENDER_CONFIRMS_CATALOG_OF_REPEAT.isEnforced()
                ? readCatalog().thenAccept(current -> CatalogPreconditions.checkRepeat(current, request))
                : CompletableFuture.completedFuture(null);
    }

    /** Thread-safe. See {@link io.mergepool.shard.catalog.TenantCatalogs#readCatalog}. */
    CompletableFuture<StreamCatalog> readCatalog() {
        CompletableFuture<StreamCatalog> read = new CompletableFuture<>();
        context.loop.executeUnordered(() -> {
            isPolling = true;
            waitingReads.add(read);
            startFetch();
        });
        return read;
    }

    /** Call it when the stream's record is missing or damaged, so that no leader will answer. */
    void failReads(Throwable error) {
        sentReads.forEach(read -> read.completeExceptionally(error));
        waitingReads.forEach(read -> read.completeExceptionally(error));
        waitingReads.clear();
    }

    void handleTick() {
        if (isPolling && context.hasElapsed(lastFetchNanos, POLL_INTERVAL)) {
            startFetch();
        }
    }

    private void startFetch() {
        if (isFetching) {
            return;
        }
        isFetching = true;
        sentReads = List.copyOf(waitingReads);
        waitingReads.clear();
        LogRequest request = LogRequest.newBuilder()
                .setCatalogFetch(CatalogFetch.newBuilder()
                        .setStartVersion(catalog.getVersion())
                        .setIsForRead(!sentReads.isEmpty()))
                .build();
        CompletableFuture<StreamCatalog> update = new CommitSender(context, connection, request, _ -> {})
                .sendRequest()
                .thenApplyAsync(response -> applyDelta(response.getCatalogDelta()), context.loop::executeUnordered);
        sentReads.forEach(read -> HostContext.forwardOutcome(update, read));
        var _ = update.whenComplete((_, _) -> context.loop.executeUnordered(this::finishFetch));
    }

    private StreamCatalog applyDelta(CatalogDelta delta) {
        catalog = catalog.applyDelta(delta);
        if (catalog.getVersion() > publishedVersion) {
            changeListener.run();
            publishedVersion = catalog.getVersion();
        }
        return catalog;
    }

    private void finishFetch() {
        isFetching = false;
        lastFetchNanos = context.loop.getNanoTime();
        if (!waitingReads.isEmpty()) {
            startFetch();
        }
    }
}
