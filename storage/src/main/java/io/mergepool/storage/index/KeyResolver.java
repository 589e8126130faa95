package io.mergepool.storage.index;

import io.mergepool.format.index.KeyBloomFilter;
import io.mergepool.format.index.KeyIndexSearcher;
import io.mergepool.format.key.Keys;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.storage.file.BaseFile;
import io.mergepool.storage.file.SortedRun;
import io.mergepool.storage.visibility.RowReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the visible base file rows of a batch of keys, from the newest run to the oldest. Each step is a short loop over all
 * remaining keys. Keys in ascending order cost least, because those of one page share its directory search and its filter.
 */
public final class KeyResolver {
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
    private final Result result;
    private final KeyIndexCursor cursor = new KeyIndexCursor();

    // By key index.
    private final long[] hashes;
    private final long[] directoryWords;

    // By position among the keys without a row so far.
    private final int[] keyIndexes;
    /** First the number of a run's boundaries up to the key, and then its page within its file. */
    private final int[] pageIndexes;

    private final int[] rowIndexes;

    private @Nullable KeyIndexSearcher searcher;
    private int remainingCount;
    /** The directory for which directoryWords were read. */
    private @Nullable KeyDirectory wordDirectory;

    private KeyResolver(
            BytesVector keys, int keyCount, IntPredicate isSelected, boolean mayBlock, boolean findsHiddenRows) {
        this.findsHiddenRows = findsHiddenRows;
        this.keys = keys;
        this.mayBlock = mayBlock;
        this.result = new Result(new RowReference[keyCount], new ArrayList<>());
        this.hashes = new long[keyCount];
        this.directoryWords = new long[keyCount];
        this.keyIndexes = new int[keyCount];
        this.pageIndexes = new int[keyCount];
        this.rowIndexes = new int[keyCount];
        selectKeys(keyCount, isSelected);
    }

