package io.mergepool.storage.index;

import io.mergepool.format.key.Keys;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.storage.file.BaseFile;
import io.mergepool.storage.file.SortedRun;
import io.mergepool.storage.visibility.RowReference;
import io.mergepool.storage.visibility.SequenceRanges;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds the visible base file rows of a batch of keys. The cost is cache misses, so each step runs over a group of keys
 * in a loop with few data-dependent branches, in which the processor overlaps the misses.
 */
public final class KeyResolver {
    /** One bit of a word for each key. */
    private static final int GROUP_SIZE = Long.SIZE;

    private final List<SortedRun> runs;
    private final BytesVector keys;
    private final long[] hashes;
    private final @Nullable RowReference[] rows;
    private final KeyPagePrefetch remotePages = new KeyPagePrefetch();

    // By position in the group of keys that is being searched.
    private final int[] keyIndexes = new int[GROUP_SIZE];
    private final SortedRun[] keyRuns = new SortedRun[GROUP_SIZE];
    private final int[] runPages = new int[GROUP_SIZE];
    private final @Nullable KeyPage[] pages = new KeyPage[GROUP_SIZE];
    private final long[] probes = new long[GROUP_SIZE];
    private final int[] slots = new int[GROUP_SIZE];
    private final int[] rowIndexes = new int[GROUP_SIZE];

    private KeyResolver(List<SortedRun> runs, BytesVector keys, long[] hashes, @Nullable RowReference[] rows) {
        this.runs = runs;
        this.keys = keys;
        this.hashes = hashes;
        this.rows = rows;
    }

    /**
     * Returns, for each key whose index satisfies {@code isSelected}, its row in {@code runs} that is visible now.
     *
     * @param getSequenceHint returns for a key's index a {@link SequenceHints hint}, whose run is searched first
     */
    public static @Nullable RowReference[] findVisibleRows(
            List<SortedRun> runs,
            BytesVector keys,
            long[] hashes,
            IntPredicate isSelected,
            IntToLongFunction getSequenceHint) {
        @Nullable RowReference[] rows = new RowReference[hashes.length];
        int[] pendingKeys = new int[hashes.length];
        int count = 0;
        for (int keyIndex = 0; keyIndex < hashes.length; keyIndex++) {
            pendingKeys[count] = keyIndex;
            count += isSelected.test(keyIndex) ? 1 : 0;
        }
        if (count > 0 && !runs.isEmpty()) {
            new KeyResolver(runs, keys, hashes, rows).resolveKeys(pendingKeys, count, getSequenceHint);
        }
        return rows;
    }

    private void resolveKeys(int[] pendingKeys, int keyCount, IntToLongFunction getSequenceHint) {
        int count = removeKeysAboveRuns(pendingKeys, keyCount);
        int[] firstRuns = chooseFirstRuns(pendingKeys, count, getSequenceHint);
        // Step 0 searches each key's first run, and the later steps its other runs in order.
        for (int step = 0; step < runs.size() && count > 0; step++) {
            int remainingCount = 0;
            for (int start = 0; start < count; start += GROUP_SIZE) {
                int groupSize = Math.min(GROUP_SIZE, count - start);
                for (int position = 0; position < groupSize; position++) {
                    int firstRun = firstRuns[start + position];
                    keyIndexes[position] = pendingKeys[start + position];
                    keyRuns[position] = runs.get(step == 0 ? firstRun : step - ((step - 1 - firstRun) >>> 31));
                }
                prefetchRows(groupSize);
                long foundBits = findRows(groupSize);
                for (int position = 0; position < groupSize; position++) {
                    pendingKeys[remainingCount] = pendingKeys[start + position];
                    firstRuns[remainingCount] = firstRuns[start + position];
                    remainingCount += (int) (~foundBits >>> position) & 1;
                }
            }
            count = remainingCount;
        }
    }

    /** Saves the new keys of a table with ascending keys from being searched in every run. */
    private int removeKeysAboveRuns(int[] pendingKeys, int count) {
        byte[] maxKey = new byte[0];
        for (SortedRun run : runs) {
            byte[] key = run.files.getLast().maxKey;
            maxKey = Arrays.compareUnsigned(key, maxKey) > 0 ? key : maxKey;
        }
        int remainingCount = 0;
        for (int index = 0; index < count; index++) {
            int keyIndex = pendingKeys[index];
            pendingKeys[remainingCount] = keyIndex;
            remainingCount += ~Keys.compare(
                            maxKey, 0, maxKey.length, keys.data(), getKeyStart(keyIndex), getKeyStart(keyIndex + 1))
                    >>> 31;
        }
        return remainingCount;
    }

