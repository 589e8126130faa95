package io.mergepool.shard.ownership;

import com.google.common.collect.ImmutableSet;
import com.google.common.primitives.Ints;
import io.mergepool.common.SafetyRule;
import io.mergepool.format.TableSchema;
import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.FileKind;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.compaction.KeyRanges;
import io.mergepool.shard.write.ShardBacklog;
import io.mergepool.shard.write.ShardFlusher;
import io.mergepool.storage.ShardTable;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens the tables of claimed shards. It can open a shard that another node still owns, so that only the delta files
 * that follow remain to be read after the claim. Such a table serves nothing and pins nothing in the bucket. See
 * journal/node-failover.md.
 */
final class TableOpener {
    private record Prefetch(int columnCount, Set<FileMetadata> files, ShardTable table, MemoryReservation memory) {
        void close() {
            table.close();
            memory.close();
        }
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(TableOpener.class);
    private static final Duration PREFETCH_RETENTION = Duration.ofSeconds(10);

    private static final Duration WARM_UP_POLL_INTERVAL = Duration.ofMillis(20);
    /** A delta file is in memory as its downloaded ranges, as one array, and in part as decoded rows. */
    private static final int REPLAY_COPY_COUNT = 4;

    /** Concurrent replays hold at most the heap capacity divided by this, beside the memtables that they fill. */
    private static final int REPLAY_CAPACITY_DIVISOR = 8;

    private final HostContext context;
    private final int maxReplayKibibytes;
    private final Semaphore replayKibibytes;
    /** The futures do not fail. A prefetch belongs to whoever removes it. */
    private final Map<ShardId, CompletableFuture<Optional<Prefetch>>> prefetches = new LinkedHashMap<>();

    TableOpener(HostContext context) {
        this.context = context;
        this.maxReplayKibibytes = Ints.saturatedCast(
                context.environment.memory().getHeapCapacityBytes() / REPLAY_CAPACITY_DIVISOR / 1024);
        this.replayKibibytes = new Semaphore(maxReplayKibibytes);
    }

    /**
     * Opens the shard's current manifest, in place of an earlier prefetch. Completes when the cache has what it can hold of the files,
     * after half of the prefetch's retention, or when it has failed. It does not wait for the visibility.
     */
    CompletableFuture<Void> prefetchTable(ShardId id, boolean resolvesVisibility) {
        CompletableFuture<Optional<Prefetch>> prefetch = startPrefetch(id);
        return context.continueOnLoop(
                        prefetch.thenCompose(result -> result.map(opened -> warmUpTable(opened, resolvesVisibility))
                                .orElseGet(() -> CompletableFuture.completedFuture(List.of()))))
                .thenCompose(files -> {
                    CompletableFuture<Void> warmUp = new CompletableFuture<>();
                    pollWarmUp(files, context.loop.getNanoTime(), warmUp);
                    return warmUp;
                });
    }

    /** Completes with the base files once their key indexes are cached. The shard's owner repeats whatever fails here. */
    private CompletableFuture<List<FileMetadata>> warmUpTable(Prefetch prefetch, boolean resolvesVisibility) {
        List<FileMetadata> files = KeyRanges.selectFiles(List.copyOf(prefetch.files()), FileKind.BASE);
        CompletableFuture<Void> indexes = CompletableFuture.runAsync(
                () -> context.environment.fileCache().warmUpFiles(files), context.environment.background());
        if (resolvesVisibility) {
            var _ = indexes.thenRunAsync(prefetch.table()::resolveVisibility, context.environment.background());
        }
        return indexes.handle((_, error) -> error == null ? files : List.of());
    }

    private void pollWarmUp(List<FileMetadata> files, long startNanos, CompletableFuture<Void> warmUp) {
        if (context.hasElapsed(startNanos, PREFETCH_RETENTION.dividedBy(2))
                || files.stream().noneMatch(context.environment.fileCache()::isWarmingUp)) {
            warmUp.complete(null);
        } else {
            context.scheduleTask(WARM_UP_POLL_INTERVAL, () -> pollWarmUp(files, startNanos, warmUp));
        }
    }

