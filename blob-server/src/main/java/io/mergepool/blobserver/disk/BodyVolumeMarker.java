package io.mergepool.blobserver.disk;

import io.mergepool.blobserver.BlobServerConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Distinguishes bodies/ from the mount point of an unmounted volume, where a later mount would hide new bodies. One empty
 * file is in bodies/, and a second one beside bodies/ records that the first was created. Thread-safe.
 */
public final class BodyVolumeMarker {
    private final Path dataDirectory;
    private final Path bodyDirectory;
    private final Path markerFile;
    private final Path creationFile;
    private volatile boolean isPresent;

    /**
     * Throws if the marker was created and is now missing. It stays absent in a directory of an earlier release that has Raft
     * state and no body file, where only the index can tell whether bodies are missing.
     */
    BodyVolumeMarker(Path dataDirectory, boolean hasRaftState) throws IOException {
        this.dataDirectory = dataDirectory;
        bodyDirectory = dataDirectory.resolve("bodies");
        markerFile = bodyDirectory.resolve("volume-marker");
        creationFile = dataDirectory.resolve("volume-marker-created");
        boolean hasMarker = Files.exists(markerFile);
        BlobServerConfig.checkSetting(hasMarker || !Files.exists(creationFile), describeMissingVolume());
        if (hasMarker || !hasRaftState || !BodyFiles.listFiles(bodyDirectory).isEmpty()) {
            createFiles();
        }
    }

    /** Returns whether this server may store bodies. */
    public boolean isPresent() {
        return isPresent;
    }

    public void createFiles() throws IOException {
        createDurableFile(markerFile, bodyDirectory);
        createDurableFile(creationFile, dataDirectory);
        isPresent = true;
    }

    private static void createDurableFile(Path file, Path directory) throws IOException {
        if (!Files.exists(file)) {
            Files.createFile(file);
        }
        DataDirectory.syncPath(directory);
    }

    public String describeMissingVolume() {
        return ("%s lacks this server's bodies or its volume-marker. Mount or restore it. If the volume was replaced,"
                        + " create the empty file %s on the new one, and the server fetches the bodies that others hold")
                .formatted(bodyDirectory, markerFile);
    }
}
