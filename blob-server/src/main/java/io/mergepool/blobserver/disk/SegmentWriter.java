package io.mergepool.blobserver.disk;

import io.mergepool.blobserver.Threads;
import io.mergepool.blobserver.disk.BodyFiles.BodyFile;
import io.mergepool.blobserver.disk.ReplicaMap.Replica;
import io.mergepool.blobserver.disk.ReplicaMap.SharedFile;
import io.mergepool.protocol.blob.BodyId;
import io.mergepool.store.TransferClass;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends bodies of one chunk to a shared file, the segment. All bodies that are waiting take one write and one sync.
 * Records are whole pages, so a torn write cannot damage an earlier one. The senders' {@link TransferBudget} bounds the
 * queue. Thread-safe.
 */
final class SegmentWriter implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentWriter.class);
    private static final long MAX_SEGMENT_BYTES = 8 << 20;
    /** Keeps the open segment from taking much of a small --max-stored-bytes. */
    private static final long MIN_SEGMENTS_PER_LIMIT = 64;

    /**
     * @param source the replica that a compaction moves, or null for a new one
     * @param transferClass null for a compaction
     */
    private record Append(
            Supplier<BodyHeader> headerSupplier,
            ByteBuf chunk,
            @Nullable Replica source,
            @Nullable TransferClass transferClass,
            CompletableFuture<Void> result) {
        long getRecordBytes() {
            return BodyHeader.computeRecordBytes(chunk.readableBytes());
        }

        void complete(@Nullable Throwable error) {
            chunk.release();
            if (error == null) {
                result.complete(null);
            } else {
                result.completeExceptionally(error);
            }
        }
    }

    private record PlacedAppend(Append append, Replica replica) {}

    private record Segment(BodyFile file, SharedFile sharedFile, FileChannel channel) {}

    private final BodyFiles files;
    private final ReplicaMap replicas;
    private final Queue<Append> queue = new ConcurrentLinkedQueue<>();
    private final ExecutorService executor = Executors.newSingleThreadExecutor(Threads.createFactory("blob-segment"));
    private @Nullable Segment segment;
    private long endOffset;

    SegmentWriter(BodyFiles files, ReplicaMap replicas) {
        this.files = files;
        this.replicas = replicas;
    }

    /** @param sizeBytes at most {@link Chunks#MAX_CHUNK_BYTES} */
    BodyWriter createWriter(BodyId id, long sizeBytes, TransferClass transferClass) {
        return new BodyWriter() {
            private long appendedBytes;

            @Override
            public CompletableFuture<Void> appendChunk(ByteBuf chunk, int expectedChecksum) {
                appendedBytes += chunk.readableBytes();
                return submitAppend(
                        () -> new BodyHeader.Builder(id, sizeBytes)
                                .addChunk(chunk)
                                .build(expectedChecksum),
                        chunk,
                        null,
                        transferClass);
            }

            @Override
            public long getAppendedBytes() {
                return appendedBytes;
            }

            @Override
            public void abort() {
                // The only chunk is the last, and nothing is allocated before it.
            }
        };
    }

    /** Writes and releases {@code chunk}, the verified body of {@code source}, and then frees {@code source}. */
    CompletableFuture<Void> moveReplica(Replica source, ByteBuf chunk) {
        return submitAppend(source::header, chunk, source, null);
    }

    private CompletableFuture<Void> submitAppend(
            Supplier<BodyHeader> headerSupplier,
            ByteBuf chunk,
            @Nullable Replica source,
            @Nullable TransferClass transferClass) {
        Append append = new Append(headerSupplier, chunk, source, transferClass, new CompletableFuture<>());
        queue.add(append);
        executor.execute(this::writeQueuedAppends);
        return append.result();
    }

    private void writeQueuedAppends() {
        for (Append first = queue.peek(); first != null; first = queue.peek()) {
            Segment target;
            try {
                target = prepareSegment(first);
            } catch (IOException | RuntimeException error) {
                queue.remove().complete(convertError(error));
                continue;
            }
            commitGroup(target, takeGroup(target));
        }
    }

    /** Returns the open segment if it has room for {@code append}, and otherwise opens another. */
    private Segment prepareSegment(Append append) throws IOException {
        if (segment != null
                && endOffset + append.getRecordBytes() <= segment.file().lengthBytes()) {
            return segment;
        }
        sealSegment(false);
        long segmentBytes =
                Chunks.roundUpToPage(Math.min(MAX_SEGMENT_BYTES, files.getMaxStoredBytes() / MIN_SEGMENTS_PER_LIMIT));
        BodyFile file = files.allocateFile(Math.max(segmentBytes, append.getRecordBytes()), append.transferClass());
        try {
            segment = new Segment(file, new SharedFile(file), files.openForWriting(file, /* usesPageCache= */ false));
        } catch (IOException error) {
            files.deleteFile(file);
            throw error;
        }
        endOffset = 0;
        return segment;
    }

    private List<PlacedAppend> takeGroup(Segment target) {
        List<PlacedAppend> group = new ArrayList<>();
        for (Append next = queue.peek();
                next != null
                        && endOffset + next.getRecordBytes() <= target.file().lengthBytes();
                next = queue.peek()) {
            queue.remove();
            try {
                // The segment may have been allocated from the reserve, for a body of another class.
                files.checkSpace(next.transferClass());
                group.add(new PlacedAppend(
                        next,
                        new Replica(
                                target.sharedFile(),
                                endOffset,
                                next.headerSupplier().get())));
                endOffset += next.getRecordBytes();
            } catch (IOException | RuntimeException error) {
                next.complete(convertError(error));
            }
        }
        return group;
    }

    private void commitGroup(Segment target, List<PlacedAppend> group) {
        if (group.isEmpty()) {
            return;
        }
        try {
            writeRecords(target.channel(), group);
            target.channel().force(false);
            if (group.getFirst().replica().fileOffset() == 0 && !target.file().isDurable()) {
                files.syncDirectory();
            }
        } catch (IOException | RuntimeException error) {
            // The file's position and the state of its unsynced pages are unknown.
            sealSegment(true);
            group.forEach(placed -> placed.append().complete(convertError(error)));
            return;
        }
        for (PlacedAppend placed : group) {
            Replica source = placed.append().source();
            if (source == null) {
                replicas.addReplica(placed.replica());
            } else {
                replicas.moveReplica(source, placed.replica());
            }
            placed.append().complete(null);
        }
    }

    private void writeRecords(FileChannel channel, List<PlacedAppend> group) throws IOException {
        List<ByteBuf> headerPages = new ArrayList<>();
        ByteBuffer[] pages = new ByteBuffer[2 * group.size()];
        try {
            for (int index = 0; index < group.size(); index++) {
                headerPages.add(group.get(index).replica().header().encode(files.getHeaderKey()));
                pages[2 * index] = Chunks.getPages(headerPages.getLast());
                pages[2 * index + 1] = Chunks.getPages(group.get(index).append().chunk());
            }
            while (pages[pages.length - 1].hasRemaining()) {
                channel.write(pages);
            }
        } finally {
            headerPages.forEach(ByteBuf::release);
        }
    }

    private static Exception convertError(Exception error) {
        return error instanceof IOException cause ? BodyFiles.convertWriteError(cause) : error;
    }

    private void sealSegment(boolean isDamaged) {
        Segment sealed = segment;
        if (sealed == null) {
            return;
        }
        segment = null;
        try {
            sealed.channel().close();
        } catch (IOException error) {
            LOG.warn("Cannot close {}: {}", files.getPath(sealed.file()), error.toString());
        }
        // Without a record, the file's directory entry may not be synced, which reuse would assume.
        replicas.sealFile(sealed.sharedFile(), isDamaged || endOffset == 0);
    }

    /** Waits for the queued appends. */
    @Override
    public void close() {
        executor.execute(() -> sealSegment(false));
        executor.close();
    }
}
