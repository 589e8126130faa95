package io.mergepool.shard.ownership;

import io.mergepool.format.TableSchema;
import io.mergepool.protocol.Manifest;
import io.mergepool.shard.HostContext;
import io.mergepool.storage.cache.FileCache;
import io.mergepool.storage.file.BaseFileMemory;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Completes a manifest from before format version 5, so that its owner knows the heap size of its files before it opens them. */
final class PageCountUpgrade {
    private PageCountUpgrade() {}

    static boolean lacksPageCounts(Manifest manifest) {
        return Stream.concat(manifest.getFilesList().stream(), manifest.getBulk().getSortedFilesList().stream())
                .anyMatch(BaseFileMemory::lacksPageCount);
    }

    /** Completes on the event loop with the stored result. Fails with NOT_OWNER if another node has claimed the shard. */
    static CompletableFuture<StoredManifest> storePageCounts(HostContext context, StoredManifest claimed) {
        return context.continueOnLoop(context.computeInBackground(
                        () -> addPageCounts(claimed.manifest(), context.environment.fileCache())))
                .thenCompose(manifest -> claimed.swapManifest(context.store, manifest))
                .thenApply(stored -> stored.orElseThrow(
                        () -> context.createNotOwnerError(claimed.manifest().getShard())));
    }

    private static Manifest addPageCounts(Manifest manifest, FileCache cache) {
        TableSchema schema = TableSchema.fromMessage(manifest.getSchema());
        Manifest.Builder result = manifest.toBuilder()
                .clearFiles()
                .addAllFiles(BaseFileMemory.addPageCounts(manifest.getFilesList(), schema, cache));
        if (manifest.hasBulk()) {
            result.getBulkBuilder()
                    .clearSortedFiles()
                    .addAllSortedFiles(
                            BaseFileMemory.addPageCounts(manifest.getBulk().getSortedFilesList(), schema, cache));
        }
        return result.build();
    }
}