    /**
     * Like {@link #prefetchTable(ShardId, boolean)}, for the {@code manifest} that this node expects to claim next.
     *
     * @param end completes on the event loop. The table is then discarded, unless a claim has taken it
     */
    CompletableFuture<Void> prefetchTable(Manifest manifest, CompletableFuture<Void> end) {
        CompletableFuture<Optional<Prefetch>> prefetch = new CompletableFuture<>();
        CompletableFuture<Void> read =
                completePrefetch(manifest.getShard(), prefetch, readIfMemoryIsFree(manifest, prefetch));
        Optional.ofNullable(prefetches.put(manifest.getShard(), prefetch)).ifPresent(TableOpener::discardPrefetch);
        var _ = end.thenRun(() -> {
            if (prefetches.remove(manifest.getShard(), prefetch)) {
                discardPrefetch(prefetch);
            }
        });
        return context.continueOnLoop(read);
    }

    /** Passes the result of {@code read} to {@code prefetch}, or closes it if that has been discarded. */
    private static CompletableFuture<Void> completePrefetch(
            ShardId id, CompletableFuture<Optional<Prefetch>> prefetch, CompletableFuture<Optional<Prefetch>> read) {
        return read.exceptionally(error -> logFailure(id, error)).thenAccept(result -> {
            if (!prefetch.complete(result)) {
                result.ifPresent(Prefetch::close);
            }
        });
    }

    /** The owner may have deleted a file meanwhile. */
    private static Optional<Prefetch> logFailure(ShardId id, Throwable error) {
        LOGGER.debug("Cannot prefetch {}", BucketLayout.formatShard(id), error);
        return Optional.empty();
    }

    private CompletableFuture<Optional<Prefetch>> startPrefetch(ShardId id) {
        CompletableFuture<Optional<Prefetch>> prefetch = new CompletableFuture<>();
        var _ = completePrefetch(
                id,
                prefetch,
                StoredManifest.readManifest(context.store, id)
                        .thenCompose(stored -> stored.filter(manifest -> !manifest.getIsDropped())
                                .map(manifest -> readIfMemoryIsFree(manifest, prefetch))
                                .orElseGet(() -> CompletableFuture.completedFuture(Optional.empty()))));
        // The replaced table keeps the common files open in the cache.
        Optional.ofNullable(prefetches.put(id, prefetch)).ifPresent(replaced -> {
            var _ = prefetch.thenRun(() -> discardPrefetch(replaced));
        });
        context.handleResult(prefetch, _ -> scheduleExpiry(id, new WeakReference<>(prefetch)));
        return prefetch;
    }

    /** The timer must not retain a table that has been claimed and released again, because no reservation covers it. */
    private void scheduleExpiry(ShardId id, WeakReference<CompletableFuture<Optional<Prefetch>>> reference) {
        context.scheduleTask(PREFETCH_RETENTION, () -> {
            CompletableFuture<Optional<Prefetch>> prefetch = reference.get();
            if (prefetch != null && prefetches.remove(id, prefetch)) {
                discardPrefetch(prefetch);
            }
        });
    }

