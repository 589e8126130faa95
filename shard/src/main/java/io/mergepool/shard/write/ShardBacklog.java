package io.mergepool.shard.write;

import com.google.common.collect.Lists;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.SafetyRule;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.DeltaFile;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.protocol.FileKind;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.RowCost;
import io.mergepool.protocol.ShardBacklogSize;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.compaction.KeyRanges;
import io.mergepool.storage.file.BaseFileMemory;
import io.mergepool.storage.file.KeyMemory;
import io.mergepool.storage.memtable.MemtableSize;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * One shard's part of the node's {@link Backlog} and of its memory, from the claim to the release.
 *
 * <p>A shard whose delta files or file metadata do not fit in memory is <em>unloaded</em>: it serves no request, and has the pool merge
 * its delta files.
 */
public final class ShardBacklog implements AutoCloseable {
    /** The heap size of an empty shard's state machines and table. */
    private static final long SHARD_BYTES = 8 << 10;

    private static final long LARGE_ROW_BYTES = 512 << 10;
    private static final long MAX_LARGE_ROW_TOTAL_BYTES = 1L << 30;

    /** Leaves room below that for the rows that are unflushed or on their way. */
    private static final long MAX_ADMITTED_LARGE_ROW_BYTES = 768L << 20;

    private static final String UNLOADED_MESSAGE =
            "The shard's backlog does not fit in the memory of its new owner, which serves it once the pool has merged it."
                    + " A shard whose file metadata does not fit needs another node, a larger heap or the removal of data instead";

    private static final Duration UNLOADED_READ_RETRY_AFTER = Duration.ofSeconds(1);

    private final Backlog backlog;
    private final SuccessorBacklogs.ShardUsage usage;
    private final TenantUsage tenant;
    private TableSchema schema;
    private MemtableSize.Estimator estimator;
    private RowCost rowCost;
    private final MemoryReservation memtableMemory;
    private final MemoryReservation metadataMemory;
    private final KeyMemory keyMemory;
    private final boolean isLoaded;
    private BacklogSize countedSize = BacklogSize.ZERO;
    private MemtableSize measuredSize = MemtableSize.ZERO;
    private long fileMetadataBytes;
    private long deltaRowCount;
    private long deltaBytes;
    private long fileKeyBytes;
    private long countedKeyBytes;

    private long absentColumnBytes;
    private long fileCount;
    private long largeRowBytes;
    private long storedBytes;
    private long unflushedRowCount;
    private long unflushedBytes;
    private boolean areFilesLoadable;
    /** Whether the measured size may lack what the next write allocates for added columns. */
    private boolean hasUnmeasuredColumns;

    private boolean isClosed;

    /**
     * Counts the files of a claimed shard, and decides whether it is loaded.
     *
     * @param isAdmitted whether the node has counted these files as loaded until now
     */
    public ShardBacklog(HostContext context, Backlog backlog, Manifest manifest, boolean isAdmitted) {
        this.backlog = backlog;
        this.tenant = backlog.getTenant(manifest.getTenantName());
        this.usage = backlog.addShard(manifest.getShard(), tenant);
        this.schema = TableSchema.fromMessage(manifest.getSchema());
        this.estimator = MemtableSize.createEstimator(schema);
        this.rowCost = createRowCost(estimator);
        this.keyMemory = new KeyMemory(schema);
        this.memtableMemory =
                context.environment.memory().createReservation(manifest.getTenantName(), MemoryUse.MEMTABLE);
        this.metadataMemory =
                context.environment.memory().createReservation(manifest.getTenantName(), MemoryUse.METADATA);
        long loadBytes = estimateLoadBytes(manifest);
        this.isLoaded = fitsInChunks(manifest.getFilesList())
                && (isAdmitted
                        || (backlog.canLoadBytes(tenant, loadBytes)
                                && backlog.canLoadKeyBytes(tenant, estimateKeyBytes(manifest))));
        memtableMemory.setBytes(isLoaded ? loadBytes : 0);
        setFiles(manifest.getFilesList(), 0);
        backlog.recordInheritedRows(deltaRowCount);
        if (!isAdmitted && deltaRowCount > 0) {
            backlog.recordUnjudgedBacklog();
        }
    }

