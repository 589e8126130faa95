package io.mergepool.storage.cache;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Cache files that are no longer read, kept to be overwritten. That takes a third of the CPU time of creating a file,
 * because the operating system need not free and allocate its pages. Thread-safe.
 */
final class SpareFiles {
    private static final Logger LOGGER = LoggerFactory.getLogger(SpareFiles.class);
    private static final int MAX_FILE_COUNT = 128;

    private record SpareFile(Path path, long sizeBytes) {}

    private final long capacityBytes;
    /** Oldest first. Guarded by this, as usedBytes is. */
    private final Deque<SpareFile> files = new ArrayDeque<>();

    private long usedBytes;

    SpareFiles(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** Takes a file that is not mapped, and deletes the oldest ones beyond the capacity. */
    void addFile(Path path, long sizeBytes) {
        synchronized (this) {
            files.add(new SpareFile(path, sizeBytes));
            usedBytes += sizeBytes;
        }
        deleteFilesAbove(capacityBytes);
    }

    void deleteFilesAbove(long maxBytes) {
        for (SpareFile file = takeExcessFile(maxBytes); file != null; file = takeExcessFile(maxBytes)) {
            deleteFile(file.path);
        }
    }

    private synchronized @Nullable SpareFile takeExcessFile(long maxBytes) {
        boolean hasExcess = usedBytes > maxBytes || files.size() > MAX_FILE_COUNT;
        return hasExcess ? takeFile(files.getFirst()) : null;
    }

    /** Moves a file of about {@code sizeBytes} to {@code target} and cuts it to at most that size, if there is one. */
    void moveFileTo(Path target, long sizeBytes) {
        SpareFile file = takeClosestFile(sizeBytes);
        if (file == null) {
            return;
        }
        try (FileChannel channel = FileChannel.open(file.path, StandardOpenOption.WRITE)) {
            channel.truncate(sizeBytes);
            Files.move(file.path, target);
        } catch (IOException e) {
            LOGGER.debug("Cannot reuse {}: {}", file.path, e.toString());
            deleteFile(file.path);
        }
    }

    private synchronized @Nullable SpareFile takeClosestFile(long sizeBytes) {
        return files.stream()
                .filter(file -> file.sizeBytes >= sizeBytes / 4 && file.sizeBytes <= 4 * sizeBytes)
                .min(Comparator.comparingLong(file -> Math.abs(file.sizeBytes - sizeBytes)))
                .map(this::takeFile)
                .orElse(null);
    }

    private synchronized SpareFile takeFile(SpareFile file) {
        files.remove(file);
        usedBytes -= file.sizeBytes;
        return file;
    }

    private static void deleteFile(Path path) {
        try {
            Files.deleteIfExists(path);
        } catch (IOException e) {
            LOGGER.warn("Cannot delete {}: {}", path, e.toString());
        }
    }
}
