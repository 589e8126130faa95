package io.mergepool.shard.bulk;

import io.mergepool.common.SafetyRule;
import io.mergepool.format.EncodedFile;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.format.key.Keys;
import io.mergepool.format.parquet.BaseFiles;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.memory.MemoryManager;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.Manifest;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.compaction.KeyRanges;
import io.mergepool.shard.ownership.OwnedShard;
import io.mergepool.storage.file.BaseFileMemory;
import io.mergepool.storage.visibility.HiddenVersionFinder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Copies into new base files the sorted rows of a reservation that a later blind write would hide wrongly: it has a lower
 * version or, if the sorted rows are blind, an equal one. That write was not compared with them, because they might have been aborted.
 * As base files they add nothing to the node's backlog of rows.
 */
final class HiddenVersionWriter {
    /** The decoded size of a file's rows. */
    private static final long TARGET_FILE_BYTES = 8L << 20;

    /** Covers the writer's buffers for a file of few rows. */
    private static final long MIN_RESERVED_FILE_BYTES = 256L << 10;

    /** The rows as they were read, as one batch, in the writer's buffers, as pages and as the file. */
    private static final int FILE_COPY_COUNT = 5;

    /** The sorted files that are open at one time take at most the heap capacity divided by this, unless that is one file. */
    private static final int OPEN_FILE_CAPACITY_DIVISOR = 16;

    /** Further shards of a commit wait while the node's log buffers and writers hold the heap capacity divided by this. */
    private static final int CONCURRENT_CAPACITY_DIVISOR = 8;

    private final HostContext context;
    private final Manifest manifest;
    private final TableSchema schema;
    private final BooleanSupplier isNeeded;
    private final MemoryReservation memory;
    private final long fileBufferBytes;
    private final Deque<FileMetadata> unsearchedFiles;
    private final List<FileMetadata> outputs = new ArrayList<>();
    private @Nullable HiddenVersionFinder finder;

    private HiddenVersionWriter(HostContext context, Manifest manifest, BooleanSupplier isNeeded) {
        this.context = context;
        this.manifest = manifest;
        this.schema = TableSchema.fromMessage(manifest.getSchema());
        this.isNeeded = isNeeded;
        this.memory = context.environment.memory().createReservation(manifest.getTenantName(), MemoryUse.LOG);
        this.unsearchedFiles = new ArrayDeque<>(manifest.getBulk().getSortedFilesList());
        // The copies are at most all sorted rows. A file from before format version 5 does not state their size.
        long sortedBytes = unsearchedFiles.stream()
                .mapToLong(file -> file.getLogicalBytes() > 0 ? file.getLogicalBytes() : TARGET_FILE_BYTES)
                .sum();
        this.fileBufferBytes = FILE_COPY_COUNT * Math.clamp(sortedBytes, MIN_RESERVED_FILE_BYTES, TARGET_FILE_BYTES);
        memory.setBytes(fileBufferBytes);
    }

    static boolean hasFreeMemory(HostContext context) {
        MemoryManager manager = context.environment.memory();
        return manager.getReservedBytes(MemoryUse.LOG) < manager.getHeapCapacityBytes() / CONCURRENT_CAPACITY_DIVISOR;
    }

    /**
     * Completes when the shard's manifest has the files for the rows that are flushed now. Call it on the event loop, while that
     * manifest {@link BulkManifests#hasUncomparedRows}.
     *
     * @param isNeeded is called on the event loop. Once it is false it stays so, and nothing is stored in the manifest
     */
    static CompletableFuture<Void> storeRepeatedFiles(HostContext context, OwnedShard shard, BooleanSupplier isNeeded) {
        Manifest manifest = shard.getManifest();
        HiddenVersionWriter writer = new HiddenVersionWriter(context, manifest, isNeeded);
        CompletableFuture<Void> writes = writer.writeNextFiles().whenComplete((_, _) -> writer.close());
        shard.getCollector().pinFiles(KeyRanges.getNames(manifest.getFilesList()), writes);
        shard.getCollector().pinFiles(KeyRanges.getNames(manifest.getBulk().getSortedFilesList()), writes);
        return writes.thenCompose(_ -> {
            if (!isNeeded.getAsBoolean()) {
                return CompletableFuture.completedFuture(null);
            }
            CompletableFuture<Void> swap = new CompletableFuture<>();
            shard.getManifestWriter()
                    .editManifest(
                            current -> BulkManifests.recordRepeatedFiles(current, manifest, writer.outputs),
                            () -> swap.complete(null));
            return swap;
        });
    }

