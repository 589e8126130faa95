package io.mergepool.storage.index;

import io.mergepool.format.index.KeyBloomFilter;
import io.mergepool.format.index.KeyIndexPage;
import io.mergepool.format.key.Keys;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.storage.cache.MemoryPrefetch;
import io.mergepool.storage.file.BaseFile;
import io.mergepool.storage.file.SortedRun;
import io.mergepool.storage.visibility.RowReference;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the visible base file rows of a batch of keys, from the newest run to the oldest. The cost is cache misses, so
 * each step runs over a group of keys in a short loop, in which the processor overlaps them. Keys in ascending order
 * cost less, because those of one page share its directory search and its filter.
 */
public final class KeyResolver {
    private static final int GROUP_SIZE = Long.SIZE;

    /** A page that may have the key with the index keyIndex, and that was not searched. */
    public record SkippedSearch(int keyIndex, BaseFile file, int pageIndex) {}

    /**
     * The outcome of searching a batch of keys.
     *
     * @param rows for each key, the row that has it and was visible, if one was found
     * @param skippedSearches those of the keys for which none was found
     */
    @SuppressWarnings("ArrayRecordComponent")
    public record Result(@Nullable RowReference[] rows, List<SkippedSearch> skippedSearches) {}

    private final BytesVector keys;
    private final boolean mayBlock;
    private final boolean findsHiddenRows;
    private final boolean isAscending;
    private final Result result;
    private final KeyIndexCursor cursor = new KeyIndexCursor();
    private final MemoryPrefetch prefetch = new MemoryPrefetch();
    private final long[] hashes;
    /** The indexes of the keys without a row so far. */
    private final int[] remainingKeys;

    private int remainingCount;

    // By position in the group of keys that is being searched.
    private final int[] keyIndexes = new int[GROUP_SIZE];
    private final long[] groupHashes = new long[GROUP_SIZE];
    private final int[] runPages = new int[GROUP_SIZE];
    private final int[] rowIndexes = new int[GROUP_SIZE];

