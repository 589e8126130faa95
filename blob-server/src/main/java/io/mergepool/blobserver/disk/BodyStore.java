package io.mergepool.blobserver.disk;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.mergepool.blobserver.S3Error;
import io.mergepool.blobserver.Threads;
import io.mergepool.blobserver.disk.BodyFiles.BodyFile;
import io.mergepool.blobserver.disk.ReplicaMap.Replica;
import io.mergepool.blobserver.disk.ReplicaMap.SharedFile;
import io.mergepool.blobserver.raft.ObjectIndex;
import io.mergepool.protocol.blob.BodyId;
import io.mergepool.store.LifoExecutor;
import io.mergepool.store.TransferClass;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.util.ReferenceCountUtil;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This server's replicas. Every read verifies checksums, and a replica that fails is marked for repair. It stays until
 * then, because its other blocks may be the only intact ones. Latency-critical bodies of one chunk share segments, and
 * the others have a file each. Latency-critical I/O has its own threads, and the rest passes a
 * {@link BulkIoQueue}. Thread-safe.
 */
public final class BodyStore implements Closeable {

    private static final Logger LOG = LoggerFactory.getLogger(BodyStore.class);
    private static final int CRITICAL_THREAD_COUNT = 16;
    private static final int MAX_QUEUED_TASK_COUNT = 1_000_000;
    private static final int MAX_SHARED_RECORD_BYTES = BodyHeader.LENGTH + Chunks.MAX_CHUNK_BYTES;
    private static final Duration CLEANUP_INTERVAL = Duration.ofMillis(200);
    /** The bodies of a segment that has lost none for this long are likely to stay, so moving them is not wasted. */
    private static final Duration COMPACTION_DELAY = Duration.ofSeconds(10);

    private final BodyFiles files;
    private final ReplicaMap replicas;
    private final SegmentWriter segmentWriter;
    private final LifoExecutor criticalExecutor =
            new LifoExecutor(Threads.createFactory("blob-disk"), CRITICAL_THREAD_COUNT, MAX_QUEUED_TASK_COUNT);
    private final BulkIoQueue bulkWrites = new BulkIoQueue("blob-bulk-write", System::nanoTime);
    private final BulkIoQueue bulkReads = new BulkIoQueue("blob-bulk-read", System::nanoTime);
    private final ScheduledExecutorService cleanupScheduler = Threads.createScheduler("blob-cleanup");
    private final Counter corruptReplicaCounter;

    public BodyStore(BodyFiles files, MeterRegistry registry) throws IOException {
        this.files = files;
        this.replicas = new ReplicaMap(files);
        this.segmentWriter = new SegmentWriter(files, replicas);
        this.corruptReplicaCounter = registry.counter("mergepool.blob.corrupt.replicas");
        Gauge.builder("mergepool.blob.disk.bytes", files::getDiskBytes).register(registry);
        Gauge.builder("mergepool.blob.replicas", replicas::getReplicaCount).register(registry);
        for (BodyFile file : files.loadFiles()) {
            loadReplicas(file);
        }
        Threads.scheduleRepeatedly(cleanupScheduler, CLEANUP_INTERVAL, () -> {
            files.deleteExpiredFiles();
            compactSegments(COMPACTION_DELAY);
        });
    }

    /**
     * Follows the records from the start of {@code file}. That also finds released bodies and those of the file's
     * earlier uses, which {@link ReplicaRepairer} frees as it does those of failed uploads.
     */
    private void loadReplicas(BodyFile file) throws IOException {
        SharedFile sharedFile = new SharedFile(file);
        long offset = 0;
        while (offset < file.lengthBytes()) {
            Replica replica = findRecord(sharedFile, offset, BodyHeader.LENGTH);
            if (replica == null) {
                // A damaged header must not hide the records after it.
                replica = findRecord(sharedFile, offset + BodyHeader.LENGTH, MAX_SHARED_RECORD_BYTES);
            }
            if (replica == null) {
                break;
            }
            addLoadedReplica(replica);
            offset = replica.fileOffset()
                    + BodyHeader.computeRecordBytes(replica.header().getSizeBytes());
        }
        if (offset == 0 && hasWrittenHeader(file)) {
            // The header key may be wrong. A file that is not sealed is neither deleted nor reused.
            LOG.warn(
                    "Ignoring a body file without a valid header: file={}. It is damaged, or the identity file belongs"
                            + " to another directory",
                    files.getPath(file));
            return;
        }
        replicas.sealFile(sharedFile, offset == 0 || !files.getHeaderKey().coversFile(file.number()));
    }

