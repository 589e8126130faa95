package io.mergepool.blobserver.disk;

import io.mergepool.blobserver.BlobServerConfig;
import io.mergepool.blobserver.S3Error;
import io.mergepool.common.DirectIo;
import io.mergepool.store.TransferClass;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The directory of body files and its space limits. A released file is kept for a while and overwritten by records of a
 * similar total length, which avoids the file system's allocation and directory updates. A file's headers, not its
 * name, say which bodies it holds. Thread-safe.
 */
public final class BodyFiles {
    /** {@link FileChannel#open(Path, Set, java.nio.file.attribute.FileAttribute[])}, or a fake disk in tests. */
    public interface FileOpener {
        FileChannel openChannel(Path path, Set<OpenOption> options) throws IOException;
    }

    /** @param isDurable whether the directory entry has been synced */
    record BodyFile(long number, long lengthBytes, boolean isDurable) {}

    private static final Logger LOG = LoggerFactory.getLogger(BodyFiles.class);
    private static final long MAX_RELEASED_BYTES = 1L << 30;
    private static final long MAX_RESERVE_BYTES = 128L << 20;
    private static final long MAX_UNUSED_BYTES_PER_FILE = 1L << 20;
    /** Discarding this much takes a disk about as long as writing one chunk. */
    private static final long DELETION_STEP_BYTES = 4L << 20;

    private static final Duration REUSE_TIMEOUT = Duration.ofSeconds(30);
    private static final Pattern FILE_NAME = Pattern.compile("[0-9]{1,18}");
    private static final OpenOption DIRECT_IO = DirectIo.OPEN_OPTION;

    private final Path directory;
    private final BlobServerConfig.SpaceLimits limits;
    private final FileOpener opener;
    private final HeaderKey headerKey;
    private final FileStore fileStore;
    private final boolean isDirectIoSupported;
    private final NavigableSet<BodyFile> releasedByLength =
            new TreeSet<>(Comparator.comparingLong(BodyFile::lengthBytes).thenComparingLong(BodyFile::number));
    private final LinkedHashMap<BodyFile, Long> releaseNanos = new LinkedHashMap<>();
    private long nextFileNumber;
    private long usedBytes;
    private long releasedBytes;
    /** What admitted uploads have yet to write, and the file system therefore still reports as free. */
    private final AtomicLong unwrittenBytes = new AtomicLong();

    private final Object uploadAdmissionLock = new Object();

    private BodyFiles(Path directory, BlobServerConfig.SpaceLimits limits, FileOpener opener, HeaderKey headerKey)
            throws IOException {
        this.directory = directory;
        this.headerKey = headerKey;
        this.nextFileNumber = headerKey.getFirstFileNumber();
        this.limits = limits;
        this.opener = opener;
        this.fileStore = Files.getFileStore(directory);
        this.isDirectIoSupported = probeDirectIo(directory);
    }

    public static BodyFiles open(
            Path directory, BlobServerConfig.SpaceLimits limits, FileOpener opener, HeaderKey headerKey)
            throws IOException {
        return new BodyFiles(directory, limits, opener, headerKey);
    }

    private static boolean probeDirectIo(Path directory) throws IOException {
        Path probeFile = directory.resolve("probe");
        ByteBuf page = Chunks.allocateChunk(Chunks.PAGE_BYTES);
        try (FileChannel channel = FileChannel.open(
                probeFile, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE, DIRECT_IO)) {
            channel.read(Chunks.getPages(page), 0);
            return true;
        } catch (IOException | UnsupportedOperationException error) {
            LOG.info("Using buffered I/O: directory={}, cause={}", directory, error.toString());
            return false;
        } finally {
            page.release();
            Files.deleteIfExists(probeFile);
        }
    }

    /** Returns the files that an earlier process left, as used files. Call it once, before any other method. */
    synchronized List<BodyFile> loadFiles() throws IOException {
        // A process that was killed may have created files without syncing the directory.
        syncDirectory();
        List<BodyFile> files = listFiles(directory);
        for (BodyFile file : files) {
            usedBytes += file.lengthBytes();
            nextFileNumber = Math.max(nextFileNumber, file.number() + 1);
        }
        return files;
    }

    static List<BodyFile> listFiles(Path directory) throws IOException {
        List<BodyFile> files = new ArrayList<>();
        try (Stream<Path> paths = Files.list(directory)) {
            for (Path path : paths.toList()) {
                String name = path.getFileName().toString();
                if (FILE_NAME.matcher(name).matches()) {
                    files.add(new BodyFile(Long.parseLong(name), Files.size(path), true));
                }
            }
        }
        return files;
    }