    /** Reads no file if {@code prefetch} is discarded before the background task starts. */
    private CompletableFuture<Optional<Prefetch>> readIfMemoryIsFree(Manifest manifest, CompletableFuture<?> prefetch) {
        MemoryManager manager = context.environment.memory();
        long sizeBytes = ShardBacklog.estimateLoadBytes(manifest) + ShardBacklog.estimateKeyBytes(manifest);
        if (PageCountUpgrade.lacksPageCounts(manifest)
                || manager.getReservedBytes(MemoryUse.MEMTABLE) + sizeBytes
                        > context.configuration.backlogBound().maxBytes()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        MemoryReservation memory = manager.createReservation(manifest.getTenantName(), MemoryUse.MEMTABLE);
        memory.forceReserveBytes(sizeBytes);
        return context.computeInBackground(() -> {
            if (prefetch.isDone()) {
                memory.close();
                return Optional.empty();
            }
            try {
                return Optional.of(new Prefetch(
                        manifest.getSchema().getColumnsCount(),
                        ImmutableSet.copyOf(manifest.getFilesList()),
                        readTable(manifest),
                        memory));
            } catch (RuntimeException error) {
                memory.close();
                throw error;
            }
        });
    }

    /** Returns the table of an unloaded shard, which holds none of the files of {@code manifest}. */
    CompletableFuture<ShardTable> openEmptyTable(Manifest manifest) {
        return openTable(Manifest.newBuilder()
                .setShard(manifest.getShard())
                .setTenantName(manifest.getTenantName())
                .setSchema(manifest.getSchema())
                .build());
    }

    /** Completes on any thread, with a table that holds exactly the files of {@code manifest}. */
    CompletableFuture<ShardTable> openTable(Manifest manifest) {
        return Optional.ofNullable(prefetches.remove(manifest.getShard()))
                .orElseGet(() -> CompletableFuture.completedFuture(Optional.empty()))
                .thenCompose(prefetch -> context.computeInBackground(() ->
                        prefetch.map(opened -> updateTable(opened, manifest)).orElseGet(() -> readTable(manifest))));
    }

    private ShardTable updateTable(Prefetch prefetch, Manifest manifest) {
        List<FileMetadata> addedFiles = manifest.getFilesList().stream()
                .filter(file -> !prefetch.files().contains(file))
                .toList();
        boolean isReused = false;
        try {
            boolean hasMerge = manifest.getFilesCount() - addedFiles.size()
                            != prefetch.files().size()
                    || addedFiles.stream().anyMatch(file -> file.getKind() != FileKind.DELTA);
            if ((hasMerge && SafetyRule.PREFETCH_REQUIRES_LIVE_FILES.isEnforced())
                    || (manifest.getSchema().getColumnsCount() != prefetch.columnCount()
                            && SafetyRule.PREFETCH_REQUIRES_SAME_COLUMNS.isEnforced())) {
                // A merge or a column was added. The prefetched table keeps the common files cached until they are open
                // again.
                return readTable(manifest);
            }
            if (SafetyRule.PREFETCH_GETS_LATER_DELTA_FILES.isEnforced()) {
                prefetch.table().publishDeltaFiles(addedFiles);
            }
            isReused = true;
            return prefetch.table();
        } finally {
            prefetch.memory().close();
            if (!isReused) {
                prefetch.table().close();
            }
        }
    }

    private ShardTable readTable(Manifest manifest) {
        long deltaBytes = KeyRanges.sumBytes(KeyRanges.selectFiles(manifest.getFilesList(), FileKind.DELTA));
        long replayBytes = REPLAY_COPY_COUNT * Math.min(deltaBytes, ShardFlusher.TARGET_DELTA_BYTES);
        int kibibytes = (int) Math.min(maxReplayKibibytes, replayBytes / 1024);
        replayKibibytes.acquireUninterruptibly(kibibytes);
        try (MemoryReservation memory =
                context.environment.memory().createReservation(manifest.getTenantName(), MemoryUse.LOG)) {
            memory.forceReserveBytes(replayBytes);
            return ShardTable.open(
                    TableSchema.fromMessage(manifest.getSchema()),
                    manifest.getFilesList(),
                    manifest.getVisibility(),
                    context.environment.fileCache());
        } finally {
            replayKibibytes.release(kibibytes);
        }
    }

    void discardPrefetches() {
        prefetches.values().forEach(TableOpener::discardPrefetch);
        prefetches.clear();
    }

    /** Cancels an incomplete {@code prefetch}, which also discards the one that it has replaced. */
    private static void discardPrefetch(CompletableFuture<Optional<Prefetch>> prefetch) {
        prefetch.complete(Optional.empty());
        prefetch.join().ifPresent(Prefetch::close);
    }
}