    /** The first page of a new file is zero until its first record is complete. */
    private boolean hasWrittenHeader(BodyFile file) throws IOException {
        ByteBuf page = Chunks.allocateChunk(BodyHeader.LENGTH);
        try {
            files.readPages(file, 0, page, /* usesPageCache= */ false);
            return page.forEachByte(value -> value == 0) >= 0;
        } finally {
            page.release();
        }
    }

    /** Returns the first record that starts within {@code length} bytes from {@code offset} and ends in the file. */
    private @Nullable Replica findRecord(SharedFile sharedFile, long offset, int length) throws IOException {
        ByteBuf pages = Chunks.allocateChunk(length);
        try {
            files.readPages(sharedFile.getFile(), offset, pages, /* usesPageCache= */ false);
            for (int position = 0; position + BodyHeader.LENGTH <= pages.writerIndex(); position += BodyHeader.LENGTH) {
                long bodyOffset = offset + position + BodyHeader.LENGTH;
                Optional<BodyHeader> header = BodyHeader.decode(
                                pages.slice(position, BodyHeader.LENGTH),
                                files.getHeaderKey(),
                                sharedFile.getFile().number())
                        .filter(decoded -> bodyOffset + decoded.getSizeBytes()
                                <= sharedFile.getFile().lengthBytes());
                if (header.isPresent()) {
                    return new Replica(sharedFile, offset + position, header.get());
                }
            }
            return null;
        } finally {
            pages.release();
        }
    }

    /** Of two records of one body, either may be incomplete, partly overwritten or not yet synced. */
    private void addLoadedReplica(Replica replica) throws IOException {
        if (replicas.getReplica(replica.header().getId()) == null) {
            replicas.addReplica(replica);
        } else if (isIntact(replica)) {
            files.syncPath(files.getPath(replica.getFile()));
            replicas.addReplica(replica);
        }
    }

    private boolean isIntact(Replica replica) {
        long sizeBytes = replica.header().getSizeBytes();
        for (long offset = 0; offset < sizeBytes; offset += Chunks.MAX_CHUNK_BYTES) {
            ByteBuf chunk = readVerifiedRange(replica, offset, Chunks.computeChunkLength(offset, sizeBytes));
            if (chunk == null) {
                return false;
            }
            chunk.release();
        }
        return true;
    }

    public BodyWriter createWriter(BodyId id, long sizeBytes, TransferClass transferClass) {
        return createWriter(id, sizeBytes, transferClass, /* expectsReads= */ false);
    }

    /**
     * Starts a replica. If it is a data file and {@code expectsReads}, it also stays in the page cache: an owner and then a merge read
     * nearly every one, which would be two fifths of the disk's traffic. See journal/disk-priorities.md.
     */
    public BodyWriter createWriter(BodyId id, long sizeBytes, TransferClass transferClass, boolean expectsReads) {
        boolean isLatencyCritical = transferClass.isLatencyCritical();
        return isLatencyCritical && sizeBytes <= Chunks.MAX_CHUNK_BYTES
                ? segmentWriter.createWriter(id, sizeBytes, transferClass)
                : new FileBodyWriter(
                        id,
                        sizeBytes,
                        files,
                        isLatencyCritical ? criticalExecutor : bulkWrites.createExecutor(sizeBytes),
                        replicas,
                        expectsReads && !isLatencyCritical,
                        transferClass);
    }

    /** Moves the bodies of the segments that are less than half full and unchanged for {@code minAge} to the open one. */
    void compactSegments(Duration minAge) {
        int movedCount = 1;
        while (movedCount > 0 && !cleanupScheduler.isShutdown()) {
            List<CompletableFuture<Void>> moves = new ArrayList<>();
            for (Replica replica : replicas.pollSparseFile(minAge)) {
                long sizeBytes = replica.header().getSizeBytes();
                ByteBuf body =
                        sizeBytes <= Chunks.MAX_CHUNK_BYTES ? readVerifiedRange(replica, 0, (int) sizeBytes) : null;
                if (body != null) {
                    moves.add(segmentWriter.moveReplica(replica, Chunks.alignChunk(body)));
                }
            }
            moves.forEach(CompletableFuture::join);
            movedCount = moves.size();
        }
    }

    /** Returns the unit in which a body of {@code sizeBytes} is verified. */
    public static int computeBlockBytes(long sizeBytes) {
        return BodyHeader.computeBlockBytes(sizeBytes);
    }

    /** Returns verified bytes, which the caller releases. Fails if this server has no intact replica. */
    public CompletableFuture<ByteBuf> readChunk(BodyId id, long offset, int length) {
        return startRead(id, offset, length, /* allowsPageCache= */ true);
    }

