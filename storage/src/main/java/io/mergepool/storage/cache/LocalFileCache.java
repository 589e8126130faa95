package io.mergepool.storage.cache;

import com.google.common.base.Preconditions;
import com.google.common.base.Ticker;
import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.RateLimiter;
import io.mergepool.format.RandomAccessSource;
import io.mergepool.format.encoding.ByteOutput;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.store.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps whole base files in a bounded local directory and maps them into memory. A file that is not there is read from
 * the object store in blocks while one background thread copies it, so no read waits for a whole download.
 *
 * <p>When the directory is full, it keeps the files with the most recent reads per byte.
 *
 * <p>A copy is used only after its checksum was verified in this process. Local disk errors cost speed only.
 */
public final class LocalFileCache implements FileCache, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(LocalFileCache.class);
    /** A file evicts only files with at most this fraction of its reads per byte, so that equal files do not alternate. */
    private static final double MAX_VICTIM_DENSITY_RATIO = 0.5;
    /** A file of new rows starts with one read for this many bytes, about as if it had been scanned once. */
    private static final int BYTES_PER_INITIAL_READ = 32 << 10;

    private static final long MAX_SPARE_BYTES = 128 << 20;
    private static final int CAPACITY_BYTES_PER_SPARE_BYTE = 64;
    private static final String FILE_SUFFIX = ".cached";

    private final StoreReader storeReader;
    private final Path directory;
    private final SpareFiles spareFiles;
    /** Excludes the capacity of spareFiles. */
    private final long capacityBytes;

    private final RateLimiter downloadLimiter;
    private final Ticker ticker;
    /** Each queue holds at most one task per open file. */
    private final ExecutorService warmUpThread = createThread("file-cache-warm-up");

    private final ExecutorService cleanupThread = createThread("file-cache-cleanup");

    /** Modified only while holding the monitor, which also guards the fields below. */
    private final Map<String, OpenFile> openFiles = new ConcurrentHashMap<>();
    /** Unverified copies that an earlier process left, by the hash of their object key. They are evicted first. */
    private final Map<String, LocalCopy> inheritedCopies = new LinkedHashMap<>();

    private long usedBytes;

    /** @throws UncheckedIOException if {@code directory} cannot be created or listed */
    public LocalFileCache(ObjectStore store, Path directory, long capacityBytes, long downloadBytesPerSecond) {
        this(store, directory, capacityBytes, downloadBytesPerSecond, Ticker.systemTicker());
    }

    LocalFileCache(ObjectStore store, Path directory, long capacityBytes, long downloadBytesPerSecond, Ticker ticker) {
        Preconditions.checkArgument(capacityBytes >= 0, "capacityBytes=%s is negative", capacityBytes);
        this.storeReader = new StoreReader(store);
        this.directory = directory;
        this.ticker = ticker;
        long spareBytes = Math.min(MAX_SPARE_BYTES, capacityBytes / CAPACITY_BYTES_PER_SPARE_BYTE);
        this.spareFiles = new SpareFiles(spareBytes);
        this.capacityBytes = capacityBytes - spareBytes;
        this.downloadLimiter = RateLimiter.create((double) downloadBytesPerSecond);
        try (Stream<Path> paths = Files.list(Files.createDirectories(directory))) {
            for (Path path :
                    paths.filter(path -> path.toString().endsWith(FILE_SUFFIX)).toList()) {
                LocalCopy copy = new LocalCopy(path, Files.size(path));
                usedBytes += copy.sizeBytes;
                discardCopy(inheritedCopies.put(path.getFileName().toString().split("-", 2)[0], copy));
            }
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot use the cache directory " + directory, e);
        }
        reserveSpace(0, 0);
    }

    private static ExecutorService createThread(String name) {
        // Tasks submitted after close are dropped: they only concern files that the next process inherits.
        return new ThreadPoolExecutor(
                1,
                1,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().name(name).daemon().factory(),
                new ThreadPoolExecutor.DiscardPolicy());
    }

    private final class OpenFile implements RandomAccessSource {
        final FileMetadata metadata;
        /** The cost of the block reads since the last attempt to copy the file. */
        final AtomicLong blockCostBytes = new AtomicLong();

        final ReadFrequency frequency = new ReadFrequency(ticker.read());
        final AtomicBoolean isLoading = new AtomicBoolean();
        /** Guarded by the cache. */
        int referenceCount;

        volatile @Nullable LocalCopy copy;

        OpenFile(FileMetadata metadata) {
            this.metadata = metadata;
        }

        /** Returns the recent reads per byte. The caller holds the cache's monitor. */
        double computeReadDensity() {
            return frequency.computeReadCount(ticker.read()) / (double) getSize();
        }

        @Override
        public long getSize() {
            return metadata.getSizeBytes();
        }

        @Override
        public void read(long position, byte[] target, int offset, int length) {
            frequency.recordRead();
            LocalCopy current = copy;
            if (current != null) {
                if (current.tryRead(position, target, offset, length)) {
                    return;
                }
                invalidateFile(metadata);
            }
            storeReader.readRange(metadata, position, target, offset, length, blockCostBytes);
            // A file evicts others only once its block reads have cost as much as a copy, which limits thrashing.
            if (!isLoading.get()
                    && (blockCostBytes.get() >= getSize() || getUsedBytes() + getSize() <= capacityBytes)
                    && !isLoading.getAndSet(true)) {
                warmUpThread.execute(() -> {
                    try {
                        copyFiles(List.of(this), /* hasNewRows= */ false);
                    } catch (RuntimeException e) {
                        LOGGER.warn("Cannot cache {}: {}", metadata.getName(), e.toString());
                    }
                });
            }
        }
    }

    @Override
    public byte[] readFile(FileMetadata file) {
        List<byte[]> contents = new ArrayList<>();
        readFiles(List.of(file), contents::add);
        return contents.getFirst();
    }

    @Override
    public void readFiles(List<FileMetadata> files, Consumer<byte[]> consumer) {
        ByteOutput content = new ByteOutput(0);
        storeReader.downloadFiles(files, (range, data) -> {
            content.writeBytes(data, 0, data.length);
            if (range.isLast()) {
                consumer.accept(content.toByteArray());
                content.setSize(0);
            }
        });
    }

    @Override
    public synchronized RandomAccessSource openFile(FileMetadata file) {
        OpenFile openFile = openFiles.computeIfAbsent(file.getName(), _ -> new OpenFile(file));
        openFile.referenceCount++;
        return openFile;
    }

    @Override
    public boolean isLocal(FileMetadata file) {
        OpenFile openFile = openFiles.get(file.getName());
        return openFile != null && openFile.copy != null;
    }

    @Override
    public synchronized void inheritReads(FileMetadata input, FileMetadata output, double fraction) {
        OpenFile inputFile = openFiles.get(input.getName());
        OpenFile outputFile = openFiles.get(output.getName());
        if (inputFile != null && outputFile != null) {
            long nowNanos = ticker.read();
            outputFile.frequency.addReads(fraction * inputFile.frequency.computeReadCount(nowNanos), nowNanos);
        }
    }

    @Override
    public void loadFiles(List<FileMetadata> files, boolean hasNewRows) {
        List<OpenFile> claimedFiles = new ArrayList<>();
        synchronized (this) {
            for (FileMetadata file : files) {
                OpenFile openFile = openFiles.get(file.getName());
                if (openFile != null && !openFile.isLoading.getAndSet(true)) {
                    claimedFiles.add(openFile);
                    if (hasNewRows) {
                        openFile.frequency.addReads(
                                Math.ceilDiv(file.getSizeBytes(), BYTES_PER_INITIAL_READ), ticker.read());
                    }
                }
            }
        }
        copyFiles(claimedFiles, hasNewRows);
    }

    /** Copies files whose isLoading flag the caller has set, and clears the flags. */
    private void copyFiles(List<OpenFile> files, boolean hasNewRows) {
        Map<String, LocalCopy> downloads = new HashMap<>();
        try {
            for (OpenFile file : files) {
                if (file.copy == null && !adoptInheritedCopy(file) && admitFile(file, hasNewRows)) {
                    String name = hashName(file.metadata) + "-" + UUID.randomUUID() + FILE_SUFFIX;
                    downloads.put(file.metadata.getName(), new LocalCopy(directory.resolve(name), file.getSize()));
                }
            }
            List<FileMetadata> missingFiles = files.stream()
                    .map(file -> file.metadata)
                    .filter(file -> downloads.containsKey(file.getName()))
                    .toList();
            storeReader.downloadFiles(missingFiles, (range, data) -> {
                downloadLimiter.acquire(data.length);
                LocalCopy copy =
                        Objects.requireNonNull(downloads.get(range.file().getName()));
                copy.writeRange(range.offset(), data, spareFiles);
                if (range.isLast()) {
                    copy.mapFile();
                    downloads.remove(range.file().getName());
                    attachCopy(range.file(), copy);
                }
            });
        } catch (UncheckedIOException e) {
            LOGGER.warn(
                    "Cannot write to the cache directory {}; reading from the object store: {}",
                    directory,
                    e.toString());
        } finally {
            downloads.values().forEach(this::discardCopy);
            for (OpenFile file : files) {
                file.blockCostBytes.set(0);
                file.isLoading.set(false);
            }
        }
    }

    private static String hashName(FileMetadata file) {
        return Hashing.murmur3_128()
                .hashString(file.getName(), StandardCharsets.UTF_8)
                .toString();
    }

    private boolean adoptInheritedCopy(OpenFile file) {
        LocalCopy copy;
        synchronized (this) {
            copy = inheritedCopies.remove(hashName(file.metadata));
        }
        if (copy != null && copy.mapAndVerify(file.metadata)) {
            attachCopy(file.metadata, copy);
            return true;
        }
        discardCopy(copy);
        return false;
    }

    private synchronized boolean admitFile(OpenFile file, boolean hasNewRows) {
        return file.referenceCount > 0
                && reserveSpace(
                        file.getSize(),
                        hasNewRows ? Double.POSITIVE_INFINITY : MAX_VICTIM_DENSITY_RATIO * file.computeReadDensity());
    }

    private synchronized void attachCopy(FileMetadata file, LocalCopy copy) {
        OpenFile openFile = openFiles.get(file.getName());
        if (openFile == null || openFile.copy != null) {
            discardCopy(copy);
        } else {
            openFile.copy = copy;
        }
    }

    /** Evicts files with fewer reads per byte than {@code densityLimit}, but none unless that frees enough space. */
    private synchronized boolean reserveSpace(long sizeBytes, double densityLimit) {
        if (sizeBytes > capacityBytes) {
            return false;
        }
        while (usedBytes + sizeBytes > capacityBytes && !inheritedCopies.isEmpty()) {
            discardCopy(
                    inheritedCopies.remove(inheritedCopies.keySet().iterator().next()));
        }
        long missingBytes = usedBytes + sizeBytes - capacityBytes;
        if (missingBytes > 0) {
            Queue<Victim> candidates = new PriorityQueue<>(Comparator.comparingDouble(Victim::readDensity));
            openFiles.values().stream()
                    .filter(file -> file.copy != null)
                    .map(file -> new Victim(file, file.computeReadDensity()))
                    .filter(victim -> victim.readDensity < densityLimit)
                    .forEach(candidates::add);
            List<OpenFile> victims = new ArrayList<>();
            while (missingBytes > 0 && !candidates.isEmpty()) {
                victims.add(candidates.remove().file);
                missingBytes -= victims.getLast().getSize();
            }
            if (missingBytes > 0) {
                return false;
            }
            victims.forEach(this::detachCopy);
        }
        usedBytes += sizeBytes;
        return true;
    }

    private record Victim(OpenFile file, double readDensity) {}

    private synchronized void detachCopy(OpenFile file) {
        LocalCopy copy = file.copy;
        file.copy = null;
        discardCopy(copy);
    }

    private synchronized void discardCopy(@Nullable LocalCopy copy) {
        if (copy != null) {
            usedBytes -= copy.sizeBytes;
            cleanupThread.execute(() -> copy.releaseFile(spareFiles));
        }
    }

    @Override
    public void prefetchRange(FileMetadata file, long offset, int length) {
        OpenFile openFile = openFiles.get(file.getName());
        if (length > 0 && (openFile == null || openFile.copy == null)) {
            storeReader.requestBlocks(
                    file, offset, length, openFile == null ? new AtomicLong() : openFile.blockCostBytes);
        }
    }

    @Override
    public void invalidateFile(FileMetadata file) {
        storeReader.invalidateBlocks(file);
        synchronized (this) {
            OpenFile openFile = openFiles.get(file.getName());
            if (openFile != null) {
                detachCopy(openFile);
            }
        }
    }

    @Override
    public synchronized void removeFile(FileMetadata file) {
        OpenFile openFile = openFiles.get(file.getName());
        if (openFile != null && --openFile.referenceCount == 0) {
            openFiles.remove(file.getName());
            detachCopy(openFile);
        }
    }

    /** Returns the size of the local copies, including those being written. */
    public synchronized long getUsedBytes() {
        return usedBytes;
    }

    /** Stops background copying and waits for pending deletions. The copies of open files stay for the next process. */
    @Override
    public void close() {
        warmUpThread.shutdownNow();
        cleanupThread.close();
        spareFiles.deleteFilesAbove(0);
    }
}
