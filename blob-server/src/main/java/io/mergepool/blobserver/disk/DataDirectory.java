package io.mergepool.blobserver.disk;

import static java.util.Objects.requireNonNull;

import io.mergepool.blobserver.BlobServerConfig;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Locks a server's directory and checks that it belongs to this server, format and membership. */
public final class DataDirectory implements Closeable {
    private static final int FORMAT_VERSION = 2;

    private final FileChannel lockChannel;

    private DataDirectory(FileChannel lockChannel) {
        this.lockChannel = lockChannel;
    }

    public static DataDirectory open(BlobServerConfig config) throws IOException {
        Path directory = config.dataDirectory().toAbsolutePath();
        Files.createDirectories(directory.resolve("bodies"));
        Files.createDirectories(directory.resolve("raft"));
        FileChannel channel =
                FileChannel.open(directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        try {
            BlobServerConfig.checkSetting(tryLock(channel), "Another server uses --data-directory=" + directory);
            checkIdentity(config, directory.resolve("identity"));
            syncPath(directory);
            syncPath(requireNonNull(directory.getParent()));
            return new DataDirectory(channel);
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

    private static void checkIdentity(BlobServerConfig config, Path file) throws IOException {
        String expected = "format_version=%d name=%s servers=%s"
                .formatted(FORMAT_VERSION, config.name(), String.join(",", config.getServerNames()));
        String stored = Files.exists(file) ? Files.readString(file).strip() : "";
        if (stored.isEmpty()) {
            Files.writeString(
                    file,
                    expected + "\n",
                    StandardOpenOption.CREATE,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.SYNC);
            return;
        }
        BlobServerConfig.checkSetting(
                stored.equals(expected),
                "%s holds \"%s\", but this release, --name and --peer give \"%s\"".formatted(file, stored, expected));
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
