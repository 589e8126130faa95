package io.mergepool.blobserver.raft;

import io.mergepool.blobserver.disk.DataDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An empty file that exists from a start with --trust-data-directory and a missing or shortened log until the server has
 * caught up. The log may meanwhile be a prefix of the only complete one, also after a restart. Thread-safe.
 */
final class RecoveryMarkerFile {
    private static final Logger LOGGER = LoggerFactory.getLogger(RecoveryMarkerFile.class);

    private final Path raftDirectory;
    private final Path file;
    private volatile boolean isPresent;

    RecoveryMarkerFile(Path raftDirectory) {
        this.raftDirectory = raftDirectory;
        file = raftDirectory.resolve("recovery-marker");
        isPresent = Files.exists(file);
    }

    boolean isPresent() {
        return isPresent;
    }

    /** Must return before the server accepts an entry or a snapshot. */
    void createFile() throws IOException {
        isPresent = true;
        DataDirectory.syncPath(Files.write(file, new byte[0]));
        DataDirectory.syncPath(raftDirectory);
    }

    /** Does not sync: a file that remains only restricts votes until the next catch-up. */
    void deleteFile() {
        if (!isPresent) {
            return;
        }
        isPresent = false;
        try {
            Files.deleteIfExists(file);
        } catch (IOException error) {
            LOGGER.warn("Cannot delete file={}: {}", file, error.toString());
        }
    }
}