    /**
     * Reserves a file of at least {@code lengthBytes}. Throws a 507 S3Error if a space limit does not allow it.
     *
     * @param transferClass null for a compaction, which needs space in order to free more
     */
    BodyFile allocateFile(long lengthBytes, @Nullable TransferClass transferClass) throws IOException {
        Optional<BodyFile> reused = reserveSpace(lengthBytes, transferClass);
        if (reused.isPresent() && reused.get().lengthBytes() >= lengthBytes) {
            return reused.get();
        }
        BodyFile file = new BodyFile(
                reused.map(BodyFile::number).orElseGet(this::takeFileNumber), lengthBytes, reused.isPresent());
        try {
            checkDiskSpace(lengthBytes, transferClass);
        } catch (S3Error error) {
            deleteFile(file);
            throw error;
        }
        return file;
    }

    /**
     * Like {@link #allocateFile}, for a file that is filled without further checks. Its {@code lengthBytes} count as
     * taken until the caller has passed them to {@link #releaseUnwrittenBytes}.
     */
    BodyFile allocateUploadFile(long lengthBytes, TransferClass transferClass) throws IOException {
        synchronized (uploadAdmissionLock) {
            BodyFile file = allocateFile(lengthBytes, transferClass);
            unwrittenBytes.addAndGet(lengthBytes);
            return file;
        }
    }

    void releaseUnwrittenBytes(long byteCount) {
        unwrittenBytes.addAndGet(-byteCount);
    }

    private long getFreeBytes() throws IOException {
        // In this order, a concurrent write counts twice instead of not at all.
        long pendingBytes = unwrittenBytes.get();
        return fileStore.getUsableSpace() - pendingBytes;
    }

    /** Throws a 507 S3Error if more of the reserve is in use than {@code transferClass} may take. */
    void checkSpace(@Nullable TransferClass transferClass) throws IOException {
        checkStoredBytes(0, transferClass);
        checkDiskSpace(0, transferClass);
    }

    private synchronized void checkStoredBytes(long requiredBytes, @Nullable TransferClass transferClass) {
        long reserveBytes = Math.min(MAX_RESERVE_BYTES, limits.maxStoredBytes() / 4);
        if (transferClass != null
                && usedBytes + requiredBytes - computeUsableReserve(reserveBytes, transferClass)
                        > limits.maxStoredBytes()) {
            throw S3Error.createStorageFull(
                    "The server is full: storedBytes=%d, --max-stored-bytes=%d, requiredBytes=%d"
                            .formatted(usedBytes, limits.maxStoredBytes(), requiredBytes));
        }
    }

    private void checkDiskSpace(long requiredBytes, @Nullable TransferClass transferClass) throws IOException {
        if (transferClass == null) {
            return;
        }
        // The other half of --min-free-bytes is for the Raft log.
        long minFreeBytes = limits.minFreeBytes() - computeUsableReserve(limits.minFreeBytes() / 2, transferClass);
        if (getFreeBytes() - requiredBytes < minFreeBytes) {
            deleteReleasedFiles(Duration.ZERO);
            long freeBytes = getFreeBytes();
            if (freeBytes - requiredBytes < minFreeBytes) {
                throw S3Error.createStorageFull(
                        "The disk is full: directory=%s, freeBytes=%d, --min-free-bytes=%d, requiredBytes=%d"
                                .formatted(directory, freeBytes, limits.minFreeBytes(), requiredBytes));
            }
        }
    }

    /**
     * A full server has a reserve for leases, manifests and the catalog, without which queries and DROP TABLE would stop.
     * The limit of each class is below that of the next, so that it cannot take all of that one's space.
     */
    private static long computeUsableReserve(long reserveBytes, TransferClass transferClass) {
        return switch (transferClass) {
            case BULK, CRITICAL -> 0;
            case MAINTENANCE -> reserveBytes / 4;
            // Above half, which the small writes of an earlier release may have taken.
            case CONTROL -> reserveBytes / 4 * 3;
            case REPLACEMENT -> reserveBytes;
        };
    }

    /** Counts a file as used, and returns the released file to overwrite if one has a similar length. */
    private synchronized Optional<BodyFile> reserveSpace(long lengthBytes, @Nullable TransferClass transferClass) {
        checkStoredBytes(lengthBytes, transferClass);
        BodyFile searchKey = new BodyFile(-1, lengthBytes, true);
        BodyFile file = releasedByLength.ceiling(searchKey);
        if (file == null || file.lengthBytes() - lengthBytes > Math.min(lengthBytes, MAX_UNUSED_BYTES_PER_FILE)) {
            file = releasedByLength.floor(searchKey);
        }
        if (file == null || file.lengthBytes() < lengthBytes / 2) {
            usedBytes += lengthBytes;
            return Optional.empty();
        }
        removeReleasedFile(file);
        usedBytes += Math.max(lengthBytes, file.lengthBytes());
        return Optional.of(file);
    }

    private synchronized long takeFileNumber() {
        return nextFileNumber++;
    }