    /** Returns false if 2,048 consecutive rows may exceed the 2 GiB of a chunk's array, whatever the heap's size. */
    private static boolean fitsInChunks(List<FileMetadata> files) {
        return sumLargeRowBytes(files) <= MAX_LARGE_ROW_TOTAL_BYTES;
    }

    private static long sumLargeRowBytes(List<FileMetadata> files) {
        return files.stream()
                .filter(file -> file.getKind() == FileKind.DELTA
                        && file.getExpandedBytes() >= file.getRowCount() * LARGE_ROW_BYTES)
                .mapToLong(FileMetadata::getExpandedBytes)
                .sum();
    }

    /** Returns the heap size that the delta files of {@code manifest} have in a memtable. */
    public static long estimateLoadBytes(Manifest manifest) {
        List<FileMetadata> deltas = KeyRanges.selectFiles(manifest.getFilesList(), FileKind.DELTA);
        TableSchema schema = TableSchema.fromMessage(manifest.getSchema());
        return MemtableSize.createEstimator(schema)
                        .estimateBytes(KeyRanges.sumRows(deltas), DeltaFile.sumExpandedBytes(deltas))
                - MemtableSize.estimateAbsentColumnBytes(schema, deltas);
    }

    /** Returns the heap size of the base files of {@code manifest}, and of the page keys that a merge of its deltas adds. */
    public static long estimateKeyBytes(Manifest manifest) {
        List<FileMetadata> deltas = KeyRanges.selectFiles(manifest.getFilesList(), FileKind.DELTA);
        return BaseFileMemory.estimateFileBytes(manifest.getFilesList())
                + new KeyMemory(TableSchema.fromMessage(manifest.getSchema()))
                        .estimateRowBytes(KeyRanges.sumRows(deltas), DeltaFile.sumExpandedBytes(deltas));
    }

    /** Thread-safe. */
    public boolean isLoaded() {
        return isLoaded;
    }

    /** Thread-safe. Throws RETRY_LATER if the shard is unloaded. */
    public void checkLoaded() {
        if (!isLoaded) {
            tenant.countRefusal("shard_unloaded");
            throw new MergepoolException(ErrorCode.RETRY_LATER, UNLOADED_MESSAGE, null, UNLOADED_READ_RETRY_AFTER);
        }
    }

    /** Returns whether the shard is unloaded, and would be loaded if it were claimed again. */
    public boolean isReadyToLoad() {
        return !isLoaded
                && areFilesLoadable
                && backlog.canLoadBytes(tenant, countedSize.bytes())
                && backlog.canLoadKeyBytes(tenant, countedKeyBytes);
    }

    BacklogSize estimateWriteSize(long rowCount, long expandedBytes) {
        return new BacklogSize(
                rowCount,
                estimateAddedBytes(rowCount, expandedBytes) + expandedBytes,
                0,
                keyMemory.estimateRowBytes(rowCount, expandedBytes));
    }

    /** Returns by how much the given rows enlarge the memtable. */
    private long estimateAddedBytes(long rowCount, long expandedBytes) {
        return estimateFirstChunkBytes(rowCount) + estimator.estimateRowBytes(rowCount, expandedBytes);
    }

    /** Returns what a write of {@code rowCount} rows allocates because the shard has no un-compacted row yet. */
    long estimateFirstChunkBytes(long rowCount) {
        return rowCount > 0 && getRowCount() == 0 ? estimator.chunkBytes() : 0;
    }

    /** Counts rows that are granted to a commit record toward the tenant's share. */
    void addReservedSize(BacklogSize change) {
        if (SafetyRule.GRANT_IS_RESERVED_IN_BACKLOG.isEnforced()) {
            backlog.addShareUsage(tenant, change);
            usage.addSize(change);
        }
    }

    public FileReservation createFileReservation() {
        return new FileReservation(backlog, tenant);
    }

    public long getRowCount() {
        return deltaRowCount + unflushedRowCount;
    }