    private void selectKeys(int keyCount, IntPredicate isSelected) {
        for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
            if (isSelected.test(keyIndex)) {
                hashes[keyIndex] =
                        KeyBloomFilter.hashKey(keys.data(), getKeyStart(keyIndex), getKeyStart(keyIndex + 1));
                keyIndexes[remainingCount++] = keyIndex;
            }
        }
    }

    /**
     * Searches {@code runs} for {@code keys}. It skips each page whose key index is
     * not on the local disk or whose bitmap is not up to date, and so does not wait for the object store.
     */
    public static Result findLocalRows(List<SortedRun> runs, BytesVector keys, int keyCount) {
        return new KeyResolver(keys, keyCount, _ -> true, /* mayBlock= */ false, /* findsHiddenRows= */ false)
                .searchRuns(runs);
    }

    /** Like {@link #findLocalRows}, for runs whose bitmaps are up to date, but skips no page. */
    public static @Nullable RowReference[] findVisibleRows(List<SortedRun> runs, BytesVector keys, int keyCount) {
        return new KeyResolver(keys, keyCount, _ -> true, /* mayBlock= */ true, /* findsHiddenRows= */ false)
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
        for (int runIndex = 0; runIndex < runs.size() && remainingCount > 0; runIndex++) {
            searchRun(runs.get(runIndex));
        }
        result.skippedSearches.removeIf(search -> result.rows[search.keyIndex] != null);
        return result;
    }

    private int getKeyStart(int keyIndex) {
        return keys.offsets()[keyIndex];
    }

    private void searchRun(SortedRun run) {
        countBoundaries(run.pageDirectory);
        Arrays.fill(rowIndexes, 0, remainingCount, -1);
        int runEnd = findPosition(0, run.getPageCount() + 1);
        for (int start = findPosition(0, 1), end; start < runEnd; start = end) {
            int runPage = pageIndexes[start] - 1;
            BaseFile file = run.getFile(runPage);
            int firstCount = runPage - run.getPageIndex(runPage) + 1;
            end = findPosition(start, firstCount + file.reader.getPageCount());
            for (int position = start; position < end; position++) {
                pageIndexes[position] -= firstCount;
            }
            searchFile(file, start, end);
        }
        int count = 0;
        for (int position = 0; position < remainingCount; position++) {
            keyIndexes[count] = keyIndexes[position];
            count += rowIndexes[position] >>> 31;
        }
        remainingCount = count;
    }

    /** Sets pageIndexes to the number of boundaries up to each remaining key, and orders the keys by that. */
    private void countBoundaries(KeyDirectory directory) {
        if (wordDirectory == null || !directory.hasSameWords(wordDirectory)) {
            wordDirectory = directory;
            for (int position = 0; position < remainingCount; position++) {
                int keyIndex = keyIndexes[position];
                directoryWords[keyIndex] =
                        directory.readWord(keys.data(), getKeyStart(keyIndex), getKeyStart(keyIndex + 1));
            }
        }
        if (directory.countKeysUpTo(
                keys.data(), keys.offsets(), directoryWords, keyIndexes, remainingCount, pageIndexes)) {
            return;
        }
        long[] entries = new long[remainingCount];
        Arrays.setAll(entries, position -> (long) pageIndexes[position] << Integer.SIZE | keyIndexes[position]);
        Arrays.sort(entries);
        for (int position = 0; position < remainingCount; position++) {
            pageIndexes[position] = (int) (entries[position] >>> Integer.SIZE);
            keyIndexes[position] = (int) entries[position];
        }
    }

    /** Returns the first position from {@code start} on whose element of pageIndexes is at least minValue. */
    private int findPosition(int start, int minValue) {
        int position = start;
        for (int length = remainingCount - start + 1; length > 1; length -= length >>> 1) {
            position += pageIndexes[position + (length >>> 1) - 1] < minValue ? length >>> 1 : 0;
        }
        return position;
    }

    /** Searches the keys at the positions [start, end), except in the pages that must be skipped. */
    private void searchFile(BaseFile file, int start, int end) {
        boolean isLocal = file.isKeyIndexLocal();
        int searchStart = start;
        for (int position = start; position < end && !(isLocal && file.unresolvedPages.isEmpty()); position++) {
            int pageIndex = pageIndexes[position];
            if (mayBlock) {
                if (position == start || pageIndex != pageIndexes[position - 1]) {
                    file.prefetchKeyPage(pageIndex);
                }
            } else if (!isLocal || file.unresolvedPages.containsPage(pageIndex)) {
                searchPages(file, searchStart, position);
                searchStart = position + 1;
                if (!isLocal || cursor.mightContain(file, pageIndex, hashes[keyIndexes[position]])) {
                    result.skippedSearches.add(new SkippedSearch(keyIndexes[position], file, pageIndex));
                }
            }
        }
        searchPages(file, searchStart, end);
    }

    /** Leaves a row in rowIndexes only for the keys that are finished. */
    private void searchPages(BaseFile file, int start, int end) {
        if (start == end) {
            return;
        }
        if (searcher == null) {
            searcher = new KeyIndexSearcher(keys, hashes, keyIndexes, pageIndexes, rowIndexes);
        }
        if (!cursor.tryFindRows(file, searcher, start, end)) {
            for (int position = start; position < end; position++) {
                int keyIndex = keyIndexes[position];
                rowIndexes[position] = cursor.findRowInPage(
                        file, pageIndexes[position], keys.data(), getKeyStart(keyIndex), getKeyStart(keyIndex + 1));
            }
        }
        // This loop overlaps the cache misses in the bitmap.
        long loadedBits = 0;
        for (int position = start; position < end; position++) {
            int rowInPage = rowIndexes[position];
            if (rowInPage >= 0) {
                int rowIndex = file.reader.getPageStartRow(pageIndexes[position]) + rowInPage;
                rowIndexes[position] = rowIndex;
                loadedBits += file.visibleBits[rowIndex >>> 6];
            }
        }
        Keys.keepLoads(loadedBits);
        for (int position = start; position < end; position++) {
            int rowIndex = rowIndexes[position];
            if (rowIndex >= 0 && (findsHiddenRows || file.isVisible(rowIndex))) {
                result.rows[keyIndexes[position]] = new RowReference(file, rowIndex);
            } else {
                rowIndexes[position] = -1;
            }
        }
    }
}
