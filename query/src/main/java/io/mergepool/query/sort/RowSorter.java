package io.mergepool.query.sort;

import com.google.common.primitives.Shorts;
import io.mergepool.format.ColumnType;
import io.mergepool.format.encoding.Bytes;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.pipeline.RowStore;
import io.mergepool.query.plan.SortKey;
import io.mergepool.query.task.Task;
import io.mergepool.query.task.TaskGroup;
import io.mergepool.storage.column.ValueOrder;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Orders the rows of a {@link RowStore} with a most-significant-digit radix sort. It compares one 64-bit word of the
 * keys at a time, and loads the next word only for rows that tie. Large ranges are divided in rounds, in parallel.
 */
public final class RowSorter {
    /** Two arrays of words and two of rows. */
    static final int BYTES_PER_ROW = 24;

    private static final int MAX_INSERTION_SORT_ROW_COUNT = 24;
    private static final int MAX_RADIX_BITS = 11;
    private static final int STEP_ROW_COUNT = 1 << 14;

    /** A worker finishes a smaller range by itself. The parts of a larger one go to the next round. */
    private static final int MIN_SHARED_ROW_COUNT = 1 << 15;

    /** A word of text has this many bytes, followed by the remaining length up to one more than that. */
    private static final int TEXT_BYTES_PER_WORD = 7;

    private static final int NULL_FLAG_OFFSET = -1;

    /**
     * The positions [start, end), whose rows tie up to a word.
     *
     * @param byteOffset the word's offset in the value of the key, or NULL_FLAG_OFFSET
     */
    private record Range(int start, int end, int keyIndex, int byteOffset, boolean isLoaded) {}

    private enum Phase {
        MEASURE,
        COUNT,
        SCATTER,
        COPY_BACK
    }

    private final RowStore rows;
    private final List<SortKey> keys;
    private final int[] order;
    private final long[] words;

    /** By position: the number of leading keys in which the row equals the one before. Empty if not needed. */
    private final short[] tiedKeyCounts;

    private final int[] scatteredOrder;
    private final long[] scatteredWords;

    private RowSorter(RowStore rows, List<SortKey> keys, short[] tiedKeyCounts) {
        this.tiedKeyCounts = tiedKeyCounts;
        this.rows = rows;
        this.keys = keys;
        order = new int[rows.rowCount()];
        for (int index = 0; index < order.length; index++) {
            order[index] = index;
        }
        words = new long[order.length];
        scatteredOrder = new int[order.length];
        scatteredWords = new long[order.length];
    }

    /** Returns the row indexes in order, reserved from {@code memory}. Rows that tie keep their order. Blocks. */
    public static int[] sortRows(
            RowStore rows, List<SortKey> keys, short[] tiedKeyCounts, MemoryReservation memory, TaskGroup tasks) {
        memory.reserveBytes((long) BYTES_PER_ROW * rows.rowCount());
        RowSorter sorter = new RowSorter(rows, keys, tiedKeyCounts);
        Queue<Range> nextRanges = new ConcurrentLinkedQueue<>();
        sorter.addKeyRange(0, rows.rowCount(), 0, nextRanges);
        while (!nextRanges.isEmpty()) {
            Queue<Range> ranges = new ConcurrentLinkedQueue<>(nextRanges);
            nextRanges.clear();
            long rowCount = ranges.stream()
                    .mapToLong(range -> (long) range.end - range.start)
                    .sum();
            tasks.runTasks(
                    Math.min(ranges.size(), tasks.computeWorkerCount(rowCount)),
                    rowCount,
                    _ -> sorter.new SortTask(ranges, nextRanges));
        }
        memory.releaseBytes((long) (BYTES_PER_ROW - Integer.BYTES) * rows.rowCount());
        return sorter.order;
    }

    /** Like {@link #sortRows}, for a few rows on the calling thread. */
    static int[] sortFewRows(RowStore rows, List<SortKey> keys) {
        RowSorter sorter = new RowSorter(rows, keys, new short[0]);
        Queue<Range> ranges = new ArrayDeque<>();
        sorter.addKeyRange(0, rows.rowCount(), 0, ranges);
        Task task = sorter.new SortTask(ranges, ranges);
        boolean hasRanges = true;
        while (hasRanges) {
            hasRanges = task.runStep();
        }
        return sorter.order;
    }