    /** Returns the file metadata that is counted for the un-compacted rows. */
    public long estimateRowKeyBytes() {
        return keyMemory.estimateRowBytes(getRowCount(), deltaBytes + unflushedBytes);
    }

    /** Returns the metadata that is counted beyond that of the manifest's files, as it is from an install to the next measurement. */
    public long estimateRemovedFileBytes() {
        return Math.max(0, fileMetadataBytes - fileKeyBytes);
    }

    /** See {@link Backlog#findRefusal}. */
    static Optional<MergepoolException> findRefusal(
            List<ShardBacklog> shards, BacklogSize writeSize, long firstChunkBytes) {
        return shards.stream()
                .flatMap(shard -> shard.findShardRefusal().stream())
                .findFirst()
                .or(() -> shards.getFirst()
                        .backlog
                        .findRefusal(Lists.transform(shards, shard -> shard.usage), writeSize, firstChunkBytes));
    }

    private Optional<MergepoolException> findShardRefusal() {
        if (!isLoaded) {
            return Optional.of(backlog.createRefusal(tenant, "shard_unloaded", UNLOADED_MESSAGE));
        }
        return acceptsRows()
                ? Optional.empty()
                : Optional.of(backlog.createRefusal(
                        tenant,
                        "backlog_bytes",
                        "The shard's un-compacted backlog has %d bytes in rows of at least %d bytes; the limit is %d"
                                .formatted(largeRowBytes, LARGE_ROW_BYTES, MAX_ADMITTED_LARGE_ROW_BYTES)));
    }

    public void recordMergeInstall() {
        backlog.recordMergeInstall(tenant);
    }

    /** Returns whether a refused write waits for a merge of this shard. */
    public boolean isWriteWaitingForMerge() {
        return backlog.isWriteWaitingForMerge(tenant) || backlog.isAnyWriteWaitingForMerge(countedSize);
    }

    /** Returns whether a refused write waits for a merge, and this shard has rows but no delta file to merge. */
    public boolean isWriteWaitingForFlush() {
        return deltaRowCount == 0 && unflushedRowCount > 0 && isWriteWaitingForMerge();
    }

    /** Returns the fraction of the node's row or byte bound, whichever is higher, that the given rows make up. */
    public double computeFraction(long rowCount, long expandedBytes) {
        return backlog.computeFraction(rowCount, estimator.estimateBytes(rowCount, expandedBytes));
    }

    /** Returns the fraction of the nearest limit that the tenant may still add to this shard, or 0 if it is refused. */
    public double getHeadroomFraction() {
        return backlog.getHeadroomFraction(usage);
    }

    SuccessorBacklogs.ShardUsage getUsage() {
        return usage;
    }

    /** Returns false if the shard refuses every write, whatever its tenant's share. */
    boolean acceptsRows() {
        return isLoaded && largeRowBytes < MAX_ADMITTED_LARGE_ROW_BYTES;
    }

    /** Returns the terms of {@link #estimateWriteSize}, for a leader. */
    RowCost getRowCost() {
        return rowCost;
    }

    private static RowCost createRowCost(MemtableSize.Estimator estimator) {
        return RowCost.newBuilder()
                .setRowBytes(estimator.rowBytes())
                .setExtraCopyCount(estimator.copyCount())
                .setChunkBytes(estimator.chunkBytes())
                .build();
    }

    /** Returns whether rows that a new owner replays from the log fit in memory. */
    boolean canLoadRows(long rowCount, long expandedBytes) {
        return backlog.canLoadBytes(tenant, estimateAddedBytes(rowCount, expandedBytes));
    }

    /** Counts rows that were logged before this node served the shard. */
    void recordInheritedRows(long rowCount) {
        backlog.recordInheritedRows(rowCount);
        if (rowCount > 0) {
            backlog.recordUnjudgedBacklog();
        }
    }

    /** Counts rows that are admitted, or that arrive from the log. */
    public void addUnflushedRows(long rowCount, long expandedBytes) {
        tenant.ingestedRows.increment((double) rowCount);
        tenant.ingestedBytes.increment((double) expandedBytes);
        removeUnflushedRows(-rowCount, -expandedBytes);
    }

