package io.mergepool.shard.bulk;

import io.mergepool.common.SafetyRule;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.DeltaFile;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.Manifest;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.compaction.KeyRanges;
import io.mergepool.storage.visibility.HiddenVersionFinder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Copies into new delta files the sorted rows of a reservation that a later blind write would hide wrongly: it has a lower
 * version or, if the sorted rows are blind, an equal one. That write was not compared with them, because they might have been aborted.
 */
final class HiddenVersionWriter {
    private static final long TARGET_FILE_BYTES = 8L << 20;

    private final HostContext context;
    private final Manifest manifest;
    private final BooleanSupplier isNeeded;
    private final HiddenVersionFinder finder;
    private final MemoryReservation memory;
    private final List<FileMetadata> outputs = new ArrayList<>();

    private HiddenVersionWriter(HostContext context, Manifest manifest, BooleanSupplier isNeeded) {
        this.context = context;
        this.manifest = manifest;
        this.isNeeded = isNeeded;
        this.finder = new HiddenVersionFinder(
                TableSchema.fromMessage(manifest.getSchema()),
                manifest.getBulk().getRows().getIsBlind() && SafetyRule.BLIND_BULK_ROWS_WIN_EQUAL_VERSIONS.isEnforced(),
                context.environment.fileCache(),
                context.environment.pageCache());
        this.memory = context.environment.memory().createReservation(manifest.getTenantName(), MemoryUse.LOG);
    }

    /**
     * Completes with the stored files, whose sequences follow the flushed_sequence. Call it on the event loop.
     *
     * @param manifest has a sorted reservation, and every row that precedes its commit record
     * @param isNeeded is called on the event loop. Once it is false, the result is incomplete
     */
    static CompletableFuture<List<FileMetadata>> writeFiles(
            HostContext context, Manifest manifest, BooleanSupplier isNeeded) {
        return manifest.getSchema().hasVersioning()
                        && manifest.getBulk().getSortedFilesCount() > 0
                        && manifest.getFlushedSequence() > BulkManifests.getLastReservedSequence(manifest)
                        && SafetyRule.BULK_COMMIT_REPEATS_HIDDEN_VERSIONS.isEnforced()
                ? new HiddenVersionWriter(context, manifest, isNeeded).writeAllFiles()
                : CompletableFuture.completedFuture(List.of());
    }

    private CompletableFuture<List<FileMetadata>> writeAllFiles() {
        return context.continueOnLoop(context.computeInBackground(() -> {
                    searchFiles();
                    return encodeNextBlocks();
                }))
                .thenCompose(this::writeFilesFrom)
                .whenComplete((_, _) -> {
                    finder.close();
                    memory.close();
                });
    }

    private void searchFiles() {
        List<FileMetadata> sortedFiles = manifest.getBulk().getSortedFilesList();
        // Two bitmaps of the sorted rows, and one file with its blocks.
        memory.setBytes(2 * KeyRanges.sumRows(sortedFiles) / Byte.SIZE + 2 * TARGET_FILE_BYTES);
        finder.searchFiles(sortedFiles, BulkManifests.getLastReservedSequence(manifest), manifest.getFilesList());
    }

    private List<byte[]> encodeNextBlocks() {
        List<byte[]> blocks = new ArrayList<>();
        for (long sizeBytes = 0; sizeBytes < TARGET_FILE_BYTES; sizeBytes += blocks.getLast().length) {
            RowBatch rows = finder.readNextRows();
            if (rows == null) {
                break;
            }
            blocks.add(BatchCodec.encode(rows));
        }
        return blocks;
    }

    private CompletableFuture<List<FileMetadata>> writeFilesFrom(List<byte[]> blocks) {
        if (blocks.isEmpty() || !isNeeded.getAsBoolean()) {
            return CompletableFuture.completedFuture(outputs);
        }
        String name = BulkManifests.createDeltaName(context, manifest);
        long firstSequence = manifest.getFlushedSequence() + KeyRanges.sumRows(outputs) + 1;
        return context.continueOnLoop(
                        context.computeInBackground(() -> DeltaFile.writeEncoded(name, blocks, firstSequence)))
                .thenCompose(file -> {
                    outputs.add(file.metadata());
                    return context.store.putWhileNeeded(name, file.getBody(), isNeeded);
                })
                .thenCompose(_ -> context.continueOnLoop(context.computeInBackground(this::encodeNextBlocks)))
                .thenCompose(this::writeFilesFrom);
    }
}