    private ColumnVector getColumn(int keyIndex) {
        return rows.columns().get(keys.get(keyIndex).columnIndex());
    }

    private void addKeyRange(int start, int end, int keyIndex, Queue<Range> target) {
        if (end - start > 1 && tiedKeyCounts.length > 0) {
            Arrays.fill(tiedKeyCounts, start + 1, end, Shorts.checkedCast(keyIndex));
        }
        if (end - start > 1 && keyIndex < keys.size()) {
            target.add(
                    new Range(start, end, keyIndex, getColumn(keyIndex).nulls() == null ? 0 : NULL_FLAG_OFFSET, false));
        }
    }

    /** Continues with the next word for the positions [start, end) of {@code range}, whose words are equal. */
    private void addTiedRange(Range range, int start, int end, Queue<Range> target) {
        ColumnVector column = getColumn(range.keyIndex);
        if (range.byteOffset == NULL_FLAG_OFFSET && !column.isNull(order[start])) {
            target.add(new Range(start, end, range.keyIndex, 0, false));
        } else if (range.byteOffset != NULL_FLAG_OFFSET
                && column instanceof BytesVector strings
                && strings.getEnd(order[start]) - strings.getStart(order[start]) - range.byteOffset
                        > TEXT_BYTES_PER_WORD) {
            target.add(new Range(start, end, range.keyIndex, range.byteOffset + TEXT_BYTES_PER_WORD, false));
        } else {
            addKeyRange(start, end, range.keyIndex + 1, target);
        }
    }

    /** Stores words whose signed order is that of the key. */
    private void loadWords(Range range, int start, int end) {
        SortKey key = keys.get(range.keyIndex);
        ColumnVector column = getColumn(range.keyIndex);
        ColumnType type = rows.types().get(key.columnIndex());
        long inversion = key.isDescending() ? -1 : 0;
        if (range.byteOffset == NULL_FLAG_OFFSET) {
            for (int index = start; index < end; index++) {
                words[index] = column.isNull(order[index]) == key.isNullFirst() ? 0 : 1;
            }
        } else if (column instanceof BytesVector strings) {
            // The first byte of a wide decimal is signed, and every other byte is not.
            long signBit = type.isWideDecimal() && range.byteOffset == 0 ? 0 : Long.MIN_VALUE;
            for (int index = start; index < end; index++) {
                int position = strings.getStart(order[index]) + range.byteOffset;
                int length = strings.getEnd(order[index]) - position;
                long prefix = Long.reverseBytes(
                        Bytes.getPaddedLong(strings.data(), position, Math.min(length, TEXT_BYTES_PER_WORD)));
                words[index] = (prefix | Math.min(length, TEXT_BYTES_PER_WORD + 1)) ^ signBit ^ inversion;
            }
        } else {
            long[] values = ((LongVector) column).values();
            boolean isDouble = type.kind() == TypeKind.DOUBLE;
            for (int index = start; index < end; index++) {
                words[index] = ValueOrder.toSortKey(values[order[index]], isDouble) ^ inversion;
            }
        }
    }

    private final class SortTask implements Task {
        private final Queue<Range> sharedRanges;
        private final Queue<Range> nextRoundRanges;
        private final Queue<Range> ownRanges = Collections.asLifoQueue(new ArrayDeque<>());
        private final int[] positions = new int[Math.min(1 << MAX_RADIX_BITS, 2 * order.length) + 1];

        // The state of the pass over one range.
        private @Nullable Range range;
        private Phase phase = Phase.MEASURE;
        private int cursor;
        private long minWord;
        private long maxWord;
        private int shift;
        private int bucketCount;

        SortTask(Queue<Range> sharedRanges, Queue<Range> nextRoundRanges) {
            this.sharedRanges = sharedRanges;
            this.nextRoundRanges = nextRoundRanges;
        }

        @Override
        public boolean runStep() {
            for (int rowCount = 0; rowCount < STEP_ROW_COUNT; ) {
                if (range == null) {
                    range = ownRanges.isEmpty() ? sharedRanges.poll() : ownRanges.poll();
                    if (range == null) {
                        return false;
                    }
                    phase = Phase.MEASURE;
                    cursor = range.start;
                    minWord = Long.MAX_VALUE;
                    maxWord = Long.MIN_VALUE;
                }
                rowCount += advancePass(range);
            }
            return true;
        }

