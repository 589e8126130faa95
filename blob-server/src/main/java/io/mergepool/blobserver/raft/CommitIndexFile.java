package io.mergepool.blobserver.raft;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The index of a single server's last acknowledged log entry. Ratis takes a truncated, zeroed or missing last segment for the
 * end of the log, and no other server could report the entries. The file is written after the entry is durable, so it is a
 * valid lower bound without a sync. Thread-safe.
 */
final class CommitIndexFile {
    /** The index and its bitwise complement. */
    private static final int FILE_BYTES = 2 * Long.BYTES;

    private final Path file;

    CommitIndexFile(Path dataDirectory) {
        this.file = dataDirectory.resolve("commit-index");
    }

    /** Throws if a later entry than {@code lastEntryIndex} was acknowledged. A missing or damaged file proves nothing. */
    synchronized void checkLogEnd(long lastEntryIndex) throws IOException {
        if (!Files.exists(file) || Files.size(file) < FILE_BYTES) {
            return;
        }
        ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file));
        long commitIndex = content.getLong();
        if (content.getLong() == ~commitIndex && commitIndex > lastEntryIndex) {
            throw new IOException("Acknowledged log entries are missing: lastEntryIndex=%d, but %s has commitIndex=%d"
                    .formatted(lastEntryIndex, file, commitIndex));
        }
    }

    /** The entry at {@code commitIndex} must be durable. */
    synchronized void writeIndex(long commitIndex) throws IOException {
        try (RandomAccessFile output = new RandomAccessFile(file.toFile(), "rw")) {
            output.write(ByteBuffer.allocate(FILE_BYTES)
                    .putLong(commitIndex)
                    .putLong(~commitIndex)
                    .array());
        }
    }
}
