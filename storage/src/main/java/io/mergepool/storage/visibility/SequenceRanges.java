package io.mergepool.storage.visibility;

import com.google.common.base.Preconditions;
import io.mergepool.protocol.FileKind;
import io.mergepool.protocol.FileMetadata;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.LongStream;

/** An immutable set of sequences, as ascending disjoint ranges. */
public final class SequenceRanges {
    public static final SequenceRanges EMPTY = new SequenceRanges(new long[0]);

    /** The inclusive start and exclusive end of each range. */
    private final long[] bounds;

    private SequenceRanges(long[] bounds) {
        this.bounds = bounds;
    }

    /** Returns the sequences of the delta files among {@code files}. */
    public static SequenceRanges fromDeltaFiles(List<FileMetadata> files) {
        SequenceRanges ranges = EMPTY;
        for (FileMetadata file : sortDeltaFiles(files)) {
            ranges = ranges.appendRange(file.getMinSequence(), file.getMaxSequence() + 1);
        }
        return ranges;
    }

    /** Returns the delta files among {@code files} in sequence order. */
    public static List<FileMetadata> sortDeltaFiles(List<FileMetadata> files) {
        return files.stream()
                .filter(file -> file.getKind() == FileKind.DELTA)
                .sorted(Comparator.comparingLong(FileMetadata::getMinSequence))
                .toList();
    }

    public int getRangeCount() {
        return bounds.length / 2;
    }

    public long getStart(int rangeIndex) {
        return bounds[2 * rangeIndex];
    }

    public long getEnd(int rangeIndex) {
        return bounds[2 * rangeIndex + 1];
    }

    public long countSequences() {
        long count = 0;
        for (int rangeIndex = 0; rangeIndex < getRangeCount(); rangeIndex++) {
            count += getEnd(rangeIndex) - getStart(rangeIndex);
        }
        return count;
    }

    /** Returns the sequences that are in [start, end). */
    public SequenceRanges intersectRange(long start, long end) {
        long[] newBounds = new long[bounds.length];
        int boundCount = 0;
        for (int rangeIndex = 0; rangeIndex < getRangeCount(); rangeIndex++) {
            newBounds[boundCount] = Math.max(start, getStart(rangeIndex));
            newBounds[boundCount + 1] = Math.min(end, getEnd(rangeIndex));
            boundCount += newBounds[boundCount] < newBounds[boundCount + 1] ? 2 : 0;
        }
        return new SequenceRanges(Arrays.copyOf(newBounds, boundCount));
    }

    /** Returns whether every sequence in [start, end) is in this set. */
    public boolean containsRange(long start, long end) {
        return intersectRange(start, end).countSequences() == end - start;
    }

    public boolean containsSequence(long sequence) {
        // The sign bit holds the parity of the bounds above sequence.
        long parity = 0;
        for (int index = 0; index < bounds.length; index += 2) {
            parity ^= (sequence - bounds[index]) ^ (sequence - bounds[index + 1]);
        }
        return parity < 0;
    }

    /** Adds [start, end), which must not precede any sequence of this set. */
    public SequenceRanges appendRange(long start, long end) {
        long previousEnd = bounds.length == 0 ? -1 : bounds[bounds.length - 1];
        Preconditions.checkArgument(
                start >= previousEnd, "Sequence %s is below the next sequence, %s", start, previousEnd);
        long[] newBounds = Arrays.copyOf(bounds, bounds.length + (start == previousEnd ? 0 : 2));
        if (start != previousEnd) {
            newBounds[bounds.length] = start;
        }
        newBounds[newBounds.length - 1] = end;
        return new SequenceRanges(newBounds);
    }

    /** Returns this set without {@code subset}, and fails unless this set contains it. */
    public SequenceRanges removeRanges(SequenceRanges subset) {
        // The bounds of a symmetric difference are those that occur in exactly one of the two sets.
        TreeSet<Long> newBounds = new TreeSet<>();
        LongStream.concat(Arrays.stream(bounds), Arrays.stream(subset.bounds)).forEach(bound -> {
            if (!newBounds.add(bound)) {
                newBounds.remove(bound);
            }
        });
        SequenceRanges result =
                new SequenceRanges(newBounds.stream().mapToLong(Long::longValue).toArray());
        Preconditions.checkArgument(
                result.countSequences() == countSequences() - subset.countSequences(),
                "Sequences %s are not all among the in-memory sequences %s",
                subset,
                this);
        return result;
    }

    @Override
    public String toString() {
        return Arrays.toString(bounds);
    }
}
