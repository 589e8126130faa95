package io.mergepool.query.window;

import com.google.common.math.LongMath;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.query.plan.SortKey;
import io.mergepool.query.plan.WindowCall;
import io.mergepool.query.sort.SortedRows;
import io.mergepool.query.task.TaskGroup;
import io.mergepool.query.vector.RowComparator;
import java.util.List;
import java.util.function.IntFunction;

/** The partitions, peer groups and frames of sorted rows, by position in the order. Read-only once it is built. */
final class WindowFrames {

    private final SortedRows sorted;
    private final List<SortKey> sortKeys;

    /** By position. */
    private final int[] peerGroups;

    /** By peer group, with one more element for the end. */
    private final int[] peerStarts;

    /** By peer group. */
    private final int[] partitions;

    /** By partition, with one more element for the end. */
    private final int[] firstPeerGroups;

    private int peerGroupCount;
    private int partitionCount;

    /** The rows were sorted by {@code partitionKeyCount} keys and then by sortKeys, with their ties counted. Blocks. */
    WindowFrames(SortedRows sorted, int partitionKeyCount, List<SortKey> sortKeys, TaskGroup tasks) {
        this.sorted = sorted;
        this.sortKeys = sortKeys;
        int rowCount = sorted.order().length;
        int peerStartCount = countStarts(sorted.tiedKeyCounts(), partitionKeyCount + sortKeys.size());
        int partitionStartCount = countStarts(sorted.tiedKeyCounts(), partitionKeyCount);
        sorted.memory().reserveBytes(Integer.BYTES * (rowCount + 2L * peerStartCount + partitionStartCount));
        peerGroups = new int[rowCount];
        peerStarts = new int[peerStartCount + 1];
        partitions = new int[peerStartCount];
        firstPeerGroups = new int[partitionStartCount + 1];
        peerStarts[peerStartCount] = rowCount;
        firstPeerGroups[partitionStartCount] = peerStartCount;
        tasks.runRanges(rowCount, 1, _ -> (start, end) -> numberGroups(partitionKeyCount, start, end));
    }

    /** Returns the number of rows that differ from the one before in their first {@code keyCount} keys. */
    private static int countStarts(short[] tiedKeyCounts, int keyCount) {
        int count = Math.min(1, tiedKeyCounts.length);
        for (int position = 1; position < tiedKeyCounts.length; position++) {
            count += (tiedKeyCounts[position] - keyCount) >>> 31;
        }
        return count;
    }

    private void numberGroups(int partitionKeyCount, int start, int end) {
        short[] tiedKeyCounts = sorted.tiedKeyCounts();
        int keyCount = partitionKeyCount + sortKeys.size();
        for (int position = start; position < end; position++) {
            if (position == 0 || tiedKeyCounts[position] < partitionKeyCount) {
                firstPeerGroups[partitionCount++] = peerGroupCount;
            }
            if (position == 0 || tiedKeyCounts[position] < keyCount) {
                partitions[peerGroupCount] = partitionCount - 1;
                peerStarts[peerGroupCount++] = position;
            }
            peerGroups[position] = peerGroupCount - 1;
        }
    }

    int getPeerStart(int position) {
        return peerStarts[peerGroups[position]];
    }

    int getPeerEnd(int position) {
        return peerStarts[peerGroups[position] + 1];
    }

    int getPartitionStart(int position) {
        return peerStarts[firstPeerGroups[partitions[peerGroups[position]]]];
    }

    int getPartitionEnd(int position) {
        return peerStarts[firstPeerGroups[partitions[peerGroups[position]] + 1]];
    }

    int getDenseRank(int position) {
        return peerGroups[position] - firstPeerGroups[partitions[peerGroups[position]]] + 1;
    }

    /** Returns the first position of a row's frame or, if {@code isEnd}, the one after its last. */
    int findBound(WindowCall.FrameBound bound, int position, boolean isEnd) {
        if (bound instanceof WindowCall.FrameBound.Unbounded) {
            return isEnd ? getPartitionEnd(position) : getPartitionStart(position);
        }
        if (bound instanceof WindowCall.FrameBound.Rows rows) {
            return Math.clamp(
                    LongMath.saturatedAdd(rows.offset(), isEnd ? position + 1 : position),
                    getPartitionStart(position),
                    getPartitionEnd(position));
        }
        if (bound instanceof WindowCall.FrameBound.Range range) {
            return searchKey(sorted.rows().columns().get(range.columnIndex()), position, isEnd);
        }
        return isEnd ? getPeerEnd(position) : getPeerStart(position);
    }

    private int searchKey(ColumnVector boundValues, int position, boolean isEnd) {
        RowComparator comparator = new RowComparator(sorted.rows().types(), sortKeys);
        IntFunction<ColumnVector> columns = sorted.rows().columns()::get;
        IntFunction<ColumnVector> boundColumn = _ -> boundValues;
        int low = getPartitionStart(position);
        int high = getPartitionEnd(position);
        while (low < high) {
            int middle = (low + high) >>> 1;
            int order = comparator.compareRows(columns, sorted.order()[middle], boundColumn, sorted.order()[position]);
            if (order < 0 || (order == 0 && isEnd)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
