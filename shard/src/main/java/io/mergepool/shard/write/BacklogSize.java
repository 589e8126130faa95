package io.mergepool.shard.write;

/**
 * An amount of backlog, or a change of one, in the three units of {@link BacklogBound} and in file metadata.
 *
 * @param bytes the estimated heap size of the rows
 * @param metadataBytes the heap size of the open base files, and the most that the page keys of the rows add to it
 */
record BacklogSize(long rowCount, long bytes, long fileCount, long metadataBytes) {
    static final BacklogSize ZERO = new BacklogSize(0, 0, 0);

    BacklogSize(long rowCount, long bytes, long fileCount) {
        this(rowCount, bytes, fileCount, 0);
    }

    enum Unit {
        ROWS,
        BYTES,
        FILES,
        METADATA
    }

    long getAmount(Unit unit) {
        return switch (unit) {
            case ROWS -> rowCount;
            case BYTES -> bytes;
            case FILES -> fileCount;
            case METADATA -> metadataBytes;
        };
    }

    BacklogSize addSize(BacklogSize other) {
        return new BacklogSize(
                rowCount + other.rowCount,
                bytes + other.bytes,
                fileCount + other.fileCount,
                metadataBytes + other.metadataBytes);
    }

    BacklogSize subtractSize(BacklogSize other) {
        return new BacklogSize(
                rowCount - other.rowCount,
                bytes - other.bytes,
                fileCount - other.fileCount,
                metadataBytes - other.metadataBytes);
    }

    BacklogSize computeMaximum(BacklogSize other) {
        return addSize(other).subtractSize(limitSize(other));
    }

    BacklogSize limitSize(BacklogSize limit) {
        return new BacklogSize(
                Math.min(rowCount, limit.rowCount),
                Math.min(bytes, limit.bytes),
                Math.min(fileCount, limit.fileCount),
                Math.min(metadataBytes, limit.metadataBytes));
    }
}
