package io.mergepool.shard.bulk;

import io.mergepool.common.SafetyRule;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.DeltaFile;
import io.mergepool.format.batch.EncodedBatch;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.StagedRows;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.ownership.OwnedShard;
import io.mergepool.storage.PreparedBatch;
import io.mergepool.storage.ShardSnapshot;
import io.mergepool.storage.visibility.VersionFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Copies a reservation's staged files without the rows that must not supersede a stored row: the late rows of a table with a
 * version column, and those of a statement whose keys a blind write has changed since its snapshot. One block at a time is
 * compared with the shard's latest state. No replay repeats that, because the manifest stores the sorted result.
 */
final class StagedRowFilter {
    private final HostContext context;
    private final OwnedShard shard;
    private final BooleanSupplier isNeeded;
    private final Manifest manifest;
    private final StagedRows staged;
    private final boolean skipsChangedKeys;
    private final List<FileMetadata> outputs = new ArrayList<>();

    /** @param isNeeded is called on the event loop. Once it is false, the result is incomplete */
    StagedRowFilter(HostContext context, OwnedShard shard, BooleanSupplier isNeeded) {
        this.context = context;
        this.shard = shard;
        this.isNeeded = isNeeded;
        this.manifest = shard.getManifest();
        this.staged = manifest.getBulk().getRows();
        this.skipsChangedKeys = staged.hasSnapshot()
                && staged.getSnapshot().getSequence() + 1 < BulkManifests.getFirstReservedSequence(manifest)
                && SafetyRule.STAGED_ROWS_SKIP_CHANGED_KEYS.isEnforced();
    }

    /** Completes with the delta files to sort. Call it once, on the event loop. */
    CompletableFuture<List<FileMetadata>> filterFiles() {
        boolean mayHaveLateRows = manifest.getSchema().hasVersioning() && manifest.getFilesCount() > 0;
        return skipsChangedKeys || mayHaveLateRows
                ? filterFilesFrom(0)
                : CompletableFuture.completedFuture(staged.getFilesList());
    }

    private CompletableFuture<List<FileMetadata>> filterFilesFrom(int fileIndex) {
        if (fileIndex == staged.getFilesCount() || !isNeeded.getAsBoolean()) {
            return CompletableFuture.completedFuture(outputs);
        }
        FileMetadata file = staged.getFiles(fileIndex);
        MemoryReservation memory = createReservation();
        // The file, its filtered blocks, and their file.
        memory.setBytes(3 * file.getSizeBytes());
        return context.continueOnLoop(
                        context.computeInBackground(() -> readBlocks(file)).thenCompose(this::filterBlocks))
                .thenCompose(blocks -> storeBlocks(blocks, file.getMinSequence()))
                .whenComplete((_, _) -> memory.close())
                .thenCompose(_ -> filterFilesFrom(fileIndex + 1));
    }

    private MemoryReservation createReservation() {
        return context.environment.memory().createReservation(shard.getTenantName(), MemoryUse.LOG);
    }

    private List<EncodedBatch> readBlocks(FileMetadata file) {
        byte[] data = context.environment.fileCache().readFile(file);
        return DeltaFile.readBlocks(data, data.length);
    }

    /** Each block is a task of its own, so that the shard's writes are published in between. */
    private CompletableFuture<List<byte[]>> filterBlocks(List<EncodedBatch> blocks) {
        List<byte[]> filteredBlocks = new ArrayList<>();
        CompletableFuture<Void> completion = CompletableFuture.completedFuture(null);
        for (EncodedBatch block : blocks) {
            completion = completion.thenRunAsync(
                    () -> filterBlock(block).ifPresent(filteredBlocks::add), shard::executeSerially);
        }
        return completion.thenApply(_ -> filteredBlocks);
    }

    private Optional<byte[]> filterBlock(EncodedBatch block) {
        try (MemoryReservation memory = createReservation();
                ShardSnapshot snapshot = shard.getTable().acquireSnapshot()) {
            memory.setBytes(2 * PreparedBatch.estimatePublicationBytes(block)
                    + (long) VersionFilter.BYTES_PER_ROW * block.getRowCount());
            RowBatch rows = block.decode();
            VersionFilter filter = new VersionFilter(
                    snapshot.schema,
                    rows,
                    manifest.getExpiredSequence(),
                    skipsChangedKeys ? staged.getSnapshot() : null,
                    context.environment.pageCache());
            filter.searchSnapshot(snapshot);
            int[] selection = filter.selectAcceptedRows();
            return selection.length == 0
                    ? Optional.empty()
                    : Optional.of(BatchCodec.encode(RowBatches.selectRows(rows, selection, selection.length)));
        }
    }

    private CompletableFuture<Void> storeBlocks(List<byte[]> blocks, long firstSequence) {
        if (blocks.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        String name = BulkManifests.createDeltaName(context, manifest);
        return context.continueOnLoop(
                        context.computeInBackground(() -> DeltaFile.writeEncoded(name, blocks, firstSequence)))
                .thenCompose(file -> {
                    outputs.add(file.metadata());
                    return context.store.putWhileNeeded(name, file.getBody(), isNeeded);
                });
    }
}
