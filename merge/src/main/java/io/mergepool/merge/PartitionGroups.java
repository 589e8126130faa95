package io.mergepool.merge;

import com.google.protobuf.ByteString;
import io.mergepool.format.vector.ColumnBuffer;
import io.mergepool.format.vector.Values;
import io.mergepool.protocol.ScalarValue;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Divides the values of a partition column into a few intervals with about equal row counts. */
final class PartitionGroups {
    private static final int SAMPLE_COUNT = 1024;
    private static final Comparator<ScalarValue> VALUE_ORDER = Comparator.comparingLong(ScalarValue::getLongValue)
            .thenComparing(ScalarValue::getBytesValue, ByteString.unsignedLexicographicalComparator());

    private final boolean isBytes;

    /** The least value of each group but the first. */
    private final List<ScalarValue> boundaries;

    /**
     * Chooses the groups from a sample of the rows at {@code selection[0, rowCount)}. Each partition has its own group if
     * there are at most {@code maxGroupCount}.
     */
    PartitionGroups(ColumnBuffer column, boolean isBytes, int[] selection, int rowCount, int maxGroupCount) {
        this.isBytes = isBytes;
        // A fixed stride could be a multiple of the period in which the partitions repeat.
        List<ScalarValue> sample = new SplittableRandom(rowCount)
                .ints(SAMPLE_COUNT, 0, rowCount)
                .mapToObj(index -> readValue(column, selection[index]))
                .sorted(VALUE_ORDER)
                .toList();
        List<ScalarValue> firstValues = sample.stream().distinct().toList();
        if (firstValues.size() > maxGroupCount) {
            firstValues = IntStream.range(0, maxGroupCount)
                    .mapToObj(groupIndex -> sample.get(groupIndex * SAMPLE_COUNT / maxGroupCount))
                    .distinct()
                    .toList();
        }
        this.boundaries = firstValues.subList(1, firstValues.size());
    }

    private ScalarValue readValue(ColumnBuffer column, int rowIndex) {
        return Values.getScalar(column.getRow(rowIndex, isBytes), 0);
    }

    int getGroupCount() {
        return boundaries.size() + 1;
    }

    int findGroup(ColumnBuffer column, int rowIndex) {
        return Math.abs(Collections.binarySearch(boundaries, readValue(column, rowIndex), VALUE_ORDER) + 1);
    }
}