    private KeyResolver(
            BytesVector keys, int keyCount, IntPredicate isSelected, boolean mayBlock, boolean findsHiddenRows) {
        this.findsHiddenRows = findsHiddenRows;
        this.keys = keys;
        this.mayBlock = mayBlock;
        this.result = new Result(new RowReference[keyCount], new ArrayList<>());
        this.hashes = new long[keyCount];
        this.remainingKeys = new int[keyCount];
        boolean hasDescent = false;
        for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
            if (isSelected.test(keyIndex)) {
                hasDescent = hasDescent
                        || (remainingCount > 0 && compareKeys(remainingKeys[remainingCount - 1], keyIndex) > 0);
                hashes[keyIndex] =
                        KeyBloomFilter.hashKey(keys.data(), getKeyStart(keyIndex), getKeyStart(keyIndex + 1));
                remainingKeys[remainingCount++] = keyIndex;
            }
        }
        this.isAscending = !hasDescent;
    }

    private int compareKeys(int leftIndex, int rightIndex) {
        return Keys.compare(
                keys.data(),
                getKeyStart(leftIndex),
                getKeyStart(leftIndex + 1),
                keys.data(),
                getKeyStart(rightIndex),
                getKeyStart(rightIndex + 1));
    }

    /**
     * Searches {@code runs} for {@code keys}. It skips each page whose key index is
     * not on the local disk or whose bitmap is not up to date, and so does not wait for the object store.
     */
    public static Result findLocalRows(List<SortedRun> runs, BytesVector keys, int keyCount) {
        return new KeyResolver(keys, keyCount, _ -> true, /* mayBlock= */ false, /* findsHiddenRows= */ false)
                .searchRuns(runs);
    }

    /** Like {@link #findLocalRows}, for the selected keys and runs whose bitmaps are up to date, but skips no page. */
    public static @Nullable RowReference[] findVisibleRows(
            List<SortedRun> runs, BytesVector keys, int keyCount, IntPredicate isSelected) {
        return new KeyResolver(keys, keyCount, isSelected, /* mayBlock= */ true, /* findsHiddenRows= */ false)
                .searchRuns(runs)
                .rows;
    }

    /** Returns the rows of {@code run} that have the selected keys, visible or not. May block. */
    public static @Nullable RowReference[] findStoredRows(
            SortedRun run, BytesVector keys, int keyCount, IntPredicate isSelected) {
        return new KeyResolver(keys, keyCount, isSelected, /* mayBlock= */ true, /* findsHiddenRows= */ true)
                .searchRuns(List.of(run))
                .rows;
    }

    private Result searchRuns(List<SortedRun> runs) {
        for (SortedRun run : runs) {
            for (int start = 0; start < remainingCount; start += GROUP_SIZE) {
                int groupSize = findPages(run, start, Math.min(remainingCount, start + GROUP_SIZE));
                searchPages(run, applyFilters(run, groupSize));
            }
            int count = remainingCount;
            remainingCount = 0;
            for (int index = 0; index < count; index++) {
                remainingKeys[remainingCount] = remainingKeys[index];
                remainingCount += result.rows[remainingKeys[index]] == null ? 1 : 0;
            }
        }
        result.skippedSearches.removeIf(search -> result.rows[search.keyIndex] != null);
        return result;
    }

    private int getKeyStart(int keyIndex) {
        return keys.offsets()[keyIndex];
    }

    /** Makes those of {@code remainingKeys[start, end)} that have a page to search the group, and returns its size. */
    private int findPages(SortedRun run, int start, int end) {
        System.arraycopy(remainingKeys, start, keyIndexes, 0, end - start);
        run.findPages(keys, keyIndexes, end - start, isAscending, runPages);
        int count = 0;
        for (int position = 0, endPosition; position < end - start; position = endPosition) {
            endPosition = findPageEnd(position, end - start);
            int runPage = runPages[position];
            if (runPage >= 0 && preparePage(run.getFile(runPage), run.getPageIndex(runPage), position, endPosition)) {
                for (int source = position; source < endPosition; source++) {
                    keyIndexes[count] = keyIndexes[source];
                    groupHashes[count] = hashes[keyIndexes[source]];
                    runPages[count++] = runPage;
                }
            }
        }
        return count;
    }

    /** Returns the end of the positions from {@code position} on that have the same page. */
    private int findPageEnd(int position, int count) {
        int endPosition = position + 1;
        while (endPosition < count && runPages[endPosition] == runPages[position]) {
            endPosition++;
        }
        return endPosition;
    }

    /** Returns false if the page is skipped for the keys at [position, endPosition). */
    private boolean preparePage(BaseFile file, int pageIndex, int position, int endPosition) {
        if (mayBlock) {
            file.prefetchKeyPage(pageIndex);
        } else if (!file.isKeyIndexLocal() || file.unresolvedPages.containsPage(pageIndex)) {
            for (int skipped = position; skipped < endPosition; skipped++) {
                if (!file.isKeyIndexLocal() || cursor.mightContain(file, pageIndex, hashes[keyIndexes[skipped]])) {
                    result.skippedSearches.add(new SkippedSearch(keyIndexes[skipped], file, pageIndex));
                }
            }
            return false;
        }
        return true;
    }

    /** Removes the keys that their page's filter rejects from the group, and returns its new size. */
    private int applyFilters(SortedRun run, int count) {
        for (int position = 0, endPosition; position < count; position = endPosition) {
            endPosition = findPageEnd(position, count);
            KeyIndexPage page = run.getKeyIndexPage(runPages[position]);
            if (page != null && KeyBloomFilter.readsSingleBlocks(page, endPosition - position)) {
                for (int next = position; next < endPosition; next++) {
                    long offset = KeyBloomFilter.locateBlock(page, groupHashes[next]);
                    run.getFile(runPages[next]).source.addToPrefetch(offset, KeyBloomFilter.BLOCK_BYTES, prefetch);
                }
            }
        }
        prefetch.loadRanges();
        long passedBits = 0;
        for (int position = 0, endPosition; position < count; position = endPosition) {
            endPosition = findPageEnd(position, count);
            int runPage = runPages[position];
            passedBits |= cursor.testHashes(
                    run.getFile(runPage), run.getPageIndex(runPage), groupHashes, position, endPosition);
        }
        int passedCount = 0;
        for (; passedBits != 0; passedBits &= passedBits - 1) {
            int position = Long.numberOfTrailingZeros(passedBits);
            keyIndexes[passedCount] = keyIndexes[position];
            runPages[passedCount++] = runPages[position];
        }
        return passedCount;
    }

    private void searchPages(SortedRun run, int count) {
        for (int position = 0; position < count; position++) {
            KeyIndexPage page = run.getKeyIndexPage(runPages[position]);
            if (page != null && (position == 0 || runPages[position] != runPages[position - 1])) {
                run.getFile(runPages[position])
                        .source
                        .addToPrefetch(page.getHeaderOffset(), page.headerLength(), prefetch);
            }
        }
        prefetch.loadRanges();
        for (int position = 0; position < count; position++) {
            int keyIndex = keyIndexes[position];
            int runPage = runPages[position];
            cursor.prefetchBlock(
                    run.getFile(runPage),
                    run.getPageIndex(runPage),
                    keys.data(),
                    getKeyStart(keyIndex),
                    getKeyStart(keyIndex + 1),
                    prefetch);
        }
        prefetch.loadRanges();
        for (int position = 0; position < count; position++) {
            int keyIndex = keyIndexes[position];
            BaseFile file = run.getFile(runPages[position]);
            int pageIndex = run.getPageIndex(runPages[position]);
            rowIndexes[position] =
                    cursor.findRow(file, pageIndex, keys.data(), getKeyStart(keyIndex), getKeyStart(keyIndex + 1));
        }
        for (int position = 0; position < count; position++) {
            BaseFile file = run.getFile(runPages[position]);
            if (rowIndexes[position] >= 0 && (findsHiddenRows || file.isVisible(rowIndexes[position]))) {
                result.rows[keyIndexes[position]] = new RowReference(file, rowIndexes[position]);
            }
        }
    }
}
