package io.mergepool.shard.compaction;

import io.mergepool.protocol.FileKind;
import io.mergepool.protocol.FileMetadata;
import java.util.ArrayList;
import java.util.List;

/**
 * The largest inputs of a short job. Such a job mostly waits for the store and needs little memory, so an executor overlaps it
 * with others. The executor checks the memory against the files' page indexes.
 */
final class ShortJobLimit {
    private static final long MAX_BYTES = 24 << 20;
    /** A value takes at least 8 bytes when it is decoded, however well it compresses. */
    private static final long MAX_VALUE_COUNT = 4_000_000;
    /** Base files may compress a thousandfold, and a short job is not preempted. */
    private static final long MAX_LOGICAL_BYTES = 192 << 20;
    /** More delta rows are sorted into temporary runs, which are a second copy. */
    private static final long MAX_DELTA_ROW_COUNT = 250_000;

    private ShortJobLimit() {}

    static boolean areWithinLimit(List<FileMetadata> inputs, int columnCount) {
        long bytes = inputs.stream()
                .mapToLong(file -> Math.max(file.getSizeBytes(), file.getExpandedBytes()))
                .sum();
        return bytes <= MAX_BYTES
                && inputs.stream().mapToLong(FileMetadata::getLogicalBytes).sum() <= MAX_LOGICAL_BYTES
                && KeyRanges.sumRows(inputs) * columnCount <= MAX_VALUE_COUNT
                && KeyRanges.sumRows(KeyRanges.selectFiles(inputs, FileKind.DELTA)) <= MAX_DELTA_ROW_COUNT;
    }

    /** Returns {@code extendedInputs}, which start with {@code inputs}, or else as many of their delta files as fit. */
    static List<FileMetadata> truncateExtension(
            List<FileMetadata> inputs, List<FileMetadata> extendedInputs, int columnCount) {
        if (areWithinLimit(extendedInputs, columnCount)) {
            return extendedInputs;
        }
        int endIndex = inputs.size();
        while (extendedInputs.get(endIndex).getKind() == FileKind.DELTA
                && areWithinLimit(extendedInputs.subList(0, endIndex + 1), columnCount)) {
            endIndex++;
        }
        return new ArrayList<>(extendedInputs.subList(0, endIndex));
    }
}
