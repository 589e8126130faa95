package io.mergepool.blobserver.disk;

import static java.util.Objects.requireNonNull;

import io.mergepool.blobserver.BlobServerConfig;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.UUID;

/** Locks a server's directory and checks that it belongs to this server, format and membership. */
public final class DataDirectory implements Closeable {
    /** The id of the Raft group, after which Ratis names its directory under raft/. */
    public static final UUID RAFT_GROUP_UUID =
            UUID.nameUUIDFromBytes("mergepool-blob".getBytes(StandardCharsets.UTF_8));

    private static final int FORMAT_VERSION = 3;
    /** Differs only in that it has no {@link HeaderKey}. */
    private static final int PREVIOUS_FORMAT_VERSION = 2;
    /**
     * Above every body file number of the previous format, which counts from 0. The files that are present at the upgrade
     * give no such bound, because bodies/ may be mounted or restored later.
     */
    private static final long FIRST_FILE_NUMBER_AFTER_UPGRADE = 1_000_000_000_000_000L;

    private final FileChannel lockChannel;
    private final HeaderKey headerKey;
    private final BodyVolumeMarker volumeMarker;

    private DataDirectory(FileChannel lockChannel, HeaderKey headerKey, BodyVolumeMarker volumeMarker) {
        this.lockChannel = lockChannel;
        this.headerKey = headerKey;
        this.volumeMarker = volumeMarker;
    }

    public BodyVolumeMarker getVolumeMarker() {
        return volumeMarker;
    }

    public HeaderKey getHeaderKey() {
        return headerKey;
    }

    public static DataDirectory open(BlobServerConfig config) throws IOException {
        Path directory = config.dataDirectory().toAbsolutePath();
        Files.createDirectories(directory.resolve("bodies"));
        Files.createDirectories(directory.resolve("raft"));
        FileChannel channel =
                FileChannel.open(directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        try {
            BlobServerConfig.checkSetting(tryLock(channel), "Another server uses --data-directory=" + directory);
            HeaderKey headerKey = loadIdentity(config, directory);
            checkRaftState(config, directory);
            BodyVolumeMarker volumeMarker = new BodyVolumeMarker(directory, Files.exists(getGroupDirectory(directory)));
            syncPath(directory);
            syncPath(requireNonNull(directory.getParent()));
            return new DataDirectory(channel, headerKey, volumeMarker);
        } catch (IOException | RuntimeException error) {
            channel.close();
            throw error;
        }
    }

    private static boolean tryLock(FileChannel channel) throws IOException {
        try {
            return channel.tryLock() != null;
        } catch (OverlappingFileLockException _) {
            return false;
        }
    }

    private static Path getGroupDirectory(Path directory) {
        return directory.resolve("raft").resolve(RAFT_GROUP_UUID.toString());
    }

    /** A single server has no other copy of the index. With an empty one, it would delete every body as an orphan. */
    private static void checkRaftState(BlobServerConfig config, Path directory) throws IOException {
        Path groupDirectory = getGroupDirectory(directory);
        BlobServerConfig.checkSetting(
                config.getServerNames().size() > 1
                        || Files.exists(groupDirectory)
                        || BodyFiles.listFiles(directory.resolve("bodies")).isEmpty(),
                "%s, the only index of the bodies, is missing. Mount or restore it, or use an empty --data-directory"
                        .formatted(groupDirectory));
    }

    /** Checks the identity file. A new directory, or one of the previous format, gets its key here. */
    private static HeaderKey loadIdentity(BlobServerConfig config, Path directory) throws IOException {
        Path file = directory.resolve("identity");
        List<String> lines =
                Files.exists(file) ? Files.readString(file).strip().lines().toList() : List.of();
        String expected = formatIdentity(config, FORMAT_VERSION);
        if (lines.isEmpty() || lines.equals(List.of(formatIdentity(config, PREVIOUS_FORMAT_VERSION)))) {
            BlobServerConfig.checkSetting(
                    !lines.isEmpty()
                            || BodyFiles.listFiles(directory.resolve("bodies")).isEmpty(),
                    "%s is missing or empty, and the bodies cannot be read without it. Restore it, or replace the disk"
                            .formatted(file));
            HeaderKey key = HeaderKey.generate(lines.isEmpty() ? 0 : FIRST_FILE_NUMBER_AFTER_UPGRADE);
            Path temporaryFile =
                    Files.writeString(directory.resolve("identity.new"), expected + "\n" + key.format() + "\n");
            syncPath(temporaryFile);
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
            return key;
        }
        BlobServerConfig.checkSetting(
                lines.getFirst().equals(expected),
                "%s holds \"%s\", but this release, --name and --peer give \"%s\""
                        .formatted(file, lines.getFirst(), expected));
        return HeaderKey.parse(lines.getLast())
                .orElseThrow(() -> new IOException(
                        "The header_key in %s is damaged. Restore the file, or replace the disk".formatted(file)));
    }

    private static String formatIdentity(BlobServerConfig config, int formatVersion) {
        return "format_version=%d name=%s servers=%s"
                .formatted(formatVersion, config.name(), String.join(",", config.getServerNames()));
    }

    /** Makes a file's contents, or a directory's entries, durable. */
    public static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }

    @Override
    public void close() throws IOException {
        lockChannel.close();
    }
}
