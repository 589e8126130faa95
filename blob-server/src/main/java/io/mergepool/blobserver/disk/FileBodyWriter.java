package io.mergepool.blobserver.disk;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Range;
import io.mergepool.blobserver.S3Error;
import io.mergepool.blobserver.disk.BodyFiles.BodyFile;
import io.mergepool.common.FileWriteback;
import io.mergepool.protocol.blob.BodyId;
import io.mergepool.store.TransferClass;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Writes a replica into a file of its own. The writes run in order on the executor. */
final class FileBodyWriter implements BodyWriter {
    /** A data file has at most this much in the disk's queue, where each of a log PUT's four requests waits behind it. */
    private static final int MAX_BULK_PIECE_BYTES = 256 << 10;

    private final long sizeBytes;
    private final BodyFiles files;
    private final Executor executor;
    private final ReplicaMap replicas;
    private final boolean usesPageCache;
    private final TransferClass transferClass;
    private final BodyHeader.Builder headerBuilder;
    private CompletableFuture<Void> lastWrite = completedFuture(null);
    private long appendedBytes;
    private long unwrittenBytes;
    private @Nullable BodyFile file;
    private @Nullable FileChannel channel;

    FileBodyWriter(
            BodyId id,
            long sizeBytes,
            BodyFiles files,
            Executor executor,
            ReplicaMap replicas,
            boolean usesPageCache,
            TransferClass transferClass) {
        this.usesPageCache = usesPageCache;
        this.transferClass = transferClass;
        this.sizeBytes = sizeBytes;
        this.files = files;
        this.executor = executor;
        this.replicas = replicas;
        this.headerBuilder = new BodyHeader.Builder(id, sizeBytes);
    }

    @Override
    public CompletableFuture<Void> appendChunk(ByteBuf chunk, int expectedChecksum) {
        long offset = appendedBytes;
        appendedBytes += chunk.readableBytes();
        lastWrite = lastWrite
                .thenRunAsync(() -> writeChunk(chunk, offset, expectedChecksum), executor)
                .whenComplete((_, error) -> {
                    chunk.release();
                    if (error != null) {
                        discardFile();
                    }
                });
        return lastWrite;
    }

    @Override
    public long getAppendedBytes() {
        return appendedBytes;
    }

    @Override
    public void abort() {
        lastWrite = lastWrite.thenRunAsync(
                () -> {
                    discardFile();
                    throw S3Error.createUnavailable("The write was aborted");
                },
                executor);
    }

    private void writeChunk(ByteBuf chunk, long offset, int expectedChecksum) {
        headerBuilder.addChunk(chunk);
        try {
            if (offset == 0) {
                file = files.allocateUploadFile(BodyHeader.computeRecordBytes(sizeBytes), transferClass);
                unwrittenBytes = BodyHeader.computeRecordBytes(sizeBytes);
                channel = files.openForWriting(file, usesPageCache);
            }
            writePieces(Chunks.getPages(chunk), BodyHeader.LENGTH + offset);
            if (offset + chunk.readableBytes() == sizeBytes) {
                completeFile(expectedChecksum);
            }
        } catch (IOException error) {
            throw BodyFiles.convertWriteError(error);
        }
    }

    private void writePieces(ByteBuffer pages, long position) throws IOException {
        int maxLength = transferClass.isLatencyCritical() ? pages.limit() : MAX_BULK_PIECE_BYTES;
        for (int start = 0; start < pages.limit(); start += maxLength) {
            int length = Math.min(maxLength, pages.limit() - start);
            writePages(pages.slice(start, length), position + start);
            if (usesPageCache) {
                // The final sync would otherwise put the whole body into the disk's queue at once.
                FileWriteback.writeRanges(
                        files.getPath(requireNonNull(file)),
                        List.of(Range.closedOpen(position + start, position + start + length)));
            }
        }
    }

    private void completeFile(int expectedChecksum) throws IOException {
        BodyHeader header = headerBuilder.build(expectedChecksum);
        BodyFile completedFile = requireNonNull(file);
        ByteBuf headerPage = header.encode(files.getHeaderKey());
        try (FileChannel output = requireNonNull(channel)) {
            writePages(Chunks.getPages(headerPage), 0);
            output.force(false);
        } finally {
            headerPage.release();
        }
        if (!completedFile.isDurable()) {
            files.syncDirectory();
        }
        file = null;
        channel = null;
        ReplicaMap.SharedFile sharedFile = new ReplicaMap.SharedFile(completedFile);
        replicas.addReplica(new ReplicaMap.Replica(sharedFile, 0, header, usesPageCache));
        replicas.sealFile(sharedFile, false);
    }

    private void writePages(ByteBuffer pages, long position) throws IOException {
        int length = pages.remaining();
        while (pages.hasRemaining()) {
            requireNonNull(channel).write(pages, position + pages.position());
        }
        releaseUnwrittenBytes(length);
    }

    private void releaseUnwrittenBytes(long byteCount) {
        files.releaseUnwrittenBytes(byteCount);
        unwrittenBytes -= byteCount;
    }

    private void discardFile() {
        try (FileChannel _ = channel) {
            if (file != null) {
                files.deleteFile(file);
            }
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        } finally {
            releaseUnwrittenBytes(unwrittenBytes);
            file = null;
            channel = null;
        }
    }
}
