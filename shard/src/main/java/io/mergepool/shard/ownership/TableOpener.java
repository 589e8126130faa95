package io.mergepool.shard.ownership;

import io.mergepool.format.TableSchema;
import io.mergepool.protocol.FileKind;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.BucketLayout;
import io.mergepool.shard.HostContext;
import io.mergepool.storage.ShardTable;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens the tables of claimed shards. It can open a shard that another node still owns, so that only the delta files
 * that follow remain to be read after the claim. Such a table serves nothing and pins nothing in the bucket. See
 * journal/node-failover.md.
 */
final class TableOpener {
    private record Prefetch(Set<FileMetadata> files, ShardTable table) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(TableOpener.class);
    private static final Duration PREFETCH_RETENTION = Duration.ofSeconds(10);

    private final HostContext context;
    /** The futures do not fail. A prefetch belongs to whoever removes it. */
    private final Map<ShardId, CompletableFuture<Optional<Prefetch>>> prefetches = new LinkedHashMap<>();

    TableOpener(HostContext context) {
        this.context = context;
    }

    /** Completes when the table is open or has failed to open. Does nothing more while a prefetch is retained. */
    CompletableFuture<Void> prefetchTable(ShardId id) {
        CompletableFuture<Optional<Prefetch>> prefetch = prefetches.get(id);
        if (prefetch == null) {
            prefetch = startPrefetch(id);
        }
        return context.continueOnLoop(prefetch).thenAccept(_ -> {});
    }

    private CompletableFuture<Optional<Prefetch>> startPrefetch(ShardId id) {
        CompletableFuture<Optional<Prefetch>> prefetch = StoredManifest.readManifest(context.store, id)
                .thenCompose(stored -> context.computeInBackground(() -> stored.map(StoredManifest::manifest)
                        .filter(manifest -> !manifest.getIsDropped())
                        .map(manifest -> new Prefetch(Set.copyOf(manifest.getFilesList()), readTable(manifest)))))
                .exceptionally(error -> {
                    // The owner may have deleted a file meanwhile.
                    LOGGER.debug("Cannot prefetch {}", BucketLayout.formatShard(id), error);
                    return Optional.empty();
                });
        prefetches.put(id, prefetch);
        context.handleResult(
                prefetch,
                _ -> context.scheduleTask(PREFETCH_RETENTION, () -> {
                    if (prefetches.remove(id, prefetch)) {
                        discardPrefetch(prefetch);
                    }
                }));
        return prefetch;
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
            if (manifest.getFilesCount() - addedFiles.size() != prefetch.files().size()
                    || addedFiles.stream().anyMatch(file -> file.getKind() != FileKind.DELTA)) {
                // A merge was installed. The prefetched table keeps the common files cached until they are open again.
                return readTable(manifest);
            }
            prefetch.table().publishDeltaFiles(addedFiles);
            isReused = true;
            return prefetch.table();
        } finally {
            if (!isReused) {
                prefetch.table().close();
            }
        }
    }

    private ShardTable readTable(Manifest manifest) {
        return ShardTable.open(
                TableSchema.fromMessage(manifest.getSchema()),
                manifest.getFilesList(),
                context.environment.fileCache());
    }

    void discardPrefetches() {
        prefetches.values().forEach(TableOpener::discardPrefetch);
        prefetches.clear();
    }

    private static void discardPrefetch(CompletableFuture<Optional<Prefetch>> prefetch) {
        var _ = prefetch.thenAccept(
                result -> result.ifPresent(opened -> opened.table().close()));
    }
}
