package io.mergepool.blobserver.raft;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;

/**
 * The index of the last log entry that this server knows to be committed. Ratis takes a truncated, zeroed or missing last
 * segment for the end of the log. The file is written after the entry is durable, so it is a valid lower bound without a sync.
 * Thread-safe.
 */
final class CommitIndexFile {
    /** The index and its bitwise complement. */
    private static final int FILE_BYTES = 2 * Long.BYTES;

    private final Path file;

    CommitIndexFile(Path dataDirectory) {
        this.file = dataDirectory.resolve("commit-index");
    }

    /** Returns an empty result if the file is missing or damaged. */
    synchronized OptionalLong readIndex() throws IOException {
        if (!Files.exists(file) || Files.size(file) < FILE_BYTES) {
            return OptionalLong.empty();
        }
        ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file));
        long commitIndex = content.getLong();
        return content.getLong() == ~commitIndex ? OptionalLong.of(commitIndex) : OptionalLong.empty();
    }

    /** Throws if a later entry than {@code lastEntryIndex} was acknowledged. */
    void checkLogEnd(long lastEntryIndex) throws IOException {
        long commitIndex = readIndex().orElse(lastEntryIndex);
        if (commitIndex > lastEntryIndex) {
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
