package io.mergepool.shard.write;

/**
 * An amount of backlog, or a change of one, in the three units of {@link BacklogBound}.
 *
 * @param bytes the estimated heap size of the rows
 */
record BacklogSize(long rowCount, long bytes, long fileCount) {
    static final BacklogSize ZERO = new BacklogSize(0, 0, 0);

    enum Unit {
        ROWS,
        BYTES,
        FILES
    }

    long getAmount(Unit unit) {
        return switch (unit) {
            case ROWS -> rowCount;
            case BYTES -> bytes;
            case FILES -> fileCount;
        };
    }

    BacklogSize addSize(BacklogSize other) {
        return new BacklogSize(rowCount + other.rowCount, bytes + other.bytes, fileCount + other.fileCount);
    }

    BacklogSize subtractSize(BacklogSize other) {
        return new BacklogSize(rowCount - other.rowCount, bytes - other.bytes, fileCount - other.fileCount);
    }

    BacklogSize limitSize(BacklogSize limit) {
        return new BacklogSize(
                Math.min(rowCount, limit.rowCount), Math.min(bytes, limit.bytes), Math.min(fileCount, limit.fileCount));
    }
}