        /** Applies the phase to the next rows of the range, and returns their number. */
        private int advancePass(Range current) {
            int start = cursor;
            int end = Math.min(current.end, start + STEP_ROW_COUNT);
            switch (phase) {
                case MEASURE -> measureWords(current, start, end);
                case COUNT -> countWords(start, end);
                case SCATTER -> scatterRows(start, end);
                case COPY_BACK -> {
                    System.arraycopy(scatteredOrder, start, order, start, end - start);
                    System.arraycopy(scatteredWords, start, words, start, end - start);
                }
            }
            cursor = end == current.end ? current.start : end;
            if (end == current.end) {
                finishPhase(current);
            }
            return end - start;
        }

        private void measureWords(Range current, int start, int end) {
            if (!current.isLoaded) {
                loadWords(current, start, end);
            }
            long least = minWord;
            long greatest = maxWord;
            for (int index = start; index < end; index++) {
                least = Math.min(least, words[index]);
                greatest = Math.max(greatest, words[index]);
            }
            minWord = least;
            maxWord = greatest;
        }

        private void countWords(int start, int end) {
            for (int index = start; index < end; index++) {
                positions[1 + (int) ((words[index] - minWord) >>> shift)]++;
            }
        }

        private void scatterRows(int start, int end) {
            for (int index = start; index < end; index++) {
                int position = positions[(int) ((words[index] - minWord) >>> shift)]++;
                scatteredWords[position] = words[index];
                scatteredOrder[position] = order[index];
            }
        }

        private void finishPhase(Range current) {
            int rowCount = current.end - current.start;
            switch (phase) {
                case MEASURE -> {
                    if (minWord == maxWord) {
                        addTiedRange(current, current.start, current.end, ownRanges);
                        range = null;
                    } else if (rowCount <= MAX_INSERTION_SORT_ROW_COUNT) {
                        sortByInsertion(current, current.start, current.end);
                        range = null;
                    } else {
                        int radixBits =
                                Math.min(MAX_RADIX_BITS, Integer.SIZE - 1 - Integer.numberOfLeadingZeros(rowCount));
                        shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(maxWord - minWord) - radixBits);
                        bucketCount = (int) ((maxWord - minWord) >>> shift) + 1;
                        Arrays.fill(positions, 0, bucketCount + 1, 0);
                        phase = Phase.COUNT;
                    }
                }
                case COUNT -> {
                    positions[0] = current.start;
                    for (int bucket = 0; bucket < bucketCount; bucket++) {
                        positions[bucket + 1] += positions[bucket];
                    }
                    phase = Phase.SCATTER;
                }
                case SCATTER -> phase = Phase.COPY_BACK;
                case COPY_BACK -> {
                    addBuckets(current, rowCount >= MIN_SHARED_ROW_COUNT ? nextRoundRanges : ownRanges);
                    range = null;
                }
            }
        }

        private void addBuckets(Range current, Queue<Range> target) {
            for (int bucket = 0, start = current.start; bucket < bucketCount; start = positions[bucket++]) {
                int end = positions[bucket];
                if (end - start > 1 && shift == 0) {
                    addTiedRange(current, start, end, target);
                } else if (end - start > MAX_INSERTION_SORT_ROW_COUNT) {
                    target.add(new Range(start, end, current.keyIndex, current.byteOffset, true));
                } else if (end - start > 1) {
                    sortByInsertion(current, start, end);
                }
            }
        }

        private void sortByInsertion(Range current, int start, int end) {
            for (int index = start + 1; index < end; index++) {
                long word = words[index];
                int row = order[index];
                int position = index;
                for (; position > start && words[position - 1] > word; position--) {
                    words[position] = words[position - 1];
                    order[position] = order[position - 1];
                }
                words[position] = word;
                order[position] = row;
            }
            for (int tieStart = start, index = start + 1; index <= end; index++) {
                if (index == end || words[index] != words[tieStart]) {
                    if (index - tieStart > 1) {
                        addTiedRange(current, tieStart, index, ownRanges);
                    }
                    tieStart = index;
                }
            }
        }
    }
}
