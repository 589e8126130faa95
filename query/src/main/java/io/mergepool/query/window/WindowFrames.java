package io.mergepool.query.window;

import com.google.common.math.LongMath;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.query.plan.SortKey;
import io.mergepool.query.plan.WindowCall;
import io.mergepool.query.sort.SortedRows;
import io.mergepool.query.task.TaskGroup;
import io.mergepool.query.vector.RowComparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;

/** The partitions, peer groups and frames of sorted rows, by position in the order. Read-only once it is built. */
final class WindowFrames {
    private static final byte STARTS_PEERS = 1;
    private static final byte STARTS_PARTITION = 2;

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

    /** Blocks until the rows are compared. */
    WindowFrames(SortedRows sorted, List<SortKey> partitionKeys, List<SortKey> sortKeys, TaskGroup tasks) {
        this.sorted = sorted;
        this.sortKeys = sortKeys;
        int[] order = sorted.order();
        sorted.memory().reserveBytes(order.length);
        byte[] boundaries = new byte[order.length];
        AtomicInteger peerStartCount = new AtomicInteger();
        AtomicInteger partitionStartCount = new AtomicInteger();
        IntFunction<ColumnVector> columns = sorted.rows().columns()::get;
        RowComparator partitionOrder = new RowComparator(sorted.rows().types(), partitionKeys);
        RowComparator peerOrder = new RowComparator(sorted.rows().types(), sortKeys);
        tasks.runRanges(order.length, Integer.MAX_VALUE, _ -> (start, end) -> {
            int[] counts = new int[STARTS_PARTITION + 1];
            for (int position = start; position < end; position++) {
                if (position == 0
                        || partitionOrder.compareRows(columns, order[position - 1], columns, order[position]) != 0) {
                    boundaries[position] = STARTS_PARTITION;
                } else if (peerOrder.compareRows(columns, order[position - 1], columns, order[position]) != 0) {
                    boundaries[position] = STARTS_PEERS;
                }
                counts[boundaries[position]]++;
            }
            peerStartCount.addAndGet(counts[STARTS_PEERS] + counts[STARTS_PARTITION]);
            partitionStartCount.addAndGet(counts[STARTS_PARTITION]);
        });
        sorted.memory()
                .reserveBytes(Integer.BYTES * (order.length + 2L * peerStartCount.get() + partitionStartCount.get()));
        peerGroups = new int[order.length];
        peerStarts = new int[peerStartCount.get() + 1];
        partitions = new int[peerStartCount.get()];
        firstPeerGroups = new int[partitionStartCount.get() + 1];
        peerStarts[partitions.length] = order.length;
        firstPeerGroups[partitionStartCount.get()] = partitions.length;
        tasks.runRanges(order.length, 1, _ -> (start, end) -> numberGroups(boundaries, start, end));
    }

    private void numberGroups(byte[] boundaries, int start, int end) {
        for (int position = start; position < end; position++) {
            if (boundaries[position] == STARTS_PARTITION) {
                firstPeerGroups[partitionCount++] = peerGroupCount;
            }
            if (boundaries[position] != 0) {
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