    public void removeUnflushedRows(long rowCount, long expandedBytes) {
        unflushedRowCount -= rowCount;
        unflushedBytes -= expandedBytes;
        updateSize();
    }

    /** Call {@link #setFiles} afterwards. */
    public void setSchema(TableSchema newSchema) {
        if (newSchema.columns().size() > schema.columns().size()) {
            schema = newSchema;
            estimator = MemtableSize.createEstimator(newSchema);
            rowCost = createRowCost(estimator);
            hasUnmeasuredColumns = true;
            backlog.recordUnjudgedBacklog();
        }
    }

    /** Counts the files of the current manifest. */
    public void setFiles(List<FileMetadata> files, int extraRunCount) {
        List<FileMetadata> deltas = KeyRanges.selectFiles(files, FileKind.DELTA);
        deltaRowCount = KeyRanges.sumRows(deltas);
        areFilesLoadable = fitsInChunks(deltas);
        largeRowBytes = sumLargeRowBytes(deltas);
        fileKeyBytes = BaseFileMemory.estimateFileBytes(files);
        deltaBytes = DeltaFile.sumExpandedBytes(deltas);
        absentColumnBytes = MemtableSize.estimateAbsentColumnBytes(schema, deltas);
        // No flush can remove the only delta file, so counting it would limit the number of shards.
        fileCount = Math.max(0L, deltas.size() - 1) + extraRunCount;
        long nextStoredBytes = isClosed ? 0 : KeyRanges.sumBytes(files);
        tenant.storedBytes.addAndGet(nextStoredBytes - storedBytes);
        storedBytes = nextStoredBytes;
        updateSize();
    }

    /**
     * Reserves the memory that the shard holds. If its memtable exceeds the estimate, that counts toward the bound too.
     *
     * @param encodedBytes the size of the batches that are kept for a flush
     * @param fileMetadataBytes the heap size of the open base files
     * @param otherMetadataBytes the heap size of the table's hidden row log and of the request ledger
     */
    public void setMeasuredSize(MemtableSize size, long encodedBytes, long fileMetadataBytes, long otherMetadataBytes) {
        memtableMemory.setBytes(size.usedBytes() + encodedBytes);
        metadataMemory.setBytes(SHARD_BYTES + fileMetadataBytes + otherMetadataBytes);
        this.fileMetadataBytes = fileMetadataBytes;
        measuredSize = size;
        if (hasUnmeasuredColumns) {
            hasUnmeasuredColumns = false;
            backlog.recordUnjudgedBacklog();
        }
        updateSize();
    }

    public void fillSize(ShardBacklogSize.Builder size) {
        size.setRowCount(countedSize.rowCount()).setBytes(countedSize.bytes()).setFileCount(countedSize.fileCount());
    }

    private void updateSize() {
        long rowCount = getRowCount();
        long memtableBytes = Math.max(
                estimator.estimateBytes(rowCount, deltaBytes + unflushedBytes) - absentColumnBytes,
                rowCount == 0 ? 0 : measuredSize.usedBytes() + measuredSize.growthBytes());
        long rowKeyBytes = estimateRowKeyBytes();
        long metadataBytes = Math.max(fileMetadataBytes, fileKeyBytes) + rowKeyBytes;
        long keyBytes = isClosed ? 0 : fileKeyBytes + rowKeyBytes;
        if (isLoaded) {
            backlog.addLoadedKeyBytes(tenant, keyBytes - countedKeyBytes);
        }
        countedKeyBytes = keyBytes;
        BacklogSize size = isClosed
                ? BacklogSize.ZERO
                : new BacklogSize(rowCount, memtableBytes + unflushedBytes, fileCount, metadataBytes);
        BacklogSize change = size.subtractSize(countedSize);
        backlog.addSize(tenant, change, isLoaded);
        if (isLoaded) {
            usage.addSize(change);
        }
        countedSize = size;
    }

    @Override
    public void close() {
        isClosed = true;
        setFiles(List.of(), 0);
        usage.close();
        memtableMemory.close();
        metadataMemory.close();
    }
}
