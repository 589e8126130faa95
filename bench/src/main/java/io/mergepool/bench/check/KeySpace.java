package io.mergepool.bench.check;

import io.mergepool.bench.workload.ColumnSpecification;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The primary key order and the zone maps of the indexes in [0, keyCount). Thread-safe. */
final class KeySpace {
    static final int BLOCK_BITS = 11;

    private final List<ColumnSpecification> keyColumns;
    private final int[] sortedIndexes;
    private final Map<String, long[]> zoneMaps = new ConcurrentHashMap<>();

    KeySpace(List<ColumnSpecification> keyColumns, int keyCount) {
        this.keyColumns = keyColumns;
        long[] entries = new long[keyCount];
        Arrays.parallelSetAll(entries, index -> index);
        sortEntries(entries, 0, keyCount, 0);
        sortedIndexes = new int[keyCount];
        Arrays.parallelSetAll(sortedIndexes, rank -> (int) entries[rank]);
    }

    int getKeyCount() {
        return sortedIndexes.length;
    }

    int getBlockCount() {
        return Math.ceilDiv(sortedIndexes.length, 1 << BLOCK_BITS);
    }

    int getIndexAtRank(int rank) {
        return sortedIndexes[rank];
    }

    /** Returns the number of keys below the key of {@code index}. */
    int findRank(int index) {
        int low = 0;
        int high = sortedIndexes.length;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (compareKeys(sortedIndexes[middle], index) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** For a column with the key generator, returns the codes of the lowest and highest value of each block. */
    long[] getZoneMap(ColumnSpecification column) {
        return zoneMaps.computeIfAbsent(column.name(), _ -> {
            long[] bounds = new long[2 * getBlockCount()];
            for (int index = 0; index < sortedIndexes.length; index++) {
                int offset = 2 * (index >>> BLOCK_BITS);
                boolean isFirst = index % (1 << BLOCK_BITS) == 0;
                long code = column.computeCode(0, index, 0);
                if (isFirst || column.getDomain().compareCodes(code, bounds[offset]) < 0) {
                    bounds[offset] = code;
                }
                if (isFirst || column.getDomain().compareCodes(code, bounds[offset + 1]) > 0) {
                    bounds[offset + 1] = code;
                }
            }
            return bounds;
        });
    }

    private int compareKeys(int leftIndex, int rightIndex) {
        for (ColumnSpecification column : keyColumns) {
            int comparison = Long.compare(column.computeSortKey(leftIndex), column.computeSortKey(rightIndex));
            if (comparison != 0) {
                return comparison;
            }
        }
        return 0;
    }

    /** Sorts by 32-bit word {@code wordIndex} of the key, held above the index in each entry, then by later words. */
    private void sortEntries(long[] entries, int start, int end, int wordIndex) {
        if (wordIndex == 2 * keyColumns.size()) {
            throw new IllegalArgumentException(
                    "The workload's primary_key is not unique: indexes %d and %d have one key"
                            .formatted((int) entries[start], (int) entries[start + 1]));
        }
        ColumnSpecification column = keyColumns.get(wordIndex / 2);
        for (int position = start; position < end; position++) {
            int index = (int) entries[position];
            long sortKey = column.computeSortKey(index);
            entries[position] = (wordIndex % 2 == 0 ? sortKey & (-1L << 32) : (sortKey << 32) ^ Long.MIN_VALUE) | index;
        }
        Arrays.parallelSort(entries, start, end);
        int runStart = start;
        for (int position = start + 1; position <= end; position++) {
            if (position == end || entries[position] >> 32 != entries[runStart] >> 32) {
                if (position - runStart > 1) {
                    sortEntries(entries, runStart, position, wordIndex + 1);
                }
                runStart = position;
            }
        }
    }
}
