package io.mergepool.shard.write;

import java.util.List;
import java.util.function.ToLongFunction;

/**
 * An amount of backlog, or a change of one, in the three units of {@link BacklogBound} and in file metadata.
 *
 * @param bytes the estimated heap size of the rows
 * @param metadataBytes the heap size of the open base files, and the most that the page keys of the rows add to it
 */
record BacklogSize(long rowCount, long bytes, long fileCount, long metadataBytes) {
    static final BacklogSize ZERO = new BacklogSize(0, 0, 0);

    /** The units that a write adds to, and that its merge frees. */
    static final List<Unit> WRITTEN_UNITS = List.of(Unit.ROWS, Unit.BYTES);

    BacklogSize(long rowCount, long bytes, long fileCount) {
        this(rowCount, bytes, fileCount, 0);
    }

    enum Unit {
        ROWS,
        BYTES,
        FILES,
        METADATA
    }

    static BacklogSize createSize(ToLongFunction<Unit> getAmount) {
        return new BacklogSize(
                getAmount.applyAsLong(Unit.ROWS),
                getAmount.applyAsLong(Unit.BYTES),
                getAmount.applyAsLong(Unit.FILES),
                getAmount.applyAsLong(Unit.METADATA));
    }

    /** Returns the fraction of the rows or bytes of {@code limit}, whichever is higher. */
    double computeFraction(BacklogSize limit) {
        return Math.max((double) rowCount / limit.rowCount, (double) bytes / limit.bytes);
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