    /** Returns for each key the newest run that has rows of its hinted sequence, or else the oldest run. */
    private int[] chooseFirstRuns(int[] pendingKeys, int count, IntToLongFunction getSequenceHint) {
        int[] firstRuns = new int[count];
        if (runs.size() > 1) {
            long[] hints = new long[count];
            for (int index = 0; index < count; index++) {
                hints[index] = getSequenceHint.applyAsLong(pendingKeys[index]);
            }
            Arrays.fill(firstRuns, runs.size() - 1);
            for (int runIndex = runs.size() - 2; runIndex >= 0; runIndex--) {
                SequenceRanges runHints = runs.get(runIndex).sequenceHints;
                for (int index = 0; index < count; index++) {
                    firstRuns[index] -=
                            (firstRuns[index] - runIndex) & (runHints.containsSequence(hints[index]) ? -1 : 0);
                }
            }
        }
        return firstRuns;
    }

    private int getKeyStart(int keyIndex) {
        return keys.offsets()[keyIndex];
    }

    private void prefetchRows(int count) {
        for (int position = 0; position < count; position++) {
            int keyIndex = keyIndexes[position];
            runPages[position] =
                    keyRuns[position].findPage(keys.data(), getKeyStart(keyIndex), getKeyStart(keyIndex + 1));
        }
        for (int position = 0; position < count; position++) {
            int runPage = runPages[position];
            pages[position] = runPage < 0 ? null : keyRuns[position].getCachedKeyPage(runPage);
        }
        for (int position = 0; position < count; position++) {
            KeyPage page = pages[position];
            int keyIndex = keyIndexes[position];
            if (page != null) {
                probes[position] = page.computeProbe(
                        keys.data(), getKeyStart(keyIndex), getKeyStart(keyIndex + 1), hashes[keyIndex]);
            } else if (runPages[position] >= 0) {
                remotePages.addSearch(
                        keyRuns[position],
                        runPages[position],
                        keys.data(),
                        getKeyStart(keyIndex),
                        getKeyStart(keyIndex + 1));
            }
        }
        remotePages.requestPages();
        for (int position = 0; position < count; position++) {
            KeyPage page = pages[position];
            slots[position] = page == null ? 0 : page.readSlot(probes[position]);
        }
        long sum = 0;
        for (int position = 0; position < count; position++) {
            KeyPage page = pages[position];
            sum += page == null ? 0 : page.touchKey(slots[position], probes[position]);
        }
        Keys.keepLoads(sum);
    }

    /** Stores the visible rows that the keys have in their runs, and returns a bit for each such position. */
    private long findRows(int count) {
        for (int position = 0; position < count; position++) {
            int keyIndex = keyIndexes[position];
            int start = getKeyStart(keyIndex);
            int end = getKeyStart(keyIndex + 1);
            KeyPage page = pages[position];
            if (page == null) {
                RowReference row =
                        keyRuns[position].findRow(runPages[position], keys.data(), start, end, hashes[keyIndex]);
                rowIndexes[position] = row == null ? -1 : row.rowIndex();
            } else {
                int rowInPage = page.findRow(keys.data(), start, end, probes[position]);
                rowIndexes[position] = (page.startRow + rowInPage) | (rowInPage >> 31);
            }
        }
        long visibleBits = 0;
        for (int position = 0; position < count; position++) {
            int rowIndex = rowIndexes[position];
            BaseFile file = keyRuns[position].getFile(Math.max(0, runPages[position]));
            visibleBits |= (file.visibleBits[Math.max(0, rowIndex) >>> 6] >>> rowIndex & ~rowIndex >>> 31) << position;
        }
        for (long bits = visibleBits; bits != 0; bits &= bits - 1) {
            int position = Long.numberOfTrailingZeros(bits);
            rows[keyIndexes[position]] =
                    new RowReference(keyRuns[position].getFile(runPages[position]), rowIndexes[position]);
        }
        return visibleBits;
    }
}