    private CompletableFuture<Void> writeNextFiles() {
        if (!isNeeded.getAsBoolean()) {
            return CompletableFuture.completedFuture(null);
        }
        String name = BulkManifests.getDeltaPrefix(manifest) + context.createUniqueName() + ".parquet";
        return context.continueOnLoop(context.computeInBackground(() -> encodeNextFile(name)))
                .thenCompose(result -> result.map(file -> storeFile(file).thenCompose(_ -> writeNextFiles()))
                        .orElseGet(() -> CompletableFuture.completedFuture(null)));
    }

    private CompletableFuture<Void> storeFile(EncodedFile file) {
        // The tombstones are copies of a merge's, and the rows may be from any of the shard's key ranges.
        outputs.add(file.metadata().toBuilder()
                .setAreTombstonesCleared(true)
                .setSpansRanges(true)
                .build());
        return context.store.putWhileNeeded(file.metadata().getName(), file.getBody(), isNeeded);
    }

    private Optional<EncodedFile> encodeNextFile(String name) {
        List<RowBatch> batches = new ArrayList<>();
        for (long sizeBytes = 0;
                sizeBytes < TARGET_FILE_BYTES;
                sizeBytes += RowBatches.estimateSizeBytes(batches.getLast())) {
            RowBatch rows = readNextRows();
            if (rows == null) {
                break;
            }
            batches.add(rows);
        }
        if (batches.isEmpty()) {
            return Optional.empty();
        }
        RowBatch rows = RowBatches.concatenate(batches);
        batches.clear();
        rows = sortByKey(rows);
        long firstSequence = manifest.getFlushedSequence() + KeyRanges.sumRows(outputs) + 1;
        return Optional.of(BaseFiles.write(
                name,
                schema,
                rows,
                LongStream.range(firstSequence, firstSequence + rows.rowCount()).toArray()));
    }

    /** The sorted files of different partitions overlap, unless the partition column starts the key. */
    private RowBatch sortByKey(RowBatch rows) {
        BytesVector keys = new KeyCodec(schema).encodeKeys(rows);
        Comparator<Integer> keyOrder = (left, right) -> Keys.compare(
                keys.data(),
                keys.getStart(left),
                keys.getEnd(left),
                keys.data(),
                keys.getStart(right),
                keys.getEnd(right));
        if (IntStream.range(1, rows.rowCount()).allMatch(index -> keyOrder.compare(index - 1, index) < 0)) {
            return rows;
        }
        int[] rowIndexes = IntStream.range(0, rows.rowCount())
                .boxed()
                .sorted(keyOrder)
                .mapToInt(Integer::intValue)
                .toArray();
        return RowBatches.selectRows(rows, rowIndexes, rowIndexes.length);
    }

    private @Nullable RowBatch readNextRows() {
        RowBatch rows = finder == null ? null : finder.readNextRows();
        while (rows == null && !unsearchedFiles.isEmpty()) {
            rows = searchNextFiles().readNextRows();
        }
        return rows;
    }

    private HiddenVersionFinder searchNextFiles() {
        closeFinder();
        long maxMetadataBytes = context.environment.memory().getHeapCapacityBytes() / OPEN_FILE_CAPACITY_DIVISOR;
        List<FileMetadata> files = new ArrayList<>();
        long metadataBytes = 0;
        while (!unsearchedFiles.isEmpty()) {
            long fileBytes = BaseFileMemory.estimateFileBytes(List.of(unsearchedFiles.getFirst()));
            if (!files.isEmpty() && metadataBytes + fileBytes > maxMetadataBytes) {
                break;
            }
            files.add(unsearchedFiles.removeFirst());
            metadataBytes += fileBytes;
        }
        // The finder has a second bitmap of each file.
        memory.setBytes(metadataBytes + KeyRanges.sumRows(files) / Byte.SIZE + fileBufferBytes);
        finder = new HiddenVersionFinder(
                schema,
                manifest.getBulk().getRows().getIsBlind() && SafetyRule.BLIND_BULK_ROWS_WIN_EQUAL_VERSIONS.isEnforced(),
                context.environment.fileCache(),
                context.environment.pageCache());
        finder.searchFiles(files, BulkManifests.getLastReservedSequence(manifest), manifest.getFilesList());
        return finder;
    }

    private void closeFinder() {
        if (finder != null) {
            finder.close();
            finder = null;
        }
    }

    private void close() {
        closeFinder();
        memory.close();
    }
}