    /** Like {@link #readChunk}, but reads the disk itself. */
    public CompletableFuture<Void> verifyChunk(BodyId id, long offset, int length) {
        return startRead(id, offset, length, /* allowsPageCache= */ false).thenAccept(ByteBuf::release);
    }

    private CompletableFuture<ByteBuf> startRead(BodyId id, long offset, int length, boolean allowsPageCache) {
        Replica replica = replicas.getReplica(id);
        if (replica == null) {
            return failedFuture(createMissingError(id));
        }
        return CompletableFuture.supplyAsync(
                () -> readCurrentReplica(id, offset, length, allowsPageCache),
                TransferClass.isLarge(length)
                        ? bulkReads.createExecutor(replica.header().getSizeBytes())
                        : criticalExecutor);
    }

    /** Repeats the read if a compaction or a repair has replaced the replica meanwhile. */
    private ByteBuf readCurrentReplica(BodyId id, long offset, int length, boolean allowsPageCache) {
        for (Replica replica = replicas.getReplica(id); replica != null; replica = replicas.getReplica(id)) {
            ByteBuf bytes = readVerifiedRange(replica, offset, length, allowsPageCache && replica.isInPageCache());
            if (replicas.isCurrent(replica)) {
                if (bytes == null) {
                    break;
                }
                return bytes;
            }
            ReferenceCountUtil.release(bytes);
        }
        throw createMissingError(id);
    }

    private @Nullable ByteBuf readVerifiedRange(Replica replica, long offset, int length) {
        return readVerifiedRange(replica, offset, length, /* usesPageCache= */ false);
    }

    /** Returns null, and marks the replica as corrupt, if the bytes on the disk are damaged or missing. */
    private @Nullable ByteBuf readVerifiedRange(Replica replica, long offset, int length, boolean usesPageCache) {
        BodyHeader header = replica.header();
        Objects.checkFromIndexSize(offset, length, header.getSizeBytes());
        int blockBytes = BodyHeader.computeBlockBytes(header.getSizeBytes());
        long startOffset = offset - offset % blockBytes;
        long endOffset = Math.min(header.getSizeBytes(), Math.ceilDiv(offset + length, blockBytes) * blockBytes);
        int blocksLength = (int) (endOffset - startOffset);
        ByteBuf blocks = Chunks.allocateChunk(blocksLength);
        try {
            files.readPages(
                    replica.getFile(), replica.fileOffset() + BodyHeader.LENGTH + startOffset, blocks, usesPageCache);
            if (blocks.readableBytes() < blocksLength
                    || !header.verifyBlocks(blocks.writerIndex(blocksLength), startOffset)) {
                if (usesPageCache) {
                    return readVerifiedRange(replica, offset, length);
                }
                markCorrupt(replica, "checksum mismatch at offset=" + startOffset);
            } else {
                return blocks.retainedSlice((int) (offset - startOffset), length);
            }
        } catch (IOException error) {
            // Other errors, such as the limit of open files, say nothing about the replica.
            if (!(error instanceof NoSuchFileException)
                    && !String.valueOf(error.getMessage()).contains("Input/output error")) {
                throw new UncheckedIOException(error);
            }
            markCorrupt(replica, error.toString());
        } finally {
            blocks.release();
        }
        return null;
    }

    private void markCorrupt(Replica replica, String cause) {
        if (replicas.markCorrupt(replica)) {
            LOG.warn(
                    "Found a corrupt replica: file={}, fileOffset={}, cause={}",
                    files.getPath(replica.getFile()),
                    replica.fileOffset(),
                    cause);
            corruptReplicaCounter.increment();
        }
    }

    /** Frees the replica, if there is one. Performs no I/O unless its file is damaged. */
    public void releaseBody(BodyId id) {
        replicas.removeReplica(id);
    }

    /** Returns whether there is a replica that is not known to be corrupt. */
    public boolean containsBody(BodyId id) {
        return replicas.containsBody(id);
    }

    public boolean hasBodies() {
        return replicas.getReplicaCount() > 0;
    }

    public List<BodyId> listBodyIds() {
        return replicas.listBodyIds();
    }

    private static S3Error createMissingError(BodyId id) {
        return S3Error.createMissingReplica("No intact replica: etag=" + ObjectIndex.formatEtag(id));
    }

    @Override
    public void close() {
        cleanupScheduler.close();
        segmentWriter.close();
        criticalExecutor.close();
        bulkWrites.close();
        bulkReads.close();
        files.deleteReleasedFiles(Duration.ZERO);
    }
}
