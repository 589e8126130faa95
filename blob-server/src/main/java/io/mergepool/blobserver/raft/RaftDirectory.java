package io.mergepool.blobserver.raft;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.mergepool.blobserver.disk.DataDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Completes Ratis's durability. Ratis syncs the contents of its log and term files, but neither the directory in which it
 * creates and renames them nor a snapshot that it receives. Every vote and acknowledgement passes through here before
 * it leaves the server. Thread-safe.
 */
final class RaftDirectory {
    /** Two changes within this time may leave the same modification time. */
    private static final Duration TIMESTAMP_RESOLUTION = Duration.ofSeconds(1);

    private final Path groupDirectory;
    private final Path logDirectory;
    private FileTime observedTime = FileTime.fromMillis(0);
    private long observedNanos;
    /** The modification time up to which the directory is known to be synced. */
    private volatile @Nullable FileTime syncedTime;

    RaftDirectory(Path groupDirectory) {
        this.groupDirectory = groupDirectory;
        this.logDirectory = groupDirectory.resolve("current");
    }

    /** Returns whether {@link #syncLogDirectory} has nothing to do. Never waits for a sync. */
    boolean isLogDirectorySynced() throws IOException {
        return Files.getLastModifiedTime(logDirectory).equals(syncedTime);
    }

    /** Syncs the directory of the log segments and the term file, if it may have changed. */
    synchronized void syncLogDirectory() throws IOException {
        long nowNanos = System.nanoTime();
        FileTime modifiedTime = Files.getLastModifiedTime(logDirectory);
        if (!modifiedTime.equals(observedTime)) {
            observedTime = modifiedTime;
            observedNanos = System.nanoTime();
            syncedTime = null;
        }
        if (syncedTime == null) {
            DataDirectory.syncPath(logDirectory);
            syncedTime = nowNanos - observedNanos > TIMESTAMP_RESOLUTION.toNanos() ? modifiedTime : null;
        }
    }

    /** Deletes what Ratis has received of snapshots that it did not install. It keeps one directory for each attempt. */
    void deleteIncompleteSnapshots() throws IOException {
        Path temporaryDirectory = groupDirectory.resolve("tmp");
        if (Files.exists(temporaryDirectory)) {
            MoreFiles.deleteDirectoryContents(temporaryDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    /** Syncs the snapshots and every directory. */
    void syncAll() throws IOException {
        Path snapshotDirectory = groupDirectory.resolve("sm");
        try (Stream<Path> snapshotFiles = Files.list(snapshotDirectory)) {
            for (Path file : snapshotFiles.toList()) {
                DataDirectory.syncPath(file);
            }
        }
        for (Path directory : List.of(snapshotDirectory, logDirectory, groupDirectory, groupDirectory.resolve(".."))) {
            DataDirectory.syncPath(directory);
        }
    }
}