    /** Offers a completely written file for reuse. Performs no I/O. */
    synchronized void releaseFile(BodyFile file) {
        BodyFile released = new BodyFile(file.number(), file.lengthBytes(), true);
        usedBytes -= file.lengthBytes();
        releasedBytes += file.lengthBytes();
        releasedByLength.add(released);
        releaseNanos.put(released, System.nanoTime());
    }

    /** Deletes a used file. */
    void deleteFile(BodyFile file) {
        synchronized (this) {
            usedBytes -= file.lengthBytes();
        }
        unlinkFile(file);
    }

    void deleteExpiredFiles() {
        deleteReleasedFiles(REUSE_TIMEOUT);
    }

    /** Deletes the released files that are older than {@code minAge} or exceed a limit. */
    void deleteReleasedFiles(Duration minAge) {
        for (BodyFile file = pollExpiredFile(minAge); file != null; file = pollExpiredFile(minAge)) {
            unlinkFileInSteps(file);
        }
    }

    /**
     * A file system that discards freed blocks would send one request for the whole file, behind which the syncs of log slots wait.
     * The name goes first, because a start keeps a file whose record is cut off.
     */
    private void unlinkFileInSteps(BodyFile file) {
        try (FileChannel channel = opener.openChannel(getPath(file), Set.of(StandardOpenOption.WRITE))) {
            Files.delete(getPath(file));
            for (long length = file.lengthBytes() - DELETION_STEP_BYTES; length > 0; length -= DELETION_STEP_BYTES) {
                channel.truncate(length);
            }
        } catch (IOException _) {
            unlinkFile(file);
        }
    }

    private synchronized @Nullable BodyFile pollExpiredFile(Duration minAge) {
        Map.Entry<BodyFile, Long> oldest = releaseNanos.firstEntry();
        boolean isOverLimit = releasedBytes > Math.min(MAX_RELEASED_BYTES, limits.maxStoredBytes() - usedBytes);
        if (oldest == null || (!isOverLimit && System.nanoTime() - oldest.getValue() < minAge.toNanos())) {
            return null;
        }
        removeReleasedFile(oldest.getKey());
        return oldest.getKey();
    }

    private void removeReleasedFile(BodyFile file) {
        releasedByLength.remove(file);
        releaseNanos.remove(file);
        releasedBytes -= file.lengthBytes();
    }

    private void unlinkFile(BodyFile file) {
        try {
            Files.deleteIfExists(getPath(file));
        } catch (IOException error) {
            LOG.warn("Cannot delete {}: {}", getPath(file), error.toString());
        }
    }

    FileChannel openForWriting(BodyFile file, boolean usesPageCache) throws IOException {
        Set<OpenOption> options = createOptions(StandardOpenOption.WRITE, usesPageCache);
        if (!file.isDurable()) {
            options.add(StandardOpenOption.CREATE_NEW);
        }
        return opener.openChannel(getPath(file), options);
    }

    /** Fills the pages of {@code chunk} from {@code position}, or up to the end of the file. */
    void readPages(BodyFile file, long position, ByteBuf chunk, boolean usesPageCache) throws IOException {
        try (FileChannel channel =
                opener.openChannel(getPath(file), createOptions(StandardOpenOption.READ, usesPageCache))) {
            ByteBuffer pages = Chunks.getPages(chunk);
            int readCount = 1;
            while (readCount > 0 && pages.hasRemaining() && pages.position() % Chunks.PAGE_BYTES == 0) {
                readCount = channel.read(pages, position + pages.position());
            }
            chunk.writerIndex(pages.position());
        }
    }

    private Set<OpenOption> createOptions(OpenOption mode, boolean usesPageCache) {
        Set<OpenOption> options = new HashSet<>(List.of(mode));
        if (isDirectIoSupported && !usesPageCache) {
            options.add(DIRECT_IO);
        }
        return options;
    }

    static RuntimeException convertWriteError(IOException error) {
        String message = "Cannot write a replica: " + error.getMessage();
        boolean isFull = message.contains("No space left") || message.contains("quota exceeded");
        return isFull ? S3Error.createStorageFull(message) : new UncheckedIOException(message, error);
    }

    HeaderKey getHeaderKey() {
        return headerKey;
    }

    long getMaxStoredBytes() {
        return limits.maxStoredBytes();
    }

    void syncDirectory() throws IOException {
        syncPath(directory);
    }

    void syncPath(Path path) throws IOException {
        try (FileChannel channel = opener.openChannel(path, Set.of(StandardOpenOption.READ))) {
            channel.force(true);
        }
    }

    Path getPath(BodyFile file) {
        return directory.resolve(Long.toString(file.number()));
    }

    /** Returns the length of all files, released ones included. */
    synchronized long getDiskBytes() {
        return usedBytes + releasedBytes;
    }
}
